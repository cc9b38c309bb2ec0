package shim_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"reprise/internal/capture/admission"
	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

// smallRing makes an image of a few MiB too large for the ring.
const smallRing = "[agent]\nring_quota = \"4MiB\""

func createImage(t *testing.T, size int) string {
	t.Helper()
	content, path := make([]byte, size), filepath.Join(t.TempDir(), "image")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// recordWithPausedAgent runs a bash command, whose $0 is image, while the agent drains nothing.
func recordWithPausedAgent(t *testing.T, cluster *testcluster.Cluster, run, script, image string) (output string) {
	t.Helper()
	command := cluster.NewCommand("record", "--required", "--run", run, "--", "bash", "-ec",
		"{ md5sum; dd; rm -f; cat; "+python+" -ISc 'import mmap, zlib'; } </dev/null &>/dev/null; echo; read || :; "+script, image)
	stdin, _ := command.StdinPipe()
	stdout, _ := command.StdoutPipe()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	reader := bufio.NewReader(stdout)
	_, _ = reader.Peek(1) // the agent has scanned the programs
	// The pass for the second flush frees the chunks that the first has saved, so the ring is empty at any load.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range 2 {
		if err := admission.Flush(ctx, cluster.LoadConfig().Agent.SocketPath, run); err != nil {
			t.Fatal(err)
		}
	}
	defer cluster.PauseNode("agent")()
	_ = stdin.Close()
	content, _ := io.ReadAll(reader)
	if err := command.Wait(); err != nil {
		t.Fatalf("%s: %v", script, err)
	}
	return string(content)
}

func formatPythonCommand(source string) string {
	return fmt.Sprintf(`%s -ISc 'import mmap, os, sys, zlib; image = os.open(sys.argv[1], 0); %s' "$0"`, python, source)
}

func TestReadsOfFileLargerThanRingReplay(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.DefaultScanTimeout, smallRing)
	for run, script := range map[string]string{
		"checksum":  `md5sum "$0"`,
		"inherited": `md5sum <"$0"`,
		"deleted":   `md5sum "$0"; rm "$0"`,
		"appended":  `md5sum "$0"; echo more >>"$0"`,
		"one-read":  formatPythonCommand(`print(zlib.crc32(os.pread(image, 1 << 25, 3)))`),
		"unaligned": formatPythonCommand(`print(sum(map(zlib.crc32, iter(lambda: os.read(image, 50001), b""))))`),
		"scattered": formatPythonCommand(`print(sum(zlib.crc32(os.pread(image, 9999, index * 10007)) for index in range(1000)))`),
	} {
		recorded := recordWithPausedAgent(t, cluster, run, script, createImage(t, 12<<20+5))
		if replayed := cluster.RunCommand("replay", "--reveal", run); replayed.ExitStatus != 0 || replayed.Stdout != recorded {
			t.Errorf("%s replayed as %+v, expected the output %q", run, replayed, recorded)
		}
	}
}

func TestFileThatChangesBeforeItIsSavedGivesNoWrongBytes(t *testing.T) {
	// The second store to a dirty page changes neither time of the file.
	const storeAfterRead = `memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 4096, offset=1 << 20); memory[0] = 1; ` +
		`print(zlib.crc32(os.read(image, 1 << 25))); memory[0] = 2`
	cluster := testcluster.Start(t, testcluster.DefaultScanTimeout, smallRing)
	for name, script := range map[string]string{
		"truncated":   `md5sum "$0"; : >"$0"`,
		"overwritten": `md5sum "$0"; echo new | dd of="$0" bs=1M seek=7 conv=notrunc status=none`,
		"stored":      formatPythonCommand(storeAfterRead),
	} {
		recordWithPausedAgent(t, cluster, name, script, createImage(t, 12<<20))
		replayed := cluster.RunCommand("replay", "--reveal", "--strict", name)
		if replayed.ExitStatus != 3 || replayed.Stdout != "\n" ||
			!strings.Contains(replayed.Stderr, `image": it changed before it was saved`) {
			t.Errorf("%s replayed as %+v, expected a halt at a gap that names the file", name, replayed)
		}
		if listing := cluster.RequireSuccess("ps", name); !strings.Contains(listing, "data_loss") {
			t.Errorf("ps %s shows no gap:\n%s", name, listing)
		}
	}
}

func TestFileThatFitsInRingMayChangeAtOnce(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.DefaultScanTimeout)
	recorded := recordWithPausedAgent(t, cluster, "job", `md5sum "$0"; : >"$0"`, createImage(t, 20<<20))
	if replayed := cluster.RequireSuccess("replay", "--reveal", "job"); replayed != recorded {
		t.Errorf("replayed %q, recorded %q", replayed, recorded)
	}
}

