package e2e

import (
	"bufio"
	"io"
	"os/exec"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// startWaitingScript returns once a recorded shell waits for the end of its input, after which it runs script.
func startWaitingScript(t *testing.T, cluster *testcluster.Cluster, run, name, script string) (*exec.Cmd, io.Closer) {
	t.Helper()
	command := cluster.NewCommand("record", "--required", "--run", run, "--name", name, "--", "bash", "-c", "echo; read; "+script)
	input, _ := command.StdinPipe() // Start reports these errors too
	output, _ := command.StdoutPipe()
	if err := command.Start(); err != nil || !bufio.NewScanner(output).Scan() {
		t.Fatalf("script %s did not start: %v", name, err)
	}
	return command, input
}

func TestKillWhileTheAgentIsPausedIsNotCalledLater(t *testing.T) {
	t.Parallel()
	for expected, isPaused := range map[string]bool{"Other failure (order unknown): victim": true, "Later failure: victim": false} {
		cluster := testcluster.Start(t)
		victim, _ := startWaitingScript(t, cluster, "run", "victim", ":")
		other, input := startWaitingScript(t, cluster, "run", "other", "exit 1")
		killVictim := func() { _, _ = victim.Process.Kill(), victim.Wait() }
		failOther := func() { _, _ = input.Close(), other.Wait() }
		if isPaused {
			resumeAgent := cluster.PauseNode("agent")
			killVictim()
			failOther()
			resumeAgent()
		} else {
			failOther()
			cluster.RequireSuccess("ps", "run") // waits for a pass of the agent, which finds the victim alive
			killVictim()
		}
		if output := cluster.RunCommand("why", "run").Stdout; !strings.Contains(output, expected) {
			t.Errorf("why prints %s, expected %q", output, expected)
		}
	}
}

func TestTLSLibraryThatWasNotScannedInTimeIsAGap(t *testing.T) {
	t.Parallel()
	for program, hasGap := range map[string]bool{"wget": true, "md5sum": false} {
		cluster := testcluster.Start(t, "[agent]\nscan_timeout = '200ms'")
		command, input := startWaitingScript(t, cluster, "run", "script", program+" --version >/dev/null")
		resumeAgent := cluster.PauseNode("agent")
		_ = input.Close()
		if err := command.Wait(); err != nil {
			t.Fatal(err)
		}
		resumeAgent()
		if output := cluster.RequireSuccess("dump", "run"); strings.Contains(output, "any TLS keys or plaintext") != hasGap {
			t.Errorf("%s: the gap is listed = %v, expected %v", program, !hasGap, hasGap)
		}
		if result := cluster.RunCommand("grep", "absent-plaintext", "run"); strings.Contains(result.Stderr, "1 gap") != hasGap {
			t.Errorf("%s: grep gives %+v, expected a gap = %v", program, result, hasGap)
		}
	}
}
