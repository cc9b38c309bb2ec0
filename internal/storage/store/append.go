package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// appendOperation is a validated append.
type appendOperation struct {
	// isCatchingUp says that it is a copy from a peer, which the store needs to be caught up.
	isCatchingUp bool
	key          object.Key
	from, end    object.Position
	entries      []byte
	// sourceLength is the number of entries on the peer that the object is pulled from, or 0.
	sourceLength uint64
	isReplayed   bool // from the journal, and so exempt from the space reserve and, until the replay ends, from tombstones
}

// parseAppend checks the hash chain, and the shape that the key's kind requires.
func parseAppend(key object.Key, from object.Position, entries []byte) (appendOperation, error) {
	operation := appendOperation{key: key, from: from, entries: entries}
	err := key.Validate()
	if err == nil && from.Size < object.EntryOverhead && from != (object.Position{}) {
		err = fmt.Errorf("position of size %d is not an entry boundary", from.Size)
	}
	if err == nil {
		operation.end, err = object.VerifyEntries(from, entries, func(entry object.Entry, end object.Position) error {
			return checkEntry(key, entry, end)
		})
	}
	if err != nil {
		return operation, storerpc.CodeInvalid.Errorf("append to %s: %v", key, err)
	}
	return operation, nil
}

func checkEntry(key object.Key, entry object.Entry, end object.Position) error {
	var isValid bool
	switch {
	case key.Kind == object.KindStream:
		isValid = !entry.IsFinal
	case key.Kind.IsSingleEntry():
		isValid = entry.IsFinal && len(entry.Metadata) == 0 && end.Size == uint64(object.EntryOverhead+len(entry.Data))
	default:
		isValid = len(entry.Metadata) == 0 && len(entry.Data) <= object.ChunkSize && entry.IsFinal == (len(entry.Data) < object.ChunkSize)
	}
	switch {
	case !isValid:
		return fmt.Errorf("entry %d (%d bytes, final %t) is not valid for its kind", end.Length-1, len(entry.Data), entry.IsFinal)
	case key.Kind == object.KindLink:
		_, err := object.DecodeHashes(entry.Data)
		return err
	case key.Kind == object.KindGroupList:
		if expected := storerpc.GetGroupListKey(entry.Data); key != expected {
			return fmt.Errorf("its data has the hash %s", expected.Name)
		}
		_, err := storerpc.DecodeGroupList(entry.Data)
		return err
	case key.Kind == object.KindTombstone:
		if expected := object.GetTombstoneKey(entry.Data); key != expected {
			return fmt.Errorf("its data has the hash %s", expected.Name)
		}
		_, err := object.DecodeRemovals(entry.Data)
		return err
	}
	return nil
}

// appendEntries writes an operation and calls onDurable, possibly before it
// returns. Chunks before a final entry are only written: they confirm nothing.
func (r *repository) appendEntries(operation appendOperation, onDurable func(size uint64, err error)) {
	if onResult := onDurable; mayUseReserve(getSpaceKind(operation.key)) {
		onDurable = func(size uint64, err error) {
			r.releaseReserve(err)
			onResult(size, err)
		}
	}
	file, err := r.lockFile(operation)
	if err != nil {
		onDurable(0, err)
		return
	}
	previous := file.written
	added, err := r.writeEntries(file, operation)
	size := file.written.Size
	if err != nil || (!operation.end.IsFinal && file.key.Kind != object.KindStream) {
		file.mutex.Unlock()
		onDurable(size, err)
		return
	}
	finish := func(err error) {
		if err != nil || !hasContentToApply(file.key.Kind) {
			onDurable(size, err)
			return
		}
		// Deleting a run's files must not delay the journal's next sync.
		r.tasks.running.Go(func() { onDurable(size, r.applyContent(file)) })
	}
	if len(added) == 0 && r.isDurable(file, operation.end) {
		file.mutex.Unlock()
		finish(nil)
		return
	}
	defer file.mutex.Unlock()
	// A journal record is useless unless everything before it is durable as well.
	if len(added) > 0 && len(added) < r.options.DirectSyncSize && file.journaledSize == previous.Size {
		file.journaledSize = size
		r.journal.addRecord(file, previous, added, finish)
	} else {
		r.requestSync(file, finish)
	}
}

func (r *repository) isDurable(file *objectFile, position object.Position) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return position.Size <= file.durable.Size
}

// appendAndWait is appendEntries for callers that block.
func (r *repository) appendAndWait(operation appendOperation) error {
	result := make(chan error, 1)
	r.appendEntries(operation, func(_ uint64, err error) { result <- err })
	return <-result
}

