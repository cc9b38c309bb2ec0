package shim_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/fleet/testcluster"
)

func newPacingOptions() shimtest.Options {
	options := shimtest.Options{Ring: ring.DefaultParameters}
	options.Ring.ChunkLimit = 200
	return options
}

// The test renews the credit, so that no speed of the reader is required.
func TestBulkDataWaitsForALateReader(t *testing.T) {
	var renewer sync.WaitGroup
	var hasEnded atomic.Bool
	defer renewer.Wait()
	defer hasEnded.Store(true)
	options := newPacingOptions()
	options.BeforeDrain = func(header *ring.Header) {
		renewer.Go(func() {
			for ; !hasEnded.Load(); time.Sleep(time.Millisecond) {
				atomic.StoreInt32(&header.PacingCredit, header.MaxPacingCredit)
			}
		})
		testcluster.WaitUntil(t, "the script has waited longer than other events may", func() bool {
			return time.Duration(atomic.LoadInt64(&header.StallTime)) > 2*options.Ring.MaxStallPerSecond
		})
	}
	log, outcome := shimtest.RecordWith(t, options, "sh", "-c", "head -c 20M /dev/zero | wc -c")
	for _, process := range log.ListProcesses() {
		if len(process.Gaps) > 0 || outcome.Stdout != "20971520\n" {
			t.Errorf("%s has the gaps %+v and the output %q, expected no gap", process.Name, process.Gaps, outcome.Stdout)
		}
	}
}

func TestOnlyBulkDataEarnsTimeToWaitForAnAbsentReader(t *testing.T) {
	for blockSize, isBulk := range map[string]bool{"bs=64k": true, "bs=100": false} {
		options := newPacingOptions()
		options.Ring.MaxStall, options.IsDrainDelayed = 0, true
		var final ring.Header
		options.BeforeDrain = func(header *ring.Header) { final = *header }
		log, outcome := shimtest.RecordWith(t, options, "dd", "if=/dev/zero", "of=/dev/null", blockSize, "count=10M",
			"iflag=count_bytes")
		if gaps := log.ListProcesses()[0].Gaps; len(gaps) == 0 || outcome.WaitStatus != 0 {
			t.Errorf("%s gives %+v with the gaps %+v, expected an overflow", blockSize, outcome, gaps)
		}
		// Each chunk earns its time once, and the last ones are filled without a wait for the earlier ones.
		minStallTime := int64(options.Ring.ChunkLimit/2) * ring.ChunkCapacity * ring.PacingTimePerByte
		if isBulk && final.StallTime < minStallTime || !isBulk && final.StallTime != 0 ||
			time.Duration(final.PacingCredit) >= time.Millisecond {
			t.Errorf("%s has waited %d ns and has %d ns left", blockSize, final.StallTime, final.PacingCredit)
		}
	}
}

func TestNewLibraryIsStoredOnceForAllProcesses(t *testing.T) {
	const processCount = 20
	cluster, directory := testcluster.Start(t), t.TempDir()
	script := `cp /lib/x86_64-linux-gnu/libc.so.6 "$0"; export LD_LIBRARY_PATH=$0` +
		strings.Repeat(`; touch "$0/libc.so.6"`, processCount) + "; /bin/echo done"
	cluster.RequireSuccess("record", "--required", "--run", "job", "sh", "-c", script, directory)
	library, err := os.Stat(filepath.Join(directory, "libc.so.6"))
	if err != nil {
		t.Fatal(err)
	}
	if storedSize := readStoredSize(t, cluster, "job"); storedSize > 4*library.Size() {
		t.Errorf("the events take %d bytes, expected no copy of the library for each process", storedSize)
	}
	if output := cluster.RequireSuccess("replay", "job", "--strict"); output != "done\n" {
		t.Errorf("the replayed output is %q, expected that of the last program", output)
	}
}

func TestRemovedMappedFileThatExceedsTheRingReplays(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.DefaultScanTimeout, smallRing)
	script := formatPythonCommand(`memory = mmap.mmap(image, 0, access=mmap.ACCESS_COPY); os.unlink(sys.argv[1]); ` +
		`print(zlib.crc32(memory))`)
	recorded := recordWithPausedAgent(t, cluster, "job", script, createImage(t, 12<<20))
	if replayed := cluster.RunCommand("replay", "--strict", "job"); replayed.ExitStatus != 0 ||
		replayed.Stdout != recorded {
		t.Errorf("replayed %+v, expected the output %q", replayed, recorded)
	}
}

