package store

// An object from a backup that neither peer has was removed long ago, or its other copies are lost. A store cannot tell
// which, so it neither serves nor deletes the object: it moves it to a second data directory, until an administrator decides.

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"reprise/internal/base/parallel"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	quarantineDirectory = "quarantine"
	// quarantineMarkerPath exists for as long as the quarantine may have objects.
	quarantineMarkerPath = quarantineDirectory + "/README"
	quarantineMarkerText = "These runs are from an old backup, and no other store has them. See 'reprise cluster quarantine --help'.\n"
)

// quarantine outlasts the incarnations of a store.
type quarantine struct {
	parent Disk
	logger *slog.Logger
	// isPresent is also set if the quarantine cannot be opened.
	isPresent   atomic.Bool
	storedBytes atomic.Uint64

	mutex   sync.Mutex  // is held during each operation
	replica *repository // nil unless it is open
}

// loadSize precedes the first recovery of the store.
func (q *quarantine) loadSize() {
	if _, err := q.parent.GetSize(quarantineMarkerPath); err != nil {
		return
	}
	q.isPresent.Store(true)
	if err := q.readObjects(func(*repository) error { return nil }); err != nil {
		q.logger.Error("cannot open the quarantine", "error", err)
	}
}

func (q *quarantine) openLocked() error {
	if q.replica != nil && q.replica.ctx.Err() == nil {
		return nil
	}
	q.closeLocked()
	if !q.isPresent.Load() {
		if _, err := q.parent.ListDirectory(quarantineDirectory); err != nil { // creates it
			return err
		}
		err := q.parent.WriteAt(quarantineMarkerPath, []byte(quarantineMarkerText), 0)
		if err = cmp.Or(err, q.parent.Sync(quarantineDirectory), q.parent.Sync(".")); err != nil {
			return err
		}
		q.isPresent.Store(true)
	}
	replica, err := openReplica(disk.NewSubdirectory(q.parent, quarantineDirectory), q.logger)
	if err == nil {
		q.replica = replica
		q.storedBytes.Store(replica.getStoredBytes())
	}
	return err
}

func (q *quarantine) closeLocked() {
	if q.replica != nil {
		q.replica.tasks.closeAndWait()
		q.replica = nil
	}
}

// readObjects calls read unless there is no quarantine.
func (q *quarantine) readObjects(read func(replica *repository) error) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isPresent.Load() {
		return nil
	}
	if err := q.openLocked(); err != nil {
		return err
	}
	return cmp.Or(read(q.replica), q.replica.getIndexError())
}

// addObjects calls add, after creating the quarantine if needed.
func (q *quarantine) addObjects(add func(replica *repository) error) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.changeLocked(add)
}

// changeObjects calls change unless there is no quarantine.
func (q *quarantine) changeObjects(change func(replica *repository) error) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isPresent.Load() {
		return nil
	}
	return q.changeLocked(change)
}

// changeLocked makes the result of change durable, and deletes the quarantine if it is empty.
func (q *quarantine) changeLocked(change func(replica *repository) error) error {
	if err := q.openLocked(); err != nil {
		return err
	}
	err := cmp.Or(change(q.replica), q.replica.flushReplica())
	q.storedBytes.Store(q.replica.getStoredBytes())
	if err != nil || q.storedBytes.Load() > 0 {
		return err
	}
	return q.deleteLocked()
}

