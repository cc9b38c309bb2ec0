# A trapped signal from a background job, and timeout(1).
trap 'echo "SIGUSR1 at $EPOCHREALTIME"' USR1
(sleep "0.0$((RANDOM % 5))" && kill -USR1 $$) &
wait
wait
timeout 0.05 sleep 60
echo "timeout status $?"
