package retention

// Published packs and indexes are saved only while the stores have room to spare, and are evicted before a store would refuse a save.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/related"
	"reprise/internal/storage/tempspace"
)

// addEvictableKeys adds the keys of the index that order the runs with published data in each group by their end.
func (e *entry) addEvictableKeys(keys map[string]string) {
	for groupName, size := range e.EvictableBytes {
		endTime := related.EncodeSeconds(related.GetSeconds(e.Status.EndTime))
		keys[evictablePrefix+groupName+"\x00"+endTime+e.Status.Name] = strconv.FormatUint(size, 10) + " " + e.Status.Name
	}
}

// listEvictedRuns returns the oldest runs whose published data in a group adds up to excessBytes.
func (i *index) listEvictedRuns(groupName string, excessBytes uint64) (names []string) {
	i.noteError(scanPrefix(i.tree, evictablePrefix+groupName+"\x00", func(_, value string) bool {
		digits, name, _ := strings.Cut(value, " ")
		size, _ := strconv.ParseUint(digits, 10, 64) // addEvictableKeys has written it
		names, excessBytes = append(names, strings.Clone(name)), excessBytes-min(size, excessBytes)
		return excessBytes > 0
	}))
	return names
}

// releaseDelay exceeds the time from a removal until every store has swept the blobs and erased them from its bundles.
const releaseDelay = 10 * time.Second

// releaseLog has the derived data that was removed within releaseDelay, which a store's status may still count.
type releaseLog struct {
	mutex    sync.Mutex
	releases []release
	// isStarted is set by the first pass, which cannot see what another store has just removed.
	isStarted atomic.Bool
}

type release struct {
	groupName string
	size      uint64
	time      time.Time
}

// noteChange follows the change of a run's entry from previous to next. Either may be nil.
func (l *releaseLog) noteChange(previous, next *entry) {
	if previous == nil {
		return
	}
	for groupName, size := range previous.EvictableBytes {
		if next != nil {
			size -= min(size, next.EvictableBytes[groupName])
		}
		if size > 0 {
			l.mutex.Lock()
			l.releases = append(l.releases, release{groupName, size, time.Now()})
			l.mutex.Unlock()
		}
	}
}

// sumRecentBytes returns the released bytes by group name, and forgets older releases.
func (l *releaseLog) sumRecentBytes() map[string]uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.releases = slices.DeleteFunc(l.releases, func(old release) bool { return time.Since(old.time) > releaseDelay })
	sizes := map[string]uint64{}
	for _, recent := range l.releases {
		sizes[recent.groupName] += recent.size
	}
	return sizes
}

// evictDerivedData does this store's share of the evictions that the stores' latest statuses ask for.
func (p *pass) evictDerivedData(ctx context.Context) (err error) {
	if !p.client.HasRoomForDerived() {
		p.derivedTasks.cancelTasks()
	}
	if !p.releases.isStarted.Swap(true) {
		return nil
	}
	releasedBytes := p.releases.sumRecentBytes()
	for groupName, excessBytes := range p.client.GetDerivedExcess() {
		if excessBytes <= releasedBytes[groupName] {
			continue
		}
		for _, name := range p.current.listEvictedRuns(groupName, excessBytes-releasedBytes[groupName]) {
			if p.assignment.isOwnRun(name) && p.assignment.getRank(p.storeName, name) == 0 {
				err = cmp.Or(err, p.evictRun(ctx, name))
			}
		}
	}
	return err
}

func (m *Maintainer) evictRun(ctx context.Context, name string) error {
	run, err := m.client.GetRun(ctx, name)
	if err != nil || !run.IsVerified {
		return err
	}
	evicted := recording.ListEvictable(run)
	if err = m.client.RemoveGarbage(ctx, name, evicted); err == nil && len(evicted) > 0 {
		m.logger.Warn("a store is 90% full, so the pack, the index and the checkpoints of a run were removed; opening it will be slower", "run", name)
	}
	return err
}

func getFollowerTaskName(runName string) string {
	return "the follower of run " + strconv.Quote(runName)
}

func getPublicationTaskName(publication *recording.Publication) string {
	return "the pack of recording " + recording.FormatID(publication.GetRecording())
}

// canStartTask reports whether both the results and the temporary files of the named task may have room.
func (m *Maintainer) canStartTask(name string) bool {
	return m.client.HasRoomForDerived() && m.temporaryBudget.CanStart(name)
}

// runTask calls run within the budget of temporary files, until the stores have no room for derived data.
func (m *Maintainer) runTask(ctx context.Context, name string, run func(context.Context, *tempspace.Task) error) error {
	ctx, finish := m.derivedTasks.addTask(ctx)
	defer finish()
	err := m.temporaryBudget.RunTask(ctx, name, run)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// publishRecordings returns the first failure.
func (m *Maintainer) publishRecordings(ctx context.Context, publications []recording.Publication) (err error) {
	for index := range publications {
		if name := getPublicationTaskName(&publications[index]); m.canStartTask(name) {
			err = cmp.Or(err, m.runTask(ctx, name, func(ctx context.Context, _ *tempspace.Task) error {
				return m.publisher.PublishRecordings(ctx, publications[index:index+1], time.Now())
			}))
		}
	}
	return err
}

var errNoRoomForDerived = errors.New("a store is 80% full, so no pack or index is saved")

// taskSet is the running tasks that save derived data.
type taskSet struct{ cancels sync.Map }

// addTask returns the context of a new task, and the function that ends it.
func (s *taskSet) addTask(ctx context.Context) (_ context.Context, finish func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	s.cancels.Store(&cancel, nil)
	return ctx, func() {
		s.cancels.Delete(&cancel)
		cancel(nil)
	}
}

func (s *taskSet) cancelTasks() {
	for cancel := range s.cancels.Range {
		(*cancel.(*context.CancelCauseFunc))(errNoRoomForDerived)
	}
}
