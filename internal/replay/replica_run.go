package replay

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// ReplicaControl directs one run of a replica.
type ReplicaControl struct {
	// ShouldFeed is asked once before each event, and ends the run if it returns false. It may write the replica's memory,
	// which takes effect before the script runs on. It is ahead of the script by any number of events.
	ShouldFeed func(e *event.Event) bool
	// ServeHook, if set, is called while the replica waits on ReplicaSet.HookDoorbell. It may read the replica's memory.
	ServeHook func() error
}

// noChild is the index of no process.
const noChild = -1

var errUnreachedFork = errors.New("does not reach the fork")

// IsCausedByGap reports whether a gap of a replica or of its ancestors explains err.
func IsCausedByGap(err error) bool {
	divergence, isDivergence := errors.AsType[*Divergence](err)
	return isDivergence && divergence.Gap != nil || errors.Is(err, errUnreachedFork) || errors.Is(err, errAtGap)
}

// Run feeds events until control refuses one or the process ends.
func (r *Replica) Run(ctx context.Context, control ReplicaControl) error {
	_, err := r.runEvents(ctx, control, noChild)
	return err
}

// RunToChild runs up to the fork of a child, and returns a replica of that, before its first event.
func (r *Replica) RunToChild(ctx context.Context, control ReplicaControl, childIndex int) (*Replica, error) {
	child, err := r.runEvents(ctx, control, childIndex)
	if child == nil && err == nil {
		childName := r.set.original.processes[childIndex].summary.Name
		err = fmt.Errorf("%s %w of %s", r.process.summary.Name, errUnreachedFork, childName)
	}
	return child, err
}

func (r *Replica) runEvents(ctx context.Context, control ReplicaControl, childIndex int) (*Replica, error) {
	p := r.process
	for !r.GetStatus().HasEnded {
		e, err := r.awaitEvent(ctx, control)
		if err != nil {
			return nil, err
		}
		if !control.ShouldFeed(e) {
			break
		}
		child := r.prepareChild(e, childIndex)
		if err := r.feedEvent(ctx, control, e); err != nil {
			return nil, err
		}
		if child != nil || p.checks.getLength() >= maxQueuedChecks || p.channel != nil && p.channel.GetUnsentSize() > shm.RingSize {
			err = r.settle(ctx, control)
		}
		if child != nil && err == nil {
			clear(p.children)
			clear(p.vforkChildren)
			if child.process.index == childIndex {
				child.process.isVforkChild = false
				return child, child.settle(ctx, control)
			}
			err = child.finishVfork(ctx, control)
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, r.settle(ctx, control)
}

// prepareChild returns the replica that the fork e will start, or nil. Only the child
// childIndex is created, and those whose creation changes the parent's memory.
func (r *Replica) prepareChild(e *event.Event, childIndex int) *Replica {
	if e.Kind != event.KindEntry || !e.Call.IsFork() {
		return nil
	}
	original := r.set.original.processes[r.process.index].children[e.Access]
	changesParent := e.Call == unix.SYS_VFORK || e.Arguments[cloneFlags]&(unix.CLONE_VFORK|unix.CLONE_PARENT_SETTID) != 0
	if original == nil || original.index != childIndex && !changesParent {
		return nil
	}
	child := r.set.newReplica(original.index)
	r.process.children[e.Access] = child.process
	return child
}

// finishVfork runs a new child for as long as it shares the memory of its parent, and closes it.
func (r *Replica) finishVfork(ctx context.Context, control ReplicaControl) error {
	defer r.Close()
	control.ShouldFeed = func(e *event.Event) bool { return r.process.isVforkChild && !isExecExit(e) }
	return r.Run(ctx, control)
}

func (r *Replica) awaitEvent(ctx context.Context, control ReplicaControl) (*event.Event, error) {
	p := r.process
	if len(p.batch) > 0 {
		return &p.batch[0], nil
	}
	if p.events.blocks == nil {
		p.startPrefetcher(r.nextIndex)
	}
	next, err := p.peekEvent()
	if next != nil || err != nil {
		return next, err
	}
	waitErr := r.waitUntil(ctx, control, func() bool {
		next, err = p.peekEvent()
		return next != nil || err != nil
	})
	return next, errors.Join(err, waitErr)
}

func (r *Replica) feedEvent(ctx context.Context, control ReplicaControl, e *event.Event) error {
	p, nextIndex := r.process, e.Index+1
	if r.interrupted != nil {
		e, r.interrupted = r.interrupted, nil
	}
	if p.needsResume {
		r.lastThread = p.thread.number
	}
	if p.thread.isCountingSteps && p.needsResume { // a trap has interrupted the count
		p.resume()
	}
	for p.state = StateRunning; p.state != StateAtGap; {
		isFed, err := p.feedEvent(e)
		if isFed {
			p.batch, r.nextIndex = p.batch[1:], nextIndex
		} else if err == nil {
			err = r.settle(ctx, control)
		}
		if isFed || err != nil {
			return err
		}
	}
	return nil
}

// settle waits until every event that was fed has been verified.
func (r *Replica) settle(ctx context.Context, control ReplicaControl) error {
	p := r.process
	return r.waitUntil(ctx, control, func() bool { return p.checks.isEmpty() && (p.channel == nil || p.channel.GetUnsentSize() == 0) })
}

// waitUntil does the work of a poller, except feeding.
func (r *Replica) waitUntil(ctx context.Context, control ReplicaControl, isDone func() bool) error {
	p, doorbell := r.process, r.set.WorkerDoorbell
	defer doorbell.Disarm()
	for ctx.Err() == nil {
		doorbell.Arm(shm.WakeOnBlock)
		hasEnded := p.channel != nil && p.channel.HasEnded()
		if p.channel != nil {
			p.channel.Flush()
		}
		hasProgress, err := p.verifyAvailable()
		switch {
		case err != nil || isDone():
			return err
		case hasProgress:
		case hasEnded:
			return fmt.Errorf("the copy of %s crashed", p.summary.Name)
		case p.session.hasFailed.Load():
			return p.session.getFailure()
		case r.set.HookDoorbell.IsArmed() && control.ServeHook != nil:
			if err := control.ServeHook(); err != nil {
				return err
			}
			r.set.HookDoorbell.Ring()
		default:
			doorbell.Wait(watchdogInterval)
		}
	}
	return ctx.Err()
}

// RunToTrap runs the current thread until a hook makes the system call TrapCall, which must precede the next event.
func (r *Replica) RunToTrap(ctx context.Context, control ReplicaControl) (err error) {
	e := r.interrupted
	if e == nil {
		e, err = r.awaitEvent(ctx, control)
	}
	p, owner := r.process, r.process.thread
	for isFed := !p.needsResume; !isFed && err == nil && !isTrap(&owner.call); {
		isFed = e.Call != event.CallPreempt
		if isFed || owner.isCountingSteps && p.needsResume {
			p.resume()
		} else {
			isFed, err = p.feedPreemption(owner, e)
		}
		err = errors.Join(err, r.settle(ctx, control))
	}
	if err != nil {
		return err
	}
	if !isTrap(&owner.call) {
		return fmt.Errorf("%s does not repeat its instructions before event %d (%v)", p.summary.Name, e.Index, e.Call)
	}
	owner.call.Arguments[0], owner.search, r.interrupted = 0, nil, new(e.Clone())
	if e.Call == event.CallPreempt && !owner.isCountingSteps { // what remains is a search that starts here
		r.interrupted.Result, r.interrupted.Buffers = 0, r.interrupted.Buffers.Append(event.RoleEarlyPreemption, nil)
	}
	p.finishCall(owner, 0, nil)
	return nil
}
