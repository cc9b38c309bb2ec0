package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/analysis/infer"
	"reprise/internal/fleet/testcluster"
)

func TestFailedRunIsIndexedBesideTheStores(t *testing.T) {
	cluster := testcluster.Start(t)
	// Random bytes do not compress, so the run is large. The pipe gives it edges.
	const script = "head -c 40000000 /dev/urandom | cat > /dev/null; echo password=hunter-$((1+1)); echo tried hunter-$((1+1)); exit 1"
	cluster.RunCommand("record", "--run", "failed", "--", "sh", "-c", script)
	testcluster.WaitUntil(t, "a store has published the index", func() bool {
		paths, _ := filepath.Glob(filepath.Join(cluster.Home, "logs", "store*.log"))
		for _, path := range paths {
			if content, _ := os.ReadFile(path); strings.Contains(string(content), "index published") {
				return true
			}
		}
		return false
	})
	listEdges := func(expectedIndexCount int) string {
		t.Helper()
		edges := cluster.RequireSuccess("edges", "failed")
		paths, _ := filepath.Glob(filepath.Join(cluster.LoadConfig().CacheDirectory, "recordings", "*", "derived", "*.index"))
		if len(paths) != expectedIndexCount {
			t.Errorf("the command built the indexes %v, expected %d", paths, expectedIndexCount)
		}
		return edges
	}
	if logs := cluster.RequireSuccess("logs", "failed"); !strings.Contains(logs, "tried ***") {
		t.Errorf("the published secrets do not mask the password in:\n%s", logs)
	}
	fetched := listEdges(0)
	if err := os.WriteFile(filepath.Join(cluster.Home, infer.ConfigFileName), []byte("[[veto]]\nchannel = \"unused\"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if built := listEdges(1); built != fetched || !strings.Contains(built, "fork_start") {
		t.Errorf("the %d bytes of fetched edges differ from the %d bytes of built ones, or have no fork", len(fetched), len(built))
	}
}
