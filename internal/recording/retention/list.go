package retention

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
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
	// NotKeptFor names, if the run expires, the failed runs that would keep it but for maxNeighborCount, sorted.
	NotKeptFor []string
	// HasRepetitions says that some starts may expire before ExpiryTime.
	HasRepetitions bool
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
	var neighbors map[string][]*failure
	overlapped := map[string][]string{}
	var savedTimes map[string]time.Time
	if options.Retention > 0 && slices.ContainsFunc(listed, func(status recording.RunStatus) bool { return !status.IsKept() }) {
		rules.completeSubjects(ctx, catalog, subjects)
		candidates := rules.findCandidates(subjects)
		for other, runs := range candidates {
			for _, run := range runs {
				if other.IsFailed() {
					overlapped[run.Name] = append(overlapped[run.Name], other.Name)
				}
			}
		}
		neighbors, savedTimes = selectAllNeighbors(candidates), rules.fetchSavedTimes(ctx, options.Client, subjects)
		if slices.ContainsFunc(subjects, func(run subject) bool { return run.clockOffset != 0 }) { // see newUncorrectedFailure
			rules.completeSubjects(ctx, catalog, subjects)
			for name, failures := range rules.findNeighbors(subjects) {
				neighbors[name] = append(neighbors[name], failures...)
			}
		}
	}
	statuses := make([]Status, len(listed))
	return statuses, parallel.RunWithLimit(ctx, len(listed), runConcurrency, func(ctx context.Context, index int) error {
		status := &statuses[index]
		status.RunStatus, status.HasRepetitions = listed[index], rules.hasRepetitions(&listed[index].Summary)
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
			status.ExpiryTime = cmp.Or(savedTimes[status.Name], status.EndTime).Add(options.Retention)
			indexed := slices.DeleteFunc(slices.Clone(search.NotKeptFor[status.Name]), func(name string) bool { return !isIndexed(name) })
			status.NotKeptFor = slices.Compact(slices.Sorted(slices.Values(append(indexed, overlapped[status.Name]...))))
		}
		return nil
	})
}

// completeSubjects reads the manifests that the stores read to find neighbors: those of failed runs, and of the runs that overlap one.
func (p policy) completeSubjects(ctx context.Context, catalog *recording.Catalog, subjects []subject) {
	var lifetimes, expirableLifetimes []recording.Interval
	for _, run := range subjects {
		if run.IsFailed() || run.IsRunning {
			lifetimes = append(lifetimes, run.listLifetimes()...)
		}
		if !run.staysAnyway() {
			expirableLifetimes = append(expirableLifetimes, run.listLifetimes()...)
		}
	}
	isIncomplete := func(run subject) bool {
		return run.IsTruncated() || run.MayLackResources() && overlaps(run.listLifetimes(), expirableLifetimes, p.getOverlapMargin())
	}
	_ = parallel.RunWithLimit(ctx, len(subjects), runConcurrency, func(ctx context.Context, index int) error {
		if run := subjects[index]; isIncomplete(run) && overlaps(run.listLifetimes(), lifetimes, p.getOverlapMargin()) {
			_ = catalog.CompleteStatus(ctx, run.RunStatus) // one unreadable manifest must not hide the listing
		}
		if status := subjects[index].RunStatus; needsMarkedEnds(status) && status.MarkedEnds == nil {
			if run, err := catalog.GetOptions().Client.GetRun(ctx, status.Name); err == nil {
				status.MarkTimes, _ = catalog.GetMarkTimes(ctx, run) // likewise
			}
		}
		return nil
	})
}

// fetchSavedTimes sets the clockOffset of each run. It returns, by name, the times from which the stores count the retention
// period, where those differ from the runs' EndTime. Only the stores can tell that the clock of a host was ahead.
func (p policy) fetchSavedTimes(ctx context.Context, client *quorum.Client, runs []subject) map[string]time.Time {
	const ageResolution = time.Second
	var mutex sync.Mutex
	savedTimes := map[string]time.Time{}
	_ = parallel.RunWithLimit(ctx, len(runs), runConcurrency, func(ctx context.Context, index int) error {
		run, snapshot := &runs[index], &quorum.Run{Name: runs[index].Name}
		getDelay := func(ages map[string]time.Duration) time.Duration {
			return time.Since(run.EndTime) - slices.Min(slices.Collect(maps.Values(ages)))
		}
		isEndTimeUsable := func(ages quorum.StreamAges, err error) bool { // whatever a missing store would answer
			return err != nil || len(ages.Saved) == 0 || getDelay(getMaxSavedAges(ages)) >= -ageResolution && getDelay(ages.Saved) <= maxClockError
		}
		if isEndTimeUsable(client.GetStreamAgesWithin(ctx, snapshot, 0)) { // a frozen store must not delay each row
			return nil
		}
		if ages, err := client.GetStreamAges(ctx, snapshot); !isEndTimeUsable(ages, err) {
			mutex.Lock()
			defer mutex.Unlock()
			if savedTimes[run.Name] = run.EndTime.Add(getDelay(getMaxSavedAges(ages))); p.needsTimes(run.RunStatus, time.Now()) {
				run.clockOffset = computeClockOffset(ages, run.EndTime, time.Now())
			}
		}
		return nil
	})
	return savedTimes
}
