package store

import (
	"sync"
	"time"

	"reprise/internal/base/retry"
)

// signal wakes one goroutine. Notifications coalesce.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// taskGroup counts the operations that use the disk, so that an incarnation has
// stopped completely before the next one reads it.
type taskGroup struct {
	mutex    sync.Mutex
	isClosed bool
	running  sync.WaitGroup
}

// begin reports whether an operation may start. If so, it must call running.Done.
func (g *taskGroup) begin() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isClosed {
		g.running.Add(1)
	}
	return !g.isClosed
}

func (g *taskGroup) closeAndWait() {
	g.mutex.Lock()
	g.isClosed = true
	g.mutex.Unlock()
	g.running.Wait()
}

// repeatStep runs step until the incarnation ends: after interval, after a
// wakeup, or with backoff while step returns false.
func (r *repository) repeatStep(interval time.Duration, wakeup signal, step func() (isDone bool)) {
	for retryDelay := retry.MinDelay; r.ctx.Err() == nil; {
		delay := interval
		if step() {
			retryDelay = retry.MinDelay
		} else {
			delay, retryDelay = retryDelay, min(2*retryDelay, interval)
		}
		select {
		case <-r.ctx.Done():
		case <-wakeup:
		case <-time.After(delay):
		}
	}
}
