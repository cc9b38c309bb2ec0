package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/related"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// scanResult is the starts of a run at one input. Reading the headers of a large run takes longer
// than another store waits for an answer, so the result is kept for the next request.
type scanResult struct {
	input  recording.Hash
	time   time.Time
	done   chan struct{} // is closed once starts and err are set
	starts []recording.Start
	err    error
}

// getStarts returns the starts of run. It scans the run once for each input, but asks for the ages each time, since a reply may lack a store.
func (m *Maintainer) getStarts(ctx context.Context, run *quorum.Run) ([]start, error) {
	m.mutex.Lock()
	result, input := m.scans[run.Name], recording.HashRun(run)
	isNew := result == nil || result.input != input
	if isNew {
		result = &scanResult{input: input, time: m.getTime(), done: make(chan struct{})}
		m.scans[run.Name] = result
	}
	m.mutex.Unlock()
	if isNew {
		if result.starts, result.err = m.catalog.ScanStarts(ctx, run); result.err != nil {
			m.mutex.Lock()
			delete(m.scans, run.Name)
			m.mutex.Unlock()
		}
		close(result.done)
	}
	if <-result.done; result.err != nil {
		return nil, result.err
	}
	ages, err := m.client.GetListedStreamAges(ctx, run)
	if err != nil {
		return nil, err
	}
	starts, now := make([]start, len(result.starts)), m.getTime()
	for index, scanned := range result.starts {
		age := time.Duration(math.MaxInt64)
		var highestAges []time.Duration
		for _, name := range scanned.StreamNames {
			age, highestAges = min(age, ages.Saved[name]), append(highestAges, ages.Highest[name])
		}
		savedLifetime := related.ComputeSavedLifetime(&scanned.Summary, highestAges, now, m.getOverlapMargin())
		starts[index] = start{Start: scanned, savedTime: now.Add(-age), savedLifetime: savedLifetime}
	}
	return starts, nil
}

// findReasonsToKeep returns the failures whose neighbor a run is, and whether those or anything else keeps it, unless its name is reused.
// The caller must be within a call of relationBudget.
func (m *Maintainer) findReasonsToKeep(current *index, known *entry, status *recording.RunStatus) (failures []*failure, isKept bool) {
	keepsRun := func(combination recording.Summary) bool {
		return current.getCombinationState(status.Name, &combination).KeepsRuns
	}
	own := recording.RunStatus{Summary: known.Status.Summary, IsPinned: status.IsPinned, IsMarked: status.IsMarked}
	isKept = own.IsKept() || slices.ContainsFunc(status.Combinations, keepsRun)
	if !isKept || known.Status.HasRepeatedScript {
		failures = current.findRetainingFailures(known)
	}
	return failures, isKept || len(failures) > 0 || len(m.findSurplusFailures(current, known)) > 0
}

// isDue reports whether a start of the run known, which may be nil, may have been saved before deadline, and current
// can decide on it.
func (m *Maintainer) isDue(current *index, known *entry, deadline time.Time) bool {
	return m.retention != 0 && known != nil && known.HasTimes && known.OldestTime.Before(deadline) &&
		current.isUsable() && !m.getTime().Before(known.MinExpiryTime)
}

// mayExpire reports, without asking a store, whether a start of run may be expirable. The caller must be within a call
// of relationBudget.
func (m *Maintainer) mayExpire(current *index, known *entry, run *quorum.Run) bool {
	if known.Status.HasRepeatedScript {
		return true
	}
	_, isKept := m.findReasonsToKeep(current, known, new(recording.DescribeRun(run)))
	return !isKept
}

// findEntryWithTimes is findEntry, and adds the times to the entry of a run that this store has not looked at since it
// became due (getLookDelay). If they change which runs are its neighbors, it leaves them to the next pass.
func (m *Maintainer) findEntryWithTimes(ctx context.Context, current *index, run *quorum.Run) *entry {
	known := current.findEntry(run.Name)
	if known == nil || known.HasTimes || !known.IsCurrent || known.Input != recording.HashRun(run) ||
		recording.IsJoinable(run.Name, len(known.Status.Hosts)) {
		return known
	}
	timed := *known
	if m.updateTimes(ctx, &timed, run, m.getTime()) != nil || timed.getSubject().Encode() != known.getSubject().Encode() {
		current.addDueRuns([]string{run.Name})
		return known
	}
	return &timed
}

// computeDeadline returns the time before which a start of run must have been saved to expire. known may be nil.
func (m *Maintainer) computeDeadline(current *index, known *entry, run *quorum.Run) time.Time {
	if known == nil {
		return time.Time{}
	}
	age := m.getExpiryAge(run)
	// The index covers a start, and whatever overlapped it, only some time after its end.
	coveredTime := getEarlier(current.getSummaryTime(known), current.getCompleteTime())
	return getEarlier(m.getTime().Add(-m.holdClock.getExpiryDelay()).Add(-age), coveredTime.Add(-age/2))
}

