package replay_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

func TestOutputOfUnrecordedProgramIsReportedAsAbsent(t *testing.T) {
	log, _ := shimtest.Record(t, "bash", "-c", `/sbin/ldconfig -V; /sbin/ldconfig -V >/dev/null; /sbin/ldconfig -V &>/dev/null; /bin/echo recorded; :`)
	for index := 1; index <= 3; index++ {
		log.ListProcesses()[index].Recorded = false // as a seal would
	}
	result := startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusReproduced)
	for index, expected := range []replay.OutputLimits{{}, {HasUnrecordedStdout: true, HasUnrecordedStderr: true}, {HasUnrecordedStderr: true}, {}, {}} {
		if actual := result.Processes[index].Output; actual != expected {
			t.Errorf("process %d has the limits %+v, expected %+v", index, actual, expected)
		}
	}
}

func recordWithOutputTimeout(t *testing.T, timeout time.Duration, argv ...string) (*shimtest.Log, shimtest.Outcome) {
	t.Helper()
	parameters := ring.DefaultParameters
	parameters.OutputTimeout = timeout
	return shimtest.RecordWith(t, shimtest.Options{Ring: parameters}, argv...)
}

// What the script's caller received is the oracle.
func TestOutputIsExact(t *testing.T) {
	for name, argv := range map[string][]string{
		"concurrent processes": {"bash", "-c", `for writer in 1 2 3 4; do for line in {1..500}; do echo $writer $line; echo $writer $line >&2; done & done; wait`},
		"concurrent threads": {python, "-c", `
import os, threading
def write_lines(descriptor):
    for line in range(500):
        os.write(descriptor, b"%d %d\n" % (descriptor, line))
for _ in range(4):
    threading.Thread(target=write_lines, args=[os.dup(1)]).start()`},
		"sendfile": {python, "-c", `
import os, tempfile
source = tempfile.TemporaryFile(buffering=0)
source.write(os.urandom(100000).hex().encode())
os.sendfile(2, source.fileno(), 4090, 10)
source.seek(5000)
os.write(1, b"start")
while os.sendfile(1, source.fileno(), None, 1 << 30): os.write(1, b"part")`},
		"sendfile from a position that another process moves": {python, "-c", `
import os, tempfile
source = tempfile.TemporaryFile(buffering=0)
source.write(b"".join(b"%07d\n" % line for line in range(20000)))
source.seek(0)
if not os.fork():
    for step in range(30000): source.seek(8 * (step * 7919 % 10000))
    os._exit(0)
for _ in range(2000): os.sendfile(1, source.fileno(), None, 8)
os.wait()`},
		"writers that a signal ends": {"bash", "-c", `for writer in {1..20}; do while :; do echo $writer; done & sleep 0.005; kill $!; wait; done`},
	} {
		t.Run(name, func(t *testing.T) {
			log, recorded := recordWithOutputTimeout(t, time.Minute, argv...)
			session := startReplay(t, log, replay.Options{})
			result := session.requireStatus(t, replay.StatusReproduced)
			if replayed := session.getOutcome(result); replayed != recorded {
				t.Errorf("replayed %d bytes of stdout that differ from the recorded %d", len(replayed.Stdout), len(recorded.Stdout))
			}
			for _, status := range result.Processes {
				status.Output.HasChangedSource = status.Output.HasChangedSource && !strings.HasPrefix(name, "sendfile")
				if status.Output != (replay.OutputLimits{}) {
					t.Errorf("process %d has the limits %+v", status.Process, status.Output)
				}
			}
		})
	}
}

func TestWritesThatOverlapAfterTheTimeoutAreReported(t *testing.T) {
	log, recorded := recordWithOutputTimeout(t, time.Nanosecond, "bash", "-c", `for writer in 1 2 3 4; do for line in {1..500}; do echo $writer $line; done & done; wait`)
	session := startReplay(t, log, replay.Options{})
	result := session.requireStatus(t, replay.StatusReproduced)
	replayed := session.getOutcome(result)
	if overlapCount := result.Processes[0].Output.OverlapCount; len(replayed.Stdout) != len(recorded.Stdout) || replayed != recorded && overlapCount == 0 {
		t.Errorf("replayed %d bytes with %d overlaps, recorded %d different bytes", len(replayed.Stdout), overlapCount, len(recorded.Stdout))
	}
}

