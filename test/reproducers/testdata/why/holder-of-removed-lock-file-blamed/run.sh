#!/bin/bash
# The lock file of old is removed, so only new blocks main. With CONTROL=1, old locks another file.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
mkfifo old.ready old.release new.ready new.release
old_lock=job.lock
[ "$CONTROL" = 0 ] || old_lock=other.lock
record_script run old flock "$old_lock" sh -c 'echo >old.ready; head -1 old.release' &
old_pid=$!
read -r _ <old.ready
record_script run cleaner rm "$old_lock" || fail_setup "rm"
record_script run new flock job.lock sh -c 'echo >new.ready; head -1 new.release' &
new_pid=$!
read -r _ <new.ready
record_script run main flock -w 1 job.lock true
status=$?
echo >old.release
echo >new.release
wait "$old_pid" "$new_pid"
[ "$status" = 1 ] || fail_setup "main exited with $status"
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if grep -q '^  old held the lock' why.out; then
	echo "why blames the holder of a lock on a removed file"
	exit 1
fi
