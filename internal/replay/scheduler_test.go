package replay_test

import (
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/plan"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/internal/replay/cpu"
)

func cycleReservations(t *testing.T, session *replayer) {
	t.Helper()
	session.CycleReservations(writeFile(t, filepath.Join(t.TempDir(), "claims"), ""), 2, 3, 0, 7, 2, 0)
}

// Eight children write in turn, so that the smaller reservations make them sleep and the largest lets them spin.
func TestGatesHoldWhileReservationsChange(t *testing.T) {
	const childCount, roundCount = 8, 500
	log, _ := shimtest.Record(t, "perl", "-e", `open my $null, ">", "/dev/null";
		for (1 .. 8) { next if fork; syswrite $null, "x" for 1 .. 500; exit } 1 while wait > 0`)
	var firstWrites [1 + childCount]uint32
	for child := 1; child <= childCount; child++ {
		firstWrites[child] = uint32(log.Events[child][findEvent(t, log.Events[child], event.KindEntry, unix.SYS_WRITE)].Access)
	}
	gatePlan, previous := &plan.Plan{Gates: make([][]plan.Gate, 1+childCount)}, plan.Gate{}
	var writers, expectedWriters []int
	for round := range uint32(roundCount) {
		for child := childCount; child >= 1; child-- {
			previous.Access = firstWrites[child] + round
			gatePlan.Gates[child], expectedWriters = append(gatePlan.Gates[child], previous), append(expectedWriters, child)
			previous = plan.Gate{Process: int32(child), EnteredAccess: previous.Access}
		}
	}
	runtime.LockOSThread() // a thread whose creation overlaps a change of the reservation may keep the earlier cores
	defer runtime.UnlockOSThread()
	var mutex sync.Mutex
	session := startReplay(t, log, replay.Options{Plan: gatePlan, Observe: func(process int, e *event.Event) error {
		mutex.Lock()
		defer mutex.Unlock()
		if e.Kind == event.KindEntry && e.Call == unix.SYS_WRITE {
			writers = append(writers, process)
		}
		return nil
	}})
	cycleReservations(t, session)
	session.requireStatus(t, replay.StatusReproduced)
	if !slices.Equal(writers, expectedWriters) {
		t.Errorf("the %d writes are not in the order of the gates", len(writers))
	}
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil || cores.Count() != len(cpu.ListAllowedCores()) {
		t.Errorf("after the replay a thread has %d cores, expected %d; error: %v", cores.Count(), len(cpu.ListAllowedCores()), err)
	}
}

func TestProcessesStartWhileReservationsChange(t *testing.T) {
	log, recorded := shimtest.Record(t, "bash", "-c", `for count in {1..30}; do echo $count | cat | tr 0-9 a-j; done`)
	session := startReplay(t, log, replay.Options{})
	cycleReservations(t, session)
	if replayed := session.getOutcome(session.requireStatus(t, replay.StatusReproduced)); replayed != recorded {
		t.Errorf("replayed %+v, recorded %+v", replayed, recorded)
	}
}
