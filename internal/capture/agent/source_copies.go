package agent

// The handle of a large file that was deleted or renamed is the only way to its unsaved blocks. It keeps the file's space
// for as long as the upload takes, and ends with the agent. So those blocks are copied to the spool, and the handle is closed.

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"reprise/internal/base/retry"
)

const pathCheckInterval = 100 * time.Millisecond

// unsavedBlocks are the blobs of one fileSource that a batch needs.
type unsavedBlocks struct {
	mutex sync.Mutex
	// batchCounts has an entry for each of them, and copies for those that are in the spool.
	batchCounts map[*blob]int
	copies      map[*blob]*spooledBlob
}

func (s *fileSource) addUnsavedBlock(block *blob) {
	s.unsaved.mutex.Lock()
	defer s.unsaved.mutex.Unlock()
	if s.unsaved.batchCounts == nil {
		s.unsaved.batchCounts, s.unsaved.copies = map[*blob]int{}, map[*blob]*spooledBlob{}
	}
	s.unsaved.batchCounts[block]++
	s.referenceCount.Add(1)
}

// removeUnsavedBlock follows the upload of a batch that has called addUnsavedBlock.
func (s *fileSource) removeUnsavedBlock(block *blob, files *spool) {
	s.unsaved.mutex.Lock()
	var copied *spooledBlob
	if s.unsaved.batchCounts[block]--; s.unsaved.batchCounts[block] == 0 {
		copied = s.unsaved.copies[block]
		delete(s.unsaved.batchCounts, block)
		delete(s.unsaved.copies, block)
	}
	s.unsaved.mutex.Unlock()
	if s.releaseHandle(); copied != nil {
		files.releaseBlobs([]*spooledBlob{copied})
	}
}

// watchPath returns once the handle of an inactive source is closed.
func (a *Agent) watchPath(source *fileSource) {
	for source.handle.Load() != nil {
		wasStopping := a.sources.isStopping.Load()
		if found, _ := identifySource(unix.AT_FDCWD, source.path, source.key.uid); found != source.key && source.copyBlocks(a.uploader.spool) == nil {
			source.closeHandle()
		} else if wasStopping || retry.SleepFor(a.uploader.ctx, pathCheckInterval) != nil {
			return
		}
	}
}

func (s *fileSource) copyBlocks(files *spool) error {
	const writerCount = 8
	s.unsaved.mutex.Lock()
	blocks := slices.Collect(maps.Keys(s.unsaved.batchCounts))
	s.unsaved.mutex.Unlock()
	missingSize := files.measureMissing(blocks)
	if !files.hasRoomForBlocks(missingSize) || !files.hasFreeSpace(2*missingSize) {
		return errors.New("the spool has no room for the blocks")
	}
	var writers errgroup.Group
	writers.SetLimit(writerCount)
	for _, block := range blocks {
		writers.Go(func() error { return s.copyBlock(block, files) })
	}
	return writers.Wait()
}

func (s *fileSource) copyBlock(block *blob, files *spool) error {
	if block.location.copyPath.Load() != nil {
		return nil
	}
	content, err := block.readVerified()
	if errors.Is(err, errChangedFile) {
		return nil // the handle does not help either
	} else if err != nil {
		return err
	}
	copied := files.referenceBlob(block.hash, block.size)
	err = files.writeBlob(copied, &blob{size: block.size, content: content})
	s.unsaved.mutex.Lock()
	isKept := err == nil && s.unsaved.batchCounts[block] != 0
	if isKept {
		s.unsaved.copies[block] = copied
		block.location.copyPath.Store(&copied.blob.spoolPath)
	}
	s.unsaved.mutex.Unlock()
	if !isKept {
		files.releaseBlobs([]*spooledBlob{copied})
	}
	return err
}

// hasFreeSpace is for a copy that could otherwise fill the disk from which the script has just deleted the original.
func (s *spool) hasFreeSpace(size int64) bool {
	var status unix.Statfs_t
	return unix.Statfs(s.directory, &status) == nil && int64(status.Bavail)*status.Frsize >= size
}

// adoptCopies makes a file that outlasts its batches the owner of the copies of its blocks.
func (s *spool) adoptCopies(file *spoolFile) {
	for hash, block := range file.fileBlocks {
		path := filepath.Join(s.directory, hash.String()+blobSuffix)
		if _, err := os.Stat(path); err == nil && block.spoolPath == "" {
			file.blobs = append(file.blobs, s.referenceBlob(hash, block.size))
			block.location.copyPath.Store(&path)
		}
	}
}
