package store

// A quarantine and a backup are data directories too. Each is written through an engine that has no peers and no background tasks.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"log/slog"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	// copyConcurrency copies of objects share a sync, and each holds about copyReadSize bytes.
	copyConcurrency = 64
	copyReadSize    = 1 << 20
	// batchLength and maxRoundSize bound a batch of visitBatches, which takes its space twice while it moves.
	batchLength = 4096
)

// firstRunKey precedes the objects of all runs, and follows those that have no run.
var firstRunKey = object.Key{Run: "\x00"}

// openReplica recovers a data directory that no store serves.
func openReplica(disk Disk, logger *slog.Logger) (*engine, error) {
	options := Options{MinFreeBytes: 1}.withDefaults()
	e := newEngine(&Store{options: options, disk: disk, startTime: time.Now(), logger: logger, metrics: newMetrics(nil, nil)})
	return e, e.recoverState(false)
}

// flushReplica does what the background tasks do for a store: it frees what is removed, and empties the journal.
func (e *engine) flushReplica() error {
	if err := e.applyPending(e.unappliedLinks); err != nil {
		return err
	}
	for hash := range e.takeSweepCandidates() {
		e.sweepBlob(hash)
	}
	return cmp.Or(e.writeCheckpointAndCompact(), e.syncPaths(listDataDirectories()...))
}

// writeRequestedCheckpoint bounds the journal and the memory of a replica.
func (e *engine) writeRequestedCheckpoint() error {
	select {
	case <-e.journal.checkpointWakeup:
	case <-e.archiveWakeup:
	default:
		return nil
	}
	return e.writeCheckpointAndCompact()
}

func (e *engine) writeCheckpointAndCompact() error {
	err := e.journal.writeCheckpoint(true)
	for isMerged := true; isMerged && err == nil; {
		isMerged, err = e.archive.index.Compact(nil)
	}
	return cmp.Or(err, e.commitIndex())
}

// copyEntries makes the object durable up to target. read returns whole entries that follow a position, starting with from.
func (e *engine) copyEntries(target object.Info, from object.Position, read func(object.Position) ([]byte, error)) error {
	for from.Size < target.Size {
		entries, err := read(from)
		if err != nil {
			return err
		}
		if len(entries) == 0 {
			return storerpc.CodeConflict.Errorf("%s ends after %d bytes, expected %d", target.Key, from.Size, target.Size)
		}
		operation, err := parseAppend(target.Key, from, entries)
		if err != nil {
			return err
		}
		operation.sourceLength, from = target.Length, operation.end
		if err := e.appendAndWait(operation); errors.Is(err, storerpc.CodeRemoved) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// hasContent reports whether the engine's copy of an object starts with the bytes that info describes.
func (e *engine) hasContent(info object.Info) bool {
	file, end := e.findFile(info.Key)
	if end.Size <= info.Size {
		return end == info.Position
	}
	head, err := file.readBytes(e.disk, info.Size-sha256.Size, sha256.Size)
	return err == nil && bytes.Equal(head, info.Head[:])
}

// visitBatches visits the durable objects of run, or of all runs if it is "", in key order. visit may remove them.
func (e *engine) visitBatches(run string, visit func([]listedFile) error) error {
	after := object.Key{Run: cmp.Or(run, firstRunKey.Run)}
	for {
		var files []*objectFile
		e.visitFiles(after, run != "", func(file *objectFile) bool {
			files = append(files, file)
			return len(files) < batchLength
		})
		if err := e.getIndexError(); err != nil || len(files) == 0 {
			return err
		}
		after = files[len(files)-1].key
		for listed := e.listDurable(files); len(listed) > 0; {
			count := countBatchObjects(listed)
			if err := visit(listed[:count:count]); err != nil {
				return err
			}
			listed = listed[count:]
		}
	}
}

func countBatchObjects(files []listedFile) (count int) {
	for size := uint64(0); count < len(files) && size < maxRoundSize; count++ {
		size += files[count].end.Size
	}
	return count
}

// removeFiles deletes objects without a tombstone.
func (e *engine) removeFiles(files []listedFile) {
	for _, listed := range files {
		e.removeObject(listed.file.fingerprint, func(*objectFile) bool { return true })
	}
}
