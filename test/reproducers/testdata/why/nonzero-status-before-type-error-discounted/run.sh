#!/bin/bash
# A function returns None unless grep exits with 1, and grep lacks its file. With CONTROL=1 it needs the status 0.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >script.py <<'X'
import subprocess, sys
def check_log():
    if subprocess.call(["/usr/bin/grep", "-q", "ERROR", "deploy.log"]) == int(sys.argv[1]):
        return {"state": "clean"}
print(check_log()["state"])
X
record_script run main "$PYTHON" script.py $((1 - CONTROL)) && fail_setup "the script passed"
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if ! grep -A1 '^Probable cause' why.out | grep -q 'deploy.log'; then
	echo "why discounts the child whose exit status caused the TypeError"
	exit 1
fi
