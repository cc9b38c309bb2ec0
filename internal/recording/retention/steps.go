package retention

// This file computes the intervals in which the successful scripts that stay with a failure keep neighbors.
//
// The invariant: every start that selectExpired retains for a failure or mark of its run is, within one
// retention period of that failure, inside an interval of listFailures.

import (
	"slices"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/related"
)

// stepWindow is such an interval. Each has its own maxNeighborCount.
type stepWindow struct {
	recording.Interval
	origin related.Origin // the side at which the failure is
}

func getEarlier(a, b time.Time) time.Time {
	return slices.MinFunc([]time.Time{a, b}, time.Time.Compare)
}

// listStepWindows returns the windows of run around failures, the intervals of its failed scripts and marks.
func (p policy) listStepWindows(run *recording.RunStatus, failures []recording.Interval) []stepWindow {
	failures = slices.SortedStableFunc(slices.Values(failures), func(a, b recording.Interval) int { return a.End.Compare(b.End) })
	timeline, markTimeline := recording.NewStartTimeline(run.NearbyStarts), recording.NewStartTimeline(run.StartsNearMarks)
	windows := splitSpans(failures, func(failed recording.Interval) recording.Interval {
		span := timeline.GetNearbySpan(failed, p.getStep())
		if slices.ContainsFunc(run.MarkedEnds, failed.End.Equal) { // a summary is independent of marks, so NearbyStarts lacks theirs
			span.End = getLater(span.End, getEarlier(run.EndTime, failed.End.Add(p.getStep())))
			span.End = getLater(span.End, markTimeline.GetNearbySpan(recording.Interval{Start: failed.End, End: failed.End}, p.getStep()).End)
		}
		return span
	})
	steps := run.Steps
	if !run.DatedSteps.End.IsZero() && min(run.SimilarScriptSpan, run.UseSpan) <= p.retention { // see findRepetitions
		steps = run.DatedSteps
	}
	if !steps.End.IsZero() { // a script with changing arguments has steps without end
		windows = append(windows, splitSpans(failures, func(failed recording.Interval) recording.Interval {
			return recording.Interval{Start: getLater(steps.Start, failed.Start.Add(-p.retention)), End: getEarlier(steps.End, failed.End.Add(p.retention))}
		})...)
	}
	return windows
}

// splitSpans divides the span of each of failures, which are sorted by End, at that End, so that later runs displace no neighbor of an earlier step.
// It omits what an adjacent failure covers, so that frequent failures do not each search the same runs.
func splitSpans(failures []recording.Interval, getSpan func(failed recording.Interval) recording.Interval) (windows []stepWindow) {
	spans := make([]recording.Interval, len(failures))
	for index, failed := range slices.Backward(failures) {
		if spans[index] = getSpan(failed); index+1 < len(spans) {
			spans[index].Start = getEarlier(spans[index].Start, spans[index+1].Start)
		}
	}
	var latestEnd time.Time
	for index, failed := range failures {
		latestEnd = getLater(latestEnd, spans[index].End)
		before := recording.Interval{Start: spans[index].Start, End: getEarlier(latestEnd, failed.End)}
		after := recording.Interval{Start: getLater(spans[index].Start, failed.End), End: latestEnd}
		if index > 0 {
			before.Start = getLater(before.Start, failures[index-1].End)
		}
		if index+1 < len(spans) {
			after.End = getEarlier(after.End, getEarlier(spans[index+1].Start, failures[index+1].End))
		}
		if before.Start.Before(failed.Start) && !before.Start.After(before.End) {
			windows = append(windows, stepWindow{before, related.OriginEnd})
		}
		if after.End.After(failed.End) && !after.Start.After(after.End) {
			windows = append(windows, stepWindow{after, related.OriginStart})
		}
	}
	return windows
}