func TestReadsThatFitInRingSurviveChangeOfAnyFile(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.DefaultScanTimeout, "[agent]\nring_quota = \"16MiB\"")
	for _, fileSize := range []int{13 << 20, 24 << 20} {
		run, script := fmt.Sprint("job", fileSize), formatPythonCommand(`print(sum(zlib.crc32(os.read(image, 1 << 16)) for _ in range(208)))`)
		recorded := recordWithPausedAgent(t, cluster, run, script+`; : >"$0"`, createImage(t, fileSize))
		if replayed := cluster.RunCommand("replay", "--reveal", run); replayed.ExitStatus != 0 || replayed.Stdout != recorded {
			t.Errorf("%s replayed as %+v, expected the output %q", run, replayed, recorded)
		}
	}
}

func TestReadsThatNearlyFillRingSurviveTruncation(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.DefaultScanTimeout, "[agent]\nring_quota = \"32MiB\"")
	recorded := recordWithPausedAgent(t, cluster, "job", `md5sum "$0"; : >"$0"`, createImage(t, 31<<20))
	requireReplay(t, cluster, "job", recorded)
}

func TestReadsThatExceedRingSurviveTruncation(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.DefaultScanTimeout, smallRing)
	recordWithPausedAgent(t, cluster, "job", `md5sum "$0"; : >"$0"`, createImage(t, 6<<20))
	var err error
	if replayed := cluster.RunCommand("replay", "job", "--strict"); replayed.ExitStatus != 0 {
		err = errors.New(replayed.Stderr)
	}
	knownissue.ExpectFailure(t, "changed-large-file-loses-reads", "it changed before it was saved", err)
}

// The blocks fill over 70% of the spool.
func TestSpooledBlockSurvivesLossOfItsFile(t *testing.T) {
	cluster, image := testcluster.Start(t, testcluster.DefaultScanTimeout, "[agent]\nspool_quota = \"64MiB\""), createImage(t, 52<<20)
	script := fmt.Sprintf(`kill -KILL %d %d %d; md5sum "$0"`,
		cluster.GetNode("store1").PID, cluster.GetNode("store2").PID, cluster.GetNode("store3").PID)
	recorded := recordWithPausedAgent(t, cluster, "job", script, image)
	cluster.StopNode("agent")
	if err := os.Truncate(image, 0); err != nil {
		t.Fatal(err)
	}
	cluster.StartNodes()
	requireReplay(t, cluster, "job", recorded)
}

func TestFileIsSavedOnceForAllRunsAndPayloads(t *testing.T) {
	const imageSize = 24 << 20
	cluster, image := testcluster.Start(t, testcluster.DefaultScanTimeout), createImage(t, imageSize)
	measureStore := func() (size int64) {
		_ = filepath.Walk(cluster.GetNode("store1").DataDirectory, func(path string, status fs.FileInfo, err error) error {
			if err == nil && (strings.Contains(path, "/objects-") || strings.Contains(path, "/bundles/")) {
				size += status.Size()
			}
			return nil
		})
		return size
	}
	for index, script := range []string{`md5sum "$0"`, `cat "$0" | md5sum`, `dd if="$0" bs=70001 status=none | md5sum`} {
		run := fmt.Sprint("job", index)
		recorded := recordWithPausedAgent(t, cluster, run, script, image)
		if replayed := cluster.RequireSuccess("replay", "--reveal", run); replayed != recorded {
			t.Errorf("%s replayed %q, recorded %q", script, replayed, recorded)
		}
	}
	if size := measureStore(); size > 2*imageSize {
		t.Errorf("a store has %d bytes for 7 copies of %d bytes, expected at most 2 copies", size, imageSize)
	}
}

func TestNextAgentSavesTheBlocksOfSpooledReadsUnlessTheyChanged(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.DefaultScanTimeout, smallRing)
	for _, isOverwritten := range []bool{true, false} {
		run, image := fmt.Sprint("overwritten-", isOverwritten), createImage(t, 12<<20)
		script := fmt.Sprintf(`kill -KILL %d %d %d; md5sum "$0"`,
			cluster.GetNode("store1").PID, cluster.GetNode("store2").PID, cluster.GetNode("store3").PID)
		expectedOutput, expectedStatus := recordWithPausedAgent(t, cluster, run, script, image), 0
		cluster.StopNode("agent")
		if isOverwritten {
			testcluster.RequireOutput(t, cluster.NewProgramCommand("dd",
				"if=/dev/zero", "of="+image, "bs=1M", "seek=7", "count=1", "conv=notrunc"))
			expectedOutput, expectedStatus = "\n", 3
		}
		cluster.StartNodes()
		if replayed := cluster.RunCommand("replay", "--reveal", run); replayed.Stdout != expectedOutput ||
			replayed.ExitStatus != expectedStatus {
			t.Errorf("%s replayed as %+v, expected the output %q and the status %d", run, replayed, expectedOutput, expectedStatus)
		}
	}
}
