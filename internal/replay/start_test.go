package replay_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/plan"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// Options.Control delays each script's exit until that of a neighbor, as a live replay does.
func TestControlledScriptsStartWhenTheyAreNeeded(t *testing.T) {
	const scriptCount = 300
	recorded, _ := shimtest.Record(t, "/bin/true")
	for _, offset := range []int{-1, 1} {
		forEachMode(t, func(t *testing.T, options replay.Options) {
			options.Log = repeatedLog{recorded, slices.Repeat(recorded.ListProcesses(), scriptCount)}
			options.Plan, options.Selected = &plan.Plan{Gates: make([][]plan.Gate, scriptCount)}, replay.ExpandSelection(options.Log.ListProcesses(), []int{0})
			var session *replay.Session
			var hasExited [scriptCount]atomic.Bool
			options.Control = func(index int, e *event.Event) replay.Decision {
				if neighbor := index + offset; e.Call == unix.SYS_EXIT_GROUP {
					if neighbor >= 0 && neighbor < scriptCount && !hasExited[neighbor].Load() {
						return replay.Wait
					}
					hasExited[index].Store(true)
					session.Wake()
				}
				return replay.Proceed
			}
			session, err := replay.Start(options)
			requireNoError(t, err)
			defer session.Close()
			if state := session.ListStatuses()[scriptCount/2].State; state != replay.StateNotStarted {
				t.Errorf("script %d has the state %d before the run, expected StateNotStarted", scriptCount/2, state)
			}
			(&replayer{Session: session}).requireStatus(t, replay.StatusReproduced)
		})
	}
}

// No child can end before the parent has forked all, so the limit has to rise.
func TestForksWaitWhileEarlierChildrenCanAdvance(t *testing.T) {
	const childCount, firstDeferredFork = 80, 64
	log, _ := shimtest.Record(t, "perl", "-e", `for (1 .. shift) { fork or do { my $i; $i++ while $i < 500_000; kill 0, $$; exit }; wait }`, fmt.Sprint(childCount))
	options := replay.Options{Plan: &plan.Plan{Gates: make([][]plan.Gate, 1+childCount)}}
	for index, child := range log.ListProcesses()[1:] {
		options.Plan.Gates[1+index] = []plan.Gate{{Access: uint32(child.AccessCount), EnteredAccess: uint32(log.ListProcesses()[0].AccessCount)}}
	}
	var forkCount, computedCount atomic.Int32
	options.Observe = func(_ int, e *event.Event) error {
		if e.Kind == event.KindEntry && e.Call == unix.SYS_KILL {
			computedCount.Add(1)
		} else if e.Kind == event.KindEntry && e.Call == unix.SYS_CLONE && forkCount.Add(1) == firstDeferredFork && computedCount.Load() < firstDeferredFork-1 {
			return fmt.Errorf("fork %d was made when only %d children had reached their gates", firstDeferredFork, computedCount.Load())
		}
		return nil
	}
	startReplay(t, log, options).requireStatus(t, replay.StatusReproduced)
}

// Every other script waits for the first, which halts at a gap.
func TestScriptsThatAGapBlocksAreDiscarded(t *testing.T) {
	const scriptCount, maxLoadedCount, gatedAccess = 200, 70, 2
	recorded, _ := shimtest.Record(t, "perl", "-e", `syswrite STDOUT, "x" x 300_000; syswrite STDOUT, "y"`) // more than can be run ahead
	log, lastAccess := repeatedLog{recorded, slices.Repeat(recorded.ListProcesses(), scriptCount)}, uint32(countAccesses(recorded))
	log.processes[0].Gaps = []event.Gap{{Kind: event.GapOverflow, EventIndex: log.processes[0].EventCount}}
	gates := slices.Repeat([][]plan.Gate{{{Access: gatedAccess, EnteredAccess: lastAccess + 1}}}, scriptCount)
	gates[0] = nil
	forEachMode(t, func(t *testing.T, options replay.Options) {
		options.Log, options.Selected, options.Plan = log, replay.ExpandSelection(log.processes, []int{0}), &plan.Plan{Gates: gates}
		session, err := replay.Start(options)
		requireNoError(t, err)
		defer session.Close()
		for _, status := range (&replayer{Session: session}).requireStatus(t, replay.StatusGap).Processes[1:] {
			if status.State != replay.StateWaiting || status.EnteredCount != uint64(gatedAccess-1) {
				t.Fatalf("the status is %+v, expected a wait at access %d", status, gatedAccess)
			}
		}
		if loadedCount := session.CountChannels(); loadedCount > maxLoadedCount {
			t.Errorf("%d processes are loaded, expected at most %d", loadedCount, maxLoadedCount)
		}
	})
}

