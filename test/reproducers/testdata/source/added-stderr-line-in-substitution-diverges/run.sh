#!/bin/bash
# An edit writes to standard error in a function whose output is captured. With CONTROL=1 it is not captured.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >job.sh <<'SCRIPT'
get_vlan() {
	# EDIT
	echo 100
}
vlan=$(get_vlan)
SCRIPT
[ "$CONTROL" = 1 ] && sed -i 's/^vlan=.*/get_vlan/' job.sh
sed 's/# EDIT/echo added >\&2/' job.sh >edited.sh
status=0
for shell in bash dash; do
	record_script "$shell" job "$shell" "$PWD/job.sh" || fail_setup "job.sh failed"
	"$REPRISE" replay "$shell" --source "$PWD/job.sh=edited.sh" || status=1
done
exit "$status"
