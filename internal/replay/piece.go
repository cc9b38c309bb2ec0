package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"reprise/internal/analysis/infer"
	"reprise/internal/base/retry"
	"reprise/internal/capture/checkpoint"
	"reprise/internal/capture/shim"
	"reprise/internal/model/event"
	"reprise/internal/replay/sandbox"
	"reprise/internal/replay/shm"
)

// Piece is a part of a replay that needs no gates and no other piece: whole scripts, or one script between two of its
// checkpoints. Package pieces divides a replay, and decides what is shown. See journal/pieces.md.
type Piece struct {
	// Selected is a result of ExpandSelection.
	Selected []int
	// Start is the zero Entry for the beginning.
	Start checkpoint.Entry
	// Ends are later checkpoints. The piece ends at the first whose state it has reached itself, or else with its scripts.
	Ends []checkpoint.Entry
	// CoreCount and AnswersGaps are those of Options.
	CoreCount                  int
	AnswersGaps, ReportsOutput bool
}

// PieceResult says what a Piece has compared.
type PieceResult struct {
	// Refusal, unless it is empty, says why Piece.Start could not be restored. No other field is then set.
	Refusal string
	// EndID is the ID of the entry of Piece.Ends at which the piece has ended, or 0.
	EndID uint64
	// StartHash and EndHash cover the whole content of the two checkpoints.
	StartHash, EndHash event.Hash
	// Mismatches says, for each entry of Piece.Ends that the piece has passed, how the states differed.
	Mismatches []string
	// Statuses is in the order of Piece.Selected. Each divergence has stopped only its own process.
	Statuses    []ProcessStatus
	Divergences []*Divergence
	// FinishTimes has, by the first process of a script, the time after which its processes wrote no more.
	FinishTimes map[int]int64
}

// PieceProgress is what a running Piece has compared so far.
type PieceProgress struct {
	AccessCount uint64
	// Work is the result of EstimateWork.
	Work time.Duration
}

// PieceRunner runs the pieces of one recording. It is safe for concurrent use.
type PieceRunner struct {
	log         event.Log
	checkpoints *checkpointCache
	code        *sandbox.CodeFile
	clocks      map[string]*infer.HostClock
}

// NewPieceRunner takes a nil store if no piece names a checkpoint.
func NewPieceRunner(log event.Log, store checkpoint.Store) (*PieceRunner, error) {
	code, err := sandbox.NewCodeFile()
	return &PieceRunner{log, &checkpointCache{Store: store}, code, infer.NewHostClocks(log)}, err
}

// Close must follow the last RunPiece.
func (r *PieceRunner) Close() error { return r.code.Close() }

// PieceSink receives the reports of a running Piece. No two calls of one function are concurrent.
type PieceSink struct {
	// AddOutput receives the output of each script in its order. It may block.
	AddOutput   func(Output)
	SetProgress func(PieceProgress)
}

// pieceRun is the state of one call of RunPiece.
type pieceRun struct {
	*PieceRunner
	piece   *Piece
	result  PieceResult
	session *Session
}

// RunPiece returns once the piece has ended, or no process of it can advance.
func (r *PieceRunner) RunPiece(ctx context.Context, piece *Piece, sink PieceSink) (_ *PieceResult, err error) {
	run := &pieceRun{PieceRunner: r, piece: piece}
	if err := r.validatePiece(piece); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	if len(piece.Ends) > 0 {
		background.Go(func() { _, _, _ = run.readCheckpoint(ctx, piece.Ends[0]) }) // it fills the cache
	}
	if err := run.startSession(ctx, sink); errors.Is(err, ErrRestore) && ctx.Err() == nil {
		return &PieceResult{Refusal: err.Error()}, nil
	} else if err != nil {
		return nil, err
	}
	background.Go(func() { run.reportProgress(ctx, sink.SetProgress) })
	err = run.runToEnd(ctx)
	cancel()
	background.Wait()
	run.result.Statuses, run.result.FinishTimes = run.session.ListStatuses(), map[int]int64{}
	if err = errors.Join(err, run.session.Close()); err != nil {
		return nil, err
	}
	for position, index := range piece.Selected {
		p, status := run.session.processes[index], &run.result.Statuses[position]
		if status.Next = nil; p.summary.Parent == event.NoParent {
			run.result.FinishTimes[index], status.Output.OverlapCount = p.output.finishTime, p.output.overlapCount
		}
	}
	return &run.result, nil
}

func (r *PieceRunner) validatePiece(piece *Piece) error {
	processes := r.log.ListProcesses()
	isUnknown := func(index int) bool { return index < 0 || index >= len(processes) }
	if len(piece.Selected) == 0 || slices.ContainsFunc(piece.Selected, isUnknown) ||
		!slices.Equal(piece.Selected, ExpandSelection(processes, piece.Selected)) {
		return fmt.Errorf("the %d selected processes are not whole scripts of the recording", len(piece.Selected))
	}
	if piece.usesCheckpoints() && (r.checkpoints.Store == nil || len(GroupByScript(processes, piece.Selected)) > 1) {
		return errors.New("a piece with checkpoints needs a run in the stores, and one script")
	}
	return nil
}

func (p *Piece) usesCheckpoints() bool { return p.Start.ID != 0 || len(p.Ends) > 0 }

