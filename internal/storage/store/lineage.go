package store

// Restoring backups on two or three stores forks a group's history, so peers that are epochs ahead in it may never have had a disk's data.
// Each disk therefore keeps a version vector, its lineage: for each incarnation of a store of the group, the change up to which the disk
// has had all that the incarnation had. Saved data on this disk was also on a peer, whose incarnation is in the lineage.
// The disk is stale only if the peers' lineages include those entries.
//
// A store reports an entry of its own only once that is durable, so the loss of one disk leaves no entry that both other disks lack.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"reprise/internal/storage/store/diskcheck"
	"reprise/internal/storage/storerpc"
)

const (
	// lineageDirectory has one lineageFile, and more after a crash or a restore.
	lineageDirectory = "lineage"
)

// lineageFile is stored as JSON, followed by a CRC-32C.
type lineageFile struct {
	Entries []storerpc.LineageEntry `json:"entries"`
	// PartialEntries are lineageState.partialEntries.
	PartialEntries []storerpc.LineageEntry `json:"partial_entries,omitempty"`
	// EpochNames are the files that epochDirectory had.
	EpochNames []string `json:"epoch_names"`
	// ReplacedNames are the files that lineageDirectory had, and that a crash may leave there.
	ReplacedNames []string `json:"replaced_names"`
	// InventoryStamp names the disk's inventory, or is 0.
	InventoryStamp uint32 `json:"inventory_stamp,omitempty"`
}

func (f lineageFile) hasSameState(other lineageFile) bool {
	return slices.Equal(f.Entries, other.Entries) && slices.Equal(f.EpochNames, other.EpochNames) && f.InventoryStamp == other.InventoryStamp
}

type lineageState struct {
	saveWakeup signal

	mutex sync.Mutex
	// entries has the latest incarnation first, and is replaced instead of modified.
	entries      []storerpc.LineageEntry
	peerLineages [2]storerpc.Lineage
	// partialEntries are those of which a restore may have left only a part (overlay.go). The peers must have
	// had them too before the disk is stale, but the disk reports them only once it has caught up.
	partialEntries []storerpc.LineageEntry

	// Only recovery and the checkpoint loop use the remaining fields.
	saved     lineageFile
	own       storerpc.LineageEntry
	saveCount uint64
}

// loadLineage merges the intact files. It returns those that no other has replaced, and whether there are others.
func (e *engine) loadLineage() (current []lineageFile, hasReplacedFile bool, err error) {
	names, err := e.disk.ListDirectory(lineageDirectory)
	state, files := &e.lineage, map[string]lineageFile{}
	var replacedNames []string
	for _, name := range names {
		content, isIntact := e.readCheckedFile(lineageDirectory + "/" + name)
		var file lineageFile
		if !isIntact || json.Unmarshal(content, &file) != nil {
			continue
		}
		state.entries = diskcheck.MergeLineages(state.entries, file.Entries)
		state.partialEntries = diskcheck.MergeLineages(state.partialEntries, file.PartialEntries)
		e.inventory.savedStamp = max(e.inventory.savedStamp, file.InventoryStamp)
		files[name], replacedNames = file, append(replacedNames, file.ReplacedNames...)
	}
	intactCount := len(files)
	for _, name := range replacedNames {
		delete(files, name)
	}
	state.own = storerpc.LineageEntry{StoreName: e.options.Name, Incarnation: e.incarnation, StartTime: time.Now().UnixNano()}
	if len(state.entries) > 0 { // the clock may be behind
		state.own.StartTime = max(state.own.StartTime, state.entries[0].StartTime+1)
	}
	return slices.Collect(maps.Values(files)), len(files) < intactCount, ignoreFull(err)
}

