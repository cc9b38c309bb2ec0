package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/recording"
	"reprise/internal/recording/lifetimes"
	"reprise/internal/storage/quorum"
)

const (
	// queueBatchLength is the number of names that are read from the queue at once.
	queueBatchLength = 1024
	// maxScanDuration is the part of a pass that building the index may take.
	maxScanDuration = 20 * time.Second
	// maxScanPeriod is the longest time in which the slow scan covers all runs.
	maxScanPeriod = 24 * time.Hour
	// feedGraceTime keeps the cursor of a group's slowest store from falling behind.
	feedGraceTime = 200 * time.Millisecond
)

// pass is one round of a Maintainer.
type pass struct {
	*Maintainer
	current    *index
	storeNames []string
	startTime  time.Time
	deadline   time.Time // that of a view

	publications []recording.Publication
	firstErr     error
}

// runPass returns the recordings that should be published. It goes on after the failure of one
// run, and returns the first such failure.
func (m *Maintainer) runPass(ctx context.Context) ([]recording.Publication, error) {
	if err := cmp.Or(m.index.Load().getError(), m.checkClock()); err != nil {
		m.logger.Warn("rebuilding the index of the runs", "reason", err)
		m.index.Store(newEmptyIndex(m.index.Load().disk))
	}
	p := &pass{Maintainer: m, current: m.index.Load(), storeNames: m.listAvailableStores(ctx), startTime: m.getTime()}
	if err := p.current.readChanges(ctx, m.client, feedGraceTime); errors.Is(err, quorum.ErrNoQuorum) {
		return nil, nil // doctor and the stores' own logs report that
	} else if err != nil {
		return nil, err
	}
	m.availableStores.Store(&p.storeNames)
	hasAllGroups := sync.OnceValue(func() bool { return m.client.HasAllGroups(ctx) })
	p.deadline = m.subtractHoldDelay(ctx, p.getProposalDeadline(hasAllGroups))
	err := p.visitQueue(ctx)
	if err == nil {
		err = cmp.Or(p.visitDueRuns(ctx, hasAllGroups), p.continueScan(ctx), p.current.pollWatchedRuns(ctx, m.client))
	}
	if p.current.hasWatchers(absenceTopic) && hasAllGroups() {
		p.current.fireTopic(absenceTopic)
	}
	p.current.queueWatchers()
	m.forgetScans()
	m.followers.forgetRuns(p.current)
	return p.publications, cmp.Or(p.firstErr, err, ctx.Err(), p.current.saveIfDue(m.minIndexedCount, false))
}

// getScanPeriod returns the time in which the slow scan covers all runs.
func (p policy) getScanPeriod() time.Duration {
	return min(cmp.Or(p.retention/3, maxScanPeriod), maxScanPeriod)
}

// checkClock fails if the store's clock has been set back. The times in the index would then delay expiries by as much, also after a restart.
func (m *Maintainer) checkClock() error {
	if step := m.index.Load().getState().ScanTime.Round(0).Sub(m.getTime()); step > lifetimes.MaxClockError {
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
		if err := p.visitNames(ctx, p.current.excludeRecent(names), marks); err != nil {
			return err
		}
	}
}

func (p *pass) visitNames(ctx context.Context, names []string, marks map[string]string) error {
	var runs []*quorum.Run
	err := p.client.ScanNamedRuns(ctx, names, recording.ListedPrefixes,
		func(listed []*quorum.Run, _ bool) { runs = append(runs, listed...) })
	p.visitRuns(ctx, runs, marks)
	return err
}

// visitDueRuns looks at the runs whose time has come. A store lists those of its peers only if they are overdue, which is rare.
func (p *pass) visitDueRuns(ctx context.Context, hasAllGroups func() bool) error {
	var names []string
	addName := func(_ time.Time, name string) bool {
		if p.current.getMark(name) == "" {
			names = append(names, name)
		}
		return len(names) < maxDueCount
	}
	p.current.scanTimes(recheckPrefix, time.Time{}, p.startTime, addName)
	p.current.scanTimes(duePrefix, time.Time{}, p.deadline, func(savedTime time.Time, name string) bool {
		rank := getRank(p.storeNames, p.storeName, name)
		isOverdue := rank >= 0 && savedTime.Before(p.deadline.Add(-time.Duration(rank)*takeoverDelay))
		return hasAllGroups() && (!isOverdue || addName(savedTime, name))
	})
	slices.Sort(names)
	for batch := range slices.Chunk(slices.Compact(names), queueBatchLength) {
		if err := p.visitNames(ctx, batch, nil); err != nil {
			return err
		}
	}
	return nil
}

