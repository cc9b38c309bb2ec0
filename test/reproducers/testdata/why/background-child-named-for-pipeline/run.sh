#!/bin/bash
# A shell waits for a foreground pipeline while a background watchdog runs. CONTROL=1 makes the watchdog a grandchild.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
start_redis
cat >script.sh <<'EOF'
run_watchdog() {
	read -r _ <blocked
	sleep 1
	kill $$
}
if [ "$CONTROL" = 0 ]; then run_watchdog & else (run_watchdog &); fi
redis-cli -p "$1" blpop jobs 0 | cat
echo finished
EOF
mkfifo blocked
CONTROL=$CONTROL record_script run main bash script.sh "$redis_port" &
script_pid=$!
wait_until has_blocked_client "$redis_port"
echo >blocked
wait "$script_pid" && fail_setup "the script passed"
sleep 4 # the minimum time by which the pipeline outlives the watchdog
redis-cli -p "$redis_port" lpush jobs job >/dev/null
wait_until has_no_gap run
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if grep -qE 'for its child main/1 \(bash|Meanwhile main[/0-9]* slept' why.out; then
	echo "why says that the shell waited for its background watchdog"
	exit 1
fi
