#!/bin/bash
# An excluded script is piped to bash with various options. CONTROL=1 uses only -eu.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
"$REPRISE" cluster down >/dev/null
printf '%s\n' '[recording]' 'exclude = ["rotate_keys*"]' >>home/reprise.toml
"$REPRISE" cluster up >cluster.log 2>&1 || fail_setup "reprise cluster up"
echo '/bin/true private-text' >rotate_keys.sh
index=0 leak_count=0
for options in '-euo pipefail' '-es operand' /dev/stdin +x; do
	index=$((index + 1))
	[ "$CONTROL" = 1 ] && options=-eu
	echo "cat rotate_keys.sh | bash $options" >main.sh
	record_script "job$index" main bash main.sh || fail_setup "record"
	"$REPRISE" dump "job$index" >dump.txt || fail_setup "dump"
	grep -q private-text dump.txt && echo "bash $options: the excluded script is recorded" && leak_count=$((leak_count + 1))
done
[ "$leak_count" = 0 ]
