package replay_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
)

// recordTurns records and replays the case name of testdata/turns.c, and returns the number that it printed.
func recordTurns(t *testing.T, name string) (number int64) {
	t.Helper()
	log, outcome := shimtest.Record(t, runCompiler(t, `gcc -O1 -fno-builtin -pthread -o "$0" testdata/turns.c`), name)
	if _, err := fmt.Sscan(outcome.Stdout, &number); err != nil || outcome.WaitStatus != 0 {
		t.Fatalf("the outcome is %+v, expected a number and the exit status 0", outcome)
	}
	requireReproduced(t, log, outcome)
	return number
}

// In the order of arrival, each of the 16 computing threads would have a turn first.
func TestSleepingThreadOvertakesComputingThreads(t *testing.T) {
	t.Parallel()
	if turnCount := recordTurns(t, "count_turns_per_sleep"); turnCount >= 8 {
		t.Errorf("the median sleep lasted for %d turns of other threads, expected fewer than 8", turnCount)
	}
}

func TestSpinningThreadDoesNotDelaySleepingThread(t *testing.T) {
	t.Parallel()
	if cpuTime, limit := recordTurns(t, "time_spinning"), ring.DefaultParameters.PreemptAfter; cpuTime >= int64(limit) {
		t.Errorf("the other thread spun for at least %d ns during each sleep, expected less than %v", cpuTime, limit)
	}
}

func TestThreadsWithShortCallsDoNotStarveComputingThread(t *testing.T) {
	t.Parallel()
	if roundCount := recordTurns(t, "compute_beside_calls"); roundCount != 20 {
		t.Errorf("the thread finished %d rounds, expected 20", roundCount)
	}
}

// The threads make no call and reach no step between the load and the store.
func TestLostUpdateBetweenStepsOccursAndReplays(t *testing.T) {
	t.Parallel()
	if lostCount := recordTurns(t, "lose_update"); lostCount < 1 {
		t.Errorf("%d updates were lost, expected at least 1", lostCount)
	}
}

// The registers recur in each iteration of the outer loop, whose counter rarely changes between the two samples.
func TestPreemptionIsFoundByItsStack(t *testing.T) {
	t.Parallel()
	if sum := recordTurns(t, "observe_outer_loop"); sum < 1 {
		t.Errorf("the sum of the observed counters is %d, expected a positive one", sum)
	}
}

// V8 generates its code between such reservations.
func TestPreemptionIsFoundWithoutFreeAddressForStub(t *testing.T) {
	t.Parallel()
	if sum := recordTurns(t, "observe_loop_in_reservation"); sum < 1 {
		t.Errorf("the sum of the observed counters is %d, expected a positive one", sum)
	}
}

// The counters of an interpreted loop are on the heap, so only the changed words can tell its iterations apart.
func TestPreemptionOfInterpreterSamplesSlowOuterLoop(t *testing.T) {
	t.Parallel()
	program := runCompiler(t, `gcc -O1 -pthread -o "$0" testdata/turns.c`)
	interpreter := filepath.Join(filepath.Dir(program), "python")
	requireNoError(t, os.Rename(program, interpreter))
	log, outcome := shimtest.Record(t, interpreter, "preempt_slow_outer_loop")
	address, err := strconv.ParseUint(strings.TrimSpace(outcome.Stdout), 10, 64)
	requireNoError(t, err)
	isCounter := func(word event.ChangedWord) bool { return word.Address == address }
	preemptionCount, sampledCount := 0, 0
	for _, e := range log.Events[0] {
		if e.Call == event.CallPreempt && e.Arguments[0] == 0 {
			preemptionCount++
			if slices.ContainsFunc(event.ParseChangedWords(e.Buffers.Find(event.RoleChangedWords)), isCounter) {
				sampledCount++
			}
		}
	}
	if 3*sampledCount <= 2*preemptionCount {
		t.Errorf("%d of %d preemptions have the counter, expected over two thirds", sampledCount, preemptionCount)
	}
}

// No loop allocates, and the registers and the stack recur in each iteration of the outer one.
func TestProgressOfPythonLoopsReplays(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"for": "for index in range(200):\n            for inner in range(250): pass",
		"while": "index = 0\n        while index < 250:\n" +
			"            index, inner = index + 1, 0\n            while inner < 250: inner += 1",
		"recursion": "recurse(14)",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, outcome := shimtest.Record(t, python, "-c", `
import threading, time
progress = [0]
def recurse(depth): return depth and recurse(depth - 1) | recurse(depth - 1)
def compute():
    while True:
        `+statement+`
        progress[0] += 1
threading.Thread(target=compute, daemon=True).start()
for _ in range(30):
    time.sleep(0.002)
    print(progress)`)
			requirePreemptionAtStep(t, log)
			requireReproduced(t, log, outcome)
		})
	}
}

func TestProgressOfRubyLoopsReplays(t *testing.T) {
	t.Parallel()
	log, outcome := shimtest.Record(t, "ruby", "--disable-gems", "-e", `
progress = Class.new { attr_accessor :count }.new
progress.count = 0
Thread.new do
  while true
    index = 0
    (inner = 0; inner += 1 while inner < 250; index += 1) while index < 200
    progress.count += 1
  end
end
5.times { sleep 0.002; p progress.count }`)
	requirePreemptionAtStep(t, log)
	requireReproduced(t, log, outcome)
}
