#!/bin/bash
# Waits for the failure in a run of record-fleet-run.sh, and 5 s later times the replay of its ten failing scripts with
# an empty cache. Then it times the same recording warm. Run it on host 0, with the cache in REPRISE_HOME/cache.
# Usage: measure-cold-replay.sh RUN OUTPUT_DIRECTORY [REPLAY_FLAG...]
#
# The replay compares every script's output with the recorded one. This script also compares it with the files of this host.
set -euo pipefail

reprise=${REPRISE:-bin/reprise}
prefix=${NAME_PREFIX:-load}
run=$1 recorded=$2
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

# Arguments: the row's name, a run or recording, and further flags.
time_replay() {
    local TIMEFORMAT="$1: %R s, %U s user, %S s system" file
    time "$reprise" replay "$2" -p "$prefix-000?" --json --output-directory "$directory/$1" "${@:3}" >"$directory/summary"
    grep -q '^{"status":"reproduced","output_exact":true' "$directory/summary"
    for file in "$recorded/$prefix"-000?.std*; do
        cmp "$file" "$directory/$1/$(basename "$file")"
    done
}

until [[ -e $recorded/$prefix-0000.status ]]; do
    sleep 0.1
done
rm -rf "${REPRISE_HOME:?}/cache"
sleep "${DELAY_S:-5}"
time_replay cold "$run" "${@:3}"
cached_size=$(du -sm "$REPRISE_HOME/cache" | cut -f1)
# A run that is going on has a new recording for each command, so the warm replay names the first.
recording=$(basename "$(find "$REPRISE_HOME/cache/recordings" -mindepth 1 -maxdepth 1 -print -quit)")
time_replay warm "$recording" "${@:3}"
echo "$("$reprise" seal "$recording" --json | jq .access_count) accesses in the run, $cached_size MB in the cache"
