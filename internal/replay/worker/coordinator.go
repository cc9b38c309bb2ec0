package worker

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/analysis/causal"
	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/transport"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// SeekableLog is the part of a recording.Recording from which the coordinator samples the cost of a replay.
type SeekableLog interface {
	ListProcesses() []event.Process
	OpenEventsAt(ctx context.Context, processIndex int, access uint64) (event.Reader, error)
}

// Options configure a Coordinator.
type Options struct {
	// Replay supplies Selected, StreamGates, RunsAhead, Observe and WriteOutput. The events that
	// Observe receives have only their Kind and Access.
	Replay    replay.Options
	Recording SeekableLog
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
	options         Options
	id              jobID
	workers         []*remoteWorker
	ordinals        []int // the worker of each process, or -1
	messageInterval time.Duration
	accessCount     atomic.Uint64

	// isSettled is closed when no process will advance, one has diverged, or Options.Until is reached.
	isSettled chan struct{}
	settle    func()

	mutex  sync.Mutex // guards the fields below and each snapshot
	merger reportMerger
	// observed is reused, since an argument of Observe escapes.
	observed       event.Event
	divergence     *replay.Divergence // the first that was merged
	isUntilReached bool
}

type remoteWorker struct {
	address   string
	client    *transport.Client
	principal atomic.Pointer[pki.Principal] // set by the TLS handshake
	probed    probeReply
	share     []int
	snapshot  *snapshot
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

// NewCoordinator does no I/O.
func NewCoordinator(options Options) *Coordinator {
	c := &Coordinator{options: options, ordinals: slices.Repeat([]int{-1}, len(options.Recording.ListProcesses())), isSettled: make(chan struct{})}
	c.settle = sync.OnceFunc(func() { close(c.isSettled) })
	_, _ = rand.Read(c.id[:]) // never fails
	for _, address := range options.Addresses {
		c.workers = append(c.workers, newRemoteWorker(address, options.Identity))
	}
	return c
}

// GetProgress returns the number of accesses that have been entered. It may be called during Run.
func (c *Coordinator) GetProgress() (accessCount uint64) { return c.accessCount.Load() }

// Run replays once. The loss of a worker is an error that names it.
func (c *Coordinator) Run(ctx context.Context) (*replay.Result, error) {
	defer c.closeWorkers(ctx)
	if err := c.runWorkers(ctx); ctx.Err() != nil {
		return nil, fmt.Errorf("replay interrupted: %w", ctx.Err())
	} else if err != nil {
		return nil, err
	}
	return c.buildResult(c.options.Recording.ListProcesses())
}

func (c *Coordinator) buildResult(processes []event.Process) (*replay.Result, error) {
	if c.isUntilReached && c.divergence == nil && !c.isQuiescent() { // the other workers were stopped, and hold no process
		return &replay.Result{Status: replay.StatusStopped, Processes: c.listStatuses()}, nil
	}
	return replay.NewResult(processes, c.listStatuses(), c.divergence)
}

func (c *Coordinator) runWorkers(ctx context.Context) error {
	if len(c.options.Replay.Selected) == 0 {
		return nil
	}
	if err := c.chooseWorkers(ctx); err != nil {
		return err
	}
	c.merger = reportMerger{streams: make([]mergedStream, len(c.workers)), handle: c.handleRecord}
	// Every worker knows the job before any has a gate, and thus before any sends a counter.
	if err := c.forEachWorker(ctx, c.startWorker); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	planContext, stopPlan := context.WithCancelCause(groupContext)
	defer stopPlan(nil)
	group.Go(func() error { return c.forEachWorker(groupContext, c.pollWorker) })
	group.Go(func() error {
		if err := c.distributeGates(planContext); !errors.Is(context.Cause(planContext), errFinished) {
			return err
		}
		return nil
	})
	group.Go(func() error {
		select {
		case <-c.isSettled:
			stopPlan(errFinished)
			return c.forEachWorker(groupContext, c.finishWorker)
		case <-groupContext.Done():
			return nil
		}
	})
	return group.Wait()
}

func (c *Coordinator) forEachWorker(ctx context.Context, run func(ctx context.Context, ordinal int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for ordinal, remote := range c.workers {
		group.Go(func() error {
			if err := run(ctx, ordinal); err != nil {
				return fmt.Errorf("worker %s: %w", remote.address, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *Coordinator) startWorker(ctx context.Context, ordinal int) error {
	local := &c.options.Replay
	spec := jobSpec{
		Recording: c.options.RecordingID, Ordinal: ordinal, Selected: c.workers[ordinal].share, MessageInterval: c.messageInterval,
		RunsAhead: local.RunsAhead, ReportsEvents: local.Observe != nil, ReportsOutput: local.WriteOutput != nil,
	}
	for _, remote := range c.workers {
		spec.Addresses = append(spec.Addresses, remote.address)
	}
	if until := c.options.Until; until != nil && c.ordinals[until.Process] == ordinal {
		spec.Until = until
	}
	return callWorker(ctx, c.workers[ordinal].client, methodStart, c.id, &spec, nil)
}

func (c *Coordinator) finishWorker(ctx context.Context, ordinal int) error {
	return callWorker(ctx, c.workers[ordinal].client, methodFinish, c.id, nil, nil)
}

// closeWorkers stops the workers that can be reached at once. The leases of the others expire.
func (c *Coordinator) closeWorkers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_ = c.forEachWorker(ctx, func(ctx context.Context, ordinal int) error {
		if c.workers[ordinal].share != nil {
			_ = c.finishWorker(ctx, ordinal)
		}
		c.workers[ordinal].client.Close()
		return nil
	})
}

func (c *Coordinator) pollWorker(ctx context.Context, ordinal int) error {
	remote := c.workers[ordinal]
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.renewLease(ctx, remote)
	var accessCount uint64
	for request := (pollRequest{}); ; {
		var reply pollReply
		err := callWorker(ctx, remote.client, methodPoll, c.id, &request, &reply)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return errors.New("the connection was closed during the replay")
		} else if err != nil {
			return err
		}
		if reply.AccessCount > accessCount {
			c.accessCount.Add(reply.AccessCount - accessCount)
			accessCount = reply.AccessCount
		}
		c.mutex.Lock()
		err = c.merger.addContent(ordinal, reply.Content)
		request.IsFull = c.merger.isFull(ordinal)
		c.mutex.Unlock()
		if err != nil || reply.IsLast {
			return err
		}
	}
}

// renewLease keeps a job alive while pollWorker is blocked on its output, for example by a pager.
func (c *Coordinator) renewLease(ctx context.Context, remote *remoteWorker) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(leaseTimeout / 6):
			_ = callWorker(ctx, remote.client, methodPoll, c.id, &pollRequest{IsFull: true}, nil) // pollWorker meets any error too
		}
	}
}

func (c *Coordinator) handleRecord(ordinal int, merged *record) error {
	if merged.kind == recordSnapshot {
		return c.handleSnapshot(ordinal, merged.content)
	}
	process, local := int(merged.subject), &c.options.Replay
	switch isEvent := merged.kind < recordReceipt; {
	case process >= len(c.ordinals) || c.ordinals[process] != ordinal:
	case isEvent && local.Observe != nil:
		c.observed.Kind, c.observed.Access = event.KindEntry, merged.value
		if merged.kind == recordExit {
			c.observed.Kind = event.KindExit
		}
		return local.Observe(process, &c.observed)
	case merged.kind == recordStdout && local.WriteOutput != nil:
		return local.WriteOutput(process, descriptor.Stdout, merged.content)
	case merged.kind == recordStderr && local.WriteOutput != nil:
		return local.WriteOutput(process, descriptor.Stderr, merged.content)
	}
	return fmt.Errorf("unexpected report record of kind %d for process %d", merged.kind, process)
}

func (c *Coordinator) handleSnapshot(ordinal int, content []byte) error {
	var received snapshot
	if err := decodeValue(content, &received); err != nil {
		return err
	}
	share := c.workers[ordinal].share
	isValid := slices.EqualFunc(received.Statuses, share, func(status replay.ProcessStatus, process int) bool {
		return status.Process == process && status.Gate.Process >= 0 && int(status.Gate.Process) < len(c.ordinals)
	})
	if !isValid || received.Divergence != nil && !slices.Contains(share, received.Divergence.Process) {
		return errors.New("a snapshot names processes that the worker does not run")
	}
	c.workers[ordinal].snapshot, c.divergence = &received, cmp.Or(c.divergence, received.Divergence)
	if c.isUntilReached = c.isUntilReached || received.IsUntilReached; c.isUntilReached || received.Divergence != nil || c.isQuiescent() {
		c.settle()
	}
	return nil
}

// isQuiescent reports whether every waiting process is at a gate that the snapshots show as
// closed. They need not be simultaneous: the first process to advance after its snapshot
// would need another to have done so before.
func (c *Coordinator) isQuiescent() bool {
	if slices.ContainsFunc(c.workers, func(remote *remoteWorker) bool { return remote.snapshot == nil }) {
		return false
	}
	statuses, enteredCounts := c.listStatuses(), make([]uint64, len(c.ordinals))
	for _, status := range statuses {
		enteredCounts[status.Process] = status.EnteredCount
	}
	return !slices.ContainsFunc(statuses, func(status replay.ProcessStatus) bool {
		return status.State == replay.StateRunning || status.State == replay.StateWaiting && enteredCounts[status.Gate.Process] >= uint64(status.Gate.EnteredAccess)
	})
}

func (c *Coordinator) listStatuses() (statuses []replay.ProcessStatus) {
	for _, remote := range c.workers {
		if remote.snapshot != nil {
			statuses = append(statuses, remote.snapshot.Statuses...)
			continue
		}
		for _, process := range remote.share {
			statuses = append(statuses, replay.ProcessStatus{Process: process, WaitStatus: event.UnknownStatus})
		}
	}
	slices.SortFunc(statuses, func(first, second replay.ProcessStatus) int { return cmp.Compare(first.Process, second.Process) })
	return statuses
}
