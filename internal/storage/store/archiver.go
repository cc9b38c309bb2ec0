package store

// A checkpoint archives in four steps: it appends objects to a bundle and syncs that, adds them to the index, commits
// the index, and closes those that have not changed meanwhile. A crash leaves each of them open, archived or both.

import (
	"cmp"
	"math/rand/v2"
	"time"

	"reprise/internal/storage/disk"
	"reprise/internal/storage/object"
)

const (
	// maxArchivedSize is the size above which an object keeps its file, so that its bytes are written once.
	maxArchivedSize = 4 << 20
	// archiveBatchSize bounds the bytes of one write and sync of a bundle.
	archiveBatchSize = 4 << 20
	// maxRoundSize bounds the bytes that are copied before a checkpoint, an erasure or a stop gets its turn.
	maxRoundSize = 64 << 20
	// maxIndexChangeSize is the memory of uncommitted changes from which the index is committed at once.
	maxIndexChangeSize = 32 << 20
	// maxAddedCount new objects start a checkpoint, which bounds their memory and the time to recover them.
	maxAddedCount = 1 << 14
	// streamIdleTime exceeds the time between two heartbeats of a running script.
	streamIdleTime = 5 * time.Second
)

// archiveCandidate is an object at the end that is copied.
type archiveCandidate struct {
	file     *objectFile
	end      object.Position
	hasFile  bool            // that has been synced
	archived *archivedObject // once it is copied
	data     []byte          // of a link or tombstone
}

// isClosableLocked reports whether nothing needs the object to be open. The caller holds both mutexes.
func (e *engine) isClosableLocked(file *objectFile) bool {
	_, isSuspect := e.suspects[file]
	if file.durable.Size == 0 || file.durable.Size > maxArchivedSize || file.written != file.durable || file.isSyncing || isSuspect || file.isClosed() {
		return false
	}
	_, isSmallTombstone := e.smallTombstones[file]
	switch file.key.Kind {
	case object.KindStream, object.KindRecord, object.KindDerived, object.KindBlob:
		return true
	case object.KindLink:
		return file.isApplied || file.archived != nil
	case object.KindTombstone:
		return !isSmallTombstone && (file.hasRemovedObjects || file.archived != nil)
	default:
		return false
	}
}

func (f *objectFile) isIdle() bool {
	return f.key.Kind != object.KindStream || f.isPulled || time.Since(f.writeTime) > streamIdleTime
}

// isArchivedInFull reports whether this incarnation has archived all of the object. The caller holds its mutex.
func (f *objectFile) isArchivedInFull() bool {
	return f.isArchiveVerified && f.archived.Position == f.written
}

// selectCandidates returns the objects to copy, first those that would need a sync and then in key order, and whether to archive at all: a few objects stay files, which costs little.
func (e *engine) selectCandidates(files []*objectFile) (candidates []archiveCandidate, isDue bool) {
	var synced []archiveCandidate
	for _, file := range files {
		file.mutex.Lock()
		e.mutex.Lock()
		// A short new stream is archived in place of its first sync, since most never grow again.
		if e.isClosableLocked(file) && (file.isIdle() || file.archived == nil && !file.hasDirectoryEntry && file.durable.Size < flushSize) {
			switch next := (archiveCandidate{file: file, end: file.durable, hasFile: file.hasDirectoryEntry}); {
			case file.isArchivedInFull():
			case next.hasFile:
				synced = append(synced, next)
			default:
				candidates = append(candidates, next)
			}
			isDue = isDue || file.archived != nil
		}
		e.mutex.Unlock()
		file.mutex.Unlock()
	}
	return append(candidates, synced...), isDue || len(candidates)+len(synced) >= e.options.ArchiveCount
}

// archiveObjects moves a round of objects to the archive and commits the index.
func (e *engine) archiveObjects() error {
	files := e.listOpenFiles()
	candidates, isDue := e.selectCandidates(files)
	if !isDue && len(candidates) > 0 {
		if e.archive.deferralTime = cmp.Or(e.archive.deferralTime, time.Now()); time.Since(e.archive.deferralTime) < e.options.ArchiveDelay {
			return e.commitIndex()
		}
	}
	if e.archive.deferralTime = (time.Time{}); !isDue && len(candidates) == 0 {
		return e.commitIndex()
	}
	// Release 0.1.0 cannot see archived links, so three such stores would delete the blobs that are still files.
	if directory, isReal := e.disk.(*disk.Directory); isReal {
		if err := directory.ExcludeFirstRelease(); err != nil {
			return cmp.Or(e.commitIndex(), err)
		}
	}
	if e.archive.savedState == nil { // so that a bundle without an index means damage
		if err := e.saveIndex(); err != nil {
			return err
		}
	}
	for roundSize := uint64(0); len(candidates) > 0; {
		count, size := 0, uint64(0)
		for ; count < len(candidates) && size < archiveBatchSize; count++ {
			size += candidates[count].end.Size
		}
		if err := e.archiveBatch(candidates[:count]); err != nil {
			return cmp.Or(e.commitIndex(), err) // that may free space
		}
		if candidates[0].hasFile {
			_ = e.pacer.wait(e.ctx, int(size)) // the commit follows either way
		}
		candidates, roundSize = candidates[count:], roundSize+size
		// What is only in the journal cannot wait, since the checkpoint would give it a file and a sync.
		if len(candidates) > 0 && candidates[0].hasFile && (roundSize > maxRoundSize || e.archive.index.GetChangeSize() > maxIndexChangeSize) {
			e.archiveWakeup.notify()
			break
		}
	}
	if err := e.commitIndex(); err != nil {
		return err
	}
	for _, file := range files {
		e.closeFile(file)
	}
	return nil
}