// deleteLocked needs neither free space nor intact files.
func (q *quarantine) deleteLocked() error {
	q.closeLocked()
	subdirectory := disk.NewSubdirectory(q.parent, quarantineDirectory)
	for _, directory := range append(listDataDirectories(), bundleDirectory, indexDirectory) {
		if err := ignoreFull(disk.EmptyDirectory(subdirectory, directory)); err != nil {
			return err
		}
		_ = subdirectory.Remove(directory) // an empty directory is harmless
	}
	if err := q.parent.Remove(quarantineMarkerPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_ = q.parent.Remove(quarantineDirectory)
	q.isPresent.Store(false)
	q.storedBytes.Store(0)
	return nil
}

// discardRun deletes the objects of run, or all objects if it is "".
func (q *quarantine) discardRun(run string) error {
	if run != "" {
		return q.deleteMatching(run, func(*repository, listedFile) bool { return true })
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.deleteLocked()
}

func (q *quarantine) discardUnpinnedRun(run string) error {
	return q.deleteMatching(run, func(replica *repository, _ listedFile) bool { return len(replica.listKind(run, object.KindPin)) == 0 })
}

func (q *quarantine) deleteMatching(run string, isMatch func(replica *repository, listed listedFile) bool) error {
	return q.changeObjects(func(replica *repository) error {
		return replica.visitBatches(run, func(batch []listedFile) error {
			replica.removeFiles(slices.DeleteFunc(batch, func(listed listedFile) bool { return !isMatch(replica, listed) }))
			return nil
		})
	})
}

// moveObjects copies objects of runs to destination, with the blobs that their links name, and then deletes them from source.
// It returns those blobs, which stay in source. It calls onDamage for each object of which it can copy only a part.
func moveObjects(source, destination *repository, files []listedFile, onDamage func()) ([]object.Hash, error) {
	var pins, streams, others, blobs []listedFile
	linkedHashes := map[object.Hash]bool{}
	for _, listed := range files {
		switch listed.file.key.Kind {
		case object.KindExpiry: // an old intent would remove the run again
		case object.KindPin:
			pins = append(pins, listed)
		case object.KindStream:
			streams = append(streams, listed)
		case object.KindLink:
			data, err := listed.file.readData(source.disk, listed.end)
			if err != nil && !isDamage(err) {
				return nil, err
			}
			hashes, _ := object.DecodeHashes(data) // none if the link is damaged
			for _, hash := range hashes {
				linkedHashes[hash] = true
			}
			fallthrough
		default:
			others = append(others, listed)
		}
	}
	for hash := range linkedHashes {
		if blob, isFound := source.findWritten(object.GetBlobKey(hash)); isFound {
			blobs = append(blobs, blob)
		}
	}
	// A store deletes the links of a run without streams, and the blobs that no link names. Streams without their pins could expire after an error.
	for _, phase := range [][]listedFile{pins, streams, others, blobs} {
		err := parallel.RunWithLimit(source.ctx, len(phase), copyConcurrency, func(_ context.Context, index int) error {
			return copyObject(source, destination, phase[index], phase[index].getInfo(), onDamage)
		})
		if err = cmp.Or(err, context.Cause(source.ctx)); err != nil {
			return nil, err
		}
	}
	source.removeFiles(files)
	return slices.Collect(maps.Keys(linkedHashes)), nil
}

func isDamage(readErr error) bool {
	return errors.Is(readErr, object.ErrCorrupt) || errors.Is(readErr, fs.ErrNotExist)
}

// copyObject copies what is intact of an object to target. If its key was used again after a forgotten removal, the copy gets a later generation.
func copyObject(source, destination *repository, listed listedFile, target object.Info, onDamage func()) error {
	for ; !destination.hasContent(target); target.Generation++ {
		var readErr error
		err := destination.copyEntries(target, object.Position{}, func(from object.Position) (entries []byte, _ error) {
			entries, readErr = listed.file.readEntries(source.disk, from.Size, target.Size, copyReadSize)
			return entries, readErr
		})
		if isDamage(readErr) {
			source.logger.Warn("an object is damaged, so only its intact part is kept", "object", target.String(), "error", readErr)
			onDamage()
			destination.removeObject(target.GetFingerprint(), func(file *objectFile) bool { return target.Kind == object.KindBlob && !file.written.IsFinal })
			return nil
		}
		if !errors.Is(err, storerpc.CodeConflict) {
			return err
		}
	}
	return nil
}

// findWritten is findFile for a final object that a recovery may not have published yet.
func (r *repository) findWritten(key object.Key) (listed listedFile, isFound bool) {
	file, end := r.findByFingerprint(key.GetFingerprint())
	if file != nil && !file.isClosed() {
		file.mutex.Lock()
		defer file.mutex.Unlock()
		end = file.written
	}
	return listedFile{file, end}, end.IsFinal
}

// discardRemovedRuns extends an administrator's removal of a run to its quarantined objects, which the tombstone cannot name.
// It precedes the deletion of the run's streams, so a crash repeats it. A pinned run stays, since the administrator may not have seen the pin.
func (r *repository) discardRemovedRuns(tombstoneData []byte, removals []object.Removal) {
	if !r.quarantine.isPresent.Load() || !r.isSignedByAdministrator(tombstoneData) {
		return
	}
	runs := map[string]bool{}
	for _, removal := range removals {
		if file, _ := r.findByFingerprint(removal.Fingerprint); file != nil && file.key.Kind == object.KindStream {
			runs[file.key.Run] = true
		}
	}
	for run := range runs {
		if err := r.quarantine.discardUnpinnedRun(run); err != nil {
			r.logger.Error("cannot delete a removed run from the quarantine", "run", run, "error", err)
		}
	}
}

func (r *repository) isSignedByAdministrator(tombstoneData []byte) bool {
	tombstone, _ := object.DecodeTombstone(tombstoneData) // checkEntry has accepted it
	if len(tombstone.Signatures) == 0 || r.options.Signer == nil {
		return false
	}
	signer, err := r.options.Signer.VerifySignature(storerpc.GetApprovalMessage(tombstone.Removals), tombstone.Signatures[0])
	return err == nil && signer.Role == pki.RoleAdmin
}
