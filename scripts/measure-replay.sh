#!/bin/bash
# Times replays of a run that testbed/cmd/load recorded, and checks the output of each.
# Usage: measure-replay.sh RUN RECORDED_OUTPUT_DIRECTORY MEASUREMENT... [-- REPLAY_FLAG...]
#
#   cold       10 scripts with an empty cache; REPRISE_HOME/cache is moved aside meanwhile
#   first      10 scripts, until the first access
#   one, ten   1 and 10 scripts
#   five       five replays of 10 scripts at once
#   all        all scripts
#   sequencer, polling-sequencer    all scripts under experiments/sequencer, without planning and start-up
#   python     records 20 Python scripts of REQUEST_COUNT requests; then one and ten
#   two        records two short Python scripts; then all, and the start-up of one script
#   trace      checks the trace of 10 scripts; not timed
#   rows       cold first ten five all python two
#
# Each is taken REPEAT_COUNT times (default 1). The tools are expected beside REPRISE.
set -euo pipefail
shopt -s inherit_errexit

reprise=${REPRISE:-bin/reprise}
tools=$(dirname "$reprise")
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

# Arguments: a pattern of scripts, and further flags.
replay_scripts() {
    local output
    output=$(mktemp -d -p "$directory")
    "$reprise" replay "$run" -p "$@" --json --output-directory "$output" "${flags[@]}" | grep '^{"status":"reproduced"' >/dev/null
    diff <(cd "$output" && sha256sum -- *) <(cd "$recorded" && compgen -G "$1.std*" | sort | xargs sha256sum --) >&2
}

replay_five() {
    local pids=() pid pattern
    for pattern in load-00{0..4}'?'; do
        replay_scripts "$pattern" &
        pids+=($!)
    done
    for pid in "${pids[@]}"; do
        wait "$pid"
    done
}

replay_first_access() {
    "$reprise" replay "$run" -p 'load-000?' --until load-0000:1 --json "${flags[@]}" | grep '^{"status":"reproduced","stopped":true' >/dev/null
}

# Prints the milliseconds that a command takes.
time_command() {
    local start_us=${EPOCHREALTIME/./}
    "$@"
    echo $(((${EPOCHREALTIME/./} - start_us) / 1000))
}

time_cold_replay() (
    cache=${REPRISE_HOME:?cold needs it}/cache
    mkdir -p "$cache"
    mv -T "$cache" "$cache.warm"
    trap 'rm -rf "$cache" && mv -T "$cache.warm" "$cache"' EXIT
    time_command replay_scripts 'load-000?'
)

time_sequencer() {
    local address=127.0.0.1:${SEQUENCER_PORT:-17399} pid
    "$tools/sequencer" -run "$run" -listen "$address" "$@" "${flags[@]}" >"$directory/sequencer" &
    pid=$!
    until ss -Hltn "src $address" | grep -q .; do
        kill -0 "$pid"
        sleep 0.05
    done
    "$tools/sequencer" -run "$run" -connect "$address" "$@" "${flags[@]}"
    wait "$pid"
    awk '/reproduced/ { print $(NF - 1) * 1000 }' "$directory/sequencer"
}

# Prints the CPU time of the whole machine in milliseconds. Replayed processes are not waited for, so no parent has theirs.
read_cpu_time() {
    awk '$1 == "cpu" { printf "%.0f\n", ($2 + $3 + $4 + $7 + $8) * 10 }' /proc/stat
}

# Arguments: the row's name, and a command that prints milliseconds.
print_row() {
    local times=() cpu_times=() index start_cpu_ms
    for ((index = 0; index < ${REPEAT_COUNT:-1}; index++)); do
        start_cpu_ms=$(read_cpu_time)
        times+=("$("${@:2}")")
        cpu_times+=($(($(read_cpu_time) - start_cpu_ms)))
    done
    echo "$run $1 ${flags[*]}: ${times[*]} ms; CPU time of the machine: ${cpu_times[*]} ms"
}

# Sets run and recorded to a new, indexed run of Python scripts. Arguments: flags of load.
record_python() {
    run=python-$EPOCHSECONDS-$RANDOM
    recorded=$directory/$run
    "$tools/load" -reprise "$reprise" -run "$run" -python -output-directory "$recorded" "$@" >&2
    "$reprise" peers "$run" >/dev/null
}

take_measurement() {
    local run=$run recorded=$recorded measurement
    case $1 in
    cold) print_row cold time_cold_replay ;;
    first) print_row first time_command replay_first_access ;;
    one) print_row one time_command replay_scripts load-0000 ;;
    ten) print_row ten time_command replay_scripts 'load-000?' ;;
    five) print_row five time_command replay_five ;;
    all) print_row all time_command replay_scripts '*' ;;
    sequencer) print_row sequencer time_sequencer ;;
    polling-sequencer) print_row polling-sequencer time_sequencer -poll ;;
    python)
        record_python -processes 20 -requests "${REQUEST_COUNT:-178600}" -keys 100000 -fail
        echo "$run slowest user time when recorded: $(awk '{ print $NF }' "$recorded"/load-000?.stdout | sort -g | tail -1) s"
        take_measurement one
        take_measurement ten
        ;;
    two)
        record_python -processes 2 -requests 10 -keys 10
        take_measurement all
        print_row start-up time_command /usr/bin/python3 -c 'import bisect, itertools, os, random, socket, sys, time, zlib'
        ;;
    trace)
        replay_scripts 'load-000?' --trace "$directory/trace"
        "$reprise" edges "$run" --json | "$tools/checktrace" "$directory/trace"
        ;;
    rows) for measurement in cold first ten five all python two; do take_measurement "$measurement"; done ;;
    *) echo "unknown measurement $1" >&2 && exit 2 ;;
    esac
}

for measurement in "${measurements[@]}"; do
    take_measurement "$measurement"
done
