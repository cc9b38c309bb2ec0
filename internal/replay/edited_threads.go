package replay

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/replay/edit"
)

// An edit changes which threads wait for each other: a print releases the interpreter's lock,
// and a set of threads is joined in another order. So the waits of an edited script with threads are compared
// only where a timeout decides their result. A futex wait may always return early, and its caller then checks its condition again.

// maxWakeCount bounds the attempts to get a thread past its waits to one recorded call.
const maxWakeCount = 10_000

func isFutexWait(call *event.Event) bool {
	return call.Call == unix.SYS_FUTEX && call.GetSpec().Flags&event.FlagBlocking != 0
}

// isFutexSleep reports whether call is a futex wait of a process that has never had a second thread.
func (p *process) isFutexSleep(call *event.Event) bool {
	return len(p.threads) == 1 && isFutexWait(call)
}

// isEquivalentTimeout compares two encoded timeouts of the futex wait e. They derive from clock reads, whose answers an edit may shift.
func isEquivalentTimeout(owner *thread, e *event.Event, actual, expected []byte) bool {
	difference := time.Duration(decodeTimespec(actual) - decodeTimespec(expected))
	shift := time.Duration(owner.answeredTime - owner.recordedTime).Abs()
	if e.Arguments[1]&futexClockRealtime != 0 {
		shift += time.Second // the resolution of time(2)
	}
	return len(actual) == len(expected) && difference.Abs() <= shift+timeoutTolerance
}

const futexClockRealtime = 256

// timeoutTolerance exceeds the 5 ms for which Python waits for its interpreter's lock. An edit may add and remove such short waits.
const timeoutTolerance = 10 * time.Millisecond

const noTimeout = time.Duration(math.MaxInt64)

// decodeTimeout returns the duration of a futex wait that started at startTime or later. clockTime is the thread's last read of CLOCK_MONOTONIC.
func (p *process) decodeTimeout(call *event.Event, encoded []byte, clockTime, startTime int64) time.Duration {
	const futexCommandMask, futexWait = 0x7f, 0
	switch operation := call.Arguments[1]; {
	case len(encoded) == 0:
		return noTimeout
	case operation&futexCommandMask == futexWait:
		clockTime = 0
	case operation&futexClockRealtime != 0:
		clockTime = access.NewClock(p.session.options.Log, p.summary.Script).GetWallTime(startTime).UnixNano()
	case clockTime == 0:
		clockTime = startTime
	}
	return time.Duration(decodeTimespec(encoded) - clockTime)
}

// findLatestTime returns an upper bound of the time of the next event, which is an input.
func (p *process) findLatestTime() int64 {
	latestTime := p.findNextTime()
	for e := range p.listUnverified {
		if e.Time != 0 {
			break
		} else if isMonotonicRead(e) {
			return parseTimespec(e.Buffers)
		}
	}
	return latestTime
}

// isAtAddedClockRead reports whether a thread reads a clock where the recorded one began a futex wait.
func (p *process) isAtAddedClockRead(current *thread) bool {
	if call := current.call.Call; call != unix.SYS_CLOCK_GETTIME && call != unix.SYS_GETTIMEOFDAY {
		return false
	}
	p.decodeWholeBlock()
	next := slices.IndexFunc(p.batch, func(e event.Event) bool { return e.Thread == current.number })
	return next >= 0 && isFutexWait(&p.batch[next])
}

// feedThreadWait precedes feedEdited, and has its results. It reports a divergence if e is a futex wait of a process
// with threads, and the timeout of only one side would have expired.
func (p *process) feedThreadWait(owner *thread, e *event.Event) (isHandled, isFed bool, err error) {
	isSwitch, isWait := owner != p.thread && !p.needsResume, isFutexWait(e) && !p.isFutexSleep(e)
	switch {
	case (isSwitch || isWait) && !p.checks.isEmpty():
		return true, false, nil
	case isSwitch && p.isAtAddedClockRead(p.thread): // its timeout starts before the other threads run
		return true, false, cmp.Or(p.checkAlignment(e), p.emulateCall(p.thread))
	case !isWait:
		return false, false, nil
	}
	expected, isKnown := p.findSetting(e)
	if !isKnown {
		p.alignment.stall = stallTimer{} // the script is waiting for the reference
		return true, false, nil
	}
	call := &owner.call
	var actual []byte
	if isFutexWait(call) {
		if actual, err = p.readSetting(owner, edit.ReadFutexTimeout); err != nil || isEqualCall(e, call, true) && isEquivalentTimeout(owner, e, actual, expected) {
			return err != nil, false, err
		}
	} else if p.classifyCall(call) != edit.Required {
		return false, false, nil
	}
	startTime, hasExpired := max(owner.recordedTime, owner.fedEntry.Time), e.GetErrno() == unix.ETIMEDOUT
	recordedTimeout, editedTimeout := p.decodeTimeout(e, expected, owner.recordedTime, startTime), p.decodeTimeout(call, actual, owner.answeredTime, startTime)
	isAddedWait := editedTimeout <= timeoutTolerance && e.Arguments[0] != call.Arguments[0]
	expectedText := fmt.Sprintf("a futex wait whose timeout of %v expires", recordedTimeout.Round(time.Millisecond))
	switch {
	case recordedTimeout <= timeoutTolerance:
		if hasExpired && editedTimeout > timeoutTolerance { // that expiry must not end a long wait
			p.skipEvent(owner, e)
			return true, true, nil
		}
		return false, false, nil
	case hasExpired && isAddedWait:
		if err := p.checkAlignment(e); err != nil {
			return true, false, err
		}
		if isAttempted, err := p.wakeThread(owner, edit.Required); isAttempted {
			return true, false, err
		}
	case !hasExpired:
		if isAddedWait || editedTimeout >= recordedTimeout {
			return false, false, nil
		}
		duration := time.Duration(p.findLatestTime() - startTime)
		if editedTimeout >= duration {
			return false, false, nil
		}
		expectedText = fmt.Sprintf("a futex wait of up to %v", duration.Round(time.Millisecond))
	}
	divergence := p.newDivergence(nil, nil, "the call differs: it is no wait with a timeout")
	if divergence.ExpectedText = expectedText; editedTimeout != noTimeout {
		divergence.Reason = fmt.Sprintf("the call differs: it has a timeout of %v", editedTimeout.Round(time.Millisecond))
	}
	return true, false, divergence
}

