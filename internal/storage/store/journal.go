package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/storage/disk"
	"reprise/internal/storage/object"
)

const (
	journalDirectory     = "journal"
	journalVersion       = 1
	journalHeaderSize    = 8
	maxJournalRecordSize = 1 << 20
	// A checkpoint costs a sync for each file, and delays other syncs by what it writes. One
	// starts at checkpointSizePerFile of journal for each file, within the two limits.
	checkpointSizePerFile = 128 << 10
	minCheckpointSize     = 64 << 20
	maxCheckpointSize     = 512 << 20
	// minBusyFileCount is the number of files in the journal from which every small append is buffered.
	minBusyFileCount = 64
	maxSpareSize     = 32 << 20 // of a buffer that is kept for the next flush
	// A sync writes about 16 KiB besides its records, and wakes several threads. From minPacedFileCount files on, later segments
	// of streams therefore wait for pacedSyncInterval after the previous sync, or for maxPacedSize (journal/store-cost.md).
	minPacedFileCount = 16
	pacedSyncInterval = 10 * time.Millisecond
	maxPacedSize      = 64 << 10
	// While a busy journal's syncs are shared, all other records wait for sharedSyncInterval, or for maxSharedSize.
	sharedSyncInterval = 4 * time.Millisecond
	maxSharedSize      = 1 << 20
)

// journal makes small appends to any number of files durable with one sync.
type journal struct {
	repository       *repository
	checkpointWakeup signal
	// urgentWakeup ends the wait of a paced flush.
	urgentWakeup signal
	// isBusy is set while the journal covers at least minBusyFileCount files.
	isBusy atomic.Bool

	mutex      sync.Mutex
	buffer     []byte
	waiters    []journalWaiter
	isFlushing bool
	isUrgent   bool        // buffer must not wait for pacedSyncInterval
	soleFile   *objectFile // the file of all records since isFlushing was set, or nil
	current    *journalFile

	// Only the running flush uses these, which are the buffers of the previous one.
	spareBuffer  []byte
	spareWaiters []journalWaiter
	// nextSyncTime is until when the next flush waits, unless it is urgent.
	nextSyncTime time.Time
	// minSyncTime is until when it waits even then.
	minSyncTime time.Time

	checkpointed []*objectFile // the files of the previous checkpoint, which have kept their buffers
}

// journalFile is used by one flush at a time.
type journalFile struct {
	number                uint64
	size                  int64
	isCheckpointRequested bool
	err                   error // of the first failed flush; later records would follow a hole
}

type journalWaiter struct {
	file      *objectFile
	startSize uint64
	end       object.Position
	onDurable func(error)
	isDurable bool
}

func getJournalPath(number uint64) string { return fmt.Sprintf("%s/%020d", journalDirectory, number) }

func appendJournalRecord(buffer []byte, key object.Key, from object.Position, entries []byte) []byte {
	start := len(buffer)
	encoder := object.Encoder{Buffer: binary.LittleEndian.AppendUint64(buffer, 0)}
	encoder.PutUint(journalVersion)
	encoder.PutInfo(object.Info{Key: key, Position: from})
	buffer = append(encoder.Buffer, entries...)
	binary.LittleEndian.PutUint32(buffer[start+4:], uint32(len(buffer)-start-journalHeaderSize))
	binary.LittleEndian.PutUint32(buffer[start:], object.Checksum(buffer[start+4:]))
	return buffer
}

// decodeJournalRecord returns the first record of contents and what follows it. The record is nil if it is torn or damaged.
func decodeJournalRecord(contents []byte) (record, rest []byte) {
	if len(contents) <= journalHeaderSize {
		return nil, nil
	}
	end := journalHeaderSize + int(binary.LittleEndian.Uint32(contents[4:]))
	if contents[journalHeaderSize] != journalVersion || end <= journalHeaderSize || end > min(len(contents), maxJournalRecordSize) ||
		object.Checksum(contents[4:end]) != binary.LittleEndian.Uint32(contents) {
		return nil, nil
	}
	return contents[journalHeaderSize+1 : end], contents[end:]
}

