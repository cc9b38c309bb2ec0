package replay

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/edit"
)

// An edit changes which threads wait for each other: a print releases the interpreter's lock,
// and a set of threads is joined in another order. So the waits of an edited script with threads are not
// compared. A futex wait may always return early, and its caller then checks its condition again.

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
	const tolerance = 10 * time.Millisecond
	difference := time.Duration(decodeTimespec(actual) - decodeTimespec(expected))
	shift := time.Duration(owner.answeredTime - owner.recordedTime).Abs()
	if e.Arguments[1]&futexClockRealtime != 0 {
		shift += time.Second // the resolution of time(2)
	}
	return len(actual) == len(expected) && difference.Abs() <= shift+tolerance
}

const futexClockRealtime = 256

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
