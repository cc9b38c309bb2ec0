package causal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/base/spill"
)

// An index file is a sequence of blocks and a footer:
//
//	edge blocks | label block | order blocks | metadata block | offset: 8, size: 8, checksum: 4, magic: 8
//
// The footer locates the metadata, which locates every other block. Labels and metadata are gobs.
const (
	// fileMagic marks a complete file. The file name depends on Version.
	fileMagic  = "rprsidx7"
	footerSize = 20 + len(fileMagic)
)

var errCorruptIndex = errors.New("the cached causal index is damaged")

type blockLocation struct {
	Offset, Size int64
	Checksum     uint32
}

// edgeID identifies an edge by its position among those that end in a process.
type edgeID struct {
	Process, Ordinal uint32
}

type rejection struct {
	Cycle      flatSlice[edgeID] // starts with the rejected edge
	From       uint32            // the process in which that edge starts
	IsRecorded bool
}

type edgeCount struct {
	From               uint32
	Recorded, Inferred uint32
}

// flatSlice is stored as its bytes in memory, which gob reads 20 times as fast. T has no pointers.
type flatSlice[T any] []T

func (s flatSlice[T]) viewBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), len(s)*spill.GetRecordSize[T]())
}

// GobEncode implements gob.GobEncoder.
func (s flatSlice[T]) GobEncode() ([]byte, error) { return s.viewBytes(), nil }

// GobDecode implements gob.GobDecoder.
func (s *flatSlice[T]) GobDecode(content []byte) error {
	*s = make([]T, len(content)/spill.GetRecordSize[T]())
	copy(s.viewBytes(), content)
	return nil
}

// storedGate says that an edge does not hold the Entry of its send, but the Exit of Access, or nothing if that is 0.
type storedGate struct {
	Ordinal, Access uint32
}

type processMetadata struct {
	Span       Span
	EdgeBlocks flatSlice[edgeBlock]
	EdgeCounts flatSlice[edgeCount]
	MovedGates flatSlice[storedGate] // by ordinal
	// HasStaleReadEdges means that an edge of infer.RuleStaleRead ends in the process.
	HasStaleReadEdges bool
	// BlockPeriods has the period of each edge block, if the index has periods.
	BlockPeriods flatSlice[uint32]
}

func (m *processMetadata) findMovedGate(ordinal uint32) (accessNumber uint32, isMoved bool) {
	index, isMoved := slices.BinarySearchFunc(m.MovedGates, ordinal, func(gate storedGate, ordinal uint32) int { return cmp.Compare(gate.Ordinal, ordinal) })
	if !isMoved {
		return 0, false
	}
	return m.MovedGates[index].Access, true
}

// sortMovedGates keeps the last move of each edge.
func (m *processMetadata) sortMovedGates() {
	slices.Reverse(m.MovedGates)
	slices.SortStableFunc(m.MovedGates, func(first, second storedGate) int { return cmp.Compare(first.Ordinal, second.Ordinal) })
	m.MovedGates = slices.CompactFunc(m.MovedGates, func(first, second storedGate) bool { return first.Ordinal == second.Ordinal })
}

type metadata struct {
	Processes  []processMetadata
	Components []Component
	Rejections []rejection
	Labels     blockLocation
	Order      flatSlice[blockLocation]
	Progress   progressTable
	SlotCount  int
	// Periods replaces Progress and SlotCount in the index of a long run.
	Periods         []periodMetadata
	WithdrawnProofs withdrawnProofs
}

// blockFile reads and appends checksummed blocks. It is safe for concurrent use.
type blockFile struct {
	file *os.File
	// published replaces file if the index is read from the stores.
	published  io.ReaderAt
	size       atomic.Int64
	writeMutex sync.Mutex
	// The file has at least extendedSize bytes, until writeFooter cuts it to size.
	extendedSize int64
	growthMutex  sync.Mutex
}

// extensionSize is the size of the hole by which allocatePages extends the file.
const extensionSize = 1 << 30

