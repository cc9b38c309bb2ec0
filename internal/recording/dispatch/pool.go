package dispatch

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/task"
)

const (
	// A task is repeated once it has taken hedgeFactor times as long as the recent ones of its kind, within these bounds.
	hedgeFactor, minHedgeDelay, maxHedgeDelay = 4, time.Second, 5 * time.Second
	// initialDuration is assumed for a new kind. The first tasks are large, and each starts a child process.
	initialDuration = 750 * time.Millisecond
	// With minRemoteFactor times its own cores on other machines, the follower leaves first attempts to those.
	minRemoteFactor = 2
	// maxRemoteAttemptCount machines get a task before the follower runs it itself.
	maxRemoteAttemptCount = 2
	// A machine that fails or is overtaken gets no task for minSuspension, or for twice as long as the last time.
	minSuspension, maxSuspension = 5 * time.Second, 80 * time.Second
	refreshInterval              = 3 * time.Second
)

// Options configures a Pool.
type Options struct {
	// Identity is that of a store.
	Identity  *pki.Identity
	IsRevoked RevocationCheck
	// ListMachines returns the machines other than that of the Pool.
	ListMachines func(ctx context.Context) []Machine
	// LocalCoreCount tasks may run in the calling process at a time.
	LocalCoreCount int
	Logger         *slog.Logger
}

// Counts are the tasks that have had a result, by where they had it, and the further attempts that they took.
type Counts struct{ Local, Remote, Repeated int }

// Pool is the task.Runner of a follower. It prefers other machines, since the follower has work that it cannot divide.
type Pool struct {
	options Options

	mutex    sync.Mutex
	machines []*machineState
	local    *machineState
	// changed is closed and replaced when a slot may have become free.
	changed chan struct{}
	// durations has a moving average for each kind.
	durations map[task.Kind]time.Duration
	counts    Counts
}

// NewPool returns a Pool that uses other machines while WatchMachines runs.
func NewPool(options Options) *Pool {
	return &Pool{
		options: options, local: &machineState{slotCount: max(options.LocalCoreCount, 1)},
		changed: make(chan struct{}), durations: map[task.Kind]time.Duration{},
	}
}

// WatchMachines connects to the machines that are new or whose suspension is over, until ctx ends.
func (p *Pool) WatchMachines(ctx context.Context) {
	var probes sync.WaitGroup
	for err := error(nil); err == nil; err = retry.SleepFor(ctx, refreshInterval) {
		for _, machine := range p.updateMachines(p.options.ListMachines(ctx)) {
			probes.Go(func() { p.probeMachine(ctx, machine) })
		}
	}
	probes.Wait()
	p.updateMachines(nil)
}

// updateMachines returns those that are to be probed.
func (p *Pool) updateMachines(listed []Machine) (due []*machineState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.machines = slices.DeleteFunc(p.machines, func(known *machineState) bool {
		isGone := !slices.Contains(listed, known.Machine)
		if isGone {
			known.disconnect()
		}
		return isGone
	})
	for _, machine := range listed {
		if !slices.ContainsFunc(p.machines, func(known *machineState) bool { return known.Machine == machine }) {
			p.machines = append(p.machines, &machineState{Machine: machine})
		}
	}
	for _, machine := range p.machines {
		if machine.slotCount == 0 && !machine.isProbing && time.Now().After(machine.probeTime) {
			machine.isProbing, due = true, append(due, machine)
		}
	}
	p.notifyLocked()
	return due
}

func (m *machineState) disconnect() {
	for _, idle := range m.idle {
		idle.abort()
	}
	m.slotCount, m.idle = 0, nil
}

func (p *Pool) notifyLocked() {
	close(p.changed)
	p.changed = make(chan struct{})
}

func (p *Pool) probeMachine(ctx context.Context, machine *machineState) {
	opened, err := p.dialMachine(ctx, machine.Machine)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if machine.isProbing = false; err == nil {
		opened.abort()
		machine.slotCount = opened.slotCount
		p.notifyLocked()
	} else if ctx.Err() == nil {
		p.suspendLocked(machine, err)
	}
}

func (p *Pool) suspendLocked(machine *machineState, reason error) {
	if time.Now().Before(machine.probeTime) {
		return // for another of its tasks
	}
	if machine.suspension < maxSuspension {
		p.options.Logger.Info("a machine gets no tasks for a while", "address", machine.Address, "reason", reason)
	}
	machine.suspension = min(max(2*machine.suspension, minSuspension), maxSuspension)
	machine.probeTime = time.Now().Add(machine.suspension)
	machine.disconnect()
	p.notifyLocked()
}

// CountRemoteCores implements task.Runner.
func (p *Pool) CountRemoteCores() (count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, machine := range p.machines {
		count += machine.slotCount
	}
	return count
}

// LogValue implements slog.LogValuer.
func (p *Pool) LogValue() slog.Value {
	counts := p.GetCounts()
	return slog.GroupValue(slog.Int("remote_core_count", p.CountRemoteCores()), slog.Int("local_count", counts.Local),
		slog.Int("remote_count", counts.Remote), slog.Int("repeated_count", counts.Repeated))
}

// GetCounts returns the counts since the start.
func (p *Pool) GetCounts() Counts {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.counts
}

