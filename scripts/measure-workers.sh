#!/bin/bash
# Times a replay of all scripts on workers of two cores each, all on this machine.
# Usage: measure-workers.sh RUN RECORDED_OUTPUT_DIRECTORY WORKER_COUNT [REPLAY_FLAG...]
# If SEQUENCER is the binary of experiments/sequencer, that is timed on the same cores too.
set -euo pipefail

reprise=${REPRISE:-bin/reprise}
run=$1
recorded=$2
worker_count=$3
first_port=17400
mapfile -t cores < <(/usr/bin/python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')

run_pinned() {
    exec taskset -c "${cores[2 * $1 % ${#cores[@]}]},${cores[(2 * $1 + 1) % ${#cores[@]}]}" "${@:2}"
}

wait_for_port() {
    until ss -Hltn "sport = :$1" | grep -q .; do sleep 0.05; done
}

pids=()
trap 'kill "${pids[@]}" 2>/dev/null || true' EXIT
for ((index = 1; index <= worker_count; index++)); do
    run_pinned "$index" "$reprise" worker --listen "127.0.0.1:$((first_port + index))" 2>/dev/null &
    pids+=($!)
    wait_for_port $((first_port + index))
done
addresses=$(seq -s, -f '127.0.0.1:%g' $((first_port + 1)) $((first_port + worker_count)))
"$(dirname "$0")/measure-replay.sh" "$run" "$recorded" all -- --workers "$addresses" "${@:4}" | sed "s/--workers [^ ]*/on $worker_count workers:/"

if [[ -n ${SEQUENCER:-} ]]; then
    "$SEQUENCER" -run "$run" -listen "127.0.0.1:$first_port" -workers "$worker_count" &
    sequencer_pid=$!
    pids+=($!)
    wait_for_port $first_port
    for ((index = 1; index <= worker_count; index++)); do
        run_pinned "$index" "$SEQUENCER" -run "$run" -connect "127.0.0.1:$first_port" &
        pids+=($!)
    done
    wait "$sequencer_pid"
fi
