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

// spaceCheckInterval is how long a check that found enough free space stays valid.
const spaceCheckInterval = 10 * time.Millisecond

// appendOperation is a validated append.
type appendOperation struct {
	key       object.Key
	from, end object.Position
	entries   []byte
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
func (e *engine) appendEntries(operation appendOperation, onDurable func(size uint64, err error)) {
	if onResult := onDurable; mayUseReserve(operation.key.Kind) {
		onDurable = func(size uint64, err error) {
			e.releaseReserve(err)
			onResult(size, err)
		}
	}
	file, err := e.lockFile(operation)
	if err != nil {
		onDurable(0, err)
		return
	}
	previous := file.written
	added, err := e.writeEntries(file, operation)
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
		e.tasks.running.Go(func() { onDurable(size, e.applyContent(file)) })
	}
	if len(added) == 0 && e.isDurable(file, operation.end) {
		file.mutex.Unlock()
		finish(nil)
		return
	}
	defer file.mutex.Unlock()
	// A journal record is useless unless everything before it is durable as well.
	if len(added) > 0 && len(added) < e.options.DirectSyncSize && file.journaledSize == previous.Size {
		file.journaledSize = size
		e.journal.addRecord(file, previous, added, finish)
	} else {
		e.requestSync(file, finish)
	}
}

func (e *engine) isDurable(file *objectFile, position object.Position) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return position.Size <= file.durable.Size
}

// appendAndWait is appendEntries for callers that block.
func (e *engine) appendAndWait(operation appendOperation) error {
	result := make(chan error, 1)
	e.appendEntries(operation, func(_ uint64, err error) { result <- err })
	return <-result
}

// lockFile returns the operation's object, created if needed, with its mutex held.
func (e *engine) lockFile(operation appendOperation) (*objectFile, error) {
	key, fingerprint := operation.key, operation.key.GetFingerprint()
	var isLookedUp, isRemovedInArchive bool
	for closedCount := uint64(0); ; {
		e.mutex.Lock()
		file := e.filesByFingerprint[fingerprint]
		var err error
		switch {
		case e.ctx.Err() != nil:
			err = context.Cause(e.ctx)
		case file != nil && file.key != key:
			err = storerpc.CodeConflict.Errorf("%s has the fingerprint of another object", key)
		case file != nil && file.isDamaged:
			err = storerpc.CodeDamaged.Errorf("%s awaits repair", key)
		case file != nil:
		case !isLookedUp || closedCount != e.closedCount:
			closedCount = e.closedCount
		case isRemovedInArchive || e.isRemovedLocked(key.Kind, fingerprint, operation.sourceLength):
			err = storerpc.CodeRemoved.Errorf("%s has a tombstone", key)
		case operation.from.Size > 0 || len(operation.entries) == 0:
			err = storerpc.CodeBehind.Errorf("%s is empty here", key)
		default:
			file = newObjectFile(key)
			e.addFileLocked(file)
		}
		e.mutex.Unlock()
		if err != nil {
			return nil, err
		}
		if file == nil {
			e.openArchived(fingerprint)
			isLookedUp, isRemovedInArchive = true, !operation.isReplayed && e.isRemovedInArchive(key.Kind, fingerprint, operation.sourceLength)
			continue
		}
		if file.mutex.Lock(); !file.isRemoved && !file.isClosed() {
			return file, nil
		}
		file.mutex.Unlock()
	}
}

// writeEntries writes the part of an operation that the file lacks, and returns that part.
func (e *engine) writeEntries(file *objectFile, operation appendOperation) ([]byte, error) {
	if operation.from.Size > file.written.Size && !file.written.IsFinal {
		return nil, storerpc.CodeBehind.Errorf("%s has %d entries here, expected %d", file.key, file.written.Length, operation.from.Length)
	}
	err := e.checkOverlap(file, operation)
	if errors.Is(err, storerpc.CodeConflict) && file.key.Kind != object.KindStream && !file.written.IsFinal {
		// An unfinished upload has no claim on its key.
		if err = e.resetFile(file); err == nil && operation.from.Size > 0 {
			err = storerpc.CodeBehind.Errorf("upload of %s was restarted", file.key)
		}
	}
	if err != nil || operation.end.Size <= file.written.Size {
		return nil, err
	}
	if err := e.checkFreeSpace(file.key.Kind); err != nil && !operation.isReplayed {
		return nil, err
	}
	added := operation.entries[file.written.Size-operation.from.Size:]
	if file.key.Kind == object.KindBlob {
		if err := file.hashContent(added, operation.end.IsFinal); err != nil {
			return nil, errors.Join(err, e.resetFile(file))
		}
	}
	data, offset := added, file.dataOffset+int64(file.written.Size)
	if file.written.Size == 0 {
		data, offset = append(e.encodeHeader(file.key, object.Position{}), added...), 0
	}
	if operation.isReplayed {
		file.bufferBytes(data, offset)
	} else if e.journal.isSharedWithOtherFile(file) { // buffering pays only if other appends would wait for this one's file
		err = file.appendBytes(e.disk, data, offset, e.flushQueue)
	} else {
		err = file.appendBytes(e.disk, data, offset, nil)
	}
	if e.checkWriteError(err) != nil {
		// A partial write is harmless, since a retry overwrites it, but contentHash is ahead.
		if file.key.Kind == object.KindBlob {
			err = errors.Join(err, e.resetFile(file))
		}
		return nil, err
	}
	file.written, file.writeTime, file.isPulled = operation.end, time.Now(), operation.sourceLength > 0
	if hash, isBlob := getBlobHash(file.key); isBlob {
		e.mutex.Lock()
		e.renewLeaseLocked(hash)
		e.mutex.Unlock()
	}
	e.metrics.writtenBytes.Add(float64(len(added)))
	return added, nil
}

// checkOverlap compares the heads of the file and the operation at the last
// position that both have. Equal heads imply that all earlier bytes are equal.
func (e *engine) checkOverlap(file *objectFile, operation appendOperation) error {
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
		head, err := file.readBytes(e.disk, end.Size-sha256.Size, sha256.Size)
		if isEqual = err == nil && !end.IsFinal && bytes.Equal(head, end.Head[:]); !isEqual {
			e.markSuspect(file) // the difference may be damage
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
func (e *engine) resetFile(file *objectFile) error {
	file.written = object.Position{}
	if err := file.deleteFile(e.disk); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func mayUseReserve(kind object.Kind) bool { return kind >= object.KindPin }

// checkFreeSpace keeps a reserve for the journal and for the objects that free space or deny access.
func (e *engine) checkFreeSpace(kind object.Kind) error {
	if mayUseReserve(kind) {
		return nil
	}
	if quota := e.options.MaxStoredBytes; quota > 0 {
		storedBytes := e.getStoredBytes() + e.quarantine.storedBytes.Load()
		if storedBytes >= quota {
			return storerpc.CodeFull.Errorf("%d bytes are stored, and the quota is %d", storedBytes, quota)
		}
	}
	return e.checkFreeBytes()
}

func (e *engine) checkFreeBytes() error {
	if checkTime := e.spaceCheckTime.Load(); checkTime != nil && time.Since(*checkTime) < spaceCheckInterval {
		return nil
	}
	freeBytes, err := e.disk.GetFreeBytes()
	if err == nil && freeBytes < e.options.MinFreeBytes {
		err = storerpc.CodeFull.Errorf("%d bytes are free, and %d are reserved", freeBytes, e.options.MinFreeBytes)
	} else if err == nil {
		e.spaceCheckTime.Store(new(time.Now()))
	}
	return err
}