// addRecord queues entries that were just written to file at from. The caller holds file.mutex.
func (j *journal) addRecord(file *objectFile, from object.Position, entries []byte, onDurable func(error)) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.buffer = appendJournalRecord(j.buffer, file.key, from, entries)
	j.waiters = append(j.waiters, journalWaiter{file: file, startSize: from.Size, end: file.written, onDurable: onDurable})
	// A script waits for the first segment of a stream, and a command or a segment for any other object.
	if !j.isUrgent && (file.key.Kind != object.KindStream || from.Size == 0 || len(j.buffer) >= maxPacedSize) {
		j.isUrgent = true
		j.urgentWakeup.notify()
	}
	if !j.isFlushing {
		j.isFlushing, j.soleFile = true, file
		j.repository.tasks.running.Go(j.flushRecords)
	} else if j.soleFile != file {
		j.soleFile = nil
	}
}

// isSharedWithOtherFile reports whether the journal is busy, or a record of file would join a group commit of other files.
func (j *journal) isSharedWithOtherFile(file *objectFile) bool {
	if j.isBusy.Load() {
		return true
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.isFlushing && j.soleFile != file
}

func (r *repository) markDirty(file *objectFile) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.markDirtyLocked(file)
}

func (r *repository) markDirtyLocked(file *objectFile) {
	if !file.isDirty {
		file.isDirty, r.dirty = true, append(r.dirty, file)
	}
}

func (j *journal) waitUntilSyncIsDue() {
	j.mutex.Lock()
	isLarge := len(j.buffer) >= maxSharedSize
	j.mutex.Unlock()
	if !isLarge {
		time.Sleep(time.Until(j.minSyncTime))
	}
	if delay := time.Until(j.nextSyncTime); delay > 0 {
		select {
		case <-j.urgentWakeup:
		case <-time.After(delay):
		}
	}
}

// flushRecords is the group commit: what arrives during one sync shares the next.
func (j *journal) flushRecords() {
	for {
		j.waitUntilSyncIsDue()
		j.mutex.Lock()
		if j.isFlushing = len(j.waiters) > 0; !j.isFlushing {
			j.mutex.Unlock()
			return
		}
		buffer, waiters, target := j.buffer, j.waiters, j.current
		if j.buffer, j.waiters = j.spareBuffer, j.spareWaiters; j.isUrgent {
			j.isUrgent = false
			select {
			case <-j.urgentWakeup:
			default:
			}
		}
		j.repository.mutex.Lock()
		for _, waiter := range waiters {
			j.repository.markDirtyLocked(waiter.file)
		}
		fileCount := int64(len(j.repository.dirty))
		j.repository.mutex.Unlock()
		j.isBusy.Store(fileCount >= minBusyFileCount)
		j.mutex.Unlock()
		if fileCount >= minPacedFileCount {
			j.nextSyncTime = time.Now().Add(pacedSyncInterval)
		}
		if fileCount >= minBusyFileCount && len(waiters) > 1 && len(buffer) < maxSharedSize {
			j.minSyncTime = time.Now().Add(sharedSyncInterval)
		}
		if target.err == nil {
			target.err = cmp.Or(context.Cause(j.repository.ctx), j.writeRecords(target, buffer))
		}
		isFull := target.size >= min(max(fileCount*checkpointSizePerFile, minCheckpointSize), maxCheckpointSize)
		if (isFull || target.err != nil) && !target.isCheckpointRequested {
			target.isCheckpointRequested = true
			j.checkpointWakeup.notify()
		}
		j.repository.finishRecords(waiters, target.err == nil)
		clear(waiters)
		if j.spareBuffer, j.spareWaiters = buffer[:0], waiters[:0]; cap(buffer) > maxSpareSize {
			j.spareBuffer = nil
		}
	}
}

// finishRecords confirms the records that a flush has made durable, and syncs the object files of the others.
func (r *repository) finishRecords(waiters []journalWaiter, isSynced bool) {
	r.mutex.Lock()
	for index := range waiters {
		// A record whose predecessor was lost with a failed journal file makes nothing durable.
		if waiter := &waiters[index]; isSynced && waiter.file.durable.Size >= waiter.startSize && !waiter.file.isRemoved {
			r.publishPositionLocked(waiter.file, waiter.end)
			waiter.isDurable = true
		}
	}
	r.mutex.Unlock()
	for _, waiter := range waiters {
		if waiter.isDurable {
			waiter.onDurable(nil)
		} else {
			waiter.file.mutex.Lock()
			r.requestSync(waiter.file, waiter.onDurable)
			waiter.file.mutex.Unlock()
		}
	}
}

