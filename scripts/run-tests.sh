#!/bin/bash
# Runs every test suite with the given flags of 'go test', also after one has failed, and ends with the names of the failed tests.
set -uo pipefail

export REPRISE_TEST_BINARY=$PWD/bin/reprise
log_path=$(mktemp)
trap 'rm -f "$log_path"' EXIT
exit_status=0
run_suite() {
	go test -count=1 -timeout=30m "$@" 2>&1 | tee --append "$log_path" || exit_status=1
}

# The race detector needs cgo. The tests that start processes use bin/reprise as released.
# Most packages start several clusters at once, so six packages keep 32 cores busy.
CGO_ENABLED=1 run_suite -race -p=6 "$@" ./...
run_suite -parallel=8 "$@" ./test/reproducers -reproducers
run_suite "$@" ./test/workloads -workloads

if [ "$exit_status" -ne 0 ]; then
	echo "Failed:"
	grep --text --extended-regexp '^ *--- FAIL: |^panic: |^FAIL.+reprise/' "$log_path"
fi
exit "$exit_status"
