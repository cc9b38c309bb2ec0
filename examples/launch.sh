# shellcheck shell=bash
# Sourced by each example's run.sh, in the role of a fleet's job scheduler.
#
#   REPRISE_RUN  if set, every script is recorded under this run name
#   REPRISE      path of the reprise binary (default: reprise)
#   PYTHON       Python interpreter (default: python3)
#   CHANGE       change ticket; keeps concurrent runs on different keys

set -u
cd "$(dirname "$0")" || exit 2
PYTHON=${PYTHON:-python3}
CHANGE=${CHANGE:-CHG$$$RANDOM}
export PYTHONDONTWRITEBYTECODE=1
script_pids=()

# start_script NAME COMMAND... starts COMMAND in the background.
start_script() {
    local name=$1
    shift
    if [[ -n ${REPRISE_RUN:-} ]]; then
        "${REPRISE:-reprise}" record --required --name "$name" -- "$@" &
    else
        "$@" &
    fi
    script_pids+=($!)
}

# wait_for_scripts returns the highest exit status of the scripts started so far.
wait_for_scripts() {
    local pid status highest_status=0
    for pid in "${script_pids[@]}"; do
        wait "$pid"
        status=$?
        ((status > highest_status)) && highest_status=$status
    done
    return "$highest_status"
}
