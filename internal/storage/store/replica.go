package store

// A quarantine and a backup are data directories too. Each is a repository without peers or background tasks.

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
func openReplica(disk Disk, logger *slog.Logger) (*repository, error) {
	options := Options{MinFreeBytes: 1}.withDefaults()
	r := newRepository(&environment{options: options, disk: disk, startTime: time.Now(), logger: logger, metrics: newMetrics(nil, nil)})
	return r, r.recoverState(false)
}

// flushReplica does what the background tasks do for a store: it frees what is removed, and empties the journal.
func (r *repository) flushReplica() error {
	if err := r.applyPending(r.unappliedLinks); err != nil {
		return err
	}
	for hash := range r.takeSweepCandidates() {
		r.sweepBlob(hash)
	}
	return cmp.Or(r.writeCheckpointAndCompact(), r.syncPaths(listDataDirectories()...))
}

// writeRequestedCheckpoint bounds the journal and the memory of a replica.
func (r *repository) writeRequestedCheckpoint() error {
	select {
	case <-r.journal.checkpointWakeup:
	case <-r.archiveWakeup:
	default:
		return nil
	}
	return r.writeCheckpointAndCompact()
}

func (r *repository) writeCheckpointAndCompact() error {
	err := r.journal.writeCheckpoint(true)
	for isMerged := true; isMerged && err == nil; {
		isMerged, err = r.archive.index.Compact(nil)
	}
	return cmp.Or(err, r.commitIndex())
}

// copyEntries makes the object durable up to target. read returns whole entries that follow a position, starting with from.
func (r *repository) copyEntries(target object.Info, from object.Position, read func(object.Position) ([]byte, error)) error {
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
		if err := r.appendAndWait(operation); errors.Is(err, storerpc.CodeRemoved) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// hasContent reports whether the repository's copy of an object starts with the bytes that info describes.
func (r *repository) hasContent(info object.Info) bool {
	file, end := r.findFile(info.Key)
	if end.Size <= info.Size {
		return end == info.Position
	}
	head, err := file.readBytes(r.disk, info.Size-sha256.Size, sha256.Size)
	return err == nil && bytes.Equal(head, info.Head[:])
}

// visitBatches visits the durable objects of run, or of all runs if it is "", in key order. visit may remove them.
func (r *repository) visitBatches(run string, visit func([]listedFile) error) error {
	after := object.Key{Run: cmp.Or(run, firstRunKey.Run)}
	for {
		var files []*objectFile
		r.visitFiles(after, run != "", func(file *objectFile) bool {
			files = append(files, file)
			return len(files) < batchLength
		})
		if err := r.getIndexError(); err != nil || len(files) == 0 {
			return err
		}
		after = files[len(files)-1].key
		for listed := r.listDurable(files); len(listed) > 0; {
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
func (r *repository) removeFiles(files []listedFile) {
	for _, listed := range files {
		r.removeObject(listed.file.fingerprint, func(*objectFile) bool { return true })
	}
}
