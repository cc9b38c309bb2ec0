package worker

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// attempt is a replay on a fixed set of workers.
type attempt struct {
	options         Options
	id              jobID
	workers         []*assignedWorker
	ordinals        []int // the worker of each process, or -1
	messageInterval time.Duration
	accessCount     *atomic.Uint64

	// isSettled is closed when no process will advance, one has diverged, or Options.Until is reached.
	isSettled chan struct{}
	settle    func()

	mutex        sync.Mutex // guards the fields below and each snapshot
	merger       reportMerger
	committer    *epochCommitter // nil unless the scripts run ahead
	hasCommitted sync.Cond
	sorter       *traceSorter // nil unless the gates leave out the order of the times
	// observed is reused, since an argument of Observe escapes.
	observed       event.Event
	divergence     *replay.Divergence // the first that was merged
	isUntilReached bool
	blocked        []int // as pollRequest.Blocked
	output         *replay.OutputQueue
	startRound     int64
}

type assignedWorker struct {
	*remoteWorker
	share    []int
	snapshot *snapshot
}

func (c *Coordinator) newAttempt(local replay.Options) *attempt {
	processes := c.options.Recording.ListProcesses()
	a := &attempt{options: c.options, ordinals: slices.Repeat([]int{-1}, len(processes)), accessCount: &c.accessCount, isSettled: make(chan struct{})}
	// On several workers with gates, the order of the times would cost a network delay for each access of a trace.
	isDistributedTrace := len(c.options.Addresses) > 1 && c.options.UsesAllWorkers && !local.RunsAhead && c.options.Until == nil
	if planned := local; local.OrdersAccesses() && !isDistributedTrace {
		local.StreamGates = func(ctx context.Context, deliver func([]plan.GateUpdate) error) error {
			return replay.StreamTimeGates(ctx, &planned, c.options.Until, deliver)
		}
	} else if local.OrdersAccesses() && local.Observe != nil {
		a.sorter = newTraceSorter(&planned, len(processes), &a.mutex)
	}
	a.options.Replay, a.settle, a.hasCommitted.L = local, sync.OnceFunc(func() { close(a.isSettled) }), &a.mutex
	_, _ = rand.Read(a.id[:]) // never fails
	shares, messageInterval := c.divideScripts()
	for ordinal, share := range shares {
		a.workers = append(a.workers, &assignedWorker{remoteWorker: c.workers[ordinal], share: share})
		for _, process := range share {
			a.ordinals[process] = ordinal
		}
	}
	a.messageInterval, a.merger = messageInterval, reportMerger{streams: make([]mergedStream, len(shares)), handle: a.handleRecord}
	if a.output = (&replay.OutputQueue{WriteOutput: local.WriteOutput}); local.RunsAhead {
		a.committer = newEpochCommitter(&a.options.Replay, processes)
		a.output = &a.committer.output
	}
	a.output.SetOrder(&local)
	c.accessCount.Store(0)
	return a
}

func (a *attempt) run(ctx context.Context) (*replay.Result, error) {
	err := a.runWorkersAndSorter(ctx)
	if err != nil {
		a.stopWorkers(ctx)
	} else if a.committer != nil {
		err = a.committer.flushOutput()
	} else {
		err = a.output.FlushOutput()
	}
	if err != nil {
		return nil, err
	}
	return a.buildResult(a.options.Recording.ListProcesses())
}

func (a *attempt) buildResult(processes []event.Process) (*replay.Result, error) {
	statuses := a.listStatuses()
	if a.committer != nil {
		for index := range statuses {
			statuses[index] = a.committer.getStatus(statuses[index])
		}
	}
	if a.isUntilReached && a.divergence == nil && a.committer == nil && (a.options.Replay.OrdersAccesses() || !a.isQuiescent() || a.requestScripts()) {
		return replay.NewStoppedResult(processes, statuses), nil // the other workers were stopped, and hold no process
	}
	return replay.NewResult(processes, statuses, a.divergence)
}

func (a *attempt) runWorkersAndSorter(ctx context.Context) error {
	if a.sorter == nil {
		return a.runWorkers(ctx)
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return a.sorter.writeEvents(groupContext) })
	group.Go(func() error {
		err := a.runWorkers(groupContext)
		a.sorter.closeInput(err != nil)
		return err
	})
	return group.Wait()
}

