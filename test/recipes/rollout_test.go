package recipes

import (
	"testing"

	"reprise/internal/fleet/testcluster"
)

// installScript continues setUpScript, and hides the jobs of this machine. $PACKAGING is that directory of the repository.
const installScript = `
cp "$PACKAGING/cron/reprise-shell" /usr/local/bin
sed 's|/usr/bin/|/usr/local/bin/|' "$PACKAGING/systemd/reprise-generator" >/run/generator
for directory in /etc/cron.d /var/spool/cron /etc/systemd/system /usr/local/lib; do mount -t tmpfs -o mode=755 tmpfs $directory; done
mount --bind /dev/null /etc/crontab
install -D /run/generator /usr/local/lib/systemd/system-generators/reprise-generator
`

// Three jobs start: one of /etc/cron.d in bash, one of a user's crontab, and the command that systemd has parsed from all files.
const rolloutScript = `
for name in backup audit; do cp /opt/network/sync.sh /opt/network/$name.sh; done
mkdir -m 1777 /run/results /var/spool/cron/crontabs
printf 'SHELL=/bin/bash\nREPRISE_HOME=%s\n@reboot root flock /run/lock /opt/network/backup.sh &>/run/results/backup\n' "$REPRISE_HOME" >/etc/cron.d/backup
printf 'REPRISE_HOME=%s\n@reboot /opt/network/audit.sh >/run/results/audit\n' "$REPRISE_HOME" |
	install -o daemon -m 600 /dev/stdin /var/spool/cron/crontabs/daemon
printf '[Service]\nType=oneshot\nExecStart=/opt/network/sync.sh\n' >/etc/systemd/system/sync.service
list_files() { find /etc/cron.d /var/spool/cron /etc/systemd/system -printf '%p %u %m\n' -type f -exec cat {} \; | sort; }
list_files >/run/original

. "$RECIPE"
cron -f &
trap "kill $!" EXIT
mkdir -p /run/systemd/generator
sh /run/generator /run/systemd/generator
$(SYSTEMD_LOG_LEVEL=debug SYSTEMD_UNIT_PATH=/run/systemd/generator: systemd-analyze verify sync.service 2>/dev/null |
	sed -n 's/^\s*Command Line: //p' | grep sync.sh)
timeout 120 sh -c "until [ -s /run/results/backup ] && [ -s /run/results/audit ] && ! pgrep -P $!; do sleep 0.05; done"

reprise rollout --undo
list_files | cmp - /run/original
`

func runInstalledRecipe(t *testing.T, home *testcluster.Cluster, script string) {
	t.Helper()
	packaging := "PACKAGING='" + testcluster.GetRepositoryRoot(t) + "/packaging'"
	runRecipe(t, home, "All jobs of a host", packaging+installScript+script)
}

func TestRolloutRecordsUneditedJobs(t *testing.T) {
	t.Parallel()
	home := startSharedCluster(t)
	runInstalledRecipe(t, home, rolloutScript)
	for _, name := range []string{"backup", "audit", "sync"} {
		home.RequireSuccess("replay", requireOneRun(t, home, "--runs", name+"-*").Run, "-p", name)
	}
}

func TestCronJobWithItsOwnRecordGetsNoSecondRun(t *testing.T) {
	t.Parallel()
	home := startSharedCluster(t)
	runInstalledRecipe(t, home, `reprise-shell -c 'cd /opt && reprise record --run nightly -- network/sync.sh'`)
	if run := requireOneRun(t, home).Run; run != "nightly" {
		t.Errorf("run %q, expected nightly", run)
	}
}

// generateScript defines generate, which runs the generator and counts its drop-ins.
const generateScript = `
printf '[Service]\nExecStart=/opt/network/sync.sh\n' >/etc/systemd/system/sync.service
generate() { output=$(mktemp -d -p /run); "$@" /run/generator "$output" >&2 || true; ls "$output" | wc -l; }
chmod +x /run/generator
sed -i 's|bin/reprise |bin/reprise-binary |' /run/generator
`

func TestGeneratorNeedsAConfigurationAndNoWritableFileSystem(t *testing.T) {
	t.Parallel()
	runInstalledRecipe(t, startSharedCluster(t), generateScript+`
if REPRISE_HOME=/run/absent reprise-binary rollout --unit sync; then exit 1; fi
reprise rollout --unit sync
[ "$(generate env REPRISE_HOME=/run/absent)" = 0 ]
cp -r "$REPRISE_HOME/reprise.toml" /run/reprise.toml
early_boot='mount -r -t tmpfs tmpfs /tmp && cd / && REPRISE_HOME=/run exec env -u TMPDIR "$@"'
[ "$(generate unshare --mount sh -c "$early_boot" sh)" = 1 ]
`)
}

func TestPackageUndoesARolloutOnlyIfItsShellGoes(t *testing.T) {
	t.Parallel()
	runInstalledRecipe(t, startSharedCluster(t), `
sed 's|/usr/bin/|/usr/local/bin/|' "$PACKAGING/deb/preremove.sh" >/run/prerm
echo '@daily root true' >/etc/cron.d/job
reprise rollout --cron
sh /run/prerm upgrade 0.5.0
grep -q reprise-shell /etc/cron.d/job
sh /run/prerm upgrade 0.4.0
[ "$(cat /etc/cron.d/job)" = '@daily root true' ]

mark=/etc/systemd/system/sync.service.d/reprise-record.conf
printf '# mark\n[Unit]\nAfter=reprise-agent.service\n\n[Service]\nX-RepriseRecord=yes\n' | install -D /dev/stdin $mark
sh "$PACKAGING/deb/postinstall.sh" configure
printf '# mark\n[Service]\nX-RepriseRecord=yes\n' | cmp - $mark
`)
}

func TestRolloutLeavesTheCrontabOfAPackageAlone(t *testing.T) {
	t.Parallel()
	runInstalledRecipe(t, startSharedCluster(t), `
packaged=$(dpkg-query --show --showformat='${Conffiles}\n' | grep -o '/etc/cron.d/[^. ][^ ]*' | head -n 1)
echo '@daily root true' >"$packaged"
[ -z "$(reprise rollout --cron)" ]
[ "$(reprise rollout --cron --crontab "$packaged")" = "$packaged" ]
[ "$(reprise rollout --undo)" = "$packaged" ]
`)
}
