#!/bin/bash
# A shell waits for a job that kills it. A later background job keeps the standard input. With CONTROL=1 it does not.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
start_redis
cat >script.sh <<'X'
(redis-cli -p "$1" blpop jobs 2 | grep -q job || kill $$) &
job_pid=$!
if [ "$2" = 0 ]; then cat release <&0 & else cat release & fi
wait "$job_pid"
echo finished
X
mkfifo release
echo | record_script run main bash script.sh "$redis_port" "$CONTROL" && fail_setup "the script passed"
sleep 4 # the minimum time by which the later job outlives the shell
echo 1<>release # this does not block if the shell was killed before it had started the later job
for _ in $(seq 100); do "$REPRISE" ps run --json | grep -qv '"gap_count":0' || break; sleep 0.1; done
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if grep -q 'for its child main/2' why.out; then
	echo "why says that the shell waited for a job that it never waited for"
	exit 1
fi