func (a *attempt) runWorkers(ctx context.Context) error {
	// Every worker knows the job before any has a gate, and thus before any sends a counter.
	if err := runForEach(ctx, len(a.workers), a.startWorker); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	planContext, stopPlan := context.WithCancelCause(groupContext)
	defer stopPlan(nil)
	group.Go(func() error { return runForEach(groupContext, len(a.workers), a.pollWorker) })
	group.Go(func() error {
		followPlan := a.distributeGates
		if a.committer != nil {
			followPlan = a.commitEpochs
		}
		if err := followPlan(planContext); !errors.Is(context.Cause(planContext), errFinished) || err != nil && !errors.Is(err, context.Canceled) && a.committer != nil {
			return err
		}
		return nil
	})
	group.Go(func() error {
		select {
		case <-a.isSettled:
			stopPlan(errFinished)
			return runForEach(groupContext, len(a.workers), a.finishWorker)
		case <-groupContext.Done():
			return nil
		}
	})
	return group.Wait()
}

func (a *attempt) startWorker(ctx context.Context, ordinal int) error {
	local := &a.options.Replay
	spec := jobSpec{
		Recording: a.options.RecordingID, Ordinal: ordinal, Selected: a.workers[ordinal].share, MessageInterval: a.messageInterval,
		RunsAhead: local.RunsAhead, ReportsEvents: local.Observe != nil, ReportsOutput: local.WriteOutput != nil, ReportsNotices: true, ReportsOpenWrites: true, SendsStartRounds: true,
		TerminatesLines: local.TerminatesLines, ReportsOutputTimes: local.SortsOutput(), AnswersGaps: local.AnswersGaps,
	}
	for _, remote := range a.workers {
		spec.Addresses = append(spec.Addresses, remote.address)
	}
	if until := a.options.Until; until != nil && a.ordinals[until.Process] == ordinal {
		spec.Until = &replay.Until{Process: until.Process, Access: until.Access, HasNoExit: until.HasNoExit}
	}
	return a.workers[ordinal].call(ctx, methodStart, a.id, &spec, nil)
}

func (a *attempt) finishWorker(ctx context.Context, ordinal int) error {
	return a.workers[ordinal].call(ctx, methodFinish, a.id, nil, nil)
}

// stopWorkers stops the workers that can be reached at once. The leases of the others expire.
func (a *attempt) stopWorkers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_ = runForEach(ctx, len(a.workers), func(ctx context.Context, ordinal int) error {
		_ = a.finishWorker(ctx, ordinal)
		return nil
	})
}

func (a *attempt) pollWorker(ctx context.Context, ordinal int) error {
	remote := a.workers[ordinal]
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go remote.renewLease(ctx, a.id)
	var accessCount uint64
	for request := (pollRequest{}); ; {
		var reply pollReply
		err := remote.call(ctx, methodPoll, a.id, &request, &reply)
		if err != nil {
			return err
		}
		if reply.AccessCount > accessCount && a.committer == nil {
			a.accessCount.Add(reply.AccessCount - accessCount)
			accessCount = reply.AccessCount
		}
		if request, err = a.addReport(ordinal, reply.Content); err != nil || reply.IsLast {
			return err
		}
	}
}

// addReport returns the next request to the worker.
func (a *attempt) addReport(ordinal int, content []byte) (request pollRequest, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.merger.addContent(ordinal, content); err != nil {
		return pollRequest{}, err
	}
	if a.committer == nil {
		return pollRequest{IsFull: a.merger.isFull(ordinal), StartRound: a.startRound, Blocked: a.blocked}, a.output.WriteSorted()
	}
	if err = a.commitReports(); err == nil {
		err = a.output.WriteSorted()
	}
	return pollRequest{Paused: a.committer.listPaused(a.workers[ordinal].share)}, err
}

func (a *attempt) handleRecord(ordinal int, merged *record) error {
	if merged.kind == recordSnapshot {
		return a.handleSnapshot(ordinal, merged.content)
	}
	process, local := int(merged.subject), &a.options.Replay
	switch isEvent := merged.kind < recordReceipt; {
	case process >= len(a.ordinals) || a.ordinals[process] != ordinal || merged.kind == recordHeldOutput && local.WriteOutput == nil:
	case merged.kind == recordWriteNotice:
		return a.addNotice(process, merged.content)
	case merged.kind == recordOpenWrite:
		return a.addOpenWrite(process, merged.content)
	case merged.kind == recordOutputTime:
		return a.addOutputTime(process, merged.content)
	case a.committer != nil:
		return a.committer.addRecord(merged)
	case isEvent && a.sorter != nil:
		phase := causal.PhaseEntry
		if merged.kind == recordExit {
			phase = causal.PhaseExit
		}
		a.sorter.addEvent(process, getEventKey(merged.value, phase))
		return nil
	case isEvent && local.Observe != nil:
		a.observed.Kind, a.observed.Access = event.KindEntry, merged.value
		if merged.kind == recordExit {
			a.observed.Kind = event.KindExit
		}
		return local.Observe(process, &a.observed)
	case merged.kind == recordStdout && local.WriteOutput != nil:
		return a.output.AddOutput(process, descriptor.Stdout, merged.content)
	case merged.kind == recordStderr && local.WriteOutput != nil:
		return a.output.AddOutput(process, descriptor.Stderr, merged.content)
	}
	return fmt.Errorf("unexpected report record of kind %d for process %d", merged.kind, process)
}

