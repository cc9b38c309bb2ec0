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

// recoverState builds the engine's state from the archive, the object files and the journal.
func (e *engine) recoverState(isIndexDamaged bool) error {
	if err := e.loadArchive(isIndexDamaged); err != nil {
		return err
	}
	var loads errgroup.Group
	loads.SetLimit(loadConcurrency)
	var listErr error
	for index := range directoryCount {
		directory := getDirectoryName(index)
		names, err := e.disk.ListDirectory(directory)
		listErr = errors.Join(listErr, err)
		for batch := range slices.Chunk(names, loadBatchSize) {
			loads.Go(func() (err error) {
				for _, name := range batch {
					err = cmp.Or(err, e.loadFile(directory+"/"+name))
				}
				return err
			})
		}
	}
	loadErr := loads.Wait()
	journalFiles, err := e.journal.replayRecords()
	if err = errors.Join(listErr, loadErr, err); err == nil {
		e.applyArchivedTombstones()
		err = cmp.Or(e.quarantineForeignFiles(), e.syncPath("."))
	}
	if err == nil && len(e.dirty) > e.options.ArchiveCount { // the first checkpoint archives most of them
		e.journal.current.number++
		e.journal.checkpointWakeup.notify()
		err = e.publishWithoutCheckpoint(journalFiles)
	} else if err == nil {
		err = e.journal.writeCheckpoint(false)
		if e.ctx.Err() == nil && disk.IsFull(err) {
			e.logger.Error("disk is full; keeping the journal's records in memory", "error", err)
			err = e.publishWithoutCheckpoint(journalFiles)
		}
	}
	e.applyAllContent()
	if e.resumeFromState(); err == nil {
		err = ignoreFull(e.commitIndex()) // so that the next incarnation can resume this one's cursors
	}
	return cmp.Or(e.getIndexError(), err)
}

// publishWithoutCheckpoint makes the recovered state durable where it is, in the tails of the object
// files and in the journal, which takes no space. It writes the journal again as recoverTail does a tail.
func (e *engine) publishWithoutCheckpoint(journalFiles map[string][]byte) error {
	paths := []string{journalDirectory}
	for path, contents := range journalFiles {
		if err := e.disk.WriteAt(path, contents, 0); err != nil {
			return err
		}
		paths = append(paths, path)
	}
	for _, file := range e.dirty { // nothing else runs yet
		paths = append(paths, file.path, filepath.Dir(file.path))
	}
	slices.Sort(paths)
	var syncs errgroup.Group
	syncs.SetLimit(loadConcurrency)
	for _, path := range slices.Compact(paths) {
		syncs.Go(func() error {
			if err := e.syncPath(path); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return nil
		})
	}
	if err := syncs.Wait(); err != nil {
		return err
	}
	for _, file := range e.dirty {
		file.journaledSize = file.written.Size
		e.publishPosition(file, file.written)
	}
	return nil
}

// loadFile adds one object. A file that cannot be identified is left in place:
// catch-up restores the object, and only then overwrites or deletes it.
func (e *engine) loadFile(path string) error {
	header := make([]byte, maxHeaderSize)
	count, err := e.disk.ReadAt(path, header, 0)
	var key object.Key
	var decoded slot
	var fileSize int64
	if errors.Is(err, io.EOF) {
		fileSize, err = int64(count), nil
	} else if err == nil {
		fileSize, err = e.disk.GetSize(path)
	}
	if err == nil {
		if key, decoded, err = e.decodeHeader(header[:count]); err != nil {
			e.noteUnidentifiedFile(path)
		}
	}
	file := newObjectFile(key)
	if err == nil && file.path != path {
		err = fmt.Errorf("file holds %s, whose path is %s", key, file.path)
	}
	if err != nil {
		e.logger.Warn("ignoring unreadable object file", "path", path, "error", err)
		return nil
	}
	synced := decoded.synced
	file.written, file.journaledSize, file.hasDirectoryEntry = synced, synced.Size, synced.Size > 0
	size := uint64(fileSize - file.dataOffset)
	if size > synced.Size {
		err = e.recoverTail(file, size)
	}
	// A crash may have undone the deletion of the file, or have come before an opened object was written in full.
	archived := e.findArchived(file.fingerprint)
	isObsolete := archived != nil && (archived.Size > file.written.Size || archived.Position == synced && size < synced.Size)
	if err == nil && isObsolete {
		return e.resetFile(file)
	}
	e.mutex.Lock()
	if file.archived = archived; archived != nil {
		file.durable = archived.Position
	}
	e.addFileLocked(file)
	if e.publishPositionLocked(file, synced); file.written.Size > synced.Size {
		e.markDirtyLocked(file)
	}
	e.mutex.Unlock()
	e.noteRecoveredFile(file, decoded.stamp)
	if size < synced.Size {
		e.markSuspect(file)
	}
	return err
}

