#!/bin/bash
# An echo is added before the first external command of a bash script. CONTROL=1 adds it after that command.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
printf '%s\n' /bin/true 'echo end' >job.sh
printf '%s\n' 'echo added' /bin/true 'echo end' >edited.sh
[ "$CONTROL" = 1 ] && printf '%s\n' /bin/true 'echo added' 'echo end' >edited.sh
record_script change job bash "$PWD/job.sh" || fail_setup "job.sh failed"
require_no_gap change
"$REPRISE" replay change --source "$PWD/job.sh=edited.sh" || exit 1
