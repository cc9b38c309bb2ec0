package retention

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/recording"
	"reprise/internal/recording/lifetimes"
	"reprise/internal/storage/quorum"
)

// Status is one row of a listing.
type Status struct {
	recording.RunStatus
	// ExpiryTime is the earliest time at which the last start of the run expires. It is zero if some start is kept.
	ExpiryTime time.Time
	// MayStayLonger says that the run expires then only if the disks are nearly full, or, if it has failed, only beyond the
	// limit of its failure group.
	MayStayLonger bool
	// KeptFor names the failed or running runs without which this one would expire, sorted. Each has a saved hold or combination.
	KeptFor []string
	// HasRepetitions says that some starts may expire before ExpiryTime.
	HasRepetitions bool
}

// listing is the runs that decide whether those of one page expire.
type listing struct {
	recording.RetentionSettings
	catalog *recording.Catalog
	byName  map[string]*recording.RunStatus
	// combinationOwners has, for each combination, the runs because of which it keeps the others.
	combinationOwners map[recording.Hash][]string
}

// ListRuns returns all pages of ScanRuns.
func ListRuns(ctx context.Context, catalog *recording.Catalog, filter recording.Filter) (statuses []Status, err error) {
	statuses = []Status{}
	err = ScanRuns(ctx, catalog, filter, func(page []Status) error {
		statuses = append(statuses, page...)
		return nil
	})
	return statuses, err
}

// ScanRuns is recording.Catalog.ScanRuns with what keeps each run, or the time at which it expires.
// No expiry removes a run earlier than that, whatever runs arrive or expire afterwards.
func ScanRuns(ctx context.Context, catalog *recording.Catalog, filter recording.Filter, visit func(page []Status) error) error {
	getSettings := sync.OnceValue(func() recording.RetentionSettings { return catalog.FetchRetentionSettings(ctx) })
	return catalog.ScanRuns(ctx, filter, func(page []recording.RunStatus) error {
		l := &listing{catalog: catalog, byName: map[string]*recording.RunStatus{}, combinationOwners: map[recording.Hash][]string{}}
		if slices.ContainsFunc(page, func(run recording.RunStatus) bool { return !run.IsImported }) {
			l.RetentionSettings = getSettings()
		}
		others, err := catalog.ListDecidingRuns(ctx, page, l.isExpirable)
		if err != nil {
			return err
		}
		l.addRuns(slices.Concat(page, others))
		statuses := make([]Status, len(page))
		err = parallel.RunWithLimit(ctx, len(page), runConcurrency, func(ctx context.Context, index int) error {
			statuses[index] = l.describeRun(ctx, &page[index])
			return nil
		})
		if err != nil {
			return err
		}
		return visit(statuses)
	})
}

func (l *listing) addRuns(runs []recording.RunStatus) {
	members := map[recording.Hash][]string{}
	for index := range runs {
		run := &runs[index]
		if run.IsAlias || run.IsImported {
			continue
		}
		l.byName[run.Name] = run
		for _, combination := range run.Combinations {
			id := combination.Recording
			if len(combination.Runs) > len(members[id]) {
				members[id] = combination.Runs
			}
			if run.KeepsCombination(id) {
				l.combinationOwners[id] = append(l.combinationOwners[id], run.Name)
			}
		}
	}
	for id, names := range members {
		for _, name := range names {
			if member := l.byName[name]; member != nil && member.HasLostData { // its own summary of the combination may be lost
				l.combinationOwners[id] = append(l.combinationOwners[id], name)
			}
		}
	}
}

// isExpirable includes a run whose gaps may all close: one with a part in an absent group, or under a limit a failed one that goes on.
func (l *listing) isExpirable(run *recording.RunStatus) bool {
	isKept := run.IsAlias || run.IsImported || run.IsPinned || run.IsMarked
	mayLoseGaps := run.IsUnverified || l.FailureLimit > 0 && run.HasFailed && run.IsRunning
	return l.Retention > 0 && !isKept && (mayLoseGaps || (&costCap{failureLimit: l.FailureLimit}).hasExpirableOutcome(run))
}

func (l *listing) describeRun(ctx context.Context, run *recording.RunStatus) Status {
	status := Status{RunStatus: *run, HasRepetitions: run.HasRepeatedScript || run.SimilarScriptSpan > 0}
	if !l.isExpirable(run) {
		return status
	}
	for _, hold := range run.Holds {
		// The hold on a failed run can end before its owner does (surplus_holds.go).
		if owner := l.byName[hold.GetOwnerName()]; owner != nil && hold.IsActive(owner) && !run.HasFailed {
			status.KeptFor = append(status.KeptFor, hold.GetOwnerName())
		}
	}
	for _, combination := range run.Combinations {
		status.KeptFor = append(status.KeptFor, l.combinationOwners[combination.Recording]...)
	}
	slices.Sort(status.KeptFor)
	status.KeptFor = slices.Compact(status.KeptFor)
	if len(status.KeptFor) == 0 {
		status.ExpiryTime, status.MayStayLonger = l.getSavedTime(ctx, run).Add(l.MinimumRetention),
			l.MinimumRetention < l.Retention || run.HasFailed
	}
	return status
}

// getSavedTime returns the time from which the stores count the retention period. Only they can tell that the clock of a host was ahead.
func (l *listing) getSavedTime(ctx context.Context, run *recording.RunStatus) time.Time {
	const ageResolution = time.Second
	getDelay := func(ages map[string]time.Duration, now time.Time) time.Duration {
		return now.Sub(run.EndTime) - slices.Min(slices.Collect(maps.Values(ages)))
	}
	isEndTimeUsable := func(ages quorum.StreamAges) bool { // whatever a missing store would answer
		return len(ages.Saved) > 0 &&
			getDelay(getMaxSavedAges(ages), ages.Time) >= -ageResolution && getDelay(ages.Saved, ages.Time) <= lifetimes.MaxClockError
	}
	client, snapshot, ages := l.catalog.GetOptions().Client, &quorum.Run{Name: run.Name}, run.ListedAges
	if ages.Saved == nil {
		ages, _ = client.GetStreamAgesWithin(ctx, snapshot, 0) // a frozen store must not delay each row, and a failure leaves no ages
	}
	if !isEndTimeUsable(ages) && !ages.IsComplete {
		if complete, err := client.GetStreamAges(ctx, snapshot); err == nil {
			ages = complete
		}
	}
	if isEndTimeUsable(ages) {
		return run.EndTime
	} else if len(ages.Saved) == 0 { // it may have expired during the listing, whatever the clock of its host said
		return getEarlier(run.EndTime, time.Now().Add(-l.MinimumRetention))
	}
	savedTime := run.EndTime.Add(getDelay(getMaxSavedAges(ages), ages.Time))
	// An expiry removes one copy after another, and the remaining ones then look like a run that was only just saved.
	earliestTime := getEarlier(run.EndTime, run.EndTime.Add(getDelay(ages.Highest, ages.Time)))
	if slices.Contains(slices.Collect(maps.Values(ages.Saved)), 0) { // the only copy may be one that a store has fetched lately
		earliestTime = getEarlier(earliestTime, time.Now().Add(-l.MinimumRetention))
	}
	if time.Since(earliestTime) >= l.MinimumRetention && time.Since(savedTime) < l.MinimumRetention {
		if isConfirmed, _ := l.catalog.ConfirmNoExpiry(ctx, run.Name); !isConfirmed { // false after an error
			return earliestTime
		}
	}
	return savedTime
}
