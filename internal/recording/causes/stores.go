package causes

import (
	"context"
	"slices"
	"sync"
	"time"

	"reprise/internal/recording/activity"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// Stores is the activity.Source of all starts in the stores. Each group indexes its own.
type Stores struct{ Client *quorum.Client }

// RunQuery implements activity.Source. A group that does not answer is an omission, and so is a nil Client.
func (s Stores) RunQuery(ctx context.Context, query *activity.Query) (*activity.Result, error) {
	if s.Client == nil {
		return activity.MergeResults(query, []*activity.Result{{Omissions: activity.Omissions{activity.OmissionNoStores}}}), nil
	}
	encoded, err := activity.EncodeMessage(query)
	if err != nil {
		return nil, err
	}
	payloads, absent := s.Client.AskEachGroup(ctx, storerpc.Request{Method: storerpc.MethodSearchStarts, Payload: [][]byte{encoded}})
	var results []*activity.Result
	for _, payload := range payloads {
		if result, err := activity.DecodeMessage[activity.Result](payload); err == nil {
			results = append(results, result)
		}
	}
	merged := activity.MergeResults(query, results)
	if len(absent) > 0 || len(results) < len(payloads) {
		merged.Omissions.Add(activity.OmissionNoAnswer)
	}
	return merged, ctx.Err()
}

// CountStarts returns the number of retained starts of each named script that were active during each of intervals, which
// have the same end. The counts of one name are adjacent.
func CountStarts(
	ctx context.Context, source activity.Source, names []string, intervals ...activity.Interval,
) ([]int, activity.Omissions, error) {
	query := activity.Query{MaxWait: time.Second, Until: intervals[0].End}
	for _, name := range names {
		for _, interval := range intervals {
			for _, hasPassed := range []bool{false, true} {
				query.Lookups = append(query.Lookups,
					activity.Lookup{Term: activity.NewScriptTerm(name, hasPassed), Interval: interval, NeedsCount: true})
			}
		}
	}
	result, err := source.RunQuery(ctx, &query)
	if err != nil {
		return nil, nil, err
	}
	counts := make([]int, len(names)*len(intervals))
	for index, matches := range result.Matches {
		counts[index/2] += matches.Count
	}
	return counts, result.Omissions, nil
}

// WaitForHolds waits, for at most maxWait, until each failure that is saved has its holds. A listing then shows what it keeps.
func (s Stores) WaitForHolds(ctx context.Context, maxWait time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	_, _ = s.RunQuery(ctx, &activity.Query{MaxWait: maxWait, NeedsHolds: true}) // without them a listing only promises less
}

// HoldClock tells an expiry until when all failures have saved their holds. It is safe for concurrent use.
type HoldClock struct {
	Stores
	// lock is held during a query. It is a channel, since a wait for a mutex would stop the virtual clock of a simulation.
	lock                chan struct{}
	lockOnce            sync.Once
	queryTime, holdTime time.Time
}

// GetHoldTime returns a time of this host's clock before which no failure in any group lacks its holds, or zero if none is known.
func (c *HoldClock) GetHoldTime(ctx context.Context) time.Time {
	const maxAge, timeout = time.Second, 3 * time.Second
	c.lockOnce.Do(func() { c.lock = make(chan struct{}, 1) })
	c.lock <- struct{}{}
	defer func() { <-c.lock }()
	if time.Since(c.queryTime) < maxAge {
		return c.holdTime
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	startTime := time.Now()
	result, err := c.RunQuery(ctx, &activity.Query{})
	if err == nil && !slices.Contains(result.Omissions, activity.OmissionNoAnswer) && !result.IsLagging {
		c.holdTime = startTime.Add(-result.HoldDelay)
	}
	c.queryTime = time.Now()
	return c.holdTime
}
