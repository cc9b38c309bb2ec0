package store

import (
	"cmp"
	"errors"
	"fmt"
	"time"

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

func (e *engine) classifyReadError(file *objectFile, err error) error {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.isRemoved {
		return storerpc.CodeRemoved.Errorf("%s was removed", file.key)
	}
	e.markSuspect(file)
	return storerpc.CodeDamaged.Errorf("%s: %v", file.key, err)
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
	e.changes.removeChange(file)
	file.isRemoved, file.durable = true, object.Position{}
	delete(e.unappliedLinks, file)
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

// sweepUploads deletes abandoned uploads.
func (e *engine) sweepUploads() {
	for _, file := range e.listSet(e.incomplete) {
		e.removeFile(file, func() bool { return !file.written.IsFinal && time.Since(file.writeTime) > uploadTimeout })
	}
}
