package causes

import (
	"context"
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
		return activity.MergeResults(query, []*activity.Result{{Omissions: activity.Omissions{activity.OmissionNoStores}}}),
			nil
	}
	encoded, err := activity.EncodeMessage(query)
	if err != nil {
		return nil, err
	}
	payloads, isComplete := s.Client.AskEachGroup(ctx,
		storerpc.Request{Method: storerpc.MethodSearchStarts, Payload: [][]byte{encoded}})
	var results []*activity.Result
	for _, payload := range payloads {
		if result, err := activity.DecodeMessage[activity.Result](payload); err == nil {
			results = append(results, result)
		}
	}
	merged := activity.MergeResults(query, results)
	if !isComplete || len(results) < len(payloads) {
		merged.Omissions.Add(activity.OmissionNoAnswer)
	}
	return merged, ctx.Err()
}

// CountStarts returns the number of retained starts of each named script that were active during each of intervals,
// of which the first ends last. The counts of one name are adjacent. Its cost is linear in their sum.
func CountStarts(
	ctx context.Context, source activity.Source, names []string, intervals ...activity.Interval,
) ([]int, activity.Omissions, error) {
	const maxWait = 250 * time.Millisecond
	query := activity.Query{MaxWait: maxWait, Until: intervals[0].End}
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
	if result.IsLagging {
		result.Omissions.Add(activity.OmissionLagging)
	}
	return counts, result.Omissions, nil
}
