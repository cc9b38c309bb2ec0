#!/bin/bash
# rotate renames a file that main needs. With CONTROL=1 nobody creates or renames it.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
if [ "$CONTROL" = 0 ]; then
	echo started >app.log
	record_script run rotate mv app.log app.log.1 || fail_setup "mv"
fi
record_script run main grep -q started app.log && fail_setup "the script passed"
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if grep -q 'rotate deleted' why.out && ! grep -qE 'renamed|moved' why.out; then
	echo "why says that a renamed file was deleted"
	exit 1
fi
