package retention

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/recording"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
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

// getStarts returns the starts of run. It scans the run once for each input, but takes the ages each time.
func (m *Maintainer) getStarts(ctx context.Context, run *quorum.Run, deadline time.Time) ([]start, error) {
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
	ages, isKnown := run.GetListedAges()
	// The store that a listing lacks matters only if one of the others has a new copy.
	if !isKnown || !m.getTime().Add(-slices.Min(slices.Collect(maps.Values(ages.Saved)))).Before(deadline) {
		var err error
		if ages, err = m.client.GetStreamAges(ctx, run); err != nil {
			return nil, err
		}
	}
	starts, now := make([]start, len(result.starts)), m.getTime()
	for index, scanned := range result.starts {
		age := time.Duration(math.MaxInt64)
		for _, name := range scanned.StreamNames {
			age = min(age, ages.Saved[name])
		}
		starts[index] = start{Start: scanned, savedTime: now.Add(-age)}
	}
	return starts, nil
}

// findReasonsToKeep returns the active holds of a run, and whether those or anything else keeps it, unless its name is reused.
func (v *view) findReasonsToKeep(known *entry, status *recording.RunStatus) (holds []recording.Hold, isKept bool) {
	keepsRun := func(combination recording.Summary) bool {
		return v.getCombinationState(status.Name, &combination).KeepsRuns
	}
	if status.IsPinned || status.IsMarked || !v.hasExpirableOutcome(&known.Status) || slices.ContainsFunc(status.Combinations, keepsRun) {
		return nil, true
	}
	holds = v.selectKeepingHolds(known, status.Holds)
	return holds, len(holds) > 0
}

// subtractHoldDelay moves a deadline back, since a failure that has no holds yet may need any start that had not expired when it was saved.
func (m *Maintainer) subtractHoldDelay(ctx context.Context, deadline time.Time) time.Time {
	if m.getHoldTime == nil {
		return deadline
	}
	now := m.getTime()
	return deadline.Add(-max(now.Sub(m.getHoldTime(ctx)), 0))
}

// mayExpire reports, without reading the run, whether a start of it may have been saved before deadline and be expirable.
func (v *view) mayExpire(known *entry, status *recording.RunStatus, deadline time.Time) bool {
	if v.retention == 0 || !known.HasSummary || known.SavedTime.IsZero() || !known.SavedTime.Before(deadline) {
		return false
	}
	if known.Status.HasRepeatedScript {
		return true
	}
	_, isKept := v.findReasonsToKeep(known, status)
	return !isKept
}

// planExpiry returns the objects of run that have expired by this store's clock and settings, or nil. known is its present entry.
func (v *view) planExpiry(ctx context.Context, run *quorum.Run, known *entry, status *recording.RunStatus) ([]quorum.Object, error) {
	if !v.mayExpire(known, status, v.deadline) {
		return nil, nil
	}
	starts, err := v.getStarts(ctx, run, v.deadline)
	if err != nil {
		return nil, err
	}
	coverage, err := v.getCoverage(ctx, run, starts)
	if err != nil {
		return nil, err
	}
	all := make([]recording.Start, len(starts))
	for index := range starts {
		all[index], starts[index].isCovered = starts[index].Start, slices.ContainsFunc(starts[index].StreamNames, coverage.Includes)
	}
	if !coverage.IsEmpty() && !slices.ContainsFunc(starts, func(next start) bool { return next.isCovered }) {
		return nil, nil // what was pinned is missing, so the listing is no basis for a removal
	}
	if known.Status.Input == known.Input && known.Status.IsClean() &&
		slices.ContainsFunc(all, func(next recording.Start) bool { return !next.IsClean() }) {
		return nil, fmt.Errorf("run %q is kept: its summary says that it has succeeded, but its segments do not", run.Name)
	}
	v.releaseOutcomes(run, starts, known)
	expired := v.selectExpired(starts, v.deadline, v.selectKeepingHolds(known, status.Holds))
	if len(expired) < len(starts) && !v.hasRepetitions(&known.Status.Summary) { // a listing shows one time for all
		return nil, nil
	}
	expired = expired[:min(len(expired), maxExpiredStartCount)]
	objects, err := v.catalog.SelectStarts(ctx, run, all, expired, coverage)
	for _, record := range recording.ListHoldRecords(run) {
		if len(objects) > 0 && len(expired) < len(starts) && len(v.selectActiveHolds(record.Holds)) == 0 {
			objects = append(objects, record.Object)
		}
	}
	return objects, err
}

