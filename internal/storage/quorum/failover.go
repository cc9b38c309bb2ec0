package quorum

import (
	"context"
	"fmt"
	"slices"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/storage/object"
)

// A stream stays in the group of its first request: one store may accept that, and a removal would not find this copy
// if the stream went on in another group. A writer whose group cannot save therefore fails, and its owner opens a new one.

const (
	// failoverTimeout is how long a group may confirm nothing to a client before its streams end. An admission outlasts two.
	failoverTimeout = 800 * time.Millisecond
	// The timeout is a count of timers, so that it does not pass while this process is paused or waits for a core.
	stallCheckCount    = 8
	stallCheckInterval = failoverTimeout / stallCheckCount
	// firstProbeCheck is the check from which on the groups are probed. A group that refuses connections is left at the next.
	firstProbeCheck = 2
)

// placement is the part of a StreamWriter that selects and watches its group. The writer's mutex protects it.
type placement struct {
	// groupSelected is closed once the group is final. Until then the writer sends nothing.
	groupSelected chan struct{}
	isSelecting   bool
	hasFailover   bool
	uploadCount   int       // of the running calls of SaveBlobs
	watchdog      *watchdog // nil while nothing awaits a confirmation
}

type watchdog struct {
	progressCount uint64
	transferSize  uint64
	stalledCount  int
	stallTime     time.Time
}

// OpenFailoverStream is OpenUniqueStream for a writer that fails with ErrGroupUnavailable if its group saves nothing and another can.
func (c *Client) OpenFailoverStream(run, name string) (*StreamWriter, error) {
	writer, err := c.OpenUniqueStream(run, name)
	if err == nil {
		writer.hasFailover = true
	}
	return writer, err
}

func (w *StreamWriter) hasGroup() bool { return w.groupSelected == nil }

// startSelection precedes the first request. The caller holds w.mutex.
func (w *StreamWriter) startSelection() {
	if w.hasGroup() || w.isSelecting {
		return
	}
	if w.isSelecting = true; !w.trySelectGroup() {
		go w.waitForGroup()
	}
}

// trySelectGroup reports whether the group is final. The caller holds w.mutex.
func (w *StreamWriter) trySelectGroup() bool {
	w.group = selectGroupAmong(w.client.listGroupsForNewData(), object.Key{Run: w.window.key.Run})
	// The only configured group is asked too, since its status may name another. A status may also arrive during this call.
	counts := w.group.countStates(time.Time{})
	if max(counts[stateWritable], counts[stateFull]) < 2 || !slices.Contains(w.client.listGroupsForNewData(), w.group) {
		return false
	}
	close(w.groupSelected)
	w.groupSelected = nil
	return true
}

// waitForGroup needs no timeout: a group saves nothing unless two of its stores answer and have room.
func (w *StreamWriter) waitForGroup() {
	stallTimeout := failoverTimeout + max(w.client.probeTimeout-defaultProbeTimeout, 0)
	for delay, waitTime := time.Duration(0), time.Duration(0); ; delay = retry.GetNextDelay(delay) {
		time.Sleep(delay)
		for _, group := range *w.client.groupSet.writable.Load() {
			w.client.startProbe(group)
		}
		select {
		case <-w.client.startProbe(w.group): // only this goroutine changes w.group
		case <-time.After(stallCheckInterval):
			waitTime += delay + stallCheckInterval
		}
		if waitTime >= stallTimeout {
			w.group.health.stallTime.Store(new(time.Now()))
			waitTime = 0
		}
		w.mutex.Lock()
		isDone := w.err != nil || w.trySelectGroup()
		if w.err == nil {
			w.scheduleRequests()
			w.startWatchdog()
		}
		w.mutex.Unlock()
		if isDone {
			return
		}
	}
}

// startWatchdog follows a request that needs a confirmation. The caller holds w.mutex.
func (w *StreamWriter) startWatchdog() {
	if w.hasFailover && w.hasGroup() && w.watchdog == nil {
		w.watchdog = &watchdog{progressCount: w.group.health.progressCount.Load(), stallTime: time.Now()}
		time.AfterFunc(stallCheckInterval, w.checkProgress)
	}
}

// checkProgress goes by all writes of the client to the group. One stream may wait for long behind the others.
func (w *StreamWriter) checkProgress() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil || w.uploadCount == 0 && w.window.saved.Length == w.window.getEnd().Length {
		w.watchdog = nil
		return
	}
	time.AfterFunc(stallCheckInterval, w.checkProgress)
	state, groups := w.watchdog, *w.client.groupSet.writable.Load()
	state.update(w.group)
	if len(groups) == 1 && groups[0] == w.group || state.stalledCount < firstProbeCheck {
		return
	}
	if state.stalledCount >= stallCheckCount {
		w.group.health.stallTime.Store(new(time.Now()))
	}
	// A group that is only slow is not left for one that was slow lately. If all are, no stream would stay long enough to be saved.
	isOnlySlow := w.group.countStates(state.stallTime)[stateWritable] >= 2
	canSave := func(other *group) bool {
		if other.isDown() || other.isStalling() || isOnlySlow && other.hasStalled() {
			return false
		}
		return other.countStates(state.stallTime)[stateWritable] >= 2
	}
	if (w.group.isDown() || w.group.isStalling()) && slices.ContainsFunc(groups, canSave) {
		w.stopWithError(fmt.Errorf("append to %s in group %q: %w", w.window.key, w.group.name, ErrGroupUnavailable))
		return
	}
	for _, group := range groups {
		if !group.isStateKnown(state.stallTime) || !group.isStateKnown(time.Now().Add(-failoverTimeout)) {
			w.client.startProbe(group)
		}
	}
}

func (d *watchdog) update(g *group) {
	const minTransferSize = 4 << 10
	progressCount, transferSize := g.health.progressCount.Load(), uint64(0)
	for _, member := range g.members {
		if progressCount == d.progressCount {
			transferSize += member.connection.GetProgress() + member.uploadConnection.GetProgress()
		}
	}
	isTransferring := d.transferSize > 0 && transferSize >= d.transferSize+minTransferSize && !g.isDown() // over a slow link
	if d.stalledCount++; progressCount != d.progressCount || isTransferring {
		d.stalledCount, d.stallTime = 0, time.Now()
	}
	d.progressCount, d.transferSize = progressCount, transferSize
}

// beginUpload returns the writer's group once that is final, and a context that ends with the writer. The caller then calls endUpload.
func (w *StreamWriter) beginUpload(ctx context.Context) (_ context.Context, _ *group, endUpload func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(w.ctx, func() { cancel(context.Cause(w.ctx)) })
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.startSelection()
	if selected := w.groupSelected; selected != nil {
		w.mutex.Unlock()
		select {
		case <-selected:
		case <-ctx.Done():
		}
		w.mutex.Lock()
	}
	w.uploadCount++
	w.startWatchdog()
	return ctx, w.group, func() {
		stop()
		cancel(nil)
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.uploadCount--
	}
}

// SaveBlobs is Client.SaveBlobs in the writer's group, so that the stream needs no other.
func (w *StreamWriter) SaveBlobs(ctx context.Context, owner string, blobs []Blob) error {
	if len(blobs) == 0 {
		return nil
	}
	ctx, group, endUpload := w.beginUpload(ctx)
	defer endUpload()
	return w.client.saveBlobs(w.run, owner, blobs, func(key object.Key, write writeFunc) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return w.client.putObject(ctx, group, key, write)
	})
}

// GetContext returns a context that ends when the writer fails or is closed.
func (w *StreamWriter) GetContext() context.Context { return w.ctx }
