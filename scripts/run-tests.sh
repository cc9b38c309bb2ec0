#!/bin/bash
# Runs the linters beside the build and the tests. The arguments are those of testbed/cmd/runtests.
# A failed linter does not stop the tests. It runs in the repository's root, after 'make shim'.
set -uo pipefail

# run_step NAME COMMAND... prints the output of COMMAND in one piece, and then its duration.
run_step() {
	local name=$1 start_time=$SECONDS output status=ok
	shift
	output=$("$@" 2>&1) || status=FAIL
	printf '%s\n%-4s %s, from %d to %d s\n' "$output" "$status" "$name" "$start_time" "$SECONDS"
	[ "$status" = ok ]
}

run_make() {
	run_step "make $*" make --no-print-directory --keep-going --assume-old=shim "$@"
}

# The linters yield the processors to the compilers, which the tests wait for.
(renice --priority 5 "$BASHPID" >/dev/null; run_make lint-go lint-new) &
go_lint_pid=$!
run_make build &
build_pid=$!
failed_steps=()
run_make test-packages || failed_steps+=(test-packages)
wait "$build_pid" || failed_steps+=(build)

if [ "${#failed_steps[@]}" -eq 0 ]; then
	run_make lint-c lint-scripts &
	other_lint_pid=$!
	go run ./testbed/cmd/runtests "$@" || failed_steps+=(runtests)
	wait "$other_lint_pid" || failed_steps+=("lint-c or lint-scripts")
fi
wait "$go_lint_pid" || failed_steps+=("lint-go or lint-new")

if [ "${#failed_steps[@]}" -ne 0 ]; then
	echo "Failed after $SECONDS s: ${failed_steps[*]}"
	exit 1
fi
echo "Passed after $SECONDS s."