// planExpiry returns the objects of run that have expired by this store's clock and setting, or nil.
func (m *Maintainer) planExpiry(ctx context.Context, current *index, run *quorum.Run) ([]quorum.Object, error) {
	known := m.findEntryWithTimes(ctx, current, run)
	deadline := m.computeDeadline(current, known, run)
	var mayExpire bool
	if m.isDue(current, known, deadline) {
		current.relations.runTask(func() { mayExpire = m.mayExpire(current, known, run) })
	}
	if !mayExpire {
		return nil, nil
	}
	starts, err := m.getStarts(ctx, run)
	if err != nil {
		return nil, err
	}
	coverage, err := m.getCoverage(ctx, current, run, starts)
	if err != nil {
		return nil, err
	}
	all := make([]recording.Start, len(starts))
	for index := range starts {
		all[index], starts[index].isCovered = starts[index].Start, slices.ContainsFunc(starts[index].StreamNames, coverage.Includes)
		starts[index].isPromised = needsFullRetention(&all[index]) && m.getTime().Sub(starts[index].savedTime) <= m.retention
	}
	if !coverage.IsEmpty() && !slices.ContainsFunc(starts, func(next start) bool { return next.isCovered }) {
		return nil, nil // what was pinned is missing, so the listing is no basis for a removal
	}
	if known.Status.Input == recording.HashRun(run) && known.Status.IsClean() &&
		slices.ContainsFunc(all, func(next recording.Start) bool { return !next.IsClean() }) {
		return nil, fmt.Errorf("run %q is kept: its summary says that it has succeeded, but its segments do not", run.Name)
	}
	held, releasedHolds, err := m.checkHolds(ctx, current, run)
	if err != nil {
		return nil, err
	}
	current.relations.runTask(func() {
		held = slices.Concat(held, current.findRetainingFailures(known), m.findSurplusFailures(current, known))
	})
	expired := m.selectExpired(starts, deadline, held)
	if err := current.getError(); err != nil { // a failure or a combination may have been missed
		return nil, err
	}
	if len(expired) < len(starts) && !m.hasRepetitions(&known.Status.Summary) { // a listing shows one time for all
		return nil, nil
	}
	if len(expired) > maxExpiredStartCount {
		expired = expired[:maxExpiredStartCount]
	}
	objects, err := m.catalog.SelectStarts(ctx, run, all, expired, coverage)
	if len(objects) > 0 && len(expired) < len(starts) {
		objects = append(objects, releasedHolds...)
	}
	return objects, err
}

// getCoverage returns what pins, marks and combinations keep of the starts of run. A combination without a manifest keeps them by their time.
func (m *Maintainer) getCoverage(ctx context.Context, current *index, run *quorum.Run, starts []start) (quorum.Coverage, error) {
	var keptUntil time.Time
	coverage, err := m.catalog.GetCoverage(ctx, run, func(combination *recording.Summary) bool {
		state := current.getCombinationState(run.Name, combination)
		if state.KeepsRuns && !state.KeptUntil.IsZero() && combination.IsManifestRemoved(run) {
			keptUntil = getLater(keptUntil, state.KeptUntil)
			return false
		}
		return state.KeepsRuns
	})
	if keptUntil.IsZero() || len(starts) == 0 {
		return coverage, err
	}
	first := slices.MinFunc(starts, func(a, b start) int { return a.StartTime.Compare(b.StartTime) }) // the name needs one start of each run
	for _, next := range starts {
		for _, name := range next.StreamNames {
			if !next.StartTime.After(getLater(keptUntil, first.StartTime)) {
				coverage.AddStream(name)
			}
		}
	}
	return coverage, err
}

// maxExpiredStartCount keeps the tombstone of one expiry within the size of an object.
const maxExpiredStartCount = 10000

func (m *Maintainer) planGarbage(ctx context.Context, current *index, run *quorum.Run) ([]quorum.Object, error) {
	garbage, err := m.catalog.SelectGarbage(ctx, run, func(combination *recording.Summary) recording.CombinationState {
		return current.getCombinationState(run.Name, combination)
	})
	return garbage, cmp.Or(err, current.getError())
}

// CheckRemoval returns nil if this store would itself remove what another store proposes to remove from the run name.
// It is the store.Options.CheckRemoval.
func (m *Maintainer) CheckRemoval(ctx context.Context, name string, removals []object.Removal) error {
	current := m.index.Load()
	run, err := m.client.GetRun(ctx, name)
	if err != nil {
		return err
	}
	if !run.IsVerified {
		return errors.New("it has no verified listing of the run")
	}
	for _, plan := range []func() ([]quorum.Object, error){
		func() ([]quorum.Object, error) { return recording.ListEvictable(run), nil },
		func() ([]quorum.Object, error) { return m.planExpiry(ctx, current, run) },
		func() ([]quorum.Object, error) { return m.planGarbage(ctx, current, run) },
		func() ([]quorum.Object, error) {
			remainders, _, err := m.catalog.SelectRemovedScriptObjects(ctx, run, current.newKeepsRunsTest(run.Name))
			return remainders, cmp.Or(err, current.getError())
		},
		func() ([]quorum.Object, error) { return m.planRevivedExpiry(ctx, current.findEntry(run.Name), run) },
		func() ([]quorum.Object, error) {
			remains, _, err := m.client.SelectPartlyExpiredObjects(ctx, run)
			return remains, err
		},
	} {
		objects, planErr := plan()
		allowed := object.Removals{}
		for _, listed := range objects {
			allowed.Add(object.NewRemoval(listed.Info))
		}
		isForbidden := func(removal object.Removal) bool { return !allowed.Covers(removal.Fingerprint, uint64(removal.Length)) }
		if planErr == nil && !slices.ContainsFunc(removals, isForbidden) {
			return nil
		}
		err = cmp.Or(err, planErr)
	}
	return cmp.Or(err, fmt.Errorf("it keeps the run, with a retention of %v at %s",
		m.getExpiryAge(run), m.getTime().UTC().Format(time.RFC3339)))
}
