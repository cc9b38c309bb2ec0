package cli

import (
	"path/filepath"
	"syscall"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestHangupLeavesNoPartialExport(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "run", "--", "true")
	cluster.RequireSuccess("seal", "run")
	for disposition, expectedFileCount := range map[string]int{"--default-signal=HUP": 0, "--ignore-signal=HUP": 1} {
		directory := t.TempDir()
		listFiles := func() []string {
			paths, _ := filepath.Glob(filepath.Join(directory, "*"))
			return paths
		}
		resumeFirst, resumeSecond, resumeThird := cluster.PauseNode("store1"), cluster.PauseNode("store2"), cluster.PauseNode("store3")
		command := cluster.NewProgramCommand("env", disposition, cluster.Binary, "export", "run", "-o", filepath.Join(directory, "run.reprise"))
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		testcluster.WaitUntil(t, "export has a temporary file", func() bool { return len(listFiles()) > 0 })
		_ = command.Process.Signal(syscall.SIGHUP)
		if expectedFileCount == 0 {
			_ = command.Wait()
		}
		resumeFirst()
		resumeSecond()
		resumeThird()
		if _ = command.Wait(); len(listFiles()) != expectedFileCount {
			t.Errorf("with %s, export left %q, expected %d files", disposition, listFiles(), expectedFileCount)
		}
	}
}
