# shellcheck shell=bash
# Sourced by each example's run.sh, in the role of a fleet's job scheduler.
#
#   REPRISE_RUN    if set, every script is recorded under this run name
#   REPRISE        path of the reprise binary (default: found in PATH)
#   PYTHON         Python interpreter (default: python3)
#   CHANGE         change ticket; keeps concurrent runs on different keys
#   LOG_DIRECTORY  if set, receives NAME.stdout, NAME.stderr and NAME.status

set -u
[[ ${REPRISE:=reprise} == */* ]] && REPRISE=$(realpath "$REPRISE")
cd "$(dirname "$0")" || exit 2
: "${PYTHON:=python3}" "${CHANGE:=CHG$$$RANDOM}" "${LOG_DIRECTORY:=}"
export PYTHONDONTWRITEBYTECODE=1
declare -A script_pids
has_failed=0

# start_script NAME COMMAND... starts COMMAND in the background.
start_script() {
    local name=$1
    shift
    if [[ -n ${REPRISE_RUN:-} ]]; then
        set -- "$REPRISE" record --required --name "$name" -- "$@"
    fi
    if [[ -n $LOG_DIRECTORY ]]; then
        "$@" >"$LOG_DIRECTORY/$name.stdout" 2>"$LOG_DIRECTORY/$name.stderr" &
    else
        "$@" &
    fi
    script_pids[$name]=$!
}

# wait_for_scripts returns 1 if any script has failed so far.
wait_for_scripts() {
    local name status
    for name in "${!script_pids[@]}"; do
        wait "${script_pids[$name]}"
        status=$?
        ((status != 0)) && has_failed=1
        [[ -n $LOG_DIRECTORY ]] && echo "$status" >"$LOG_DIRECTORY/$name.status"
    done
    script_pids=()
    return "$has_failed"
}
