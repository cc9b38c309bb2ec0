package triage

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/recording/causes"
)

// minApproximateStartCount is the least count of starts that gives a rate while the latest are not indexed.
const minApproximateStartCount = 100

// FormatRate returns a percentage, or "-".
func (g *Group) FormatRate() string {
	if g.Rate == nil {
		return "-"
	}
	return fmt.Sprintf("%.3g%%", *g.Rate*100)
}

// addRates sets StartCount, and Rate if that is known. The index counts starts only by name and time.
func (l *Lister) addRates(ctx context.Context, groups []Group, filter recording.Filter) error {
	options, names := l.Catalog.GetOptions(), make([]string, len(groups))
	for index := range groups {
		names[index], groups[index].StartCount = groups[index].Script, groups[index].Count
	}
	if len(groups) == 0 || options.Client == nil {
		return nil
	}
	slices.Sort(names)
	names = slices.Compact(names)
	interval := activity.Interval{
		Start: activity.NewTime(cmp.Or(filter.Since, time.Unix(0, 0))),
		End:   activity.NewTime(cmp.Or(filter.Until, time.Now())),
	}
	intervals := []activity.Interval{interval}
	if retainedTime := activity.NewTime(time.Now().Add(-options.Retention)); interval.Start < retainedTime {
		earlier := activity.Interval{Start: interval.Start, End: min(retainedTime, interval.End)}
		interval.Start = retainedTime
		intervals = []activity.Interval{interval, earlier}
	}
	counts, omissions, err := causes.CountStarts(ctx, causes.Stores{Client: options.Client}, names, intervals...)
	if err != nil {
		return ctx.Err() // the groups are useful without their rates
	}
	isComparable := filter.RunPattern == "" && filter.HostPattern == "" && len(filter.Peers)+len(filter.Labels) == 0 &&
		!slices.Contains(omissions, activity.OmissionHidden) &&
		!slices.Contains(omissions, activity.OmissionNoAnswer) && !slices.Contains(omissions, activity.OmissionLagging)
	// The index of a busy fleet always lacks the last seconds, which barely change a large count.
	minStartCount := 1
	if slices.Contains(omissions, activity.OmissionUnindexed) {
		minStartCount = minApproximateStartCount
	}
	for index := range groups {
		group := &groups[index]
		nameIndex, _ := slices.BinarySearch(names, group.Script)
		ownCounts := counts[nameIndex*len(intervals):][:len(intervals)]
		retainedCount, earlierCount := ownCounts[0], 0
		if len(ownCounts) > 1 {
			earlierCount = ownCounts[1]
		}
		group.StartCount = max(retainedCount+earlierCount, group.Count)
		failureCount := group.countFailuresSince(interval.Start)
		hasFixedName := getScriptPattern(group.Script) == group.Script
		if isComparable && hasFixedName && retainedCount >= max(failureCount, minStartCount) {
			group.Rate = new(float64(failureCount) / float64(retainedCount))
		}
	}
	return nil
}

func (g *Group) countFailuresSince(start activity.Time) int {
	earlierCount, _ := slices.BinarySearchFunc(g.Failures, start, func(failure Failure, start activity.Time) int {
		return cmp.Compare(activity.NewTime(failure.Time), start)
	})
	return len(g.Failures) - earlierCount
}
