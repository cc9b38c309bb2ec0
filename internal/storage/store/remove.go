package store

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"reprise/internal/storage/lsm"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// uploadTimeout is how long an unfinished upload keeps its space without progress.
const uploadTimeout = time.Hour

func hasContentToApply(kind object.Kind) bool {
	return kind == object.KindLink || kind == object.KindTombstone
}

// applyContent gives effect to a durable link or tombstone. It is idempotent.
func (e *engine) applyContent(file *objectFile) error {
	if !hasContentToApply(file.key.Kind) {
		return nil
	}
	e.mutex.Lock()
	end, isApplied := file.durable, file.isApplied
	e.mutex.Unlock()
	if isApplied || file.isClosed() {
		return nil
	}
	data, err := e.readData(file, end)
	if err != nil {
		return err
	}
	if file.key.Kind == object.KindLink {
		return e.addReferences(file, data)
	}
	return e.applyTombstone(file, data)
}

// applyPending returns nil once every link or tombstone that unapplied had at the call has taken effect.
func (e *engine) applyPending(unapplied fileSet) (err error) {
	for _, file := range e.listSet(unapplied) {
		if applyErr := e.applyContent(file); !errors.Is(applyErr, storerpc.CodeRemoved) {
			err = cmp.Or(err, applyErr)
		}
	}
	return err
}

// readData returns the data of a single-entry object, and schedules its repair if it is unreadable.
func (e *engine) readData(file *objectFile, end object.Position) ([]byte, error) {
	data, err := file.readData(e.disk, end)
	if err != nil {
		return nil, e.classifyReadError(file, err)
	}
	return data, nil
}

// classifyReadError schedules the repair of an object that has not been removed.
func (e *engine) classifyReadError(file *objectFile, err error) error {
	for file.isClosed() {
		e.openArchived(file.fingerprint)
		opened, _ := e.findByFingerprint(file.fingerprint)
		if opened == nil {
			return storerpc.CodeRemoved.Errorf("%s was removed", file.key)
		}
		file = opened
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.isRemoved {
		return storerpc.CodeRemoved.Errorf("%s was removed", file.key)
	}
	e.markSuspect(file)
	return storerpc.CodeDamaged.Errorf("%s: %v", file.key, err)
}

// removeObject deletes an open or archived object if isRemovable, which runs with all mutexes held, allows it.
func (e *engine) removeObject(fingerprint object.Fingerprint, isRemovable func(*objectFile) bool) {
	e.archive.mutex.Lock()
	e.removeAndUnlock(fingerprint, isRemovable)
}

// removeAndUnlock is removeObject for a caller that holds archive.mutex. It releases that before it deletes a file, which may take long.
func (e *engine) removeAndUnlock(fingerprint object.Fingerprint, isRemovable func(*objectFile) bool) {
	for isStale := true; isStale; {
		file, _ := e.findByFingerprint(fingerprint)
		if file == nil {
			e.archive.mutex.Unlock()
			return
		}
		file.mutex.Lock()
		var isRemoved bool
		if isRemoved, isStale = e.tryRemove(file, isRemovable); !isStale {
			e.archive.mutex.Unlock()
		}
		if isRemoved && !file.isClosed() {
			e.deleteFile(file)
		}
		file.mutex.Unlock()
	}
}

// tryRemove leaves the object's file to the caller. isStale says that the object has been opened again since it was found.
func (e *engine) tryRemove(file *objectFile, isRemovable func(*objectFile) bool) (isRemoved, isStale bool) {
	archived := file.archived
	if file.isClosed() {
		archived, file.written = file.source.Load(), file.durable
	}
	var data []byte
	var readErr error
	if archived != nil && hasContentToApply(file.key.Kind) {
		data, readErr = file.readData(e.disk, archived.Position)
	}
	e.mutex.Lock()
	if current := e.filesByFingerprint[file.fingerprint]; current != nil && current != file || file.isRemoved || !isRemovable(file) {
		e.mutex.Unlock()
		return false, current != nil && current != file
	}
	if file.durable.Size > 0 {
		e.objectCount--
		e.storedBytes -= file.durable.Size
		e.noteRemovalLocked(file.key.Run)
	}
	e.setDamagedLocked(file, false)
	e.changes.removeChange(file)
	e.releaseReferencesLocked(file, true)
	file.isRemoved, file.durable = true, object.Position{}
	delete(e.unappliedLinks, file)
	delete(e.incomplete, file)
	delete(e.suspects, file)
	delete(e.unappliedTombstones, file)
	delete(e.smallTombstones, file)
	if archived != nil {
		e.replaceInIndexLocked(archived, nil)
		e.closedCount++
	}
	e.mutex.Unlock()
	if readErr != nil { // its blobs or removals could never be freed, but a new index counts them all again
		e.checkIndexError(fmt.Errorf("%w: remove %s: %w", lsm.ErrDamaged, file.key, readErr))
	} else if archived != nil {
		released := e.countContentLocked(archived, data, -1)
		e.mutex.Lock()
		defer e.mutex.Unlock()
		for _, hash := range released {
			e.unreferencedBlobs[hash] = struct{}{}
		}
	}
	return true, false
}

// sweepUploads deletes abandoned uploads.
func (e *engine) sweepUploads() {
	for _, file := range e.listSet(e.incomplete) {
		e.removeObject(file.fingerprint, func(file *objectFile) bool {
			return !file.written.IsFinal && time.Since(file.writeTime) > uploadTimeout
		})
	}
}
