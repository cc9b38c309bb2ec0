package retention

// While every group is almost full, runs expire before the retention period has passed, the oldest first. Each pass
// lowers the age at which they do by one step, down to the minimum retention, which is what listings show. Each store
// does that by itself, so an early expiry needs two that have seen the lack of space, like any other two that agree.
// The first step waits until each earlier failure has its holds, and so does a later one that they lag far behind.
// That applies only to the streams whose names allow it, since release 0.4.0 has listed the full period for the others.

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/related"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

const (
	// earlyStepCount is the number of steps from the retention period to its minimum.
	earlyStepCount = 128
	// earlyScanDivisor shortens the interval at which the old starts of a reused name are removed.
	earlyScanDivisor = 12
	// maxPausedPassCount bounds the wait for refused proposals, since one run may fail to expire in every pass.
	maxPausedPassCount = 3
	// maxHoldDelay exceeds the usual delay of the holds, which is the minute between two readings of a running script.
	maxHoldDelay = 3 * time.Minute
)

// earlyExpiry is zero while some group has room.
type earlyExpiry struct {
	// age is the time.Duration that replaces the retention period.
	age atomic.Int64
	// The last pass has had expiredCount proposals accepted, and refusedCount refused.
	expiredCount, refusedCount atomic.Int64
	// queuedSeconds is the due time before which all runs have been queued. Only the running pass uses it.
	queuedSeconds uint64
	// pausedPassCount is the number of passes since the last step. Only the running pass uses it.
	pausedPassCount int
	// fullTime is when a pass first saw the stores full, by the clock of holdClock. Only the running pass uses it.
	fullTime time.Time
	// isAtMinimum says that no further step is left. Only the running pass uses it.
	isAtMinimum bool
}

// getExpiryAge returns how long ago a start of run must at least have been saved to expire now.
func (m *Maintainer) getExpiryAge(run *quorum.Run) time.Duration {
	if !run.AllowsEarlyExpiry() {
		return m.retention
	}
	return cmp.Or(time.Duration(m.early.age.Load()), m.retention)
}

// getListedRetention returns the period that a listing promises for a run.
func (p policy) getListedRetention(status *recording.RunStatus) time.Duration {
	if !status.MayExpireEarly {
		return p.retention
	}
	return p.getMinRetention()
}

// needsFullRetention reports whether a listing may have promised the whole retention period for a start.
func needsFullRetention(next *recording.Start) bool {
	return slices.ContainsFunc(next.StreamNames, func(name string) bool { return !storerpc.AllowsEarlyExpiry(name) })
}

// getScanInterval returns how often the old starts of a reused name are removed.
func (m *Maintainer) getScanInterval() time.Duration {
	if m.early.age.Load() != 0 {
		return m.getStep() / earlyScanDivisor
	}
	return m.getStep()
}

// queueEarlyRuns takes the next step if the stores are full, and have agreed on most of the last one or had
// maxPausedPassCount passes for that.
func (p *pass) queueEarlyRuns() {
	early, maxAdvance := &p.early, p.retention-p.getMinRetention()
	isRefused := early.refusedCount.Swap(0) > early.expiredCount.Swap(0)
	if !p.assignment.isFull || maxAdvance == 0 {
		early.age.Store(0)
		early.queuedSeconds, early.fullTime, early.isAtMinimum = 0, time.Time{}, maxAdvance == 0
		return
	}
	early.fullTime = cmp.Or(early.fullTime, time.Now())
	p.holdClock.update.Wait()
	if delay := p.holdClock.getDelay(); delay > min(time.Since(early.fullTime), maxHoldDelay) {
		return
	}
	if isRefused && early.pausedPassCount < maxPausedPassCount || !p.current.isUsable() {
		early.pausedPassCount++
		return
	}
	early.pausedPassCount = 0
	if early.age.Load() == 0 {
		p.logger.Warn("every group is 95% full, so runs that succeeded expire early",
			"minimum_retention", p.getMinRetention())
	}
	first := max(early.queuedSeconds, related.GetSeconds(p.startTime))
	limit := related.GetSeconds(p.startTime.Add(maxAdvance))
	early.queuedSeconds = p.current.queueDueRange(first, limit, uint64((maxAdvance / earlyStepCount).Seconds()))
	early.isAtMinimum = early.queuedSeconds >= limit
	advance := time.Unix(int64(early.queuedSeconds), 0).Sub(p.startTime)
	early.age.Store(int64(p.retention - min(max(advance, 0), maxAdvance)))
}

// queueDueRange queues the earliest runs that are due in the seconds [first, limit): about maxDueCount at most, within
// maxSpan of each other. It returns the second before which it has queued all.
func (i *index) queueDueRange(first, limit, maxSpan uint64) uint64 {
	var names []string
	var previous uint64
	start, end := duePrefix+related.EncodeSeconds(first), duePrefix+related.EncodeSeconds(limit)
	i.noteError(i.tree.Scan(start, end, func(key, name string) bool {
		seconds := related.DecodeSeconds(key[len(duePrefix):])
		if len(names) == 0 {
			limit = min(limit, seconds+maxSpan+1)
		} else if len(names) >= maxDueCount && seconds > previous {
			limit = min(limit, seconds)
		}
		if seconds < limit {
			names, previous = append(names, strings.Clone(name)), seconds
		}
		return seconds < limit
	}))
	i.addDueRuns(names)
	return limit
}
