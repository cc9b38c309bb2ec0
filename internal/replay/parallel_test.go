package replay_test

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"reprise/internal/capture/shim"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

func TestDataRaceOfFreeThreadedPythonOccursAndReplays(t *testing.T) {
	t.Parallel()
	program := filepath.Join(t.TempDir(), "python")
	if output, err := exec.CommandContext(t.Context(), "cc", "-pthread", "-rdynamic", "-o", program, "testdata/free_threaded.c").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	log, recorded := shimtest.Record(t, program)
	if gaps := log.ListProcesses()[0].ListGapsExceptPreemptions(); len(gaps) > 0 {
		t.Fatalf("the gaps are %+v, expected none", gaps)
	}
	requirePreemptionAtStep(t, log)
	requireReproduced(t, log, recorded)
	if !startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusReproduced).Processes[0].HasCompetingThreads {
		t.Error("HasCompetingThreads is false, expected true")
	}
}

func TestOtherThreadRunsDuringLongDigest(t *testing.T) {
	t.Parallel()
	log, recorded := shimtest.Record(t, python, "-c", `
import hashlib, os, threading
digest, image = hashlib.sha256(os.urandom(8)), bytes(16 << 20)
thread = threading.Thread(target=lambda: [digest.update(image) for _ in range(8)])
thread.start()
while thread.is_alive(): os.sched_yield()
print(digest.hexdigest())`)
	isInDigest := false
	if !slices.ContainsFunc(log.Events[0], func(e event.Event) bool {
		if e.Call == event.CallParallel {
			isInDigest = event.ParallelScope(e.Arguments[0]) == event.ParallelFunction
		}
		return isInDigest && e.Thread == 0
	}) {
		t.Error("thread 0 has no event during a digest of thread 1")
	}
	requireReproduced(t, log, recorded)
}

// The threads wait for each other without a call, so in turns each wait would end in a preemption.
func TestParallelThreadsAreNeverPreemptedAndHaveGap(t *testing.T) {
	t.Setenv(shim.ThreadsVariable, "parallel")
	log, recorded := shimtest.Record(t, python, "-c", `
import sys, threading
sys.setswitchinterval(1e-5)
counts = [0, 0]
def follow_other(index):
    while counts[index] < 100:
        counts[index] += counts[index] <= counts[1 - index]
thread = threading.Thread(target=follow_other, args=[1])
thread.start()
follow_other(0)
thread.join()
print(counts)`)
	if gaps := log.ListProcesses()[0].Gaps; recorded.Stdout != "[100, 100]\n" || len(gaps) != 1 || gaps[0].Kind != event.GapConcurrentThreads {
		t.Errorf("recorded %+v with the gaps %+v, expected both counts and one gap of concurrent threads", recorded, gaps)
	}
	if preemptions := listInputs(log, event.CallPreempt); len(preemptions) > 0 {
		t.Errorf("the recording has %d preemptions, expected none", len(preemptions))
	}
}

// The threads are too short for a preemption, and natively they lose updates.
func TestHiddenDataRaceIsReported(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, runCompiler(t, `printf %s "$1" | gcc -xc -pthread -o "$0" -`, `
#include <pthread.h>
volatile long count;
void *increment(void *unused) { for (int index = 0; index < 100000; index++) count++; return 0; }
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, increment, 0);
  increment(0);
  return pthread_join(thread, 0);
}`))
	if !startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusReproduced).Processes[0].HasCompetingThreads {
		t.Error("HasCompetingThreads is false, expected true")
	}
}
