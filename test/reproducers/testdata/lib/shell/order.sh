# shellcheck shell=bash disable=SC2034,SC2154 # Variables are shared with the scripts that source this file.
# Sourced after common.sh. Checks the order of a replay against the one that shell scripts witness.
violations=()
case_count=0
# COMPUTE takes CPU time in a replay too, unlike a sleep.
COMPUTE='for ((iteration = 0; iteration < 200000; iteration++)); do :; done'

# check_order RUN SOURCE... records one bash script for each SOURCE. The standard output of script N is the file N.out.
check_order() {
	local run=$1 index pids=()
	mkdir -p "$directory/$run"
	cd "$directory/$run" || fail_setup "mkdir $run"
	shift
	for index in $(seq $#); do
		echo "${!index}" >"$index.sh"
		timeout 60 "$REPRISE" record --required --run "$run" --name "script$index" -- bash "$index.sh" >"$index.out" &
		pids+=($!)
		sleep 0.2 # fixes the start order
	done
	for index in "${pids[@]}"; do wait "$index" || fail_setup "$run: a script failed"; done
	require_no_gap "$run"
	timeout 100 "$REPRISE" replay "$run" >replay.out 2>replay.err
	local status=$? order
	order=$(awk '{ printf "%s ", $2 }' replay.out)
	echo "$run: exit status $status, output: $order($(tail -1 replay.err))"
	case_count=$((case_count + 1))
	[ "$status" = 0 ] && [ "$order" = "FIRST SECOND " ] || violations+=("$run")
}

report_order() {
	echo "expected: each replay prints FIRST before SECOND; actual: ${#violations[@]} of $case_count did not (${violations[*]})"
	[ "${#violations[@]}" = 0 ] || exit 1
}
