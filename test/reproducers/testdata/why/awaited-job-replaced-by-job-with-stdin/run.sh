#!/bin/bash
# A shell waits for a job that kills it. A later background job keeps the standard input. With CONTROL=1 it does not.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
start_redis
cat >script.sh <<'X'
(redis-cli -p "$1" blpop jobs 0 | grep -q job || kill $$) &
job_pid=$!
if [ "$2" = 0 ]; then cat release <&0 & else cat release & fi
wait "$job_pid"
echo finished
X
mkfifo release
echo | record_script run main bash script.sh "$redis_port" "$CONTROL" &
script_pid=$!
exec 3>release # returns when the later job has started
wait_until has_blocked_client "$redis_port"
sleep 2 # the minimum duration of the wait
client_id=$(redis-cli -p "$redis_port" client list | sed -n 's/^id=\([0-9]*\) .* cmd=blpop .*/\1/p')
redis-cli -p "$redis_port" client unblock "$client_id" timeout >/dev/null
wait "$script_pid" && fail_setup "the script passed"
sleep 4 # the minimum time by which the later job outlives the shell
exec 3>&-
wait_until has_no_gap run
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if grep -q 'for its child main/2' why.out || { [ "$CONTROL" = 0 ] && grep -qw confirmed why.out; }; then
	echo "why says that the shell waited for a job that it never waited for"
	exit 1
fi
