package replay

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/channel"
	"reprise/internal/event"
)

// A preemption after a step has no position, so replay can only approximate it: from that
// step the thread runs for a fraction of the CPU time after which it was preempted, or to its
// next step or call. That is exact if the other threads did not touch what it was computing,
// and any other outcome is caught as a divergence.
const preemptionDelay = 20 * time.Millisecond

// feedPreemption runs the owner to the point at which it was preempted, or to its next call
// if that comes first. It reports whether it consumed e.
func (p *process) feedPreemption(owner *thread, e *event.Event) bool {
	stepCount, isAtStep := uint64(e.Result), e.Arguments[0] != 0
	switch {
	case owner.isAtLastStep:
		owner.isAtLastStep = !p.endPreemption(owner)
		if owner.isAtLastStep {
			return false
		}
	case p.needsResume && stepCount > 0:
		p.runSteps(stepCount)
		if !isAtStep {
			owner.isAtLastStep = true
			return p.feedPreemption(owner, e)
		}
	}
	if p.needsResume && !isAtStep {
		p.setPreemptionTimer(e, preemptionDelay)
		p.runSteps(min(stepCount, 1) + 1) // the last step begins again
		p.setPreemptionTimer(e, 0)
	}
	p.wasPreempted = p.wasPreempted || !isAtStep
	return true
}

// runSteps resumes the current thread, which is preempted at the start of step number stepCount.
func (p *process) runSteps(stepCount uint64) {
	const signBit = 1 << 63
	address := p.channel.GetFrameAddress() + channel.StepCountOffset
	p.writeUint64(address, signBit-stepCount)
	p.resume()
	p.writeUint64(address, 0)
}

func (p *process) setPreemptionTimer(e *event.Event, period time.Duration) {
	value := binary.LittleEndian.AppendUint64(make([]byte, 8), uint64(period.Microseconds())) // a timeval
	p.sendSystemCall(e, 0, unix.SYS_SETITIMER, unix.ITIMER_PROF, p.channel.SendArgument(append(value, value...)))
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
