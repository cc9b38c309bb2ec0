package replay_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/capture/checkpoint"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/internal/replay/origin"
)

func newCutOrigin(times map[int]int64) *origin.Origin {
	return &origin.Origin{Cut: &origin.Cut{Times: times}}
}

func TestReplayFromACutShowsExactlyTheLaterEvents(t *testing.T) {
	for name, script := range statefulScripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, recorded := shimtest.Record(t, python, "-I", "-S", "-c", script)
			writes := listWrites(log)
			for ordinal := range 4 {
				cutTime := writes[ordinal*len(writes)/4].Time + int64(ordinal/2) // before a write, and inside one
				var shownCount atomic.Uint64
				options := replay.Options{Origin: newCutOrigin(map[int]int64{0: cutTime}), RunsAhead: ordinal%2 == 1}
				options.Observe = func(_ int, e *event.Event) error {
					if e.Kind == event.KindEntry {
						shownCount.Add(1)
					}
					return nil
				}
				session := startReplay(t, log, options)
				result, skippedCount := session.requireStatus(t, replay.StatusReproduced), uint64(0)
				for _, status := range result.Processes {
					skippedCount += status.SkippedCount
					isLate := func(e event.Event) bool {
						return e.Kind == event.KindEntry && e.Time >= cutTime && e.Call != event.CallSignal
					}
					events := log.Events[status.Process]
					if slices.ContainsFunc(events, isLate) && events[slices.IndexFunc(events, isLate)].Access <= status.SkippedCount {
						t.Errorf("cut %d skips %d accesses of process %d, of which some follow it", ordinal, status.SkippedCount, status.Process)
					}
				}
				replayed := session.getOutcome(result)
				if skippedCount == 0 || skippedCount+shownCount.Load() != countAccesses(log) || !isEndOf(recorded.Stdout, replayed.Stdout) ||
					ordinal == 0 && replayed.Stdout == "" || ordinal == 3 && replayed == recorded {
					t.Errorf("cut %d skips %d and shows %d of %d accesses, and prints %q of %q",
						ordinal, skippedCount, shownCount.Load(), countAccesses(log), replayed.Stdout, recorded.Stdout)
				}
			}
		})
	}
}

// recordWrites returns a script with 300 writes, and the Entry of each.
func recordWrites(t *testing.T) (*shimtest.Log, []event.Event) {
	log, _ := shimtest.Record(t, "perl", "-e", `open my $null, ">", "/dev/null"; syswrite $null, "x" for 1 .. 300`)
	return log, listWrites(log)
}

func listWrites(log *shimtest.Log) []event.Event {
	return slices.DeleteFunc(slices.Clone(log.Events[0]), func(e event.Event) bool {
		return e.Kind != event.KindEntry || e.Call != unix.SYS_WRITE
	})
}

func TestGatesApplyFromTheCutOn(t *testing.T) {
	t.Parallel()
	log, writes := recordWrites(t)
	cutTime, awaited := writes[100].Time+1, writes[200].Access // the cut lies inside a write
	forEachMode(t, func(t *testing.T, options replay.Options) {
		options.Log, options.Selected = repeatedLog{log, slices.Repeat(log.ListProcesses(), 2)}, []int{0, 1}
		options.Origin, options.Plan = newCutOrigin(map[int]int64{0: cutTime, 1: cutTime}), &plan.Plan{Gates: make([][]plan.Gate, 2)}
		options.Control = func(process int, e *event.Event) replay.Decision {
			if process == 1 && e.Access == awaited {
				return replay.Hold
			}
			return replay.Proceed
		}
		for gate, expected := range map[plan.Gate]replay.State{
			{Access: uint32(writes[150].Access), EnteredAccess: uint32(awaited)}:                                   replay.StateWaiting,
			{Access: uint32(writes[100].Access), Phase: causal.PhaseExit, EnteredAccess: uint32(awaited)}:          replay.StateWaiting,
			{Access: uint32(writes[50].Access), EnteredAccess: uint32(awaited)}:                                    replay.StateWaiting, // clock error
			{Access: uint32(writes[150].Access), EnteredAccess: uint32(awaited - 1)}:                               replay.StateEnded,
			{Access: uint32(writes[50].Access), Phase: causal.PhaseExit, EnteredAccess: uint32(writes[60].Access)}: replay.StateEnded,
		} {
			gate.Process = 1
			options.StreamGatesAfter = func(_ context.Context, skippedCounts []uint64, deliver func([]plan.GateUpdate) error) error {
				if !slices.Equal(skippedCounts, []uint64{writes[100].Access, writes[100].Access}) {
					t.Errorf("skippedCounts is %v, expected %d for both", skippedCounts, writes[100].Access)
				}
				return deliver([]plan.GateUpdate{{Gates: []plan.Gate{gate}, CoveredCount: plan.AllCovered}})
			}
			requireStates(t, options, expected, replay.StateHeld)
		}
	})
}

