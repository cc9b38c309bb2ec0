package replay_test

import (
	"path/filepath"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestUntilStopsAtAccessWithoutExit(t *testing.T) {
	cluster, program := testcluster.Start(t), filepath.Join(t.TempDir(), "true")
	testcluster.RequireOutput(t, cluster.NewProgramCommand("install", "-m4755", "/bin/true", program))
	cluster.RequireSuccess("record", "--required", "--run", "run", "--name", "main", "sh", "-c", `echo before; "$0"; echo after`, program)
	for _, flag := range []string{"--run-ahead=false", "--run-ahead"} {
		if output := cluster.RequireSuccess("replay", "run", "--until", "main/1:1", flag); output != "before\n" {
			t.Errorf("with %s the output is %q, expected only the line before the exec", flag, output)
		}
	}
}
