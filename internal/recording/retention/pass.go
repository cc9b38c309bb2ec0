package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"reprise/internal/base/parallel"
	"reprise/internal/recording"
	"reprise/internal/recording/related"
	"reprise/internal/storage/quorum"
)

const (
	// queueBatchLength is the number of names that are read from the queue at once.
	queueBatchLength = 4096
	// maxScanDuration is the part of a pass that building the index may take.
	maxScanDuration = 20 * time.Second
	// maxScanPeriod is the longest time in which the slow scan covers all runs.
	maxScanPeriod = 24 * time.Hour
	// feedGraceTime keeps the cursor of a group's slowest store from falling behind.
	feedGraceTime = 200 * time.Millisecond
	// An expiry or a seal is a sequence of about ten round trips, so smallRunConcurrency of them share the stores' syncs.
	// A run of more than maxSmallRunSize counts as much as lets runConcurrency of those proceed.
	smallRunConcurrency = 1024
	maxSmallRunSize     = 1 << 20
)

// pass is one round of a Maintainer.
type pass struct {
	*Maintainer
	current    *index
	assignment assignment
	startTime  time.Time

	resultMutex  sync.Mutex
	publications []recording.Publication
	firstErr     error
	// isUnverified says that some run could not be looked at, and isIncomplete that one may have failed without the index knowing.
	isUnverified, isIncomplete bool
}

// runPass returns the recordings that should be published. It goes on after the failure of one
// run, and returns the first such failure.
func (m *Maintainer) runPass(ctx context.Context) ([]recording.Publication, error) {
	if err := cmp.Or(m.index.Load().getError(), m.checkClock()); err != nil {
		m.logger.Warn("rebuilding the index of the runs", "reason", err)
		m.index.Store(newEmptyIndex(m.index.Load().disk, m.policy))
	}
	p := &pass{Maintainer: m, current: m.index.Load(), assignment: m.assignRuns(ctx), startTime: m.getTime()}
	p.current.noteAssignment(&p.assignment)
	defer m.holdClock.startUpdate(ctx)()
	readTime := time.Now()
	if err := p.current.readChanges(ctx, m.client, m.feedGraceTime); errors.Is(err, quorum.ErrNoQuorum) {
		return nil, nil // doctor and the stores' own logs report that
	} else if err != nil {
		return nil, err
	}
	p.updateHostDelay(ctx)
	p.queueDueRuns()
	p.queueEarlyRuns()
	p.updateBlockage(ctx)
	err := p.visitQueue(ctx)
	var isScanned bool
	if err == nil && !p.isUnverified {
		m.late.passTime.Store(&readTime)
	}
	if err == nil {
		isScanned, err = p.continueScan(ctx)
	}
	evictionErr := p.evictDerivedData(ctx)
	p.current.queueWatchers()
	p.current.finishPass(p.startTime, cmp.Or(err, ctx.Err()) == nil && isScanned && !p.isUnverified, p.isIncomplete)
	m.forgetScans()
	m.followers.forgetRuns(p.current)
	return p.publications, cmp.Or(p.firstErr, err, ctx.Err(), evictionErr, p.current.saveIfDue(m.minIndexedCount, false))
}

// getScanPeriod returns the time in which the slow scan covers all runs.
func (p policy) getScanPeriod() time.Duration {
	return min(cmp.Or(p.retention/3, maxScanPeriod), maxScanPeriod)
}

// checkClock fails if the store's clock has been set back. The times in the index would then delay expiries by as much, also after a restart.
func (m *Maintainer) checkClock() error {
	if step := m.index.Load().getState().NextScanTime.Round(0).Sub(m.getTime().Add(m.getScanPeriod())); step > related.MaxClockError {
		return fmt.Errorf("the store's clock has gone back by at least %v", step.Round(time.Second))
	}
	return nil
}

func (p *pass) visitQueue(ctx context.Context) error {
	for after := ""; ; {
		names, marks := p.current.listQueue(after, queueBatchLength)
		if len(names) == 0 {
			return nil
		}
		after = names[len(names)-1]
		var runs []*quorum.Run
		err := p.client.ScanNamedRuns(ctx, names, recording.ListedPrefixes, func(listed []*quorum.Run, _ bool) { runs = append(runs, listed...) })
		if p.visitRuns(ctx, runs, marks); err != nil {
			return err
		}
	}
}

