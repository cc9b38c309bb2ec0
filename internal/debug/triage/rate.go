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
		interval.Start = retainedTime
		intervals = append(intervals, interval)
	}
	counts, omissions, err := causes.CountStarts(ctx, causes.Stores{Client: options.Client}, names, intervals...)
	if err != nil {
		return ctx.Err() // the groups are useful without their rates
	}
	isComplete := !slices.Contains(omissions, activity.OmissionNoAnswer) &&
		!slices.Contains(omissions, activity.OmissionUnindexed)
	isComparable := filter.RunPattern == "" && filter.HostPattern == "" && len(filter.Peers)+len(filter.Labels) == 0
	for index := range groups {
		group := &groups[index]
		nameIndex, _ := slices.BinarySearch(names, group.Script)
		group.StartCount = max(counts[nameIndex*len(intervals)], group.Count)
		retainedCount := counts[(nameIndex+1)*len(intervals)-1]
		expiredCount, _ := slices.BinarySearchFunc(
			group.Failures,
			interval.Start,
			func(failure Failure, start activity.Time) int {
				return cmp.Compare(activity.NewTime(failure.Time), start)
			},
		)
		failureCount, hasFixedName := group.Count-expiredCount, getScriptPattern(group.Script) == group.Script
		if isComplete && isComparable && hasFixedName && retainedCount >= max(failureCount, 1) {
			group.Rate = new(float64(failureCount) / float64(retainedCount))
		}
	}
	return nil
}
