package replay_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/capture/checkpoint"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// listAccessTimes returns the times of all entries and exits in ascending order.
func listAccessTimes(log *shimtest.Log) (times []int64) {
	for _, e := range slices.Concat(log.Events...) {
		if e.Kind == event.KindEntry || e.Kind == event.KindExit {
			times = append(times, e.Time)
		}
	}
	return slices.Sorted(slices.Values(times))
}

func findCutAt(t *testing.T, log event.Log, store checkpoint.Store, cutTime, endTime int64) *replay.Origin {
	t.Helper()
	origin, err := replay.FindCutAt(t.Context(), log, store, replay.ExpandSelection(log.ListProcesses(), []int{0}), cutTime, endTime)
	requireNoError(t, err)
	return origin
}

func TestCheckpointsDoNotChangeWhatFollowsACut(t *testing.T) {
	for name, script := range statefulScripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, recorded := shimtest.Record(t, python, "-I", "-S", "-c", script)
			store, times := memoryStore{}, listAccessTimes(log)
			saveCheckpoints(t, log, store, 8)
			replayFromCut := func(origin *replay.Origin) (outcome shimtest.Outcome, observedCounts map[int]int) {
				var mutex sync.Mutex
				observedCounts = map[int]int{}
				session := startReplay(t, log, replay.Options{Origin: origin, KeepsTimeOrder: true, Observe: func(process int, e *event.Event) error {
					mutex.Lock()
					defer mutex.Unlock()
					observedCounts[process]++
					return nil
				}})
				return session.getOutcome(session.requireStatus(t, replay.StatusReproduced)), observedCounts
			}
			for _, remainingCount := range []int{5, 21, 40} {
				cutTime := times[len(times)-remainingCount]
				expected, expectedCounts := replayFromCut(findCutAt(t, log, nil, cutTime, math.MaxInt64))
				origin := findCutAt(t, log, store, cutTime, math.MaxInt64)
				actual, actualCounts := replayFromCut(origin)
				if !origin.HasSavedCheckpoints() || actual != expected || !maps.Equal(actualCounts, expectedCounts) || !isEndOf(recorded.Stdout, actual.Stdout) {
					t.Fatalf("from %v the replay gives %+v and the events %v, and without checkpoints %+v and %v", origin.Times, actual, actualCounts, expected, expectedCounts)
				}
			}
		})
	}
}

// Two copies of a script each write 100 lines. The second waits for the first at the Exit of a write that is in progress at the cut.
func TestGatesApplyFromTheCutOn(t *testing.T) {
	t.Parallel()
	recorded, _ := shimtest.Record(t, "perl", "-e", `syswrite STDOUT, "$_\n" for 1 .. 100`)
	log := repeatedLog{recorded, slices.Repeat(recorded.ListProcesses(), 2)}
	log.processes[1].Key.Script[0]++
	findWrite := func(line string) (entry, exit *event.Event) {
		index := slices.IndexFunc(recorded.Events[0], func(e event.Event) bool {
			return e.Kind == event.KindEntry && string(e.Buffers.Find(event.RolePayload)) == line
		})
		return &recorded.Events[0][index], &recorded.Events[0][index+1]
	}
	open, openExit := findWrite("50\n")
	awaited, _ := findWrite("60\n")
	last, _ := findWrite("71\n")
	origin, err := replay.FindCutAt(t.Context(), log, nil, []int{0, 1}, openExit.Time, last.Time)
	requireNoError(t, err)
	var lines []string
	session, err := replay.Start(replay.Options{Log: log, Selected: []int{0, 1}, Origin: origin, RunsAhead: true,
		Plan: &plan.Plan{Gates: [][]plan.Gate{nil, {
			{Access: 2, EnteredAccess: 3},
			{Access: uint32(open.Access), Phase: causal.PhaseExit, EnteredAccess: uint32(awaited.Access)},
		}}},
		WriteOutput: func(script int, _ descriptor.Stream, content []byte) error {
			lines = append(lines, fmt.Sprint(script, ":", strings.TrimSpace(string(content))))
			return nil
		}})
	requireNoError(t, err)
	result, err := session.Run(t.Context())
	requireNoError(t, errors.Join(err, session.Close()))
	if result.Status != replay.StatusStopped || len(lines) != 2*21 || lines[0] != "0:50" || slices.Index(lines, "1:50") < slices.Index(lines, "0:59") {
		t.Errorf("the status is %s and the lines are %q, expected 50 to 70 of each script, and 1:50 after 0:59", result.Status, lines)
	}
}

// The second script waits, before the failure, for an access of the first that lies beyond the end times.
func TestOutputBeforeAFailureIsShownBehindALateGate(t *testing.T) {
	t.Parallel()
	recorded, _ := shimtest.Record(t, "perl", "-e", `syswrite STDOUT, "early\n"; sleep 2; syswrite STDOUT, "late\n"`)
	log := repeatedLog{recorded, slices.Repeat(recorded.ListProcesses(), 2)}
	log.processes[1].Key.Script[0]++
	writes := slices.DeleteFunc(slices.Clone(recorded.Events[0]), func(e event.Event) bool {
		return e.Kind != event.KindEntry || e.Call != unix.SYS_WRITE
	})
	early, late := writes[0], writes[1]
	for _, runsAhead := range []bool{false, true} {
		origin, err := replay.FindCutAt(t.Context(), log, nil, []int{0, 1}, early.Time, late.Time-1e8)
		requireNoError(t, err)
		outputs := [2]string{}
		session, err := replay.Start(replay.Options{Log: log, Selected: []int{0, 1}, Origin: origin, RunsAhead: runsAhead,
			Plan: &plan.Plan{Gates: [][]plan.Gate{nil, {{Access: uint32(early.Access), EnteredAccess: uint32(late.Access)}}}},
			WriteOutput: func(script int, _ descriptor.Stream, content []byte) error {
				outputs[script] += string(content)
				return nil
			}})
		requireNoError(t, err)
		_, err = session.Run(t.Context())
		if requireNoError(t, errors.Join(err, session.Close())); !strings.HasPrefix(outputs[1], "early\n") {
			t.Errorf("with RunsAhead=%v the outputs are %q, expected the early line of both scripts", runsAhead, outputs)
		}
	}
}

func TestDivergenceBeforeTheCutShowsNothing(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, "perl", "-e", `syswrite STDOUT, "$_\n" for 1 .. 9`)
	altered := &log.Events[0][slices.IndexFunc(log.Events[0], func(e event.Event) bool { return string(e.Buffers.Find(event.RolePayload)) == "5\n" })]
	altered.Buffers = event.Buffers(nil).Append(event.RolePayload, []byte("X\n"))
	session := startReplay(t, log, replay.Options{Origin: findCutAt(t, log, nil, slices.Max(listAccessTimes(log)), math.MaxInt64)})
	if result := session.requireStatus(t, replay.StatusDiverged); !result.IsBeforeCut || result.Divergence.Access != altered.Access || session.getOutcome(result).Stdout != "" {
		t.Errorf("the result is %+v with the output %q, expected a divergence before the cut and none", result, session.getOutcome(result).Stdout)
	}
}
