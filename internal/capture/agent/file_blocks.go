package agent

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
)

const (
	// Blocks are aligned, so readers of a file in the fleet name the same blobs. The small ones are for a script that reads only a part of
	// a large one, or not within maxBlockWait. What fills no small block either is divided as it was read, and under minBlockBlobSize is a literal.
	fileBlockSize, smallBlockSize, minBlockBlobSize = 1 << 20, 64 << 10, minMatchedPayloadSize
	// The size of cachedBlockCount large blocks bounds how far the reads of all scripts may be ahead of the payloads that repeat their bytes.
	cachedBlockCount = 64
	// The word at each multiple of anchorSpacing in the file of a cached block is in a hash table.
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

// anchor locates a word in some file. Each script that reads that file looks for it in its own blocks. It may be outdated.
type anchor struct {
	tag      uint16 // further bits of the word's hash
	position uint32 // in units of anchorSpacing
}

// blockCache has the latest blocks, and finds their bytes in payloads. The drain loop owns it.
type blockCache struct {
	blocks []*fileBlock // oldest first, as in each transferState
	// Scripts that read the same bytes share one blob, which counts once in size.
	byHash    map[event.Hash]*blob
	useCounts map[*blob]int
	size      int
	anchors   *[1 << anchorBits]anchor // nil while the cache is empty
}

func (c *blockCache) getAnchor(word []byte) (entry *anchor, tag uint16) {
	const multiplier = 0x9e3779b97f4a7c15
	hash := binary.LittleEndian.Uint64(word) * multiplier
	return &c.anchors[hash>>(64-anchorBits)], uint16(hash>>(48-anchorBits)) | 1
}

func (c *blockCache) addBlock(block *fileBlock) {
	if c.anchors == nil {
		*c = blockCache{byHash: map[event.Hash]*blob{}, useCounts: map[*blob]int{}, anchors: new([1 << anchorBits]anchor)}
	}
	if block.blob.location == nil { // a location is that of one user's file
		block.blob = cmp.Or(c.byHash[block.blob.hash], block.blob)
		c.byHash[block.blob.hash], block.content = block.blob, block.blob.content
	}
	// Of equal words the first stays, from which a run of padding matches furthest.
	for offset := (block.getEnd() - wordSize) &^ (anchorSpacing - 1); offset >= block.offset; offset -= anchorSpacing {
		entry, tag := c.getAnchor(block.content[offset-block.offset:])
		*entry = anchor{tag, uint32(offset / anchorSpacing)}
	}
	if c.useCounts[block.blob]++; c.useCounts[block.blob] == 1 {
		c.size += block.blob.size
	}
	c.blocks, block.owner.blocks = append(c.blocks, block), append(block.owner.blocks, block)
	const maxBlockCount = 1 << 15
	for c.size > cachedBlockCount*fileBlockSize || len(c.blocks) > maxBlockCount {
		oldest := c.blocks[0]
		c.releaseBlob(oldest.blob)
		c.blocks[0], c.blocks = nil, c.blocks[1:]
		oldest.owner.blocks[0], oldest.owner.blocks = nil, oldest.owner.blocks[1:]
	}
}

func (c *blockCache) releaseBlob(released *blob) {
	if c.useCounts[released]--; c.useCounts[released] != 0 {
		return
	}
	c.size -= released.size
	if delete(c.useCounts, released); c.byHash[released.hash] == released {
		delete(c.byHash, released.hash)
	}
}

func (c *blockCache) removeBlocks(owner *transferState) {
	for _, block := range owner.blocks {
		c.releaseBlob(block.blob)
	}
	owner.blocks = nil
	if c.blocks = slices.DeleteFunc(c.blocks, func(block *fileBlock) bool { return block.owner == owner }); len(c.blocks) == 0 {
		*c = blockCache{}
	}
}

// findBlock returns the latest cached block of t that has word at offset in its file, or nil.
func (t *transferState) findBlock(offset int64, word []byte) *fileBlock {
	const maxSearchedCount = 1024
	for _, block := range slices.Backward(t.blocks[max(0, len(t.blocks)-maxSearchedCount):]) {
		if block.offset <= offset && offset < block.getEnd() && bytes.HasPrefix(block.content[offset-block.offset:], word) {
			return block
		}
	}
	return nil
}

// matchPayload returns a reference for payload, or nil if it repeats nothing of the blocks of transfer. Framing such as that of SFTP becomes
// literals. The search ends after maxLiteralSize bytes without a match, so ciphertext costs the same at any size.
func (c *blockCache) matchPayload(payload []byte, transfer *transferState) (reference event.Reference, blobs []*blob) {
	const maxLiteralSize = 3 * anchorSpacing / 2
	var missed anchor
	for position := 0; c.anchors != nil && position+wordSize <= min(len(payload), maxLiteralSize); position++ {
		found, tag := c.getAnchor(payload[position:])
		if found.tag != tag || *found == missed {
			continue
		}
		fileOffset := int64(found.position) * anchorSpacing
		block := transfer.findBlock(fileOffset, payload[position:][:wordSize])
		if block == nil {
			missed = *found // padding has the same word at each position
			continue
		}
		start, offset, content := position, int(fileOffset-block.offset), block.content
		for start > 0 && offset > 0 && payload[start-1] == content[offset-1] {
			start, offset = start-1, offset-1
		}
		if size := segment.MeasureCommonPrefix(payload[start:], content[offset:]); size >= minMatchSize {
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
