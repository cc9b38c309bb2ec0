#!/bin/bash
# The timeout of Popen.wait expires while the child blocks on a full pipe. With CONTROL=1 the child is not killed until the script has ended.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >script.py <<'EOF'
import select, subprocess, sys
child = subprocess.Popen(["seq", "1", "200000"], stdout=subprocess.PIPE)
select.select([child.stdout], [], [])
try:
    child.wait(timeout=2)
finally:
    if sys.argv[1] == "0":
        child.kill()
        child.wait()
EOF
record_script run main "$PYTHON" script.py "$CONTROL" && fail_setup "the script passed"
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if grep -q 'main/1 timed out' why.out; then
	echo "why says that a child without a timeout timed out"
	exit 1
fi
