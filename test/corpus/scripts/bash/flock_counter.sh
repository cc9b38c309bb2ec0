# Two jobs update a shared file under flock.
echo 0 >counter
for job in a b; do
    for _ in 1 2 3; do
        sleep "0.00$((RANDOM % 10))"
        (flock 9 && echo $(($(<counter) + 1)) >counter && echo "$job $(<counter) $EPOCHREALTIME" >>history) 9>lock
    done &
done
wait
cat history
