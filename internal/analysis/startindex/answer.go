package startindex

import (
	"context"
	"errors"
	"slices"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/recording/activity"
)

const (
	maxQueryWait = 5 * time.Second
	// saveMargin is the time within which an event is usually saved.
	saveMargin = 5 * time.Second
	// A store that is more than maxLag behind answers only after lagDelay, by which the client has asked another.
	maxLag, lagDelay = 2 * maxDelay, 500 * time.Millisecond
)

// AnswerQuery answers an encoded activity.Query with an encoded activity.Result. mayRead is as in activity.Index.RunLimitedQuery.
func (x *Indexer) AnswerQuery(ctx context.Context, encoded []byte, mayRead func(*activity.Start) bool) ([]byte, error) {
	query, err := activity.DecodeMessage[activity.Query](encoded)
	switch {
	case err != nil:
		return nil, err
	case len(query.Runs) > 0 && mayRead != nil:
		return nil, errors.New("a limited certificate cannot copy summaries")
	case len(query.Runs) > 0:
		return activity.EncodeMessage(x.copyRuns(query.Runs))
	}
	neededTime := time.Now().Add(-max(query.MinAge, 0))
	// Only a host that was cut off, or has a wrong clock, adds to that time.
	if query.Until != 0 && time.Since(query.Until.GetWallTime()) > maxLag {
		query.MaxWait = min(query.MaxWait, lagDelay)
	}
	if query.MaxWait > 0 {
		x.waitUntilCurrent(ctx, neededTime, min(query.MaxWait, maxQueryWait), query.NeedsHolds)
	}
	x.mutex.Lock()
	indexedTime, holdTime := x.getIndexedTime(x.isMissing), x.getHoldTime()
	isLagging := time.Since(x.getIndexedTime(func(run *queuedRun) bool { return x.isMissing(run) && x.isBlocking(run.errorTime) })) > maxLag
	x.mutex.Unlock()
	if isLagging && !query.NeedsHolds {
		_ = retry.SleepFor(ctx, lagDelay) // the query reports a cancellation
	}
	result, err := x.getIndex().RunLimitedQuery(ctx, query, mayRead)
	if err != nil {
		if ctx.Err() == nil {
			x.noteDamage(err)
		}
		return nil, err
	}
	if query.Until != 0 {
		neededTime = getEarlier(neededTime, query.Until.Add(saveMargin).GetWallTime())
	}
	if indexedTime.Before(neededTime) {
		result.Omissions.Add(activity.OmissionUnindexed)
	}
	if mayRead != nil {
		result.Omissions.Add(activity.OmissionScope)
	}
	result.HoldDelay, result.IsLagging = max(time.Since(holdTime), 0), isLagging
	return activity.EncodeMessage(result)
}

// IsOnlyStart reports whether the index has no other start of its run.
func (x *Indexer) IsOnlyStart(start *activity.Start) bool {
	return len(listStartIDs(x.loadRunState(start.Run).Groups)) == 1
}

// isMissing is false for a large run that is known to be running, since its coarse uses last for as long as it runs.
func (x *Indexer) isMissing(run *queuedRun) bool {
	state := x.getRunState(run)
	return !state.IsLarge || !slices.ContainsFunc(state.Groups, func(group Group) bool { return group.IsOpen })
}

// getIndexedTime returns the time before which only runs that isCounted rejects have changes that the index lacks. It needs the mutex.
func (x *Indexer) getIndexedTime(isCounted func(*queuedRun) bool) time.Time {
	if x.state.NeedsScan || x.state.IsScanning || x.damage.Load() != nil {
		return time.Time{}
	}
	return x.queue.findOldestChange(x.readTime, isCounted)
}

// isBlocking reports whether work that has failed since errorTime, which may be zero, still postpones expiries.
// Forever would fill the disks.
func (x *Indexer) isBlocking(errorTime time.Time) bool {
	return errorTime.IsZero() || time.Since(errorTime) < max(x.scaleDelay(time.Hour), 4*retryDelay)
}

// getHoldTime returns the time before which each failure that was saved has its holds. It needs the mutex.
func (x *Indexer) getHoldTime() time.Time {
	holdTime := x.getIndexedTime(func(run *queuedRun) bool { return x.isBlocking(run.errorTime) })
	return x.findOldestTask(holdTime, func(attempt taskAttempt) bool { return attempt.isIncomplete || x.isBlocking(attempt.errorTime) })
}

// getHoldDelay is in seconds, and counts from the start of the store during a scan.
func (x *Indexer) getHoldDelay() float64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return time.Since(getLater(x.getHoldTime(), x.openTime)).Seconds()
}

// waitUntilCurrent waits for the changes before demandTime, except for work that has failed or is too expensive to repeat yet.
func (x *Indexer) waitUntilCurrent(ctx context.Context, demandTime time.Time, maxWait time.Duration, needsHolds bool) {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	// On a busy fleet a listing is not worth delaying: the next one shows the holds.
	if needsHolds && len(x.queue.waiting) > batchLength || x.queue.countScanned() > 2*batchLength {
		return
	}
	if !needsHolds && !x.getIndexedTime(hasNoError).Before(demandTime) {
		return
	}
	x.runDemandTime = getLater(x.runDemandTime, demandTime)
	if needsHolds {
		x.holdDemandTime = demandTime
	}
	x.wakeLoops(x.wakeups[:])
	for ctx.Err() == nil {
		reachedTime := x.getIndexedTime(func(run *queuedRun) bool {
			return run.errorTime.IsZero() && (x.queue.active[run.name] != nil || x.mayReadAgain(run, urgentFactor))
		})
		if needsHolds {
			reachedTime = x.findOldestTask(reachedTime, func(attempt taskAttempt) bool { return attempt.retryTime.IsZero() })
		}
		if !reachedTime.Before(demandTime) || x.readErrorTime.After(demandTime) {
			return
		}
		progress := x.progress
		x.mutex.Unlock()
		select {
		case <-progress:
		case <-ctx.Done():
		}
		x.mutex.Lock()
	}
}
