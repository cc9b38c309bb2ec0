package store

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"reprise/internal/object"
	"reprise/internal/storerpc"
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
	if isApplied {
		return nil
	}
	data, err := e.readData(file, end)
	if err != nil {
		return err
	}
	if file.key.Kind == object.KindLink {
		return e.changeReferences(file, data, +1)
	}
	return e.applyTombstone(file, data)
}

// readData returns the data of a single-entry object, and schedules its repair if it is unreadable.
func (e *engine) readData(file *objectFile, end object.Position) ([]byte, error) {
	data, err := file.readData(e.disk, end)
	if err != nil {
		return nil, e.classifyReadError(file, err)
	}
	return data, nil
}

func (e *engine) classifyReadError(file *objectFile, err error) error {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.isRemoved {
		return storerpc.CodeRemoved.Errorf("%s was removed", file.key)
	}
	e.markSuspect(file)
	return storerpc.CodeDamaged.Errorf("%s: %v", file.key, err)
}

// changeReferences counts (+1) or stops counting (-1) the blobs in the data of a link.
func (e *engine) changeReferences(link *objectFile, data []byte, delta int) error {
	hashes, err := object.DecodeHashes(data)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isPresent := e.runs[link.key.Run][link.key] == link
	if err != nil || link.isApplied == (delta > 0) || (delta > 0 && !isPresent) {
		return err
	}
	link.isApplied = delta > 0
	for _, hash := range hashes {
		count := e.blobReferences[hash] + delta
		e.blobReferences[hash] = count
		switch count {
		case 0:
			delete(e.blobReferences, hash)
			delete(e.missingBlobs, hash)
			e.needsSweep = true
		case 1:
			if blob, _ := e.findFileLocked(object.GetBlobKey(hash)); blob == nil {
				e.missingBlobs[hash] = struct{}{}
			}
		}
	}
	return nil
}

// getMissingBlobs returns the hashes in the data of an applied link whose blobs are not stored.
func (e *engine) getMissingBlobs(linkData []byte) []object.Hash {
	hashes, _ := object.DecodeHashes(linkData)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.DeleteFunc(hashes, func(hash object.Hash) bool {
		_, isMissing := e.missingBlobs[hash]
		return !isMissing && e.blobReferences[hash] > 0
	})
}

// removeFile deletes an object if isRemovable, which runs with both mutexes held, allows it.
func (e *engine) removeFile(file *objectFile, isRemovable func() bool) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	var linkData []byte
	var readErr error
	if file.key.Kind == object.KindLink && file.written.IsFinal {
		linkData, readErr = file.readData(e.disk, file.written)
	}
	e.mutex.Lock()
	if file.isRemoved || !isRemovable() {
		e.mutex.Unlock()
		return
	}
	if readErr != nil && file.isApplied {
		// Its blobs could never be freed, but recovery counts all references again.
		e.fail(fmt.Errorf("remove %s: %w", file.key, readErr))
	}
	if file.durable.Size > 0 {
		e.objectCount--
		e.storedBytes -= file.durable.Size
	}
	e.setDamagedLocked(file, false)
	file.isRemoved, file.durable, file.changeSequence = true, object.Position{}, 0
	delete(e.incomplete, file)
	delete(e.suspects, file)
	delete(e.unappliedTombstones, file)
	delete(e.smallTombstones, file)
	e.mutex.Unlock()

	// The object stays in e.runs until its file is gone, so that no new file takes the same path.
	if err := e.resetFile(file); err != nil {
		e.logger.Warn("cannot delete object file", "error", err)
	}
	e.mutex.Lock()
	e.dropFileLocked(file)
	e.mutex.Unlock()
	_ = e.changeReferences(file, linkData, -1)
}

func isUnappliedLink(file *objectFile) bool {
	return file.key.Kind == object.KindLink && !file.isApplied
}

// sweepFiles deletes abandoned uploads, and blobs that no link names. A store
// that may lack a link, because it is not caught up or cannot read one, keeps all blobs.
func (e *engine) sweepFiles() {
	e.mutex.Lock()
	incomplete, needsSweep := slices.Collect(maps.Keys(e.incomplete)), e.needsSweep
	e.mutex.Unlock()
	for _, file := range incomplete {
		e.removeFile(file, func() bool {
			return file.key.Kind != object.KindStream && !file.written.IsFinal && time.Since(file.writeTime) > uploadTimeout
		})
	}
	if !needsSweep || !e.isCaughtUp() || len(e.selectFiles(isUnappliedLink)) > 0 {
		return
	}
	e.mutex.Lock()
	e.needsSweep = false
	e.mutex.Unlock()
	isUnreferenced := func(file *objectFile) bool {
		hash, isBlob := getBlobHash(file.key)
		return isBlob && e.blobReferences[hash] == 0
	}
	for _, file := range e.selectFiles(isUnreferenced) {
		e.removeFile(file, func() bool { return isUnreferenced(file) })
	}
}
