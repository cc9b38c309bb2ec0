#!/bin/bash
# Times replays of a run that testbed/cmd/load recorded, and checks the output of each.
# Usage: measure-replay.sh RUN RECORDED_OUTPUT_DIRECTORY MEASUREMENT... [-- REPLAY_FLAG...]
# MEASUREMENT is ten, five (five replays of ten scripts at once) or all.
set -euo pipefail

reprise=${REPRISE:-bin/reprise}
run=$1
recorded=$2
shift 2
measurements=()
while [[ $# -gt 0 && $1 != -- ]]; do
    measurements+=("$1")
    shift
done
flags=("${@:2}")
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

replay_scripts() {
    local output
    output=$(mktemp -d -p "$directory")
    "$reprise" replay "$run" -p "$1" --json --output-directory "$output" "${flags[@]}" | grep '^{"status":"reproduced"' >/dev/null
    diff <(cd "$output" && sha256sum -- *) <(cd "$recorded" && compgen -G "$1.std*" | sort | xargs sha256sum --)
}

for measurement in "${measurements[@]}"; do
    case $measurement in
    ten) patterns=('load-000?') ;;
    five) patterns=(load-00{0..4}'?') ;;
    all) patterns=('*') ;;
    *) echo "unknown measurement $measurement" >&2 && exit 2 ;;
    esac
    start_ms=$(date +%s%3N)
    pids=()
    for pattern in "${patterns[@]}"; do
        replay_scripts "$pattern" &
        pids+=($!)
    done
    for pid in "${pids[@]}"; do
        wait "$pid"
    done
    echo "$run $measurement ${flags[*]}: $(($(date +%s%3N) - start_ms)) ms"
done
