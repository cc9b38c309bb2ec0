package startindex

import (
	"context"
	"slices"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/recording/activity"
	"reprise/internal/storage/quorum"
)

const (
	maxQueryWait = 5 * time.Second
	// A query waits for a growing run that took maxAwaitedDuration to read only if it has NeedsGrowingRuns.
	maxAwaitedDuration = 100 * time.Millisecond
	// saveMargin is the time within which an event is usually saved.
	saveMargin = 5 * time.Second
	// A store that is more than maxLag behind answers only after lagDelay, by which the client has asked another.
	maxLag, lagDelay = 2 * maxDelay, 500 * time.Millisecond
)

// AnswerQuery answers an encoded activity.Query with an encoded activity.Result.
func (x *Indexer) AnswerQuery(ctx context.Context, encoded []byte) ([]byte, error) {
	query, err := activity.DecodeMessage[activity.Query](encoded)
	switch {
	case err != nil:
		return nil, err
	case len(query.Runs) > 0:
		return activity.EncodeMessage(x.copyRuns(query.Runs, query.IndexVersion))
	}
	return x.answerQuery(ctx, query)
}

// AnswerFilteredQuery is AnswerQuery for a caller who may know only of the starts that isVisible accepts.
func (x *Indexer) AnswerFilteredQuery(ctx context.Context, encoded []byte, isVisible activity.Filter) ([]byte, error) {
	query, err := activity.DecodeMessage[activity.Query](encoded)
	if err != nil {
		return nil, err
	}
	return x.answerQuery(ctx, query.WithFilter(isVisible))
}

func (x *Indexer) answerQuery(ctx context.Context, query *activity.Query) ([]byte, error) {
	neededTime := time.Now().Add(-max(query.MinAge, 0))
	// Only a host that was cut off, or has a wrong clock, adds to that time.
	if query.Until != 0 && time.Since(query.Until.GetWallTime()) > maxLag {
		query.MaxWait = min(query.MaxWait, lagDelay)
	}
	demandTime := neededTime
	if query.Until != 0 {
		neededTime = getEarlier(neededTime, query.Until.Add(saveMargin).GetWallTime())
	}
	isNeeded := func(run *queuedRun) bool {
		return !x.isGrowing(run) ||
			query.NeedsGrowingRuns && run.since.Before(neededTime) && !slices.Contains(query.KnownRuns, run.name)
	}
	if query.MaxWait > 0 {
		x.waitUntilCurrent(ctx, demandTime, min(query.MaxWait, maxQueryWait), isNeeded)
	}
	if query.HoldWait > 0 {
		x.waitForHolds(ctx, min(query.HoldWait, maxQueryWait))
		return activity.EncodeMessage(&activity.Result{})
	}
	x.mutex.Lock()
	indexedTime, holdTime := x.getIndexedTime(isNeeded), x.getHoldTime()
	isLagging := time.Since(x.getIndexedTime(x.isPending)) > maxLag
	x.mutex.Unlock()
	if isLagging {
		_ = retry.SleepFor(ctx, lagDelay) // the query reports a cancellation
	}
	result, err := x.getIndex().RunQuery(ctx, query)
	if err != nil {
		if ctx.Err() == nil {
			x.noteDamage(err)
		}
		return nil, err
	}
	if indexedTime.Before(neededTime) {
		result.Omissions.Add(activity.OmissionUnindexed)
	}
	result.IsLagging, result.HoldDelay = isLagging, max(time.Since(holdTime), 0)
	return activity.EncodeMessage(result)
}

// isGrowing reports whether run is large and known to be running. Its coarse uses last for as long as it runs, but lack
// the peers that it has first used since its last reading.
func (x *Indexer) isGrowing(run *queuedRun) bool {
	state := x.getRunState(run)
	return state.IsLarge && slices.ContainsFunc(state.Groups, func(group Group) bool { return group.IsOpen })
}

// getIndexedTime returns the time before which only runs that isCounted rejects have changes that the index lacks. It
// needs the mutex.
func (x *Indexer) getIndexedTime(isCounted func(*queuedRun) bool) time.Time {
	if x.state.NeedsScan || x.state.IsScanning || x.damage.Load() != nil {
		return time.Time{}
	}
	return x.queue.findOldestChange(x.readTime, isCounted)
}

// isPending reports whether the wait of run counts as a delay of the index.
func (x *Indexer) isPending(run *queuedRun) bool { return !x.isGrowing(run) && !run.isAbandoned() }

func hasNoError(run *queuedRun) bool { return run.errorTime.IsZero() }

// getIndexDelay is in seconds, and counts from the start of the store during a scan.
func (x *Indexer) getIndexDelay() float64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return time.Since(getLater(x.getIndexedTime(x.isPending), x.openTime)).Seconds()
}

// waitUntilCurrent waits for the changes before demandTime, except for work that has failed or is too expensive to
// repeat in time. isNeeded, which may be nil, selects growing runs that are worth the wait.
func (x *Indexer) waitUntilCurrent(
	ctx context.Context, demandTime time.Time, maxWait time.Duration, isNeeded func(*queuedRun) bool,
) {
	deadline := time.Now().Add(maxWait)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.queue.countScanned() > 2*batchLength || !x.getIndexedTime(hasNoError).Before(demandTime) {
		return
	}
	x.runDemandTime = getLater(x.runDemandTime, demandTime)
	x.wakeLoops(x.wakeups[:2])
	for ctx.Err() == nil {
		reachedTime := x.getIndexedTime(func(run *queuedRun) bool {
			readTime := time.Now()
			if state := x.getRunState(run); x.isGrowing(run) && state.Duration >= maxAwaitedDuration {
				if isNeeded == nil || !isNeeded(run) {
					return false
				}
				readTime = getLater(readTime, deadline.Add(-state.Duration-passInterval))
			}
			return hasNoError(run) && (x.queue.active[run.name] != nil || x.mayReadAt(run, urgentFactor, readTime))
		})
		if !reachedTime.Before(demandTime) || x.readErrorTime.After(demandTime) {
			return
		}
		x.waitForProgress(ctx)
	}
}

// waitForProgress needs the mutex, and releases it meanwhile.
func (x *Indexer) waitForProgress(ctx context.Context) {
	progress := x.progress
	x.mutex.Unlock()
	defer x.mutex.Lock()
	select {
	case <-progress:
	case <-ctx.Done():
	}
}

// HasPassed reports whether the index has all streams of run as they are, and each of its starts has exited with 0.
func (x *Indexer) HasPassed(run *quorum.Run) bool {
	groups, rest := splitGroups(run, x.loadRunState(run.Name).Groups, true)
	return len(rest.Streams) == 0 && !slices.ContainsFunc(listStartIDs(groups), func(id activity.StartID) bool {
		summary := x.loadSummary(id)
		return summary == nil || summary.Outcome != activity.OutcomePassed
	})
}
