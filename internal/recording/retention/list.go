package retention

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/recording"
	"reprise/internal/recording/related"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// minBoundedRunCount is the number of runs from which the ranking for a page takes at most maxRankingDuration.
const minBoundedRunCount = 512

// Status is one row of a listing.
type Status struct {
	recording.RunStatus
	// ExpiryTime is the earliest time at which the last start of the run expires. It is zero if some start is kept.
	ExpiryTime time.Time
	// Extension is how much longer it stays while the stores have room.
	Extension time.Duration
	// KeptFor names the failed or running runs without which this one would expire, sorted. Each has a saved hold or combination.
	KeptFor []string
	// NotKeptFor names, if the run expires, the failed runs that it is related to, sorted.
	NotKeptFor []string
	// HasRepetitions says that some starts may expire before ExpiryTime.
	HasRepetitions bool
}

// listing is the runs that decide whether the listed ones expire. It implements runSource.
type listing struct {
	policy
	related.MemoryIndex
	catalog  *recording.Catalog
	subjects []related.Entry
	byName   map[string]*recording.RunStatus
	// heldRuns has, by the name of each owner, the runs with one of its holds.
	heldRuns map[string]map[string]bool
	// combinationOwners has, for each combination, the runs because of which it keeps the others.
	combinationOwners map[recording.Hash][]string
	savedTimes        map[string]time.Time
	relations         map[string]recording.Relations
	// saveErr stops all writes after the first failure. Full stores would otherwise delay each row.
	saveErr atomic.Pointer[error]
}

