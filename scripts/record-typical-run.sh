#!/bin/bash
# Saves a typical run in the cluster of REPRISE_HOME, beside 10,000 small runs: 400 real processes,
# 30 GB of raw events and a failure at the end, in a stream for each script and segments of 10 events.
# Usage: record-typical-run.sh RUN RECORDED_OUTPUT_DIRECTORY [REQUEST_COUNT]
#
# It records on this machine at full speed, in a temporary cluster, and then cuts the events into the
# segments of the typical rate. load and resegment are expected beside REPRISE.
set -euo pipefail

reprise=$(realpath "${REPRISE:-bin/reprise}")
tools=$(dirname "$reprise")
directory=$(mktemp -d)
run_in_temporary_home() { REPRISE_HOME=$directory/home "$@"; }
trap 'run_in_temporary_home "$reprise" cluster down >/dev/null; rm -r "$directory"' EXIT

run_in_temporary_home "$reprise" cluster up >/dev/null
printf '[agent]\nadmission_timeout = "1m"\n' >>"$directory/home/reprise.toml"
run_in_temporary_home "$reprise" cluster down >/dev/null
metrics_address=$(run_in_temporary_home "$reprise" cluster up --json | jq -r 'select(.role == "agent").metrics_address')
run_in_temporary_home "$tools/load" -reprise "$reprise" -run "$1" -output-directory "$2" \
    -processes 400 -requests "${3:-222000}" -keys 100000 -cpu 5us -fail
curl -s "http://$metrics_address/metrics" | awk '$1 == "reprise_agent_event_bytes_total" { printf "%.0f bytes of raw events\n", $2 }'
run_in_temporary_home "$reprise" export "$1" -o "$directory/large.reprise"
run_in_temporary_home "$reprise" record --required --run small -- /bin/true
run_in_temporary_home "$reprise" export small -o "$directory/small.reprise"
run_in_temporary_home "$reprise" cluster down >/dev/null

"$tools/resegment" -events 1000 -copies 10000 "$directory/small.reprise" small
"$tools/resegment" -events 10 "$directory/large.reprise" "$1"
"$reprise" seal "$1"
