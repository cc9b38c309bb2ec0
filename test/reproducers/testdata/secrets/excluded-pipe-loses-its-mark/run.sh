#!/bin/bash
# An excluded script waits in a pipe while 100 other pipelines read it. With CONTROL=1 there are no others.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
"$REPRISE" cluster down >/dev/null 2>&1
printf '%s\n' '[recording]' 'exclude = ["rotate_keys*"]' >>home/reprise.toml
"$REPRISE" cluster up >cluster.log 2>&1 || fail_setup "reprise cluster up"
echo '/bin/true private-text' >rotate_keys.sh
count=100
[ "$CONTROL" = 1 ] && count=0
cat >main.sh <<'END'
exec < <(cat rot*.sh)
wait $!
for _ in $(seq "$1"); do wc -l rot*.sh | :; done
sh
true
END
record_script job main bash main.sh "$count" || fail_setup "record"
"$REPRISE" dump --reveal job >dump.txt || fail_setup "dump"
grep -q private-text dump.txt || exit 0
echo "the recording has the text of the excluded script"
exit 1
