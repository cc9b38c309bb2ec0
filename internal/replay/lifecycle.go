package replay

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
	"reprise/internal/replay/cpu"
	"reprise/internal/replay/sandbox"
	"reprise/internal/replay/shm"
)

// Indexes into the arguments of clone.
const (
	cloneFlags = iota
	cloneStack
	cloneParentID
	cloneChildID
	cloneThreadPointer
)

func (p *process) writeUint32(address uint64, value uint32) {
	p.channel.Send(shm.CommandWrite, binary.LittleEndian.AppendUint32(nil, value), address)
}

func (p *process) writeUint64(address, value uint64) {
	p.channel.Send(shm.CommandWrite, binary.LittleEndian.AppendUint64(nil, value), address)
}

// openChannel prepares the commands that every new process of the sandbox runs first.
func (p *process) openChannel(e *event.Event) (err error) {
	if p.channel, err = p.session.sandbox.Arena.Allocate(p.poller.doorbell); err != nil {
		return err
	}
	p.core, p.stopCount = cpu.NoCore, 0
	p.sendSystemCall(e, 0, unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, uint64(unix.SIGKILL))
	return nil
}

// closeChannel ends the sandbox's process, which has executed all earlier commands that have a reply.
func (p *process) closeChannel() bool {
	if p.channel == nil {
		return true
	}
	if !p.checks.isEmpty() || p.channel.GetUnsentSize() > 0 || p.isVforkChild && !p.hasLeftImage.Load() && !p.isSettled() {
		return false
	}
	if !p.isExitSent {
		p.isExitSent = true
		p.channel.SendSystemCall(unix.SYS_EXIT_GROUP)
		if p.channel.Flush(); p.channel.GetUnsentSize() > 0 {
			return false
		}
	}
	p.session.sandbox.Arena.Release(p.channel)
	p.channel, p.hostID, p.isExitSent, p.needsResume = nil, 0, false, false
	if !p.hasLeftImage.Swap(true) && p.isVforkChild {
		p.session.processes[p.summary.Parent].doorbell.Load().Ring()
	}
	return true
}

// forkChild runs when the Entry of the fork has been verified. A vfork child really
// shares its parent's memory, since both may depend on what the child writes.
func (p *process) forkChild(owner *thread, entry *event.Event) error {
	entry = new(*entry) // the checks that follow outlive its chunk
	child, arguments := p.children[entry.Access], owner.call.Arguments
	if p.channel == nil && !p.answer.IsSet() || child.state != StateNotStarted {
		return p.describeDamage(entry, "it cannot have created "+child.summary.Name)
	}
	if p.answer.IsSet() {
		p.forkAnsweredChild(child, entry)
		return nil
	}
	if err := child.openChannel(entry); err != nil {
		return err
	}
	child.table = p.table.Fork(child.index, child.summary.PID)
	child.memory = p.memory
	child.inheritGaps(p, entry)
	p.passSharedAddressSpace(child, entry)
	if p.editor != nil {
		child.editor, child.thread.masks = p.editor.Fork(child.summary.PID), owner.masks.copyForChild()
	}
	if stack := arguments[cloneStack]; stack != 0 {
		child.writeUint64(child.channel.GetFrameAddress()+uint64(unsafe.Offsetof(shm.Frame{}.StackPointer)), stack)
	}
	if arguments[cloneFlags]&unix.CLONE_CHILD_SETTID != 0 {
		child.writeUint32(arguments[cloneChildID], child.summary.PID)
	}
	child.finishCall(child.thread, 0, nil)

	flags := sandbox.ForkFlags
	if entry.Call == unix.SYS_VFORK || arguments[cloneFlags]&unix.CLONE_VFORK != 0 && arguments[cloneFlags]&unix.CLONE_VM != 0 {
		flags, p.vforkChildren[owner], child.isVforkChild = sandbox.VforkFlags, child, true
	}
	p.unpin() // the child would inherit the core
	p.switchTo(owner)
	p.channel.Send(shm.CommandClone, nil, flags, child.channel.GetAddress())
	p.checks.push(check{kind: checkSuccess, event: entry})
	p.isForking = false
	if arguments[cloneFlags]&unix.CLONE_PARENT_SETTID != 0 {
		p.writeUint32(arguments[cloneParentID], child.summary.PID)
	}
	child.activate(entry.Time)
	return nil
}

// isForkComplete reports whether the Exit of a fork may be fed.
func (p *process) isForkComplete(owner *thread, exit *event.Event) bool {
	if child := p.vforkChildren[owner]; child != nil {
		if !p.isSettled() {
			return false
		}
		if !child.hasLeftImage.Load() {
			p.isAwaitingVfork = true
			p.state, p.gates.closed = StateWaiting, plan.Gate{Access: uint32(exit.Access), Phase: causal.PhaseExit, Process: int32(child.index), EnteredAccess: uint32(child.counter.enteredCount.Load() + 1)}
			p.advanceOutputTime(exit.Time)
			p.session.timeOrder.advanceProcess(p, exit.Time)
			return false
		}
		if delete(p.vforkChildren, owner); child.hasAbandonedVfork {
			p.passGap(event.Gap{Kind: event.GapUnsupportedCall, EventIndex: exit.Index, FirstAccess: exit.Access,
				Detail: child.summary.Name + " reached a gap while it ran in its memory"})
		}
	}
	return true
}

// feedExec replaces the sandbox's process by an empty one, which the loader's events then fill.
func (p *process) feedExec(owner *thread, exit *event.Event) (isFed bool, err error) {
	if !p.closeChannel() {
		return false, nil
	}
	if err := p.openChannel(exit); err != nil {
		return false, err
	}
	p.checks.push(check{kind: checkRecorded, thread: owner, event: exit})
	p.resetThreads()
	p.thread.masks = owner.masks
	p.isLoading, p.memory, p.passedGaps = true, addressSpace{}, nil
	started := p.channel
	p.session.prefetchers.Go(func() { // the commands wait in the channel
		if err := p.session.sandbox.StartProcess(started); err != nil {
			p.session.recordFailure(err)
		}
	})
	return true, nil
}

// feedEnd does not resume the script: it made no further call, and a signal may have ended it anywhere.
func (p *process) feedEnd(end *event.Event) (isFed bool, err error) {
	if !p.closeChannel() || !p.isSettled() {
		return false, nil
	}
	for _, gap := range p.summary.Gaps {
		// feedEvent has met the events of these two kinds.
		if gap.Kind != event.GapConcurrentThreads && gap.Kind != event.GapUnsupportedCall && gap.EventIndex >= p.firstIndex &&
			!p.answer.IsSet() {
			return p.haltAtGap(gap), nil
		}
	}
	p.state, p.waitStatus, p.commits.events = StateEnded, p.summary.WaitStatus, nil
	p.session.liveCount.Add(-1)
	if p.waitStatus == event.UnknownStatus {
		p.waitStatus = end.Result
	}
	if p.events.releaseEvents(); p.summary.Parent == event.NoParent {
		p.session.startScripts(1)
	}
	defer p.session.timeOrder.removeProcess(p)
	return true, p.output.removeProcess(p)
}
