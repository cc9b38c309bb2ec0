// Package stall has timeouts for the silence of another process.
//
// An ordinary timer also counts the time in which this process is paused or waits for a
// core, and then fires although the reply is in a socket's buffer. These timeouts are a
// sequence of sliceCount timers, each started when the previous one has run. They take their
// nominal time on an idle host, and grow by sliceCount scheduling delays on an overloaded one.
package stall

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const sliceCount = 40

// Timer calls a function once a timeout has passed. It is safe for concurrent use.
type Timer struct {
	sliceDuration time.Duration
	onTimeout     func()
	getProgress   Progress // may be nil

	mutex          sync.Mutex
	timer          *time.Timer // nil before the first Reset
	remainingCount int         // of slices; 0 while the timer is stopped
	sliceEndTime   time.Time   // of the first slice after the last Reset
	lastSize       uint64      // the previous result of getProgress
}

// Progress returns the bytes that a connection has transferred, or 0 if it is not in the middle of a transfer.
type Progress func() uint64

// minProgressSize is the transfer within one slice that starts a timeout again.
const minProgressSize = 4 << 10

// NewTransferTimer is NewTimer for a timeout that does not pass while a slow link is transferring data.
func NewTransferTimer(timeout time.Duration, getProgress Progress, onTimeout func()) *Timer {
	return &Timer{sliceDuration: timeout / sliceCount, onTimeout: onTimeout, getProgress: getProgress}
}

// NewTimer returns a stopped timer.
func NewTimer(timeout time.Duration, onTimeout func()) *Timer {
	return NewTransferTimer(timeout, nil, onTimeout)
}

// Reset starts the whole timeout again.
func (t *Timer) Reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.remainingCount, t.lastSize, t.sliceEndTime = sliceCount, 0, time.Now().Add(t.sliceDuration)
	if t.timer == nil {
		t.timer = time.AfterFunc(t.sliceDuration, t.endSlice)
	} else {
		t.timer.Reset(t.sliceDuration)
	}
}

// Stop cancels the timeout, unless it has passed.
func (t *Timer) Stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.remainingCount = 0; t.timer != nil {
		t.timer.Stop()
	}
}

func (t *Timer) endSlice() {
	var size uint64
	if t.getProgress != nil {
		size = t.getProgress()
	}
	t.mutex.Lock()
	if time.Now().Before(t.sliceEndTime) { // this call had started before a Reset, which scheduled another
		t.mutex.Unlock()
		return
	}
	if t.remainingCount > 0 && t.lastSize > 0 && size >= t.lastSize+minProgressSize {
		t.remainingCount = sliceCount + 1
	}
	t.lastSize = size
	isLast := t.remainingCount == 1
	if t.remainingCount = max(t.remainingCount-1, 0); t.remainingCount > 0 {
		t.timer.Reset(t.sliceDuration)
	}
	t.mutex.Unlock()
	if isLast {
		t.onTimeout()
	}
}

// TimeoutError is a timeout that has passed. It matches context.DeadlineExceeded.
type TimeoutError time.Duration

func (e TimeoutError) Error() string { return fmt.Sprintf("timeout after %v", time.Duration(e)) }
func (e TimeoutError) Unwrap() error { return context.DeadlineExceeded }

// WithTimeout is context.WithTimeout with a Timer. The context has no deadline, and only
// GetError distinguishes the timeout from a cancellation.
func WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return WithTransferTimeout(parent, timeout, nil)
}

// WithTransferTimeout is WithTimeout with a NewTransferTimer.
func WithTransferTimeout(parent context.Context, timeout time.Duration, getProgress Progress) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := NewTransferTimer(timeout, getProgress, func() { cancel(TimeoutError(timeout)) })
	timer.Reset()
	return context.WithValue(ctx, timerKey{}, timer), func() {
		timer.Stop()
		cancel(nil)
	}
}

type timerKey struct{}

// ReportProgress starts the innermost timeout of ctx again, if it has one of this package.
func ReportProgress(ctx context.Context) {
	if timer, exists := ctx.Value(timerKey{}).(*Timer); exists && ctx.Err() == nil {
		timer.Reset()
	}
}

// GetError is ctx.Err, but a TimeoutError after a timeout of this package. Any other
// context.Cause is the error of another operation, which must not pass for that of this one.
func GetError(ctx context.Context) error {
	if timeout, isTimeout := errors.AsType[TimeoutError](context.Cause(ctx)); isTimeout {
		return timeout
	}
	return ctx.Err()
}
