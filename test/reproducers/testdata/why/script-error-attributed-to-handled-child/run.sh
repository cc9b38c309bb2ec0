#!/bin/bash
# A shell has an unbound variable after a child whose failure it handled. CONTROL=1 lets the child pass.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >script.sh <<'EOF'
set -u
target=db1
grep -q "$1" overrides || echo "no overrides"
echo "deploying to $tagret"
EOF
echo db1 >overrides
record_script run main bash script.sh "db$CONTROL" && fail_setup "the script passed"
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if grep -q 'main/1 ended with .*unbound variable' why.out; then
	echo "why says that grep ended with the error of the shell"
	exit 1
fi
