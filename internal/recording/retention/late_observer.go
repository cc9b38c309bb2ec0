package retention

// A pass needs every group, and waits for the slowest seal. Alerts must do neither, so Options.ObserveRun also sees the
// changed runs of this store's own group that no pass has looked at in time.

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

const (
	lateObserverInterval = 2 * time.Second
	// maxPassDelay is how long a changed run waits for a pass.
	maxPassDelay = 2*maintenanceInterval + lateObserverInterval
	// maxLateRunCount bounds the runs that wait. The next complete pass sees the others.
	maxLateRunCount = 100_000
	// standbyTime is how long a store keeps an unfinished run for which another is responsible.
	standbyTime = 2 * time.Minute
)

// lateObserver belongs to one goroutine, except for passTime.
type lateObserver struct {
	// passTime is the start of the latest pass that has looked at its whole queue.
	passTime atomic.Pointer[time.Time]
	cursors  quorum.ChangeCursors
	changes  map[string]changeTimes
}

// changeTimes are when the first and the last change of a run that no pass has seen were read.
type changeTimes struct{ first, last time.Time }

func (m *Maintainer) runLateObserver(ctx context.Context) {
	m.late.cursors, m.late.changes = quorum.ChangeCursors{}, map[string]changeTimes{}
	for isStopped := false; !isStopped; isStopped = retry.SleepFor(ctx, lateObserverInterval) != nil {
		m.observeChanges(ctx, time.Now())
	}
}

func (m *Maintainer) observeChanges(ctx context.Context, now time.Time) {
	client := m.client.ForGroupOfStore(m.storeName)
	// After an error this store's own group is down, which doctor and the stores' logs report.
	if changed, _, err := client.ReadChangedRuns(ctx, m.late.cursors, m.feedGraceTime); err == nil {
		client.ProbeStores(ctx, lateObserverInterval) // so that the observer's records go to a group that is up
		m.observeLateRuns(ctx, client, m.late.listLateRuns(changed, now))
	}
}

// listLateRuns adds changed, and returns the sorted names of the runs that have waited for maxPassDelay.
func (o *lateObserver) listLateRuns(changed []string, now time.Time) (names []string) {
	if passTime := o.passTime.Load(); passTime != nil {
		maps.DeleteFunc(o.changes, func(_ string, times changeTimes) bool { return times.last.Before(*passTime) })
		for name, times := range o.changes {
			o.changes[name] = changeTimes{getLater(times.first, *passTime), times.last}
		}
	}
	for _, name := range changed {
		if times, isKnown := o.changes[name]; isKnown {
			o.changes[name] = changeTimes{times.first, now}
		} else if len(o.changes) < maxLateRunCount {
			o.changes[name] = changeTimes{now, now}
		}
	}
	for name, times := range o.changes {
		if now.Sub(times.first) > maxPassDelay {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (m *Maintainer) observeLateRuns(ctx context.Context, client *quorum.Client, names []string) {
	if len(names) == 0 {
		return
	}
	assigned := m.assignRuns(ctx)
	_ = client.ScanNamedRuns(ctx, names, recording.ListedPrefixes, func(runs []*quorum.Run, _ bool) { // they stay late
		isFinished := make([]bool, len(runs))
		forEachRun(ctx, runs, func(ctx context.Context, index int) {
			run := runs[index]
			// The group that maintains the run may be down, so that of its first object among the others takes it.
			objects := slices.Concat(run.Streams, run.Records)
			isResponsible := len(objects) > 0 && client.IsInOwnGroup(objects[0]) && assigned.getRank(m.storeName, run.Name) == 0
			isFinished[index] = len(objects) == 0 || m.observeRun(ctx, run, isResponsible) || !isResponsible &&
				!recording.IsFailureGroup(run.Name) && time.Since(m.late.changes[run.Name].last) > standbyTime
		})
		for index, run := range runs {
			if isFinished[index] {
				delete(m.late.changes, run.Name)
			}
		}
	})
}
