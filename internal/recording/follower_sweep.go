package recording

// A follower leaves windows behind when it starts without the state of its predecessor, builds a file again,
// or has another version of a file. It removes those after each saved state, which then refers to none of them.

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/recording/pack"
	"reprise/internal/storage/quorum"
)

const (
	// supersededDelay is how long a window stays for the commands that are reading it.
	// One that takes longer continues from the segments.
	supersededDelay = 10 * time.Minute
	// Publications keep their superseded windows while those have at most 1/supersededSizeDivisor of the size of all.
	supersededSizeDivisor = 8
)

// windowSweep is the state of Follower.removeSupersededWindows.
type windowSweep struct {
	delay time.Duration
	// dueTimes has the time from which each unused window may be removed.
	dueTimes map[string]time.Time
	// fileWindows is encodedState.usedWindows of the last state. A later window is not due before the next one has it.
	fileWindows map[string]bool
	// isOwnRemoved has the follower's own windows whose removal it has started.
	isOwnRemoved map[string]bool
}

// listUsedWindows returns the windows of the file, and of the states to which it can go back. Some are repeated.
func (f *followedFile) listUsedWindows() (names []string) {
	lists := []chunkList{f.saved}
	for _, state := range f.states {
		lists = append(lists, state.saved)
	}
	for _, list := range lists {
		for _, frame := range list.Ranges {
			if len(names) == 0 || names[len(names)-1] != frame.Window {
				names = append(names, frame.Window)
			}
		}
	}
	return names
}

// selectDueWindows returns the windows of run that the follower has not used for sweep.delay.
func (f *Follower) selectDueWindows(run *quorum.Run) (due []quorum.Object) {
	isUsed, previous, now := (&followerState{windows: f.getPackWindows()}).listWindows(), f.sweep.dueTimes, time.Now()
	maps.Copy(isUsed, f.sweep.fileWindows)
	f.sweep.dueTimes = map[string]time.Time{}
	for _, window := range ListWindows(run) {
		if isUsed[window.Name] || isStateWindow(window) || f.compareFollower(getFollowerName(window)) > 0 {
			continue
		}
		dueTime, isKnown := previous[window.Name]
		if !isKnown {
			dueTime = now.Add(f.sweep.delay)
		}
		if f.sweep.dueTimes[window.Name] = dueTime; !now.Before(dueTime) {
			due = append(due, window)
		}
	}
	return due
}

// removeSupersededWindows follows a successful uploadState. It first removes the publications that need those windows.
func (f *Follower) removeSupersededWindows(ctx context.Context, run *quorum.Run) error {
	if f.sweep.fileWindows == nil {
		return nil
	}
	due := f.selectDueWindows(run)
	if len(due) == 0 {
		return nil
	}
	run, err := f.catalog.getVerifiedRun(ctx, f.runName) // the follower may have published since the listing
	if err != nil {
		return err
	}
	if slices.ContainsFunc(ListWindows(run), func(window quorum.Object) bool {
		return f.compareFollower(getFollowerName(window)) > 0 // a successor may have inherited them
	}) {
		return nil
	}
	readers, err := f.catalog.findWindowReaders(ctx, run)
	if err != nil {
		return err
	}
	isPublished := func(window quorum.Object) bool { return len(readers[window.Name]) > 0 }
	unpublished := slices.DeleteFunc(slices.Clone(due), isPublished)
	totalSize := sumSizes(slices.DeleteFunc(ListWindows(run), isStateWindow))
	if sumSizes(due)-sumSizes(unpublished) <= totalSize/supersededSizeDivisor {
		for _, window := range due {
			f.sweep.dueTimes[window.Name] = time.Now().Add(f.sweep.delay)
		}
		due = unpublished
	}
	isRemoved := map[Hash]bool{}
	for _, window := range due {
		maps.Copy(isRemoved, readers[window.Name])
	}
	if err := f.removePublications(ctx, run, isRemoved); err != nil || len(due) == 0 {
		return err
	}
	for _, window := range due {
		if delete(f.isInherited, window.Name); getFollowerName(window) == f.name {
			f.sweep.isOwnRemoved[window.Name] = true
		}
	}
	if err := f.catalog.client.RemoveObjects(ctx, due); err != nil {
		return err
	}
	f.logger.Info("superseded windows removed", "run", f.runName, "size", sumSizes(due), "recording_count", len(isRemoved))
	return nil
}

func sumSizes(objects []quorum.Object) (size uint64) {
	for _, listed := range objects {
		size += listed.Size
	}
	return size
}

// removePublications also removes the requests for the recordings in isRemoved, so that a reader can ask again.
func (f *Follower) removePublications(ctx context.Context, run *quorum.Run, isRemoved map[Hash]bool) error {
	published := slices.DeleteFunc(run.ListObjects(), func(listed quorum.Object) bool {
		id, isFound := getRecordingID(listed)
		return !isFound || !isRemoved[id] || !isPublishedObject(listed)
	})
	if len(published) == 0 {
		return nil
	}
	if err := f.catalog.client.RemoveGarbage(ctx, run.Name, published); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.requests, func(request followerRequest, pending *Summary) bool {
		return pending == nil && isRemoved[request.recording]
	})
	return nil
}

// findWindowReaders returns, for the name of each window, the recordings whose published pack or files refer to it.
func (c *Catalog) findWindowReaders(ctx context.Context, run *quorum.Run) (map[string]map[Hash]bool, error) {
	readers := map[string]map[Hash]bool{}
	for _, record := range run.Records {
		var hash Hash
		id, isFound := getRecordingID(record)
		isPack := strings.HasPrefix(record.Name, packPrefix)
		if !isFound || !isPack && !strings.HasPrefix(record.Name, derivedPrefix) ||
			hash.UnmarshalText([]byte(path.Base(record.Name))) != nil {
			continue
		}
		encoded, err := c.fetchBlob(ctx, event.Hash(hash))
		if errors.Is(err, quorum.ErrNotFound) { // no reader can use that publication
			continue
		} else if err != nil {
			return nil, err
		}
		for _, name := range decodeWindowNames(encoded, isPack) {
			if readers[name] == nil {
				readers[name] = map[Hash]bool{}
			}
			readers[name][id] = true
		}
	}
	return readers, nil
}

// decodeWindowNames takes an announced pack.Index or chunkList. A malformed one has no windows.
func decodeWindowNames(encoded []byte, isPack bool) (names []string) {
	if isPack {
		var index pack.Index
		_ = decodeGob(encoded, &index)
		for _, table := range index.Tables {
			names = append(names, table.Window)
		}
		return append(names, index.Windows...)
	}
	var list chunkList
	_ = decodeGob(encoded, &list)
	for _, frame := range list.Ranges {
		names = append(names, frame.Window)
	}
	return names
}
