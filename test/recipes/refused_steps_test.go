package recipes

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

// newSudoCommand records script as "main" of the run "case", for a caller to whom sudo permits everything.
func newSudoCommand(t *testing.T, home *testcluster.Cluster, caller, script string) *exec.Cmd {
	t.Helper()
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skipf("a private sudoers file needs root and a mount namespace: %v", err)
	}
	command := home.NewProgramCommand("unshare", "--mount", "--propagation", "private", "sh", "-ec",
		setUpScript+privateSudoScript)
	command.Env = append(command.Env, "REPRISE="+home.Binary, "CALLER="+caller, "RULES=NOPASSWD: ALL", "SCRIPT="+script)
	return command
}

// requireRefusal returns the output of the replay of "case", which must lack the step with name for reason.
func requireRefusal(t *testing.T, home *testcluster.Cluster, name, reason string) string {
	t.Helper()
	replayed := home.RunCommand("replay", "case", "--strict=false")
	pattern := regexp.MustCompile(regexp.QuoteMeta(name) + " has a gap: GAP refused: .*" + regexp.QuoteMeta(reason))
	if replayed.ExitStatus != 0 || !pattern.MatchString(replayed.Stderr) || !strings.Contains(replayed.Stderr, "partial") {
		t.Errorf("replayed %+v, expected a partial result that matches %q", replayed, pattern)
	}
	return replayed.Stdout
}

func TestRefusedStepLeavesAGap(t *testing.T) {
	const configuration = `"$REPRISE_HOME/reprise.toml"`
	for name, test := range map[string]struct{ policy, caller, script, step, reason string }{
		"address-space": {caller: "nobody", script: "(ulimit -v 130000; sudo -u daemon echo step)",
			step: "main.sudo", reason: "ulimit -v"},
		"invalid-configuration": {caller: "root", step: "main.echo", reason: "policy is unknown",
			script: "cp " + configuration + " /opt; echo [ >>" + configuration + "; sudo echo step; " +
				"cp /opt/reprise.toml " + configuration},
		"disabled": {policy: "enabled = true", caller: "root", step: "main.echo", reason: "recording.enabled",
			script: "sed -i 's/^enabled = true/enabled = false/' " + configuration + "; sudo echo step"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			home := startSharedCluster(t, "[recording]\n"+test.policy+"\n")
			output := testcluster.RequireOutput(t, newSudoCommand(t, home, test.caller, test.script+"; echo $?"))
			if replayed := requireRefusal(t, home, test.step, test.reason); output != "step\n0\n" || replayed != "0\n" {
				t.Errorf("recorded %q and replayed %q, expected the step to run unrecorded", output, replayed)
			}
		})
	}
}

// The script ends before the next agent starts. The policy skips its second step, which is no refusal.
func TestStepWithoutAnAgentLeavesAGap(t *testing.T) {
	for _, caller := range []string{"root", "nobody"} {
		t.Run(caller, func(t *testing.T) {
			t.Parallel()
			home := startSharedCluster(t, "[recording]\nexclude = ['printf']\n")
			signalPath := filepath.Join(home.Home, "signals")
			if err := os.Mkdir(signalPath, 0o700); err != nil || os.Chmod(signalPath, 0o777) != nil {
				t.Fatal("cannot create ", signalPath, err)
			}
			command := newSudoCommand(t, home, caller, "cd "+strconv.Quote(signalPath)+
				"; : >started; until [ -e killed ]; do sleep 0.02; done; sudo echo step; sudo printf secret; true")
			var output strings.Builder
			command.Stdout = &output
			if err := command.Start(); err != nil {
				t.Fatal(err)
			}
			testcluster.WaitUntil(t, "the script runs", func() bool {
				_, err := os.Stat(filepath.Join(signalPath, "started"))
				return err == nil
			})
			home.KillNode("agent")
			if err := os.WriteFile(filepath.Join(signalPath, "killed"), nil, 0o644); err != nil {
				t.Fatal(err)
			}
			if err := command.Wait(); err != nil || output.String() != "step\nsecret" {
				t.Fatalf("the script printed %q and ended with %v", &output, err)
			}
			home.StartNodes()
			listing := home.RequireSuccess("ps", "case")
			if !regexp.MustCompile(`main.echo .*\(refused\)`).MatchString(listing) || strings.Contains(listing, "main.printf") {
				t.Errorf("the run has the processes\n%s\nexpected a refused step, and no excluded one", listing)
			}
		})
	}
}

func TestStepAfterAnUpgradeLeavesAGap(t *testing.T) {
	home, recorded := recordAsRoot(t, "install /bin/false /usr/local/bin/reprise-binary; sudo -u daemon id -un; echo $?")
	replayed := home.RunCommand("replay", "case", "--strict=false")
	if recorded.Stdout != "daemon\n0\n" || replayed.ExitStatus != 0 || replayed.Stdout != "0\n" ||
		!strings.Contains(replayed.Stderr, "reprise was replaced") {
		t.Errorf("recorded %q and replayed %+v, expected an unrecorded command and a gap", recorded.Stdout, replayed)
	}
}

func TestStepOnAFullRingDirectoryLeavesAGap(t *testing.T) {
	_, output := runWithMocks(t, "mount -t tmpfs -o size=32m tmpfs /dev/shm", `
		reprise record --required --run case --name main -- sh -c '
			until mount -o remount,nr_inodes=$(($(stat -fc "%c - %d" /dev/shm))) /dev/shm; do sleep 0.05; done
			setpriv --reuid=1 echo step
			mount -o remount,nr_inodes=1000 /dev/shm'
		reprise ps case; reprise cluster down >/dev/null`)
	if !regexp.MustCompile(`(?s)^step\n.*main.echo [^\n]*\(refused\)`).MatchString(output) {
		t.Errorf("the output is\n%s\nexpected a step that runs, and is listed as refused", output)
	}
}

func TestUnlinkedSudoUnderAFileSizeLimitLeavesAGap(t *testing.T) {
	home := startSharedCluster(t)
	testcluster.RequireOutput(t, newSudoCommand(t, home, "nobody", "ulimit -f 100; sudo id; true"))
	var err error
	if listing := home.RequireSuccess("ps", "case"); !strings.Contains(listing, "\nmain.") {
		err = fmt.Errorf("the run has the processes\n%s\nexpected a step or a refusal", listing)
	}
	knownissue.ExpectFailure(t, "limited-sudo-leaves-no-gap", "expected a step or a refusal", err)
}
