// Package recipes runs the code blocks of docs/recipes.md with the real launchers.
//
// Each recipe runs as root in a private mount namespace, in which temporary file systems
// cover the directories that it names, so the text runs unchanged and the host stays as it is.
package recipes

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// setUpScript installs reprise and the example script. $RECIPE is the code block's file.
const setUpScript = `
exec 3<"$REPRISE"
for directory in /usr/local/bin /opt /run; do mount -t tmpfs -o mode=755 tmpfs $directory; done
cat <&3 >/usr/local/bin/reprise-binary
mkdir /opt/network
printf '#!/bin/sh\nREPRISE_HOME=%s exec /usr/local/bin/reprise-binary "$@"\n' "$REPRISE_HOME" >/usr/local/bin/reprise
printf '#!/bin/sh\necho synchronized\n' >/opt/network/sync.sh
chmod 755 /usr/local/bin/* /opt/network /opt/network/sync.sh
export PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin
`

// The job runs at the start of the daemon instead of at 02:00.
const cronScript = `
for directory in /etc/cron.d /var/spool/cron/crontabs; do mount -t tmpfs -o mode=755 tmpfs $directory; done
mount --bind /dev/null /etc/crontab
sed 's/^0 2 \* \* \*/@reboot/; s|sync.sh$|& >/run/output \&\& touch /run/finished|' "$RECIPE" >/etc/cron.d/recipe
cron -f &
trap "kill $!" EXIT
timeout 60 sh -c 'until [ -e /run/finished ]; do sleep 0.05; done'
`

// systemd is not the test's init, so this verifies the unit and then runs its command.
const systemdScript = `
sed 's|/usr/bin/reprise|/usr/local/bin/reprise|' "$RECIPE" >/run/sync@change-4711.service
systemd-analyze verify /run/sync@change-4711.service
env -i $(sed -n 's/%i/change-4711/; s/^ExecStart=//p' /run/sync@change-4711.service)
`

// The client talks to a private server through a pipe.
const sshScript = `
mkdir -m 755 /run/sshd
ssh-keygen -q -t ed25519 -N '' -f /run/key
cat >/run/ssh_config <<END
IdentityFile /run/key
StrictHostKeyChecking no
UserKnownHostsFile /dev/null
BatchMode yes
ProxyCommand /usr/sbin/sshd -i -f /dev/null -h /run/key -o AuthorizedKeysFile=/run/key.pub -o UsePAM=yes -o SetEnv=PATH=$PATH
END
ssh() { command ssh -F /run/ssh_config "$@"; }
export REPRISE_RUN=change-4711
. "$RECIPE"
`

const ansibleScript = `
export HOME=/run LC_ALL=C.UTF-8 ANSIBLE_REMOTE_TEMP=/run/ansible
ansible-playbook --inventory edge-17, --connection local -e ansible_python_interpreter=/usr/bin/python3 -e run=change-4711 "$RECIPE"
`

// readRecipe returns the first code block under a heading.
func readRecipe(t *testing.T, heading string) string {
	t.Helper()
	page, err := os.ReadFile("../../docs/recipes.md")
	if err != nil {
		t.Fatal(err)
	}
	match := regexp.MustCompile("(?s)\n## " + heading + "\n.*?```[a-z]+\n(.*?)```").FindSubmatch(page)
	if match == nil {
		t.Fatalf("docs/recipes.md has no code block under %q", heading)
	}
	return string(match[1])
}

// startSharedCluster returns a cluster that other users can record to, with extra configuration.
func startSharedCluster(t *testing.T, tables ...string) *testcluster.Cluster {
	t.Helper()
	directory := t.TempDir()
	for _, path := range []string{directory, filepath.Dir(directory)} {
		if err := os.Chmod(path, 0o755); err != nil {
			t.Fatal(err)
		}
	}
	home := testcluster.NewAt(t, directory)
	home.CreateConfig(tables...)
	home.StartNodes()
	return home
}

func runRecipe(t *testing.T, home *testcluster.Cluster, heading, script string) {
	t.Helper()
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skipf("the recipes need root and a mount namespace: %v", err)
	}
	recipePath := filepath.Join(t.TempDir(), "recipe")
	if err := os.WriteFile(recipePath, []byte(readRecipe(t, heading)), 0o644); err != nil {
		t.Fatal(err)
	}
	command := home.NewProgramCommand("unshare", "--mount", "--propagation", "private", "sh", "-ec", setUpScript+script)
	command.Env = append(command.Env, "RECIPE="+recipePath, "REPRISE="+home.Binary)
	command.Dir = "/"
	testcluster.RequireOutput(t, command)
}

type runSummary struct {
	Run      string `json:"run"`
	GapCount int    `json:"gap_count"`
}

// requireOneRun returns the only run that matches the flags of ls.
func requireOneRun(t *testing.T, home *testcluster.Cluster, flags ...string) runSummary {
	t.Helper()
	runs := testcluster.DecodeJSONLines[runSummary](t, home.RequireSuccess(append([]string{"ls", "--json"}, flags...)...))
	if len(runs) != 1 {
		t.Fatalf("runs %+v, expected one", runs)
	}
	return runs[0]
}

func TestLaunchersCarryTheRun(t *testing.T) {
	for _, recipe := range []struct{ heading, script, expectedRun string }{
		{"cron", cronScript, `^nightly-\d{4}-\d\d-\d\d$`},
		{"systemd", systemdScript, "^change-4711$"},
		{"sudo", `export REPRISE_RUN=change-4711; . "$RECIPE"`, "^change-4711$"},
		{"ssh", sshScript, "^change-4711$"},
		{"Ansible", ansibleScript, "^change-4711$"},
	} {
		t.Run(recipe.heading, func(t *testing.T) {
			t.Parallel()
			home := startSharedCluster(t)
			runRecipe(t, home, recipe.heading, recipe.script)
			run := requireOneRun(t, home).Run
			if !regexp.MustCompile(recipe.expectedRun).MatchString(run) {
				t.Fatalf("run %q, expected %s", run, recipe.expectedRun)
			}
			replayed := t.TempDir()
			home.RequireSuccess("replay", run, "--output-directory", replayed)
			if output, err := os.ReadFile(filepath.Join(replayed, "sync.stdout")); string(output) != "synchronized\n" {
				t.Errorf("replayed output %q, error %v", output, err)
			}
		})
	}
}

func TestDaemonGetsALabeledRun(t *testing.T) {
	home := startSharedCluster(t)
	runRecipe(t, home, "Daemons", `
cp /opt/network/sync.sh /opt/network/poller.py
$(sed -n 's|^ExecStart=/usr/bin/||p' "$RECIPE")`)
	home.RequireSuccess("replay", requireOneRun(t, home, "--label", "service=poller").Run, "-p", "poller")
}

func TestCapLeavesTheScriptRunningAndMarksAGap(t *testing.T) {
	const outputSize = 256 << 20
	home := startSharedCluster(t, readRecipe(t, "Caps"))
	output := home.RequireSuccess("record", "--required", "--run", "capped", "--", "sh", "-c", "head -c 256M /dev/zero | wc -c")
	if strings.TrimSpace(output) != strconv.Itoa(outputSize) {
		t.Errorf("output %q, expected %d", output, outputSize)
	}
	home.RequireSuccess("seal", "capped")
	if run := requireOneRun(t, home); run.GapCount == 0 {
		t.Errorf("run %+v has no gap", run)
	}
}
