package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/storage/lease"
)

const unknownScriptsNotice = "may have run unknown scripts"

func waitUntilRunHasLostHost(t *testing.T, home *testcluster.Cluster, run string) {
	t.Helper()
	testcluster.WaitUntil(t, "run "+run+" has a gap for unknown scripts", func() bool {
		return strings.Contains(home.RunCommand("dump", run, "-p", lostHostProcess).Stdout, "no store knows")
	})
	waitUntilRunHasState(t, home, run, "unknown")
}

func TestChosenNameInTheFormOfADefaultOneGetsTheGap(t *testing.T) {
	t.Parallel()
	const run = "change-20270110-120000-canary"
	home := testcluster.Start(t)
	recordEcho(home, run, "before")
	waitUntilRunHasState(t, home, run, "succeeded")
	home.EraseNode(config.AgentName)
	eraseRings(t, home)
	home.StartNodes()
	waitUntilRunHasState(t, home, run, "unknown")
	waitUntilRunHasLostHost(t, home, run)
}

func TestLostSpoolFileAfterARebootLeavesAGap(t *testing.T) {
	t.Parallel()
	for name, loseFile := range map[string]func(path string) error{
		"Damaged": func(path string) error { return os.Truncate(path, 100) },
		"Deleted": os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			home := testcluster.Start(t)
			recordEcho(home, "shared", "before")
			waitUntilRunHasState(t, home, "shared", "succeeded")
			killAllStores(home)
			recordEcho(home, "shared", "during")
			waitUntilRingsAreRemoved(t, home)
			home.StopNode(config.AgentName)
			eraseRings(t, home)
			paths, _ := filepath.Glob(filepath.Join(home.LoadConfig().Agent.SpoolDirectory, "*.segments"))
			for _, path := range paths {
				requireNoError(t, loseFile(path))
			}
			home.StartNodes()
			waitUntilRunHasLostHost(t, home, "shared")
		})
	}
}

func TestListingsNameASilentHostUntilItIsRetired(t *testing.T) {
	t.Parallel()
	for state, endAgent := range map[string]func(*testcluster.Cluster, string){
		"silent since": (*testcluster.Cluster).KillNode, "agent stopped since": (*testcluster.Cluster).StopNode,
	} {
		t.Run(state, func(t *testing.T) {
			t.Parallel()
			home := testcluster.Start(t)
			if result := home.RunCommand("cluster", "retire", "other"); result.ExitStatus == 0 {
				t.Errorf("retiring an unknown host gives %+v, expected a failure", result)
			}
			endAgent(home, config.AgentName)
			for _, arguments := range [][]string{{"ls"}, {"ls", "--failed"}, {"failures"}, {"races", "--since", "1h"}} {
				testcluster.WaitUntil(t, arguments[0]+" names the host", func() bool {
					return strings.Contains(home.RunCommand(arguments...).Stderr, unknownScriptsNotice+": localhost ("+state)
				})
			}
			if notices := home.RunCommand("ls", "--until", "1h").Stderr; strings.Contains(notices, unknownScriptsNotice) {
				t.Errorf("a listing of an earlier time says %q, expected no host", notices)
			}
			home.RequireSuccess("cluster", "retire", "localhost")
			notices := home.RunCommand("ls").Stderr
			if strings.Contains(notices, state) || strings.Contains(notices, "lost from") != (state == "silent since") {
				t.Errorf("after the retirement ls says %q, expected a window with an end only for a silent host", notices)
			}
		})
	}
}