// continueScan reports whether the index now lacks no run, as of the start of the pass.
func (p *pass) continueScan(ctx context.Context) (isScanned bool, err error) {
	state := p.current.changeState(func(state *indexState) {
		if state.NeedsScan && !state.IsScanning {
			state.NeedsScan, state.IsScanning, state.ScanCursor = false, true, ""
		}
	})
	period := p.getScanPeriod()
	if wait := state.NextScanTime.Sub(p.startTime); !state.IsScanning && wait > 0 && wait <= period {
		return !state.NeedsScan, nil
	}
	for deadline := time.Now().Add(maxScanDuration); ; {
		runs, next, err := p.client.ListRunsFrom(ctx, state.ScanCursor, recording.ListedPrefixes)
		if err != nil {
			return false, err
		}
		p.current.queueVanished(state.ScanCursor, next, runs)
		runCount := len(runs)
		// A second look within one pass would take a running script's host for lost.
		p.visitRuns(ctx, slices.DeleteFunc(runs, func(run *quorum.Run) bool { return p.current.getMark(run.Name) != "" }), nil)
		if ctx.Err() != nil {
			return false, nil
		}
		state = p.current.changeState(func(state *indexState) {
			state.ScanCursor, state.IsScanning = next, state.IsScanning && next != ""
			state.NextScanTime = p.startTime.Add(time.Duration(float64(period) * float64(runCount+1) / float64(max(state.RunCount, runCount)+1)))
		})
		if !state.IsScanning || time.Now().After(deadline) {
			return !state.IsScanning && !state.NeedsScan, nil
		}
	}
}

func isSmallRun(run *quorum.Run) bool {
	var size uint64
	for _, stream := range run.Streams {
		size += stream.Size
	}
	return size <= maxSmallRunSize
}

// forEachRun calls visit concurrently with the index of each run.
func forEachRun(ctx context.Context, runs []*quorum.Run, visit func(ctx context.Context, index int)) {
	slots := semaphore.NewWeighted(smallRunConcurrency)
	_ = parallel.RunWithLimit(ctx, len(runs), smallRunConcurrency, func(ctx context.Context, index int) error {
		weight := int64(1)
		if !isSmallRun(runs[index]) {
			weight = smallRunConcurrency / runConcurrency
		}
		if err := slots.Acquire(ctx, weight); err != nil {
			return err
		}
		defer slots.Release(weight)
		visit(ctx, index)
		return nil
	})
}

// visitRuns looks at runs, which had marks in the queue when they were listed. It indexes all before it maintains any, since a new mark or failure of one keeps others.
func (p *pass) visitRuns(ctx context.Context, runs []*quorum.Run, marks map[string]string) {
	known, next, indexErrs := make([]*entry, len(runs)), make([]*entry, len(runs)), make([]error, len(runs))
	forEachRun(ctx, runs, func(ctx context.Context, index int) {
		if run := runs[index]; run.IsVerified {
			if known[index] = p.current.findEntry(run.Name); len(run.ListObjects()) > 0 {
				isOwn := p.assignment.isOwnRun(run.Name)
				next[index], indexErrs[index] = p.updateEntry(ctx, p.current, known[index], run, p.startTime, isOwn)
			}
			p.current.replaceEntry(run.Name, known[index], next[index])
			p.releases.noteChange(known[index], next[index])
		}
	})
	forEachRun(ctx, runs, func(ctx context.Context, index int) {
		if run := runs[index]; run.IsVerified && ctx.Err() == nil && p.visitRun(ctx, run, known[index], next[index], indexErrs[index]) {
			p.current.removeFromQueue(run.Name, marks[run.Name])
		} else if marks[run.Name] == "" {
			p.current.addToQueue(run.Name)
		}
	})
	saveErr := p.current.saveIfDue(p.minIndexedCount, false)
	p.resultMutex.Lock()
	defer p.resultMutex.Unlock()
	p.isUnverified = p.isUnverified || slices.ContainsFunc(runs, func(run *quorum.Run) bool { return !run.IsVerified })
	p.firstErr = cmp.Or(p.firstErr, saveErr)
}

