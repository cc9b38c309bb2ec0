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
	// The follower has a low priority, so on a busy machine it can take much longer than its 15 s to start.
	cacheDirectory := cluster.LoadConfig().CacheDirectory
	for deadline := time.Now().Add(3 * time.Minute); time.Now().Before(deadline); time.Sleep(2 * time.Second) {
		if err := os.RemoveAll(cacheDirectory); err != nil {
			t.Fatal(err)
		}
		edges, logs := cluster.RequireSuccess("edges", "running"), cluster.RequireSuccess("logs", "running")
		if !strings.Contains(edges, "fork_start") || !strings.Contains(logs, "tried ***") {
			t.Fatalf("the edges have no fork, or the password is not masked in:\n%s", logs)
		}
		packs, _ := filepath.Glob(filepath.Join(cacheDirectory, "recordings", "*", "pack*"))
		indexes, _ := filepath.Glob(filepath.Join(cacheDirectory, "recordings", "*", "derived", "*.index"))
		if len(slices.Concat(packs, indexes)) == 0 {
			return
		}
	}
	t.Fatal("every command has built the pack or the index")
}