func (a *attempt) addNotice(process int, content []byte) error {
	var notice replay.WriteNotice
	if _, err := binary.Decode(content, binary.LittleEndian, &notice); err != nil {
		return fmt.Errorf("decode a write notice of process %d: %w", process, err)
	}
	if a.committer != nil {
		a.committer.addNotice(process, notice)
	} else {
		a.output.AddNotice(notice)
	}
	return nil
}

func (a *attempt) addOpenWrite(process int, content []byte) error {
	var notice replay.OpenWriteNotice
	if _, err := binary.Decode(content, binary.LittleEndian, &notice); err != nil {
		return fmt.Errorf("decode an open write of process %d: %w", process, err)
	}
	if a.committer == nil {
		return a.output.AddOpenWrite(notice)
	}
	a.committer.addOpenWrite(process, notice)
	return nil
}

func (a *attempt) addOutputTime(script int, content []byte) error {
	if len(content) != 8 || !a.options.Replay.SortsOutput() || a.options.Recording.ListProcesses()[script].Parent != event.NoParent {
		return fmt.Errorf("unexpected output time of %d bytes for process %d", len(content), script)
	}
	heldCount := 0
	if a.committer != nil {
		heldCount = len(a.committer.processes[script].outputs)
	}
	a.output.AddOutputTime(script, int64(binary.LittleEndian.Uint64(content)), heldCount)
	return nil
}

func (a *attempt) handleSnapshot(ordinal int, content []byte) error {
	var received snapshot
	if err := decodeValue(content, &received); err != nil {
		return err
	}
	share := a.workers[ordinal].share
	isValid := slices.EqualFunc(received.Statuses, share, func(status replay.ProcessStatus, process int) bool {
		return status.Process == process && status.Gate.Process >= 0 && int(status.Gate.Process) < len(a.ordinals)
	})
	if !isValid || received.Divergence != nil && !slices.Contains(share, received.Divergence.Process) {
		return errors.New("a snapshot names processes that the worker does not run")
	}
	if a.workers[ordinal].snapshot = &received; a.committer != nil {
		return nil
	}
	a.divergence = cmp.Or(a.divergence, received.Divergence)
	if a.isUntilReached = a.isUntilReached || received.IsUntilReached; a.isUntilReached || received.Divergence != nil || a.isQuiescent() && !a.requestScripts() {
		a.settle()
	}
	return nil
}

// requestScripts reports whether a script has not started. It then begins a start round, unless one is in progress.
func (a *attempt) requestScripts() (hasUnstarted bool) {
	processes := a.options.Recording.ListProcesses()
	for _, remote := range a.workers {
		if slices.ContainsFunc(remote.snapshot.Statuses, func(status replay.ProcessStatus) bool {
			return status.State == replay.StateNotStarted && processes[status.Process].Parent == event.NoParent
		}) {
			if hasUnstarted = true; remote.snapshot.StartRound < a.startRound {
				return true
			}
		}
	}
	if hasUnstarted {
		a.startRound, a.blocked = a.startRound+1, replay.ListBlockedByGaps(processes, a.listStatuses())
	}
	return hasUnstarted
}

// areWorkersIdle reports whether each has sent a snapshot. A worker without gates sends one only at its end.
func (a *attempt) areWorkersIdle() bool {
	return !slices.ContainsFunc(a.workers, func(remote *assignedWorker) bool { return remote.snapshot == nil })
}

// isQuiescent reports whether every waiting process is at a gate that the snapshots show as
// closed. They need not be simultaneous: the first process to advance after its snapshot
// would need another to have done so before.
func (a *attempt) isQuiescent() bool {
	if !a.areWorkersIdle() {
		return false
	}
	statuses, enteredCounts := a.listStatuses(), make([]uint64, len(a.ordinals))
	for _, status := range statuses {
		enteredCounts[status.Process] = status.EnteredCount
	}
	return !slices.ContainsFunc(statuses, func(status replay.ProcessStatus) bool {
		return status.State == replay.StateRunning || status.State == replay.StateWaiting && enteredCounts[status.Gate.Process] >= uint64(status.Gate.EnteredAccess)
	})
}

func (a *attempt) listStatuses() (statuses []replay.ProcessStatus) {
	for _, remote := range a.workers {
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
