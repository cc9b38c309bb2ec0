# Background jobs that finish in a random order and share one standard output.
for job in 1 2 3 4; do
    (sleep "0.0$((RANDOM % 90 + 10))" && echo "job $job at $EPOCHREALTIME" && exit "$job") &
done
for _ in 1 2 3 4; do
    wait -n
    statuses+=($?)
done
echo "exit statuses: ${statuses[*]}"
