#!/bin/bash
# main runs a tool before installer copies it. With CONTROL=1, installer copies it to another name.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
mkdir bin
printf '#!/bin/sh\necho ok\n' >source.sh
chmod +x source.sh
record_script run main env PATH="$PWD/bin:/usr/bin" bash -c 'set -e; tool0; echo finished' && fail_setup "the script passed"
record_script run installer cp source.sh "bin/tool$CONTROL" || fail_setup "cp"
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if grep -q 'Such an error usually comes from the code' why.out && grep -q 'the other order would have given, main gets past' why.out; then
	echo "why blames the code first, although its replay found an order that avoids the failure"
	exit 1
fi
