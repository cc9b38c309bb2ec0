#!/bin/bash
# perl copies an excluded script to sh through a symbolic link. With CONTROL=1 it reads the script by its own name.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
"$REPRISE" cluster down >/dev/null 2>&1
printf '%s\n' '[recording]' 'exclude = ["rotate_keys*"]' >>home/reprise.toml
"$REPRISE" cluster up >cluster.log 2>&1 || fail_setup "reprise cluster up"
echo '/bin/true private-text' >rotate_keys.sh
ln -s rotate_keys.sh link.sh
pattern='link.sh'
[ "$CONTROL" = 1 ] && pattern='rot*.sh'
record_script job main bash -c "perl -pe1 $pattern | sh; true" || fail_setup "record"
"$REPRISE" dump --reveal job >dump.txt || fail_setup "dump"
grep -q private-text dump.txt || exit 0
echo "the recording has the text of the excluded script"
exit 1
