# Children that are killed before their first instruction, and process groups that are killed inside a fork.
exec 2>/dev/null
for _ in {1..40}; do
    sleep 60 &
    kill -KILL $!
    wait $!
    echo "$! exited with $?"
done
for _ in {1..10}; do
    timeout -s KILL "0.0$((1 + RANDOM % 3))" dash -c 'while :; do /bin/true; done'
done
echo "the last timeout exited with $?"
