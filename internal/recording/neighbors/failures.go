package neighbors

import (
	"slices"

	"reprise/internal/recording"
	"reprise/internal/recording/lifetimes"
)

const (
	// maxNeighborCount bounds the runs that one failure selects. All scripts may share a database. Reused names
	// have a bound of their own: the listing does not say when their starts ran, so their rank means little.
	maxNeighborCount = 64
)

// failure is a run, or one script of a reused name, that has failed or may still do so.
type failure struct {
	Query
	owner *recording.RunStatus
}

func hasFailures(run *recording.RunStatus) bool { return run.IsFailed() || run.IsRunning }

func (p policy) listFailures(run lifetimes.Entry) (failures []*failure) {
	if run.HasLostData && !run.HasFailed && !run.HasLostHost && !run.IsMarked && !run.IsRunning {
		return nil // nothing says when the lost scripts ran, or what they used
	}
	footprint, intervals := NewFootprint(&run.Summary), slices.Clip(run.Failures)
	for _, endTime := range run.MarkedEnds {
		intervals = append(intervals, recording.Interval{Start: run.StartTime, End: endTime})
	}
	addFailure := func(interval recording.Interval, origin Origin) {
		query := Query{Footprint: footprint, Margin: p.getOverlapMargin(), Origin: origin}
		query.Intervals = lifetimes.ListClockReadings(interval, run.ClockOffset)
		failures = append(failures, &failure{query, run.RunStatus})
	}
	for _, interval := range intervals {
		addFailure(interval, OriginEnd)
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
		addFailure(lifetime, OriginEnd)
	}
	return failures
}

// newUncorrectedFailure returns a copy of f that ignores clock offsets. Data that reached the stores late, or was copied to new
// disks, looks like that of a host with a slow clock. The copy has neighbors of its own, so that such runs displace none of the others.
func newUncorrectedFailure(f failure) *failure {
	f.Intervals, f.IgnoresClockOffsets = f.Intervals[:1], true
	return &f
}

func isRetainedUnconditionally(run lifetimes.Entry) bool {
	return !run.IsClean() && !run.HasRepeatedScript && !run.IsRunning
}

// isCandidate reports whether the failure may select run, if its query matches that.
func (f *failure) isCandidate(run lifetimes.Entry) bool {
	return run.Name != f.owner.Name && !isRetainedUnconditionally(run)
}

// The classes of runs that are ranked separately.
const (
	classSingleRun = iota
	classReusedName
	classCount
)

func getRankClass(run lifetimes.Entry) int {
	if run.HasRepeatedScript {
		return classReusedName
	}
	return classSingleRun
}

// listNeighbors returns the sorted names of the runs that the failure selects, by the clocks of the hosts or by those of the stores.
func (f *failure) listNeighbors(source lifetimes.MemoryIndex) (names []string) {
	for _, variant := range []*failure{f, newUncorrectedFailure(*f)} {
		var rankings [classCount]*Ranking
		for class := range classCount {
			rankings[class] = NewRanking(&variant.Query, maxNeighborCount)
		}
		_ = variant.VisitMatches(source, variant.Intervals, func(run lifetimes.Entry, keys []string) { // the source never fails
			if f.isCandidate(run) {
				rankings[getRankClass(run)].AddMatch(run, keys)
			}
		})
		for _, ranking := range rankings {
			for _, run := range ranking.ListBest() {
				names = append(names, run.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
