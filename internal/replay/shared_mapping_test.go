package replay_test

import (
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// startSharedWriter changes a sparse file of over 32 MiB until the test ends, as testdata/shared_reader.c describes.
func startSharedWriter(t *testing.T) (path string) {
	t.Helper()
	const pageSize, journalPage, maxRoundCount = 4096, 8192, 50_000
	const sequence, first, second = 0, 8, 2*pageSize/8 - 1
	path = filepath.Join(t.TempDir(), "segment")
	file, err := os.Create(path)
	if err != nil || file.Truncate(journalPage*pageSize) != nil {
		t.Fatalf("cannot create %s: %v", path, err)
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, 4*pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	copy(memory[3*pageSize:], "text\n")
	words := unsafe.Slice((*int64)(unsafe.Pointer(&memory[0])), len(memory)/8)
	writeRound := func() {
		round := atomic.LoadInt64(&words[first])
		entry := binary.LittleEndian.AppendUint64(nil, uint64(round+1))
		if _, err := file.WriteAt(entry, (journalPage+min(round, maxRoundCount))*pageSize); err != nil {
			t.Error(err)
		}
		for _, index := range []int{sequence, first, second, sequence} {
			atomic.AddInt64(&words[index], 1)
		}
	}
	writeRound()
	var writer sync.WaitGroup
	writer.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(300 * time.Microsecond) {
			writeRound()
		}
	})
	t.Cleanup(func() {
		writer.Wait()
		_, _ = unix.Munmap(memory), file.Close()
	})
	return path
}

func compileSharedReader(t *testing.T) (program string) {
	t.Helper()
	program = filepath.Join(t.TempDir(), "shared_reader")
	output, err := exec.Command("cc", "-O1", "-pthread", "-o", program, "testdata/shared_reader.c").CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return program
}

// The shim misses a change between two calls, so a replay may halt. It must then name a gap.
func TestReadsOfChangingSharedMemoryReplayOrHaltAtGap(t *testing.T) {
	program := compileSharedReader(t)
	for _, mode := range []string{"sequence", "threads", "fork", "spin", "signals", "journal"} {
		t.Run(mode, func(t *testing.T) {
			log, recorded := shimtest.Record(t, program, startSharedWriter(t), mode)
			if !strings.Contains(recorded.Stdout, "\nend ") || strings.Contains(recorded.Stdout, "torn") {
				t.Fatalf("recorded %+v, expected only consistent values", recorded)
			}
			session := startReplay(t, log, replay.Options{StallTimeout: 500 * time.Millisecond})
			result, err := session.Run(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			if result.Status != replay.StatusGap && session.getOutcome(result) != recorded {
				t.Errorf("the status is %v, expected a gap or the recorded outcome %+v", result.Status, recorded)
			}
		})
	}
}

func TestSharedMappingChangesNoCallOrSignal(t *testing.T) {
	program := compileSharedReader(t)
	for _, mode := range []string{"kernel", "kernel-threads", "faults"} {
		t.Run(mode, func(t *testing.T) {
			path := startSharedWriter(t)
			native, err := exec.Command(program, path, mode).Output()
			if _, recorded := shimtest.Record(t, program, path, mode); err != nil || recorded.Stdout != string(native) {
				t.Fatalf("recorded %+v, expected the native output %q (%v)", recorded, native, err)
			}
		})
	}
}

// The parent stores to another page before each access. A child then answers in the page that has changed last.
func TestComparisonOfSharedMemoryHasABudget(t *testing.T) {
	t.Parallel()
	const accessCount = 30_000
	log, recorded := shimtest.Record(t, python, "-c", `
import mmap, os, sys
descriptor, null = os.memfd_create("shared"), os.open(os.devnull, os.O_WRONLY)
os.ftruncate(descriptor, 1 << 20)
memory, requests, replies = mmap.mmap(descriptor, 0), os.pipe(), os.pipe()
for index in range(int(sys.argv[1])):
    memory[index % 255 + 1 << 12], memory[0] = index // 255 % 255 + 1, index % 2
    os.write(null, b"")
if os.fork() == 0:
    os.read(requests[0], 1)
    memory[0] = 77
    os.write(replies[1], b"r")
    os._exit(0)
os.write(requests[1], b"q"), os.read(replies[0], 1)
print(memory[0]), os.wait()`, strconv.Itoa(accessCount))
	comparedCount, isCompared := 0, false
	var firstPage uint64
	for _, e := range log.Events[0] {
		if e.Call == unix.SYS_MMAP && e.Arguments[1] == 1<<20 && e.Arguments[3]&unix.MAP_SHARED != 0 {
			firstPage = uint64(e.Result) >> 12
		}
		isCompared = isCompared || e.Call == event.CallMappedChange && e.Arguments[0]>>12 != firstPage
		if e.Kind == event.KindEntry && isCompared {
			comparedCount, isCompared = comparedCount+1, false
		}
	}
	if recorded.Stdout != "77\n" || comparedCount == 0 || comparedCount > accessCount/2 {
		t.Errorf("the script prints %q, and %d of its %d accesses have the store before them; expected 77, and at most half",
			recorded.Stdout, comparedCount, accessCount)
	}
	requireReproduced(t, log, recorded)
}

// Each reply is in another page, so no budget may skip a comparison.
func TestSharedArrayWithManyRequestsReplays(t *testing.T) {
	t.Parallel()
	log, recorded := shimtest.Record(t, python, "-c", `
import multiprocessing
table, (parent, child) = multiprocessing.RawArray("d", 250 * 512), multiprocessing.Pipe()
def serve():
    for index in iter(child.recv, None):
        table[index % 250 * 512] = index
        child.send(0)
worker, total = multiprocessing.get_context("fork").Process(target=serve), 0
worker.start()
for index in range(3000):
    parent.send(index)
    total += parent.recv() + table[index % 250 * 512]
parent.send(None), worker.join(), print(total)`)
	requireReproduced(t, log, recorded)
}
