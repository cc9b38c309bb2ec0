#!/bin/bash
# Records the runs that docs/tutorial.md investigates. Each example runs against fresh stub
# services until it fails by itself, or passes; the other attempts are removed.
# Usage: record_incidents.sh (with reprise and go on the PATH)
set -euo pipefail
cd "$(dirname "$0")"
readonly MAX_ATTEMPT_COUNT=500

work_directory=$(mktemp -d)
service_pids=()

stop_services() {
    if ((${#service_pids[@]})); then
        kill "${service_pids[@]}"
        wait "${service_pids[@]}"
    fi
    service_pids=()
}
trap 'stop_services; rm -r "$work_directory"' EXIT

# start_service VARIABLE PROGRAM ARGUMENT... exports the address of a new service as VARIABLE.
start_service() {
    local variable=$1 program=$2 address
    shift 2
    "$work_directory/$program" -seed "$RANDOM" "$@" >"$work_directory/address" &
    service_pids+=($!)
    read -r address <"$work_directory/address"
    export "$variable=$address"
}

start_services() {
    start_service STORE kvstore -listen 127.0.0.10:0
    start_service NEAR_DEVICE device -listen 127.0.0.11:0 -late-rate 0.3 -late-delay 400ms
    start_service FAR_DEVICE device -listen 127.0.0.12:0
    start_service DEVICE device -listen 127.0.0.13:0 -store "$STORE"
}

# record_run RUN EXAMPLE CHANGE PATTERN repeats EXAMPLE until its whole output matches PATTERN.
record_run() {
    local run=$1 example=$2 change=$3 pattern=$4 attempt
    for ((attempt = 1; attempt <= MAX_ATTEMPT_COUNT; attempt++)); do
        start_services
        REPRISE_RUN=$run CHANGE=$change "$example/run.sh" >"$work_directory/output" 2>&1 || true
        stop_services
        if grep -qz "$pattern" "$work_directory/output"; then
            echo "recorded $run at attempt $attempt"
            return
        fi
        reprise seal "$run" >/dev/null
        reprise rm "$run" >/dev/null
    done
    echo "$example did not print \"$pattern\" in $MAX_ATTEMPT_COUNT attempts" >&2
    cat "$work_directory/output" >&2
    return 1
}

go build -o "$work_directory" ../testbed/cmd/kvstore ../testbed/cmd/device
mkfifo "$work_directory/address"
reprise cluster up >/dev/null
record_run vlans-monday lost_update CHG-4698 "audit passed"
record_run vlans-tuesday lost_update CHG-4711 "audit failed"
# On a busy host, the far device can time out too.
record_run mtu-tuesday half_applied CHG-4712 "^127.0.0.11:[0-9]*: timed out.*half configured: MTU 9000"
record_run drain-tuesday two_hop CHG-4713 "aborting maintenance"
start_services
{ lost_update/run_jobs.sh 2>&1 || true; } | grep "is missing"
