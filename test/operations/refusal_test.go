package operations

import (
	"os"
	"strings"
	"testing"

	"reprise/internal/capture/admission"
	"reprise/internal/fleet/testcluster"
)

func requireRefusedGap(t *testing.T, home *testcluster.Cluster, run string) {
	t.Helper()
	testcluster.WaitUntil(t, "the run has a refused gap", func() bool { return strings.Contains(home.RunCommand("dump", run).Stdout, "refused") })
}

func TestRefusalFollowsThePresentPolicy(t *testing.T) {
	home := testcluster.Start(t, "[recording]\ninclude = ['canary*']")
	home.AppendConfig("[recording]\ninclude = ['*']")
	configuration := home.LoadConfig()
	valid, err := os.ReadFile(configuration.GetFilePath())
	requireNoError(t, err)
	home.AppendConfig("[recording]\nunknown_key = 1")
	home.RequireSuccess("record", "--run", "run", "--", "true")
	requireNoError(t, admission.Flush(t.Context(), configuration.Agent.SocketPath, "run"))
	requireNoError(t, os.WriteFile(configuration.GetFilePath(), valid, 0o644))
	requireRefusedGap(t, home, "run")
}

func TestAdmittedScriptThatCannotWriteItsRefusalHasAGap(t *testing.T) {
	home := testcluster.Start(t)
	testcluster.RequireOutput(t, home.NewProgramCommand("sh", "-c", "ulimit -f 0; exec reprise record --run run -- true"))
	requireRefusedGap(t, home, "run")
}

func TestRefusalUnderAFileSizeLimitOfZeroNeedsNoAgent(t *testing.T) {
	home := testcluster.Start(t)
	home.StopNode("agent")
	commands := map[string]string{"plain": "", "early": "ulimit -v 100000; "}
	for run, limits := range commands {
		testcluster.RequireOutput(t, home.NewProgramCommand("sh", "-c", limits+"ulimit -f 0; exec reprise record --run "+run+" -- true "+strings.Repeat("x", 5000)))
	}
	home.StartNodes()
	for run := range commands {
		requireRefusedGap(t, home, run)
	}
}

func TestEarlyRefusalWithOtherPaths(t *testing.T) {
	home := testcluster.Start(t, "[agent]\nspool_directory = 'spool'\nsocket_path = 'a.sock'")
	testcluster.RequireOutput(t, home.NewProgramCommand("sh", "-c", "ulimit -v 100000; exec reprise record --run run -- true"))
	requireRefusedGap(t, home, "run")
}
