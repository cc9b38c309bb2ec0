# shellcheck shell=bash disable=SC2034,SC2154 # Variables are shared with the scripts that source this file.
# Sourced by each run.sh. Creates a temporary directory and a local cluster, and removes both at exit.
set -u
LIBRARY=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
CONTROL=${CONTROL:-0}
PYTHON=/usr/bin/python3
background_pids=()

fail_setup() { echo "setup failed: $*"; exit 2; }

remove_resources() {
	exec 2>/dev/null
	for pid in "${background_pids[@]}"; do kill -KILL "$pid"; wait "$pid"; done
	"$REPRISE" cluster down >/dev/null
	cd / && rm -rf "$directory"
}

# record_script RUN NAME COMMAND...
record_script() { "$REPRISE" record --required --run "$1" --name "$2" -- "${@:3}"; }

# require_no_gap RUN
require_no_gap() {
	"$REPRISE" ps "$1" --json >ps.json 2>ps.err || fail_setup "reprise ps $1: $(tail -1 ps.err)"
	! grep -qv '"gap_count":0' ps.json || fail_setup "the recording of $1 has a gap"
}

get_free_port() { "$PYTHON" -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }

# wait_until COMMAND... fails the setup unless COMMAND succeeds within 2 minutes.
wait_until() {
	local deadline=$((SECONDS + 120))
	until "$@"; do
		[ "$SECONDS" -lt "$deadline" ] || fail_setup "timeout while waiting for: $*"
		sleep 0.05
	done
}

is_listening() { (exec 3<>"/dev/tcp/127.0.0.1/$1") 2>/dev/null; }

wait_for_port() { wait_until is_listening "$1"; }

# has_no_gap RUN is false while a process of RUN is running.
has_no_gap() { "$REPRISE" ps "$1" --json >ps.json && ! grep -qv '"gap_count":0' ps.json; }

# has_blocked_client PORT asks a Redis server.
has_blocked_client() { redis-cli -p "$1" info clients | grep -q '^blocked_clients:1'; }

# start_redis sets redis_port.
start_redis() {
	redis_port=$(get_free_port)
	redis-server --bind 127.0.0.1 --port "$redis_port" --save '' >"redis-$redis_port.log" 2>&1 &
	background_pids+=($!)
	wait_for_port "$redis_port"
}

[ -x "${REPRISE:-}" ] || fail_setup "REPRISE does not name an executable"
REPRISE=$(realpath "$REPRISE")
directory=$(mktemp -d) || fail_setup "mktemp"
export REPRISE_HOME=$directory/home PYTHONDONTWRITEBYTECODE=1
trap remove_resources EXIT
cd "$directory" || fail_setup "cd $directory"
mkdir home
printf '%s\n' 'version = 1' '[local]' 'first_port = 7400' '[agent]' 'admission_timeout = "1m"' 'scan_timeout = "1m"' >home/reprise.toml
"$REPRISE" cluster up >cluster.log 2>&1 || fail_setup "reprise cluster up: $(tail -1 cluster.log)"