func (j *journal) writeRecords(target *journalFile, records []byte) error {
	r, path := j.repository, getJournalPath(target.number)
	err := r.disk.WriteAt(path, records, target.size)
	if err == nil {
		err = r.syncPath(path)
	}
	if err == nil && target.size == 0 {
		err = r.syncPath(journalDirectory)
	}
	if err != nil {
		r.logger.Warn("journal write failed; syncing object files instead", "error", err)
	}
	target.size += int64(len(records))
	return err
}

// writeCheckpoint starts a new journal file, archives or syncs the objects that
// earlier ones cover, and deletes those. After an error it can be repeated.
func (j *journal) writeCheckpoint(mayArchive bool) error {
	r := j.repository
	j.mutex.Lock()
	r.mutex.Lock()
	files, idle := r.dirty, slices.DeleteFunc(j.checkpointed, func(file *objectFile) bool { return file.isDirty })
	for _, file := range files {
		file.isDirty = false
	}
	r.dirty, r.addedCount = nil, 0
	r.flushQueue.unfiledBytes.Store(0)
	r.mutex.Unlock()
	j.current = &journalFile{number: max(j.current.number+1, r.getFirstJournalNumber())}
	currentPath := getJournalPath(j.current.number)
	j.mutex.Unlock()

	for _, file := range idle {
		file.freeBuffer()
	}
	// What an object gains from here on is in the new journal file.
	coveredSizes := make(map[*objectFile]uint64, len(files))
	for _, file := range files {
		file.mutex.Lock()
		coveredSizes[file] = file.written.Size
		file.mutex.Unlock()
	}
	var archiveErr error
	if mayArchive {
		archiveErr = r.archiveObjects()
	}
	j.checkpointed = slices.DeleteFunc(files, func(file *objectFile) bool {
		file.mutex.Lock()
		defer file.mutex.Unlock()
		isArchived := file.isArchiveVerified && file.archived.Size >= coveredSizes[file]
		return file.isClosed() || mayArchive && archiveErr == nil && isArchived
	})
	if err := cmp.Or(context.Cause(r.ctx), r.syncFiles(j.checkpointed)); err != nil {
		for _, file := range j.checkpointed {
			r.markDirty(file)
		}
		return err
	}
	names, err := r.disk.ListDirectory(journalDirectory)
	for _, name := range names {
		if path := journalDirectory + "/" + name; err == nil && path < currentPath {
			err = r.disk.Remove(path)
		}
	}
	return cmp.Or(err, archiveErr)
}

// replayRecords writes the records of all journal files to their objects again.
// It returns the contents of those files by path.
func (j *journal) replayRecords() (map[string][]byte, error) {
	r := j.repository
	j.current = &journalFile{}
	names, err := r.disk.ListDirectory(journalDirectory)
	if err != nil {
		return nil, err
	}
	replayed := map[string][]byte{}
	for _, name := range names {
		number, err := strconv.ParseUint(name, 10, 64)
		if err != nil {
			continue
		}
		j.current.number = number
		contents, err := disk.ReadFile(r.disk, getJournalPath(number))
		if err != nil && !errors.Is(err, io.EOF) {
			r.logger.Error("journal file is unreadable; peers must supply its records", "error", err)
		} else if len(contents) > 0 {
			replayed[getJournalPath(number)] = contents
		}
		// Recorded bytes could imitate a record, so nothing after damage is trusted.
		for record, rest := decodeJournalRecord(contents); record != nil; record, rest = decodeJournalRecord(rest) {
			if err := r.replayRecord(record, uint32(number>>journalStampShift)); err != nil {
				return nil, err
			}
		}
	}
	j.current.number = max(j.current.number, r.getFirstJournalNumber())
	return replayed, nil
}
