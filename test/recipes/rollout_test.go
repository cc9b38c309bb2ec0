package recipes

import (
	"testing"

	"reprise/internal/fleet/testcluster"
)

// installScript continues setUpScript. $PACKAGING is that directory of the repository.
const installScript = `
cp "$PACKAGING/cron/reprise-shell" /usr/local/bin
sed 's|/usr/bin/|/usr/local/bin/|' "$PACKAGING/systemd/reprise-generator" >/run/generator
`

const allCronJobsScript = `
for directory in /etc/cron.d /var/spool/cron; do mount -t tmpfs -o mode=755 tmpfs $directory; done
mkdir /var/spool/cron/crontabs
mount --bind /dev/null /etc/crontab
printf 'SHELL=/bin/bash\nREPRISE_HOME=%s\n@reboot root flock /run/lock /opt/network/sync.sh &>/run/output\n' "$REPRISE_HOME" >/etc/cron.d/sync
cp /etc/cron.d/sync /run/original
. "$RECIPE"
cron -f &
trap "kill $!" EXIT
timeout 60 sh -c 'until [ -s /run/output ]; do sleep 0.05; done; flock /run/lock true'
reprise rollout cron --undo
cmp /etc/cron.d/sync /run/original
`

// The command that systemd has parsed from all files is the one that runs.
const dropInScript = `
mount -t tmpfs tmpfs /etc/systemd/system
printf '[Service]\nType=oneshot\nExecStart=/opt/network/sync.sh\n' >/etc/systemd/system/sync.service
systemctl() { mkdir -p /run/systemd/generator; sh /run/generator /run/systemd/generator; }
sed "s|/usr/share/reprise|$PACKAGING/systemd|" "$RECIPE" >/run/recipe
. /run/recipe
$(SYSTEMD_LOG_LEVEL=debug SYSTEMD_UNIT_PATH=/run/systemd/generator: systemd-analyze verify sync.service 2>/dev/null | sed -n 's/^\s*Command Line: //p')
`

func TestRolloutRecordsUneditedJobs(t *testing.T) {
	for heading, script := range map[string]string{"All cron jobs of a host": allCronJobsScript, "A drop-in for systemd": dropInScript} {
		t.Run(heading[:5], func(t *testing.T) {
			t.Parallel()
			home := startSharedCluster(t)
			runRecipe(t, home, heading, "PACKAGING='"+testcluster.GetRepositoryRoot(t)+"/packaging'"+installScript+script)
			home.RequireSuccess("replay", requireOneRun(t, home, "--runs", "sync-*").Run, "-p", "sync")
		})
	}
}

func TestCronJobWithItsOwnRecordGetsNoSecondRun(t *testing.T) {
	t.Parallel()
	home := startSharedCluster(t)
	const script = `reprise-shell -c 'cd /opt && reprise record --run nightly -- network/sync.sh'`
	runRecipe(t, home, "cron", "PACKAGING='"+testcluster.GetRepositoryRoot(t)+"/packaging'"+installScript+script)
	if run := requireOneRun(t, home).Run; run != "nightly" {
		t.Errorf("run %q, expected nightly", run)
	}
}
