#!/bin/bash
# The script needs the status 1 from diff, which exits with 2 since a file is missing. With CONTROL=1 it needs 0.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >script.py <<'EOF'
import subprocess, sys
result = subprocess.run(["/usr/bin/diff", "old.conf", "new.conf"])
assert result.returncode == int(sys.argv[1]), "unexpected result of the comparison"
EOF
echo a >old.conf
record_script run main "$PYTHON" script.py $((1 - CONTROL)) && fail_setup "the script passed"
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if ! grep -A1 '^Probable cause' why.out | grep -q 'new.conf'; then
	echo "why discounts the child whose exit status failed the assertion"
	exit 1
fi
