package retention

// This file applies the rules of neighbors.go to the index, without reading more of it than one failure overlaps.

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise/internal/recording"
)

const (
	// nearTime is the distance from a failure's end within which its neighbors usually are.
	nearTime = 5 * time.Minute
	// maxAlikeCount bounds the candidates with the same shared keys that are ranked. Beyond it, keys count as equally common.
	maxAlikeCount = 4 * maxNeighborCount
)

// indexedFailure is a failure with what has been computed of its neighbors.
type indexedFailure struct {
	*failure
	loadTime time.Time
	// getNearCounts counts, by shared key, the candidates that ended within nearTime. The first map is for single runs and the second for reused names.
	getNearCounts func() [2]map[string]int
	getNeighbors  func() map[string]bool
}

func getRankClass(run subject) int { return map[bool]int{true: 1}[run.HasRepeatedScript] }

func widenInterval(interval recording.Interval, margin time.Duration) recording.Interval {
	return recording.Interval{Start: interval.Start.Add(-margin), End: interval.End.Add(margin)}
}

// visitCandidates visits once each run that overlaps one of intervals and that the failure could keep.
func (i *index) visitCandidates(f *failure, intervals []recording.Interval, visit func(run subject, keys []string)) {
	isSeen := map[string]bool{} // only a wrong clock gives a second interval
	for _, interval := range intervals {
		i.noteError(scanInterval(i.tree, timePrefix, widenInterval(interval, i.getOverlapMargin()), func(run subject) {
			if keys := f.listSharedKeys(&run.Summary); len(keys) > 0 && !isSeen[run.Name] && i.isCandidate(f, run) {
				if visit(run, keys); len(intervals) > 1 || run.clockOffset != 0 {
					isSeen[run.Name] = true
				}
			}
		}))
	}
}

func (i *index) countNear(f *failure) [2]map[string]int {
	counts, end := [2]map[string]int{{}, {}}, f.intervals[0].End
	i.visitCandidates(f, []recording.Interval{{Start: end.Add(-nearTime), End: end}}, func(run subject, keys []string) {
		if f.getDistance(run) <= nearTime {
			for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
				counts[getRankClass(run)][key]++
			}
		}
	})
	return counts
}

func (i *index) findNeighborsOf(f *failure) map[string]bool {
	alike := map[string][]subject{}
	keepClosest := func(runs []subject) []subject {
		slices.SortFunc(runs, func(a, b subject) int {
			return cmp.Or(cmp.Compare(f.getDistance(a), f.getDistance(b)), cmp.Compare(a.Name, b.Name))
		})
		return runs[:min(len(runs), maxAlikeCount)]
	}
	i.visitCandidates(f, f.intervals, func(run subject, keys []string) {
		signature := strings.Join(keys, "\x00") + string(rune(getRankClass(run)))
		if alike[signature] = append(alike[signature], run); len(alike[signature]) == 2*maxAlikeCount {
			alike[signature] = keepClosest(alike[signature])
		}
	})
	var candidates []subject
	for _, runs := range alike {
		candidates = append(candidates, keepClosest(runs)...)
	}
	isNeighbor := map[string]bool{}
	for _, run := range f.selectNeighbors(candidates) {
		isNeighbor[run.Name] = true
	}
	return isNeighbor
}

// loadFailures returns the failures of a run, as computed after minTime. They are kept for a step, or until the run changes.
func (i *index) loadFailures(name string, minTime time.Time) []*indexedFailure {
	i.mutex.Lock()
	loaded := i.failures[name]
	i.mutex.Unlock()
	if len(loaded) > 0 && loaded[0].loadTime.After(minTime) {
		return loaded
	}
	loaded, loadTime := nil, time.Now()
	known := i.findEntry(name)
	if known == nil || !known.isFailure() {
		return nil
	}
	failures := i.listFailures(known.getSubject())
	for _, f := range failures {
		failures = append(failures, newUncorrectedFailure(f))
	}
	for _, f := range failures {
		loaded = append(loaded, &indexedFailure{
			failure: f, loadTime: loadTime,
			getNearCounts: sync.OnceValue(func() [2]map[string]int { return i.countNear(f) }),
			getNeighbors:  sync.OnceValue(func() map[string]bool { return i.findNeighborsOf(f) }),
		})
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.failures[name] = loaded
	return loaded
}

// listOverlappingFailures returns the sorted names of the failed and running runs that overlap intervals.
func (i *index) listOverlappingFailures(intervals ...recording.Interval) (names []string) {
	for _, interval := range intervals {
		i.noteError(scanInterval(i.tree, failurePrefix, widenInterval(interval, i.getOverlapMargin()), func(run subject) { names = append(names, run.Name) }))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// isNeighbor answers without ranking all that a long failure overlaps if, for each key that run shares with it, enough other runs are closer.
func (i *index) isNeighbor(f *indexedFailure, run subject) bool {
	if !i.isCandidate(f.failure, run) {
		return false
	}
	keys := f.listSharedKeys(&run.Summary)
	isRare := func(key string) bool { return f.getNearCounts()[getRankClass(run)][key] < maxNeighborCount }
	return len(keys) > 0 && (f.getDistance(run) <= nearTime || slices.ContainsFunc(keys, isRare)) && f.getNeighbors()[run.Name]
}

// findKeepers returns the failures that keep a run as their neighbor.
func (i *index) findKeepers(known *entry) (keepers []*failure) {
	run := known.getSubject()
	for _, name := range i.listOverlappingFailures(run.listLifetimes()...) {
		for _, f := range i.loadFailures(name, known.SubjectTime) {
			if i.isNeighbor(f, run) {
				keepers = append(keepers, f.failure)
			}
		}
	}
	return keepers
}
