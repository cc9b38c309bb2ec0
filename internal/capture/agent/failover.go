package agent

import "time"

// failoverTimer spaces the failovers of a stream. Each repeats an upload from its start, and on a slow link that
// upload can itself make its group look down. The delay therefore grows until one upload fits into it.
// The zero value allows a failover at once.
type failoverTimer struct {
	delay     time.Duration
	startTime time.Time // since when a failover has been needed, or zero
}

// isDue reports whether isNeeded has held for the delay, which it then increases.
func (f *failoverTimer) isDue(isNeeded bool, now time.Time) bool {
	const minDelay, maxDelay = 2 * time.Second, 10 * time.Minute
	if !isNeeded {
		f.startTime = time.Time{}
		return false
	}
	if f.startTime.IsZero() {
		f.startTime = now
	}
	if now.Sub(f.startTime) < f.delay {
		return false
	}
	*f = failoverTimer{delay: min(max(4*f.delay, minDelay), maxDelay)}
	return true
}
