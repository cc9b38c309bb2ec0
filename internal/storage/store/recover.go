package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"reprise/internal/storage/disk"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	loadConcurrency = 32
	loadBatchSize   = 64
)

// recoverState builds the repository's state from the archive, the object files and the journal.
func (r *repository) recoverState(isIndexDamaged bool) error {
	if err := r.loadArchive(isIndexDamaged); err != nil {
		return err
	}
	var loads errgroup.Group
	loads.SetLimit(loadConcurrency)
	var listErr error
	for index := range directoryCount {
		directory := getDirectoryName(index)
		names, err := r.disk.ListDirectory(directory)
		listErr = errors.Join(listErr, err)
		for batch := range slices.Chunk(names, loadBatchSize) {
			loads.Go(func() (err error) {
				for _, name := range batch {
					err = cmp.Or(err, r.loadFile(directory+"/"+name))
				}
				return err
			})
		}
	}
	loadErr := loads.Wait()
	journalFiles, err := r.journal.replayRecords()
	if err = errors.Join(listErr, loadErr, err); err == nil {
		r.applyArchivedTombstones()
		err = cmp.Or(r.quarantineForeignFiles(), r.syncPath("."))
	}
	if err == nil && len(r.dirty) > r.options.ArchiveCount { // the first checkpoint archives most of them
		r.journal.current.number++
		r.journal.checkpointWakeup.notify()
		err = r.publishWithoutCheckpoint(journalFiles)
	} else if err == nil {
		err = r.journal.writeCheckpoint(false)
		if r.ctx.Err() == nil && disk.IsFull(err) {
			r.logger.Error("disk is full; keeping the journal's records in memory", "error", err)
			err = r.publishWithoutCheckpoint(journalFiles)
		}
	}
	r.applyAllContent()
	if r.resumeFromState(); err == nil {
		err = ignoreFull(r.commitIndex()) // so that the next incarnation can resume this one's cursors
	}
	return cmp.Or(r.getIndexError(), err)
}

// publishWithoutCheckpoint makes the recovered state durable where it is, in the tails of the object
// files and in the journal, which takes no space. It writes the journal again as recoverTail does a tail.
func (r *repository) publishWithoutCheckpoint(journalFiles map[string][]byte) error {
	paths := []string{journalDirectory}
	for path, contents := range journalFiles {
		if err := r.disk.WriteAt(path, contents, 0); err != nil {
			return err
		}
		paths = append(paths, path)
	}
	for _, file := range r.dirty { // nothing else runs yet
		paths = append(paths, file.path, filepath.Dir(file.path))
	}
	slices.Sort(paths)
	var syncs errgroup.Group
	syncs.SetLimit(loadConcurrency)
	for _, path := range slices.Compact(paths) {
		syncs.Go(func() error {
			if err := r.syncPath(path); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return nil
		})
	}
	if err := syncs.Wait(); err != nil {
		return err
	}
	for _, file := range r.dirty {
		file.journaledSize = file.written.Size
		r.publishPosition(file, file.written)
	}
	return nil
}

// loadFile adds one object. A file that cannot be identified is left in place:
// catch-up restores the object, and only then overwrites or deletes it.
func (r *repository) loadFile(path string) error {
	header := make([]byte, maxHeaderSize)
	count, err := r.disk.ReadAt(path, header, 0)
	var key object.Key
	var decoded slot
	var fileSize int64
	if errors.Is(err, io.EOF) {
		fileSize, err = int64(count), nil
	} else if err == nil {
		fileSize, err = r.disk.GetSize(path)
	}
	if err == nil {
		if key, decoded, err = r.decodeHeader(header[:count]); err != nil {
			r.noteUnidentifiedFile(path)
		}
	}
	file := newObjectFile(key)
	if err == nil && file.path != path {
		err = fmt.Errorf("file holds %s, whose path is %s", key, file.path)
	}
	if err != nil {
		r.logger.Warn("ignoring unreadable object file", "path", path, "error", err)
		return nil
	}
	synced := decoded.synced
	file.written, file.journaledSize, file.hasDirectoryEntry = synced, synced.Size, synced.Size > 0
	size := uint64(fileSize - file.dataOffset)
	if size > synced.Size {
		err = r.recoverTail(file, size)
	}
	// A crash may have undone the deletion of the file, or have come before an opened object was written in full.
	archived := r.findArchived(file.fingerprint)
	isObsolete := archived != nil && (archived.Size > file.written.Size || archived.Position == synced && size < synced.Size)
	if err == nil && isObsolete {
		return r.resetFile(file)
	}
	r.mutex.Lock()
	if file.archived = archived; archived != nil {
		file.durable = archived.Position
	}
	r.addFileLocked(file)
	if r.publishPositionLocked(file, synced); file.written.Size > synced.Size {
		r.markDirtyLocked(file)
	}
	r.mutex.Unlock()
	r.noteRecoveredFile(file, decoded.stamp)
	if size < synced.Size {
		r.markSuspect(file)
	}
	return err
}

