package recipes

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// recordAsRoot records script as "main" of the run "case", in a cluster whose home only root can read.
func recordAsRoot(t *testing.T, script string) (home *testcluster.Cluster, recorded testcluster.Result) {
	t.Helper()
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skipf("a private sudoers file needs root and a mount namespace: %v", err)
	}
	home = testcluster.Start(t)
	command := home.NewProgramCommand("unshare", "--mount", "--propagation", "private", "sh", "-ec",
		setUpScript+privateSudoScript)
	command.Env = append(command.Env, "REPRISE="+home.Binary, "CALLER=root", "RULES=ALL", "SCRIPT="+script)
	var output, errorOutput strings.Builder
	command.Stdout, command.Stderr = &output, &errorOutput
	if err := command.Run(); err != nil {
		t.Fatalf("%q: %v: %s", script, err, &errorOutput)
	}
	return home, testcluster.Result{Stdout: output.String(), Stderr: errorOutput.String()}
}

func TestOutputOfAStepIsThatOfItsScript(t *testing.T) {
	home, recorded := recordAsRoot(t, `date +%N; sudo -u daemon sh -c 'date +%N; date +%N >&2; exit 3'
		echo "captured $(runuser -u bin date +%N)"; su daemon -s /bin/sh -c 'date +%N >&2' 2>&1
		sudo sudo -u daemon date +%N; sudo date >/dev/null; date +%N`)
	directory := t.TempDir()
	home.RequireSuccess("replay", "case", "-p", "main", "--output-directory", directory)
	for name, expected := range map[string]string{"main.stdout": recorded.Stdout, "main.stderr": recorded.Stderr} {
		if replayed, err := os.ReadFile(filepath.Join(directory, name)); err != nil || string(replayed) != expected {
			t.Errorf("%s has %q (%v), expected %q", name, replayed, err, expected)
		}
	}
	if listing := home.RequireSuccess("ls"); !strings.Contains(listing, "succeeded") {
		t.Errorf("ls prints\n%s\nexpected that the status of a step does not fail the run", listing)
	}
}

func TestGapOfAStepDoesNotHaltItsScript(t *testing.T) {
	home, recorded := recordAsRoot(t, `sudo perl -e '$id = shmget(0, 1, 0600); shmread($id, $text, 0, 1);
		shmctl($id, 0, 0); print "step\n"'; date +%N`)
	replayed := home.RunCommand("replay", "case", "--strict=false")
	if replayed.ExitStatus != 0 || replayed.Stdout != recorded.Stdout || !strings.Contains(replayed.Stderr, "partial") {
		t.Errorf("replayed %+v, expected a partial result with the output %q", replayed, recorded.Stdout)
	}
}

func TestStepAndCallerShareNoRing(t *testing.T) {
	home, recorded := recordAsRoot(t, `ring=$(grep -om1 '/\S*\.ring' /proc/$$/maps)
		su daemon -s /bin/sh -c "test -r $ring || echo denied
		grep -c $ring /proc/self/maps; grep -c [.]ring /proc/self/maps"`)
	if recorded.Stdout != "denied\n0\n1\n" {
		t.Errorf("the step prints %q, expected one ring of its own and no access to that of its caller", recorded.Stdout)
	}
	if events := home.RequireSuccess("dump", "case"); strings.Contains(events, "/etc/shadow") {
		t.Error("the recording has the reads of su itself")
	}
}

// A process that the script has not started knows the path of its ring.
func TestStepMustDescendFromItsCaller(t *testing.T) {
	home := testcluster.Start(t)
	const script = `mkfifo path done
		"$0" record --run case -- sh -c 'grep -om1 "/\S*\.ring" /proc/$$/maps >path; cat done' &
		"$0" record --step "$(cat path)" /bin/echo echo unrelated; : >done; wait`
	command := home.NewProgramCommand("sh", "-c", script, home.Binary)
	command.Dir = t.TempDir()
	if output := testcluster.RequireOutput(t, command); output != "unrelated\n" {
		t.Errorf("the output is %q, expected the program to run", output)
	}
	if replayed := requireRefusal(t, home, "sh.echo", "does not descend"); replayed != "" {
		t.Errorf("the replay prints %q, expected nothing of the unrelated process", replayed)
	}
}

func TestBackgroundSudoIsAStep(t *testing.T) {
	home, recorded := recordAsRoot(t, `mkfifo -m 666 /opt/done; sudo -b -u daemon sh -c 'date +%N; : >/opt/done'
		cat /opt/done`)
	if replayed := home.RequireSuccess("replay", "case"); recorded.Stdout == "" || replayed != recorded.Stdout {
		t.Errorf("replayed %q, expected %q", replayed, recorded.Stdout)
	}
}
