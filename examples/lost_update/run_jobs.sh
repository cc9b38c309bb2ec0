#!/bin/bash
# Six jobs, each a run of its own, update one list and exit with 0. Two updates are lost, and a later audit misses one.
# Usage: STORE=HOST:PORT [BEFORE_AUDIT=COMMAND] run_jobs.sh (with reprise on the PATH)
set -eu
cd "$(dirname "$0")"
: "${STORE:?set STORE to the HOST:PORT of the configuration database}" "${PYTHON:=python3}"
export PYTHONDONTWRITEBYTECODE=1

# add_prefix NUMBER records the job of one ticket.
add_prefix() {
    reprise record --required --run "ticket-$1" -- "$PYTHON" add_prefix.py "$STORE" acme "198.18.$1.0/24"
}

# overlap_jobs FIRST SECOND runs the second job while the first waits for its approval.
overlap_jobs() {
    coproc add_prefix "$1"
    local job_pid=$COPROC_PID input=${COPROC[1]}
    read -r _ <&"${COPROC[0]}"
    add_prefix "$2" <<<approved >/dev/null
    echo approved >&"$input"
    wait "$job_pid"
}

add_prefix 10 <<<approved >/dev/null
overlap_jobs 11 12
add_prefix 13 <<<approved >/dev/null
overlap_jobs 14 15
${BEFORE_AUDIT:-}
reprise record --required --run audit-tuesday -- "$PYTHON" audit_prefixes.py "$STORE" acme 198.18.1{0,1,2,3}.0/24