func (r *pieceRun) startSession(ctx context.Context, sink PieceSink) (err error) {
	// A checkpoint was saved with emulation, which is thus part of the state that a piece must reach.
	options := Options{Log: r.log, Selected: r.piece.Selected, RunsAhead: true, Code: r.code,
		Clocks:      r.clocks,
		AnswersGaps: r.piece.AnswersGaps, CoreCount: max(1, r.piece.CoreCount), AlwaysEmulates: r.piece.usesCheckpoints()}
	options.ForwardDivergence = func(divergence *Divergence) error { // the committer has its mutex
		r.result.Divergences = append(r.result.Divergences, divergence)
		return nil
	}
	if r.piece.ReportsOutput {
		options.ForwardOutput = sink.AddOutput
	}
	if r.piece.Start.ID != 0 {
		if options.Origin, err = r.findOrigin(ctx); err != nil {
			return fmt.Errorf("%w: %w", ErrRestore, err)
		}
	}
	r.session, err = Start(options)
	return err
}

func (r *pieceRun) findOrigin(ctx context.Context) (*Origin, error) {
	saved, hash, err := r.readCheckpoint(ctx, r.piece.Start)
	if r.result.StartHash = hash; err != nil {
		return nil, err
	}
	return findScriptOrigins(ctx, r.log, r.piece.Selected, func(ctx context.Context, finder *originFinder) error {
		finder.isInRange = func(int64) bool { return false } // no checkpoint after a gap
		if !finder.useSavedCheckpoint(ctx, saved, r.piece.Start.Time) {
			return errors.New("it does not have the processes of the recording")
		}
		return finder.findCheckpoints(ctx, nil)
	})
}

func (r *pieceRun) readCheckpoint(ctx context.Context, entry checkpoint.Entry) (*savedCheckpoint, event.Hash, error) {
	return r.checkpoints.readHashed(ctx, r.log.ListProcesses()[r.piece.Selected[0]].Script, entry)
}

func (r *pieceRun) runToEnd(ctx context.Context) error {
	for _, end := range r.piece.Ends {
		saved, hash, mismatch := r.readCheckpoint(ctx, end)
		if mismatch == nil {
			if err := r.runUntil(ctx, saved.Script); err != nil {
				return err
			} else if len(r.result.Divergences) > 0 {
				break
			}
			mismatch = r.session.compareState(saved.Script)
		}
		if mismatch == nil {
			r.result.EndID, r.result.EndHash = end.ID, hash
			return nil
		}
		r.result.Mismatches = append(r.result.Mismatches, mismatch.Error())
	}
	return r.runUntil(ctx, nil)
}

// runUntil holds each process that saved has before its next event there. saved may be nil.
func (r *pieceRun) runUntil(ctx context.Context, saved *checkpoint.Script) error {
	for _, index := range r.piece.Selected {
		p := r.session.processes[index]
		if p.holdIndex = math.MaxUint64; saved.FindProcess(p.summary.Key.Number) != nil {
			p.holdIndex = saved.FindProcess(p.summary.Key.Number).NextIndex
		}
	}
	if r.session.runPollers(ctx); ctx.Err() != nil {
		return fmt.Errorf("replay interrupted: %w", ctx.Err())
	}
	return r.session.getFailure()
}

func (r *pieceRun) reportProgress(ctx context.Context, setProgress func(PieceProgress)) {
	const interval = 100 * time.Millisecond
	for isLast := false; !isLast; {
		isLast = retry.SleepFor(ctx, interval) != nil
		var progress PieceProgress
		for _, index := range r.piece.Selected {
			p := r.session.processes[index]
			if count := p.counter.enteredCount.Load() - p.skippedCount; count > 0 {
				progress.AccessCount += count
				progress.Work += EstimateWork(count, 1-int(min(p.skippedCount, 1)))
			}
		}
		setProgress(progress)
	}
}

// compareState returns an error unless the stopped session is in the state that a restore of expected gives.
func (s *Session) compareState(expected *checkpoint.Script) error {
	for _, index := range s.options.Selected {
		// The output of such a write would lose its position among those of the other processes.
		if p := s.processes[index]; p.state != StateEnded && len(p.streamWrites) > 0 {
			return fmt.Errorf("%s is inside a write of output", p.summary.Name)
		} else if p.state == StateAtGap && !p.isAtEndOfRecording() || p.answer.IsSet() {
			return fmt.Errorf("%s has reached a gap", p.summary.Name)
		}
	}
	actual, err := s.saveScript(nil)
	if err != nil {
		return err
	}
	// Only the sandbox's template runs on the shim's initial stack, and each process inherits its content at that time.
	stackStart, startErr := shim.ReplayImage.FindSymbol("__bss_start")
	stackEnd, endErr := shim.ReplayImage.FindSymbol("initial_stack_top")
	listUnused := func(p *checkpoint.Process) []checkpoint.Mapping {
		return append(listFinishedFrames(p), checkpoint.Mapping{Start: stackStart, End: stackEnd})
	}
	return cmp.Or(startErr, endErr, checkpoint.CompareScripts(actual, expected, listUnused))
}

// listFinishedFrames returns the ends of the pages in which the threads were last interrupted, unless they still are.
// Such a frame has the address of the process's channel. The saved vector registers precede it.
func listFinishedFrames(saved *checkpoint.Process) (ranges []checkpoint.Mapping) {
	const xsaveSize = 2688 // with AVX-512
	for _, live := range saved.Threads {
		if top := getInstructionTop(&thread{number: live.Number}); live.Context.Frame.State&shm.FrameInterrupted == 0 {
			ranges = append(ranges, checkpoint.Mapping{Start: top - pageSize + xsaveSize, End: top})
		}
	}
	return ranges
}
