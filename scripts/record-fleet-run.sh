#!/bin/bash
# Records one host's share of a typical run of Python scripts. Start it on every host within a minute.
# Usage: record-fleet-run.sh RUN KVSTORE_HOST:PORT HOST_INDEX HOST_COUNT OUTPUT_DIRECTORY
#
# KVSTORE is a new `kvstore` (testbed/cmd/kvstore) or Redis that all hosts reach. All scripts share its keys.
# load-0000 to load-0009 form a ring and end after DURATION_S, when load-0000 fails because of a late write by
# load-0001. The others form a second ring and go on for EXTRA_S. Script N runs on host N modulo HOST_COUNT, and
# leaves NAME.stdout, NAME.stderr and at its end NAME.status. The defaults give 187 million accesses.
set -euo pipefail

reprise=${REPRISE:-bin/reprise}
prefix=${NAME_PREFIX:-load}
script_count=${SCRIPT_COUNT:-400}
duration_s=${DURATION_S:-3600}
extra_s=${EXTRA_S:-120}
request_rate=${REQUEST_RATE:-42} # of each script, per second
program=$(realpath "$(dirname "$0")/../testbed/loadgen/source/loadgen.py")
run=$1 address=$2 host_index=$3 host_count=$4 output=$5
failing_count=10

# Arguments: the script's number in the run and in its ring, the ring's name and size, the number of requests, and that of the late write.
record_script() {
    local name status=0
    name=$(printf '%s-%04d' "$prefix" "$1")
    LOAD_STORE_HOST=${address%:*} LOAD_GROUP=$run/$prefix/$3/ "$reprise" record --required --run "$run" --name "$name" -- \
        python3 "$program" "$2" "$4" "$5" 100000 $((1000000000 / request_rate)) 0 20 "${address##*:}" "${address##*:}" "$6" 1 \
        >"$output/$name.stdout" 2>"$output/$name.stderr" || status=$?
    echo "$status" >"$output/$name.status"
}

mkdir -p "$output"
request_count=$((duration_s * request_rate))
for ((number = host_index; number < script_count; number += host_count)); do
    if ((number < failing_count)); then
        record_script "$number" "$number" failing "$failing_count" "$request_count" $((request_count - request_rate)) &
    else
        record_script "$number" $((number - failing_count)) other $((script_count - failing_count)) $((request_count + extra_s * request_rate)) 0 &
    fi
done
wait
