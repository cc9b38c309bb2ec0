package replay_test

import (
	"errors"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// recordWithCheckpoint returns a script, and an origin that restores process 0 after at least 900 accesses.
func recordWithCheckpoint(t *testing.T) (*shimtest.Log, *replay.Origin) {
	recorded, _ := shimtest.Record(t, "perl", "-e", `open my $null, ">", "/dev/null"; syswrite $null, "x" for 1 .. 3000`)
	store := memoryStore{}
	saveCheckpoints(t, recorded, store, countAccesses(recorded)/3)
	return recorded, findOrigin(t, recorded, store, slices.Min(store.listTimes()))
}

func requireStates(t *testing.T, options replay.Options, expected ...replay.State) {
	t.Helper()
	session, err := replay.Start(options)
	requireNoError(t, err)
	result, err := session.Run(t.Context())
	requireNoError(t, errors.Join(err, session.Close()))
	if !slices.EqualFunc(result.Processes, expected, func(status replay.ProcessStatus, state replay.State) bool { return status.State == state }) {
		t.Errorf("the gates %+v end with %+v, expected the states %v", options.Plan.Gates, result.Processes, expected)
	}
}

func TestOrderPassesThroughASkippedPart(t *testing.T) {
	t.Parallel()
	recorded, origin := recordWithCheckpoint(t)
	forEachMode(t, func(t *testing.T, options replay.Options) {
		options.Log, options.Selected, options.Origin = repeatedLog{recorded, slices.Repeat(recorded.ListProcesses(), 3)}, []int{0, 1, 2}, origin
		options.Control = func(process int, e *event.Event) replay.Decision {
			if process == 1 && e.Access == 9 {
				return replay.Hold
			}
			return replay.Proceed
		}
		// With 301 later entries, another thread has entered access 306 before access 5 returned.
		for laterEntryCount, expected := range map[uint32]replay.State{0: replay.StateWaiting, 300: replay.StateWaiting, 301: replay.StateEnded} {
			options.Plan = &plan.Plan{Gates: [][]plan.Gate{
				{{Access: 5, Phase: causal.PhaseExit, LaterEntryCount: laterEntryCount, Process: 1, EnteredAccess: 9}}, nil, {{Access: 3, EnteredAccess: 306}},
			}}
			requireStates(t, options, replay.StateWaiting, replay.StateHeld, expected)
		}
	})
}

func TestGapOpensOnlyTheIndirectGatesThatWaitForIt(t *testing.T) {
	t.Parallel()
	recorded, origin := recordWithCheckpoint(t)
	eventCount := len(recorded.Events[0]) - 100
	gap := event.Gap{Kind: event.GapOverflow, EventIndex: uint64(eventCount), FirstAccess: countAccesses(recorded) - 40, AccessCount: 40}
	recorded.Events[0] = append(recorded.Events[0][:eventCount], event.NewGapEvent(gap, 100))
	processes := slices.Repeat(recorded.ListProcesses(), 3)
	for index := range processes {
		processes[index].Gaps, processes[index].EventCount = []event.Gap{gap}, uint64(eventCount+100)
	}
	forEachMode(t, func(t *testing.T, options replay.Options) {
		options.Log, options.Selected, options.Origin = repeatedLog{recorded, processes}, []int{0, 1, 2}, origin
		options.Plan = &plan.Plan{Gates: [][]plan.Gate{{{Access: 5, Process: 1, EnteredAccess: 1 << 20}, {Access: 6, Process: 2, EnteredAccess: 9}}, nil, nil}}
		requireStates(t, options, replay.StateAtGap, replay.StateAtGap, replay.StateAtGap)
		options.Control = func(process int, e *event.Event) replay.Decision {
			if process == 2 && e.Access == 9 {
				return replay.Hold
			}
			return replay.Proceed
		}
		requireStates(t, options, replay.StateWaiting, replay.StateAtGap, replay.StateHeld)
	})
}

// The parent seemed to have lost its tail while its host was silent.
func TestCheckpointWithoutAProcessThatWentOnIsNotUsed(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, "perl", "-e", `open my $null, ">", "/dev/null"; if (fork) { wait; syswrite STDOUT, "last"; exit } syswrite $null, "x" for 1 .. 3000`)
	loseTail := func(parentEventCount int) runningLog {
		truncated := truncateLog(log, parentEventCount, len(log.Events[1]))
		truncated.processes[0].Gaps[0].Kind, truncated.processes[1].Gaps = event.GapLostTail, nil
		return truncated
	}
	store := memoryStore{}
	saveCheckpoints(t, loseTail(findEvent(t, log.Events[0], event.KindEntry, unix.SYS_WAIT4)+1), store, countAccesses(log)/3)
	later := loseTail(findEvent(t, log.Events[0], event.KindExit, unix.SYS_WRITE) + 1)
	if findOrigin(t, later, store, slices.Max(store.listTimes())).IsSkipped(0, log.Events[0][findEvent(t, log.Events[0], event.KindExit, unix.SYS_WRITE)].Access) {
		t.Error("the origin skips the last write of the parent")
	}
}
