package store

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// checkpointSyncCount is the number of files that a checkpoint syncs concurrently.
const checkpointSyncCount = 4

// requestSync calls onDurable after a sync of the file that starts later than
// this call. Concurrent requests share a sync. The caller holds file.mutex.
func (r *repository) requestSync(file *objectFile, onDurable func(error)) {
	file.syncWaiters = append(file.syncWaiters, onDurable)
	if file.isSyncing {
		return
	}
	file.isSyncing = true
	r.tasks.running.Go(func() {
		for {
			file.mutex.Lock()
			waiters := file.syncWaiters
			file.syncWaiters, file.isSyncing = nil, len(waiters) > 0
			file.mutex.Unlock()
			if len(waiters) == 0 {
				return
			}
			err := r.syncFile(file)
			for _, waiter := range waiters {
				waiter(err)
			}
		}
	})
}

func (r *repository) syncAndWait(file *objectFile) error {
	result := make(chan error, 1)
	file.mutex.Lock()
	r.requestSync(file, func(err error) { result <- err })
	file.mutex.Unlock()
	return <-result
}

// checkWriteError ends the incarnation if err shows that files were deleted underneath the store.
func (r *repository) checkWriteError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		r.fail(err)
	}
	return err
}

// syncFile makes the file durable without the journal, then notes that in its
// slot. A failed sync ends the incarnation: the kernel may have dropped the pages,
// and a second sync would succeed without writing them. Only one call per file
// may run at a time, since the kernel reports such a failure only once.
func (r *repository) syncFile(file *objectFile) error {
	file.mutex.Lock()
	position, hasDirectoryEntry := file.written, file.hasDirectoryEntry
	file.mutex.Unlock()
	if file.isClosed() {
		return nil
	}
	err := context.Cause(r.ctx)
	if err == nil {
		if err := file.flushBuffer(r.disk); err != nil {
			return r.checkWriteError(err)
		}
		err = r.syncPath(file.path)
	}
	if err == nil && !hasDirectoryEntry {
		err = r.syncPath(path.Dir(file.path))
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.isRemoved {
		return storerpc.CodeRemoved.Errorf("%s was removed", file.key)
	}
	if err != nil {
		r.fail(err)
		return err
	}
	file.hasDirectoryEntry, file.journaledSize = true, max(file.journaledSize, position.Size)
	r.publishPosition(file, position)
	// The slot only shortens recovery, so it needs no sync and its write may fail.
	_ = r.disk.WriteAt(file.path, r.encodeSlot(position), int64(slotOffset))
	return nil
}

// syncFiles is syncAndWait for many files that are streams or complete. It syncs each directory once.
func (r *repository) syncFiles(files []*objectFile) error {
	directories := map[string]struct{}{}
	for _, file := range files {
		if err := file.flushBuffer(r.disk); err != nil {
			return r.checkWriteError(err)
		}
		if file.key.Kind != object.KindStream {
			file.freeBuffer()
		}
		if file.mutex.Lock(); !file.hasDirectoryEntry {
			directories[path.Dir(file.path)] = struct{}{}
		}
		file.mutex.Unlock()
	}
	for _, directory := range slices.Sorted(maps.Keys(directories)) {
		if err := r.syncPath(directory); err != nil {
			r.fail(err)
			return err
		}
	}
	var syncs errgroup.Group
	syncs.SetLimit(checkpointSyncCount)
	for _, file := range files {
		syncs.Go(func() error {
			file.mutex.Lock()
			file.hasDirectoryEntry = true
			file.mutex.Unlock()
			if err := r.syncAndWait(file); !errors.Is(err, storerpc.CodeRemoved) {
				return err
			}
			return nil
		})
	}
	return syncs.Wait()
}

func (r *repository) syncPath(path string) error {
	start := time.Now()
	defer func() { r.metrics.syncSeconds.Observe(time.Since(start).Seconds()) }()
	return r.disk.Sync(path)
}

// syncPaths syncs a few paths concurrently, so that they share a commit of the file system.
func (r *repository) syncPaths(paths ...string) error {
	var syncs errgroup.Group
	for _, path := range paths {
		syncs.Go(func() error { return r.syncPath(path) })
	}
	return syncs.Wait()
}

// writeDurableFile creates a file in an existing subdirectory.
func (r *repository) writeDurableFile(path string, content []byte) error {
	if err := r.disk.WriteAt(path, content, 0); err != nil {
		return err
	}
	return r.syncPaths(path, filepath.Dir(path), ".")
}