func TestCopyOutlastsAPausedAgentWithAMarkedGap(t *testing.T) {
	cluster, image := testcluster.Start(t, testcluster.DefaultScanTimeout, smallRing), createImage(t, 12<<20)
	recordWithPausedAgent(t, cluster, "job", `dd if="$0" of="$0.copy" bs=128k status=none`, image)
	testcluster.RequireOutput(t, cluster.NewProgramCommand("cmp", image, image+".copy"))
	replayed := cluster.RunCommand("replay", "job", "--strict")
	if replayed.ExitStatus != 3 || !strings.Contains(replayed.Stderr, "GAP overflow") {
		t.Errorf("replayed %+v, expected a halt at an overflow", replayed)
	}
}

// The writer's records are a third larger than the reader's, so equal visits would drift apart.
func TestBacklogOfAPipeIsStoredOnce(t *testing.T) {
	const size = 16 << 20
	writer := formatPythonCommand(fmt.Sprintf(`import fcntl, random; fcntl.fcntl(1, fcntl.F_SETPIPE_SZ, 4096); `+
		`null = os.open(os.devnull, 1); `+
		`[(os.write(1, random.randbytes(4096)), os.write(null, bytes(1400))) for _ in range(%d)]`, size/4096))
	cluster := testcluster.Start(t, testcluster.DefaultScanTimeout)
	cluster.RequireSuccess("record", "--required", "--run", "scan", python, "-ISc", "import fcntl, random")
	recorded := recordWithPausedAgent(t, cluster, "job", writer+" | md5sum", createImage(t, 1))
	requireReplay(t, cluster, "job", recorded)
	if storedSize := readStoredSize(t, cluster, "job"); storedSize > size*3/2 {
		t.Errorf("the events take %d bytes, expected less than 1.5 times the %d of the pipe", storedSize, size)
	}
}

func readStoredSize(t *testing.T, cluster *testcluster.Cluster, run string) int64 {
	t.Helper()
	return testcluster.DecodeJSONLines[struct {
		StoredBytes int64 `json:"stored_bytes"`
	}](t, cluster.RequireSuccess("seal", run, "--json"))[0].StoredBytes
}

// No chunk is freed and the credit is renewed until the other thread has run during the wait.
func TestOnlyTheThreadWithBulkDataWaits(t *testing.T) {
	for name, transfer := range map[string]string{
		"write": "os.write(zero, bytes(1 << 18))", "read": "os.read(zero, 1 << 18)", "small": "os.read(zero, 4096)",
	} {
		t.Run(name, func(t *testing.T) {
			requestPath, replyPath := filepath.Join(t.TempDir(), "request"), filepath.Join(t.TempDir(), "reply")
			options := newPacingOptions()
			options.BeforeDrain = func(header *ring.Header) {
				waitUntil := func(description string, condition func() bool) {
					testcluster.WaitUntil(t, description, func() bool {
						atomic.StoreInt32(&header.PacingCredit, header.MaxPacingCredit)
						return condition()
					})
				}
				waitUntil("the stream waits", func() bool { return atomic.LoadInt64(&header.StallTime) > 0 })
				if err := os.WriteFile(requestPath, nil, 0o600); err != nil {
					t.Error(err)
				}
				waitUntil("the other thread has replied", func() bool {
					_, err := os.Stat(replyPath)
					return err == nil
				})
			}
			log, outcome := shimtest.RecordWith(t, options, python, "-ISc", `
import os, sys, threading, time
zero = os.open("/dev/zero", os.O_RDWR)
def reply():
    while not os.path.exists(sys.argv[1]): time.sleep(0.05)
    os.mkdir(sys.argv[2])
thread = threading.Thread(target=reply)
thread.start()
while thread.is_alive(): `+transfer, requestPath, replyPath)
			if gaps := log.ListProcesses()[0].ListGapsExceptPreemptions(); len(gaps) > 0 || outcome.WaitStatus != 0 {
				t.Errorf("the outcome is %+v with the gaps %+v, expected the status 0 and no gap", outcome, gaps)
			}
		})
	}
}