// releaseOutcomes makes the starts count as successful whose failure or refusal is no reason to keep them.
// A refusal beside a recorded script stays, since it is the gap of their run.
func (v *view) releaseOutcomes(run *quorum.Run, starts []start, known *entry) {
	isRefused := known.Status.IsRefused() && !slices.ContainsFunc(starts, func(next start) bool { return !next.HasOnlyRefusals })
	surplus := v.listSurplusFailures(run, starts)
	for index := range starts {
		if _, isSurplus := slices.BinarySearch(surplus, index); isSurplus || isRefused {
			starts[index].HasSucceeded, starts[index].IsIncomplete = true, false
		}
	}
}

// getCoverage returns what pins, marks and combinations keep of the starts of run. A combination without a manifest keeps them by their time.
func (v *view) getCoverage(ctx context.Context, run *quorum.Run, starts []start) (quorum.Coverage, error) {
	var keptUntil time.Time
	coverage, err := v.catalog.GetCoverage(ctx, run, func(combination *recording.Summary) bool {
		state := v.getCombinationState(run.Name, combination)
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

func (v *view) planGarbage(ctx context.Context, run *quorum.Run) ([]quorum.Object, error) {
	return v.catalog.SelectGarbage(ctx, run, func(combination *recording.Summary) recording.CombinationState {
		return v.getCombinationState(run.Name, combination)
	})
}

// CheckRemovals returns, for each proposal of another store, nil if this store would itself remove the same.
// It is the store.Options.CheckRemovals.
func (m *Maintainer) CheckRemovals(ctx context.Context, proposals []storerpc.Proposal) []error {
	names := make([]string, len(proposals))
	for index, proposal := range proposals {
		names[index] = proposal.Run
	}
	var runs []*quorum.Run
	err := m.client.ScanNamedRuns(ctx, names, []string{""}, func(listed []*quorum.Run, _ bool) { runs = append(runs, listed...) })
	results, v := slices.Repeat([]error{err}, len(proposals)),
		m.newView(ctx, m.index.Load(), m.subtractHoldDelay(ctx, m.getApprovalDeadline()))
	_ = parallel.RunWithLimit(context.Background(), len(runs), runConcurrency, func(_ context.Context, index int) error {
		results[index] = v.checkRemoval(ctx, runs[index], proposals[index].Removals)
		return nil
	})
	return results
}

func (v *view) checkRemoval(ctx context.Context, run *quorum.Run, encoded []byte) error {
	removals, err := object.DecodeRemovals(encoded)
	if err = cmp.Or(err, run.CheckVerified()); err != nil {
		return err
	}
	for _, plan := range []func() ([]quorum.Object, error){
		func() ([]quorum.Object, error) {
			known, err := v.describeRun(ctx, run)
			if err != nil {
				return nil, err
			}
			return v.planExpiry(ctx, run, known, new(recording.DescribeRun(run)))
		},
		func() ([]quorum.Object, error) { return v.planGarbage(ctx, run) },
		func() ([]quorum.Object, error) {
			remainders, _, err := v.catalog.SelectRemainders(ctx, run, v.newKeepsRunsTest(run.Name))
			return remainders, err
		},
		func() ([]quorum.Object, error) {
			remains, _, err := v.client.SelectRemains(ctx, run)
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
	return cmp.Or(err, fmt.Errorf("it keeps the run, with a retention of %v at %s", v.retention, v.getTime().UTC().Format(time.RFC3339)))
}
