# Background jobs that print at the same time, and a timeout that ends a writer.
for job in 1 2 3 4; do
    for line in {1..100}; do echo "$job $line $RANDOM"; done &
done
wait
timeout 0.05 bash -c 'while :; do echo $RANDOM; done'
echo "timeout exited with $?"
