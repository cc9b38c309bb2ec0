package replay_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

const writeCount = 3000 // more than a script may run ahead

// recordTwoWriters returns a parent and a child that write without any order between them,
// and the access of the first write of each.
func recordTwoWriters(t *testing.T) (log *shimtest.Log, firstWrites [2]uint32) {
	t.Helper()
	log, _ = shimtest.Record(t, "perl", "-e", `open my $null, ">", "/dev/null"; fork; syswrite $null, "x" for 1 .. shift; wait`, fmt.Sprint(writeCount))
	for process := range firstWrites {
		firstWrites[process] = uint32(log.Events[process][findEvent(t, log.Events[process], event.KindEntry, unix.SYS_WRITE)].Access)
	}
	return log, firstWrites
}

func TestStreamedGatesAlternateTwoProcesses(t *testing.T) {
	log, firstWrites := recordTwoWriters(t)
	streamGates := func(_ context.Context, deliver func([]plan.GateUpdate) error) (err error) {
		for count := uint32(0); count < writeCount && err == nil; count++ {
			parent, child := firstWrites[0]+count, firstWrites[1]+count
			err = deliver([]plan.GateUpdate{
				{Process: 0, Gates: []plan.Gate{{Access: parent, Process: 1, EnteredAccess: child}}, CoveredCount: parent},
				{Process: 1, Gates: []plan.Gate{{Access: child, Process: 0, EnteredAccess: parent - 1}}, CoveredCount: child},
			})
		}
		return err
	}
	forEachMode(t, func(t *testing.T, options replay.Options) {
		var mutex sync.Mutex
		var writers []int
		options.StreamGates, options.Observe = streamGates, func(process int, e *event.Event) error {
			mutex.Lock()
			defer mutex.Unlock()
			if e.Kind == event.KindEntry && e.Call == unix.SYS_WRITE {
				writers = append(writers, process)
			}
			return nil
		}
		startReplay(t, log, options).requireStatus(t, replay.StatusReproduced)
		if !slices.Equal(writers, slices.Repeat([]int{1, 0}, writeCount)) {
			t.Errorf("the %d writes do not alternate", len(writers))
		}
	})
}

// A script that runs ahead has made the differing call, but must not be seen to.
func TestDivergenceWaitsForItsGate(t *testing.T) {
	log, firstWrites := recordTwoWriters(t)
	log.Events[0][findEvent(t, log.Events[0], event.KindEntry, unix.SYS_WRITE)].Buffers.Find(event.RolePayload)[0] = 'y'
	awaitedAccess := firstWrites[1] + writeCount - 1
	gatePlan := &plan.Plan{Gates: [][]plan.Gate{{{Access: firstWrites[0], Process: 1, EnteredAccess: awaitedAccess}}, nil}}
	forEachMode(t, func(t *testing.T, options replay.Options) {
		options.Plan = gatePlan
		result := startReplay(t, log, options).requireStatus(t, replay.StatusDiverged)
		if count := result.Processes[1].EnteredCount; result.Divergence.Access != uint64(firstWrites[0]) || count < uint64(awaitedAccess) {
			t.Errorf("diverged at access %d with the child at %d, expected %d and at least %d", result.Divergence.Access, count, firstWrites[0], awaitedAccess)
		}

		options.Control = (&replay.Until{Process: 1, Access: uint64(awaitedAccess) - 1}).DecideEvent
		result = startReplay(t, log, options).requireStatus(t, replay.StatusStopped)
		if count := result.Processes[0].EnteredCount; count >= uint64(firstWrites[0]) {
			t.Errorf("the parent entered access %d behind a closed gate", count)
		}
	})
}

// The parent cannot take its queued gates before the child has received its own, which come last.
func TestThrottledGateStreamContinuesForAWaitingProcess(t *testing.T) {
	const gateCount = 5 << 20 // more than the stream may be ahead
	log, firstWrites := recordTwoWriters(t)
	gate := plan.Gate{Access: firstWrites[0], Process: 1, EnteredAccess: firstWrites[1]}
	streamGates := func(_ context.Context, deliver func([]plan.GateUpdate) error) error {
		return deliver([]plan.GateUpdate{
			{Process: 0, Gates: []plan.Gate{gate}, CoveredCount: gate.Access - 1},
			{Process: 0, Gates: slices.Repeat([]plan.Gate{gate}, gateCount), CoveredCount: plan.AllCovered},
		})
	}
	startReplay(t, log, replay.Options{StreamGates: streamGates}).requireStatus(t, replay.StatusReproduced)
}

// A script that runs ahead has created the child, which differs at once, but must not be seen to.
func TestChildWaitsForItsFork(t *testing.T) {
	log, firstWrites := recordTwoWriters(t)
	log.Events[1][findEvent(t, log.Events[1], event.KindEntry, unix.SYS_WRITE)].Buffers.Find(event.RolePayload)[0] = 'y'
	forEachMode(t, func(t *testing.T, options replay.Options) {
		var isReleased atomic.Bool
		options.Control = func(process int, e *event.Event) replay.Decision {
			if process == 0 && e.Access == log.ListProcesses()[1].ForkAccess && !isReleased.Load() {
				return replay.Hold
			}
			return replay.Proceed
		}
		options.Observe = func(process int, _ *event.Event) error {
			if process == 1 && !isReleased.Load() {
				return errors.New("the child was observed before its fork")
			}
			return nil
		}
		session := startReplay(t, log, options)
		if child := session.requireStatus(t, replay.StatusStopped).Processes[1]; child.State != replay.StateNotStarted || child.EnteredCount != 0 {
			t.Errorf("the child is %+v, expected it not to have started", child)
		}
		isReleased.Store(true)
		if divergence := session.requireStatus(t, replay.StatusDiverged).Divergence; divergence.Process != 1 || divergence.Access != uint64(firstWrites[1]) {
			t.Errorf("the divergence is %v, expected one at access %d of the child", divergence, firstWrites[1])
		}
	})
}

// recordVfork returns a parent, its vfork child, and the access of the child's exec.
func recordVfork(t *testing.T) (log *shimtest.Log, execAccess uint64) {
	t.Helper()
	log, _ = shimtest.Record(t, python, "-I", "-S", "-c", `import os; os.posix_spawn("/bin/true", ["true"], {}); os.wait()`)
	return log, log.Events[1][findEvent(t, log.Events[1], event.KindExit, unix.SYS_EXECVE)].Access
}

// The kernel lets the parent go on during the exec, so a period can end between its next access and that Exit.
func TestExitOfExecMayWaitForTheParentOfTheVfork(t *testing.T) {
	log, execAccess := recordVfork(t)
	gate := plan.Gate{Access: uint32(execAccess), Phase: causal.PhaseExit, EnteredAccess: uint32(log.ListProcesses()[1].ForkAccess + 1)}
	forEachMode(t, func(t *testing.T, options replay.Options) {
		options.Plan = &plan.Plan{Gates: [][]plan.Gate{nil, {gate}}}
		startReplay(t, log, options).requireStatus(t, replay.StatusReproduced)
	})
}

func TestUntilCompletesVforkAndExec(t *testing.T) {
	log, execAccess := recordVfork(t)
	index, err := causal.Open(t.Context(), log, causal.Options{})
	requireNoError(t, err)
	defer index.Close()
	for process, access := range []uint64{log.ListProcesses()[1].ForkAccess, execAccess} {
		forEachMode(t, func(t *testing.T, options replay.Options) {
			var hasExited atomic.Bool
			options.Plan, err = plan.BuildPlan(t.Context(), index, []int{0, 1}, true)
			requireNoError(t, err)
			options.Control = (&replay.Until{Process: process, Access: access}).DecideEvent
			options.Observe = func(observed int, e *event.Event) error {
				if observed == process && e.Access == access && e.Kind == event.KindExit {
					hasExited.Store(true)
				}
				return nil
			}
			if startReplay(t, log, options).requireStatus(t, replay.StatusStopped); !hasExited.Load() {
				t.Errorf("the replay stopped before the Exit of access %d of process %d", access, process)
			}
		})
	}
}
