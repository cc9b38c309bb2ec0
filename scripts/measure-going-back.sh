#!/bin/bash
# Records three runs in a temporary cluster, and times steps back near the end of each at the prompt of REPRISE.
# Usage: measure-going-back.sh [STEP_COUNT]. It needs redis-server and python3-redis.
set -euo pipefail

reprise=$(realpath "${REPRISE:-bin/reprise}")
cd "$(dirname "$0")/.."
directory=$(mktemp -d)
export REPRISE_HOME=$directory/home
redis-server --port 0 --unixsocket "$directory/redis.sock" --save "" >/dev/null &
redis_pid=$!
trap 'kill $redis_pid; "$reprise" cluster down >/dev/null; rm -rf "$directory"' EXIT
go build -o "$directory" ./testbed/cmd/load
go test -c -o "$directory/debugger.test" ./test/debugger
"$reprise" cluster up >/dev/null

record_workload() { "$reprise" record --required --run "$1" --name "$2" -- /usr/bin/python3 scripts/redis-workloads.py "$3" "$directory/redis.sock" "$4" >/dev/null; }
record_workload family m family 30000
(
    for index in {0..9}; do record_workload ten "r$index" client 12000 & done
    wait
)
"$directory/load" -reprise "$reprise" -run load -output-directory "$directory/output" -processes 4 -requests 222000 -keys 100000 -cpu 5us >/dev/null

for arguments in "family --until m/1:140000" "ten --until r1:58000" "load -p load-0000 --until load-0000:440000"; do
    echo "$arguments"
    "$reprise" peers "${arguments%% *}" >/dev/null # builds the index
    REPRISE_TEST_BINARY=$reprise "$directory/debugger.test" -test.v -test.run StepLatency -steps "${1:-200}" -debug "$reprise debug $arguments" 2>&1 | grep -o 'latency_test.*' | cut -d ' ' -f 2-
done
