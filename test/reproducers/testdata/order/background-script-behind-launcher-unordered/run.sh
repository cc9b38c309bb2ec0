#!/bin/bash
# An unrecorded wrapper starts a nested script in the background.
# With CONTROL=1 there is neither a privileged launcher nor a nested `record`.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
# shellcheck source=../../lib/shell/order.sh
source "$LIBRARY/order.sh"
if [ "$(id -u)" = 0 ]; then launcher="/usr/sbin/runuser -u root --"; else launcher="sudo -n -u $(id -un) env REPRISE_HOME=$REPRISE_HOME"; fi
[ "$CONTROL" = 1 ] && launcher=

# format_record RUN NAME
format_record() { [ "$CONTROL" = 1 ] || echo "$REPRISE record --required --run $1 --name $2 --"; }

check_order background "$COMPUTE; echo FIRST; $launcher sh -c '$(format_record background nested) echo SECOND &'; until grep -q SECOND 1.out; do sleep 0.1; done" true
report_order
