#!/bin/bash
# A script with link_sudo runs sudo 150 times under each of three values of ulimit -v. With CONTROL=1 it runs it once.
# The 5,000 variables enlarge the heap of the launcher, which makes the crash more frequent.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
"$REPRISE" cluster down >/dev/null 2>&1
printf '%s\n' '[recording]' 'link_sudo = true' >>home/reprise.toml
"$REPRISE" cluster up >cluster.log 2>&1 || fail_setup "reprise cluster up: $(tail -1 cluster.log)"
chmod 755 "$directory"
cat >private_sudo.sh <<'END'
exec 3<"$REPRISE"
for directory in /usr/local/bin /opt /run; do mount -t tmpfs -o mode=755 tmpfs $directory; done
cat <&3 >/usr/local/bin/reprise
chmod 755 /usr/local/bin/reprise
mkdir /opt/etc; cp -a /etc/. /opt/etc; mount --bind /opt/etc /etc
rm -f /etc/sudoers
printf '%s\n' 'Defaults env_keep += REPRISE_HOME, !fqdn, !syslog, !mailerpath' 'root ALL=(ALL) ALL' >/etc/sudoers
chmod 440 /etc/sudoers
exec /usr/local/bin/reprise record --required --run job -- bash -c \
	'for index in {1..5000}; do export "V$index=1"; done
	for limit in 200000 131072 98400; do ulimit -v $limit; for ((call = 0; call < $0; call++)); do sudo -u daemon /bin/true || exit; done; done' "$1"
END
count=150
[ "$CONTROL" = 1 ] && count=1
REPRISE=$REPRISE unshare --mount --propagation private sh -e private_sudo.sh "$count" 2>record.log && exit 0
grep -m1 -E 'fatal error|runtime|goroutine|memory' record.log || fail_setup "record: $(tail -1 record.log)"
echo 'sudo has crashed'
exit 1
