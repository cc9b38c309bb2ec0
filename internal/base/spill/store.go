// Package spill provides append-only lists of fixed-size records that stay in memory up to
// a budget and go to unlinked temporary files beyond it. A small job touches no file.
// It also provides the large arrays into which such lists are loaded.
package spill

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"reprise/internal/base/atomicfile"
)

const (
	// fileCount spreads the writes, since the kernel serializes those to one file.
	fileCount = 32
	// writeSize is the size and alignment of every write. The kernel then caches a file in large
	// folios, which makes writing and freeing it three times as fast as with blockSize.
	writeSize = 256 << 10
)

// Store holds the blocks of many lists. It is safe for concurrent use.
// I/O errors are sticky: lists then lose records, and GetError reports the first error.
type Store struct {
	directory string
	// isUnpacked means that blocks hold the records as they are.
	isUnpacked      bool
	availableMemory atomic.Int64
	writeCount      atomic.Uint32
	files           [fileCount]temporaryFile
	firstError      atomic.Pointer[error]
}

// temporaryFile holds writtenSize bytes in file, followed by buffer.
type temporaryFile struct {
	mutex       sync.Mutex
	file        *os.File
	writtenSize atomic.Int64
	buffer      []byte
}

// NewStore returns a store that spills to directory, or to os.TempDir if that is empty.
func NewStore(directory string, memoryBudget int64) *Store {
	store := &Store{directory: directory}
	store.availableMemory.Store(memoryBudget)
	return store
}

// NewMemoryStore returns a store that neither packs nor spills. It suits a bounded number of records that are read several times.
func NewMemoryStore() *Store { return &Store{isUnpacked: true} }

// GetError returns the first I/O error.
func (s *Store) GetError() error {
	if err := s.firstError.Load(); err != nil {
		return fmt.Errorf("temporary file: %w", *err)
	}
	return nil
}

// Close frees the files and returns GetError. It may be called again.
func (s *Store) Close() error {
	var group sync.WaitGroup
	for index := range s.files {
		if file := s.files[index].file; file != nil {
			s.files[index].file, s.files[index].buffer = nil, nil
			group.Go(func() { s.setError(file.Close()) }) // closing frees the pages, which is slow
		}
	}
	group.Wait()
	return s.GetError()
}

func (s *Store) setError(err error) {
	if err != nil {
		s.firstError.CompareAndSwap(nil, new(err))
	}
}

// lockFile returns a locked file, and prefers an idle one.
func (s *Store) lockFile() *temporaryFile {
	for range fileCount {
		if target := &s.files[s.writeCount.Add(1)%fileCount]; target.mutex.TryLock() {
			return target
		}
	}
	target := &s.files[s.writeCount.Add(1)%fileCount]
	target.mutex.Lock()
	return target
}

// reserveMemory reports whether size bytes fit the budget, and if so deducts them.
func (s *Store) reserveMemory(size int) bool {
	return s.availableMemory.Load() >= int64(size) && s.availableMemory.Add(-int64(size)) >= 0
}

func (s *Store) writeBlock(content []byte) (target *temporaryFile, offset int64) {
	target = s.lockFile()
	defer target.mutex.Unlock()
	if target.buffer == nil {
		target.buffer = make([]byte, 0, writeSize)
	}
	offset = target.writtenSize.Load() + int64(len(target.buffer))
	for len(content) > 0 {
		size := min(len(content), writeSize-len(target.buffer))
		if target.buffer = append(target.buffer, content[:size]...); len(target.buffer) == writeSize {
			s.setError(target.writeBuffer(s.directory))
			target.buffer = target.buffer[:0]
		}
		content = content[size:]
	}
	return target, offset
}

func (f *temporaryFile) writeBuffer(directory string) (err error) {
	defer f.writtenSize.Add(writeSize)
	if f.file == nil {
		if f.writtenSize.Load() > 0 {
			return os.ErrInvalid // an earlier call failed to create it
		}
		if f.file, err = atomicfile.OpenInDirectory(directory, func() (*os.File, error) { return os.CreateTemp(directory, "spill-") }); err != nil {
			return err
		}
		if err := os.Remove(f.file.Name()); err != nil && !os.IsNotExist(err) {
			return err
		}
	}
	_, err = f.file.WriteAt(f.buffer, f.writtenSize.Load())
	return err
}

func (f *temporaryFile) readAt(content []byte, offset int64) error {
	if offset+int64(len(content)) > f.writtenSize.Load() {
		f.mutex.Lock()
		writtenSize := f.writtenSize.Load()
		fileSize := min(max(writtenSize-offset, 0), int64(len(content)))
		copy(content[fileSize:], f.buffer[max(offset-writtenSize, 0):])
		f.mutex.Unlock()
		if content = content[:fileSize]; fileSize == 0 {
			return nil
		}
	}
	_, err := f.file.ReadAt(content, offset)
	return err
}