// recoverTail keeps the valid entries after the slot's position and cuts off the
// rest. It writes them again, because after a failed sync the page cache can
// hold bytes that the disk lacks and no later sync would write.
func (e *engine) recoverTail(file *objectFile, size uint64) error {
	for file.written.Size < size {
		entries, err := file.readEntries(e.disk, file.written.Size, size, scanBatchSize)
		if err != nil {
			break
		}
		end, verifyErr := object.VerifyEntries(file.written, entries, nil)
		if file.written.Size == 0 {
			err = e.disk.WriteAt(file.path, e.encodeHeader(file.key, object.Position{}), 0)
		}
		if err == nil {
			err = e.disk.WriteAt(file.path, entries[:end.Size-file.written.Size], file.dataOffset+int64(file.written.Size))
		}
		if err != nil {
			return err
		}
		if file.written = end; verifyErr != nil {
			break
		}
	}
	if file.key.Kind != object.KindStream && !file.written.IsFinal {
		return e.resetFile(file)
	}
	return e.disk.Truncate(file.path, file.dataOffset+int64(file.written.Size))
}

// replayRecord repeats a journaled append. Only an error of the disk stops
// recovery; any other means that the object has lost an earlier part.
func (e *engine) replayRecord(record []byte, stamp uint32) error {
	decoder := object.Decoder{Buffer: record}
	from := decoder.GetInfo()
	end := from.Size + uint64(len(decoder.Buffer))
	known, durable := e.findByFingerprint(from.GetFingerprint())
	if known != nil && (known.isClosed() && durable.Size >= end || from.Kind == object.KindStream && known.written.Size >= end) {
		return nil
	}
	operation, err := parseAppend(from.Key, from.Position, decoder.Buffer)
	var file *objectFile
	if operation.isReplayed = true; err == nil {
		file, err = e.lockFile(operation)
	}
	if err == nil {
		var added []byte
		if added, err = e.writeEntries(file, operation); len(added) > 0 {
			e.markDirty(file)
		}
		file.mutex.Unlock()
		if known == nil {
			e.noteRecoveredFile(file, stamp)
		}
	}
	if _, hasCode := errors.AsType[storerpc.Code](err); hasCode {
		return nil
	}
	return err
}

// applyArchivedTombstones removes what a crash has brought back. It follows the replay, since a stream may outgrow its tombstone in the journal.
func (e *engine) applyArchivedTombstones() {
	for _, file := range e.listOpenFiles() {
		if e.isRemovedInArchive(file.key.Kind, file.fingerprint, file.written.Length) {
			e.removeObject(file.fingerprint, func(*objectFile) bool { return true })
		}
	}
}

// applyAllContent applies the links and then the tombstones that were loaded.
func (e *engine) applyAllContent() {
	for _, unapplied := range []fileSet{e.unappliedLinks, e.unappliedTombstones} {
		var loads errgroup.Group
		loads.SetLimit(loadConcurrency)
		for _, file := range e.listSet(unapplied) {
			loads.Go(func() error { return e.applyContent(file) })
		}
		if err := loads.Wait(); err != nil && !errors.Is(err, storerpc.CodeRemoved) {
			e.logger.Warn("object is unreadable and awaits repair", "error", err)
		}
	}
}