func (p *pass) continueScan(ctx context.Context) error {
	otherCursors, isGroupLost := p.client.HasLostAnotherGroup(ctx, p.current.getState().OtherCursors)
	state := p.current.changeState(func(state *indexState) {
		state.OtherCursors = otherCursors
		if isGroupLost || state.FailureLimit != p.failureLimit {
			state.IsRescanning, state.ScanCursor, state.FailureLimit = true, "", p.failureLimit
		}
		if state.NeedsScan && !state.IsScanning {
			state.NeedsScan, state.IsScanning, state.ScanCursor = false, true, ""
		}
	})
	if len(p.storeNames) == quorum.GroupSize-1 && !slices.Contains(p.storeNames, p.storeName) && !p.isCaughtUp(ctx) {
		return nil // its peers do the work, and the scan would delay its catch-up
	}
	period := p.getScanPeriod()
	if wait := state.NextScanTime.Sub(p.startTime); !state.IsScanning && !state.IsRescanning && wait > 0 && wait <= period {
		return nil
	}
	for deadline := time.Now().Add(maxScanDuration); ; {
		runs, next, err := p.client.ListOwnPartsFrom(ctx, state.ScanCursor, nil)
		if err != nil {
			return err
		}
		p.current.queueVanished(state.ScanCursor, next, runs)
		runCount := len(runs)
		if err := p.visitNames(ctx, p.selectScannedNames(runs, state.IsRescanning), nil); err != nil || ctx.Err() != nil {
			return err
		}
		state = p.current.changeState(func(state *indexState) {
			state.ScanCursor, state.IsScanning = next, state.IsScanning && next != ""
			state.IsRescanning, state.ScanTime = state.IsRescanning && next != "", p.startTime
			state.NextScanTime = p.startTime.Add(time.Duration(float64(period) * float64(runCount+1) / float64(max(state.RunCount, runCount)+1)))
		})
		if !state.IsScanning || time.Now().After(deadline) {
			return nil
		}
	}
}

func (m *Maintainer) isCaughtUp(ctx context.Context) bool {
	status, _ := m.client.GetStatus(ctx, m.storeName) // it is zero after an error
	return status.IsCaughtUp
}

// selectScannedNames returns those of the own group's parts of runs that need a look.
func (p *pass) selectScannedNames(parts []*quorum.Run, needsAll bool) (names []string) {
	for _, part := range parts {
		if p.current.getMark(part.Name) != "" { // a second look within one pass would take a running script's host for lost
			continue
		}
		known := p.current.findEntry(part.Name)
		if needsAll || known == nil || !known.IsWaiting || known.Objects != hashObjects(part) || known.Input != recording.HashRun(part) {
			names = append(names, part.Name)
		}
	}
	return names
}

// visitRuns looks at runs, which are sorted and had marks in the queue when they were listed.
func (p *pass) visitRuns(ctx context.Context, runs []*quorum.Run, marks map[string]string) {
	v := p.newView(ctx, p.current, p.deadline)
	var looks []*runLook
	for _, run := range runs {
		if run.IsReadable() || p.client.LacksAnyPartOf(run) {
			looks = append(looks, &runLook{run: run, status: recording.DescribeRun(run),
				rank: getRank(p.storeNames, p.storeName, run.Name)})
		} else if marks[run.Name] == "" {
			p.current.addToQueue(run.Name)
		}
	}
	v.prepareLooks(ctx, looks)
	forEachLook(looks, func(look *runLook) {
		v.updateLook(ctx, look)
		if look.next != nil {
			v.maintainRun(ctx, look)
		}
	})
	v.expireRuns(ctx, looks)
	forEachLook(looks, func(look *runLook) {
		v.finishLook(look, marks[look.run.Name])
		if errors.Is(look.err, quorum.ErrNotFound) && p.hasChanged(ctx, look.run) {
			look.err = nil // the run stays in the queue
		}
	})
	for _, look := range looks {
		p.firstErr = cmp.Or(p.firstErr, look.err)
		if look.isResponsible(p.startTime) {
			p.publications = append(p.publications, look.publications...)
		}
	}
	p.firstErr = cmp.Or(p.firstErr, p.current.saveIfDue(p.minIndexedCount, false))
}

// forEachLook omits none if the context ends, since each has to leave its run in the queue.
func forEachLook(looks []*runLook, visit func(*runLook)) {
	_ = parallel.RunWithLimit(context.Background(), len(looks), runConcurrency, func(_ context.Context, index int) error {
		visit(looks[index])
		return nil
	})
}

// hasChanged reports whether run has other objects by now, as after a removal by this pass or another store.
func (p *pass) hasChanged(ctx context.Context, run *quorum.Run) bool {
	current, err := p.client.GetRun(ctx, run.Name)
	return err == nil && (!current.IsVerified || hashObjects(current) != hashObjects(run))
}
