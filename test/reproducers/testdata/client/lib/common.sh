# shellcheck shell=bash disable=SC2034 # The scripts that source this file use its variables.
# Shared set-up: a temporary directory with a local cluster, which an EXIT trap removes.
set -u
CONTROL=${CONTROL:-0}
PYTHON=/usr/bin/python3
user_prefix=()

fail_setup() { echo "set-up failed: $*"; exit 2; }

remove_work_directory() {
	[ "$(type -t stop_test_processes)" = function ] && stop_test_processes
	"${user_prefix[@]}" "$REPRISE" cluster down >/dev/null 2>&1
	cd / && rm -rf "$work_directory"
}

# With the argument "unprivileged", root runs the cluster as user nobody; user_prefix is the command prefix for that user.
start_cluster() {
	[ -x "${REPRISE:-}" ] || fail_setup "REPRISE must name the binary"
	work_directory=$(mktemp -d) || fail_setup "mktemp"
	trap remove_work_directory EXIT
	cp "$REPRISE" "$work_directory/reprise" || fail_setup "copy of the binary"
	REPRISE=$work_directory/reprise
	export REPRISE_HOME=$work_directory/home
	if [ "${1:-}" = unprivileged ] && [ "$(id -u)" = 0 ]; then
		chown 65534:65534 "$work_directory"
		user_prefix=(setpriv --reuid=65534 --regid=65534 --clear-groups)
	fi
	cd "$work_directory" || fail_setup "cd"
	"${user_prefix[@]}" "$REPRISE" cluster up >cluster.log 2>&1 || fail_setup "cluster up: $(cat cluster.log)"
}

get_agent_pid() { "${user_prefix[@]}" "$REPRISE" cluster status | awk '$1 == "agent" {print $3}'; }

# Exits with 0 if the two arguments are equal, and otherwise with 1.
report_result() {
	echo "expected: $1; actual: $2"
	[ "$1" = "$2" ] && exit 0
	exit 1
}

# Replays RUN into the directory "replayed", and sets replay_status, is_output_exact, gap_count and divergence.
replay_run() {
	"${user_prefix[@]}" "$REPRISE" replay "$1" --json --output-directory replayed >replay.json 2>replay.log
	read -r replay_status is_output_exact gap_count divergence < <($PYTHON -c '
import json
result = json.loads(open("replay.json").readlines()[-1])
divergence = result["divergence"] or {}
print(result["status"], result["output_exact"], len(result["gaps"]), divergence.get("expected"), "against", divergence.get("actual"))')
	[ -n "$replay_status" ] || fail_setup "replay: $(cat replay.log)"
}

# Accepts a reproduced replay of RUN whose output equals OUTPUT_FILE, or a halt at a gap.
report_replay() {
	replay_run "$1"
	local expected_result="reproduced or gap" actual_result="$replay_status with $gap_count gaps: $divergence"
	[ "$replay_status" = gap ] && actual_result=$expected_result
	[ "$replay_status" = reproduced ] && cat replayed/*.stdout | cmp -s - "$2" && actual_result=$expected_result
	report_result "$expected_result" "$actual_result"
}
