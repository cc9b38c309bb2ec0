package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/internal/replay/pieces"
)

// maxPieceCount bounds the pieces that one job holds. A cancelled one leaves at once.
const maxPieceCount = 64

// pieceRequest starts a piece if it has one, and asks for its reports.
type pieceRequest struct {
	Number      uint64
	Piece       *replay.Piece
	IsCancelled bool
}

type pieceReply struct {
	// Content continues the piece's stream of recordPieceOutput, which ends with a recordPieceResult.
	Content  []byte
	Progress replay.PieceProgress
}

// pieceTable is the state of a job with jobSpec.RunsPieces.
type pieceTable struct {
	// isOpen is closed once machine is set.
	isOpen  chan struct{}
	machine *pieces.LocalMachine
	running sync.WaitGroup

	mutex  sync.Mutex
	pieces map[uint64]*runningPiece
}

type runningPiece struct {
	report   *reportWriter
	progress atomic.Pointer[replay.PieceProgress]
	cancel   context.CancelFunc
	// isDone is closed when the report is complete and err is set.
	isDone chan struct{}
	err    error
}

// servePieces lets the pieces use log until the job is stopped.
func (j *job) servePieces(log event.Log, coreCount int) (err error) {
	store, _ := log.(checkpoint.Store)
	runner, err := replay.NewPieceRunner(log, store)
	if err != nil {
		return err
	}
	j.pieces.machine = &pieces.LocalMachine{Runner: runner, CoreCount: coreCount}
	close(j.pieces.isOpen)
	<-j.running.Done()
	j.pieces.mutex.Lock() // no piece is added from now on
	j.timeline.markStage("finished")
	j.pieces.mutex.Unlock()
	j.pieces.running.Wait()
	if cause := context.Cause(j.running); !errors.Is(cause, errFinished) {
		err = cause
	}
	return errors.Join(err, runner.Close())
}

// findPiece also starts or removes the piece, as request says. It returns nil after a removal.
func (j *job) findPiece(request *pieceRequest) (*runningPiece, error) {
	table := &j.pieces
	table.mutex.Lock()
	defer table.mutex.Unlock()
	found := table.pieces[request.Number]
	switch {
	case request.IsCancelled:
		if delete(table.pieces, request.Number); found != nil {
			found.cancel()
		}
		return nil, nil //nolint:nilnil // see above
	case found != nil:
		return found, nil
	case request.Piece == nil || !j.spec.RunsPieces:
		return nil, fmt.Errorf("the replay has no piece %d", request.Number)
	case len(table.pieces) >= maxPieceCount:
		return nil, fmt.Errorf("the replay already has %d pieces on the worker", maxPieceCount)
	}
	ctx, cancel := context.WithCancel(j.running)
	added := &runningPiece{report: newReportWriter(), cancel: cancel, isDone: make(chan struct{})}
	added.progress.Store(&replay.PieceProgress{})
	if table.pieces[request.Number] = added; j.running.Err() == nil {
		table.running.Go(func() {
			defer cancel()
			defer close(added.isDone)
			defer context.AfterFunc(ctx, added.report.abort)()
			added.err = added.run(ctx, table, request.Piece)
		})
	}
	return added, nil
}

func (p *runningPiece) run(ctx context.Context, table *pieceTable, piece *replay.Piece) error {
	select {
	case <-table.isOpen:
	case <-ctx.Done():
		return ctx.Err()
	}
	piece.CoreCount = min(piece.CoreCount, table.machine.CoreCount)
	result, err := table.machine.RunPiece(ctx, piece, pieces.Sink{
		SetProgress: func(progress replay.PieceProgress) { p.progress.Store(&progress) },
		AddOutput: func(root int, content []byte) error {
			p.report.addRecord(record{kind: recordPieceOutput, subject: uint32(root), content: content})
			return nil
		},
	})
	if err != nil {
		return err
	}
	content, err := encodeValue(result)
	p.report.addRecord(record{kind: recordPieceResult, content: content})
	return errors.Join(err, ctx.Err())
}

// pollPiece answers at once if there is much to send or the piece has ended, and otherwise within pollInterval.
func (j *job) pollPiece(body []byte) ([]byte, error) {
	var request pieceRequest
	if err := decodeValue(body, &request); err != nil {
		return nil, err
	}
	j.lease.Reset()
	polled, err := j.findPiece(&request)
	if polled == nil {
		return nil, err
	}
	if _, unreadSize := polled.report.getSizes(); unreadSize < maxPollSize/16 {
		select {
		case <-polled.isDone:
		case <-j.isDone:
		case <-time.After(pollInterval):
		}
	}
	isDone := isClosed(polled.isDone)
	switch {
	case j.isDiskHung.Load():
		return nil, errDiskHung
	case isClosed(j.isDone):
		return nil, cmp.Or(j.err, errFinished)
	case j.running.Err() != nil: // the next poll has the cause
		isDone = false
	case isDone && polled.err != nil:
		return nil, polled.err
	}
	reply := pieceReply{Progress: *polled.progress.Load()}
	var isDrained bool
	if reply.Content, isDrained = polled.report.takeContent(); isDone && isDrained {
		_, _ = j.findPiece(&pieceRequest{Number: request.Number, IsCancelled: true})
	}
	return encodeValue(&reply)
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