func TestOnlyAHostThatNoStoreKnowsWarnsAndRefuses(t *testing.T) {
	t.Parallel()
	const warning = "no store has heard of this host"
	home := testcluster.Start(t)
	startAgent := func() {
		agent := home.NewCommand("agent")
		requireNoError(t, agent.Start())
		t.Cleanup(func() { _, _ = agent.Process.Kill(), agent.Wait() })
	}
	recordRequired := func() (result testcluster.Result) {
		testcluster.WaitUntil(t, "the agent answers", func() bool {
			result = home.RunCommand("record", "--required", "--", "true")
			return result.ExitStatus == 0 || strings.Contains(result.Stderr, warning)
		})
		return result
	}
	home.StopNode(config.AgentName)
	killAllStores(home)
	eraseRings(t, home)
	startAgent()
	if result := recordRequired(); result.ExitStatus != 0 {
		t.Errorf("after a reboot in an outage, record --required gives %+v, expected status 0", result)
	}
	home.EraseNode(config.AgentName)
	eraseRings(t, home)
	startAgent()
	if result := recordRequired(); result.ExitStatus != 125 {
		t.Errorf("on a new host in an outage, record --required gives %+v, expected status 125", result)
	}
	result := home.RunCommand("record", "--run", "plain", "--name", "plain", "--", "echo", "plain")
	if _, err := os.Stat("/dev/log"); err != nil && !strings.Contains(result.Stderr, warning) { // or else syslog has it
		t.Errorf("record gives %+v, expected the warning %q", result, warning)
	}
	startStores(t, home)
	testcluster.WaitUntil(t, "the script is saved", func() bool {
		return strings.Contains(home.RunCommand("replay", "plain", "-p", "plain").Stdout, "plain\n")
	})
}

func TestRemovalSaysThatAHostMayStillHaveScriptsOfTheRun(t *testing.T) {
	t.Parallel()
	home := testcluster.Start(t)
	recordEcho(home, "shared", "before")
	waitUntilRunHasState(t, home, "shared", "succeeded")
	killAllStores(home)
	recordEcho(home, "shared", "during")
	home.StopNode(config.AgentName)
	time.Sleep(lease.SilenceTimeout / 2) // an outage in which the lease gets no window
	startStores(t, home)
	var result testcluster.Result
	testcluster.WaitUntil(t, "the run is removed", func() bool {
		result = home.RunCommand("rm", "shared")
		return result.ExitStatus == 0
	})
	if !strings.Contains(result.Stderr, `run "shared" may be listed again`) {
		t.Errorf("rm says %q, expected that the run may return", result.Stderr)
	}
}

func TestSearchesNameARunWithARefusedScript(t *testing.T) {
	t.Parallel()
	home := testcluster.Start(t)
	home.StopNode(config.AgentName)
	home.RequireSuccess("record", "--run", "unrecorded", "--", "true")
	home.StartNodes()
	path := filepath.Join(t.TempDir(), "state")
	requireNoError(t, os.WriteFile(path, []byte("vlan-4711\n"), 0o600))
	home.RunCommand("record", "--required", "--run", "failed", "--",
		"sh", "-c", `read value <"$0"; echo "error: bad value $value" >&2; exit 1`, path)
	for _, arguments := range []string{"history --key count --since 1h", "races --since 1h", "why failed"} {
		testcluster.WaitUntil(t, arguments+" names the run", func() bool {
			result := home.RunCommand(strings.Fields(arguments)...)
			return strings.Contains(result.Stdout+result.Stderr, "may be missing in runs such as unrecorded")
		})
	}
}

func TestScriptWhoseEndWaitsForFullStoresIsNotListedAsLost(t *testing.T) {
	t.Parallel()
	home := testcluster.Start(t, "[store]\ndisk_quota = \"8MB\"")
	recordEcho(home, "first", "first")
	home.RequireSuccess("seal", "first")
	home.RequireSuccess("record", "--required", "--run", "large", "--",
		"dd", "if=/dev/urandom", "of=/dev/null", "bs=8000", "count=2000")
	testcluster.WaitUntil(t, "ls names the host, and says that the run is unknown", func() bool {
		result := home.RunCommand("ls", "--json", "--runs", "large")
		return strings.Contains(result.Stderr, "(unsaved since") && strings.Contains(result.Stdout, `"state":"unknown"`)
	})
}
