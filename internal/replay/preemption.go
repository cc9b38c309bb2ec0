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

// A preemption after a step has no position, so replay can only approximate it: from that
// step the thread runs for a fraction of the CPU time after which it was preempted, or to its
// next step or call. That is exact if the other threads did not touch what it was computing,
// and any other outcome halts the replay.
const preemptionDelay = 20 * time.Millisecond

// feedPreemption runs the owner to the point at which it was preempted, or to its next call
// if that comes first. It reports whether it consumed e.
func (p *process) feedPreemption(owner *thread, e *event.Event) (isFed bool, err error) {
	stepCount, isAtStep := uint64(e.Result), e.Arguments[0] != 0
	p.hasCompetingThreads = p.hasCompetingThreads || len(p.threads) > 1
	if p.needsResume && stepCount > 0 {
		p.setStepLimit(stepCount)
		p.resume()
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
	if p.needsResume && !isAtStep {
		p.setAlternateTop(e)
		p.setPreemptionTimer(e, preemptionDelay)
		p.setStepLimit(min(stepCount, 1) + 1) // the last step begins again
		p.resume()
		p.setStepLimit(noStepLimit)
		p.setPreemptionTimer(e, 0)
	}
	return true, nil
}

// noStepLimit is the sign bit of the counter of steps.
const noStepLimit = 1 << 63

// setStepLimit preempts the current thread at the start of its step number stepCount.
func (p *process) setStepLimit(stepCount uint64) {
	p.writeUint64(p.channel.GetFrameAddress()+shm.StepCountOffset, noStepLimit-stepCount)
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
