package operations

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"reprise/internal/admin/cluster"
	"reprise/internal/fleet/testcluster"
)

// counterScript writes consecutive numbers until the file in its argument exists.
const counterScript = `for (my $n = 0; !-e $ARGV[0]; $n++) { syswrite STDOUT, "$n\n"; select undef, undef, undef, 0.001 }`

func TestRollingRestartUnderLoadLosesNothing(t *testing.T) {
	const scriptCount = 8
	home := testcluster.Start(t)

	recorded, replayed := t.TempDir(), t.TempDir()
	stopPath := filepath.Join(recorded, "stop")
	outputs := map[string]*os.File{}
	var scripts []*exec.Cmd
	startScript := func(name string) {
		output, err := os.Create(filepath.Join(recorded, name))
		requireNoError(t, err)
		t.Cleanup(func() { _ = output.Close() })
		script := home.NewCommand("record", "--required", "--run", "rolling", "--name", name, "--", "perl", "-e", counterScript, stopPath)
		script.Stdout, script.Stderr = output, os.Stderr
		requireNoError(t, script.Start())
		outputs[name], scripts = output, append(scripts, script)
	}
	for index := range scriptCount {
		startScript(fmt.Sprint("counter", index))
	}
	waitForProgress(t, outputs)
	for _, name := range []string{"store1", "store2", "store3", "agent"} {
		home.StopNode(name)
		if name != "agent" {
			startScript("without-" + name)
		}
		waitForProgress(t, outputs)
		home.StartNodes()
		waitForProgress(t, outputs)
	}
	requireNoError(t, os.WriteFile(stopPath, nil, 0o600))
	for _, script := range scripts {
		requireNoError(t, script.Wait())
	}

	if summary := sealRun(t, home, "rolling"); summary.ProcessCount != len(scripts) || summary.GapCount != 0 {
		t.Fatalf("sealed %+v, expected %d processes and no gap", summary, len(scripts))
	}
	home.RequireSuccess("replay", "rolling", "--output-directory", replayed)
	for name, output := range outputs {
		testcluster.RequireOutput(t, home.NewProgramCommand("cmp", output.Name(), filepath.Join(replayed, name+".stdout")))
	}
	home.RequireSuccess("verify", "rolling")
}

// waitForProgress returns once every script has written a few hundred more lines.
func waitForProgress(t *testing.T, outputs map[string]*os.File) {
	t.Helper()
	const progressSize = 1000
	getSize := func(file *os.File) int64 {
		information, err := file.Stat()
		requireNoError(t, err)
		return information.Size()
	}
	targetSizes := map[string]int64{}
	for name, output := range outputs {
		targetSizes[name] = getSize(output) + progressSize
	}
	for name, output := range outputs {
		testcluster.WaitUntil(t, name+" has made progress", func() bool { return getSize(output) >= targetSizes[name] })
	}
}

// The polling script always has a child that the agent has not read yet.
func TestLoopOfForksDoesNotDelayTheStopOfTheAgent(t *testing.T) {
	home := testcluster.Start(t)
	directory := t.TempDir()
	poller := home.NewCommand("record", "--required", "--run", "poller", "--", "bash", "-c",
		": >started; for index in 1 2 3; do until [ -e stop ]; do sleep 0.01; done & done; wait")
	poller.Dir = directory
	requireNoError(t, poller.Start())
	testcluster.WaitUntil(t, "the poller runs", func() bool {
		_, err := os.Stat(filepath.Join(directory, "started"))
		return err == nil
	})
	for range 3 {
		home.StopNode("agent")
		// A client waits for the next agent only briefly, so the stop must end by itself and not by its timeout.
		log, err := os.ReadFile(cluster.GetLogPath(home.Home, "agent"))
		if err != nil || bytes.Contains(log, []byte("the stop timed out")) {
			t.Errorf("the agent logged\n%s\n(error %v), expected a stop without a timeout", log, err)
		}
		home.StartNodes()
	}
	requireNoError(t, os.WriteFile(filepath.Join(directory, "stop"), nil, 0o600))
	requireNoError(t, poller.Wait())
	if summary := sealRun(t, home, "poller"); summary.GapCount != 0 {
		t.Errorf("sealed %+v, expected no gap", summary)
	}
}

// The agent does not know yet that the stores are frozen. It must find that out before it closes its socket.
func TestStoppingAgentDoesNotWaitForFrozenStores(t *testing.T) {
	home := testcluster.Start(t, "[agent]\nadmission_timeout = '2s'") // twice the timeout of a probe
	defer home.PauseNode("store1")()
	defer home.PauseNode("store2")()
	home.StopNode("agent")
	log, err := os.ReadFile(cluster.GetLogPath(home.Home, "agent"))
	if err != nil || bytes.Contains(log, []byte("cannot close the lease")) {
		t.Errorf("the agent logged\n%s\n(error %v), expected no attempt to close the lease", log, err)
	}
}