// readUnfinishedWaits returns the encoded timeout of each thread that is in a futex wait, by its number.
func (p *process) readUnfinishedWaits() (timeouts map[uint32][]byte, err error) {
	timeouts = map[uint32][]byte{}
	for _, current := range p.threads {
		if isFutexWait(&current.call) && (current != p.thread || !p.needsResume) && !p.channel.HasEnded() { // a stack overflow ends it
			if timeouts[current.number], err = p.readSetting(current, edit.ReadFutexTimeout); err != nil {
				return nil, err
			}
		}
	}
	return timeouts, nil
}

// compareUnfinishedWaits reports whether e may be fed. A wait that an exit, a kill or an exec ends has no event,
// and is a divergence if only its edited timeout would have expired by then.
func (p *process) compareUnfinishedWaits(e *event.Event) (isCompared bool, err error) {
	if p.session.reference == nil || len(p.threads) < 2 || p.channel == nil || p.isLoading || p.isExitSent ||
		e.Kind != event.KindEnd && (e.Kind != event.KindEntry || !e.Call.IsExec()) {
		return true, nil
	}
	if !p.checks.isEmpty() {
		return false, nil
	}
	timeouts, err := p.readUnfinishedWaits()
	if err != nil {
		return false, err
	}
	if p.editor == nil {
		encoded, err := json.Marshal(timeouts)
		p.publishValue(e, valueWaits, encoded)
		return err == nil, err
	}
	encoded, isKnown := p.findValue(e, valueWaits)
	var recordedTimeouts map[uint32][]byte
	if !isKnown {
		return false, nil
	} else if err := json.Unmarshal(encoded, &recordedTimeouts); err != nil {
		return false, err
	}
	for _, current := range p.threads {
		actual := timeouts[current.number]
		expected, isWaiting := recordedTimeouts[current.number]
		if !isWaiting || isEquivalentTimeout(current, &current.call, actual, expected) {
			continue
		}
		startTime := max(current.recordedTime, current.fedEntry.Time)
		timeout, duration := p.decodeTimeout(&current.call, actual, current.answeredTime, startTime), time.Duration(e.Time-startTime)
		if timeout > timeoutTolerance && timeout < duration && (expected == nil || decodeTimespec(actual) < decodeTimespec(expected)) {
			divergence := p.newDivergence(nil, nil, fmt.Sprintf("the call differs: it has a timeout of %v", timeout.Round(time.Millisecond)))
			divergence.ExpectedText = fmt.Sprintf("a futex wait of up to %v", duration.Round(time.Millisecond))
			return false, divergence
		}
	}
	return true, nil
}

// wakeThread makes one attempt to end a wait of the owner that the recording lacks, and reports
// whether any was left. Other threads run early only if the owner's recorded call is required.
func (p *process) wakeThread(owner *thread, tolerance edit.Tolerance) (isAttempted bool, err error) {
	p.alignment.wakeCount++
	wakeCount := p.alignment.wakeCount
	switch {
	case wakeCount > maxWakeCount || wakeCount > 1 && tolerance != edit.Required:
		return false, nil
	case wakeCount%2 == 1:
		return true, p.emulateCall(owner)
	}
	// A thread that has stopped at a call such as a clock read may hold the lock.
	next := slices.IndexFunc(p.threads, func(other *thread) bool {
		return !isFutexWait(&other.call) && (edit.IsQuery(&other.call) || isMemoryCall(&other.call))
	})
	if next >= 0 {
		return true, p.emulateCall(p.threads[next])
	}
	waiters := slices.DeleteFunc(slices.Clone(p.threads), func(other *thread) bool { return !isFutexWait(&other.call) })
	return true, p.emulateCall(waiters[wakeCount/2%len(waiters)])
}
