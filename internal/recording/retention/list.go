package retention

import (
	"context"
	"maps"
	"slices"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

// Status is one row of a listing.
type Status struct {
	recording.RunStatus
	// ExpiryTime is when the last start of the run expires. It is zero if some start is kept.
	ExpiryTime time.Time
	// KeptFor names the failed or running runs without which this one would expire, sorted.
	KeptFor []string
}

// ListRuns is recording.Catalog.ListRuns with the time at which each run expires, by the catalog's retention period.
func ListRuns(ctx context.Context, catalog *recording.Catalog, filter recording.Filter) ([]Status, error) {
	listed, all, search, err := catalog.ListRunsWithContext(ctx, filter)
	if err != nil {
		return nil, err
	}
	var subjects []subject
	combinationKeepers := map[recording.Hash][]string{}
	for index := range all {
		if status := &all[index]; !status.IsAlias && !status.IsImported {
			subjects = append(subjects, subject{RunStatus: status})
			for _, combination := range status.Combinations {
				if id := combination.Recording; status.KeepsCombination(id) {
					combinationKeepers[id] = append(combinationKeepers[id], status.Name)
				}
			}
		}
	}
	options := catalog.GetOptions()
	rules := policy{options.Retention}
	if slices.ContainsFunc(listed, func(status recording.RunStatus) bool { return status.IsClean() }) {
		rules.completeSubjects(ctx, catalog, subjects)
	}
	neighbors, statuses := rules.findNeighbors(subjects), make([]Status, len(listed))
	return statuses, parallel.RunWithLimit(ctx, len(listed), runConcurrency, func(ctx context.Context, index int) error {
		status := &statuses[index]
		status.RunStatus = listed[index]
		if options.Retention == 0 || status.IsAlias || status.IsImported || status.IsKept() {
			return nil
		}
		// A store has ranked the runs that it has indexed, of which only some are here.
		isIndexed := func(name string) bool {
			_, isUnindexed := slices.BinarySearch(search.Unindexed, name)
			return search.IsIndexed && !isUnindexed
		}
		if isIndexed(status.Name) {
			status.KeptFor = slices.DeleteFunc(slices.Clone(search.KeptFor[status.Name]), func(name string) bool { return !isIndexed(name) })
		}
		for _, other := range neighbors[status.Name] {
			if !isIndexed(status.Name) || !isIndexed(other.Name) {
				status.KeptFor = append(status.KeptFor, other.Name)
			}
		}
		for _, combination := range status.Combinations {
			status.KeptFor = append(status.KeptFor, combinationKeepers[combination.Recording]...)
		}
		slices.Sort(status.KeptFor)
		if status.KeptFor = slices.Compact(status.KeptFor); len(status.KeptFor) == 0 {
			status.ExpiryTime = getExpiryTime(ctx, options, &status.RunStatus)
		}
		return nil
	})
}

// completeSubjects reads the manifests that the stores read to find neighbors: those of failed runs, and of the runs that overlap one.
func (p policy) completeSubjects(ctx context.Context, catalog *recording.Catalog, subjects []subject) {
	var lifetimes []recording.Interval
	for _, run := range subjects {
		if run.IsFailed() || run.IsRunning {
			lifetimes = append(lifetimes, run.listLifetimes()...)
		}
	}
	_ = parallel.RunWithLimit(ctx, len(subjects), runConcurrency, func(ctx context.Context, index int) error {
		if run := subjects[index]; run.IsTruncated() && overlaps(run.listLifetimes(), lifetimes, p.getOverlapMargin()) {
			_ = catalog.CompleteStatus(ctx, run.RunStatus) // one unreadable manifest must not hide the listing
		}
		return nil
	})
}

// getExpiryTime asks the stores only about a run whose host's clock seems to be wrong.
func getExpiryTime(ctx context.Context, options recording.Options, status *recording.RunStatus) time.Time {
	expiryTime := status.EndTime.Add(options.Retention)
	if time.Since(expiryTime) <= maxClockError && time.Until(status.EndTime) <= maxClockError {
		return expiryTime
	}
	ages, err := options.Client.GetStreamAges(ctx, &quorum.Run{Name: status.Name})
	if err != nil || len(ages.Saved) == 0 {
		return expiryTime
	}
	return time.Now().Add(options.Retention - slices.Min(slices.Collect(maps.Values(getMaxSavedAges(ages))))).UTC()
}
