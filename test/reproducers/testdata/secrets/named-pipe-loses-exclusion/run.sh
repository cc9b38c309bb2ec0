#!/bin/bash
# An excluded script waits in a named pipe while it is written to 32 others. With CONTROL=1 there are no others.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
"$REPRISE" cluster down >/dev/null 2>&1
printf '%s\n' '[recording]' 'exclude = ["rotate_keys*"]' >>home/reprise.toml
"$REPRISE" cluster up >cluster.log 2>&1 || fail_setup "reprise cluster up"
echo '/bin/true private-text' >rotate_keys.sh
count=32
[ "$CONTROL" = 1 ] && count=0
cat >main.sh <<'END'
mkfifo waiting
cat rot*.sh >waiting &
exec <waiting
wait
for index in $(seq "$1"); do mkfifo "other$index"; wc -l rot*.sh 1<>"other$index"; done
sh
true
END
record_script job main bash main.sh "$count" || fail_setup "record"
"$REPRISE" dump --reveal job >dump.txt || fail_setup "dump"
grep -q private-text dump.txt || exit 0
echo "the recording has the text of the excluded script"
exit 1
