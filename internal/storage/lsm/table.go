package lsm

// A table is blocks of sorted entries, followed by a block that describes them. Each block is
//
//	Snappy-compressed content, CRC-32C of that (u32, little-endian)
//
// The content of the last has the last key, the stored size and the Bloom filter of each other block. That of the others is
// pairs of a key and a value. All are length-prefixed, and an empty value marks a deleted key.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/bits"
	"sort"
	"strings"
	"sync"
	"weak"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/snappy"

	"reprise/internal/base/memo"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/object"
)

const (
	// A block with filtered keys is smaller, since it is read for one of them.
	blockSize         = 16 << 10
	filteredBlockSize = 4 << 10
	maxBlockSize      = 1 << 30
	filterBitsPerKey  = 10
	filterProbeCount  = 6
	writeSize         = 1 << 20
	// syncSize bounds the dirty pages of a table, which the sync of another file may have to wait for.
	syncSize = 8 << 20
)

// tableInfo is what a manifest says of a table.
type tableInfo struct {
	Number      uint64 `json:"number"`
	Size        int64  `json:"size"`
	IndexOffset int64  `json:"index_offset"`
	// HasGroups says that the filters have the result of Options.GetGroup for each key.
	HasGroups bool `json:"groups,omitempty"`
	// AddedPrefixes are the Options.AddedPrefixes with which it was written.
	AddedPrefixes string `json:"added_prefixes,omitempty"`
}

type table struct {
	tableInfo
	disk   disk.Disk
	path   string
	blocks []blockInfo
	self   weak.Pointer[table]
	// Tree.mutex protects userCount, the number of snapshots that have the table.
	userCount int
}

type blockInfo struct {
	lastKey, filter string
	endOffset       int64
}

func appendString(buffer []byte, text string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
}

// cutString splits off a length-prefixed string.
func cutString(content string) (text, rest string, isValid bool) {
	var length, size int
	for ; size < min(len(content), binary.MaxVarintLen32); size++ {
		if length |= int(content[size]&0x7f) << (7 * size); content[size] < 0x80 {
			if rest = content[size+1:]; length > len(rest) {
				break
			}
			return rest[:length], rest[length:], true
		}
	}
	return "", "", false
}

func appendBlock(buffer, content []byte) []byte {
	compressed := snappy.Encode(nil, content)
	return binary.LittleEndian.AppendUint32(append(buffer, compressed...), object.Checksum(compressed))
}

var bufferPool = sync.Pool{New: func() any { return new([2][]byte) }}

// readBlock returns the content of the block from start to end of a file.
func readBlock(source disk.Disk, path string, start, end int64) (string, error) {
	if start < 0 || end-start < 4 || end-start > maxBlockSize {
		return "", fmt.Errorf("%w: %s has a block from %d to %d", ErrDamaged, path, start, end)
	}
	buffers := bufferPool.Get().(*[2][]byte)
	if end-start <= 4*blockSize {
		defer bufferPool.Put(buffers)
	}
	if int64(cap(buffers[0])) < end-start {
		buffers[0] = make([]byte, end-start, max(end-start, 2*blockSize))
	}
	stored := buffers[0][:end-start]
	if _, err := source.ReadAt(path, stored, start); errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("%w: read %s: %w", ErrDamaged, path, err)
	} else if err != nil {
		return "", err
	}
	compressed := stored[:len(stored)-4]
	size, err := snappy.DecodedLen(compressed)
	if err == nil && size <= maxBlockSize && object.Checksum(compressed) == binary.LittleEndian.Uint32(stored[len(compressed):]) {
		if buffers[1], err = snappy.Decode(buffers[1][:cap(buffers[1])], compressed); err == nil {
			return string(buffers[1]), nil
		}
	}
	return "", fmt.Errorf("%w: the block at offset %d of %s does not match its checksum", ErrDamaged, start, path)
}

// loadBlocks reads the description of the table's blocks.
func (t *table) loadBlocks() error {
	t.self = weak.Make(t)
	content, err := readBlock(t.disk, t.path, t.IndexOffset, t.Size)
	for endOffset := int64(0); content != "" && err == nil; {
		var block blockInfo
		var size string
		block.lastKey, content, _ = cutString(content)
		size, content, _ = cutString(content)
		if block.filter, content, _ = cutString(content); len(size) != 4 {
			return fmt.Errorf("%w: %s has a malformed index", ErrDamaged, t.path)
		}
		endOffset += int64(binary.LittleEndian.Uint32([]byte(size)))
		block.endOffset = endOffset
		t.blocks = append(t.blocks, block)
	}
	return err
}

// findBlock returns the index of the first block that may have key or a later one.
func (t *table) findBlock(key string) int {
	return sort.Search(len(t.blocks), func(index int) bool { return t.blocks[index].lastKey >= key })
}

// visitFilterBits calls visit with the byte and the mask of each bit of a key, until that returns false.
func visitFilterBits(hash uint64, filterSize int, visit func(index uint64, mask byte) bool) bool {
	for range filterProbeCount {
		bit, _ := bits.Mul64(hash, uint64(8*filterSize))
		if hash *= 0x9e3779b97f4a7c15; !visit(bit/8, 1<<(bit%8)) {
			return false
		}
	}
	return true
}

