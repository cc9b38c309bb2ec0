#!/bin/bash
# Python runs ls, ignores its failure, and later lacks a variable. CONTROL=1 puts the directory of ls first in PATH.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >script.py <<'EOF'
import os, subprocess
subprocess.run(["ls", "optional"], stderr=subprocess.DEVNULL)
print(os.environ["DEPLOY_ENVIRONMENT"])
EOF
search_path=$PWD/bin:/usr/bin
[ "$CONTROL" = 0 ] || search_path=/usr/bin
record_script run main env PATH="$search_path" "$PYTHON" -c "$(cat script.py)" && fail_setup "the script passed"
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if grep -qE '^  main[/0-9]*:[0-9]+: execve.*ENOENT' why.out; then
	echo "why blames a step of a successful search along PATH"
	exit 1
fi