// lockFile returns the operation's object, created if needed, with its mutex held.
func (r *repository) lockFile(operation appendOperation) (*objectFile, error) {
	key, fingerprint := operation.key, operation.key.GetFingerprint()
	var isLookedUp, isRemovedInArchive bool
	for closedCount := uint64(0); ; {
		r.mutex.Lock()
		file := r.filesByFingerprint[fingerprint]
		var err error
		switch {
		case r.ctx.Err() != nil:
			err = context.Cause(r.ctx)
		case file != nil && file.key != key:
			err = storerpc.CodeConflict.Errorf("%s has the fingerprint of another object", key)
		case file != nil && file.isDamaged:
			err = storerpc.CodeDamaged.Errorf("%s awaits repair", key)
		case file != nil:
		case !isLookedUp || closedCount != r.closedCount:
			closedCount = r.closedCount
		case isRemovedInArchive || r.isRemovedLocked(key.Kind, fingerprint, operation.sourceLength):
			err = storerpc.CodeRemoved.Errorf("%s has a tombstone", key)
		case operation.from.Size > 0 || len(operation.entries) == 0:
			err = storerpc.CodeBehind.Errorf("%s is empty here", key)
		case key.Kind == object.KindStream && r.addedCount >= maxBacklogCount && !operation.isReplayed:
			err = fmt.Errorf("store is overloaded: %d new objects wait for a checkpoint", r.addedCount)
		default:
			file = newObjectFile(key)
			r.addFileLocked(file)
		}
		r.mutex.Unlock()
		if err != nil {
			return nil, err
		}
		if file == nil {
			r.openArchived(fingerprint)
			isLookedUp, isRemovedInArchive = true, !operation.isReplayed && r.isRemovedInArchive(key.Kind, fingerprint, operation.sourceLength)
			continue
		}
		if file.mutex.Lock(); !file.isRemoved && !file.isClosed() {
			return file, nil
		}
		file.mutex.Unlock()
	}
}

// writeEntries writes the part of an operation that the file lacks, and returns that part.
func (r *repository) writeEntries(file *objectFile, operation appendOperation) ([]byte, error) {
	if operation.from.Size > file.written.Size && !file.written.IsFinal {
		return nil, storerpc.CodeBehind.Errorf("%s has %d entries here, expected %d", file.key, file.written.Length, operation.from.Length)
	}
	err := r.checkOverlap(file, operation)
	if errors.Is(err, storerpc.CodeConflict) && file.key.Kind != object.KindStream && !file.written.IsFinal {
		// An unfinished upload has no claim on its key.
		if err = r.resetFile(file); err == nil && operation.from.Size > 0 {
			err = storerpc.CodeBehind.Errorf("upload of %s was restarted", file.key)
		}
	}
	if err != nil || operation.end.Size <= file.written.Size {
		return nil, err
	}
	if err := r.checkFreeSpace(getSpaceKind(file.key)); err != nil && !operation.isReplayed &&
		(!operation.isCatchingUp || !r.mayExceedLimits()) {
		return nil, err
	}
	added := operation.entries[file.written.Size-operation.from.Size:]
	if file.key.Kind == object.KindBlob {
		if err := file.hashContent(added, operation.end.IsFinal); err != nil {
			return nil, errors.Join(err, r.resetFile(file))
		}
	}
	data, offset := added, file.dataOffset+int64(file.written.Size)
	if file.written.Size == 0 {
		data, offset = append(r.encodeHeader(file.key, object.Position{}), added...), 0
	}
	if operation.isReplayed {
		file.bufferBytes(data, offset)
	} else if r.journal.isSharedWithOtherFile(file) { // buffering pays only if other appends would wait for this one's file
		err = file.appendBytes(r.disk, data, offset, r.flushQueue)
	} else {
		err = file.appendBytes(r.disk, data, offset, nil)
	}
	if r.checkWriteError(err) != nil {
		// A partial write is harmless, since a retry overwrites it, but contentHash is ahead.
		if file.key.Kind == object.KindBlob {
			err = errors.Join(err, r.resetFile(file))
		}
		return nil, err
	}
	file.written, file.writeTime, file.isPulled = operation.end, time.Now(), operation.sourceLength > 0
	if hash, isBlob := getBlobHash(file.key); isBlob {
		r.mutex.Lock()
		r.renewLeaseLocked(hash)
		r.mutex.Unlock()
	}
	r.metrics.writtenBytes.Add(float64(len(added)))
	return added, nil
}

// checkOverlap compares the heads of the file and the operation at the last
// position that both have. Equal heads imply that all earlier bytes are equal.
func (r *repository) checkOverlap(file *objectFile, operation appendOperation) error {
	written, from, end := file.written, operation.from, operation.end
	var isEqual bool
	switch {
	case written.Size == from.Size:
		isEqual = written == from
	case written.Size == end.Size:
		isEqual = written == end
	case written.Size < end.Size:
		_, _ = object.VerifyEntries(from, operation.entries, func(_ object.Entry, position object.Position) error {
			isEqual = isEqual || position == written
			return nil
		})
	case end.Size == 0:
		isEqual = true
	default:
		head, err := file.readBytes(r.disk, end.Size-sha256.Size, sha256.Size)
		if isEqual = err == nil && !end.IsFinal && bytes.Equal(head, end.Head[:]); !isEqual {
			r.markSuspect(file) // the difference may be damage
		}
	}
	if !isEqual {
		return storerpc.CodeConflict.Errorf("%s already holds other bytes", file.key)
	}
	return nil
}

// hashContent makes sure that no writer stores other content under a blob's hash.
func (f *objectFile) hashContent(entries []byte, isFinal bool) error {
	if f.written.Size == 0 {
		f.contentHash = sha256.New()
	}
	for len(entries) > 0 {
		entry, _, rest, err := object.DecodeEntry(entries)
		if err != nil {
			return err
		}
		f.contentHash.Write(entry.Data)
		entries = rest
	}
	if isFinal {
		actual := object.Hash(f.contentHash.Sum(nil))
		if f.contentHash = nil; actual.String() != f.key.Name {
			return storerpc.CodeInvalid.Errorf("content of %s has the hash %s", f.key, actual)
		}
	}
	return nil
}

// resetFile discards an unfinished upload.
func (r *repository) resetFile(file *objectFile) error {
	file.written = object.Position{}
	if err := file.deleteFile(r.disk); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
