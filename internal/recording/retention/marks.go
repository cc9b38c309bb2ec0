package retention

// This file is the mark phase of a store's expiry: it finds the failures that retain a run. Those are the owners of
// its active holds, and the failures that would select it now. The selection protects a run until it has a hold.

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/related"
)

// loadedFailures are the failures of one run, as of loadTime.
type loadedFailures struct {
	failures []*rankedFailure
	loadTime time.Time
}

// ScanInterval implements related.Index. After an error the index is no longer usable.
func (i *index) ScanInterval(interval recording.Interval, visit func(related.Entry)) error {
	err := i.getCache(&i.runCache, timePrefix).ScanInterval(interval, visit)
	i.noteError(err)
	return err
}

// getCache returns the value of cache, which it creates for the keys with prefix if that is nil.
func (i *index) getCache(cache *atomic.Pointer[related.CachedIndex], prefix string) *related.CachedIndex {
	current := cache.Load()
	if current == nil {
		current = related.NewCachedIndex(related.TreeIndex{Tree: i.tree, Prefix: prefix})
		cache.Store(current)
	}
	return current
}

func (i *index) listHeldRuns(ownerName string) map[string]bool {
	isHeld := map[string]bool{}
	i.noteError(scanPrefix(i.tree, holdPrefix+ownerName+"\x00", func(name, _ string) bool {
		isHeld[strings.Clone(name)] = true
		return true
	}))
	return isHeld
}

// loadFailures returns the failures of a run, as computed after minTime. They are cached for a step, or until the run changes.
func (i *index) loadFailures(name string, minTime time.Time) []*rankedFailure {
	i.mutex.Lock()
	loaded := i.failures[name]
	i.mutex.Unlock()
	if loaded.loadTime.After(minTime) {
		return loaded.failures
	}
	loaded.loadTime = time.Now()
	known := i.findEntry(name)
	if known == nil || !known.isFailure() {
		return nil
	}
	loaded.failures = i.rankFailures(i, known.getSubject())
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.failures[name] = loaded
	return loaded.failures
}

// visitOverlappingFailures visits the name of each failed or running run that overlaps intervals, perhaps repeatedly.
func (i *index) visitOverlappingFailures(intervals []recording.Interval, visit func(name string)) {
	failedRuns, margin := i.getCache(&i.failureCache, failurePrefix), i.getOverlapMargin()+time.Second
	for _, interval := range intervals {
		i.noteError(failedRuns.ScanInterval(interval.Widen(margin), func(run related.Entry) {
			if related.HasOverlap(run.ListLifetimes(), intervals, margin) {
				visit(run.Name)
			}
		}))
	}
}

// listOverlappingFailures returns the sorted names of the failed and running runs that overlap interval.
func (i *index) listOverlappingFailures(interval recording.Interval) (names []string) {
	i.visitOverlappingFailures([]recording.Interval{interval}, func(name string) { names = append(names, name) })
	slices.Sort(names)
	return slices.Compact(names)
}

// visitRelatedFailures visits, perhaps repeatedly, each failure that isSelected accepts and of which the run known is a
// candidate, with the keys that they share. The caller must be within a call of relationBudget.
func (i *index) visitRelatedFailures(
	known *entry, isSelected func(*rankedFailure) bool, visit func(f *rankedFailure, keys []string),
) {
	run := known.getSubject()
	matchRun := related.NewMatcher(run)
	// Any failure keeps all starts of such a run, even later ones (see mayExpire), which a lost tail does not justify.
	hasDatedNames := !known.Status.HasRepeatedScript && i.hasRepetitions(&known.Status.Summary)
	i.visitOverlappingFailures(run.ListLifetimes(), func(name string) {
		for _, f := range i.loadFailures(name, known.SubjectTime) {
			if !isSelected(f) || !f.isCandidate(run) || f.isLostTail && hasDatedNames || i.isReleased(f.failure) {
				continue
			}
			if keys := matchRun(&f.Query); len(keys) > 0 {
				visit(f, keys)
			}
		}
	})
}

// findRetainingFailures returns the failures that retain a run.
func (i *index) findRetainingFailures(known *entry) (failures []*failure) {
	for _, hold := range known.Status.Holds {
		if i.isHoldActive(&hold) {
			failures = append(failures, i.newHeldFailure(&hold))
		}
	}
	maySelectRun := func(f *rankedFailure) bool { return f.maySelect(known.Status.Name) }
	i.visitRelatedFailures(known, maySelectRun, func(f *rankedFailure, keys []string) {
		if f.isNeighbor(known.getSubject(), keys) {
			failures = append(failures, f.failure)
		}
	})
	return failures
}

// findSurplusFailures returns, while the stores have spare space, all failures that a run is related to, whatever its rank. Only the hosts'
// clocks count, since all runs have the same age after a restore. Nothing watches such a failure: the slow scan releases its runs gradually.
// A lost tail matches every run, so it keeps only its neighbors.
func (m *Maintainer) findSurplusFailures(current *index, known *entry) (failures []*failure) {
	if m.isSpaceLow.Load() {
		return nil
	}
	keepsSurplus := func(f *rankedFailure) bool { return f.IgnoresClockOffsets && !f.isLostTail && f.owner.IsFailed() }
	current.visitRelatedFailures(known, keepsSurplus, func(f *rankedFailure, _ []string) {
		failures = append(failures, f.failure)
	})
	return failures
}
