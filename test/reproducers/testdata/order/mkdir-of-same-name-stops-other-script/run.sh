#!/bin/bash
# One script has a gap and then creates a/logs. Another runs `mkdir -p b/logs`, which exists, and prints a line.
# With CONTROL=1 the first creates a/other.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
mkdir -p a b/logs
name=logs
[ "$CONTROL" = 1 ] && name=other
userfaultfd_number=323
record_script names a "$PYTHON" -c "import ctypes, os; ctypes.CDLL(None).syscall($userfaultfd_number, 0); os.mkdir('a/$name')" || fail_setup "script a failed"
record_script names b sh -c 'mkdir -p b/logs; echo FINISHED' || fail_setup "script b failed"
"$REPRISE" replay names >replay.out
[ $? = 3 ] || fail_setup "the replay did not halt at a gap"
echo "expected: the replay of b, which shares no file with a, prints FINISHED"
grep FINISHED replay.out
