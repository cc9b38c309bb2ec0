package retention

// This file is the mark phase of a store's expiry: it finds the failures that retain a run. Those are the owners of
// its active holds, and the failures that would select it now. The selection protects a run until it has a hold.

import (
	"slices"
	"strings"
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
	err := related.TreeIndex{Tree: i.tree, Prefix: timePrefix}.ScanInterval(interval, visit)
	i.noteError(err)
	return err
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

// listOverlappingFailures returns the sorted names of the failed and running runs that overlap intervals.
func (i *index) listOverlappingFailures(intervals ...recording.Interval) (names []string) {
	failedRuns, margin := related.TreeIndex{Tree: i.tree, Prefix: failurePrefix}, i.getOverlapMargin()+time.Second
	for _, interval := range intervals {
		i.noteError(failedRuns.ScanInterval(interval.Widen(margin), func(run related.Entry) {
			if related.HasOverlap(run.ListLifetimes(), intervals, margin) {
				names = append(names, run.Name)
			}
		}))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// visitRelatedFailures visits each failure of which a run is a candidate, with the keys that they share.
func (i *index) visitRelatedFailures(known *entry, visit func(f *rankedFailure, keys []string)) {
	run := known.getSubject()
	// Any failure keeps all starts of such a run, even later ones (see mayExpire), which a lost tail does not justify.
	hasDatedNames := !known.Status.HasRepeatedScript && i.hasRepetitions(&known.Status.Summary)
	for _, name := range i.listOverlappingFailures(run.ListLifetimes()...) {
		for _, f := range i.loadFailures(name, known.SubjectTime) {
			if keys := f.MatchEntry(run); len(keys) > 0 && f.isCandidate(run) && (!f.isLostTail || !hasDatedNames) {
				visit(f, keys)
			}
		}
	}
}

// findRetainingFailures returns the failures that retain a run.
func (i *index) findRetainingFailures(known *entry) (failures []*failure) {
	for _, hold := range known.Status.Holds {
		if i.isHoldActive(&hold) {
			failures = append(failures, i.newHeldFailure(&hold))
		}
	}
	i.visitRelatedFailures(known, func(f *rankedFailure, keys []string) {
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
	current.visitRelatedFailures(known, func(f *rankedFailure, _ []string) {
		if f.IgnoresClockOffsets && !f.isLostTail && f.owner.IsFailed() {
			failures = append(failures, f.failure)
		}
	})
	return failures
}
