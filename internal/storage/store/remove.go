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
func (r *repository) applyContent(file *objectFile) error {
	if !hasContentToApply(file.key.Kind) {
		return nil
	}
	r.mutex.Lock()
	end, isApplied := file.durable, file.isApplied
	r.mutex.Unlock()
	if isApplied || file.isClosed() {
		return nil
	}
	data, err := r.readData(file, end)
	if err != nil {
		return err
	}
	if file.key.Kind == object.KindLink {
		return r.addReferences(file, data)
	}
	return r.applyTombstone(file, data)
}

// applyPending returns nil once every link or tombstone that unapplied had at the call has taken effect.
func (r *repository) applyPending(unapplied fileSet) (err error) {
	for _, file := range r.listSet(unapplied) {
		if applyErr := r.applyContent(file); !errors.Is(applyErr, storerpc.CodeRemoved) {
			err = cmp.Or(err, applyErr)
		}
	}
	return err
}

// readData returns the data of a single-entry object, and schedules its repair if it is unreadable.
func (r *repository) readData(file *objectFile, end object.Position) ([]byte, error) {
	data, err := file.readData(r.disk, end)
	if err != nil {
		return nil, r.classifyReadError(file, err)
	}
	return data, nil
}

// classifyReadError schedules the repair of an object that has not been removed.
func (r *repository) classifyReadError(file *objectFile, err error) error {
	for file.isClosed() {
		r.openArchived(file.fingerprint)
		opened, _ := r.findByFingerprint(file.fingerprint)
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
	r.markSuspect(file)
	return storerpc.CodeDamaged.Errorf("%s: %v", file.key, err)
}

// removeObject deletes an open or archived object if isRemovable, which runs with all mutexes held, allows it.
func (r *repository) removeObject(fingerprint object.Fingerprint, isRemovable func(*objectFile) bool) {
	r.archive.mutex.Lock()
	r.removeAndUnlock(fingerprint, isRemovable)
}

// removeAndUnlock is removeObject for a caller that holds archive.mutex. It releases that before it deletes a file, which may take long.
func (r *repository) removeAndUnlock(fingerprint object.Fingerprint, isRemovable func(*objectFile) bool) {
	for isStale := true; isStale; {
		file, _ := r.findByFingerprint(fingerprint)
		if file == nil {
			r.archive.mutex.Unlock()
			return
		}
		file.mutex.Lock()
		var isRemoved bool
		if isRemoved, isStale = r.tryRemove(file, isRemovable); !isStale {
			r.archive.mutex.Unlock()
		}
		if isRemoved && !file.isClosed() {
			r.deleteFile(file)
		}
		file.mutex.Unlock()
	}
}

// tryRemove leaves the object's file to the caller. isStale says that the object has been opened again since it was found.
func (r *repository) tryRemove(file *objectFile, isRemovable func(*objectFile) bool) (isRemoved, isStale bool) {
	archived := file.archived
	if file.isClosed() {
		archived, file.written = file.source.Load(), file.durable
	}
	var data []byte
	var readErr error
	if archived != nil && hasContentToApply(file.key.Kind) {
		data, readErr = file.readData(r.disk, archived.Position)
	}
	r.mutex.Lock()
	if current := r.filesByFingerprint[file.fingerprint]; current != nil && current != file || file.isRemoved || !isRemovable(file) {
		r.mutex.Unlock()
		return false, current != nil && current != file
	}
	if file.durable.Size > 0 {
		r.objectCount--
		r.storedBytes -= file.durable.Size
		r.noteRemovalLocked(file.key.Run)
	}
	if hash, isBlob := getBlobHash(file.key); isBlob {
		r.blobPresence.removeBlob(hash)
	}
	r.setDamagedLocked(file, false)
	r.changes.removeChange(file)
	r.releaseReferencesLocked(file, true)
	file.isRemoved, file.durable = true, object.Position{}
	delete(r.unappliedLinks, file)
	delete(r.incomplete, file)
	delete(r.suspects, file)
	delete(r.unappliedTombstones, file)
	delete(r.smallTombstones, file)
	if archived != nil {
		r.replaceInIndexLocked(archived, nil)
		r.closedCount++
	}
	r.mutex.Unlock()
	if readErr != nil { // its blobs or removals could never be freed, but a new index counts them all again
		r.checkIndexError(fmt.Errorf("%w: remove %s: %w", lsm.ErrDamaged, file.key, readErr))
	} else if archived != nil {
		released := r.countContentLocked(archived, data, -1)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, hash := range released {
			r.unreferencedBlobs[hash] = struct{}{}
		}
	}
	return true, false
}

// sweepUploads deletes abandoned uploads.
func (r *repository) sweepUploads() {
	for _, file := range r.listSet(r.incomplete) {
		r.removeObject(file.fingerprint, func(file *objectFile) bool {
			return !file.written.IsFinal && time.Since(file.writeTime) > uploadTimeout
		})
	}
}

// markSuspect schedules a scrub of one object ahead of all others.
func (r *repository) markSuspect(file *objectFile) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isSuspect := r.suspects[file]; !isSuspect && !file.isClosed() {
		r.suspects[file] = struct{}{}
		r.scrubWakeup.notify()
	}
}

func (r *repository) setDamagedLocked(file *objectFile, isDamaged bool) {
	if file.isDamaged && !isDamaged {
		r.damagedCount--
	} else if !file.isDamaged && isDamaged {
		r.damagedCount++
	}
	file.isDamaged = isDamaged
}
