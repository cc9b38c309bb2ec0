# shellcheck shell=bash disable=SC2034,SC2154 # Variables are shared with the scripts that source this file.
# Sourced after common.sh.
violations=()

# check_live_replay RUN DELAY_COUNT COMMANDS records one client behind delaying_proxy.py, and replays it against an empty Redis.
check_live_replay() {
	local proxy_port
	start_redis
	proxy_port=$(get_free_port)
	"$PYTHON" "$LIBRARY/delaying_proxy.py" "$proxy_port" "$redis_port" "$2" &
	background_pids+=($!)
	wait_for_port "$proxy_port"
	record_script "$1" client "$PYTHON" "$LIBRARY/redis_client.py" "$proxy_port" "$3" || fail_setup "$1: the client failed"
	require_no_gap "$1"
	start_redis
	timeout 150 "$REPRISE" replay "$1" --live "127.0.0.1:$proxy_port=127.0.0.1:$redis_port" >/dev/null || violations+=("$1")
}

report_live_replays() {
	echo "expected: status 0 on an identical server; actual: ${#violations[@]} had another (${violations[*]})"
	[ "${#violations[@]}" = 0 ] || exit 1
}
