package retention

import (
	"cmp"
	"context"
	"slices"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/recording"
)

// Almost all runs have a generated name and one short script that passes. Beside the passes, quick passes seal such a run
// as soon as it has ended, index it once it is sealed, and drop it once it has expired. They ask no other group, and each
// store lists the run only in the state in which it has something to do. Any other run stays in the queue for the next pass.

const (
	quickPassInterval = 700 * time.Millisecond
	// quietTime exceeds the time between two heartbeats, so a run that has not changed for as long has probably ended.
	quietTime = 550 * time.Millisecond
	// sealTime is how long after a run's first change the stores that do not seal it wait, by when it is usually sealed.
	sealTime = 2500 * time.Millisecond
	// maxRecentTime is how long after its first change a pass leaves a run to the quick passes.
	maxRecentTime = 2 * maintenanceInterval
)

// recentChange has the times at which the changes of a run were read.
type recentChange struct{ firstTime, lastTime time.Time }

func (i *index) noteRecentChangesLocked(names []string) {
	now := time.Now()
	for _, name := range names {
		if i.recent != nil && event.IsGeneratedRunName(name) {
			i.recent[name] = recentChange{cmp.Or(i.recent[name].firstTime, now), now}
		}
	}
}

// excludeRecent returns names without the runs that a quick pass is about to look at.
func (i *index) excludeRecent(names []string) []string {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.DeleteFunc(names, func(name string) bool { return time.Since(i.recent[name].firstTime) < maxRecentTime })
}

// takeQuietRuns returns the sorted runs that are worth a look, as of the changes that were read at readTime.
func (i *index) takeQuietRuns(readTime time.Time, isSealer func(name string) bool) (names []string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.recent == nil {
		i.recent = map[string]recentChange{}
	}
	for name, change := range i.recent {
		if readTime.Sub(change.lastTime) >= quietTime && (readTime.Sub(change.firstTime) >= sealTime || isSealer(name)) {
			names = append(names, name)
			delete(i.recent, name)
		}
	}
	slices.Sort(names)
	return names
}

// runQuickPass ignores failures, which the next pass meets again and reports.
func (m *Maintainer) runQuickPass(ctx context.Context) {
	current, storeNames, readTime := m.index.Load(), m.availableStores.Load(), time.Now()
	if storeNames == nil || current.readChanges(ctx, m.client, feedGraceTime) != nil {
		return
	}
	quietNames := current.takeQuietRuns(readTime, func(name string) bool { return getRank(*storeNames, m.storeName, name) == 0 })
	for names := range slices.Chunk(quietNames, queueBatchLength) {
		m.visitQuietRuns(ctx, current, *storeNames, names)
	}
}

func (m *Maintainer) visitQuietRuns(ctx context.Context, current *index, storeNames, names []string) {
	marks := map[string]string{}
	for _, name := range names {
		marks[name] = current.getMark(name)
	}
	runs, _ := m.client.ListOwnParts(ctx, names, recording.ListedPrefixes) // there are none after an error
	looks := make([]*runLook, len(runs))
	for index, run := range runs {
		looks[index] = &runLook{run: run, status: recording.DescribeRun(run), rank: getRank(storeNames, m.storeName, run.Name)}
	}
	v := m.newView(ctx, current, time.Time{})
	v.prepareLooks(ctx, looks)
	forEachLook(looks, func(look *runLook) {
		switch run := look.run; {
		case !run.HasObjects() || look.isPlain:
			v.updateLook(ctx, look)
			if look.next != nil {
				v.maintainRun(ctx, look)
			}
			v.finishLook(look, marks[run.Name])
		case look.rank == 0 && !look.status.IsSealed && !recording.HasLease(run):
			_ = m.catalog.SealIfEnded(ctx, run)
		}
	})
}
