package recording

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"reprise/internal/model/event"
	"reprise/internal/recording/cache"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// A derived file is one that another package computes from a recording, such as the causal
// index. The record that announces it is derived1/RECORDING/NAME/HASH.
const (
	derivedPrefix    = "derived1/"
	derivedChunkSize = 2 << 20
	// fileAheadSize bytes are fetched ahead of a sequential reader.
	fileAheadSize = 32 << 20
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
	Size, ChunkSize int64
	// Chunks are the hashes of the content, and Blobs those of the zstd frames in which the stores hold it. That halves an index.
	Chunks, Blobs []event.Hash
	// Ranges locate the frames of the first chunks in windows. Blobs has those of the others.
	Ranges []windowRange
	// RangeChunkSize, unless it is 0, replaces ChunkSize for the chunks that have a range. Many ranges take one request.
	RangeChunkSize int64
}

// findChunk returns the index of the chunk that has the byte at offset, and the offset and the full size of that chunk.
func (l *chunkList) findChunk(offset int64) (index int, start, size int64) {
	rangeChunkSize := cmp.Or(l.RangeChunkSize, l.ChunkSize)
	blobOffset := offset - int64(len(l.Ranges))*rangeChunkSize
	if blobOffset < 0 {
		return int(offset / rangeChunkSize), offset - offset%rangeChunkSize, rangeChunkSize
	}
	return len(l.Ranges) + int(blobOffset/l.ChunkSize), offset - blobOffset%l.ChunkSize, l.ChunkSize
}

// findChunks returns the chunks [first, end) that overlap size bytes from offset on.
func (l *chunkList) findChunks(offset, size int64) (first, end int) {
	if offset+size <= max(offset, 0) {
		return 0, 0
	}
	first, _, _ = l.findChunk(max(offset, 0))
	last, _, _ := l.findChunk(offset + size - 1)
	return first, last + 1
}

func (l *chunkList) countChunks() int {
	_, end := l.findChunks(0, l.Size)
	return end
}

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
	return r.publishChunks(ctx, name, file, chunkList{Size: status.Size(), ChunkSize: derivedChunkSize})
}

var getChunkCompressor = sync.OnceValue(func() *zstd.Encoder {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(uploadConcurrency), zstd.WithEncoderCRC(false))
	if err != nil {
		panic(err) // the options are constant
	}
	return encoder
})

// compressChunk returns the frame of size bytes of file, and the hash of those bytes.
func compressChunk(file *os.File, offset, size int64) (frame []byte, hash event.Hash, err error) {
	chunk := make([]byte, size)
	_, err = file.ReadAt(chunk, offset)
	return getChunkCompressor().EncodeAll(chunk, nil), sha256.Sum256(chunk), err
}

// publishChunks saves the chunks of file that list lacks, and announces the list.
func (r *Recording) publishChunks(ctx context.Context, name string, file *os.File, list chunkList) (err error) {
	savedCount := len(list.Chunks)
	list.Chunks = append(list.Chunks, make([]event.Hash, list.countChunks()-savedCount)...)
	list.Blobs, err = r.saveChunks(ctx, len(list.Chunks)-savedCount, func(index int) (frame []byte, err error) {
		offset := int64(savedCount)*list.RangeChunkSize + int64(index)*list.ChunkSize
		frame, list.Chunks[savedCount+index], err = compressChunk(file, offset, min(list.ChunkSize, list.Size-offset))
		return frame, err
	})
	if err != nil {
		return err
	}
	return r.announceValue(ctx, getDerivedRecordPrefix(r.ID, name), &list)
}

