package store

// Peers and maintainers follow a store's changes with a cursor, which is a sequence number in one incarnation. An archived
// object keeps its number for good, and each incarnation numbers the open ones anew, after the last number that is
// committed. So a cursor of an earlier incarnation that this disk remembers can be resumed from that number, or from its own
// if that is lower. This also holds for a disk from a backup, and a restart costs its peers only what has changed.

import (
	"slices"
	"sort"

	"reprise/internal/storage/lsm"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	// changePageLength is the number of open objects, and that of archived ones, in one page of changes.
	changePageLength = 8192
	// maxRemovalEventCount bounds repository.removalEvents.
	maxRemovalEventCount = 1 << 16
)

type changeCursor = storerpc.ChangeCursor

// removalEvent says that a run has lost an object.
type removalEvent struct {
	sequence uint64
	run      string
}

func (r *repository) noteRemovalLocked(run string) {
	events := r.removalEvents
	if last := len(events) - 1; run == "" || last >= 0 && events[last].run == run && events[last].sequence > r.changes.listedSequence {
		return
	}
	r.changes.lastSequence++
	r.removalEvents = append(events[max(len(events)-maxRemovalEventCount, 0):], removalEvent{r.changes.lastSequence, run})
}

// translateCursor returns the sequence at which the cursor of a request resumes, and notes in the response whether it does.
func (r *repository) translateCursor(request *storerpc.Request, response *storerpc.Response) uint64 {
	cursor := request.GetChangeCursor()
	index := slices.IndexFunc(r.pastIncarnations, func(past changeCursor) bool { return past.Incarnation == cursor.Incarnation })
	switch response.Generation = storerpc.CursorResumed; {
	case cursor.Incarnation == 0 || cursor.Incarnation == response.View.Own:
		return cursor.Sequence
	case index >= 0:
		return min(cursor.Sequence, r.pastIncarnations[index].Sequence)
	}
	response.Generation = storerpc.CursorReset
	return 0
}

// listChanges fills response with the objects that changed after cursor.
func (r *repository) listChanges(cursor uint64, response *storerpc.Response) {
	r.mutex.Lock()
	files, end, hasMore := r.changes.listFiles(cursor, changePageLength)
	if !hasMore {
		end = r.changes.takeEnd()
	}
	open := make([]archivedObject, len(files))
	for index, file := range files {
		open[index].Info, open[index].sequence = object.Info{Key: file.key, Position: file.durable}, file.changeSequence
	}
	var index *lsm.Snapshot
	if cursor < r.archive.lastSequence.Load() {
		index = r.archive.index.NewSnapshot()
		defer index.Release()
	}
	r.mutex.Unlock()
	if index != nil {
		r.checkIndexError(index.Scan(changePrefix+encodeSequence(cursor+1), changePrefix+encodeSequence(end+1), func(_, value string) bool {
			archived := decodeArchived(value)
			if response.Objects = append(response.Objects, storerpc.Listed{Info: archived.Info}); len(response.Objects) == changePageLength {
				end, hasMore = archived.sequence, true
			}
			return len(response.Objects) < changePageLength
		}))
	}
	for _, next := range open { // after an archived prefix of the same object
		if next.sequence <= end {
			response.Objects = append(response.Objects, storerpc.Listed{Info: next.Info})
		}
	}
	response.Cursor, response.HasMore = end, hasMore
}

// listChangedRuns serves MethodListChangedRuns.
func (r *repository) listChangedRuns(request *storerpc.Request, response *storerpc.Response) {
	cursor := r.translateCursor(request, response)
	if request.GetChangeCursor().Incarnation == 0 || response.Generation == storerpc.CursorReset {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		response.Generation, response.Cursor = storerpc.CursorReset, r.changes.takeEnd()
		return
	}
	r.listChanges(cursor, response)
	var runs []string
	for _, listed := range response.Objects {
		runs = append(runs, listed.Run)
	}
	r.mutex.Lock()
	events := r.removalEvents
	r.mutex.Unlock()
	for _, event := range events[sort.Search(len(events), func(index int) bool { return events[index].sequence > cursor }):] {
		if event.sequence <= response.Cursor {
			runs = append(runs, event.run)
		}
	}
	slices.Sort(runs)
	runs, response.Objects = slices.DeleteFunc(slices.Compact(runs), func(run string) bool { return run == "" }), nil
	response.Payload = storerpc.EncodeRunNames(runs)
}
