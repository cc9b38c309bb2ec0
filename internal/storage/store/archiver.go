package store

// A checkpoint archives in four steps: it appends objects to a bundle and syncs that, adds them to the index, commits
// the index, and closes those that have not changed meanwhile. A crash leaves each of them open, archived or both.

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/object"
)

const (
	// maxArchivedSize is the size above which an object keeps its file, so that its bytes are written once.
	maxArchivedSize = 4 << 20
	// maxArchivedDerivedSize is lower, since only large runs have such objects, and most are soon replaced.
	maxArchivedDerivedSize = 512 << 10
	// archiveBatchSize bounds the bytes of one write and sync of a bundle.
	archiveBatchSize = 4 << 20
	// archiveLockCount objects enter the index with one acquisition of the mutexes that each append needs too.
	archiveLockCount = 128
	// maxRoundSize bounds the bytes that are copied before a checkpoint, an erasure or a stop gets its turn.
	maxRoundSize = 64 << 20
	// maxIndexChangeSize is the memory of uncommitted changes from which the index is committed at once.
	maxIndexChangeSize = 32 << 20
	// maxAddedCount new objects start a checkpoint, which bounds their memory and the time to recover them.
	maxAddedCount = 1 << 14
	// From maxBacklogCount of those, the previous checkpoint is too slow, and new streams are refused until the next.
	maxBacklogCount = 4 * maxAddedCount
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
func (r *repository) isClosableLocked(file *objectFile) bool {
	_, isSuspect := r.suspects[file]
	if file.durable.Size == 0 || file.durable.Size > maxArchivedSize || file.written != file.durable || file.isSyncing || isSuspect || file.isClosed() {
		return false
	}
	_, isSmallTombstone := r.smallTombstones[file]
	switch file.key.Kind {
	case object.KindStream, object.KindRecord, object.KindBlob:
		return true
	case object.KindDerived:
		return file.durable.Size <= maxArchivedDerivedSize || file.archived != nil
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
func (r *repository) selectCandidates(files []*objectFile) (candidates []archiveCandidate, isDue bool) {
	selected := make([]archiveCandidate, len(files))
	var hasArchivedPart atomic.Bool
	forEachObject(len(files), func(index int) {
		file := files[index]
		file.mutex.Lock()
		defer file.mutex.Unlock()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		// A short new stream is archived in place of its first sync, since most never grow again.
		isShort := file.archived == nil && !file.hasDirectoryEntry && file.durable.Size < maxUnfiledSize
		if !r.isClosableLocked(file) || !file.isIdle() && !isShort {
			return
		}
		if !file.isArchivedInFull() {
			selected[index] = archiveCandidate{file: file, end: file.durable, hasFile: file.hasDirectoryEntry}
		}
		if file.archived != nil {
			hasArchivedPart.Store(true)
		}
	})
	var synced []archiveCandidate
	for _, next := range selected {
		if next.hasFile {
			synced = append(synced, next)
		} else if next.file != nil {
			candidates = append(candidates, next)
		}
	}
	isDue = hasArchivedPart.Load()
	return append(candidates, synced...), isDue || len(candidates)+len(synced) >= r.options.ArchiveCount
}

// archiveObjects moves a round of objects to the archive and commits the index.
func (r *repository) archiveObjects() error {
	files := r.listOpenFiles()
	candidates, isDue := r.selectCandidates(files)
	if !isDue && len(candidates) > 0 {
		if r.archive.deferralTime = cmp.Or(r.archive.deferralTime, time.Now()); time.Since(r.archive.deferralTime) < r.options.ArchiveDelay {
			return r.commitIndex()
		}
	}
	if r.archive.deferralTime = (time.Time{}); !isDue && len(candidates) == 0 {
		return r.commitIndex()
	}
	// Release 0.1.0 cannot see archived links, so three such stores would delete the blobs that are still files.
	if directory, isReal := r.disk.(*disk.Directory); isReal {
		if err := directory.ExcludeFirstRelease(); err != nil {
			return cmp.Or(r.commitIndex(), err)
		}
	}
	if r.archive.savedState == nil { // so that a bundle without an index means damage
		if err := r.saveIndex(); err != nil {
			return err
		}
	}
	for roundSize := uint64(0); len(candidates) > 0; {
		count, size := 0, uint64(0)
		for ; count < len(candidates) && size < archiveBatchSize; count++ {
			size += candidates[count].end.Size
		}
		if err := r.archiveBatch(candidates[:count]); err != nil {
			return cmp.Or(r.commitIndex(), err) // that may free space
		}
		if candidates[0].hasFile {
			_ = r.pacer.wait(r.ctx, int(size)) // the commit follows either way
		}
		candidates, roundSize = candidates[count:], roundSize+size
		// What is only in the journal cannot wait, since the checkpoint would give it a file and a sync.
		if len(candidates) > 0 && candidates[0].hasFile && (roundSize > maxRoundSize || r.archive.index.GetChangeSize() > maxIndexChangeSize) {
			r.archiveWakeup.notify()
			break
		}
	}
	if err := r.commitIndex(); err != nil {
		return err
	}
	forEachObject(len(files), func(index int) { r.closeFile(files[index]) })
	return nil
}

func (r *repository) archiveBatch(candidates []archiveCandidate) error {
	bundle, offset := r.selectBundle()
	const typicalHeaderSize = 256
	contents, size := make([][]byte, len(candidates)), 0
	forEachObject(len(candidates), func(index int) {
		next := &candidates[index]
		entries, err := next.file.readBytes(r.disk, 0, next.end.Size)
		if err == nil {
			next.data, err = verifyEntries(entries, next.end)
		}
		if err != nil {
			_ = r.classifyReadError(next.file, err) // schedules its repair
			return
		}
		next.archived = &archivedObject{Info: object.Info{Key: next.file.key, Position: next.end}}
		contents[index], next.archived.writeTime = entries, r.encodeTime(r.getModificationTime(next.file))
	})
	defer func() {
		for index := range candidates { // the caller's slice would keep all bytes of the round
			candidates[index].data = nil
		}
	}()
	for _, entries := range contents {
		size += typicalHeaderSize + len(entries)
	}
	content := make([]byte, 0, size)
	var copied []archiveCandidate
	for index, next := range candidates {
		if archived := next.archived; archived != nil {
			archived.Bundle, archived.Offset = bundle, offset+int64(len(content))
			content = append(append(content, archived.encodeHeader()...), contents[index]...)
			archived.ByteCount = offset + int64(len(content)) - archived.Offset
			copied = append(copied, next)
		}
	}
	if err := r.appendToBundle(bundle, offset, content); err != nil || len(content) == 0 {
		return err
	}
	for batch := range slices.Chunk(copied, archiveLockCount) {
		r.addToArchive(batch)
	}
	return r.getIndexError()
}

// selectBundle returns the bundle to append to and its size.
func (r *repository) selectBundle() (id uint64, size int64) {
	r.archive.mutex.Lock()
	defer r.archive.mutex.Unlock()
	if current := r.archive.state.Bundles[r.archive.currentBundle]; current != nil && current.Size < maxBundleSize {
		return r.archive.currentBundle, current.Size
	}
	return rand.Uint64() | 1, 0
}

func (r *repository) appendToBundle(id uint64, offset int64, content []byte) error {
	if len(content) == 0 {
		return nil
	}
	paths := []string{getBundlePath(id), bundleDirectory, "."}
	_, err := r.disk.ListDirectory(bundleDirectory) // creates it
	if err == nil {
		err = r.checkWriteError(r.disk.WriteAt(paths[0], content, offset))
	}
	if err != nil && offset == 0 {
		_ = r.disk.Remove(paths[0]) // the next start deletes or cuts off what is left
	} else if err != nil {
		_ = r.disk.Truncate(paths[0], offset)
	} else if offset > 0 {
		paths = paths[:1]
	}
	for _, path := range paths {
		if err != nil {
			return err
		}
		if err = r.syncPath(path); err != nil {
			r.fail(err)
		}
	}
	if err != nil {
		return err
	}
	r.archive.mutex.Lock()
	defer r.archive.mutex.Unlock()
	if r.archive.currentBundle = id; offset == 0 {
		r.archive.state.Bundles[id] = &bundleState{}
	}
	r.archive.state.Bundles[id].Size = offset + int64(len(content))
	return nil
}

// addToArchive adds copies that are durable in their bundle to the index.
func (r *repository) addToArchive(batch []archiveCandidate) {
	r.archive.mutex.Lock()
	defer r.archive.mutex.Unlock()
	for _, next := range batch {
		next.file.mutex.Lock()
		defer next.file.mutex.Unlock()
	}
	r.mutex.Lock()
	for _, next := range batch {
		next.archived.sequence = next.file.changeSequence
	}
	r.mutex.Unlock()
	for _, next := range batch {
		file, archived := next.file, next.archived
		if file.isRemoved {
			r.archive.state.Erasures = append(r.archive.state.Erasures, archived.extent)
			continue
		}
		if file.archived == nil {
			r.countContentLocked(archived, next.data, +1)
		} else if archived.sequence == 0 { // it was opened and has not grown
			archived.sequence = file.archived.sequence
		}
		r.replaceInIndexLocked(file.archived, archived)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, next := range batch {
		if !next.file.isRemoved {
			next.file.archived, next.file.isArchiveVerified = next.archived, true
		}
	}
}

// forEachObject calls visit for the indexes [0, count). Under load, each wait for a mutex or the disk is followed by
// one behind the goroutines of all connections, so a single goroutine would archive fewer objects than those add.
func forEachObject(count int, visit func(index int)) {
	const objectsPerGoroutine, maxGoroutineCount = 32, 64
	if count <= objectsPerGoroutine {
		for index := range count {
			visit(index)
		}
		return
	}
	limit := min(count/objectsPerGoroutine+1, maxGoroutineCount)
	_ = parallel.RunWithLimit(context.Background(), count, limit, func(_ context.Context, index int) error {
		visit(index)
		return nil
	})
}

// closeFile deletes the file and the memory of an object that a committed index has in full.
func (r *repository) closeFile(file *objectFile) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	r.mutex.Lock()
	isClosable := file.isArchivedInFull() && file.isIdle() && r.isClosableLocked(file)
	if isClosable {
		file.source.Store(file.archived)
		r.changes.removeChange(file)
		r.releaseReferencesLocked(file, false)
		delete(r.unappliedLinks, file)
		delete(r.unappliedTombstones, file)
	}
	r.mutex.Unlock()
	if isClosable {
		r.deleteFile(file)
		if file.key.Kind == object.KindTombstone {
			r.hasForgotten.Store(true)
		}
	}
}

// listOpenFiles returns the objects that are open, in key order.
func (r *repository) listOpenFiles() []*objectFile {
	r.mutex.Lock()
	files := r.files.Copy()
	r.mutex.Unlock()
	return files.Items()
}
