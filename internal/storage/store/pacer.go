package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/storage/storerpc"
)

const (
	pacingInterval = 100 * time.Millisecond
	// targetAppendDelay leaves the agent and the network their share of the 100 ms from an access to its confirmation.
	targetAppendDelay = 30 * time.Millisecond
	// The least rate, in bytes per second, is minBackgroundRate more than twice that of the live appends, so that a catch-up ends.
	minBackgroundRate = 24 << 20
	maxBackgroundRate = 1 << 30
	// maxPacingDelay stays well below the timeout of a request.
	maxPacingDelay = 3 * time.Second
	// minPacedSize is the size from which work waits. Less only counts, so that no listing or seal queues behind a copy.
	minPacedSize = 64 << 10
)

// pacer slows the bulk work of a store while live appends are slow: catch-up on both ends, maintenance's reads, scrubbing
// and the merges of the index. The rate halves after an interval with a slow append, and grows by an eighth after any other.
type pacer struct {
	// These cover the appends since updateTime.
	liveBytes     atomic.Int64
	hasSlowAppend atomic.Bool

	mutex      sync.Mutex
	rate       float64 // 0 is no limit
	updateTime time.Time
	freeTime   time.Time // when the work so far is paid for
}

// observeAppend takes a confirmed append of a writer.
func (p *pacer) observeAppend(size int, delay time.Duration) {
	if p.liveBytes.Add(int64(size)); delay > targetAppendDelay {
		p.hasSlowAppend.Store(true)
	}
}

// reserve returns how long work of size bytes has to wait.
func (p *pacer) reserve(size int, now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := now.Sub(p.updateTime); elapsed >= pacingInterval {
		liveBytes, isSlow := p.liveBytes.Swap(0), p.hasSlowAppend.Swap(false)
		minRate := minBackgroundRate + 2*float64(liveBytes)/elapsed.Seconds()
		switch p.updateTime = now; {
		case liveBytes == 0:
			p.rate = 0
		case p.rate == 0 || elapsed > maxPacingDelay: // new work starts slowly
			p.rate = 2 * minRate
		case isSlow:
			p.rate = max(p.rate/2, minRate)
		default:
			p.rate = min(p.rate*9/8, maxBackgroundRate)
		}
	}
	if p.rate == 0 {
		return 0
	}
	delay := min(max(p.freeTime.Sub(now), 0), maxPacingDelay)
	if p.freeTime = now.Add(delay + time.Duration(float64(size)/p.rate*float64(time.Second))); size < minPacedSize {
		return 0
	}
	return delay
}

// delayRead holds back the response to a store's read. Only a catch-up waits in full: other readers would ask the next store as well.
func (p *pacer) delayRead(ctx context.Context, request *storerpc.Request, size int) {
	delay := p.reserve(size, time.Now())
	if request.Limit < maxReadSize {
		delay = min(delay, pacingInterval)
	}
	if delay > 0 {
		_ = retry.SleepFor(ctx, delay) // the bytes are valid even if the incarnation ends
	}
}

// wait returns the error of ctx, or nil once work of size bytes may go on.
func (p *pacer) wait(ctx context.Context, size int) error {
	if delay := p.reserve(size, time.Now()); delay > 0 {
		return retry.SleepFor(ctx, delay)
	}
	return ctx.Err()
}
