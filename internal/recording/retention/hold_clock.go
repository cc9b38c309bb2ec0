package retention

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/storage/quorum"
)

const (
	// maxHostPeriodCount is the number of retention periods for which a host that may never return delays expiry.
	maxHostPeriodCount = 9
	// maxQueuedDelay is the delay of expiry up to which the runs that are due stay in the queue.
	maxQueuedDelay = 20 * time.Second
)

// holdClock knows how far the saving of the holds of causal sets is behind. It is safe for concurrent use.
type holdClock struct {
	// fetchTime is Options.FetchHoldTime.
	fetchTime func(ctx context.Context) time.Time
	holdTime  atomic.Pointer[time.Time]
	// hostDelay is the time.Duration for which expiry waits for the scripts that some host has yet to deliver.
	hostDelay atomic.Int64
	// hostWaits are in the order in which passes saw them. Only the running pass uses them.
	hostWaits []hostWait
	// update is the fetch of the running pass.
	update sync.WaitGroup
	// queueTime is the start of the last pass. Only the running pass uses it.
	queueTime time.Time
}

// hostWait is the time since which some host had undelivered scripts. It applies until the holds have passed endTime.
type hostWait struct {
	since time.Time
	// endTime is that of the first pass that saw otherwise, or zero.
	endTime time.Time
}

// startUpdate returns a function that waits for the update.
func (c *holdClock) startUpdate(ctx context.Context) (wait func()) {
	if c.fetchTime != nil {
		c.update.Go(func() {
			if holdTime := c.fetchTime(ctx); !holdTime.IsZero() {
				c.holdTime.Store(&holdTime)
			}
		})
	}
	return c.update.Wait
}

// updateHostDelay follows assignRuns. Any script that a host holds may have failed, so its causes and neighbors must
// stay until it arrives. That uses only spare space, since the host may be destroyed, or wait for room.
func (p *pass) updateHostDelay(ctx context.Context) {
	clock := &p.holdClock
	if p.retention == 0 || p.assignment.isSpaceScarce {
		clock.hostWaits = nil
		clock.hostDelay.Store(0)
		return
	}
	maxDelay := maxHostPeriodCount * min(p.retention, math.MaxInt64/maxHostPeriodCount)
	var since time.Time
	for _, host := range p.catalog.ListPendingHosts(ctx) {
		if time.Since(host.Since) <= maxDelay {
			since = getEarlier(host.Since, cmp.Or(since, host.Since))
		}
	}
	last := len(clock.hostWaits) - 1
	isCurrent := last >= 0 && clock.hostWaits[last].endTime.IsZero()
	if isCurrent && !clock.hostWaits[last].since.Equal(since) {
		clock.hostWaits[last].endTime, isCurrent = time.Now(), false
	}
	if !isCurrent && !since.IsZero() {
		clock.hostWaits = append(clock.hostWaits, hostWait{since: since})
	}
	// What a host has just delivered still lacks its holds, and the runs that have waited for it are all due.
	holdDelay, delay := clock.getDelay(), time.Duration(0)
	clock.hostWaits = slices.DeleteFunc(clock.hostWaits, func(wait hostWait) bool {
		return !wait.endTime.IsZero() && holdDelay <= time.Since(wait.endTime)
	})
	for _, wait := range clock.hostWaits {
		delay = max(delay, time.Since(wait.since))
	}
	clock.hostDelay.Store(int64(delay))
}

// getExpiryDelay returns how long ago a start must have been due to expire now. That precedes each failure that still
// lacks its holds, or is still on its host.
func (c *holdClock) getExpiryDelay() time.Duration {
	return max(c.getDelay(), time.Duration(c.hostDelay.Load()))
}

// queueDueRuns queues each run at its due time, and one that awaitsHolds again once those have passed that time.
func (p *pass) queueDueRuns() {
	if delay := p.holdClock.getExpiryDelay(); delay > maxQueuedDelay {
		p.current.queueDueRuns(time.Time{}, p.startTime.Add(-delay))
		p.current.queueDueRuns(p.holdClock.queueTime, p.startTime)
	} else {
		p.current.queueDueRuns(time.Time{}, p.startTime)
	}
	p.holdClock.queueTime = p.startTime
}

// awaitsHolds reports whether a run that is due, and was saved at oldestTime, leaves the queue until expiry goes on.
// Each pass would otherwise list all that have become due meanwhile.
func (p *pass) awaitsHolds(run *quorum.Run, oldestTime time.Time) bool {
	delay := p.holdClock.getExpiryDelay()
	return delay > maxQueuedDelay && p.getExpiryAge(run) == p.retention &&
		!oldestTime.Before(p.startTime.Add(-delay).Add(-p.retention))
}

// getDelay returns the age of the oldest failure that may lack its holds.
func (c *holdClock) getDelay() time.Duration {
	if c.fetchTime == nil {
		return 0
	} else if holdTime := c.holdTime.Load(); holdTime != nil {
		return time.Since(*holdTime)
	}
	return math.MaxInt64
}