func TestKilledWriterDoesNotBlockOthers(t *testing.T) {
	_, recorded := shimtest.Record(t, "bash", "-c", `for writer in {1..10}; do while :; do echo $writer; done & sleep 0.005; kill -KILL $!; wait; done; echo last`)
	if !strings.HasSuffix(recorded.Stdout, "last\n") {
		t.Errorf("the output of %d bytes lacks its last line", len(recorded.Stdout))
	}
}

func TestWriteWithoutExitIsReported(t *testing.T) {
	log, _ := shimtest.Record(t, "perl", "-e", `syswrite STDOUT, "last"`)
	events := log.Events[0]
	log.Events[0] = append(events[:findEvent(t, events, event.KindExit, unix.SYS_WRITE)], events[len(events)-1]) // as if it had been killed
	if limits := startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusReproduced).Processes[0].Output; !limits.HasUnfinishedWrite {
		t.Errorf("the limits are %+v, expected an unfinished write", limits)
	}
}

func TestSourceThatChangesDuringSendfileIsReported(t *testing.T) {
	log, recorded := shimtest.Record(t, python, "-c", `
import os, tempfile
source = tempfile.TemporaryFile(buffering=0)
source.write(b"initial\n")
if not os.fork():
    for step in range(20000): os.pwrite(source.fileno(), b"%07d\n" % step, 0)
    os._exit(0)
for _ in range(2000): os.sendfile(1, source.fileno(), 0, 8)
os.wait()`)
	session := startReplay(t, log, replay.Options{})
	result := session.requireStatus(t, replay.StatusReproduced)
	if session.getOutcome(result) != recorded && !result.Processes[0].Output.HasChangedSource {
		t.Errorf("the output differs, but the limits are %+v", result.Processes[0].Output)
	}
}

func TestRewrittenOutputFileIsReported(t *testing.T) {
	for statement, expected := range map[string]bool{
		`os.lseek(1, 0, os.SEEK_CUR); os.lseek(1, 0, os.SEEK_END); open("/dev/stdout")`: false,
		`os.pwrite(1, b"x", 2)`:                     true,
		`os.lseek(1, 2, os.SEEK_SET)`:               true,
		`os.ftruncate(os.dup(1), 2)`:                true,
		`os.truncate(os.readlink("/dev/fd/1"), 2)`:  true,
		`open("/dev/stdout", "w")`:                  true,
		`open(os.readlink("/proc/self/fd/1"), "a")`: true,
	} {
		stdout, err := os.Create(filepath.Join(t.TempDir(), "stdout"))
		if err != nil {
			t.Fatal(err)
		}
		defer stdout.Close()
		log, _ := shimtest.RecordWith(t, shimtest.Options{Ring: ring.DefaultParameters, Stdout: stdout}, python, "-c", `import os; os.write(1, b"first"); `+statement)
		inherited := &log.ListProcesses()[0].Script.Descriptors[unix.Stdout] // shimtest describes a pipe
		var status unix.Stat_t
		if err := unix.Stat(stdout.Name(), &status); err != nil {
			t.Fatal(err)
		}
		inherited.Mode, inherited.Device, inherited.Inode, inherited.Path = status.Mode, status.Dev, status.Ino, stdout.Name()
		if limits := startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusReproduced).Processes[0].Output; limits.HasRewrittenFile != expected {
			t.Errorf("after %s the limits are %+v, expected HasRewrittenFile to be %v", statement, limits, expected)
		}
	}
}

func TestPassedStreamIsReported(t *testing.T) {
	log, _ := shimtest.Record(t, python, "-c", `import socket; pair = socket.socketpair(); socket.send_fds(pair[0], [b"x"], [1])`)
	if limits := startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusReproduced).Processes[0].Output; !limits.HasPassedStream {
		t.Errorf("the limits are %+v, expected a passed stream", limits)
	}
}

func TestLargeSharedMemoryThatAffectsCallHaltsAtItsGap(t *testing.T) {
	log, _ := shimtest.Record(t, python, "-c", `
import mmap, os
memory = mmap.mmap(-1, 32 << 20)  # too large to be compared
if not os.fork():
    memory.write(b"child")
    os._exit(0)
os.wait()
print(memory[:5])`)
	if divergence := startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusGap).Divergence; !strings.Contains(divergence.Gap.Detail, "shared writable memory") {
		t.Errorf("the gap is %+v, expected that of the shared memory", divergence.Gap)
	}
}
