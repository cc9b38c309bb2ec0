# shellcheck shell=bash disable=SC2034,SC2154 # Variables are shared with the scripts that source this file.
# Sourced after host.sh. Starts a cluster with link_sudo. With CONTROL=1, $launcher is a recorded program that also forks and forwards signals.
prepare_host
start_cluster '[recording]' 'link_sudo = true'
launcher=sudo
[ "$CONTROL" = 1 ] && launcher="timeout 50"
# COMPUTE takes CPU time in a replay too, unlike a sleep.
COMPUTE='for ((iteration = 0; iteration < 200000; iteration++)); do :; done'
failed_runs=

# check_order RUN SOURCE records one bash script, and requires that its replay prints FIRST before SECOND on standard error.
check_order() {
	local order
	echo "$2" >"$1.sh"
	order=$(run_as_operator "$REPRISE" record --required --run "$1" -- bash "$1.sh" 2>&1 >/dev/null | xargs)
	[ "$order" = "FIRST SECOND" ] || fail_setup "$1 printed $order"
	timeout 100 "$REPRISE" replay "$1" >/dev/null 2>replay.err || fail_setup "replay of $1: $(tail -1 replay.err)"
	order=$(grep -o 'FIRST$\|SECOND$' replay.err | xargs)
	echo "$1: $order ($(tail -1 replay.err))"
	[ "$order" = "FIRST SECOND" ] || failed_runs+=" $1"
}

report_order() { report_result "replays with SECOND before FIRST: none" "replays with SECOND before FIRST:${failed_runs:- none}"; }
