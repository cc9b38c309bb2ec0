// Package indexfile defines the format of the causal index: its blocks, its metadata, and the encodings of edges and of the order log.
package indexfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// An index file is a sequence of blocks and a footer:
//
//	blocks of each period | local keys | metadata block | offset: 8, size: 8, checksum: 4, magic: 8
//
// The footer locates the metadata, which locates every other block. It is a compressed gob of storedMetadata.
const (
	// fileMagic marks a complete file. The file name depends on causal.Version.
	fileMagic  = "rprsidx7"
	footerSize = 20 + len(fileMagic)
)

// ErrCorruptIndex means that a block is missing or has a wrong checksum, so that a new build can help.
var ErrCorruptIndex = errors.New("the cached causal index is damaged")

// BlockLocation is the range of a block in the file, and its CRC-32.
type BlockLocation struct {
	Offset, Size int64
	Checksum     uint32
}

// BlockFile reads and appends checksummed blocks. It is safe for concurrent use.
type BlockFile struct {
	File *os.File
	// published replaces file if the index is read from the stores.
	Published  io.ReaderAt
	Size       atomic.Int64
	writeMutex sync.Mutex
	// The file has at least extendedSize bytes, until WriteFooter cuts it to size.
	extendedSize int64
	growthMutex  sync.Mutex
}

// extensionSize is the size of the hole by which allocatePages extends the file.
const extensionSize = 1 << 30

func (f *BlockFile) readAt(content []byte, offset int64) error {
	if f.Published != nil {
		if _, err := f.Published.ReadAt(content, offset); errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("%w: %w", ErrCorruptIndex, err)
		} else if err != nil {
			return fmt.Errorf("fetch the causal index: %w", err)
		}
	} else if _, err := f.File.ReadAt(content, offset); err != nil {
		return fmt.Errorf("%w: %w", ErrCorruptIndex, err)
	}
	return nil
}

// TruncateBlocks makes the next block start at size.
func (f *BlockFile) TruncateBlocks(size int64) {
	f.Size.Store(size)
	f.extendedSize = max(f.extendedSize, 1) // so that WriteFooter cuts the file
}

// ReserveBlock returns the next size bytes of the file, without a checksum.
func (f *BlockFile) ReserveBlock(size int) BlockLocation {
	return BlockLocation{Offset: f.Size.Add(int64(size)) - int64(size), Size: int64(size)}
}

// WriteAt fills reserved blocks.
func (f *BlockFile) WriteAt(content []byte, offset int64) error {
	const minPreparedSize = 1 << 20
	if len(content) >= minPreparedSize {
		f.allocatePages(offset, len(content))
	}
	// The kernel serializes the writes to one file too, but its waiters spin.
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	_, err := f.File.WriteAt(content, offset)
	return err
}

// allocatePages fills the page cache for a write, which unlike the write can run in parallel. In a
// virtual machine that must get the pages from its host, it is five sixths of the cost. It is only a hint.
func (f *BlockFile) allocatePages(offset int64, size int) {
	f.growthMutex.Lock()
	if end := offset + int64(size); end > f.extendedSize {
		// With writeMutex, every write so far lies within the new size, so none is cut off.
		f.writeMutex.Lock()
		f.extendedSize = f.Size.Load() + extensionSize
		_ = f.File.Truncate(f.extendedSize)
		f.writeMutex.Unlock()
	}
	f.growthMutex.Unlock()
	start := offset &^ int64(os.Getpagesize()-1)
	if mapping, err := unix.Mmap(int(f.File.Fd()), start, int(offset-start)+size, unix.PROT_READ, unix.MAP_SHARED); err == nil {
		_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE)
		_ = unix.Madvise(mapping, unix.MADV_POPULATE_READ)
		_ = unix.Munmap(mapping)
	}
}

func (f *BlockFile) writeBlock(content []byte) (BlockLocation, error) {
	location := f.ReserveBlock(len(content))
	location.Checksum = crc32.ChecksumIEEE(content)
	return location, f.WriteAt(content, location.Offset)
}

// ReadBlock reuses buffer if it is large enough.
func (f *BlockFile) ReadBlock(location BlockLocation, buffer []byte) ([]byte, error) {
	if location.Offset < 0 || location.Size < 0 || location.Size > f.Size.Load()-location.Offset {
		return nil, ErrCorruptIndex
	}
	content := slices.Grow(buffer[:0], int(location.Size))[:location.Size]
	if err := f.readAt(content, location.Offset); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(content) != location.Checksum {
		return nil, ErrCorruptIndex
	}
	return content, nil
}

// WriteFooter completes the file.
func (f *BlockFile) WriteFooter(root *Metadata) error {
	location, err := f.WriteValue(newStoredMetadata(root))
	if err != nil {
		return err
	}
	footer, err := binary.Append(nil, binary.LittleEndian, location)
	if err == nil {
		_, err = f.writeBlock(append(footer, fileMagic...))
	}
	if err == nil && f.extendedSize > 0 {
		err, f.extendedSize = f.File.Truncate(f.Size.Load()), 0
	}
	return err
}

// ReadMetadata fails with ErrCorruptIndex unless the file is complete.
func (f *BlockFile) ReadMetadata(fileSize int64) (*Metadata, error) {
	f.Size.Store(fileSize)
	footer := make([]byte, footerSize)
	if err := f.readAt(footer, fileSize-int64(footerSize)); err != nil || !bytes.HasSuffix(footer, []byte(fileMagic)) {
		return nil, ErrCorruptIndex
	}
	var location BlockLocation
	if _, err := binary.Decode(footer, binary.LittleEndian, &location); err != nil {
		return nil, err
	}
	content, err := f.ReadBlock(location, nil)
	if err != nil {
		return nil, err
	}
	return decodeMetadata(content)
}
