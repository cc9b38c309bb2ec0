# shellcheck shell=bash disable=SC2034
# Sourced by each run.sh. Creates a temporary directory and a local cluster, and removes both at exit.
set -u
LIBRARY=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
CONTROL=${CONTROL:-0}
PYTHON=/usr/bin/python3
background_pids=()

fail_setup() { echo "set-up failed: $*"; exit 2; }

clean_up() {
	for pid in "${background_pids[@]}"; do kill -KILL "$pid" 2>/dev/null; done
	"$REPRISE" cluster down >/dev/null 2>&1
	cd / && rm -rf "$directory"
}

# record_script RUN NAME COMMAND...
record_script() { "$REPRISE" record --required --run "$1" --name "$2" -- "${@:3}"; }

# get_json_field FILE EXPRESSION prints a Python expression of `summary`, the last JSON line of FILE.
get_json_field() {
	"$PYTHON" -c 'import json, sys; summary = json.loads(open(sys.argv[1]).readlines()[-1]); print(eval(sys.argv[2]))' "$1" "$2" 2>/dev/null
}

# require_no_gap RUN
require_no_gap() {
	"$REPRISE" ps "$1" >ps.txt 2>&1 || fail_setup "reprise ps $1: $(tail -1 ps.txt)"
	awk 'NR > 1 && $4 != 0 { exit 1 }' ps.txt || fail_setup "the recording of $1 has a gap"
}

[ -x "${REPRISE:-}" ] || fail_setup "REPRISE does not name an executable"
REPRISE=$(realpath "$REPRISE")
directory=$(mktemp -d) || fail_setup "mktemp"
export REPRISE_HOME=$directory/home PYTHONDONTWRITEBYTECODE=1
trap clean_up EXIT
cd "$directory" || fail_setup "cd $directory"
"$REPRISE" cluster up >cluster.log 2>&1 || fail_setup "reprise cluster up: $(tail -1 cluster.log)"
