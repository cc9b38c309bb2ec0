package pieces

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/analysis/causal"
	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/display"
	"reprise/internal/replay"
)

// Machine runs pieces. Its methods return a *MachineError if another machine may succeed.
type Machine interface {
	Connect(ctx context.Context) (Capacity, error)
	// RunPiece is called concurrently, after Connect.
	RunPiece(ctx context.Context, piece *replay.Piece, sink Sink) (*replay.PieceResult, error)
}

// Capacity describes a Machine.
type Capacity struct {
	CoreCount int
	// CheckpointVersion is its result of replay.GetCheckpointVersion.
	CheckpointVersion string
}

// Sink receives the reports of one piece. No two calls of one function are concurrent.
type Sink struct {
	// AddOutput continues the encoded output of the script whose first process is root. It keeps content.
	AddOutput   func(root int, content []byte) error
	SetProgress func(replay.PieceProgress)
}

// MachineError removes a Machine from the replay, which goes on without it.
type MachineError struct {
	Cause error
	// Report, unless it is empty, is the text of an error that is that of the replay itself if two machines have it.
	Report string
}

func (e *MachineError) Error() string { return e.Cause.Error() }
func (e *MachineError) Unwrap() error { return e.Cause }

// Options configure a Replay.
type Options struct {
	// Replay must satisfy IsSupported. The committer uses its gates and its output.
	Replay replay.Options
	Index  *causal.Index
	// Checkpoints may be nil.
	Checkpoints checkpoint.Store
	Machines    []Machine
	// UsesAllMachines omits the notice that there are fewer pieces than machines.
	UsesAllMachines bool
	// MinPieceWork, unless it is 0, replaces the least estimated work at which a script is divided.
	MinPieceWork time.Duration
	Notify       func(message string)
}

// IsSupported is false if a user can see where each process stands, or if the scripts are not the recorded ones.
func IsSupported(options *replay.Options) bool {
	return options.RunsAhead && options.Observe == nil && options.Control == nil && options.Sources == nil &&
		options.Origin == nil && len(options.Selected) > 0
}

// Statistics describe a Replay that has ended.
type Statistics struct {
	// PieceCount counts the results, and RepeatedCount the second executions of stragglers.
	PieceCount, RepeatedCount int
	// Mismatches are those of replay.PieceResult.
	Mismatches []string
	// HasReadGates says that a halt made the exact order necessary.
	HasReadGates bool
}

// Replay runs once.
type Replay struct {
	options     Options
	spool       spool
	committer   *committer
	statistics  Statistics
	accessCount atomic.Uint64
}

// NewReplay does no I/O.
func NewReplay(options Options) *Replay { return &Replay{options: options} }

// GetProgress returns the number of accesses that have been compared. It may be called during Run.
func (r *Replay) GetProgress() uint64 { return r.accessCount.Load() }

// GetStatistics must follow Run.
func (r *Replay) GetStatistics() Statistics { return r.statistics }

// Run returns the result of a replay.Session with the same options, except for how far the processes have come that
// do not depend on a divergence.
func (r *Replay) Run(ctx context.Context) (result *replay.Result, err error) {
	r.committer = newCommitter(&r.options)
	group, groupContext := errgroup.WithContext(ctx)
	queueContext, stopQueue := context.WithCancel(groupContext)
	group.Go(func() error {
		if err := (&queue{Replay: r, failures: map[string]bool{}}).run(queueContext); queueContext.Err() == nil {
			return err
		}
		return nil
	})
	group.Go(func() (err error) {
		defer stopQueue()
		result, err = r.committer.run(groupContext)
		return err
	})
	err = errors.Join(group.Wait(), r.spool.closeFile())
	if r.statistics.HasReadGates = r.committer.hasReadGates; ctx.Err() != nil {
		return nil, fmt.Errorf("replay interrupted: %w", ctx.Err())
	}
	if mismatches := r.statistics.Mismatches; len(mismatches) > 0 && err == nil {
		r.options.Notify(fmt.Sprintf("%s did not have the state of this replay, which only cost time; in the first, %s",
			display.FormatCount(len(mismatches), "checkpoint", "checkpoints"), mismatches[0]))
	}
	return result, err
}

// LocalMachine is the Machine of this process.
type LocalMachine struct {
	Runner    *replay.PieceRunner
	CoreCount int
}

// Connect implements Machine.
func (m *LocalMachine) Connect(context.Context) (Capacity, error) {
	return Capacity{m.CoreCount, replay.GetCheckpointVersion()}, nil
}

// RunPiece implements Machine.
func (m *LocalMachine) RunPiece(ctx context.Context, piece *replay.Piece, sink Sink) (*replay.PieceResult, error) {
	const batchSize = 64 << 10
	var sinkErr error
	batches := map[int][]byte{}
	flushBatch := func(root int) {
		if sinkErr == nil {
			sinkErr = sink.AddOutput(root, batches[root])
		}
		delete(batches, root)
	}
	addOutput := func(output replay.Output) {
		if batches[output.Script] = appendChunk(batches[output.Script], &output); len(batches[output.Script]) >= batchSize {
			flushBatch(output.Script)
		}
	}
	result, err := m.Runner.RunPiece(ctx, piece, replay.PieceSink{AddOutput: addOutput, SetProgress: sink.SetProgress})
	if err != nil {
		return nil, err
	}
	for root := range batches {
		flushBatch(root)
	}
	return result, sinkErr
}