// saveLineage makes the lineage durable, with this incarnation's latest change, unless nothing has changed or the disk is full.
func (e *engine) saveLineage() error {
	state := &e.lineage
	if e.isCaughtUp() {
		state.mutex.Lock()
		state.entries, state.partialEntries = diskcheck.MergeLineages(state.entries, state.partialEntries), nil
		state.mutex.Unlock()
	}
	current := e.getLineage()
	state.own.Sequence = current.End.Sequence
	epochNames, err := e.disk.ListDirectory(epochDirectory)
	file := lineageFile{Entries: diskcheck.MergeLineages(current.Entries, []storerpc.LineageEntry{state.own}), PartialEntries: state.partialEntries, EpochNames: epochNames}
	file.InventoryStamp = e.inventory.savedStamp
	if err != nil || file.hasSameState(state.saved) {
		return ignoreFull(err)
	}
	previousNames, err := e.disk.ListDirectory(lineageDirectory)
	if err == nil && !slices.Equal(file.EpochNames, state.saved.EpochNames) { // a deleted epoch file must not reappear after a power loss
		err = e.syncPath(epochDirectory)
	}
	if err == nil {
		state.saveCount++
		file.ReplacedNames = previousNames
		err = e.writeLineageFile(file, state.saveCount)
	}
	if err != nil {
		return ignoreFull(err)
	}
	state.mutex.Lock()
	state.entries, state.saved = diskcheck.MergeLineages(state.entries, file.Entries), file
	state.mutex.Unlock()
	for _, name := range previousNames {
		err = cmp.Or(err, e.disk.Remove(lineageDirectory+"/"+name))
	}
	return cmp.Or(err, e.syncPath(lineageDirectory)) // a replaced file that reappears costs a rebuild of the index
}

// writeLineageFile takes the number of files that this incarnation has then written.
func (r *repository) writeLineageFile(file lineageFile, saveCount uint64) error {
	path := fmt.Sprintf("%s/%016x-%d", lineageDirectory, r.incarnation, saveCount)
	content, _ := json.Marshal(file) // cannot fail for this type
	err := r.writeDurableFile(path, appendChecksum(content))
	if err != nil {
		_ = r.disk.Remove(path) // loadLineage ignores an incomplete file
	}
	return err
}

func (e *engine) getLineage() *storerpc.Lineage {
	e.lineage.mutex.Lock()
	entries := e.lineage.entries
	e.lineage.mutex.Unlock()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return &storerpc.Lineage{Entries: entries, End: changeCursor{Incarnation: e.incarnation, Sequence: e.changes.lastSequence}}
}

// notePeerLineage takes the lineage in a peer's status.
func (s *lineageState) notePeerLineage(peerIndex int, lineage storerpc.Lineage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peerLineages[peerIndex] = lineage
}

// addPeerIncarnation precedes the first confirmation that names the peer's present incarnation.
func (s *lineageState) addPeerIncarnation(peerIndex int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.peerLineages[peerIndex].Entries {
		if entry.Sequence = 0; entry.Incarnation == s.peerLineages[peerIndex].End.Incarnation {
			s.addEntriesLocked([]storerpc.LineageEntry{entry})
		}
	}
}

// addCopiedLineage takes over the peer's lineage if this disk has its changes up to the end of that.
func (s *lineageState) addCopiedLineage(peerIndex int, copied changeCursor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if lineage := &s.peerLineages[peerIndex]; copied.Incarnation == lineage.End.Incarnation && copied.Sequence >= lineage.End.Sequence {
		s.addEntriesLocked(lineage.Entries)
		lineage.End = changeCursor{} // so that later passes skip it
	}
}

func (s *lineageState) addEntriesLocked(entries []storerpc.LineageEntry) {
	previous := s.entries
	s.entries = diskcheck.MergeLineages(previous, entries)
	if !slices.EqualFunc(previous, s.entries, func(a, b storerpc.LineageEntry) bool { return a.Incarnation == b.Incarnation }) {
		s.saveWakeup.notify()
	}
}

// listRequired returns what this disk has had from other stores than ownName.
func (s *lineageState) listRequired(ownName string) []storerpc.LineageEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(diskcheck.MergeLineages(s.entries, s.partialEntries), func(entry storerpc.LineageEntry) bool { return entry.StoreName == ownName })
}
