# shellcheck shell=bash disable=SC2154 # Variables are shared with the scripts that source this file.
# Sourced after common.sh by the scripts that check the verdict of a live replay.

# wait_for_recorded_kill RUN returns once the agent has dated and saved the SIGKILL of a process.
wait_for_recorded_kill() {
	until "$REPRISE" ps "$1" 2>/dev/null | grep -q SIGKILL; do sleep 0.1; done
}

# require_undecided_unless_control EXIT_STATUS RECORDED_PORT QUERY... With CONTROL=1 it requires status 0, and equal replies to QUERY.
require_undecided_unless_control() {
	local expected=3
	[ "$CONTROL" = 1 ] && expected=0
	if [ "$1" != "$expected" ]; then
		echo "the replay's exit status is $1, expected $expected"
		exit 1
	elif [ "$CONTROL" = 1 ] && [ "$(redis-cli -p "$2" "${@:3}")" != "$(redis-cli -p "$redis_port" "${@:3}")" ]; then
		echo "reproduced with a false state"
		exit 1
	fi
}
