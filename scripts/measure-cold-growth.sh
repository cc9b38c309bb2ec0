#!/bin/bash
# Records a run of record-fleet-run.sh on this machine, in a new cluster, and shows how a cold replay grows with it.
# Usage: measure-cold-growth.sh DIRECTORY SECONDS...
#
# At each of SECONDS after the start it replays ten scripts that ran for 10 s at the start. Then measure-cold-replay.sh
# replays the ten that fail after DURATION_S. REPLAY_CORES, such as 0-7, confines the replays. kvstore is expected in KVSTORE.
set -euo pipefail

scripts=$(dirname "$0")
export REPRISE=${REPRISE:-bin/reprise} REPRISE_HOME=$1/home
directory=$1
shift
confine=(taskset -c "${REPLAY_CORES:-0-$(($(nproc) - 1))}")
mkdir -p "$REPRISE_HOME"
"$REPRISE" cluster up >/dev/null
printf '[agent]\nadmission_timeout = "1m"\n' >>"$REPRISE_HOME/reprise.toml"
"$REPRISE" cluster down >/dev/null
"$REPRISE" cluster up >/dev/null
coproc kvstore { exec "${KVSTORE:-bin/kvstore}"; }
kvstore_pid=$!
# The scripts end when the key-value store does.
trap 'kill "$kvstore_pid"; wait; "$REPRISE" cluster down >/dev/null' EXIT
read -r address <&"${kvstore[0]}"

SECONDS=0
NAME_PREFIX=early SCRIPT_COUNT=10 DURATION_S=10 "$scripts/record-fleet-run.sh" growing "$address" 0 1 "$directory/output" &
"$scripts/record-fleet-run.sh" growing "$address" 0 1 "$directory/output" &
for time_s in "$@"; do
    sleep $((time_s > SECONDS ? time_s - SECONDS : 0))
    echo "ten early scripts after $SECONDS s:"
    NAME_PREFIX=early DELAY_S=0 "${confine[@]}" "$scripts/measure-cold-replay.sh" growing "$directory/output" 2>&1
done
echo "ten failing scripts:"
"${confine[@]}" "$scripts/measure-cold-replay.sh" growing "$directory/output" 2>&1
