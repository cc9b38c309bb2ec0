package replay_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/testbed/require"
)

// statefulScripts each print something that depends on state which a careless copy would lose.
var statefulScripts = map[string]string{
	"threads": `
import os, queue, threading
requests, total = queue.Queue(), [0]
def serve(number):
    while (value := requests.get()) is not None:
        total[0] += sum(range(value * 300))
        os.write(1, b"%d %d\n" % (number, total[0]))
threads = [threading.Thread(target=serve, args=(number,)) for number in range(3)]
for thread in threads: thread.start()
for value in list(range(60)) + [None] * 3:
    requests.put(value)
    os.write(2, b"put\n")
for thread in threads: thread.join()`,
	"children": `
import os, subprocess
for count in range(4):
    subprocess.run(["/bin/sh", "-c", "echo vfork %d | /bin/cat" % count])
    if os.fork() == 0:
        for line in range(5): os.write(1, b"child %d\n" % line)
        os._exit(count)
    for line in range(5): os.write(1, b"parent %d\n" % line)
    os.write(2, b"%d\n" % os.wait()[1])`,
	"advice": `
import mmap, os
WIPEONFORK = 18
wiped, omitted, shared = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE), mmap.mmap(-1, 4096, mmap.MAP_PRIVATE), mmap.mmap(-1, 4096)
wiped.madvise(WIPEONFORK)
omitted.madvise(mmap.MADV_DONTFORK)
for count in range(60):
    wiped[0] += 1; omitted[0] += 2; shared[0] += 3
    os.write(1, b"%d %d %d\n" % (wiped[0], omitted[0], shared[0]))
if os.fork() == 0:
    os.write(1, b"child %d\n" % wiped[0])
    os._exit(omitted[0])
os.write(1, b"%d\n" % os.WTERMSIG(os.wait()[1]))`,
	"signals": `
import os, signal
signal.signal(signal.SIGUSR1, lambda *_: os.write(2, b"handled\n"))
duplicate = os.dup(1)
for count in range(40):
    os.kill(os.getpid(), signal.SIGUSR1)
    os.write(duplicate, b"%r\n" % (count / 7))`,
}

// listStopTimes returns count recorded times, which are spread over the events from the first output on.
func listStopTimes(t *testing.T, log event.Log, count int) (stopTimes []int64) {
	t.Helper()
	var times []int64
	for index := range log.ListProcesses() {
		reader, err := log.OpenEvents(t.Context(), index)
		requireNoError(t, err)
		for events, err := reader.ReadBatch(); err == nil; events, err = reader.ReadBatch() {
			for _, e := range events {
				if e.Kind == event.KindEntry || e.Kind == event.KindExit {
					times = append(times, e.Time)
				}
			}
		}
	}
	slices.Sort(times)
	for ordinal := range count {
		stopTimes = append(stopTimes, times[ordinal*len(times)/count])
	}
	return stopTimes
}

var requireNoError = require.NoError

func holdFrom(stopTime *int64) func(int, *event.Event) replay.Decision {
	return func(_ int, e *event.Event) replay.Decision {
		if e.Time >= *stopTime {
			return replay.Hold
		}
		return replay.Proceed
	}
}

func TestEachSnapshotReplaysToTheEnd(t *testing.T) {
	const snapshotCount = 24
	for name, script := range statefulScripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, recorded := shimtest.Record(t, python, "-I", "-S", "-c", script)
			var stopTime int64
			session := startReplay(t, log, replay.Options{KeepsGates: true, Control: holdFrom(&stopTime)})
			snapshots, outputs := []*replay.Snapshot{nil}, []shimtest.Outcome{{}}
			for _, stopTime = range listStopTimes(t, log, snapshotCount) {
				result := session.requireStatus(t, replay.StatusStopped)
				if snapshot := session.TakeSnapshots([]int{0})[0]; snapshot != nil {
					snapshots, outputs = append(snapshots, snapshot), append(outputs, session.getOutcome(result))
				}
			}
			if len(snapshots) < snapshotCount/2 {
				t.Fatalf("%d of %d snapshots were taken", len(snapshots)-1, snapshotCount)
			}
			stopTime = math.MaxInt64
			for index := len(snapshots); index >= 0; index-- {
				if index < len(snapshots) { // the first pass continues the original
					requireNoError(t, session.RestoreSnapshots(map[int]*replay.Snapshot{0: snapshots[index]}))
					for stream, prefix := range map[descriptor.Stream]string{descriptor.Stdout: outputs[index].Stdout, descriptor.Stderr: outputs[index].Stderr} {
						session.streams[stream] = &strings.Builder{}
						session.streams[stream].WriteString(prefix)
					}
				}
				if replayed := session.getOutcome(session.requireStatus(t, replay.StatusReproduced)); replayed != recorded {
					t.Fatalf("from snapshot %d replayed %+v, recorded %+v", index, replayed, recorded)
				}
				if index > 0 && index < len(snapshots) {
					snapshots[index].Release()
				}
			}
		})
	}
}

func TestVforkInProgressHasNoSnapshot(t *testing.T) {
	log, _ := shimtest.Record(t, python, "-I", "-S", "-c", "import os; os.waitpid(os.posix_spawn('/bin/true', ['true'], {}), 0)")
	session := startReplay(t, log, replay.Options{KeepsGates: true, Control: func(processIndex int, _ *event.Event) replay.Decision {
		if processIndex == 1 {
			return replay.Hold
		}
		return replay.Proceed
	}})
	session.requireStatus(t, replay.StatusStopped)
	if session.TakeSnapshots([]int{0})[0] != nil {
		t.Error("a process was copied while its child ran in its memory")
	}
}
