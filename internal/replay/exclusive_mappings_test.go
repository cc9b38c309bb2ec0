package replay_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

func listGaps(log *shimtest.Log) (gaps []event.Gap) {
	for _, process := range log.ListProcesses() {
		gaps = append(gaps, process.Gaps...)
	}
	return gaps
}

func TestAnonymousSharedMemoryWithoutForkIsNoGap(t *testing.T) {
	t.Parallel()
	log, outcome := shimtest.Record(t, python, "-c", `
import mmap, os, threading, zlib
for size in 8192, 32 << 20:
    memory = mmap.mmap(-1, size)
    thread = threading.Thread(target=memory.write, args=[os.urandom(8192)])
    thread.start(), thread.join()
    os.waitpid(os.posix_spawn("/bin/true", ["true"], {}), 0)
    open("/dev/urandom", "rb", 0).readinto(memoryview(memory)[5000:5100])
    memory.madvise(mmap.MADV_DONTNEED)
    memory.madvise(mmap.MADV_REMOVE, 0, 4096)
    print(zlib.crc32(memory[:8192]))`)
	if gaps := listGaps(log); len(gaps) != 0 || outcome.WaitStatus != 0 {
		t.Fatalf("recorded %+v with the gaps %+v, expected none", outcome, gaps)
	}
	requireReproduced(t, log, outcome)
}

func TestFirstForkWithAnonymousSharedMemoryIsGap(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, python, "-c", `
import mmap, os
memory = mmap.mmap(-1, 32 << 20)  # too large to be compared
os.waitpid(os.fork() or memory.write(b"first") and os._exit(0), 0)
os.waitpid(os.fork() or os.write(1, memory[:5]) and os._exit(0), 0)`)
	if gaps := listGaps(log); len(gaps) != 1 || !gaps[0].IsSharedMemory() {
		t.Errorf("the gaps are %+v, expected one of shared memory", gaps)
	}
	if gap := startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusGap).Divergence.Gap; !gap.IsSharedMemory() {
		t.Errorf("the second child halted at %+v, expected the gap of shared memory", gap)
	}
}

// An earlier agent would not list the gap of a fork.
func TestAnonymousSharedMemoryIsGapWithoutItsFeature(t *testing.T) {
	t.Parallel()
	options := shimtest.Options{Ring: ring.DefaultParameters}
	options.Ring.Features = event.FeatureExclusiveMappings - 1
	log, outcome := shimtest.RecordWith(t, options, python, "-c", "import mmap; mmap.mmap(-1, 4096)")
	if gaps := listGaps(log); len(gaps) != 1 || !gaps[0].IsSharedMemory() {
		t.Errorf("the gaps are %+v, expected one of shared memory", gaps)
	}
	requireReproduced(t, log, outcome)
}

func TestErlangCannotExtendItsCodeFile(t *testing.T) {
	t.Parallel()
	const script = `
import ctypes, os, sys
if sys.argv[1] and ctypes.CDLL(None).prctl(*map(ctypes.c_ulong, [65, 1, 0, 0, 0])):  # PR_SET_MDWE needs Linux 6.3
    sys.exit(0)
os.ftruncate(os.memfd_create("vmem"), 4096)`
	erlang := filepath.Join(t.TempDir(), "beam.smp")
	if err := exec.Command("cp", python, erlang).Run(); err != nil { // a descriptor in this process could cause ETXTBSY
		t.Fatal(err)
	}
	for _, testCase := range []struct {
		program, restriction string
		isSealed             bool
	}{{erlang, "", true}, {erlang, "no writable code", false}, {python, "", false}} {
		log, outcome := shimtest.Record(t, testCase.program, "-c", script, testCase.restriction)
		if (outcome.WaitStatus != 0) != testCase.isSealed {
			t.Errorf("%+v ended with %+v", testCase, outcome)
		}
		if testCase.restriction == "" { // PR_SET_MDWE is a gap
			requireReproduced(t, log, outcome)
		}
	}
}

func TestSettingFileAttributesReplaysWithAndWithoutItsFeature(t *testing.T) {
	t.Parallel()
	const script = `
import fcntl, sys
file = open(sys.argv[1] + "/image", "w")
try:
    fcntl.ioctl(file, 0x401c5820, bytes(28))  # FS_IOC_FSSETXATTR
except OSError as error:
    print(error)`
	for features, expectedCount := range map[event.Features]int{event.FeatureFileAttributes - 1: 1, event.AllFeatures: 0} {
		options := shimtest.Options{Ring: ring.DefaultParameters}
		options.Ring.Features = features
		log, outcome := shimtest.RecordWith(t, options, python, "-c", script, t.TempDir())
		unsupportedCount := 0
		for _, e := range log.Events[0] {
			if e.Call == event.CallUnsupported {
				unsupportedCount++
			}
		}
		if unsupportedCount != expectedCount {
			t.Errorf("features %#x give %d unsupported calls, expected %d", features, unsupportedCount, expectedCount)
		}
		requireReproduced(t, log, outcome)
	}
}
