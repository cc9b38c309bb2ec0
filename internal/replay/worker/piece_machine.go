package worker

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/replay"
	"reprise/internal/replay/pieces"
)

// pieceMachine is a worker as a pieces.Machine. It has one job, which opens the recording once for all pieces.
type pieceMachine struct {
	*remoteWorker
	options    *Options
	id         jobID
	pieceCount atomic.Uint64
	// background has the calls that outlast those of pieces.Replay, until lifetime ends.
	lifetime   context.Context
	background *sync.WaitGroup
	hasJob     atomic.Bool
}

// runPieces replays without gates between the workers.
func (c *Coordinator) runPieces(ctx context.Context) (*replay.Result, error) {
	lifetime, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	options := pieces.Options{Replay: c.options.Replay, Index: c.options.Index, Checkpoints: c.options.Checkpoints,
		UsesAllMachines: c.options.UsesAllWorkers, Notify: c.options.Notify}
	var machines []*pieceMachine
	for _, remote := range c.workers {
		added := &pieceMachine{remoteWorker: remote, options: &c.options, lifetime: lifetime, background: &background}
		_, _ = rand.Read(added.id[:]) // never fails
		machines, options.Machines = append(machines, added), append(options.Machines, added)
	}
	divided := pieces.NewReplay(options)
	c.divided.Store(divided)
	result, err := divided.Run(ctx)
	cancel()
	for _, machine := range machines {
		background.Go(func() { machine.finishJob(ctx) })
	}
	background.Wait()
	return result, err
}

// finishJob does not wait long for a worker that is paused or cut off. Its lease expires.
func (m *pieceMachine) finishJob(ctx context.Context) {
	const timeout = 250 * time.Millisecond
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	if m.hasJob.Load() {
		_ = m.call(ctx, methodFinish, m.id, nil, nil)
	}
}

// convertError takes a result of remoteWorker.call.
func convertError(err error) error {
	if err == nil {
		return nil
	}
	converted := &pieces.MachineError{Cause: err}
	if reported, isReport := errors.AsType[reportedError](err); isReport && reported.isOfReplay() {
		converted.Report = string(reported)
	}
	return converted
}

func (m *pieceMachine) Connect(ctx context.Context) (pieces.Capacity, error) {
	if err := m.call(ctx, methodProbe, jobID{}, &probeRequest{}, &m.probed); err != nil {
		return pieces.Capacity{}, convertError(err)
	}
	if err := checkRevocation(ctx, *m.principal.Load(), m.options.IsRevoked); err != nil {
		return pieces.Capacity{}, fmt.Errorf("worker %s: %w", m.address, err)
	}
	if m.probed.CheckpointVersion == "" {
		return pieces.Capacity{}, convertError(&workerError{m.remoteWorker, errors.New("it is of an earlier release")})
	}
	m.hasJob.Store(true)
	spec := jobSpec{Recording: m.options.RecordingID, Addresses: []string{m.address}, RunsPieces: true}
	if err := m.call(ctx, methodStart, m.id, &spec, nil); err != nil {
		return pieces.Capacity{}, convertError(err)
	}
	m.background.Go(func() { m.renewLease(m.lifetime, m.id) })
	return pieces.Capacity{CoreCount: m.probed.CoreCount, CheckpointVersion: m.probed.CheckpointVersion}, nil
}

func (m *pieceMachine) RunPiece(ctx context.Context, piece *replay.Piece, sink pieces.Sink) (*replay.PieceResult,
	error) {
	request := pieceRequest{Number: m.pieceCount.Add(1), Piece: piece}
	result, err := m.pollPiece(ctx, request, sink)
	if err != nil {
		m.background.Go(func() { // the end of the job cancels it too
			_ = m.call(m.lifetime, methodPollPiece, m.id, &pieceRequest{Number: request.Number, IsCancelled: true}, nil)
		})
	}
	return result, convertError(err)
}

func (m *pieceMachine) pollPiece(ctx context.Context, request pieceRequest, sink pieces.Sink) (*replay.PieceResult,
	error) {
	for unread := []byte(nil); ; request.Piece = nil {
		var reply pieceReply
		if err := m.call(ctx, methodPollPiece, m.id, &request, &reply); err != nil {
			return nil, err
		}
		sink.SetProgress(reply.Progress)
		for unread = append(unread, reply.Content...); ; {
			next, size, err := parseRecord(unread)
			if unread = unread[size:]; size == 0 && err == nil {
				break
			}
			switch {
			case err != nil:
			case next.kind == recordPieceOutput:
				err = sink.AddOutput(int(next.subject), slices.Clone(next.content))
			case next.kind == recordPieceResult:
				var result replay.PieceResult
				if err = decodeValue(next.content, &result); err == nil {
					return &result, nil
				}
			default:
				err = fmt.Errorf("unexpected report record of kind %d for a piece", next.kind)
			}
			if err != nil {
				return nil, &workerError{m.remoteWorker, err}
			}
		}
	}
}
