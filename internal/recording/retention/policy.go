// Package retention decides which runs are kept, and maintains them beside each store.
//
// The unit of expiry is a recording.Start, so a name that cron uses again loses its old repetitions one by one.
// A start expires only if there is proof that nobody needs it (selectExpired): it succeeded, two stores
// have had it for the retention period, and no pin, mark, combination or related failure (marks.go) keeps it.
//
// Each store keeps an index of all runs (index.go), which also answers searches (search.go). Every few seconds it looks at the
// runs that have changed or are due (queue.go), and maintains its share of them (maintainer.go).
// It deletes nothing by itself. It proposes a removal to another store, which makes the same
// plan from its own clock, its own setting and its own listing (plan.go), and signs if the proposal is within that plan.
package retention

import (
	"cmp"
	"math"
	"slices"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/related"
)

// The periods that follow the retention period, so that a short one scales them too.
const (
	// stepDivisor gives one hour of the default 72.
	stepDivisor = 72
	// maxJobPeriodCount is the number of retention periods after which a script with changing arguments no longer counts as a loop within one job.
	maxJobPeriodCount = 10
	// maxOverlapMargin allows for the hosts' clocks, and for a script that ends just before another starts.
	maxOverlapMargin = time.Minute
)

// policy is a retention period. 0 means forever.
type policy struct {
	retention time.Duration
	// minRetention is recording.Options.MinRetention.
	minRetention time.Duration
}

// getMinRetention returns the least time for which a start is kept, also while the stores are full.
func (p policy) getMinRetention() time.Duration {
	return min(cmp.Or(p.minRetention, p.retention), p.retention)
}

// getStep returns how far from a failure the other starts of its run are kept, and how often old starts are removed.
func (p policy) getStep() time.Duration {
	return min(p.retention/stepDivisor, recording.MaxNearbyStartDistance)
}

func (p policy) getOverlapMargin() time.Duration { return min(p.getStep(), maxOverlapMargin) }

// start is a recording.Start and the time, on this store's clock, since which two stores have had it.
type start struct {
	recording.Start
	savedTime time.Time
	isCovered bool // by a pin, a mark or a failed combination, which then keeps it as its own failure would
	// isPromised says that it may not expire early, and is younger than the retention period.
	isPromised bool
	// savedLifetime is the result of related.ComputeSavedLifetime.
	savedLifetime recording.Interval
}

func (s *start) listLifetimes() []recording.Interval {
	return related.ListLifetimes(&s.Summary, s.savedTime.Sub(s.EndTime), s.savedLifetime)
}

// isWithin reports whether two starts were at most margin apart. Those of one host share its clock, which then needs no correction unless it may have been stepped.
func (s *start) isWithin(other *start, margin time.Duration) bool {
	own, others := s.listLifetimes(), other.listLifetimes()
	if len(s.Hosts) == 1 && slices.Equal(s.Hosts, other.Hosts) && !s.mayBeWithinByUptime(other, margin) {
		own, others = own[:1], others[:1]
	}
	return related.HasOverlap(own, others, margin)
}

// mayBeWithinByUptime reports whether the monotonic clock allows that two starts of one host were at most margin apart.
// Across a reboot, only the uptime of the later start is known, which may be either.
func (s *start) mayBeWithinByUptime(other *start, margin time.Duration) bool {
	for bootID, own := range s.Uptimes {
		for otherBootID, others := range other.Uptimes {
			if bootID == otherBootID && related.HasOverlap([]recording.Interval{own}, []recording.Interval{others}, margin) ||
				bootID != otherBootID && min(own.Start.UnixNano(), others.Start.UnixNano()) <= int64(margin) {
				return true
			}
		}
	}
	return false
}

// isNeededBy reports whether the start may have raced with f.
func (s *start) isNeededBy(f *failure) bool {
	return related.HasOverlap(s.listLifetimes(), f.Intervals, f.Margin) && len(f.ListSharedKeys(&s.Summary)) > 0
}

// selectExpired returns those of a run's starts that expire, of the ones saved before deadline. failures are those that retain the run.
// It is a mark and sweep without I/O: each rule only marks starts, and what no rule has marked expires.
func (p policy) selectExpired(starts []start, deadline time.Time, failures []*failure) (expired []recording.Start) {
	var roots []start
	isMarked := make([]bool, len(starts))
	for index, next := range starts {
		// A lost tail makes no root: it matches unrelated runs, and with a root no start with a dated name expires.
		isRoot := !next.IsClean() || next.isCovered || slices.ContainsFunc(failures, func(f *failure) bool { return !f.isLostTail && next.isNeededBy(f) })
		isRecent := next.isPromised || !next.savedTime.Before(deadline)
		isMarked[index] = isRoot || isRecent || slices.ContainsFunc(failures, next.isNeededBy)
		if isRoot {
			roots = append(roots, next)
		}
	}
	if len(failures) > 0 || slices.Contains(isMarked, true) {
		p.markFirstAttempt(starts, isMarked)
		p.markSteps(starts, roots, isMarked)
	}
	if len(failures) > 0 && len(starts) > 0 && !slices.Contains(isMarked, true) { // the failure fell between two repetitions
		isMarked[sortByStartTime(starts)[len(starts)-1]] = true
	}
	for index, next := range starts {
		if !isMarked[index] {
			expired = append(expired, next.Start)
		}
	}
	return expired
}

