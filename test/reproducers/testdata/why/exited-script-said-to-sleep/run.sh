#!/bin/bash
# first exits, and its background child keeps the lock. With CONTROL=1, first waits for that child.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >first.sh <<'EOF'
exec 9>job.lock
flock 9
sleep 30 &
echo $! >sleep.pid
[ "$1" = 0 ] || wait $! || true
EOF
mkfifo sleep.pid
record_script run first bash first.sh "$CONTROL" &
first_pid=$!
read -r sleep_pid <sleep.pid
[ "$CONTROL" = 1 ] || wait "$first_pid"
record_script run second flock -w 1 job.lock true
status=$?
kill "$sleep_pid"
flock job.lock true
wait "$first_pid"
[ "$status" = 1 ] || fail_setup "second exited with $status"
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if grep -q 'first had exited' why.out && grep -qE 'Meanwhile first (slept|waited|ran)' why.out; then
	echo "why says that a script slept after it had exited"
	exit 1
fi
