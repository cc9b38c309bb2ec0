package retention

// A pass looks only at the runs in the queue. A run enters it when the stores report a change, at its due time, or when something that
// it watches changes, and leaves it once nothing is left to do. A slow scan of all runs finds what that misses, such as a removal
// just before all stores restarted. The same scan, at full speed, builds a new index.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"reprise/internal/recording/related"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/lsm"
	"reprise/internal/storage/quorum"
)

const (
	indexDirectory = "index"
	// indexVersion changes with the keys, or with the rules that decide when a run needs a look.
	indexVersion = 7
	// maxDueCount bounds the runs that become due in one pass, so that a backlog of expiries delays no seal.
	maxDueCount    = 16384
	commitInterval = 30 * time.Second
	maxChangeSize  = 16 << 20
)

// indexState is committed with the index.
type indexState struct {
	Version   int
	Retention time.Duration
	RunCount  int
	Cursors   quorum.ChangeCursors
	// NeedsScan says that changes have been missed. IsScanning says that the scan which makes up for that has begun.
	NeedsScan, IsScanning bool
	// StoreNames is that of the last assignment.
	StoreNames []string
	// ScanCursor is the name at which the scan goes on.
	ScanCursor string
	// NextScanTime is when a slow scan does.
	NextScanTime time.Time
}

// openIndex starts anew if the index on source, which may be nil, is unusable.
func openIndex(source disk.Disk, rules policy) *index {
	options := lsm.Options{Disk: source, Directory: indexDirectory, FilteredPrefixes: entryPrefix + queuePrefix}
	if source != nil {
		tree, encoded, err := lsm.Open(options)
		var state indexState
		if err == nil && json.Unmarshal(encoded, &state) == nil && state.Version == indexVersion && state.Retention == rules.retention {
			opened := newIndex(tree, state, source, rules)
			opened.savedState = encoded
			return opened
		}
	}
	return newEmptyIndex(source, rules)
}

func newEmptyIndex(source disk.Disk, rules policy) *index {
	tree := lsm.New(lsm.Options{Disk: source, Directory: indexDirectory, FilteredPrefixes: entryPrefix + queuePrefix})
	return newIndex(tree, indexState{Version: indexVersion, Retention: rules.retention, Cursors: quorum.ChangeCursors{}, NeedsScan: true}, source, rules)
}

// saveIfDue commits the index and merges its tables. An index of fewer than minRunCount runs stays in memory.
func (i *index) saveIfDue(minRunCount int, isStopping bool) error {
	i.mutex.Lock()
	changeSize := i.tree.GetChangeSize()
	isDue := changeSize > maxChangeSize || isStopping || time.Since(i.saveTime) > commitInterval
	encoded, _ := json.Marshal(i.state) // cannot fail for this type
	if i.disk == nil || i.err != nil || !isDue || i.savedState == nil && i.state.RunCount < minRunCount || changeSize == 0 && bytes.Equal(encoded, i.savedState) {
		i.mutex.Unlock()
		return nil
	}
	i.tree.Freeze()
	i.mutex.Unlock()
	var err error
	if i.saveTime = time.Now(); i.savedState == nil {
		err = disk.EmptyDirectory(i.disk, indexDirectory)
	}
	if err == nil {
		i.savedState, err = []byte{}, i.tree.Commit(encoded)
	}
	if err != nil {
		return fmt.Errorf("save the index of the runs: %w", err)
	}
	i.savedState = encoded
	return nil
}

// mergeTables merges until ctx ends or no merge is due.
func (i *index) mergeTables(ctx context.Context) {
	for isMerged := i.disk != nil; isMerged; {
		var err error
		if isMerged, err = i.tree.Compact(func(int) error { return ctx.Err() }); errors.Is(err, lsm.ErrDamaged) {
			i.noteError(err)
		}
	}
}

