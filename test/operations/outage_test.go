package operations

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

const lostHostProcess = "lost_host"

func killAllStores(home *testcluster.Cluster) {
	for _, name := range []string{"store1", "store2", "store3"} {
		home.KillNode(name)
	}
}

func startStores(t *testing.T, home *testcluster.Cluster) {
	t.Helper()
	for _, name := range []string{"store1", "store2", "store3"} {
		store := home.NewCommand("store", "--name", name)
		requireNoError(t, store.Start())
		t.Cleanup(func() { _, _ = store.Process.Kill(), store.Wait() })
	}
}

func recordEcho(home *testcluster.Cluster, run, name string) {
	home.RequireSuccess("record", "--required", "--run", run, "--name", name, "--", "echo", name)
}

// canSaveScript reports whether two stores confirm a new script.
func canSaveScript(home *testcluster.Cluster) bool {
	run := rand.Text()
	home.RequireSuccess("record", "--required", "--run", run, "--", "true")
	result := home.RunCommand("seal", run)
	return result.ExitStatus == 0 && !strings.Contains(result.Stderr, "may have unsaved events")
}

// waitUntilLeaseIsSaved relies on the stores writing their table before they confirm a new lease.
func waitUntilLeaseIsSaved(t *testing.T, home *testcluster.Cluster) {
	t.Helper()
	testcluster.WaitUntil(t, "each store has a lease", func() bool {
		savedCount := 0
		for _, name := range []string{"store1", "store2", "store3"} {
			paths, _ := filepath.Glob(filepath.Join(home.GetNode(name).DataDirectory, "leases", "*", "*"))
			if len(paths) == 0 {
				continue
			}
			if info, err := os.Stat(paths[0]); err == nil && info.Size() > 0 { // the file is empty until the write
				savedCount++
			}
		}
		return savedCount == 3
	})
}

func waitUntilRingsAreRemoved(t *testing.T, home *testcluster.Cluster) {
	t.Helper()
	pattern := filepath.Join(home.LoadConfig().Agent.RingDirectory, "*.ring")
	testcluster.WaitUntil(t, "the events are spooled", func() bool {
		paths, _ := filepath.Glob(pattern)
		return len(paths) == 0
	})
}

func eraseRings(t *testing.T, home *testcluster.Cluster) {
	t.Helper()
	requireNoError(t, os.RemoveAll(home.LoadConfig().Agent.RingDirectory))
}

// waitUntilRunHasState also waits for the end of a window that an overloaded machine has caused.
func waitUntilRunHasState(t *testing.T, home *testcluster.Cluster, run, state string) {
	t.Helper()
	testcluster.WaitUntil(t, fmt.Sprintf("run %s is %s", run, state), func() bool {
		return strings.Contains(home.RunCommand("ls", "--json", "--runs", run).Stdout, fmt.Sprintf(`"state":%q`, state))
	})
}

func requireReplayOutput(t *testing.T, home *testcluster.Cluster, run, name string) {
	t.Helper()
	if output := home.RequireSuccess("replay", run, "-p", name); !strings.Contains(output, name+"\n") {
		t.Errorf("the replay of %s in run %s prints %q, expected its name", name, run, output)
	}
}

func TestScriptsThatStartDuringAnOutageAreSavedAfterIt(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*testing.T, *testcluster.Cluster){
		"AgentRuns":     func(*testing.T, *testcluster.Cluster) {},
		"AgentIsKilled": func(_ *testing.T, home *testcluster.Cluster) { home.KillNode("agent") },
		"HostIsRebooted": func(t *testing.T, home *testcluster.Cluster) {
			waitUntilRingsAreRemoved(t, home)
			home.StopNode("agent")
			eraseRings(t, home)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			home := testcluster.Start(t)
			recordEcho(home, "shared", "before")
			waitUntilLeaseIsSaved(t, home)
			killAllStores(home)
			recordEcho(home, "shared", "during")
			recordEcho(home, "single", "during")
			interrupt(t, home)
			home.StartNodes()
			for _, run := range []string{"shared", "single"} {
				requireReplayOutput(t, home, run, "during")
				waitUntilRunHasState(t, home, run, "succeeded")
			}
		})
	}
}

func TestLostSpoolLeavesAnExactGapForAScriptThatNoStoreKnew(t *testing.T) {
	t.Parallel()
	home := testcluster.Start(t)
	killAllStores(home)
	recordEcho(home, "run", "during")
	waitUntilRingsAreRemoved(t, home)
	home.EraseNode("agent")
	home.StartNodes()
	if output := home.RequireSuccess("dump", "run", "-p", "during"); !strings.Contains(output, "lost_tail") {
		t.Errorf("the script has %q, expected a lost_tail gap", output)
	}
}

func TestLostHostIsAGapInEachRunThatItsScriptsCouldHaveJoined(t *testing.T) {
	t.Parallel()
	for name, hasReturned := range map[string]bool{"HostReturnsEmpty": true, "HostStaysDown": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			home := testcluster.Start(t)
			recordEcho(home, "shared", "before")
			home.RequireSuccess("record", "--required", "--name", "private", "--", "true")
			waitUntilRunHasState(t, home, "private-*", "succeeded")
			waitUntilRunHasState(t, home, "shared", "succeeded")
			waitUntilLeaseIsSaved(t, home)
			killAllStores(home)
			recordEcho(home, "shared", "lost")
			home.EraseNode("agent")
			eraseRings(t, home)
			if hasReturned {
				home.StartNodes()
			} else {
				startStores(t, home)
			}
			// A run is also unknown while the stores catch up, so its state does not show that the gap is due.
			testcluster.WaitUntil(t, "the run has a gap for unknown scripts", func() bool {
				return strings.Contains(home.RunCommand("dump", "shared", "-p", lostHostProcess).Stdout, "no store knows")
			})
			waitUntilRunHasState(t, home, "shared", "unknown")
			requireReplayOutput(t, home, "shared", "before")
			result := home.RunCommand("replay", "shared")
			if result.ExitStatus != 3 || !strings.Contains(result.Stdout, "before") {
				t.Errorf("the replay of the whole run gives %+v, expected the saved output and exit status 3", result)
			}
			waitUntilRunHasState(t, home, "private-*", "succeeded")
			home.StartNodes()
			testcluster.WaitUntil(t, "a later run has no gap", func() bool {
				recordEcho(home, "later", "later")
				defer home.RequireSuccess("rm", "later")
				return !strings.Contains(home.RequireSuccess("ps", "later"), lostHostProcess)
			})
			waitUntilRunHasState(t, home, "shared", "unknown")
		})
	}
}

func TestGapEndsWhenASilentHostReturnsWithEverything(t *testing.T) {
	t.Parallel()
	home := testcluster.Start(t)
	recordEcho(home, "run", "before")
	waitUntilRunHasState(t, home, "run", "succeeded")
	waitUntilLeaseIsSaved(t, home)
	home.KillNode("agent")
	waitUntilRunHasState(t, home, "run", "unknown")
	home.StartNodes()
	waitUntilRunHasState(t, home, "run", "succeeded")
	if output := home.RequireSuccess("ps", "run"); strings.Contains(output, lostHostProcess) {
		t.Errorf("the run has the processes %q, expected no %s", output, lostHostProcess)
	}
}
