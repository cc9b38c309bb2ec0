#!/bin/bash
# A shell waits for a foreground command while a background watchdog runs. CONTROL=1 makes the watchdog a grandchild.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
start_redis
cat >script.sh <<'EOF'
run_watchdog() {
	read -r _ <blocked
	exec 3>running
	sleep 1
	kill $$
}
if [ "$CONTROL" = 0 ]; then run_watchdog & else (run_watchdog &); fi
redis-cli -p "$1" blpop jobs 0
echo finished
EOF
mkfifo blocked running
CONTROL=$CONTROL record_script run main bash script.sh "$redis_port" &
script_pid=$!
until redis-cli -p "$redis_port" info clients | grep -q '^blocked_clients:1'; do
	kill -0 "$script_pid" || fail_setup "the script ended before its BLPOP"
	sleep 0.1
done
echo >blocked
cat running # returns when the watchdog has exited
wait "$script_pid" && fail_setup "the script passed"
sleep 4 # the minimum time by which the foreground command outlives the watchdog
redis-cli -p "$redis_port" lpush jobs job >/dev/null
wait_until has_no_gap run
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if grep -qE '(for its child|perhaps) main/1 \(bash|Meanwhile main[/0-9]* slept' why.out; then
	echo "why says that the shell waited for its background watchdog"
	exit 1
fi