func TestReplayOfAFailureStopsOnlyAfterIt(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, "perl", "-e", `open my $null, ">", "/dev/null"; fork; syswrite $null, "x" for 1 .. 300; wait; exit 1`)
	cutTime := log.Events[0][findEvent(t, log.Events[0], event.KindEntry, unix.SYS_CLONE)].Time
	parentCount, childCount := len(log.Events[0]), len(log.Events[1])
	truncateChild := func(kind event.GapKind) event.Log {
		truncated := truncateLog(log, parentCount, childCount-100)
		truncated.processes[0].Gaps, truncated.processes[1].Gaps[0].Kind = nil, kind
		return truncated
	}
	for name, test := range map[string]struct {
		log      event.Log
		endTime  int64
		expected replay.Status
	}{
		"all have ended":              {log, math.MaxInt64, replay.StatusReproduced},
		"end time before the failure": {log, cutTime + 1, replay.StatusReproduced},
		"another still runs":          {truncateChild(event.GapStillRunning), math.MaxInt64, replay.StatusStopped},
		"another has lost events":     {truncateChild(event.GapLostTail), math.MaxInt64, replay.StatusGap},
		"failure is not reached":      {truncateLog(log, parentCount-100, childCount-100), math.MaxInt64, replay.StatusGap},
	} {
		start := newCutOrigin(map[int]int64{0: cutTime})
		start.Cut.EndTimes, start.Cut.FailedScripts = map[int]int64{0: test.endTime}, []int{0}
		session, err := replay.Start(replay.Options{Log: test.log, Selected: []int{0, 1}, Origin: start,
			Plan: &plan.Plan{Gates: make([][]plan.Gate, 2)}})
		requireNoError(t, err)
		result, err := session.Run(t.Context())
		requireNoError(t, errors.Join(err, session.Close()))
		if result.Status != test.expected {
			t.Errorf("%s: the status is %s, expected %s", name, result.Status, test.expected)
		}
	}
}

// The script clears a page of a private mapping, whose file thus must not show through.
const clearedPageScript = `
import mmap, os, sys
mapped = mmap.mmap(os.open(sys.executable, os.O_RDONLY), 0, mmap.MAP_PRIVATE)
mapped[:4096] = bytes(4096)
for count in range(2000): os.write(1, b"%d %d\n" % (sum(mapped[:16]), mapped[8192 + count]))`

func TestCheckpointsReferToFilesAndToTheirBase(t *testing.T) {
	t.Parallel()
	log, recorded := shimtest.Record(t, python, "-I", "-S", "-c", clearedPageScript)
	store := memoryStore{}
	saveCheckpoints(t, log, store, 500)
	times := store.listTimes()
	first, last := store[times[0]], store[times[len(times)-1]]
	base, err := checkpoint.Decode(first)
	requireNoError(t, err)
	var fileSize, chunkSize uint64
	for _, file := range base.Processes[0].Files {
		fileSize += file.End - file.Start
	}
	for _, chunk := range base.Processes[0].Chunks {
		chunkSize += uint64(chunk.Size)
	}
	if chunkSize > fileSize/2 || len(last) > len(first)/10 {
		t.Errorf("the base has %d bytes in chunks and %d in files; it takes %d bytes, and its delta %d",
			chunkSize, fileSize, len(first), len(last))
	}
	session := startReplay(t, log, replay.Options{Origin: findOrigin(t, log, store, times[len(times)-1])})
	replayed := session.getOutcome(session.requireStatus(t, replay.StatusReproduced))
	if replayed.Stdout == "" || !strings.HasSuffix(recorded.Stdout, replayed.Stdout) {
		t.Errorf("the replay from the delta printed %q", replayed.Stdout)
	}
	delete(store, times[0])
	if start := findOrigin(t, log, store, times[len(times)-1]); len(start.Checkpoints) > 0 || len(start.Warnings) == 0 {
		t.Errorf("without its base, a delta gives %d checkpoints and the warnings %v", len(start.Checkpoints), start.Warnings)
	}
}
