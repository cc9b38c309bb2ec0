package store

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"strconv"

	"reprise/internal/storage/disk"
	"reprise/internal/storage/lsm"
	"reprise/internal/storage/object"
)

// rebuildIndex reads all bundles. The new index has no cursors, so catch-up restores the objects whose headers are lost.
func (r *repository) rebuildIndex() error {
	a := &r.archive
	a.state = archiveState{Bundles: map[uint64]*bundleState{}, IsRebuilding: true}
	err := disk.EmptyDirectory(r.disk, indexDirectory)
	names, listErr := r.disk.ListDirectory(bundleDirectory)
	err = cmp.Or(err, listErr)
	for _, name := range names {
		id, parseErr := strconv.ParseUint(name, 16, 64)
		if err == nil && parseErr == nil {
			err = r.indexBundle(id)
		}
		if err == nil && a.index.GetChangeSize() > maxIndexChangeSize {
			err = r.commitPartialIndex()
		}
	}
	if err != nil {
		return err
	}
	// An object whose erasure a crash has undone is removed again.
	err = a.index.Scan(changePrefix, lsm.GetPrefixEnd(changePrefix), func(_, value string) bool {
		if archived := decodeArchived(value); r.isRemovedInArchive(archived.Kind, archived.GetFingerprint(), archived.Length) {
			r.removeObject(archived.GetFingerprint(), func(*objectFile) bool { return true })
		}
		return true
	})
	err = cmp.Or(err, a.index.Scan(referencePrefix, lsm.GetPrefixEnd(referencePrefix), func(key, _ string) bool {
		if hash := object.Hash([]byte(key[len(referencePrefix):])); r.findArchived(object.GetBlobKey(hash).GetFingerprint()) == nil {
			a.state.OpenBlobs = append(a.state.OpenBlobs, hash[:]...)
		}
		return true
	}))
	if a.state.IsRebuilding = false; err != nil {
		return err
	}
	return cmp.Or(r.syncPath(bundleDirectory), r.saveIndex())
}

// commitPartialIndex frees memory. Its state makes the next start rebuild again.
func (r *repository) commitPartialIndex() error {
	index := r.archive.index
	index.Freeze()
	err := index.Commit([]byte(`{"rebuilding": true}`))
	for isMerged := true; isMerged && err == nil; {
		isMerged, err = index.Compact(nil)
	}
	return err
}

func (r *repository) indexBundle(id uint64) error {
	content, err := disk.ReadFile(r.disk, getBundlePath(id))
	state := &r.archive.state
	if state.Bundles[id] = (&bundleState{Size: int64(len(content))}); err != nil {
		r.logger.Error("bundle is unreadable; peers must supply its objects", "error", err)
		state.Bundles[id].ObjectCount++ // it is kept, since the error may pass
		return nil
	}
	var lastOffset int64
	var intact []extent
	err = scanBundle(id, content, func(archived *archivedObject, entries []byte) error {
		if gap := content[lastOffset:archived.Offset]; !disk.IsZero(gap) {
			state.Erasures = append(state.Erasures, extent{id, lastOffset, int64(len(gap))})
		}
		lastOffset = min(archived.Offset+archived.ByteCount, int64(len(content)))
		data, err := verifyEntries(entries, archived.Position)
		previous := r.findArchived(archived.GetFingerprint())
		if err != nil || previous != nil && previous.Size >= archived.Size {
			if state.Erasures = append(state.Erasures, archived.extent); err != nil {
				return r.extractDamaged(archived, entries)
			}
			return nil
		}
		if r.changes.lastSequence++; previous == nil {
			r.countContentLocked(archived, data, +1)
		}
		archived.sequence, intact = r.changes.lastSequence, append(intact, archived.extent)
		r.replaceInIndexLocked(previous, archived)
		return nil
	})
	if tail := content[lastOffset:]; !disk.IsZero(tail) {
		state.Erasures = append(state.Erasures, extent{id, lastOffset, int64(len(tail))})
	}
	if err != nil || len(content) == 0 {
		return err
	}
	// The end of the bundle may never have been synced, or be in the page cache only after a failed sync.
	for _, next := range intact {
		if err == nil && next.Offset >= int64(len(content))-2*(archiveBatchSize+maxArchivedSize) {
			err = r.disk.WriteAt(getBundlePath(id), content[next.Offset:][:next.ByteCount], next.Offset)
		}
	}
	return cmp.Or(err, r.syncPath(getBundlePath(id)))
}

// extractDamaged gives a damaged object a file, unless it has one, where it is repaired like any other.
func (r *repository) extractDamaged(archived *archivedObject, entries []byte) error {
	file := newObjectFile(archived.Key)
	_, err := r.disk.ListDirectory(path.Dir(file.path)) // creates it
	if _, sizeErr := r.disk.GetSize(file.path); err != nil || !errors.Is(sizeErr, fs.ErrNotExist) {
		return cmp.Or(err, sizeErr)
	}
	if err := r.disk.WriteAt(file.path, append(r.encodeHeader(file.key, archived.Position), entries...), 0); err != nil {
		return err
	}
	return cmp.Or(r.syncPath(file.path), r.syncPath(path.Dir(file.path)))
}
