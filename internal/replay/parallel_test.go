package replay_test

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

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

// listParallelResults returns the results of each request for event.ParallelAllocating, and whether another thread has
// an event while one of them is in effect.
func listParallelResults(log *shimtest.Log) (results []int64, hasOverlap bool) {
	isParallel := map[uint32]bool{}
	for _, e := range log.Events[0] {
		delete(isParallel, e.Thread)
		hasOverlap = hasOverlap || len(isParallel) > 0
		if e.Call == event.CallParallel && event.ParallelScope(e.Arguments[0]) == event.ParallelAllocating {
			if results = append(results, e.Result); e.Result != 0 {
				isParallel[e.Thread] = true
			}
		}
	}
	return results, hasOverlap
}

// All threads share one arena, so any allocation out of order changes the addresses that the main thread prints.
func TestAllocatingFunctionsRunInParallelAndReplay(t *testing.T) {
	t.Setenv("MALLOC_ARENA_MAX", "1")
	for name, expression := range map[string]string{
		"lzma":    "lzma.decompress(lzma.compress(text, preset=1))",
		"bzip2":   "bz2.decompress(bz2.compress(text))",
		"inflate": "zlib.decompress(compressed, bufsize=1 << 20)",
		"PBKDF2":  "hashlib.pbkdf2_hmac('sha256', b'password', b'salt', 50000, 64)",
	} {
		t.Run(name, func(t *testing.T) {
			script := `
import bz2, hashlib, lzma, os, sys, threading, zlib
text = b"".join(b"interface eth%d\n" % (index * 7919 % 100003) for index in range(50000))
compressed, results, blocks = zlib.compress(text), set(), []
def compute():
    for _ in range(3): results.add(hashlib.md5(` + expression + `).hexdigest())
threads = [threading.Thread(target=compute) for _ in range(3)]
for thread in threads: thread.start()
while any(thread.is_alive() for thread in threads):
    blocks = blocks[-9:] + [bytes(600)]
    print(id(blocks[-1]), file=sys.stderr)
    threads[0].join(0.001)
print(results)`
			log, recorded := shimtest.Record(t, python, "-c", script)
			if expected, err := exec.CommandContext(t.Context(), python, "-c", script).Output(); err != nil ||
				recorded.Stdout != string(expected) {
				t.Errorf("the output is %q, expected %q; the native run has the error %v", recorded.Stdout, expected, err)
			}
			if _, hasOverlap := listParallelResults(log); !hasOverlap {
				t.Error("no thread has an event during the function of another")
			}
			requireReproduced(t, log, recorded)
		})
	}
}

// The first function outlasts the stall timeout in replay. The second is too long to run in parallel.
func TestExitDuringLongFunctionReplays(t *testing.T) {
	for _, iterationCount := range []string{"4000000", "2000000000"} {
		log, _ := shimtest.Record(t, python, "-c", `
import hashlib, os, sys, threading, time
threading.Thread(target=hashlib.pbkdf2_hmac, args=("sha256", b"password", b"salt", int(sys.argv[1]), 96)).start()
for _ in range(20): time.sleep(0.002)
os._exit(0)`, iterationCount)
		startReplay(t, log, replay.Options{StallTimeout: time.Second}).requireStatus(t, replay.StatusReproduced)
	}
}

// The shim would not see the allocations of inflate.
func TestFunctionKeepsRunLockWithAnotherAllocator(t *testing.T) {
	t.Parallel()
	log, recorded := shimtest.Record(t, runCompiler(t, `printf %s "$1" | gcc -xc -pthread -o "$0" - -l:libz.so.1`, `
#include <pthread.h>
#include <unistd.h>
static char heap[1 << 20] __attribute__((aligned(16))), *next = heap;
void *malloc(size_t size) { return (next += size + 15 & ~15) - (size + 15 & ~15); }
void *calloc(size_t count, size_t size) { return malloc(count * size); }
void free(void *block) {}
int inflate(unsigned *stream, int flush);
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, (void *)pause, 0);
  return inflate((unsigned[28]){[2] = 1 << 20}, 0) != -2;
}`))
	if results, _ := listParallelResults(log); recorded.WaitStatus != 0 || !slices.Equal(results, []int64{0}) {
		t.Errorf("the outcome is %+v and the results are %v, expected success and one refusal", recorded, results)
	}
	requireReproduced(t, log, recorded)
}

// The window has two instructions, and the loop has no other step.
func TestLostUpdateOfGlobalCounterOccursAndReplays(t *testing.T) {
	t.Parallel()
	log, recorded := shimtest.Record(t, runCompiler(t, `printf %s "$1" | gcc -xc -O1 -pthread -o "$0" -`, `
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
volatile long count, totals[2];
void *increment(void *index) {
  for (char name[64];; totals[(long)index]++) snprintf(name, sizeof name, "Ethernet%ld", count++);
}
int main(void) {
  pthread_t thread;
  for (long index = 0; index < 2; index++) pthread_create(&thread, 0, increment, (void *)index);
  while (count >= totals[0] + totals[1] - 2) usleep(1000);
  printf("%ld\n", totals[0] + totals[1] - count);
}`))
	requirePreemptionAtStep(t, log)
	requireReproduced(t, log, recorded)
}
