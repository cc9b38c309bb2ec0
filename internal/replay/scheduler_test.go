package replay_test

import (
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/plan"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/internal/replay/cpu"
)

// Eight children write in turn, often enough to be pinned, on fewer and on more pollers than there are scripts.
func TestGatesHoldOnAnyNumberOfPollers(t *testing.T) {
	const childCount, roundCount = 8, 500
	log, _ := shimtest.Record(t, "perl", "-e", `open my $null, ">", "/dev/null";
		for (1 .. 8) { next if fork; syswrite $null, "x" for 1 .. 500; exit } 1 while wait > 0`)
	var firstWrites [1 + childCount]uint32
	for child := 1; child <= childCount; child++ {
		firstWrites[child] = uint32(log.Events[child][findEvent(t, log.Events[child], event.KindEntry, unix.SYS_WRITE)].Access)
	}
	gatePlan, previous := &plan.Plan{Gates: make([][]plan.Gate, 1+childCount)}, plan.Gate{}
	var expectedWriters []int
	for round := range uint32(roundCount) {
		for child := childCount; child >= 1; child-- {
			previous.Access = firstWrites[child] + round
			gatePlan.Gates[child], expectedWriters = append(gatePlan.Gates[child], previous), append(expectedWriters, child)
			previous = plan.Gate{Process: int32(child), EnteredAccess: previous.Access}
		}
	}
	for _, coreCount := range []int{1, 2, 3, 7, 16} {
		var mutex sync.Mutex
		var writers []int
		session := startReplay(t, log, replay.Options{Plan: gatePlan, CoreCount: coreCount, Observe: func(process int, e *event.Event) error {
			mutex.Lock()
			defer mutex.Unlock()
			if e.Kind == event.KindEntry && e.Call == unix.SYS_WRITE {
				writers = append(writers, process)
			}
			return nil
		}})
		session.requireStatus(t, replay.StatusReproduced)
		if !slices.Equal(writers, expectedWriters) {
			t.Errorf("with %d cores the %d writes are not in the order of the gates", coreCount, len(writers))
		}
	}
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		var cores unix.CPUSet
		if threadID, _ := strconv.Atoi(thread.Name()); unix.SchedGetaffinity(threadID, &cores) == nil && cores.Count() != len(cpu.ListAllowedCores()) {
			t.Errorf("after the replays thread %d has %d cores, expected %d", threadID, cores.Count(), len(cpu.ListAllowedCores()))
		}
	}
}

// The shell stops at each fork, so it is pinned while it creates the later children.
func TestPinnedScriptStartsProcesses(t *testing.T) {
	log, recorded := shimtest.Record(t, "bash", "-c", `for count in {1..30}; do echo $count | cat | tr 0-9 a-j; done`)
	requireReproduced(t, log, recorded)
}
