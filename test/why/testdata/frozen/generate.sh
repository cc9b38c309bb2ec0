#!/bin/bash
# Records the exports of this directory again, as root. Do that only to add a scenario: they also test old data.
# Usage: generate.sh REPRISE_BINARY OUTPUT_DIRECTORY
set -eu
binary=$(realpath "$1") output_directory=$(realpath "$2") source_directory=$(realpath "$(dirname "$0")")
if [ "$$" != 1 ]; then # the namespaces keep this machine's name, addresses and paths out of the recordings
	exec env -i PATH=/usr/sbin:/usr/bin:/sbin:/bin \
		unshare --net --uts --mount --pid --fork --mount-proc "$source_directory/generate.sh" "$binary" "$output_directory"
fi
ip link set lo up
hostname host-1
mount -t tmpfs none /srv
cd /srv
cp "$binary" reprise
cc -Os -s -nostdlib -ffreestanding -fno-stack-protector -static -Wl,-z,noseparate-code \
	-o scenarios "$source_directory/scenarios.c"

# start_scenario NAME gives the scenario a cluster of its own.
start_scenario() {
	run=$1
	export REPRISE_HOME=/srv/$1
	echo 10 >vlans
}

finish_scenario() {
	./reprise export "$run" -o "$output_directory/$run.reprise"
	./reprise cluster down
}

record_script() { env -i REPRISE_HOME="$REPRISE_HOME" ./reprise record --required --run "$run" --name "$1" -- ./scenarios "${@:2}"; }

# start_script NAME STEP... returns at the step p. resume_script returns when the script has failed.
start_script() {
	mkfifo input output
	(exec 5>&- 6<&- && record_script "$@") <input >output 2>/dev/null &
	script_pid=$!
	exec 3>input 4<output
	rm input output
	read -r _ <&4
}

resume_script() {
	exec 3>&-
	if wait "$script_pid"; then exit 1; fi
}

format_request() {
	printf 'q*%d\r\n' "$#"
	for word in "$@"; do printf '$%d\r\n%s\r\n' "${#word}" "$word"; done
	printf . # protects the last newline from the command substitution
}

run_other_script() { record_script b "$@" </dev/null >/dev/null 2>&1 3>&- 4<&-; }

start_scenario refused_connection
record_script a c </dev/null >/dev/null 2>&1 && exit 1
finish_scenario

start_scenario removed_file
start_script a r p r
run_other_script u
resume_script
finish_scenario

start_scenario overwritten_file
start_script a w10,20 p r e20
run_other_script w30
resume_script
finish_scenario

redis-server --save '' >/dev/null &
until redis-cli set vlans 10 >/dev/null 2>&1; do sleep 0.1; done
get=$(format_request GET vlans) set_first=$(format_request SET vlans 10,20) set_second=$(format_request SET vlans 10,30)
get=${get%.} set_first=${set_first%.} set_second=${set_second%.}

start_scenario overwritten_key
start_script a c "$set_first" p "$get" e20
run_other_script c "$set_second"
resume_script
finish_scenario

start_scenario lost_update
redis-cli set vlans 10 >/dev/null
mkfifo other_input other_output
record_script b c "$get" p "$set_second" <other_input >other_output 2>/dev/null &
other_pid=$!
exec 5>other_input 6<other_output
read -r _ <&6
start_script a c "$get" "$set_first" p "$get" e20
exec 5>&-
wait "$other_pid"
resume_script
finish_scenario