// isFiltered reports whether the table's filters would have key.
func (t *table) isFiltered(key string, options *Options) bool {
	return strings.IndexByte(options.FilteredPrefixes, key[0]) >= 0 || strings.IndexByte(t.AddedPrefixes, key[0]) >= 0
}

// mayHave reports whether the table may have a filtered key, or a group from key on, with the given hash.
func (t *table) mayHave(key string, hash uint64) bool {
	index := t.findBlock(key)
	if index == len(t.blocks) || t.blocks[index].filter == "" {
		return false
	}
	filter := t.blocks[index].filter
	return visitFilterBits(hash, len(filter), func(index uint64, mask byte) bool { return filter[index]&mask != 0 })
}

// tableCursor is a cursor on a table.
type tableCursor struct {
	table     *table
	start     string
	nextBlock int
	content   string
	hasBlock  bool // it has read one
}

// blockCache has the blocks at which lookups have begun. Maintenance looks up each run several times in a row.
var blockCache = memo.Cache[blockKey, string]{MaxWeight: 8 << 20}

type blockKey struct {
	table weak.Pointer[table]
	index int
}

// getBlock returns the content of a block. A scan reads its further blocks without isCached, so that it evicts nothing.
func (t *table) getBlock(index int, isCached bool) (string, error) {
	key := blockKey{t.self, index}
	if isCached {
		if content, isFound := blockCache.Get(key); isFound {
			return content, nil
		}
	}
	var offset int64
	if index > 0 {
		offset = t.blocks[index-1].endOffset
	}
	content, err := readBlock(t.disk, t.path, offset, t.blocks[index].endOffset)
	if err == nil && isCached {
		blockCache.Add(key, content, len(content))
	}
	return content, err
}

func (t *table) newCursor(start string) *tableCursor {
	return &tableCursor{table: t, start: start, nextBlock: t.findBlock(start)}
}

func (c *tableCursor) readNext() (key, value string, err error) {
	for t := c.table; key == "" || key < c.start; {
		if c.content == "" {
			if c.nextBlock == len(t.blocks) {
				return "", "", nil
			}
			if c.content, err = t.getBlock(c.nextBlock, !c.hasBlock); err != nil {
				return "", "", err
			}
			c.nextBlock, c.hasBlock = c.nextBlock+1, true
		}
		var isValid bool
		key, c.content, _ = cutString(c.content)
		if value, c.content, isValid = cutString(c.content); !isValid {
			return "", "", fmt.Errorf("%w: %s has a malformed block", ErrDamaged, t.path)
		}
	}
	return key, value, nil
}

// tableWriter writes one table from entries in order.
type tableWriter struct {
	*table
	options              *Options
	block, index, output []byte
	hashes               []uint64 // of the block's filtered keys and groups
	lastKey, lastGroup   string
	hasFilteredKey       bool // in the block
	syncedSize           int64
}

func (w *tableWriter) addEntry(key, value string) error {
	w.block, w.lastKey = appendString(appendString(w.block, key), value), key
	if w.isFiltered(key, w.options) {
		w.hashes, w.hasFilteredKey = append(w.hashes, xxhash.Sum64String(key)), true
	}
	if w.HasGroups {
		if group := w.options.GetGroup(key); group != "" && group != w.lastGroup {
			w.hashes, w.lastGroup = append(w.hashes, xxhash.Sum64String(group)), group
		}
	}
	if len(w.block) >= blockSize || w.hasFilteredKey && len(w.block) >= filteredBlockSize {
		w.finishBlock()
	}
	if len(w.output) < writeSize {
		return nil
	}
	return w.writeOutput(w.Size-w.syncedSize >= syncSize)
}

func (w *tableWriter) finishBlock() {
	filter := make([]byte, (len(w.hashes)*filterBitsPerKey+7)/8)
	for _, hash := range w.hashes {
		visitFilterBits(hash, len(filter), func(index uint64, mask byte) bool {
			filter[index] |= mask
			return true
		})
	}
	start := len(w.output)
	w.output = appendBlock(w.output, w.block)
	size := binary.LittleEndian.AppendUint32(nil, uint32(len(w.output)-start))
	w.index = appendString(appendString(appendString(w.index, w.lastKey), string(size)), string(filter))
	w.block, w.hashes, w.lastGroup, w.hasFilteredKey = w.block[:0], w.hashes[:0], "", false
}

func (w *tableWriter) writeOutput(needsSync bool) error {
	err := w.disk.WriteAt(w.path, w.output, w.Size)
	if w.Size, w.output = w.Size+int64(len(w.output)), w.output[:0]; err == nil && needsSync {
		w.syncedSize, err = w.Size, w.disk.Sync(w.path)
	}
	return err
}

// finishTable makes the table's content durable.
func (w *tableWriter) finishTable() error {
	if len(w.block) > 0 {
		w.finishBlock()
	}
	w.IndexOffset = w.Size + int64(len(w.output))
	w.output = appendBlock(w.output, w.index)
	if err := w.writeOutput(true); err != nil {
		return err
	}
	return w.loadBlocks()
}
