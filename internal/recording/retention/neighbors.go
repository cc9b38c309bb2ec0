package retention

// A race has two sides, and by default each is its own run. The neighbors of a failure are the runs that package related ranks
// first for it. This file selects them, for the stores and for listings alike.

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/related"
)

const (
	// maxNeighborCount bounds the runs that one failure selects. All scripts may share a database. Reused names
	// have a bound of their own: the listing does not say when their starts ran, so their rank means little.
	maxNeighborCount = 64
	// maxHoldCount bounds the runs that one failure holds, over all its selections. Half is reserved for those after its end.
	maxHoldCount = 2 * maxNeighborCount
	// nearTime is the distance from a failure's end within which its neighbors usually are.
	nearTime = 5 * time.Minute
)

// failure is a run, or one script of a reused name, that has failed or may still do so.
type failure struct {
	related.Query
	owner *recording.RunStatus
	// isLostTail says that it stands for calls that are not saved. It saves no holds, so their arrival releases the unrelated runs.
	isLostTail bool
}

// needsMarkedEnds reports whether a run may grow without bound after its mark. Its lifetime would then favor later neighbors.
func needsMarkedEnds(run *recording.RunStatus) bool {
	return run.IsMarked && (run.HasRepeatedScript || run.SimilarScriptSpan > 0)
}

func hasFailures(run *recording.RunStatus) bool { return run.IsFailed() || run.IsRunning }

func (p policy) listFailures(run related.Entry) (failures []*failure) {
	if run.HasLostData && !run.HasFailed && !run.HasLostHost && !run.IsMarked && !run.IsRunning {
		return nil // nothing says when the lost scripts ran, or what they used
	}
	footprint, intervals := related.NewFootprint(&run.Summary), slices.Clip(run.Failures)
	for _, endTime := range run.MarkedEnds {
		intervals = append(intervals, recording.Interval{Start: run.StartTime, End: endTime})
	}
	addFailure := func(interval recording.Interval, origin related.Origin) {
		query := related.Query{Footprint: footprint, Margin: p.getOverlapMargin(), Origin: origin}
		query.Intervals = related.ListClockReadings(interval, run.ClockOffset)
		failures = append(failures, &failure{Query: query, owner: run.RunStatus})
	}
	for _, interval := range intervals {
		addFailure(interval, related.OriginEnd)
	}
	for _, window := range p.listStepWindows(run.RunStatus, intervals) {
		addFailure(window.Interval, window.origin)
	}
	if len(failures) == 0 || !run.HasRepeatedScript || run.IsMarked && len(run.MarkedEnds) == 0 {
		lifetime := recording.Interval{Start: run.StartTime, End: run.EndTime}
		if len(run.Failures) > 0 && !run.IsMarked && run.Steps.End.IsZero() { // dated starts go on without end
			last := slices.MaxFunc(run.Failures, func(a, b recording.Interval) int { return a.End.Compare(b.End) })
			lifetime.End = getEarlier(run.EndTime, last.End.Add(p.retention))
		}
		addFailure(lifetime, related.OriginEnd)
	}
	savedIntervals := slices.Clip(run.SkewedFailures)
	if run.IsMarked && !needsMarkedEnds(run.RunStatus) && !run.SavedLifetime.End.IsZero() {
		savedIntervals = append(savedIntervals, run.SavedLifetime)
	}
	for _, interval := range savedIntervals {
		query := related.Query{Footprint: footprint, Intervals: []recording.Interval{interval}, Margin: p.getOverlapMargin()}
		failures = append(failures, &failure{Query: query, owner: run.RunStatus})
	}
	return append(failures, p.listLostTails(run)...)
}

// listLostTails returns a failure for each time after which a script of run may have used anything.
// Its period is only the overlap margin, since a destroyed host would otherwise keep all later runs.
func (p policy) listLostTails(run related.Entry) (failures []*failure) {
	endTimes := run.LostEnds
	if run.HasLostHost && len(endTimes) == 0 { // as in a summary of an earlier release
		endTimes = []time.Time{run.EndTime}
	}
	for _, endTime := range endTimes {
		query := related.Query{Footprint: related.NewUnknownFootprint(), IgnoresClockOffsets: true, Origin: related.OriginStart}
		query.Intervals = []recording.Interval{{Start: endTime.Add(time.Nanosecond), End: endTime.Add(p.getOverlapMargin())}}
		failures = append(failures, &failure{Query: query, owner: run.RunStatus, isLostTail: true})
	}
	return failures
}

// newUncorrectedFailure returns a copy of f that ignores clock offsets. Data that reached the stores late, or was copied to new
// disks, looks like that of a host with a slow clock. The copy has neighbors of its own, so that such runs displace none of the others.
func newUncorrectedFailure(f failure) *failure {
	f.Intervals, f.IgnoresClockOffsets = f.Intervals[:1], true
	return &f
}

// isProvisional reports whether the period of the failure may still grow, or end in success.
func (f *failure) isProvisional() bool {
	return f.owner.IsRunning && (!f.owner.IsFailed() || f.owner.EndTime.Sub(f.Intervals[0].End) <= f.Margin)
}

func (f *failure) newHold() recording.Hold {
	return recording.Hold{Owner: []byte(f.owner.Name), OwnerEndTime: f.owner.EndTime, Intervals: f.Intervals, IsProvisional: f.isProvisional()}
}

func isRetainedUnconditionally(run related.Entry) bool {
	return !run.IsClean() && !run.HasRepeatedScript && !run.IsRunning
}

