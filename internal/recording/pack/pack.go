// Package pack regroups a recording's events by process.
//
// Streams interleave the processes of a host in millions of small segments. Build reads each stream once,
// decodes batches of segments on all cores (stream.go), and cuts each process's events into blocks
// (span_writer.go). An index locates every block and has its hash, so a reader fetches and verifies only what it needs.
package pack

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/recording/cache"
)

// Version is part of the names of packs, so that programs that disagree on the format
// each build their own.
const Version = "pack1"

// Block is consecutive saved events of one process, the unit of random access.
type Block struct {
	// The block has the events [FirstIndex, NextIndex).
	FirstIndex, NextIndex uint64
	// FirstAccess is the number of the first entry in or after the block.
	FirstAccess uint64
	// FirstTime is that of the first timed event, or 0. It is set only in a block that starts its process, and not by earlier releases.
	FirstTime int64
}

// StoredBlock locates a Block, which is encoded as a segment with one range.
type StoredBlock struct {
	Block
	Chunk  int // an index into Index.Chunks or Index.Windows; unused in a local pack
	Offset int64
	Size   int
	Hash   event.Hash
}

// Index is the table of contents of a pack: a recording's events, regrouped by process.
type Index struct {
	Blocks       [][]StoredBlock // by process index, in event order
	ClockSamples map[string][]event.ClockSample
	// Chunks are the blobs that hold the blocks of a published pack.
	Chunks []event.Hash
	// Windows replaces Chunks in a pack that was published while the run went on. It names derived objects of the run.
	Windows []string
	// Pages replaces Blocks in a large published pack.
	Pages []Page
	// Tables have the older blocks of a pack with Windows, which Blocks and Pages then lack.
	Tables []Table
	// PackedSamples replaces ClockSamples in the published form of such a pack.
	PackedSamples map[string]PackedSamples
}

// Pack is an open pack. A local one is a single file,
//
//	blocks, index (gob), index size (8 bytes), SHA-256 of the index
//
// and a published one is an index blob and chunk blobs in the stores.
type Pack struct {
	Index
	File *os.File // nil if the pack is published
	// reader, if set, replaces File for reading blocks.
	reader io.ReaderAt

	pages        []loadedPage // by index in Pages
	tables       tableCache
	maxBlockSize int
}

// TrailerSize is the number of bytes that follow the index in a file.
const TrailerSize = 8 + sha256.Size

func appendPackTrailer(encodedIndex []byte) []byte {
	hash := sha256.Sum256(encodedIndex)
	return append(binary.LittleEndian.AppendUint64(encodedIndex, uint64(len(encodedIndex))), hash[:]...)
}

// OpenReader returns a local pack whose blocks are in reader. It needs no Close.
func OpenReader(index *Index, reader io.ReaderAt) *Pack { return &Pack{Index: *index, reader: reader} }

// IsLocal reports whether ReadLocalBlock reads the blocks.
func (p *Pack) IsLocal() bool { return p.File != nil || p.reader != nil }

// OpenFile opens a pack that Build has written.
func OpenFile(path string) (*Pack, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return Load(file)
}

// Load is OpenFile for an open file, of which it takes ownership.
func Load(file *os.File) (*Pack, error) {
	opened := &Pack{File: file}
	if err := opened.readIndex(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", file.Name(), err), file.Close())
	}
	return opened, nil
}

func (p *Pack) readIndex() error {
	status, err := p.File.Stat()
	if err != nil {
		return err
	}
	var trailer [TrailerSize]byte
	trailerOffset := status.Size() - TrailerSize
	if _, err := p.File.ReadAt(trailer[:], trailerOffset); err != nil {
		return err
	}
	size := binary.LittleEndian.Uint64(trailer[:])
	if size > uint64(trailerOffset) {
		return cache.ErrHashMismatch
	}
	encoded, err := ReadVerified(p.File, trailerOffset-int64(size), int(size), event.Hash(trailer[8:]))
	if err != nil {
		return err
	}
	return gob.NewDecoder(bytes.NewReader(encoded)).Decode(&p.Index)
}

// ReadLocalBlock fills encoded with a block of a local pack.
func (p *Pack) ReadLocalBlock(encoded []byte, block *StoredBlock) error {
	if p.reader != nil {
		return FillVerified(encoded, p.reader, block.Offset, block.Hash)
	}
	return FillVerified(encoded, p.File, block.Offset, block.Hash)
}

// ReadVerified returns size bytes of file, which must have the hash.
func ReadVerified(file io.ReaderAt, offset int64, size int, hash event.Hash) ([]byte, error) {
	content := make([]byte, size)
	return content, FillVerified(content, file, offset, hash)
}

// FillVerified is ReadVerified into content.
func FillVerified(content []byte, file io.ReaderAt, offset int64, hash event.Hash) error {
	if _, err := file.ReadAt(content, offset); err != nil {
		return err
	}
	if sha256.Sum256(content) != hash {
		return cache.ErrHashMismatch
	}
	return nil
}

// Decode returns the events of a block from its bytes. They belong to decoder.
func (b *StoredBlock) Decode(decoder *segment.Decoder, encoded []byte) ([]event.Event, error) {
	decoded, err := decoder.Decode(encoded)
	if err != nil {
		return nil, err
	}
	if len(decoded.Events) != 1 || uint64(len(decoded.Events[0])) != b.NextIndex-b.FirstIndex {
		return nil, fmt.Errorf("the block at event %d does not match the pack index", b.FirstIndex)
	}
	return decoded.Events[0], nil
}
