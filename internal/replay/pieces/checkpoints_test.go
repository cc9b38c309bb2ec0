package pieces

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/capture/checkpoint"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

func TestMain(m *testing.M) { shimtest.RunMain(m) }

// tokenScript prints at its end what it has read at its start.
const tokenScript = `
import os, subprocess
token, null = os.urandom(23), os.open("/dev/null", os.O_WRONLY)
for step in range(12):
    for _ in range(300): os.write(null, b"x")
    subprocess.run(["/bin/echo", "child", str(step)])
    os.write(1, b"parent %d\n" % step)
os.write(1, token.hex().encode())`

// memoryStore is a checkpoint.Store for one script.
type memoryStore struct {
	entries  []checkpoint.Entry
	contents map[uint64][]byte
}

func (s *memoryStore) ListCheckpoints(*event.Script, string) []checkpoint.Entry { return s.entries }

func (s *memoryStore) ReadCheckpoint(_ context.Context, _ *event.Script, _ string, entry checkpoint.Entry) ([]byte,
	error) {
	return s.contents[entry.ID], nil
}

func (s *memoryStore) SaveCheckpoint(_ context.Context, _ *event.Script, _ string, entry checkpoint.Entry,
	content []byte) error {
	s.entries, s.contents[entry.ID] = append(s.entries, entry), content
	return nil
}

// dividedRun has a checkpoint in each step of tokenScript, and each was computed from the previous one.
type dividedRun struct {
	log      *shimtest.Log
	index    *causal.Index
	store    *memoryStore
	selected []int
	recorded shimtest.Outcome
}

func recordDividedRun(t *testing.T) *dividedRun {
	t.Parallel()
	run := &dividedRun{store: &memoryStore{contents: map[uint64][]byte{}}}
	run.log, run.recorded = shimtest.Record(t, "/usr/bin/python3", "-I", "-S", "-c", tokenScript)
	run.selected = replay.ExpandSelection(run.log.ListProcesses(), []int{0})
	checkpointer := replay.Checkpointer{Log: run.log, Store: run.store,
		Report: func(replay.SavedCheckpoint) error { return nil }}
	writeCount := 0
	for _, e := range run.log.Events[0] {
		if e.Kind == event.KindEntry && string(e.Buffers.Find(event.RolePayload)) == "x" {
			if writeCount++; writeCount%300 == 150 {
				halt, err := checkpointer.TrailScript(t.Context(), run.selected, e.Time, 0)
				requireNoError(t, errors.Join(halt, err))
			}
		}
	}
	var err error
	run.index, err = causal.Open(t.Context(), run.log, causal.Options{CacheDirectory: t.TempDir()})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, run.index.Close()) })
	return run
}

// refusingMachine cannot restore the checkpoints after the first.
type refusingMachine struct {
	LocalMachine
	allowedWork time.Duration
}

func (m *refusingMachine) RunPiece(ctx context.Context, piece *replay.Piece, sink Sink) (*replay.PieceResult, error) {
	if m.allowedWork != 0 && piece.Start.Work > m.allowedWork {
		return &replay.PieceResult{Refusal: "refused"}, nil
	}
	return m.LocalMachine.RunPiece(ctx, piece, sink)
}

func (r *dividedRun) replay(t *testing.T, allowedWork time.Duration) (outcome modelOutcome, output string) {
	runner, err := replay.NewPieceRunner(r.log, r.store)
	requireNoError(t, err)
	defer runner.Close()
	running := NewReplay(Options{Index: r.index, Checkpoints: r.store, MinPieceWork: 50 * time.Millisecond,
		Machines: []Machine{&refusingMachine{LocalMachine{runner, 4}, allowedWork}},
		Notify:   func(message string) { outcome.notices = append(outcome.notices, message) },
		Replay: replay.Options{Log: r.log, Selected: r.selected,
			StreamGatesAfter: func(ctx context.Context, counts []uint64, deliver func([]plan.GateUpdate) error) error {
				return plan.StreamGatesAfter(ctx, r.index, r.selected, true, counts, deliver)
			},
			WriteOutput: func(_ int, _ descriptor.Stream, content []byte) error {
				output += string(content)
				return nil
			}}})
	outcome.Result, err = running.Run(t.Context())
	requireNoError(t, err)
	outcome.Statistics = running.GetStatistics()
	return outcome, output
}

func (r *dividedRun) requireReproduced(t *testing.T, outcome modelOutcome, output string) {
	t.Helper()
	isIncomplete := func(status replay.ProcessStatus) bool {
		summary := r.log.ListProcesses()[status.Process]
		return status.SkippedCount > 0 || status.EnteredCount != summary.AccessCount ||
			status.WaitStatus != summary.WaitStatus
	}
	if outcome.Status != replay.StatusReproduced || output != r.recorded.Stdout ||
		slices.ContainsFunc(outcome.Processes, isIncomplete) {
		t.Fatalf("the replay gave %+v and the output %q, expected %q", outcome.Result, output, r.recorded.Stdout)
	}
}

func TestScriptIsDividedAtItsCheckpoints(t *testing.T) {
	run := recordDividedRun(t)
	outcome, output := run.replay(t, 0)
	if run.requireReproduced(t, outcome, output); outcome.PieceCount < 4 ||
		len(outcome.Mismatches)+len(outcome.notices) > 0 {
		t.Errorf("the statistics are %+v, with the notices %q", outcome.Statistics, outcome.notices)
	}
}

// Each piece of the changed recording matches by itself, since the checkpoints hold the original token.
func TestCheckpointsOfAnotherStateDoNotHideADivergence(t *testing.T) {
	run := recordDividedRun(t)
	index := slices.IndexFunc(run.log.Events[0],
		func(e event.Event) bool { return e.Call == unix.SYS_GETRANDOM && e.Result == 23 })
	changed := &run.log.Events[0][index]
	for _, content := range changed.Buffers.All() {
		content[0]++
	}
	outcome, output := run.replay(t, 0)
	expected := run.recorded.Stdout[:strings.LastIndexByte(run.recorded.Stdout, '\n')+1]
	if outcome.Status != replay.StatusDiverged || output != expected || len(outcome.Mismatches) == 0 {
		t.Errorf("the status is %s after the output %q, with %+v", outcome.Status, output, outcome.Statistics)
	}
}

func TestPredecessorContinuesPastADamagedCheckpoint(t *testing.T) {
	run := recordDividedRun(t)
	for _, entry := range run.store.entries[4:7] {
		saved, err := checkpoint.Decode(run.store.contents[entry.ID])
		requireNoError(t, err)
		chunk := &saved.Processes[0].Chunks[0]
		*chunk = checkpoint.NewChunk(chunk.Address, bytes.Repeat([]byte{1}, int(chunk.Size)))
		run.store.contents[entry.ID] = saved.Encode()
	}
	outcome, output := run.replay(t, 0)
	if run.requireReproduced(t, outcome, output); len(outcome.Mismatches) == 0 || len(outcome.notices) != 1 {
		t.Errorf("the statistics are %+v, with the notices %q", outcome.Statistics, outcome.notices)
	}
}

func TestScriptStartsAgainIfACheckpointCannotBeRestored(t *testing.T) {
	run := recordDividedRun(t)
	outcome, output := run.replay(t, run.store.entries[6].Work)
	if run.requireReproduced(t, outcome, output); len(outcome.notices) != 1 ||
		!strings.Contains(outcome.notices[0], "refused") {
		t.Errorf("the notices are %q, expected one", outcome.notices)
	}
}