// isCandidate reports whether the failure may select run, if its query matches that.
func (f *failure) isCandidate(run related.Entry) bool {
	return run.Name != f.owner.Name && !isRetainedUnconditionally(run)
}

// The classes of runs that are ranked separately.
const (
	classSingleRun = iota
	classReusedName
	classCount
)

func getRankClass(run related.Entry) int {
	if run.HasRepeatedScript {
		return classReusedName
	}
	return classSingleRun
}

// runSource is the runs among which neighbors are selected: those of a store's index, or of a listing.
type runSource interface {
	related.Index
	// listHeldRuns returns the names of the runs that have a hold of the run ownerName as its neighbors.
	listHeldRuns(ownerName string) map[string]bool
}

// rankedFailure is a failure with its neighbors in a runSource, which are computed on demand.
type rankedFailure struct {
	*failure
	// getNearCounts counts, by class and shared key, the candidates that ended within nearTime.
	getNearCounts func() [classCount]map[string]int
	// getNeighbors maps the name of each neighbor to whether the failure holds it, or may do so within its limit.
	getNeighbors func() map[string]bool

	// isRanked says that getNeighbors returns at once.
	isRanked, areHoldsSaved atomic.Bool
}

// rankFailures returns the failures of run. A source must record its own read errors.
func (p policy) rankFailures(source runSource, run related.Entry) (ranked []*rankedFailure) {
	listHeldRuns := sync.OnceValue(func() map[string]bool { return source.listHeldRuns(run.Name) })
	for _, corrected := range p.listFailures(run) {
		variants := []*failure{corrected}
		if !corrected.IgnoresClockOffsets {
			variants = append(variants, newUncorrectedFailure(*corrected))
		}
		for _, f := range variants {
			next := &rankedFailure{failure: f}
			next.getNearCounts = sync.OnceValue(func() [classCount]map[string]int { return f.countNearCandidates(source) })
			next.getNeighbors = sync.OnceValue(func() map[string]bool {
				defer next.isRanked.Store(true)
				return f.selectNeighbors(source, listHeldRuns())
			})
			ranked = append(ranked, next)
		}
	}
	return ranked
}

func (f *failure) visitCandidates(source related.Index, intervals []recording.Interval, visit func(run related.Entry, keys []string)) {
	_ = f.VisitMatches(source, intervals, func(run related.Entry, keys []string) { // see rankFailures
		if f.isCandidate(run) {
			visit(run, keys)
		}
	})
}

func (f *failure) countNearCandidates(source related.Index) [classCount]map[string]int {
	counts, end := [classCount]map[string]int{{}, {}}, f.Intervals[0].End
	f.visitCandidates(source, []recording.Interval{{Start: end.Add(-nearTime), End: end}}, func(run related.Entry, keys []string) {
		if f.GetDistance(run) <= nearTime {
			for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
				counts[getRankClass(run)][key]++
			}
		}
	})
	return counts
}

// selectNeighbors returns rankedFailure.getNeighbors. isHeld has the runs that any failure of the owner holds.
func (f *failure) selectNeighbors(source related.Index, isHeld map[string]bool) map[string]bool {
	var rankings [classCount]*related.Ranking
	var freeCounts [classCount]int
	for class := range classCount {
		rankings[class], freeCounts[class] = related.NewRanking(&f.Query, maxNeighborCount), maxHoldCount
	}
	f.visitCandidates(source, f.Intervals, func(run related.Entry, keys []string) {
		rankings[getRankClass(run)].AddMatch(run, keys)
		if isHeld[run.Name] {
			freeCounts[getRankClass(run)]--
		}
	})
	mayHold := map[string]bool{}
	for class, ranking := range rankings {
		freeCount := freeCounts[class]
		if f.isProvisional() { // each start of a reused name has such a period, so the limit applies to all of them together
			freeCount = maxHoldCount/2 - len(isHeld)
		}
		for _, run := range ranking.ListBest() {
			mayHold[run.Name] = !f.isLostTail && (isHeld[run.Name] || freeCount > 0)
			if !isHeld[run.Name] {
				freeCount--
			}
		}
	}
	return mayHold
}

// maySelect is false if the failure has been ranked, and the run runName is not among its neighbors.
func (f *rankedFailure) maySelect(runName string) bool {
	if !f.isRanked.Load() {
		return true
	}
	_, isSelected := f.getNeighbors()[runName]
	return isSelected
}

// isNeighbor reports whether the failure selects run, a candidate that shares keys with it. It answers
// without ranking all that a long failure overlaps if, for each of those keys, enough other runs are closer.
func (f *rankedFailure) isNeighbor(run related.Entry, keys []string) bool {
	isRare := func(key string) bool { return f.getNearCounts()[getRankClass(run)][key] < maxNeighborCount }
	if f.GetDistance(run) > nearTime && !slices.ContainsFunc(keys, isRare) {
		return false
	}
	_, isSelected := f.getNeighbors()[run.Name]
	return isSelected
}

// addRelations adds to relations what the failure means for each of runs.
func (f *rankedFailure) addRelations(relations map[string]recording.Relations, runs related.Index) {
	f.visitCandidates(runs, f.Intervals, func(run related.Entry, keys []string) {
		found := relations[run.Name]
		if f.isNeighbor(run, keys) && f.getNeighbors()[run.Name] {
			found.Holds = append(found.Holds, f.newHold())
		}
		if f.owner.IsFailed() {
			found.Failures = append(found.Failures, f.owner.Name)
		}
		relations[run.Name] = found
	})
}
