package worker

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/analysis/causal"
	"reprise/internal/capture/checkpoint"
	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/transport"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/internal/replay/pieces"
)

// Options configure a Coordinator.
type Options struct {
	// Replay supplies Selected, StreamGates, RunsAhead, Observe and WriteOutput. The events that
	// Observe receives have only their Kind and Access.
	Replay    replay.Options
	Recording pieces.SeekableLog
	// Checkpoints may be nil.
	Checkpoints checkpoint.Store
	// RecordingID is what the workers pass to Server.OpenLog.
	RecordingID event.Hash
	Index       *causal.Index
	// UsesInferred is what Replay.StreamGates passes to Index.
	UsesInferred bool
	Until        *replay.Until
	Identity     *pki.Identity
	IsRevoked    RevocationCheck
	Addresses    []string
	// UsesAllWorkers turns off the choice of the number of workers that is predicted to be fastest.
	UsesAllWorkers bool
	Notify         func(message string)
}

// Coordinator runs one replay on workers.
type Coordinator struct {
	options     Options
	workers     []*remoteWorker // those that have not failed, the fastest first
	costs       costSample
	accessCount atomic.Uint64
	divided     atomic.Pointer[pieces.Replay] // nil unless the replay runs as pieces
}

type remoteWorker struct {
	address   string
	client    *transport.Client
	principal atomic.Pointer[pki.Principal] // set by the TLS handshake
	probed    probeReply
}

func newRemoteWorker(address string, identity *pki.Identity) *remoteWorker {
	remote, config := &remoteWorker{address: address}, identity.NewClientConfig(pki.RoleWorker, "")
	verifyConnection := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verifyConnection(state); err != nil {
			return err
		}
		remote.principal.Store(new(pki.GetPrincipal(state.PeerCertificates[0])))
		return nil
	}
	remote.client = transport.NewClient(address, protocolName, config)
	return remote
}

// workerError is the failure of a call to one worker.
type workerError struct {
	worker *remoteWorker
	cause  error
}

func (e *workerError) Error() string { return fmt.Sprintf("worker %s: %v", e.worker.address, e.cause) }
func (e *workerError) Unwrap() error { return e.cause }

func (w *remoteWorker) call(ctx context.Context, requested method, id jobID, request, response any) error {
	err := callWorker(ctx, w.client, requested, id, request, response)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errConnectionClosed
	}
	if err != nil {
		return &workerError{w, err}
	}
	return nil
}

// renewLease keeps a job alive while it has no piece, or its output is blocked, for example by a pager.
func (w *remoteWorker) renewLease(ctx context.Context, id jobID) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(leaseTimeout / 6):
			_ = w.call(ctx, methodPoll, id, &pollRequest{IsFull: true}, nil) // the next poll meets any error too
		}
	}
}

var errConnectionClosed = errors.New("the connection was closed")

// NewCoordinator does no I/O.
func NewCoordinator(options Options) *Coordinator {
	c := &Coordinator{options: options}
	for _, address := range options.Addresses {
		c.workers = append(c.workers, newRemoteWorker(address, options.Identity))
	}
	return c
}

// GetProgress returns the number of accesses that have been entered. It may be called during Run.
func (c *Coordinator) GetProgress() (accessCount uint64) {
	if divided := c.divided.Load(); divided != nil {
		return divided.GetProgress()
	}
	return c.accessCount.Load()
}

// Run replays once. A worker that refuses the replay is an error that names it.
func (c *Coordinator) Run(ctx context.Context) (*replay.Result, error) {
	for _, remote := range c.workers {
		defer remote.client.Close()
	}
	result, err := c.runAttempts(ctx)
	if ctx.Err() != nil {
		return nil, fmt.Errorf("replay interrupted: %w", ctx.Err())
	}
	return result, err
}

// runAttempts starts again without each worker that fails. Its scripts have to run from their start in any
// case, and the others would wait for them. An error that two workers report is that of the replay itself.
func (c *Coordinator) runAttempts(ctx context.Context) (*replay.Result, error) {
	processes := c.options.Recording.ListProcesses()
	if len(c.options.Replay.Selected) == 0 {
		return replay.NewResult(processes, nil, nil)
	}
	if local := &c.options.Replay; local.RunsAhead {
		isRelayed, err := pieces.HasRelayedOutput(ctx, c.options.Recording, local.Selected)
		if local.RunsAhead = !isRelayed; err != nil {
			return nil, err
		} else if pieces.IsSupported(local) && c.options.Until == nil {
			return c.runPieces(ctx)
		}
	}
	if err := c.repeatWithoutFailedWorkers(ctx, func() error { return c.measureCosts(ctx) }); err != nil {
		return nil, err
	}
	filter := newRepeatFilter(len(processes))
	var result *replay.Result
	err := c.repeatWithoutFailedWorkers(ctx, func() (err error) {
		result, err = c.newAttempt(filter.startAttempt(c.options.Replay)).run(ctx)
		return err
	})
	return result, err
}

// repeatWithoutFailedWorkers repeats attempt without each worker that fails or cannot be reached. An error that two report is that of the replay.
func (c *Coordinator) repeatWithoutFailedWorkers(ctx context.Context, attempt func() error) error {
	isReported, wasPartitioned := map[reportedError]bool{}, map[*remoteWorker]bool{}
	for {
		err := attempt()
		failure, isWorkerError := errors.AsType[*workerError](err)
		if !isWorkerError || ctx.Err() != nil || len(c.workers) == 1 {
			return err
		}
		if partition := selectPartitioned(c.workers, failure, wasPartitioned); partition != nil {
			failure = partition
		} else if reported, isReport := errors.AsType[reportedError](err); isReport && reported.isOfReplay() {
			if isReported[reported] {
				return err
			}
			isReported[reported] = true
		}
		c.removeWorker(failure)
	}
}

func (c *Coordinator) removeWorker(failure *workerError) {
	c.workers = slices.DeleteFunc(c.workers, func(other *remoteWorker) bool { return other == failure.worker })
	c.options.Notify(fmt.Sprintf("%v; its scripts move to the other workers", failure))
}

// runForEach returns the first error, which cancels the other calls.
func runForEach(ctx context.Context, count int, run func(ctx context.Context, ordinal int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for ordinal := range count {
		group.Go(func() error { return run(ctx, ordinal) })
	}
	return group.Wait()
}

// selectPartitioned returns the failure of the worker to go on without if one cannot reach another, and otherwise nil.
// That is the other, unless the reporter was in such a pair before.
func selectPartitioned(workers []*remoteWorker, failure *workerError, wasPartitioned map[*remoteWorker]bool) *workerError {
	index := slices.IndexFunc(workers, func(other *remoteWorker) bool {
		return strings.Contains(failure.cause.Error(), formatPeerFailure(other.address)) || strings.Contains(failure.cause.Error(), formatProbeFailure(other.address))
	})
	if index < 0 {
		return nil
	}
	isRepeated := wasPartitioned[failure.worker]
	if wasPartitioned[failure.worker], wasPartitioned[workers[index]] = true, true; isRepeated {
		return failure
	}
	return &workerError{workers[index], fmt.Errorf("unreachable from %w", failure)}
}
