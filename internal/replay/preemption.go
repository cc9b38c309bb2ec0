package replay

import (
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/edit"
	"reprise/internal/replay/shm"
)

// A preemption after a step has no count. From that step the thread runs for a fraction of the CPU time
// after which it was preempted, or to its next step or call, and then a preemptionSearch follows. If that
// fails, replay is still exact unless other threads touched what it was computing, and otherwise halts.
const preemptionDelay = 20 * time.Millisecond

// earlyPreemptionDelay is less than the thread ran before an event.RoleEarlyPreemption. It is real time, since timers of CPU time expire only at a tick.
const earlyPreemptionDelay = 500 * time.Microsecond

// feedPreemption runs the owner to the point at which it was preempted, or to its next call
// if that comes first. It reports whether it consumed e.
func (p *process) feedPreemption(owner *thread, e *event.Event) (isFed bool, err error) {
	stepCount, isAtStep := uint64(e.Result), e.Arguments[0] != 0
	if p.needsResume && stepCount > 0 && owner.search == nil {
		p.runToStep(stepCount, isAtStep)
		owner.isCountingSteps = true
	}
	if owner.isCountingSteps {
		if !p.checks.isEmpty() {
			return false, nil
		}
		if p.editor != nil && !isFutexWait(&owner.call) && p.classifyCall(&owner.call) != edit.Required { // an added print
			err := errors.Join(p.checkAlignment(e), p.emulateCall(owner))
			p.resume()
			return false, err
		}
		p.setStepLimit(noStepLimit)
		owner.isCountingSteps = false
		if !isAtStep {
			p.endPreemption(owner)
		}
	}
	if p.needsResume && !isAtStep && owner.search == nil {
		if owner.search = p.newPreemptionSearch(e); e.Buffers.Find(event.RoleEarlyPreemption) == nil {
			p.runUntilPreempted(e, preemptionDelay, getNextStepNumber(e))
		} else if owner.search == nil {
			p.runUntilPreempted(e, earlyPreemptionDelay, getNextStepNumber(e))
		}
	}
	if owner.search != nil && (!p.checks.isEmpty() || !p.advanceSearch(owner, e)) {
		return false, nil
	}
	owner.search = nil
	return true, nil
}

// runToStep resumes the current thread up to the start of its step number stepCount. Unless isPreempted, the
// recorded thread did not stop there, so the step must leave no trace in its registers or on its stack.
func (p *process) runToStep(stepCount uint64, isPreempted bool) {
	breakpointAddress := p.channel.GetFrameAddress() + shm.BreakpointOffset
	p.setStepLimit(stepCount)
	if isPreempted {
		p.resume()
		return
	}
	p.writeUint64(breakpointAddress, 1) // any value but 0; see DEFINE_STEP_HOOK
	p.resume()
	p.writeUint64(breakpointAddress, 0)
}

// getNextStepNumber returns the stepLimit that follows preemption, for a thread at its last step or call. That step begins again.
func getNextStepNumber(preemption *event.Event) uint64 { return min(uint64(preemption.Result), 1) + 1 }

// runUntilPreempted resumes the current thread for the CPU time timeout, or up to the start of its step number stepLimit.
func (p *process) runUntilPreempted(preemption *event.Event, timeout time.Duration, stepLimit uint64) {
	timerKind := uint64(unix.ITIMER_PROF)
	if timeout == earlyPreemptionDelay {
		timerKind = unix.ITIMER_REAL
	}
	p.setAlternateTop(preemption)
	p.setPreemptionTimer(preemption, timerKind, timeout)
	p.setStepLimit(stepLimit)
	p.resume()
	p.setStepLimit(noStepLimit)
	p.setPreemptionTimer(preemption, timerKind, 0)
}

// noStepLimit is the sign bit of the counter of steps.
const noStepLimit = 1 << 63

// setStepLimit preempts the current thread at the start of its step number stepCount.
func (p *process) setStepLimit(stepCount uint64) {
	p.writeUint64(p.channel.GetFrameAddress()+shm.StepCountOffset, noStepLimit-stepCount)
}

// setPreemptionTimer stops the timer if timeout is 0. It repeats, because the shim ignores a signal at which the script cannot stop.
func (p *process) setPreemptionTimer(e *event.Event, timerKind uint64, timeout time.Duration) {
	timer := unix.Itimerval{Interval: unix.NsecToTimeval(int64(min(timeout, time.Millisecond))), Value: unix.NsecToTimeval(int64(timeout))}
	encoded, _ := binary.Append(nil, binary.LittleEndian, &timer) // the type has a fixed size
	p.sendSystemCall(e, 0, unix.SYS_SETITIMER, timerKind, p.channel.SendArgument(encoded))
}

// endPreemption lets the thread continue, unless it reached a call before it was preempted.
// It returns false until that is known.
func (p *process) endPreemption(owner *thread) bool {
	if !p.checks.isEmpty() {
		return false
	}
	if owner.call.Call == event.CallPreempt {
		p.finishCall(owner, 0, nil)
	}
	return true
}