// sortByStartTime returns the indexes of starts in that order.
func sortByStartTime(starts []start) []int {
	indexes := make([]int, len(starts))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return starts[a].StartTime.Compare(starts[b].StartTime) })
	return indexes
}

// markFirstAttempt marks all starts before the first repetition if one of them is marked. A listing has shown
// them as one unit with one expiry time, and running the job again must not make some of them expire earlier.
func (p policy) markFirstAttempt(starts []start, isMarked []bool) {
	var attempt []int
	isNameSeen, isPatternSeen := map[recording.ScriptKey]bool{}, map[recording.ScriptKey]bool{}
	for _, index := range sortByStartTime(starts) {
		isRepeated := false
		for _, key := range starts[index].Scripts { // as in Status.HasRepetitions
			name, pattern := recording.ScriptKey{Host: key.Host, Name: key.Name}, key.GetPattern()
			isRepeated = isRepeated || isNameSeen[name] || isPatternSeen[pattern]
			isNameSeen[name], isPatternSeen[pattern] = true, true
		}
		if isRepeated {
			break
		}
		attempt = append(attempt, index)
	}
	if slices.ContainsFunc(attempt, func(index int) bool { return isMarked[index] }) {
		for _, index := range attempt {
			isMarked[index] = true
		}
	}
}

// markSteps marks the starts that repeat no other, which may be the steps of one job, and those that are close to one of roots.
func (p policy) markSteps(starts, roots []start, isMarked []bool) {
	isRepetition := p.findRepetitions(starts)
	if len(roots) == 0 && isInUseFor(starts, p.retention) { // it would otherwise grow for as long as its name is in use
		for index, isSimilar := range findRepeatedKeys(starts, recording.ScriptKey.GetPattern) {
			isRepetition[index] = isRepetition[index] || isSimilar
		}
	}
	for index := range starts {
		isClose := func(root start) bool { return starts[index].isWithin(&root, p.getStep()) }
		isMarked[index] = isMarked[index] || !isRepetition[index] || slices.ContainsFunc(roots, isClose)
	}
}

// isInUseFor reports whether a start began more than period after another had ended. The clocks
// of the hosts and of the stores must agree on that: the former may be wrong, and a restored copy has a new age.
func isInUseFor(starts []start, period time.Duration) bool {
	exceedsPeriod := func(getEndTime func(*start) time.Time) bool {
		var firstEndTime, lastStartTime time.Time
		for index := range starts {
			next := &starts[index]
			endTime := getEndTime(next)
			if lastStartTime = getLater(lastStartTime, endTime.Add(next.StartTime.Sub(next.EndTime))); index == 0 || endTime.Before(firstEndTime) {
				firstEndTime = endTime
			}
		}
		return lastStartTime.Sub(firstEndTime) > period
	}
	return exceedsPeriod(func(s *start) time.Time { return s.savedTime }) && exceedsPeriod(func(s *start) time.Time { return s.EndTime })
}

// findRepetitions reports, for each start, whether its host ran each of its scripts in another start too. The command
// line has to match: exactly within the retention period, and except for its dates within maxJobPeriodCount of those.
func (p policy) findRepetitions(starts []start) []bool {
	isLongLived, outlastsAnyJob := isInUseFor(starts, p.retention), isInUseFor(starts, maxJobPeriodCount*min(p.retention, math.MaxInt64/maxJobPeriodCount))
	return findRepeatedKeys(starts, func(key recording.ScriptKey) recording.ScriptKey {
		if outlastsAnyJob {
			key.Command = ""
		} else if isLongLived {
			key = key.GetCommandPattern()
		}
		return key
	})
}

// hasRepetitions reports whether some start of a run may expire before the others.
func (p policy) hasRepetitions(summary *recording.Summary) bool {
	return summary.HasRepeatedScript || p.retention > 0 && summary.SimilarScriptSpan > p.retention
}

func findRepeatedKeys(starts []start, normalizeKey func(recording.ScriptKey) recording.ScriptKey) []bool {
	scriptsByStart := make([][]recording.ScriptKey, len(starts))
	for index := range starts {
		scriptsByStart[index] = starts[index].Scripts
	}
	return recording.FindRepetitions(scriptsByStart, normalizeKey)
}
