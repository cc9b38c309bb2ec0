package pieces

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay"
	"reprise/testbed/require"
)

const modelScriptCount = 4

var requireNoError = require.NoError

// modelWrite is a line of output. past has, by script, the last access that precedes its Entry or is that.
type modelWrite struct {
	replay.Output
	past [modelScriptCount]uint64
}

// modelRun is scripts that send each other messages on a ring, on hosts whose clocks prove no order.
type modelRun struct {
	log    *eventtest.Log
	index  *causal.Index
	writes []modelWrite
	// halts has, by script, the first access that its piece does not reproduce. hasGap makes them gaps.
	halts  map[int]uint64
	hasGap bool
}

func generateRun(t *testing.T, random *rand.Rand, hasPeriods bool) *modelRun {
	const output, input = 4, 5
	run := &modelRun{log: eventtest.NewLog(), halts: map[int]uint64{}}
	getHost := func(script int) string { return fmt.Sprint("10.0.0.", 1+script%modelScriptCount) }
	var scripts []*eventtest.Process
	for index := range modelScriptCount {
		scripts = append(scripts, run.log.AddScript(fmt.Sprint("p", index), getHost(index)).ListenSocket(3,
			getHost(index)+":70"))
		run.log.SetClockOffset(getHost(index), time.Duration(random.IntN(16)-8)*time.Millisecond, 10*time.Millisecond)
	}
	var pasts [modelScriptCount][modelScriptCount]uint64
	var unread [modelScriptCount][][modelScriptCount]uint64
	for index, script := range scripts {
		script.ConnectSocket(output, getHost(index)+":500", getHost(index+1)+":70")
		scripts[(index+1)%modelScriptCount].AcceptConnection(3, input, getHost(index+1)+":70", getHost(index)+":500")
	}
	for range 800 {
		index := random.IntN(modelScriptCount)
		script, past := scripts[index], &pasts[index]
		past[index] = script.GetLastAccess() + 1
		switch choice := random.IntN(3); {
		case choice == 0:
			script.SendPayload(output, "x")
			unread[(index+1)%modelScriptCount] = append(unread[(index+1)%modelScriptCount], *past)
		case choice == 1 && len(unread[index]) > 0:
			script.ReceivePayload(input, "x")
			for other, access := range unread[index][0] {
				past[other] = max(past[other], access)
			}
			unread[index] = unread[index][1:]
		default:
			content := fmt.Sprintln(len(run.writes))
			script.WritePayload(1, content)
			run.writes = append(run.writes, modelWrite{replay.Output{Process: index, Access: past[index],
				EnteredCount: past[index], Stream: descriptor.Stdout, Content: []byte(content),
				Time: script.Events[len(script.Events)-2].Time}, *past})
		}
	}
	for index, script := range scripts {
		sample := run.log.ListClockSamples(getHost(index))[0]
		for script.ExitProcess(0); sample.Monotonic < script.Events[len(script.Events)-1].Time; {
			sample.Monotonic += 20 * eventtest.TimeStep
			run.log.AddClockSample(getHost(index), sample)
		}
	}
	options := causal.Options{CacheDirectory: t.TempDir()}
	if hasPeriods {
		options.Periods = causal.PeriodOptions{Step: 200 * time.Millisecond, Margin: 200 * time.Millisecond,
			MinEventCount: 1, MinRunEventCount: 1}
	}
	var err error
	run.index, err = causal.Open(t.Context(), run.log, options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, run.index.Close()) })
	if count := len(run.index.ListPeriods()); count > 2 != hasPeriods {
		t.Fatalf("the index has %d periods", count)
	}
	return run
}

// modelMachine makes up the results of whole scripts.
type modelMachine struct {
	*modelRun
	// intercept, if not nil, precedes each piece.
	intercept func(ctx context.Context) error
}

func (m *modelMachine) Connect(context.Context) (Capacity, error) { return Capacity{CoreCount: 2}, nil }

