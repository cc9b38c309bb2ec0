package startindex

import (
	"cmp"
	"slices"
	"time"
)

// queuedRun is a run that has changed since it was indexed.
type queuedRun struct {
	name string
	// since precedes its first change that is not indexed. It is zero if a scan has found the run.
	since time.Time
	// changeTime is when its last change was read.
	changeTime time.Time
	// state is nil until the run is first considered for a batch.
	state *runState
	// isSlow moves it to the queue for large runs.
	isSlow bool
	// needsDueKey says that its key under duePrefix has been used up.
	needsDueKey bool
	// errorTime is that of its first failed attempt, and retryTime that of its next one.
	errorTime, retryTime time.Time
	crashCount           int
	// peerRetryTime is when the store that is first in line for it is asked again.
	peerRetryTime time.Time
}

// runQueue has each run at most once among those that wait, and once among those that are being examined.
type runQueue struct {
	waiting, active map[string]*queuedRun
	// oldestTime is not after the since of any run that is not abandoned.
	oldestTime time.Time
}

// maxSearchedLength is the length beyond which queries do not search the queue. They would leave no time to shorten it.
const maxSearchedLength = 8 * batchLength

func newRunQueue() runQueue {
	return runQueue{waiting: map[string]*queuedRun{}, active: map[string]*queuedRun{}}
}

func (q *runQueue) addRun(name string, since, changeTime time.Time) {
	if q.waiting[name] == nil {
		q.waiting[name] = &queuedRun{name: name, since: since}
	}
	run := q.waiting[name]
	run.since, run.changeTime = getEarlier(run.since, since), changeTime
	q.oldestTime = getEarlier(q.oldestTime, since)
}

func getEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// takeRuns activates up to maxCount of the runs that isDue accepts, and returns them sorted by name.
// It prefers changes to the results of a scan, and then runs that were cheap to read.
func (q *runQueue) takeRuns(maxCount int, isDue func(*queuedRun) bool) (taken []*queuedRun) {
	q.oldestTime = time.Now()
	noteRun := func(run *queuedRun) {
		if !run.isAbandoned() {
			q.oldestTime = getEarlier(q.oldestTime, run.since)
		}
	}
	for _, run := range q.active {
		noteRun(run)
	}
	var last *queuedRun // of the best maxCount so far
	for name, run := range q.waiting {
		noteRun(run)
		if last != nil && compareUrgency(run, last) > 0 || q.active[name] != nil || !isDue(run) {
			continue
		}
		taken = append(taken, run)
		if len(taken) == 2*maxCount {
			slices.SortFunc(taken, compareUrgency)
			taken, last = taken[:maxCount], taken[maxCount-1]
		}
	}
	slices.SortFunc(taken, compareUrgency)
	taken = taken[:min(len(taken), maxCount)]
	for _, run := range taken {
		q.active[run.name] = run
		delete(q.waiting, run.name)
	}
	slices.SortFunc(taken, func(a, b *queuedRun) int { return cmp.Compare(a.name, b.name) })
	return taken
}

func compareUrgency(a, b *queuedRun) int {
	if order := cmp.Or(cmp.Compare(a.getPriority(), b.getPriority()), a.since.Compare(b.since)); order != 0 {
		return order
	}
	return cmp.Compare(a.name, b.name)
}

// isAbandoned reports whether the run has failed to be read for an hour, so that nothing waits for it any longer.
func (r *queuedRun) isAbandoned() bool {
	return !r.errorTime.IsZero() && time.Since(r.errorTime) >= time.Hour
}

// getPriority is a lower bound while the run has no state.
func (r *queuedRun) getPriority() time.Duration {
	if r.since.IsZero() {
		return time.Hour
	} else if r.state == nil {
		return 0
	}
	return r.state.Duration.Truncate(100 * time.Millisecond)
}

// returnRun undoes takeRuns, and merges the entry that was added meanwhile.
func (q *runQueue) returnRun(run *queuedRun) {
	delete(q.active, run.name)
	if added := q.waiting[run.name]; added != nil {
		run.since, run.needsDueKey = getEarlier(run.since, added.since), run.needsDueKey || added.needsDueKey
	}
	q.waiting[run.name] = run
}

// findOldestChange returns the earliest of limit and the since of each run that isCounted accepts. In a long queue all
// count.
func (q *runQueue) findOldestChange(limit time.Time, isCounted func(*queuedRun) bool) time.Time {
	if len(q.waiting) > maxSearchedLength {
		return getEarlier(limit, q.oldestTime)
	}
	for _, runs := range []map[string]*queuedRun{q.waiting, q.active} {
		for _, run := range runs {
			if run.since.Before(limit) && isCounted(run) {
				limit = run.since
			}
		}
	}
	return limit
}

func (q *runQueue) listNames() (names [][]byte) {
	for _, runs := range []map[string]*queuedRun{q.waiting, q.active} {
		for name := range runs {
			names = append(names, []byte(name))
		}
	}
	return names
}

func (q *runQueue) countScanned() (count int) {
	for _, run := range q.waiting {
		if run.since.IsZero() && run.errorTime.IsZero() {
			count++
		}
	}
	return count
}

func getLater(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }
