package recording

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"reprise/internal/model/event"
)

// A derived file is one that another package computes from a recording, such as the causal
// index. The record that announces it is derived1/RECORDING/NAME/HASH.
const (
	derivedPrefix    = "derived1/"
	derivedChunkSize = 2 << 20
	// readAheadCount is the number of chunks that are fetched ahead of a sequential reader.
	readAheadCount = 16
)

// Deriver tells a Publisher how to compute the derived files of a recording.
type Deriver struct {
	// ListNames returns the names of the files. Each must change with anything but the
	// recording that the file's content depends on.
	ListNames func(runs []string) []string
	// BuildFiles writes the files of those names in the recording's GetCacheDirectory.
	BuildFiles func(ctx context.Context, id event.Hash) error
}

type chunkList struct {
	Size int64
	// Chunks are the hashes of the content, and Blobs those of the zstd frames in which the stores hold it. That halves an index.
	Chunks, Blobs []event.Hash
}

func (l *chunkList) countChunks() int { return int((l.Size + derivedChunkSize - 1) / derivedChunkSize) }

func getDerivedRecordPrefix(id event.Hash, name string) string {
	return derivedPrefix + id.String() + "/" + name + "/"
}

func (r *Recording) publishFile(ctx context.Context, name, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(uploadConcurrency), zstd.WithEncoderCRC(false))
	if err != nil {
		return err
	}
	list := chunkList{Size: status.Size()}
	list.Chunks = make([]event.Hash, list.countChunks())
	list.Blobs, err = r.saveChunks(ctx, list.countChunks(), func(index int) ([]byte, error) {
		offset := int64(index) * derivedChunkSize
		chunk := make([]byte, min(derivedChunkSize, list.Size-offset))
		_, err := file.ReadAt(chunk, offset)
		list.Chunks[index] = sha256.Sum256(chunk)
		return compressor.EncodeAll(chunk, nil), err
	})
	if err != nil {
		return err
	}
	return r.announceValue(ctx, getDerivedRecordPrefix(r.ID, name), &list)
}

// OpenPublishedFile opens a derived file that the stores have published. Its chunks are fetched
// into the cache, and verified, when they are first read. It can be read until ctx ends.
func (r *Recording) OpenPublishedFile(ctx context.Context, name string) (*io.SectionReader, error) {
	file := &publishedFile{ctx: ctx, catalog: r.catalog}
	if err := r.fetchAnnouncedValue(ctx, getDerivedRecordPrefix(r.ID, name), &file.chunkList); err != nil {
		return nil, err
	}
	if file.Size < 0 || file.countChunks() != len(file.Chunks) || len(file.Blobs) != len(file.Chunks) {
		return nil, fmt.Errorf("published file %s has %d chunks for %d bytes", name, len(file.Chunks), file.Size)
	}
	file.states = make([]chunkState, len(file.Chunks))
	return io.NewSectionReader(file, 0, file.Size), nil
}

type publishedFile struct {
	chunkList
	ctx     context.Context
	catalog *Catalog
	states  []chunkState
}

type chunkState struct {
	isRead, isRequested, isVerified atomic.Bool
}

// ReadAt implements io.ReaderAt for a range within the file.
func (f *publishedFile) ReadAt(buffer []byte, offset int64) (size int, err error) {
	for size < len(buffer) {
		index, chunkOffset := int((offset+int64(size))/derivedChunkSize), (offset+int64(size))%derivedChunkSize
		part := buffer[size:min(len(buffer), size+derivedChunkSize-int(chunkOffset))]
		if !f.states[index].isRead.Swap(true) && index > 1 && f.states[index-1].isRead.Load() && f.states[index-2].isRead.Load() {
			f.requestChunks(index + 1)
		}
		if err := f.readChunk(index, part, chunkOffset); err != nil {
			return size, err
		}
		size += len(part)
	}
	return size, nil
}

func (f *publishedFile) requestChunks(first int) {
	for index := first; index < min(first+readAheadCount, len(f.Chunks)); index++ {
		if !f.states[index].isRequested.Swap(true) {
			go func() { _, _ = f.fetchChunk(index) }() // the read that needs the chunk reports a failure
		}
	}
}

var getChunkDecompressor = sync.OnceValue(func() *zstd.Decoder {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(maxDownloadCount), zstd.WithDecoderMaxMemory(2*derivedChunkSize))
	if err != nil {
		panic(err) // the options are constant
	}
	return decoder
})

func (f *publishedFile) fetchChunk(index int) ([]byte, error) {
	chunk, err := f.catalog.fetchContent(f.ctx, f.Chunks[index], func(ctx context.Context) ([]byte, error) {
		content, err := downloadBlob(ctx, f.catalog.client, f.Blobs[index])
		if err != nil {
			return nil, err
		}
		return getChunkDecompressor().DecodeAll(content, nil)
	})
	f.states[index].isVerified.Store(err == nil)
	return chunk, err
}

// readChunk hashes a chunk once, and afterwards reads only the requested part from the cache.
func (f *publishedFile) readChunk(index int, part []byte, offset int64) error {
	if f.states[index].isVerified.Load() {
		if file, err := os.Open(f.catalog.cache.GetBlobPath(f.Chunks[index])); err == nil {
			defer file.Close()
			if _, err := file.ReadAt(part, offset); err == nil {
				return nil
			}
		}
	}
	chunk, err := f.fetchChunk(index)
	if err != nil {
		return err
	}
	if int64(len(chunk)) < offset+int64(len(part)) {
		return fmt.Errorf("chunk %d of a published file has only %d bytes", index, len(chunk))
	}
	copy(part, chunk[offset:])
	return nil
}
