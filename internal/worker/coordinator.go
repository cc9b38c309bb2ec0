package worker

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/descriptor"
	"reprise/internal/event"
	"reprise/internal/pki"
	"reprise/internal/replay"
	"reprise/internal/transport"
)

// Options configure a Coordinator.
type Options struct {
	// Replay supplies Log, StreamGates, RunsAhead, Observe and WriteOutput. The events that
	// Observe receives have only their Kind and Access.
	Replay    replay.Options
	Recording event.Hash
	Until     *Access
	Identity  *pki.Identity
	// Shares, as PlaceScripts returns them, go to the first Addresses.
	Shares    [][]int
	Addresses []string
}

// Coordinator runs one replay on workers.
type Coordinator struct {
	options  Options
	id       jobID
	workers  []*remoteWorker
	ordinals []int // the worker of each process, or -1

	// isSettled is closed when no process will advance, or one has diverged or is held.
	isSettled chan struct{}
	settle    func()

	mutex  sync.Mutex // guards merger, observed and each snapshot
	merger reportMerger
	// observed is reused, since an argument of Observe escapes.
	observed event.Event
}

type remoteWorker struct {
	address     string
	client      *transport.Client
	accessCount atomic.Uint64
	snapshot    *snapshot
}

// NewCoordinator does no I/O.
func NewCoordinator(options Options) *Coordinator {
	options.Addresses = options.Addresses[:len(options.Shares)]
	c := &Coordinator{options: options, ordinals: slices.Repeat([]int{-1}, len(options.Replay.Log.ListProcesses())), isSettled: make(chan struct{})}
	c.settle = sync.OnceFunc(func() { close(c.isSettled) })
	c.merger = reportMerger{streams: make([]mergedStream, len(options.Shares)), handle: c.handleRecord}
	_, _ = rand.Read(c.id[:]) // never fails
	for ordinal, address := range options.Addresses {
		c.workers = append(c.workers, &remoteWorker{address: address, client: transport.NewClient(address, protocolName, options.Identity.NewClientConfig(pki.RoleWorker, ""))})
		for _, process := range options.Shares[ordinal] {
			c.ordinals[process] = ordinal
		}
	}
	return c
}

// GetProgress returns the number of accesses that have been entered. It may be called during Run.
func (c *Coordinator) GetProgress() (accessCount uint64) {
	for _, remote := range c.workers {
		accessCount += remote.accessCount.Load()
	}
	return accessCount
}

// Run replays once. The loss of a worker is an error that names it.
func (c *Coordinator) Run(ctx context.Context) (*replay.Result, error) {
	defer c.closeWorkers(ctx)
	// Every worker knows the job before any has a gate, and thus before any sends a counter.
	if err := c.forEachWorker(ctx, c.startWorker); err != nil {
		return nil, err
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
	if err := group.Wait(); ctx.Err() != nil {
		return nil, fmt.Errorf("replay interrupted: %w", ctx.Err())
	} else if err != nil {
		return nil, err
	}
	return c.buildResult()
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
		Recording: c.options.Recording, Addresses: c.options.Addresses, Ordinal: ordinal, Selected: c.options.Shares[ordinal],
		RunsAhead: local.RunsAhead, ReportsEvents: local.Observe != nil, ReportsOutput: local.WriteOutput != nil,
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
		_ = c.finishWorker(ctx, ordinal)
		c.workers[ordinal].client.Close()
		return nil
	})
}

func (c *Coordinator) pollWorker(ctx context.Context, ordinal int) error {
	remote := c.workers[ordinal]
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.renewLease(ctx, remote)
	for request := (pollRequest{}); ; {
		var reply pollReply
		err := callWorker(ctx, remote.client, methodPoll, c.id, &request, &reply)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return errors.New("the connection was closed during the replay")
		} else if err != nil {
			return err
		}
		remote.accessCount.Store(max(remote.accessCount.Load(), reply.AccessCount))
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
	share := c.options.Shares[ordinal]
	isValid := slices.EqualFunc(received.Statuses, share, func(status replay.ProcessStatus, process int) bool {
		return status.Process == process && status.Gate.Process >= 0 && int(status.Gate.Process) < len(c.ordinals)
	})
	if !isValid || received.Divergence != nil && !slices.Contains(share, received.Divergence.Process) {
		return errors.New("a snapshot names processes that the worker does not run")
	}
	c.workers[ordinal].snapshot = &received
	isHeld := slices.ContainsFunc(received.Statuses, func(status replay.ProcessStatus) bool { return status.State == replay.StateHeld })
	if isHeld || received.Divergence != nil || c.isQuiescent() {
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
	for ordinal, remote := range c.workers {
		if remote.snapshot != nil {
			statuses = append(statuses, remote.snapshot.Statuses...)
			continue
		}
		for _, process := range c.options.Shares[ordinal] {
			statuses = append(statuses, replay.ProcessStatus{Process: process, WaitStatus: event.UnknownStatus})
		}
	}
	slices.SortFunc(statuses, func(first, second replay.ProcessStatus) int { return cmp.Compare(first.Process, second.Process) })
	return statuses
}

func (c *Coordinator) buildResult() (*replay.Result, error) {
	var divergence *replay.Divergence
	for _, remote := range c.workers {
		if remote.snapshot != nil {
			divergence = cmp.Or(divergence, remote.snapshot.Divergence)
		}
	}
	return replay.NewResult(c.options.Replay.Log.ListProcesses(), c.listStatuses(), divergence)
}
