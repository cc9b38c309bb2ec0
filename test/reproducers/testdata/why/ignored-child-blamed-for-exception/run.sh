#!/bin/bash
# Python ignores the failure of ls, and then lacks an environment variable. CONTROL=1 lets ls pass.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >script.py <<'EOF'
import os, subprocess
subprocess.run(["/usr/bin/ls", "optional"], stderr=subprocess.DEVNULL)
print(os.environ["DEPLOY_ENVIRONMENT"])
EOF
[ "$CONTROL" = 0 ] || touch optional
record_script run main "$PYTHON" script.py && fail_setup "the script passed"
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if grep -A1 '^Probable cause' why.out | grep -q 'exited with 2'; then
	echo "why blames a child whose exit status the script ignored"
	exit 1
fi
