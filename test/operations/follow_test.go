package operations

import (
	"bufio"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/fleet/testcluster"
)

func TestRunningRunIsPublishedOnRequest(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	// Random bytes do not compress, so the run is large.
	const script = "head -c 5000000 /dev/urandom | cat > /dev/null; head -c 5000000 /dev/urandom > /dev/null; echo password=hunter-$((1+1)); echo tried hunter-$((1+1)); read line"
	command := cluster.NewCommand("record", "--required", "--run", "running", "--", "sh", "-c", script)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := command.Start(); err != nil || inputErr != nil || outputErr != nil {
		t.Fatal(err, inputErr, outputErr)
	}
	defer func() { _, _ = input.Close(), command.Wait() }()
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	cacheDirectory, attemptTime := cluster.LoadConfig().CacheDirectory, time.Now()
	testcluster.WaitUntil(t, "a command builds neither the pack nor the index", func() bool {
		if time.Since(attemptTime) < time.Second { // each command seals a recording
			return false
		}
		if err := os.RemoveAll(cacheDirectory); err != nil {
			t.Fatal(err)
		}
		edges, logs := cluster.RequireSuccess("edges", "running"), cluster.RequireSuccess("logs", "running")
		if attemptTime = time.Now(); !strings.Contains(edges, "fork_start") || !strings.Contains(logs, "tried ***") {
			t.Fatalf("the edges have no fork, or the password is not masked in:\n%s", logs)
		}
		packs, _ := filepath.Glob(filepath.Join(cacheDirectory, "recordings", "*", "pack*"))
		indexes, _ := filepath.Glob(filepath.Join(cacheDirectory, "recordings", "*", "derived", "*.index"))
		return len(slices.Concat(packs, indexes)) == 0
	})
}
