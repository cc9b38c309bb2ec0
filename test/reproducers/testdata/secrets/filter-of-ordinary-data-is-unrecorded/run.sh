#!/bin/bash
# A filter reads the checksum of an excluded script and then 400,001 numbers. With CONTROL=1 the checksum is of another script.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
"$REPRISE" cluster down >/dev/null 2>&1
printf '%s\n' '[recording]' 'exclude = ["rotate_keys*"]' >>home/reprise.toml
"$REPRISE" cluster up >cluster.log 2>&1 || fail_setup "reprise cluster up"
printf '%s\n' '#!/bin/sh' 'echo private-text' | tee ordinary.sh >rotate_keys.sh
seq 10000000 10400000 >numbers
pattern='rot*.sh'
[ "$CONTROL" = 1 ] && pattern='ord*.sh'
# iflag=fullblock gives dd the same blocks of 56 lines in each run.
record_script job main bash -c "{ md5sum $pattern; cat numbers; } | dd bs=504 iflag=fullblock status=none | tail -1" >/dev/null || fail_setup "record"
"$REPRISE" ps job >ps.txt || fail_setup "ps"
grep -q 'not recorded] dd' ps.txt || exit 0
echo "the filter is not recorded"
exit 1
