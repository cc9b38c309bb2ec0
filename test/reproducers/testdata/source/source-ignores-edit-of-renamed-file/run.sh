#!/bin/bash
# A script sources an edited file after it has renamed or linked it. CONTROL=1 copies it.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
index=0 false_count=0
for trigger in 'mv lib.sh current.sh' 'ln lib.sh current.sh'; do
	index=$((index + 1))
	[ "$CONTROL" = 1 ] && trigger='cp lib.sh current.sh'
	mkdir "app$index"
	printf '%s\n' "cd app$index" "$trigger" '. ./current.sh' >"app$index/main.sh"
	echo 'echo vlan 100 >../out' >"app$index/lib.sh"
	cp -r "app$index" "edited$index"
	echo 'echo vlan 999 >../out' >"edited$index/lib.sh"
	record_script "job$index" main bash "$PWD/app$index/main.sh" || fail_setup "record"
	"$REPRISE" replay "job$index" --source "$PWD/app$index=$PWD/edited$index" >replay.log 2>&1 && false_count=$((false_count + 1))
	echo "$trigger: $(grep '^reprise' replay.log | tail -1)"
done
[ "$false_count" = 0 ] && exit 0
echo "an edit that writes other bytes is reproduced"
exit 1
