package checkpoint

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

const pageMapEntrySize = 8

// memoryCopy has the pages that a running process can change. With a tracker, a round reads only those that it has written.
type memoryCopy struct {
	pages map[uint64]*[pageSize]byte
	// pageMap says which of pages were in use in the last round.
	pageMap copiedPageMap
	// writtenFilePages are those of private mappings that have differed from their file in any round.
	writtenFilePages map[uint64]bool
	round            int
	tracker          WriteTracker
	reader           MemoryReader
	entries          []byte
}

func newMemoryCopy(pageMap io.ReaderAt, tracker WriteTracker) *memoryCopy {
	return &memoryCopy{pages: map[uint64]*[pageSize]byte{}, pageMap: copiedPageMap{},
		writtenFilePages: map[uint64]bool{}, tracker: tracker, reader: MemoryReader{PageMap: pageMap, MaxSize: maxRecordedSize}}
}

// copyMappings is one round. The first follows the tracker's reset, and must succeed.
func (c *memoryCopy) copyMappings(mappings []ListedMapping, memory io.ReaderAt) error {
	c.round++
	clear(c.pageMap)
	c.reader.Memory, c.reader.size = memory, 0
	for index := range mappings {
		mapping := &mappings[index]
		if isConstant(mapping) || !mapping.HasPages && !mapping.IsFile {
			continue
		}
		const step = 32 * maxChunkSize
		for start := mapping.Start; start < mapping.End; start += step {
			if err := c.copyRange(mapping, start, min(start+step, mapping.End)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *memoryCopy) copyRange(mapping *ListedMapping, start, end uint64) error {
	size := int((end - start) / pageSize * pageMapEntrySize)
	c.entries = slices.Grow(c.entries[:0], size)[:size]
	entries := c.entries
	if _, err := c.reader.PageMap.ReadAt(entries, int64(start/pageSize*pageMapEntrySize)); err != nil {
		return fmt.Errorf("list the pages at %#x: %w", start, err)
	}
	c.pageMap.addEntries(start, entries)
	for address := start; address < end; address, entries = address+pageSize, entries[pageMapEntrySize:] {
		entry := binary.LittleEndian.Uint64(entries)
		needsRead := mapping.IsFile && mapping.Protection != 0 || entry&pageIsUsed != 0
		if mapping.IsFile && entry&pageIsUsed != 0 && entry&pageIsOfFile == 0 {
			c.writtenFilePages[address] = true
		}
		needsRead = needsRead && (c.round == 1 || !c.isUnchanged(mapping, address, entry))
		if needsRead && address-start < maxChunkSize {
			continue
		}
		if err := c.readPages(mapping, start, address); err != nil {
			return err
		}
		start = address
		if !needsRead {
			start += pageSize
		}
	}
	return c.readPages(mapping, start, end)
}

func (c *memoryCopy) isUnchanged(mapping *ListedMapping, address, entry uint64) bool {
	if isAnonymous(mapping) {
		return c.tracker != nil && c.tracker.isClean(mapping, entry)
	}
	return !mapping.IsShared && !c.writtenFilePages[address]
}

func (c *memoryCopy) readPages(mapping *ListedMapping, start, end uint64) error {
	if start == end {
		return nil
	}
	if c.round == 1 && c.tracker != nil {
		c.tracker.protect(start, end)
	}
	content, err := c.reader.readRange(start, end-start, mapping.IsFile)
	for ; len(content) >= pageSize; start, content = start+pageSize, content[pageSize:] {
		if c.pages[start] == nil {
			c.pages[start] = new([pageSize]byte)
		}
		copy(c.pages[start][:], content)
	}
	return err
}

// ReadAt ends at the first page that the copy lacks, as /proc/PID/mem does beyond the end of a mapped file. address is aligned.
func (c *memoryCopy) ReadAt(buffer []byte, address int64) (size int, _ error) {
	for size < len(buffer) {
		page := c.pages[uint64(address)+uint64(size)]
		if page == nil {
			return size, io.ErrUnexpectedEOF
		}
		size += copy(buffer[size:], page[:])
	}
	return size, nil
}

// copiedPageMap has the entries of /proc/PID/pagemap for each maxChunkSize bytes of a mapping, by their first address.
type copiedPageMap map[uint64][]byte

// addEntries omits unused ranges, since a runtime may reserve terabytes.
func (m copiedPageMap) addEntries(start uint64, entries []byte) {
	for part := range slices.Chunk(entries, maxChunkSize/pageSize*pageMapEntrySize) {
		for entry := range slices.Chunk(part, pageMapEntrySize) {
			if binary.LittleEndian.Uint64(entry)&pageIsUsed != 0 {
				m[start] = slices.Clone(part)
				break
			}
		}
		start += maxChunkSize
	}
}

func (m copiedPageMap) ReadAt(buffer []byte, offset int64) (int, error) {
	clear(buffer)
	copy(buffer, m[uint64(offset)/pageMapEntrySize*pageSize])
	return len(buffer), nil
}
