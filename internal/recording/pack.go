package recording

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/recording/cache"
)

// packVersion is part of the names of packs, so that programs that disagree on the format
// each build their own.
const packVersion = "pack1"

// Block is consecutive saved events of one process, the unit of random access.
type Block struct {
	// The block has the events [FirstIndex, NextIndex).
	FirstIndex, NextIndex uint64
	// FirstAccess is the number of the first entry in or after the block.
	FirstAccess uint64
}

// packedBlock locates a Block, which is encoded as a segment with one range.
type packedBlock struct {
	Block
	Chunk  int // an index into packIndex.Chunks; unused in a local pack
	Offset int64
	Size   int
	Hash   event.Hash
}

// packIndex is the table of contents of a pack: a recording's events, regrouped by process.
type packIndex struct {
	Blocks       [][]packedBlock // by process index, in event order
	ClockSamples map[string][]event.ClockSample
	// Chunks are the blobs that hold the blocks of a published pack.
	Chunks []event.Hash
}

// pack is an open pack. A local one is a single file,
//
//	blocks, index (gob), index size (8 bytes), SHA-256 of the index
//
// and a published one is an index blob and chunk blobs in the stores.
type pack struct {
	packIndex
	file *os.File // nil if the pack is published
}

const packTrailerSize = 8 + sha256.Size

func encodeGob(value any) ([]byte, error) {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(value)
	return buffer.Bytes(), err
}

func decodeGob(encoded []byte, value any) error {
	return gob.NewDecoder(bytes.NewReader(encoded)).Decode(value)
}

func appendPackTrailer(encodedIndex []byte) []byte {
	hash := sha256.Sum256(encodedIndex)
	return append(binary.LittleEndian.AppendUint64(encodedIndex, uint64(len(encodedIndex))), hash[:]...)
}

func openLocalPack(path string) (*pack, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	opened := &pack{file: file}
	if err := opened.readIndex(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return opened, nil
}

func (p *pack) readIndex() error {
	status, err := p.file.Stat()
	if err != nil {
		return err
	}
	var trailer [packTrailerSize]byte
	trailerOffset := status.Size() - packTrailerSize
	if _, err := p.file.ReadAt(trailer[:], trailerOffset); err != nil {
		return err
	}
	size := binary.LittleEndian.Uint64(trailer[:])
	if size > uint64(trailerOffset) {
		return cache.ErrHashMismatch
	}
	encoded, err := readVerified(p.file, trailerOffset-int64(size), int(size), event.Hash(trailer[8:]))
	if err != nil {
		return err
	}
	return decodeGob(encoded, &p.packIndex)
}

func readVerified(file io.ReaderAt, offset int64, size int, hash event.Hash) ([]byte, error) {
	content := make([]byte, size)
	return content, fillVerified(content, file, offset, hash)
}

func fillVerified(content []byte, file io.ReaderAt, offset int64, hash event.Hash) error {
	if _, err := file.ReadAt(content, offset); err != nil {
		return err
	}
	if sha256.Sum256(content) != hash {
		return cache.ErrHashMismatch
	}
	return nil
}

// blockMemory is what reading a block needs. The events belong to the decoder.
type blockMemory struct {
	decoder segment.Decoder
	encoded []byte
}

// readBlock returns the events of a block of the pack.
func (r *Recording) readBlock(ctx context.Context, source *pack, block *packedBlock, memory *blockMemory) ([]event.Event, error) {
	memory.encoded = slices.Grow(memory.encoded[:0], block.Size)[:block.Size]
	if err := r.readEncodedBlock(ctx, source, block, memory.encoded); err != nil {
		return nil, err
	}
	decoded, err := memory.decoder.Decode(memory.encoded)
	if err != nil {
		return nil, err
	}
	if len(decoded.Events) != 1 || uint64(len(decoded.Events[0])) != block.NextIndex-block.FirstIndex {
		return nil, fmt.Errorf("the block at event %d does not match the pack index", block.FirstIndex)
	}
	return decoded.Events[0], nil
}

// readEncodedBlock fills encoded, which has the size of the block.
func (r *Recording) readEncodedBlock(ctx context.Context, source *pack, block *packedBlock, encoded []byte) error {
	if source.file != nil {
		return fillVerified(encoded, source.file, block.Offset, block.Hash)
	}
	chunkHash := source.Chunks[block.Chunk]
	if file, err := os.Open(r.catalog.cache.GetBlobPath(chunkHash)); err == nil {
		defer file.Close()
		if fillVerified(encoded, file, block.Offset, block.Hash) == nil {
			return nil
		}
	}
	chunk, err := r.catalog.fetchBlob(ctx, chunkHash)
	if err != nil {
		return err
	}
	return fillVerified(encoded, bytes.NewReader(chunk), block.Offset, block.Hash)
}
