#!/bin/bash
# Exits with 1 if the bug shows, 0 if the result is right, and 2 if the set-up failed. CONTROL=1 omits the trigger.
# shellcheck source=/dev/null
. "$(dirname "$0")/../../replay/lib/common.sh"

# A lock orders the scripts. Each prints its number from a pipeline, without a line feed.
format=%s
[ "$CONTROL" = 0 ] || format='%s\n'
for index in $(seq 100); do
	record_script chain "script$index" flock lock sh -c "/usr/bin/printf '$format' $index | cat" >/dev/null || fail_setup "a script failed"
done
require_no_gap chain
wrong_count=0
for _ in $(seq 12); do
	timeout 50 "$REPRISE" replay chain --run-ahead >replay.out 2>replay.err || fail_setup "replay: $(tail -1 replay.err)"
	sort --check=quiet --numeric-sort --key 2 replay.out || wrong_count=$((wrong_count + 1))
done
echo "expected: each replay prints the numbers in order; actual: $wrong_count of 12 did not"
[ "$wrong_count" = 0 ] || exit 1