// OpenPublishedFile opens a derived file that the stores have published. Its chunks are fetched
// into the cache, and verified, when they are first read. It can be read until ctx ends. The error for a
// chunk that is missing or damaged matches os.ErrNotExist.
func (r *Recording) OpenPublishedFile(ctx context.Context, name string) (*io.SectionReader, error) {
	file := &publishedFile{ctx: ctx, downloads: r.downloads}
	if err := r.fetchAnnouncedValue(ctx, getDerivedRecordPrefix(r.ID, name), &file.chunkList); err != nil {
		return nil, err
	}
	if file.RangeChunkSize < 0 || file.RangeChunkSize > derivedChunkSize ||
		file.Size < 0 || file.ChunkSize <= 0 || file.ChunkSize > derivedChunkSize ||
		file.countChunks() != len(file.Chunks) || len(file.Ranges)+len(file.Blobs) != len(file.Chunks) ||
		slices.ContainsFunc(file.Ranges, func(frame windowRange) bool {
			return frame.Window == "" || frame.Offset < 0 || frame.Size < 0 || frame.Size > 2*derivedChunkSize
		}) {
		return nil, fmt.Errorf("published file %s has %d chunks for %d bytes", name, len(file.Chunks), file.Size)
	}
	file.states = make([]chunkState, len(file.Chunks))
	return io.NewSectionReader(file, 0, file.Size), nil
}

type publishedFile struct {
	chunkList
	ctx       context.Context
	downloads *downloader
	states    []chunkState
	isAdvised atomic.Bool
}

type chunkState struct {
	isRead, isRequested, isVerified atomic.Bool
}

// ReadAt implements io.ReaderAt for a range within the file.
func (f *publishedFile) ReadAt(buffer []byte, offset int64) (size int, err error) {
	if first, end := f.findChunks(offset, int64(len(buffer))); end-first > 1 {
		f.requestChunks(first, end)
	}
	for size < len(buffer) {
		index, chunkStart, chunkSize := f.findChunk(offset + int64(size))
		chunkOffset := offset + int64(size) - chunkStart
		part := buffer[size:min(len(buffer), size+int(chunkSize-chunkOffset))]
		if !f.states[index].isRead.Swap(true) && !f.isAdvised.Load() && index > 1 && f.states[index-1].isRead.Load() && f.states[index-2].isRead.Load() {
			f.requestChunks(f.findChunks(chunkStart+chunkSize, fileAheadSize))
		}
		if err := f.readChunk(index, part, chunkOffset); err != nil {
			return size, err
		}
		size += len(part)
	}
	return size, nil
}

// Prefetch starts to fetch a range that will be read soon. From then on nothing else is fetched ahead.
func (f *publishedFile) Prefetch(offset, size int64) {
	f.isAdvised.Store(true)
	f.requestChunks(f.findChunks(offset, size))
}

func (f *publishedFile) requestChunks(first, end int) {
	var contents []storedContent
	for index := first; index < min(end, len(f.Chunks)); index++ {
		if !f.states[index].isRequested.Swap(true) {
			contents = append(contents, f.locateChunk(index))
		}
	}
	f.downloads.prefetchContents(priorityLater, contents)
}

var getChunkDecompressor = sync.OnceValue(func() *zstd.Decoder {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*derivedChunkSize))
	if err != nil {
		panic(err) // the options are constant
	}
	return decoder
})

func (f *publishedFile) locateChunk(index int) storedContent {
	if index < len(f.Ranges) {
		return storedContent{hash: f.Chunks[index], window: f.Ranges[index], isCompressed: true}
	}
	return storedContent{hash: f.Chunks[index], blob: f.Blobs[index-len(f.Ranges)], isCompressed: true}
}

func (f *publishedFile) fetchChunk(index int) ([]byte, error) {
	chunk, err := f.downloads.fetchContent(f.ctx, f.locateChunk(index))
	isDamaged := errors.Is(err, cache.ErrHashMismatch) || errors.Is(err, storerpc.CodeDamaged) || errors.Is(err, object.ErrCorrupt)
	if isDamaged || errors.Is(err, quorum.ErrNotFound) || errors.Is(err, io.EOF) {
		err = fmt.Errorf("chunk %d of a published file is lost (%w): %s", index, os.ErrNotExist, err.Error())
	}
	f.states[index].isVerified.Store(err == nil)
	return chunk, err
}

// readChunk hashes a chunk once, and afterwards reads only the requested part from the cache.
func (f *publishedFile) readChunk(index int, part []byte, offset int64) error {
	if f.states[index].isVerified.Load() {
		if file, err := os.Open(f.downloads.cache.GetBlobPath(f.Chunks[index])); err == nil {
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
