package recipes

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/driver"
)

// The script and its step take turns through a setuid program, which is not recorded. So no edge orders their writes.
func TestOutputOfABackgroundStepKeepsItsOrder(t *testing.T) {
	home, recorded := recordAsRoot(t, `cd /opt; mkfifo -m 666 first second; install -m 4755 -o bin /bin/sh sh
		setpriv --reuid daemon sh -c 'for turn in 1 2 3 4 5; do
			./sh -c "read line <first"; echo step $turn; ./sh -c "echo >second"; done' &
		for turn in 1 2 3 4 5; do echo main $turn; ./sh -c 'echo >first; read line <second'; done; wait`)
	for _, flag := range []string{"--run-ahead", "--run-ahead=false", "--no-inferred"} {
		directory := t.TempDir()
		home.RequireSuccess("replay", "case", flag, "--output-directory", directory)
		saved, err := os.ReadFile(filepath.Join(directory, "main.stdout"))
		shown := home.RequireSuccess("replay", "case", flag)
		if err != nil || shown != recorded.Stdout || string(saved) != recorded.Stdout {
			t.Errorf("with %s the replay shows %q and saves %q (%v), expected %q", flag, shown, saved, err, recorded.Stdout)
		}
	}
}

func TestDebuggerShowsTheOutputOfAStepAsThatOfItsScript(t *testing.T) {
	home, _ := recordAsRoot(t, `printf 'status: '; sudo -u daemon echo failed; value=$(sudo echo captured); echo done`)
	shown := home.RequireSuccess("debug", "case", "--batch", "-e", "continue")
	if !strings.Contains(shown, "[main] status: failed\n") || strings.Contains(shown, "] captured") {
		t.Errorf("the debugger shows %q, expected the line that the step completes, and no captured one", shown)
	}
}

func TestStepsOfADividedScriptKeepTheirPositions(t *testing.T) {
	home, recorded := recordAsRoot(t, `exec perl -e 'open my $null, ">", "/dev/null"; $| = 1; for my $turn (1 .. 3) {
		print "before $turn\n"; system "sudo", "-u", "daemon", "echo", "step", $turn; print "after $turn\n";
		syswrite $null, "x" for 1 .. 130000 }'`)
	home.RequireSuccess("checkpoint", "case", "--interval", "50000")
	if shown := home.RequireSuccess("replay", "case"); shown != recorded.Stdout {
		t.Errorf("the replay shows %q, expected %q", shown, recorded.Stdout)
	}
	if shown := home.RequireSuccess("replay", "case", "--from", "now"); strings.Contains(shown, "step 1") {
		t.Errorf("from the last checkpoint the replay shows %q, expected no earlier step", shown)
	}
}

func TestEditOfWhatAScriptReadsFromAStepDiverges(t *testing.T) {
	home, _ := recordAsRoot(t, `echo 'echo vlan=12; echo log >&2' >/opt/helper.sh
		setting=$(sudo -u daemon sh /opt/helper.sh); echo "$setting" >/opt/device`)
	path := filepath.Join(t.TempDir(), "helper.sh")
	for content, expected := range map[string]int{
		"echo vlan=12; echo other >&2": driver.ExitReproduced, "echo vlan=99; echo log >&2": driver.ExitDiverged,
	} {
		if err := os.WriteFile(path, []byte(content+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if result := home.RunCommand("replay", "case", "--source", "/opt/helper.sh="+path); result.ExitStatus != expected {
			t.Errorf("%q gives %+v, expected the exit status %d", content, result, expected)
		}
	}
}

func TestEditBehindALinkThatAChildResolvesIsNotIgnored(t *testing.T) {
	home, directory, checkout := testcluster.Start(t), t.TempDir(), t.TempDir()
	const script = "exec 3>/dev/null; echo vlan 12 >&3\n"
	if err := errors.Join(os.Mkdir(directory+"/release", 0o700), os.Symlink("release", directory+"/current"),
		os.WriteFile(directory+"/release/push.sh", []byte(script), 0o600),
		os.WriteFile(checkout+"/push.sh", []byte(strings.Replace(script, "12", "99", 1)), 0o600)); err != nil {
		t.Fatal(err)
	}
	for run, resolution := range map[string]string{"readlink": `readlink -f "$0"`, "pwd": `cd "$0" && pwd -P`} {
		home.RequireSuccess("record", "--required", "--run", run, "--",
			"bash", "-c", `bash "$(`+resolution+`)/push.sh"`, directory+"/current")
		result := home.RunCommand("replay", run, "--source", directory+"/current="+checkout)
		if result.ExitStatus != driver.ExitDiverged || !strings.Contains(result.Stderr, "vlan 99") {
			t.Errorf("%s gives %+v, expected a divergence at the edit", resolution, result)
		}
	}
}

func TestSourceDoesNotFollowALinkThatTheScriptHasReplaced(t *testing.T) {
	home, directory := testcluster.Start(t), t.TempDir()
	testcluster.RequireOutput(t, home.NewProgramCommand("sh", "-ec", `cd "$0"; mkdir old new checkout
		echo 10 >old/settings; echo 20 | tee new/settings >checkout/settings; ln -s "$0/old" current`, directory))
	recorded := home.RequireSuccess("record", "--required", "--run", "deploy", "--", "bash", "-c",
		`previous=$(readlink "$0/current"); ln -sfn "$0/new" "$0/current"
		echo "$(cat "$previous/settings") $(cat "$0/current/settings")"`, directory)
	source := directory + "/current=" + directory + "/checkout"
	if replayed := home.RequireSuccess("replay", "deploy", "--source", source); replayed != recorded {
		t.Errorf("the replay shows %q, expected %q", replayed, recorded)
	}
}