func (f *blockFile) readAt(content []byte, offset int64) error {
	if f.published != nil {
		if _, err := f.published.ReadAt(content, offset); errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("%w: %w", errCorruptIndex, err)
		} else if err != nil {
			return fmt.Errorf("fetch the causal index: %w", err)
		}
	} else if _, err := f.file.ReadAt(content, offset); err != nil {
		return fmt.Errorf("%w: %w", errCorruptIndex, err)
	}
	return nil
}

// truncateBlocks makes the next block start at size.
func (f *blockFile) truncateBlocks(size int64) {
	f.size.Store(size)
	f.extendedSize = max(f.extendedSize, 1) // so that writeFooter cuts the file
}

func (f *blockFile) reserveBlock(size int) blockLocation {
	return blockLocation{Offset: f.size.Add(int64(size)) - int64(size), Size: int64(size)}
}

// writeAt fills reserved blocks.
func (f *blockFile) writeAt(content []byte, offset int64) error {
	const minPreparedSize = 1 << 20
	if len(content) >= minPreparedSize {
		f.allocatePages(offset, len(content))
	}
	// The kernel serializes the writes to one file too, but its waiters spin.
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	_, err := f.file.WriteAt(content, offset)
	return err
}

// allocatePages fills the page cache for a write, which unlike the write can run in parallel. In a
// virtual machine that must get the pages from its host, it is five sixths of the cost. It is only a hint.
func (f *blockFile) allocatePages(offset int64, size int) {
	f.growthMutex.Lock()
	if end := offset + int64(size); end > f.extendedSize {
		// With writeMutex, every write so far lies within the new size, so none is cut off.
		f.writeMutex.Lock()
		f.extendedSize = f.size.Load() + extensionSize
		_ = f.file.Truncate(f.extendedSize)
		f.writeMutex.Unlock()
	}
	f.growthMutex.Unlock()
	start := offset &^ int64(os.Getpagesize()-1)
	if mapping, err := unix.Mmap(int(f.file.Fd()), start, int(offset-start)+size, unix.PROT_READ, unix.MAP_SHARED); err == nil {
		_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE)
		_ = unix.Madvise(mapping, unix.MADV_POPULATE_READ)
		_ = unix.Munmap(mapping)
	}
}

func (f *blockFile) writeBlock(content []byte) (blockLocation, error) {
	location := f.reserveBlock(len(content))
	location.Checksum = crc32.ChecksumIEEE(content)
	return location, f.writeAt(content, location.Offset)
}

// readBlock reuses buffer if it is large enough.
func (f *blockFile) readBlock(location blockLocation, buffer []byte) ([]byte, error) {
	if location.Offset < 0 || location.Size < 0 || location.Size > f.size.Load()-location.Offset {
		return nil, errCorruptIndex
	}
	content := slices.Grow(buffer[:0], int(location.Size))[:location.Size]
	if err := f.readAt(content, location.Offset); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(content) != location.Checksum {
		return nil, errCorruptIndex
	}
	return content, nil
}

func (f *blockFile) writeValue(value any) (blockLocation, error) {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(value); err != nil {
		return blockLocation{}, err
	}
	return f.writeBlock(encoded.Bytes())
}

func (f *blockFile) writeFooter(root *metadata) error {
	location, err := f.writeValue(root)
	if err != nil {
		return err
	}
	footer, err := binary.Append(nil, binary.LittleEndian, location)
	if err == nil {
		_, err = f.writeBlock(append(footer, fileMagic...))
	}
	if err == nil && f.extendedSize > 0 {
		err, f.extendedSize = f.file.Truncate(f.size.Load()), 0
	}
	return err
}

func (f *blockFile) readMetadata(fileSize int64) (*metadata, error) {
	f.size.Store(fileSize)
	footer := make([]byte, footerSize)
	if err := f.readAt(footer, fileSize-int64(footerSize)); err != nil || !bytes.HasSuffix(footer, []byte(fileMagic)) {
		return nil, errCorruptIndex
	}
	var location blockLocation
	if _, err := binary.Decode(footer, binary.LittleEndian, &location); err != nil {
		return nil, err
	}
	content, err := f.readBlock(location, nil)
	if err != nil {
		return nil, err
	}
	var root metadata
	return &root, gob.NewDecoder(bytes.NewReader(content)).Decode(&root)
}