// takeSlot returns the machine with the least load that is not in used, or else nil and a channel on which to wait.
// A repetition prefers the follower, since whatever has delayed one machine may delay the next.
func (p *Pool) takeSlot(used []*machineState, isLocalOnly bool) (chosen *machineState, changed <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	remoteCount := 0
	for _, machine := range p.machines {
		remoteCount += machine.slotCount
		isFree := !isLocalOnly && machine.runningCount < machine.slotCount && !slices.Contains(used, machine)
		if isFree && (chosen == nil || machine.runningCount*chosen.slotCount < chosen.runningCount*machine.slotCount) {
			chosen = machine
		}
	}
	isLocalUseful := chosen == nil && remoteCount < minRemoteFactor*p.local.slotCount
	if (isLocalUseful || len(used) > 0) && p.local.runningCount < p.local.slotCount {
		chosen = p.local
	}
	if chosen == nil {
		return nil, p.changed
	}
	if chosen.runningCount++; len(used) > 0 {
		p.counts.Repeated++
	}
	return chosen, nil
}

func (p *Pool) getHedgeDelay(kind task.Kind) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return min(max(hedgeFactor*cmp.Or(p.durations[kind], initialDuration), minHedgeDelay), maxHedgeDelay)
}

// outcome is the end of one attempt.
type outcome struct {
	machine  *machineState
	result   []byte
	err      error
	duration time.Duration
}

// RunTask implements task.Runner.
func (p *Pool) RunTask(ctx context.Context, sent *task.Task) ([]byte, error) {
	var attempts sync.WaitGroup
	defer attempts.Wait() // a local one reads sent.Log
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	getPayload := sync.OnceValues(func() ([]byte, error) { return encodeRequest(ctx, sent) })
	outcomes := make(chan outcome, maxRemoteAttemptCount+1)
	var used []*machineState
	var hedge <-chan time.Time
	for isDue, hasFailed := true, false; ; {
		var changed <-chan struct{}
		if isDue && !slices.Contains(used, p.local) {
			var machine *machineState
			if machine, changed = p.takeSlot(used, hasFailed || len(used) == maxRemoteAttemptCount); machine != nil {
				used, isDue, hedge = append(used, machine), false, time.After(p.getHedgeDelay(sent.Kind))
				attempts.Go(func() { outcomes <- p.runAttempt(ctx, machine, sent, getPayload) })
			}
		}
		select {
		case <-changed:
		case <-hedge:
			isDue = true
		case <-ctx.Done():
			return nil, ctx.Err()
		case next := <-outcomes:
			if next.err == nil || next.machine == p.local {
				p.noteResult(sent.Kind, next, used[:slices.Index(used, next.machine)], hasFailed)
				return next.result, next.err
			}
			_, isOfHandler := errors.AsType[handlerError](next.err)
			isDue, hasFailed = true, hasFailed || isOfHandler
		}
	}
}

// noteResult suspends the machines that got the task earlier, unless it has failed on one of them.
func (p *Pool) noteResult(kind task.Kind, winner outcome, earlier []*machineState, hasFailed bool) {
	const averagedCount = 8
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if winner.machine == p.local {
		p.counts.Local++
	} else if p.counts.Remote++; time.Since(winner.machine.probeTime) > maxSuspension {
		winner.machine.suspension = 0
	}
	average := cmp.Or(p.durations[kind], initialDuration)
	p.durations[kind] = average + (winner.duration-average)/averagedCount
	for _, machine := range earlier {
		if winner.err == nil && !hasFailed {
			p.suspendLocked(machine, errors.New("another machine has finished its task first"))
		}
	}
}

// runAttempt releases the slot that takeSlot has returned.
func (p *Pool) runAttempt(
	ctx context.Context, machine *machineState, sent *task.Task, getPayload func() ([]byte, error),
) outcome {
	ended, startTime := outcome{machine: machine}, time.Now()
	if machine == p.local {
		ended.result, ended.err = task.RunLocally(ctx, sent)
	} else if payload, err := getPayload(); err != nil {
		ended.err = handlerError(err.Error())
	} else {
		ended.result, ended.err = p.callMachine(ctx, machine, payload)
	}
	ended.duration = time.Since(startTime)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	machine.runningCount--
	p.notifyLocked()
	return ended
}

func (p *Pool) takeConnection(machine *machineState) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(machine.idle) > 0 {
		idle := machine.idle[len(machine.idle)-1]
		if machine.idle = machine.idle[:len(machine.idle)-1]; time.Since(idle.useTime) < idleTimeout/2 {
			return idle
		}
		idle.abort()
	}
	return nil
}

func (p *Pool) callMachine(ctx context.Context, machine *machineState, payload []byte) (result []byte, err error) {
	opened := p.takeConnection(machine)
	if opened == nil {
		opened, err = p.dialMachine(ctx, machine.Machine)
	}
	if err == nil {
		result, err = opened.callTask(ctx, p.options.IsRevoked, payload)
	}
	_, isOfHandler := errors.AsType[handlerError](err)
	isHealthy := err == nil || isOfHandler
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isHealthy && ctx.Err() == nil && machine.slotCount > 0 {
		opened.useTime, machine.idle = time.Now(), append(machine.idle, opened)
	} else if opened != nil {
		opened.abort()
	}
	if isOfHandler {
		p.options.Logger.Debug("a task has failed on another machine", "address", machine.Address, "error", err)
	} else if !isHealthy && ctx.Err() == nil {
		p.suspendLocked(machine, err)
	}
	return result, err
}
