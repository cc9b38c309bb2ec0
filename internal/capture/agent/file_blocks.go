package agent

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"reprise/internal/model/event"
)

const (
	// A large file is saved as one blob for each fileBlockSize bytes, so every reader of it in the fleet names the same blobs.
	fileBlockSize = 1 << 20
	// cachedBlockCount bounds how far the reads of all scripts may be ahead of the payloads that repeat their bytes.
	cachedBlockCount = 64
	// The word at each multiple of anchorSpacing in a cached block is in a hash table.
	anchorSpacing, anchorBits, wordSize = 1024, 17, 8
	minMatchSize                        = 256
)

// fileBlock is a block of a fileSource, as it was when the agent read it.
type fileBlock struct {
	source sourceKey
	index  int64
	// The two blobs have the same hash. inMemory is for events whose bytes were in the ring, so that no later change of the file loses them.
	inMemory, inFile *blob
}

// blockLocation is where the content of a blob is in a large file. An upload verifies the hash.
type blockLocation struct {
	Path      []byte      `json:"path"`
	Offset    int64       `json:"offset"`
	Size      int         `json:"size"`
	Reader    credentials `json:"reader"`
	handle    *os.File    // see fileSource
	firstOpen sync.Once
}

func (l *blockLocation) open() (io.ReadCloser, error) {
	file, err := (&fileSource{path: string(l.Path), handle: l.handle}).open(l.Reader)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, l.Offset, int64(l.Size)), file}, nil
}

func readBlock(source *fileSource, reader credentials, file *os.File, index int64) (*fileBlock, error) {
	content := make([]byte, fileBlockSize)
	size, err := file.ReadAt(content, index*fileBlockSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	location := &blockLocation{Path: []byte(source.path), Offset: index * fileBlockSize, Size: size, Reader: reader, handle: source.handle}
	hash := event.Hash(sha256.Sum256(content[:size]))
	return &fileBlock{source: source.key, index: index,
		inMemory: &blob{hash: hash, size: size, content: content[:size], location: location},
		inFile:   &blob{hash: hash, size: size, location: location}}, nil
}

// getBlob depends on the script, since several share the block; see transferState.omittedSources.
func (b *fileBlock) getBlob(hasFilledRing bool) *blob {
	if hasFilledRing {
		return b.inFile
	}
	return b.inMemory
}

// anchor is a word of the block that was in a slot. It may be outdated.
type anchor struct {
	tag      uint16 // further bits of the word's hash
	position uint16 // in units of anchorSpacing from the start of slot 0
}

const _ uint16 = cachedBlockCount*fileBlockSize/anchorSpacing - 1 // each position fits

// blockCache has the latest blocks, and finds their bytes in payloads. The drain loop owns it.
type blockCache struct {
	slots    [cachedBlockCount]*fileBlock
	nextSlot int
	anchors  *[1 << anchorBits]anchor // nil while the cache is empty
}

func (c *blockCache) findBlock(source sourceKey, index int64) *fileBlock {
	for age := range cachedBlockCount {
		block := c.slots[(c.nextSlot+cachedBlockCount-1-age)%cachedBlockCount]
		if block != nil && block.index == index && block.source == source {
			return block
		}
	}
	return nil
}

func (c *blockCache) getAnchor(word []byte) (entry *anchor, tag uint16) {
	const multiplier = 0x9e3779b97f4a7c15
	hash := binary.LittleEndian.Uint64(word) * multiplier
	return &c.anchors[hash>>(64-anchorBits)], uint16(hash>>(48-anchorBits)) | 1
}

func (c *blockCache) addBlock(block *fileBlock) {
	if c.anchors == nil {
		c.anchors = new([1 << anchorBits]anchor)
	}
	// Of equal words the first stays, from which a run of padding matches furthest.
	content := block.inMemory.content
	for offset := (len(content) - wordSize) &^ (anchorSpacing - 1); offset >= 0; offset -= anchorSpacing {
		entry, tag := c.getAnchor(content[offset:])
		*entry = anchor{tag, uint16((c.nextSlot*fileBlockSize + offset) / anchorSpacing)}
	}
	c.slots[c.nextSlot], c.nextSlot = block, (c.nextSlot+1)%cachedBlockCount
}

func (c *blockCache) removeBlocks(isObsolete func(*fileBlock) bool) {
	for slot, block := range c.slots {
		if block != nil && isObsolete(block) {
			c.slots[slot] = nil
		}
	}
	if !slices.ContainsFunc(c.slots[:], func(block *fileBlock) bool { return block != nil }) {
		c.anchors = nil
	}
}

// matchPayload returns a reference for payload, or nil if it repeats nothing of the blocks of transfer. Framing such as that of SFTP becomes
// literals. The search ends after maxLiteralSize bytes without a match, so ciphertext costs the same at any size.
func (c *blockCache) matchPayload(payload []byte, transfer *transferState) (reference event.Reference, blobs []*blob) {
	const maxLiteralSize = 3 * anchorSpacing / 2
	for position := 0; c.anchors != nil && position+wordSize <= min(len(payload), maxLiteralSize); position++ {
		found, tag := c.getAnchor(payload[position:])
		if found.tag != tag {
			continue
		}
		distance := int(found.position) * anchorSpacing
		block, offset := c.slots[distance/fileBlockSize], distance%fileBlockSize
		if block == nil || offset > block.inMemory.size || !slices.Contains(transfer.sources, block.source) {
			continue
		}
		start, content := position, block.inMemory.content
		for start > 0 && offset > 0 && payload[start-1] == content[offset-1] {
			start, offset = start-1, offset-1
		}
		if size := measureCommonPrefix(payload[start:], content[offset:]); size >= minMatchSize {
			extent := event.Extent{Blob: block.inFile.hash, Offset: uint32(offset), Size: uint32(size)}
			reference = reference.AppendPiece(payload[:start], extent)
			blobs = append(blobs, block.getBlob(slices.Contains(transfer.omittedSources, block.source)))
			payload, position = payload[start+size:], -1
		}
	}
	if reference != nil && len(payload) > 0 {
		reference = reference.AppendLastPiece(payload)
	}
	return reference, blobs
}

func measureCommonPrefix(left, right []byte) (size int) {
	for step := 4096; step > 0; step /= 8 {
		for size+step <= min(len(left), len(right)) && bytes.Equal(left[size:size+step], right[size:size+step]) {
			size += step
		}
	}
	return size
}