// readChanges queues the runs that the stores report as changed.
func (i *index) readChanges(ctx context.Context, client *quorum.Client, graceTime time.Duration) error {
	earlierReadCount := i.startedReadCount.Load()
	select {
	case i.reading <- struct{}{}:
		defer func() { <-i.reading }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if graceTime == 0 && i.successfulRead > earlierReadCount { // the searches that have queued share one read
		return nil
	}
	readNumber := i.startedReadCount.Add(1)
	i.mutex.Lock()
	cursors := maps.Clone(i.state.Cursors)
	i.mutex.Unlock()
	names, isComplete, err := client.ReadChangedRuns(ctx, cursors, graceTime)
	if err == nil {
		i.successfulRead = readNumber
	}
	i.addToQueue(names...)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.state.Cursors, i.state.NeedsScan = cursors, i.state.NeedsScan || err == nil && !isComplete
	return err
}

// addToQueue gives each run a new mark, so that a look that began earlier does not take it from the queue.
func (i *index) addToQueue(names ...string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.markCount++
	mark := related.EncodeSeconds(i.markCount)
	for _, name := range names {
		i.tree.Set(queuePrefix+name, mark)
	}
}

// dueMark is the mark of a run that has not changed since it was indexed.
const dueMark = "due"

// addDueRuns queues those of names that are not in the queue.
func (i *index) addDueRuns(names []string) {
	for _, name := range names {
		i.mutex.Lock()
		mark, err := i.tree.Get(queuePrefix + name)
		if i.err = cmp.Or(i.err, err); mark == "" {
			i.tree.Set(queuePrefix+name, dueMark)
		}
		i.mutex.Unlock()
	}
}

// getMark returns "" unless the run is in the queue.
func (i *index) getMark(name string) string {
	mark, err := i.tree.Get(queuePrefix + name)
	i.noteError(err)
	return mark
}

// removeFromQueue follows a look that began when the run had mark.
func (i *index) removeFromQueue(name, mark string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if current, _ := i.tree.Get(queuePrefix + name); current == mark && mark != "" {
		i.tree.Set(queuePrefix+name, "")
	}
}

// listQueue returns up to limit sorted names that follow after, and their marks.
func (i *index) listQueue(after string, limit int) (names []string, marks map[string]string) {
	marks = map[string]string{}
	i.noteError(i.tree.Scan(queuePrefix+after+"\x00", lsm.GetPrefixEnd(queuePrefix), func(key, mark string) bool {
		name := strings.Clone(key[len(queuePrefix):])
		names, marks[name] = append(names, name), mark
		return len(names) < limit
	}))
	return names, marks
}

// queueDueRuns queues the first runs whose due time is between since and now.
func (i *index) queueDueRuns(since, now time.Time) {
	var names []string
	start := duePrefix + related.EncodeSeconds(related.GetSeconds(since))
	i.noteError(i.tree.Scan(start, duePrefix+related.EncodeSeconds(related.GetSeconds(now)+1), func(_, name string) bool {
		names = append(names, strings.Clone(name))
		return len(names) < maxDueCount
	}))
	i.addDueRuns(names)
}

func getRunTopic(name string) string { return "r" + name + "\x00" }

func getCombinationTopic(id fmt.Stringer) string { return "c" + id.String() }

// addWatcher has a run queued when topic next changes.
func (i *index) addWatcher(topic, name string) { i.tree.Set(watchPrefix+topic+name, name) }

// queueWatchers ends a pass, so that a run which began to watch after the change is queued too.
func (i *index) queueWatchers() {
	var watcherErr error
	err := scanPrefix(i.tree, noticePrefix, func(topic, _ string) bool {
		watcherErr = scanPrefix(i.tree, watchPrefix+topic, func(rest, name string) bool {
			i.addToQueue(strings.Clone(name))
			i.tree.Set(watchPrefix+topic+rest, "")
			return true
		})
		i.tree.Set(noticePrefix+topic, "")
		return watcherErr == nil
	})
	i.noteError(cmp.Or(err, watcherErr))
}

// queueVanished queues the indexed runs from the name first up to next, or to the end, that a verified listing of those lacks.
func (i *index) queueVanished(first, next string, runs []*quorum.Run) {
	end := lsm.GetPrefixEnd(entryPrefix)
	if next != "" {
		end = entryPrefix + next
	}
	i.noteError(i.tree.Scan(entryPrefix+first, end, func(key, _ string) bool {
		name := key[len(entryPrefix):]
		for len(runs) > 0 && runs[0].Name < name {
			runs = runs[1:]
		}
		if len(runs) == 0 || runs[0].Name != name {
			i.addToQueue(strings.Clone(name))
		}
		return true
	}))
}