func (m *modelMachine) RunPiece(ctx context.Context, piece *replay.Piece, sink Sink) (*replay.PieceResult, error) {
	if m.intercept != nil {
		if err := m.intercept(ctx); err != nil {
			return nil, err
		}
	}
	result := &replay.PieceResult{}
	for _, index := range piece.Selected {
		status := replay.ProcessStatus{Process: index, State: replay.StateEnded,
			EnteredCount: m.log.ListProcesses()[index].AccessCount}
		if access := m.halts[index]; access != 0 && m.hasGap {
			status.State, status.EnteredCount, status.Gap.Kind = replay.StateAtGap, access-1, event.GapOverflow
		} else if access != 0 {
			status.State, status.EnteredCount = replay.StateFailed, access-1
			result.Divergences = append(result.Divergences, &replay.Divergence{Process: index, Access: access,
				Expected: &event.Event{Kind: event.KindEntry, Access: access}})
		}
		result.Statuses = append(result.Statuses, status)
		for _, write := range m.writes {
			if write.Process == index && write.Access <= status.EnteredCount {
				if err := sink.AddOutput(index, appendChunk(nil, &write.Output)); err != nil {
					return nil, err
				}
			}
		}
	}
	return result, nil
}

// modelOutcome is what a user has seen.
type modelOutcome struct {
	*replay.Result
	Statistics
	shown   []int // indexes of writes
	notices []string
	err     error
}

func (r *modelRun) replay(t *testing.T, keepsTimeOrder bool, machines ...Machine) (outcome modelOutcome) {
	selected, order := []int{0, 1, 2, 3}, plan.NewEnforcedOrder(r.index, true)
	running := NewReplay(Options{Index: r.index, Machines: machines,
		Notify: func(message string) { outcome.notices = append(outcome.notices, message) },
		Replay: replay.Options{Log: r.log, Selected: selected, TerminatesLines: true, KeepsTimeOrder: keepsTimeOrder,
			IsOrdered: func(before, after causal.AccessID) bool { return order.IsOrdered(t.Context(), before, after) },
			StreamGatesAfter: func(ctx context.Context, counts []uint64, deliver func([]plan.GateUpdate) error) error {
				return plan.StreamGatesAfter(ctx, r.index, selected, true, counts, deliver)
			},
			WriteOutput: func(_ int, _ descriptor.Stream, content []byte) error {
				outcome.shown = append(outcome.shown, 0)
				_, err := fmt.Sscan(string(content), &outcome.shown[len(outcome.shown)-1])
				return err
			}}})
	outcome.Result, outcome.err = running.Run(t.Context())
	outcome.Statistics = running.GetStatistics()
	return outcome
}

func (r *modelRun) followsHalt(write *modelWrite) bool {
	for script, access := range r.halts {
		if write.past[script] >= access {
			return true
		}
	}
	return false
}

// requireCausalOutput checks that each write is shown at most once, after those that precede it, and not after a halt.
func (r *modelRun) requireCausalOutput(t *testing.T, outcome modelOutcome, isComplete bool) {
	t.Helper()
	requireNoError(t, outcome.err)
	isShown := make([]bool, len(r.writes))
	for _, number := range outcome.shown {
		write := &r.writes[number]
		if isShown[number] || r.followsHalt(write) {
			t.Fatalf("write %d is repeated, or follows one of the halts %v", number, r.halts)
		}
		for earlier, other := range r.writes[:number] {
			if other.Access <= write.past[other.Process] && !isShown[earlier] {
				t.Fatalf("write %d is shown before write %d, which precedes it", number, earlier)
			}
		}
		isShown[number] = true
	}
	for number := range r.writes {
		if isComplete && !isShown[number] && !r.followsHalt(&r.writes[number]) {
			t.Fatalf("write %d is missing, although it follows none of the halts %v", number, r.halts)
		}
	}
}