// visitRun maintains a run whose entry has changed from known to next, and reports whether it needs no other look before its due time.
func (p *pass) visitRun(ctx context.Context, run *quorum.Run, known, next *entry, indexErr error) (isSettled bool) {
	p.mutex.Lock()
	notes := p.notes[run.Name]
	p.mutex.Unlock()
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.notes[run.Name] = notes; isSettled {
			delete(p.notes, run.Name)
		}
	}()
	if next == nil || next.HasStreams {
		p.lostRuns.removeName(run.Name)
	}
	if next == nil {
		return true
	}
	look := runLook{run: run, known: cmp.Or(known, &entry{}), next: next, notes: &notes, rank: -1}
	var publications []recording.Publication
	var err error
	isOwn := p.assignment.isOwnRun(run.Name)
	if recording.IsFailureGroup(run.Name) {
		return p.observeRun == nil || p.observeRun(ctx, run, isOwn && p.assignment.getRank(p.storeName, run.Name) == 0)
	} else if isOwn {
		var isFinished bool
		look.rank = p.assignment.getRank(p.storeName, run.Name)
		look.isObserved = p.observeRun == nil || p.observeRun(ctx, run, look.rank == 0)
		publications, isFinished, err = p.maintainRun(ctx, p.current, look)
		isSettled = isFinished && cmp.Or(err, indexErr) == nil && len(publications) == 0 && p.scheduleRun(run, next)
		isSettled = isSettled && look.isObserved
	} else {
		isSettled = indexErr == nil && (next.IsCurrent || !next.HasStreams) && (!next.NeedsTimes || !next.isFailure())
	}
	if err = cmp.Or(err, indexErr); errors.Is(err, quorum.ErrNotFound) && p.hasChanged(ctx, run) {
		err = nil // the run stays in the queue
	}
	// A run that stays unreadable delays expiry for only one step, or it would fill the disks.
	isBehind := next.HasStreams && !next.IsCurrent && p.startTime.Sub(next.SummaryTime) > p.getMinRetention()/2
	p.resultMutex.Lock()
	defer p.resultMutex.Unlock()
	p.isIncomplete, p.firstErr = p.isIncomplete || isBehind && p.startTime.Sub(next.ErrorTime) <= p.getStep(), cmp.Or(p.firstErr, err)
	if look.rank == 0 {
		p.publications = append(p.publications, publications...)
	}
	return isSettled
}

// hasChanged reports whether run has other objects by now, as after a removal by this pass or another store.
func (p *pass) hasChanged(ctx context.Context, run *quorum.Run) bool {
	current, err := p.client.GetRun(ctx, run.Name)
	return err == nil && (!current.IsVerified || hashObjects(current) != hashObjects(run))
}

// getLookDelay returns how long after its time this store looks at a run that may expire. Normally one look then
// suffices: it follows the saving of the run's end, and the run is gone before the turn of the other stores.
func (p *pass) getLookDelay(run *quorum.Run, next *entry) (delay time.Duration) {
	if next.HasTimes || next.Status.ScriptCount != 1 || recording.IsJoinable(run.Name, len(next.Status.Hosts)) {
		return 0
	}
	if p.assignment.getRank(p.storeName, run.Name) != 0 {
		delay = takeoverDelay
	}
	const maxSlack = 20 * time.Second // for the two stores' passes and the holdClock
	return delay + next.Status.EndTime.Sub(next.Status.StartTime) + min(p.retention/2, maxSlack)
}

// scheduleRun arranges for the next look at a run with which nothing is left to do now. It returns false if that has to be in the next pass.
func (p *pass) scheduleRun(run *quorum.Run, next *entry) bool {
	status := recording.DescribeRun(run)
	if next.NeedsTimes || len(status.Combinations) > 0 && !next.CombinationTime.Before(p.current.getCompleteTime()) {
		return false
	}
	for _, combination := range status.Combinations {
		p.current.addWatcher(getCombinationTopic(combination.Recording), run.Name)
	}
	alias, _ := recording.FindAlias(run)
	for _, name := range alias.Runs {
		p.current.addWatcher(getRunTopic(name), run.Name)
	}
	scheduled := *next
	switch oldestTime := cmp.Or(next.OldestTime, next.Status.StartTime); {
	case !next.RevivalTime.IsZero():
		scheduled.DueTime = getEarlier(next.RevivalTime.Add(p.retention), p.startTime.Add(p.getScanPeriod()))
	case p.retention == 0 || !next.HasStreams || !next.Status.HasRepeatedScript && !next.Status.IsClean():
	case !oldestTime.Before(p.startTime.Add(-p.getExpiryAge(run))):
		scheduled.DueTime = oldestTime.Add(p.retention + p.getLookDelay(run, next))
	case p.startTime.Before(next.MinExpiryTime):
		scheduled.DueTime = next.MinExpiryTime
	case p.awaitsHolds(run, oldestTime):
		scheduled.DueTime = oldestTime.Add(p.retention)
	case !p.current.isUsable():
		return false
	case next.Status.HasRepeatedScript:
		scheduled.DueTime = p.startTime.Add(p.getScanInterval())
	default:
		var failures []*failure
		var isKept bool
		p.current.relations.runDeferrableTask(func() { failures, isKept = p.findReasonsToKeep(p.current, next, &status) })
		for _, f := range failures {
			p.current.addWatcher(getRunTopic(f.owner.Name), run.Name)
		}
		if !isKept { // it is another store's turn, a later stream is not due yet, or the task was deferred
			return false
		}
	}
	for _, dueTime := range []time.Time{next.HoldSchedule.DueTime, next.RestoreDeadline} {
		if !dueTime.IsZero() {
			scheduled.DueTime = getEarlier(dueTime, cmp.Or(scheduled.DueTime, dueTime))
		}
	}
	p.current.replaceEntry(run.Name, next, &scheduled)
	return true
}