// As after a listing of /proc, each script waits for the starts of all others, and for the end of one that started much later or earlier.
func TestAwaitedStartsLoadNoPrograms(t *testing.T) {
	const scriptCount, maxLoadedCount = 300, 100
	recorded, _ := shimtest.Record(t, "/bin/true")
	log, lastAccess := repeatedLog{recorded, slices.Repeat(recorded.ListProcesses(), scriptCount)}, uint32(countAccesses(recorded))
	getRank := func(index int) int { return index/20*20 + 19 - index%20 } // in the order of the ends
	gates := make([][]plan.Gate, scriptCount)
	for index := range gates {
		for other := range int32(scriptCount) {
			if rank := getRank(int(other)); rank > getRank(index) {
				gates[index] = append(gates[index], plan.Gate{Access: lastAccess, Process: other, EnteredAccess: 1})
			} else if rank == getRank(index)-1 {
				gates[index] = append(gates[index], plan.Gate{Access: lastAccess, Process: other, EnteredAccess: lastAccess})
			}
		}
	}
	forEachMode(t, func(t *testing.T, options replay.Options) {
		var mutex sync.Mutex
		var loadedCount, peakCount int
		options.Log, options.Plan, options.Selected = log, &plan.Plan{Gates: gates}, replay.ExpandSelection(log.processes, []int{0})
		options.Observe = func(_ int, e *event.Event) error {
			mutex.Lock()
			defer mutex.Unlock()
			if e.Kind == event.KindExit && e.Access == 1 {
				loadedCount++
			} else if e.Kind == event.KindEntry && e.Access == uint64(lastAccess) {
				loadedCount--
			}
			peakCount = max(peakCount, loadedCount)
			return nil
		}
		session, err := replay.Start(options)
		requireNoError(t, err)
		defer session.Close()
		if (&replayer{Session: session}).requireStatus(t, replay.StatusReproduced); peakCount > maxLoadedCount {
			t.Errorf("%d programs were loaded at once, expected at most %d", peakCount, maxLoadedCount)
		}
	})
}

func TestOutputAheadOfAClosedGateIsBounded(t *testing.T) {
	const writeSize, writeCount = 64 << 10, 100
	log, recorded := shimtest.Record(t, "perl", "-e", `syswrite STDOUT, "x" x $ARGV[0] for 1 .. $ARGV[1]`, fmt.Sprint(writeSize), fmt.Sprint(writeCount))
	var isOpen atomic.Bool
	session := startReplay(t, log, replay.Options{RunsAhead: true, Control: func(int, *event.Event) replay.Decision {
		if isOpen.Load() {
			return replay.Proceed
		}
		return replay.Hold
	}})
	for session.GetUncommittedSize(0) < 4*writeSize { // a held session returns without waiting for the script
		session.requireStatus(t, replay.StatusStopped)
	}
	for range 2 * writeCount {
		shown := session.getOutcome(session.requireStatus(t, replay.StatusStopped)).Stdout
		if size := session.GetUncommittedSize(0); shown != "" || size > 4*writeSize {
			t.Fatalf("%d bytes are shown and %d are queued, expected 0 and %d", len(shown), size, 4*writeSize)
		}
	}
	isOpen.Store(true)
	if replayed := session.getOutcome(session.requireStatus(t, replay.StatusReproduced)); replayed != recorded {
		t.Errorf("the replay wrote %d bytes, expected %d", len(replayed.Stdout), len(recorded.Stdout))
	}
}