// recoverTail keeps the valid entries after the slot's position and cuts off the
// rest. It writes them again, because after a failed sync the page cache can
// hold bytes that the disk lacks and no later sync would write.
func (r *repository) recoverTail(file *objectFile, size uint64) error {
	for file.written.Size < size {
		entries, err := file.readEntries(r.disk, file.written.Size, size, scanBatchSize)
		if err != nil {
			break
		}
		end, verifyErr := object.VerifyEntries(file.written, entries, nil)
		if file.written.Size == 0 {
			err = r.disk.WriteAt(file.path, r.encodeHeader(file.key, object.Position{}), 0)
		}
		if err == nil {
			err = r.disk.WriteAt(file.path, entries[:end.Size-file.written.Size], file.dataOffset+int64(file.written.Size))
		}
		if err != nil {
			return err
		}
		if file.written = end; verifyErr != nil {
			break
		}
	}
	if file.key.Kind != object.KindStream && !file.written.IsFinal {
		return r.resetFile(file)
	}
	return r.disk.Truncate(file.path, file.dataOffset+int64(file.written.Size))
}

// replayRecord repeats a journaled append. Only an error of the disk stops
// recovery; any other means that the object has lost an earlier part.
func (r *repository) replayRecord(record []byte, stamp uint32) error {
	decoder := object.Decoder{Buffer: record}
	from := decoder.GetInfo()
	end := from.Size + uint64(len(decoder.Buffer))
	known, durable := r.findByFingerprint(from.GetFingerprint())
	if known != nil && (known.isClosed() && durable.Size >= end || from.Kind == object.KindStream && known.written.Size >= end) {
		return nil
	}
	operation, err := parseAppend(from.Key, from.Position, decoder.Buffer)
	var file *objectFile
	if operation.isReplayed = true; err == nil {
		file, err = r.lockFile(operation)
	}
	if err == nil {
		var added []byte
		if added, err = r.writeEntries(file, operation); len(added) > 0 {
			r.markDirty(file)
		}
		file.mutex.Unlock()
		if known == nil {
			r.noteRecoveredFile(file, stamp)
		}
	}
	if _, hasCode := errors.AsType[storerpc.Code](err); hasCode {
		return nil
	}
	return err
}

// applyArchivedTombstones removes what a crash has brought back. It follows the replay, since a stream may outgrow its tombstone in the journal.
func (r *repository) applyArchivedTombstones() {
	for _, file := range r.listOpenFiles() {
		if r.isRemovedInArchive(file.key.Kind, file.fingerprint, file.written.Length) {
			r.removeObject(file.fingerprint, func(*objectFile) bool { return true })
		}
	}
}

// applyAllContent applies the links and then the tombstones that were loaded.
func (r *repository) applyAllContent() {
	for _, unapplied := range []fileSet{r.unappliedLinks, r.unappliedTombstones} {
		var loads errgroup.Group
		loads.SetLimit(loadConcurrency)
		for _, file := range r.listSet(unapplied) {
			loads.Go(func() error { return r.applyContent(file) })
		}
		if err := loads.Wait(); err != nil && !errors.Is(err, storerpc.CodeRemoved) {
			r.logger.Warn("object is unreadable and awaits repair", "error", err)
		}
	}
}
