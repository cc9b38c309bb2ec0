package operations

import (
	"strings"
	"testing"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
)

func TestLostHostDoesNotChangeWhenARunExpires(t *testing.T) {
	t.Parallel()
	home := testcluster.Start(t)
	listExpiry := func(state string) (expiry string) {
		testcluster.WaitUntil(t, "the run is "+state, func() bool {
			runs := testcluster.DecodeJSONLines[struct{ State, Expires string }](t, home.RequireSuccess("ls", "--json"))
			if len(runs) == 0 { // record returns before two stores have the registration
				return false
			}
			expiry = runs[0].Expires
			return runs[0].State == state
		})
		return expiry
	}
	recordEcho(home, "run", "before")
	expected := listExpiry("succeeded")
	waitUntilLeaseIsSaved(t, home)
	home.EraseNode(config.AgentName)
	eraseRings(t, home)
	home.StartNodes()
	if actual := listExpiry("unknown"); actual != expected || expected == "" {
		t.Errorf("ls shows the expiry %q, expected %q, which the stores apply", actual, expected)
	}
}

func TestLocalClusterWithAnotherHostNameMarksNoLaterRun(t *testing.T) {
	t.Parallel()
	home := testcluster.Start(t)
	if home.NewProgramCommand("unshare", "--uts", "--map-root-user", "hostname", "other").Run() != nil {
		t.Skip("the test needs a UTS namespace")
	}
	recordEcho(home, "earlier", "earlier")
	waitUntilRunHasState(t, home, "earlier", "succeeded") // with unsaved events, its state would become "lost"
	waitUntilLeaseIsSaved(t, home)
	home.EraseNode(config.AgentName)
	eraseRings(t, home)
	agent := home.NewProgramCommand("unshare", "--uts", "--map-root-user", "sh", "-c",
		`hostname other && exec "$0" agent`, home.Binary)
	requireNoError(t, agent.Start())
	defer func() { _, _ = agent.Process.Kill(), agent.Wait() }()
	waitUntilRunHasState(t, home, "earlier", "unknown")
	testcluster.WaitUntil(t, "a later run has no gap", func() bool {
		isRecorded := home.RunCommand("record", "--required", "--run", "later", "--", "true").ExitStatus == 0
		defer home.RunCommand("rm", "later") // the run does not exist before the agent has started
		return isRecorded && !strings.Contains(home.RequireSuccess("ps", "later"), lostHostProcess)
	})
}

func TestSearchAcrossRunsSaysThatALostHostMayHaveHadStarts(t *testing.T) {
	t.Parallel()
	home := testcluster.Start(t)
	waitUntilLeaseIsSaved(t, home)
	killAllStores(home)
	home.RequireSuccess("record", "--required", "--", "true")
	home.EraseNode(config.AgentName)
	eraseRings(t, home)
	home.StartNodes()
	for _, arguments := range [][]string{{"history", "--key", "count", "--since", "1h"}, {"races", "--since", "1h"}} {
		testcluster.WaitUntil(t, arguments[0]+" mentions the unknown starts", func() bool {
			return strings.Contains(home.RunCommand(arguments...).Stderr, "may have run unknown scripts")
		})
	}
}