func TestOutputKeepsItsOrderWithoutGates(t *testing.T) {
	for seed := range uint64(24) {
		run := generateRun(t, rand.New(rand.NewPCG(seed, 0)), seed%2 == 0)
		outcome := run.replay(t, seed%4 < 2, &modelMachine{modelRun: run})
		if run.requireCausalOutput(t, outcome, true); outcome.Status != replay.StatusReproduced || outcome.HasReadGates {
			t.Fatalf("seed %d gave the status %s and %+v", seed, outcome.Status, outcome.Statistics)
		}
	}
}

func TestNothingIsShownThatFollowsAHalt(t *testing.T) {
	for seed := range uint64(80) {
		random := rand.New(rand.NewPCG(seed, 1))
		run := generateRun(t, random, seed%2 == 0)
		halted := []*modelWrite{&run.writes[random.IntN(len(run.writes))], &run.writes[random.IntN(len(run.writes))]}
		for _, write := range halted {
			run.halts[write.Process], run.hasGap = write.Access, seed%4 < 2
		}
		outcome := run.replay(t, true, &modelMachine{modelRun: run})
		run.requireCausalOutput(t, outcome, seed%2 == 1) // a period also waits for the whole previous one
		if expected := map[bool]replay.Status{true: replay.StatusGap,
			false: replay.StatusDiverged}; outcome.Status != expected[run.hasGap] {
			t.Fatalf("seed %d gave the status %s", seed, outcome.Status)
		}
		if shown := outcome.Divergence; shown != nil {
			index := slices.IndexFunc(halted, func(write *modelWrite) bool {
				return write.Process == shown.Process && write.Access == shown.Access
			})
			if delete(run.halts, shown.Process); index < 0 || run.followsHalt(halted[index]) {
				t.Fatalf("seed %d shows the divergence %+v, which follows the one of %v", seed, shown, run.halts)
			}
		}
	}
}

func TestLostMachineCostsOnlyItsOwnPieces(t *testing.T) {
	run := generateRun(t, rand.New(rand.NewPCG(0, 2)), true)
	var startedCount atomic.Int32
	healthy := &modelMachine{run, func(context.Context) error { startedCount.Add(1); return nil }}
	lost := &modelMachine{run, func(context.Context) error { return &MachineError{Cause: errors.New("lost")} }}
	outcome := run.replay(t, true, healthy, lost)
	run.requireCausalOutput(t, outcome, true)
	if startedCount.Load() != modelScriptCount || len(outcome.notices) != 1 ||
		!strings.HasPrefix(outcome.notices[0], "lost") {
		t.Errorf("%d pieces ran, with the notices %q", startedCount.Load(), outcome.notices)
	}
	if outcome := run.replay(t, true, lost); outcome.err == nil || len(outcome.shown) > 0 {
		t.Errorf("the loss of the last machine gave %+v", outcome)
	}
}

func TestErrorOfTwoMachinesIsThatOfTheReplay(t *testing.T) {
	run := generateRun(t, rand.New(rand.NewPCG(0, 3)), false)
	failure := &MachineError{Cause: errors.New("damaged"), Report: "damaged"}
	failing := &modelMachine{run, func(context.Context) error { return failure }}
	if outcome := run.replay(t, true, failing, failing, failing); !errors.Is(outcome.err, failure) ||
		len(outcome.notices) != 1 {
		t.Errorf("the error is %v after the notices %q, expected one", outcome.err, outcome.notices)
	}
}

func TestPieceOfAStragglerIsRepeated(t *testing.T) {
	run := generateRun(t, rand.New(rand.NewPCG(0, 4)), true)
	paused := &modelMachine{run, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }}
	outcome := run.replay(t, true, paused, &modelMachine{modelRun: run})
	if run.requireCausalOutput(t, outcome, true); outcome.RepeatedCount == 0 || len(outcome.notices) > 0 {
		t.Errorf("the statistics are %+v, with the notices %q", outcome.Statistics, outcome.notices)
	}
}
