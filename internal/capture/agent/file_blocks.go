package agent

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"reprise/internal/model/event"
)

const (
	// Blocks are aligned, so readers of a file in the fleet name the same blobs. The small ones are for a script that reads only a part of
	// a large one, or not within maxBlockWait. What fills no small block either is divided as it was read, and under minBlockBlobSize is a literal.
	fileBlockSize, smallBlockSize, minBlockBlobSize = 1 << 20, 64 << 10, minMatchedPayloadSize
	// cachedBlockCount bounds how far the reads of all scripts may be ahead of the payloads that repeat their bytes.
	cachedBlockCount = 64
	// The word at each multiple of anchorSpacing in a cached block is in a hash table.
	anchorSpacing, anchorBits, wordSize = 1024, 17, 8
	minMatchSize                        = 256
)

// fileBlock is a range of a large file, all of which one script has read.
type fileBlock struct {
	offset, size int64
	owner        *transferState
	content      []byte // nil in the early blocks of a very large read
	blob         *blob  // nil for a literal
}

func (b *fileBlock) getEnd() int64 { return b.offset + b.size }

// planBlocks divides the range of the adjacent reads of series, from the offset start on. It stops at a block that further reads
// would enlarge, if mayBeContinued holds for the read in which that starts.
func planBlocks(series []fileRead, start int64, mayBeContinued func(fileRead) bool) (blocks []*fileBlock) {
	end := series[len(series)-1].getEnd()
	for _, read := range series {
		for start < read.getEnd() {
			size := min(read.getEnd()-start, smallBlockSize-start%smallBlockSize)
			for _, alignedSize := range []int64{smallBlockSize, fileBlockSize} {
				switch {
				case start%alignedSize != 0:
				case start+alignedSize <= end:
					size = alignedSize
				case mayBeContinued(read):
					return blocks
				}
			}
			blocks, start = append(blocks, &fileBlock{offset: start, size: size}), start+size
		}
	}
	return blocks
}

// blockLocation is where the content of a blob is in a large file. An upload verifies the hash.
type blockLocation struct {
	Path     []byte                 `json:"path"`
	Offset   int64                  `json:"offset"`
	Size     int                    `json:"size"`
	Reader   credentials            `json:"reader"`
	source   *fileSource            // nil in the spool file of an earlier agent
	copyPath atomic.Pointer[string] // see source_copies.go
}

func (l *blockLocation) open() (io.ReadCloser, error) {
	if path := l.copyPath.Load(); path != nil {
		return os.Open(*path)
	}
	file, err := cmp.Or(l.source, &fileSource{path: string(l.Path)}).open(l.Reader)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, l.Offset, int64(l.Size)), file}, nil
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
	content := block.content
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
		if block == nil || offset > len(block.content) || block.owner != transfer {
			continue
		}
		start, content := position, block.content
		for start > 0 && offset > 0 && payload[start-1] == content[offset-1] {
			start, offset = start-1, offset-1
		}
		if size := measureCommonPrefix(payload[start:], content[offset:]); size >= minMatchSize {
			extent := event.Extent{Blob: block.blob.hash, Offset: uint32(offset), Size: uint32(size)}
			reference = reference.AppendPiece(payload[:start], extent)
			blobs = append(blobs, block.blob)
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