func (e *engine) archiveBatch(candidates []archiveCandidate) error {
	bundle, offset := e.selectBundle()
	var content []byte
	var copied []archiveCandidate
	for _, next := range candidates {
		archived := &archivedObject{Info: object.Info{Key: next.file.key, Position: next.end}}
		entries, err := next.file.readBytes(e.disk, 0, archived.Size)
		if err == nil {
			next.data, err = verifyEntries(entries, archived.Position)
		}
		if err != nil {
			_ = e.classifyReadError(next.file, err) // schedules its repair
			continue
		}
		archived.Bundle, archived.Offset, archived.writeTime = bundle, offset+int64(len(content)), e.encodeTime(e.getModificationTime(next.file))
		content = append(append(content, archived.encodeHeader()...), entries...)
		archived.ByteCount = offset + int64(len(content)) - archived.Offset
		next.archived = archived
		copied = append(copied, next)
	}
	if err := e.appendToBundle(bundle, offset, content); err != nil || len(content) == 0 {
		return err
	}
	for _, next := range copied {
		e.addToArchive(next)
	}
	return e.getIndexError()
}

// selectBundle returns the bundle to append to and its size.
func (e *engine) selectBundle() (id uint64, size int64) {
	e.archive.mutex.Lock()
	defer e.archive.mutex.Unlock()
	if current := e.archive.state.Bundles[e.archive.currentBundle]; current != nil && current.Size < maxBundleSize {
		return e.archive.currentBundle, current.Size
	}
	return rand.Uint64() | 1, 0
}

func (e *engine) appendToBundle(id uint64, offset int64, content []byte) error {
	if len(content) == 0 {
		return nil
	}
	paths := []string{getBundlePath(id), bundleDirectory, "."}
	_, err := e.disk.ListDirectory(bundleDirectory) // creates it
	if err == nil {
		err = e.checkWriteError(e.disk.WriteAt(paths[0], content, offset))
	}
	if err != nil && offset == 0 {
		_ = e.disk.Remove(paths[0]) // the next start deletes or cuts off what is left
	} else if err != nil {
		_ = e.disk.Truncate(paths[0], offset)
	} else if offset > 0 {
		paths = paths[:1]
	}
	for _, path := range paths {
		if err != nil {
			return err
		}
		if err = e.syncPath(path); err != nil {
			e.fail(err)
		}
	}
	if err != nil {
		return err
	}
	e.archive.mutex.Lock()
	defer e.archive.mutex.Unlock()
	if e.archive.currentBundle = id; offset == 0 {
		e.archive.state.Bundles[id] = &bundleState{}
	}
	e.archive.state.Bundles[id].Size = offset + int64(len(content))
	return nil
}

// addToArchive adds a copy that is durable in its bundle to the index.
func (e *engine) addToArchive(next archiveCandidate) {
	file, archived := next.file, next.archived
	e.archive.mutex.Lock()
	defer e.archive.mutex.Unlock()
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.isRemoved {
		e.archive.state.Erasures = append(e.archive.state.Erasures, archived.extent)
		return
	}
	e.mutex.Lock()
	archived.sequence = file.changeSequence
	e.mutex.Unlock()
	if file.archived == nil {
		e.countContentLocked(archived, next.data, +1)
	} else if archived.sequence == 0 { // it was opened and has not grown
		archived.sequence = file.archived.sequence
	}
	e.replaceInIndexLocked(file.archived, archived)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	file.archived, file.isArchiveVerified = archived, true
}

// closeFile deletes the file and the memory of an object that a committed index has in full.
func (e *engine) closeFile(file *objectFile) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	e.mutex.Lock()
	isClosable := file.isArchivedInFull() && file.isIdle() && e.isClosableLocked(file)
	if isClosable {
		file.source.Store(file.archived)
		e.changes.removeChange(file)
		e.releaseReferencesLocked(file, false)
		delete(e.unappliedLinks, file)
		delete(e.unappliedTombstones, file)
	}
	e.mutex.Unlock()
	if isClosable {
		e.deleteFile(file)
		if file.key.Kind == object.KindTombstone {
			e.hasForgotten.Store(true)
		}
	}
}

// listOpenFiles returns the objects that are open, in key order.
func (e *engine) listOpenFiles() []*objectFile {
	e.mutex.Lock()
	files := e.files.Copy()
	e.mutex.Unlock()
	return files.Items()
}
