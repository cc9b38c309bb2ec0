package replay_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/event"
	"reprise/internal/replay"
	"reprise/internal/shim/shimtest"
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

// The kernel's order is the oracle: output in another order must come with a count of overlaps.
func TestReorderedOutputIsReported(t *testing.T) {
	log, recorded := shimtest.Record(t, "bash", "-c", `for writer in 1 2 3 4; do for line in {1..500}; do echo $writer $line; done & done; wait`)
	session := startReplay(t, log, replay.Options{})
	result := session.requireStatus(t, replay.StatusReproduced)
	replayed := session.getOutcome(result)
	if overlapCount := result.Processes[0].Output.OverlapCount; len(replayed.Stdout) != len(recorded.Stdout) || replayed != recorded && overlapCount == 0 {
		t.Errorf("replayed %d bytes with %d overlaps, recorded %d different bytes", len(replayed.Stdout), overlapCount, len(recorded.Stdout))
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

func TestPassedStreamIsReported(t *testing.T) {
	log, _ := shimtest.Record(t, python, "-c", `import socket; pair = socket.socketpair(); socket.send_fds(pair[0], [b"x"], [1])`)
	if limits := startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusReproduced).Processes[0].Output; !limits.HasPassedStream {
		t.Errorf("the limits are %+v, expected a passed stream", limits)
	}
}

func TestSharedMemoryThatAffectsCallDiverges(t *testing.T) {
	log, _ := shimtest.Record(t, python, "-c", `
import mmap, os
memory = mmap.mmap(-1, 4096)
if not os.fork():
    memory.write(b"child")
    os._exit(0)
os.wait()
print(memory[:5])`)
	startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusDiverged)
}