// ListRuns is recording.Catalog.ListRuns with what keeps each run, or the time at which it expires.
// No expiry removes a run earlier than that, whatever runs arrive or expire afterwards.
func ListRuns(ctx context.Context, catalog *recording.Catalog, filter recording.Filter) (all []Status, _ error) {
	err := VisitRuns(ctx, catalog, filter, func(page []Status) error {
		all = append(all, page...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

func getListingKey(status *recording.RunStatus) string {
	return fmt.Sprint(status.IsAlias, status.Name)
}

// listPage omits the runs in isListed, and adds its own to that.
func listPage(
	ctx context.Context, catalog *recording.Catalog, filter recording.Filter, page recording.Page,
	isListed map[string]bool,
) ([]Status, *recording.SearchResult, error) {
	listed, all, search, err := catalog.ListRunsWithContext(ctx, filter, page)
	if err != nil {
		return nil, nil, err
	}
	isRepeated := func(status recording.RunStatus) bool { return isListed[getListingKey(&status)] }
	listed = slices.DeleteFunc(listed, isRepeated)
	for index := range listed {
		if !listed[index].IsImported {
			isListed[getListingKey(&listed[index])] = true
		}
	}
	current := newListing(ctx, catalog, all)
	if slices.ContainsFunc(listed, func(status recording.RunStatus) bool { return current.isExpirable(&status) && !status.IsPartial }) {
		current.findRelations(ctx, listed, &search)
	}
	statuses := make([]Status, len(listed))
	err = parallel.RunWithLimit(ctx, len(listed), runConcurrency, func(ctx context.Context, index int) error {
		statuses[index] = current.describeRun(ctx, &listed[index])
		return nil
	})
	if saveErr, notify := current.saveErr.Load(), catalog.GetOptions().Notify; saveErr != nil && notify != nil && ctx.Err() == nil {
		notify(fmt.Sprintf("runs that overlapped a failure may stay longer than is shown: %v", *saveErr))
	}
	return statuses, &search, err
}

func newListing(ctx context.Context, catalog *recording.Catalog, all []recording.RunStatus) *listing {
	l := &listing{
		catalog: catalog,
		byName:  map[string]*recording.RunStatus{}, heldRuns: map[string]map[string]bool{}, combinationOwners: map[recording.Hash][]string{},
	}
	for index := range all {
		if status := &all[index]; !status.IsAlias && !status.IsImported {
			l.addRun(status)
		}
	}
	l.addOwnersWithLostData()
	if len(l.subjects) > 0 {
		var requests sync.WaitGroup
		requests.Go(func() { l.retention = catalog.FetchRetention(ctx) })
		requests.Go(func() { l.minRetention = catalog.FetchMinRetention(ctx) })
		requests.Wait()
	}
	return l
}

func (l *listing) addRun(status *recording.RunStatus) {
	l.subjects, l.byName[status.Name] = append(l.subjects, related.Entry{RunStatus: status}), status
	for _, combination := range status.Combinations {
		if id := combination.Recording; status.KeepsCombination(id) {
			l.combinationOwners[id] = append(l.combinationOwners[id], status.Name)
		}
	}
	for _, hold := range status.Holds {
		if hold.IsCausal {
			continue
		}
		ownerName := hold.GetOwnerName()
		if l.heldRuns[ownerName] == nil {
			l.heldRuns[ownerName] = map[string]bool{}
		}
		l.heldRuns[ownerName][status.Name] = true
	}
}

// addOwnersWithLostData adds to combinationOwners the runs whose own summary of a combination was in a lost group.
func (l *listing) addOwnersWithLostData() {
	isSeen := map[recording.Hash]bool{}
	for _, run := range l.subjects {
		for _, combination := range run.Combinations {
			id := combination.Recording
			if isSeen[id] {
				continue
			}
			isSeen[id] = true
			for _, name := range combination.Runs {
				if member := l.byName[name]; member != nil && member.HasLostData {
					l.combinationOwners[id] = append(l.combinationOwners[id], name)
				}
			}
		}
	}
}

func (l *listing) listHeldRuns(ownerName string) map[string]bool { return l.heldRuns[ownerName] }

func (l *listing) isExpirable(status *recording.RunStatus) bool {
	return l.retention > 0 && !status.IsAlias && !status.IsImported && !status.IsKept()
}

// findRelations sets savedTimes and relations. A store has ranked the runs that it has indexed, of which only some are in the listing.
func (l *listing) findRelations(ctx context.Context, listed []recording.RunStatus, search *recording.SearchResult) {
	l.savedTimes = l.fetchSavedTimes(ctx, l.catalog, l.subjects)
	l.completeSubjects(ctx, l.catalog, l.subjects)
	l.MemoryIndex, l.relations = related.NewMemoryIndex(l.subjects), map[string]recording.Relations{}
	isExpirable := map[string]bool{}
	for index := range listed {
		isExpirable[listed[index].Name] = isExpirable[listed[index].Name] || l.isExpirable(&listed[index])
	}
	expirable := slices.DeleteFunc(slices.Clone(l.subjects), func(run related.Entry) bool { return !isExpirable[run.Name] })
	unindexed := slices.DeleteFunc(slices.Clone(expirable), func(run related.Entry) bool { return search.IsRunIndexed(run.Name) })
	for _, run := range expirable {
		l.relations[run.Name] = search.GetIndexedRelations(run.Name)
	}
	allRuns, unindexedRuns := related.NewMemoryIndex(expirable), related.NewMemoryIndex(unindexed)
	hasClockOffsets := slices.ContainsFunc(l.subjects, func(run related.Entry) bool { return len(run.ListLifetimes()) > 1 })
	deadline := time.Now().Add(maxRankingDuration)
	for _, run := range l.subjects {
		if !hasFailures(run.RunStatus) {
			continue
		} else if search.IsPaged && len(l.subjects) >= minBoundedRunCount && time.Now().After(deadline) {
			search.LacksRelations = true
			return
		}
		runs := allRuns
		if search.IsRunIndexed(run.Name) {
			runs = unindexedRuns
		}
		for _, f := range l.rankFailures(l, run) {
			if hasClockOffsets || !f.IgnoresClockOffsets {
				f.addRelations(l.relations, runs)
			}
		}
	}
}

func (l *listing) describeRun(ctx context.Context, run *recording.RunStatus) Status {
	status := Status{RunStatus: *run, HasRepetitions: run.HasRepeatedScript || run.SimilarScriptSpan > 0}
	if !l.isExpirable(run) {
		if l.isRevived(ctx, run) { // only the stores know when they first saw it
			status.ExpiryTime = run.EndTime.Add(l.retention)
		}
		return status
	}
	if run.IsPartial { // a failure that keeps it may be in the absent group
		status.ExpiryTime = run.EndTime.Add(l.getMinRetention())
		return status
	}
	for _, hold := range l.confirmHolds(ctx, run) {
		status.KeptFor = append(status.KeptFor, hold.GetOwnerName())
	}
	for _, combination := range run.Combinations {
		status.KeptFor = append(status.KeptFor, l.combinationOwners[combination.Recording]...)
	}
	slices.Sort(status.KeptFor)
	status.KeptFor = slices.Compact(status.KeptFor)
	if len(status.KeptFor) == 0 {
		status.ExpiryTime = cmp.Or(l.savedTimes[run.Name], run.EndTime).Add(l.getListedRetention(run))
		status.Extension = l.retention - l.getListedRetention(run)
		status.NotKeptFor = slices.Compact(slices.Sorted(slices.Values(l.relations[run.Name].Failures)))
	}
	return status
}

// isRevived reports whether all starts of a lost run expire (revived_starts.go). It returns false after an error.
func (l *listing) isRevived(ctx context.Context, status *recording.RunStatus) bool {
	client := l.catalog.GetOptions().Client
	if l.retention == 0 || status.IsAlias || status.IsImported || status.IsPinned || status.IsPartial || !status.HasLostHost && !status.HasLostData || len(client.GetGroups()) == 1 {
		return false
	}
	run, err := client.GetRun(ctx, status.Name)
	if err != nil {
		return false
	}
	revived, _ := l.catalog.SelectRevivedStarts(ctx, run)
	isRevived := map[object.Key]bool{}
	for _, listed := range revived {
		isRevived[listed.Key] = true
	}
	return len(revived) > 0 && !slices.ContainsFunc(run.Streams, func(stream quorum.Object) bool { return !isRevived[stream.Key] })
}

// confirmHolds saves the holds that run lacks, and returns all that are active.
func (l *listing) confirmHolds(ctx context.Context, run *recording.RunStatus) []recording.Hold {
	active := slices.DeleteFunc(slices.Clone(run.Holds), func(hold recording.Hold) bool {
		owner := l.byName[hold.GetOwnerName()]
		return owner == nil || !hold.IsActive(owner)
	})
	savedCount := len(active)
	for _, hold := range l.relations[run.Name].Holds {
		if !isRedundantHold(&hold, active, &run.Summary) {
			active = append(active, hold)
		}
	}
	if len(active) == savedCount {
		return active
	}
	isConfirmed := l.saveHolds(ctx, run.Name, active[savedCount:])
	if !isConfirmed {
		return active[:savedCount]
	}
	return active
}

func (l *listing) saveHolds(ctx context.Context, runName string, holds []recording.Hold) (isConfirmed bool) {
	if l.saveErr.Load() != nil {
		return false
	}
	isConfirmed, err := l.catalog.SaveHolds(ctx, runName, holds)
	if err != nil {
		l.saveErr.Store(&err)
	}
	return isConfirmed
}

// completeSubjects reads the manifests that the stores read to find neighbors: those of failed runs, and of the runs that overlap one.
func (p policy) completeSubjects(ctx context.Context, catalog *recording.Catalog, subjects []related.Entry) {
	var lifetimes, expirableLifetimes []recording.Interval
	for _, run := range subjects {
		if hasFailures(run.RunStatus) {
			lifetimes = append(lifetimes, run.ListLifetimes()...)
		}
		if !isRetainedUnconditionally(run) {
			expirableLifetimes = append(expirableLifetimes, run.ListLifetimes()...)
		}
	}
	isIncomplete := func(run related.Entry) bool {
		return run.IsTruncated() || run.MayLackResources() && related.HasOverlap(run.ListLifetimes(), expirableLifetimes, p.getOverlapMargin())
	}
	_ = parallel.RunWithLimit(ctx, len(subjects), runConcurrency, func(ctx context.Context, index int) error {
		if run := subjects[index]; isIncomplete(run) && related.HasOverlap(run.ListLifetimes(), lifetimes, p.getOverlapMargin()) {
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

// fetchSavedTimes sets the ClockOffset of each run. It returns, by name, the times from which the stores count the retention
// period, where those differ from the runs' EndTime. Only the stores can tell that the clock of a host was ahead.
func (p policy) fetchSavedTimes(ctx context.Context, catalog *recording.Catalog, runs []related.Entry) map[string]time.Time {
	const ageResolution = time.Second
	var mutex sync.Mutex
	client, savedTimes := catalog.GetOptions().Client, map[string]time.Time{}
	_ = parallel.RunWithLimit(ctx, len(runs), smallRunConcurrency, func(ctx context.Context, index int) error {
		run, snapshot := &runs[index], &quorum.Run{Name: runs[index].Name}
		getDelay := func(ages map[string]time.Duration) time.Duration {
			return time.Since(run.EndTime) - slices.Min(slices.Collect(maps.Values(ages)))
		}
		isEndTimeUsable := func(ages quorum.StreamAges, err error) bool { // whatever a missing store would answer
			if err != nil || len(ages.Saved) == 0 {
				return time.Since(run.EndTime) >= -ageResolution
			}
			return getDelay(getMaxSavedAges(ages)) >= -ageResolution && getDelay(ages.Saved) <= related.MaxClockError
		}
		if isEndTimeUsable(client.GetStreamAgesWithin(ctx, snapshot, 0)) { // a frozen store must not delay each row
			return nil
		}
		ages, err := client.GetStreamAges(ctx, snapshot)
		if isEndTimeUsable(ages, err) {
			return nil
		}
		if len(ages.Saved) == 0 { // its host's clock was ahead by an unknown amount, so it may expire at once
			mutex.Lock()
			defer mutex.Unlock()
			savedTimes[run.Name] = time.Now().Add(-p.getListedRetention(run.RunStatus))
			return nil
		}
		now, savedTime := time.Now(), run.EndTime.Add(getDelay(getMaxSavedAges(ages)))
		// An expiry removes one copy after another, and the remaining ones then look like a run that was only just saved.
		earliestTime := getEarlier(run.EndTime, run.EndTime.Add(getDelay(ages.Highest)))
		period := p.getListedRetention(run.RunStatus)
		if now.Sub(earliestTime) >= period && now.Sub(savedTime) < period && !run.IsKept() {
			isConfirmed, _ := catalog.ConfirmNoExpiry(ctx, run.Name) // false after an error
			if !isConfirmed {
				savedTime = earliestTime
			}
		}
		if p.needsTimes(run.RunStatus, now) {
			run.ClockOffset = computeClockOffset(ages, run.EndTime, now)
			run.SavedLifetime = related.ComputeSavedLifetime(&run.Summary, slices.Collect(maps.Values(ages.Highest)), now, p.getOverlapMargin())
		}
		mutex.Lock()
		defer mutex.Unlock()
		savedTimes[run.Name] = savedTime
		return nil
	})
	return savedTimes
}
