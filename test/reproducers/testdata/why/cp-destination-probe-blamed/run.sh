#!/bin/bash
# cp lacks its source. It first tests whether the destination is a directory. CONTROL=1 makes the destination one.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
[ "$CONTROL" = 0 ] || mkdir backup
record_script run main bash -c 'set -e; cp app.conf backup; echo copied' && fail_setup "the script passed"
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if grep -qE '^  main[/0-9]*:[0-9]+: openat.*"backup".*ENOENT' why.out; then
	echo "why blames the missing destination of cp, and not the missing source"
	exit 1
fi
