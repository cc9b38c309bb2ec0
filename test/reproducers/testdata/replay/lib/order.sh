# shellcheck shell=bash disable=SC2015,SC2154,SC2155
# Sourced after common.sh. Checks the order of a replay against the one that two scripts witness.
violations=()
case_count=0

# check_order CASE FIRST_SOURCE SECOND_SOURCE records and replays two Python scripts. Their standard outputs are the files first.out and second.out.
check_order() {
	local prelude="import ctypes, fcntl, os, select, signal, socket, subprocess, sys, time
from witness import print_first, print_second, wait_until
CONTROL, PORT = $CONTROL, $("$PYTHON" -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')"
	mkdir -p "$directory/$1/code" && cd "$directory/$1" || fail_setup "mkdir $1"
	cp "$LIBRARY/witness.py" code/
	touch shared_file
	mkdir run && ln -s run var_run
	printf '%s\n' "$prelude" "$2" >code/first.py
	printf '%s\n' "$prelude" "$3" >code/second.py
	record_script "$1" second "$PYTHON" code/second.py >second.out &
	local second_pid=$!
	record_script "$1" first "$PYTHON" code/first.py >first.out || fail_setup "$1: first.py failed"
	wait "$second_pid" || fail_setup "$1: second.py failed"
	require_no_gap "$1"
	timeout 100 "$REPRISE" replay "$1" >replay.out 2>replay.err
	local status=$? order
	order=$(awk '{ printf "%s ", $2 }' replay.out)
	echo "$1: exit status $status, output: $order($(tail -1 replay.err))"
	case_count=$((case_count + 1))
	[ "$status" = 0 ] && [ "$order" = "FIRST SECOND " ] || violations+=("$1")
}

report_order() {
	echo "expected: each replay prints FIRST before SECOND; actual: ${#violations[@]} of $case_count did not (${violations[*]})"
	[ "${#violations[@]}" = 0 ] || exit 1
}
