package recording

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
	"reprise/internal/recording/cache"
	"reprise/internal/storage/quorum"
)

// FollowedFile tells a Follower how to compute one derived file.
type FollowedFile struct {
	// Name is as in Deriver.ListNames.
	Name string
	// NewBuilder returns a builder that writes to an empty file.
	NewBuilder func(file *os.File) (FileBuilder, error)
}

// FileBuilder computes a derived file for the successive recordings of a run. After an error other than growing.ErrDeclined it is only closed.
type FileBuilder interface {
	// Extend does the work that later events cannot change.
	Extend(ctx context.Context, log event.Log) error
	// Finish completes the file of log, and returns its size.
	Finish(ctx context.Context, log event.Log) (size int64, err error)
	// GetStableSize returns the number of leading bytes that the files of later recordings will share. If it decreases, they share none.
	GetStableSize() int64
	Close()
}

// followedChunkSize is small because the parts of the file that a reader needs alternate with others.
const followedChunkSize = 256 << 10

// rebuildPauseFactor bounds the time that a follower spends on starting again unasked, to one part in this many.
const rebuildPauseFactor = 5

// followedFile is the state of one derived file in a Follower.
type followedFile struct {
	FollowedFile
	follower *Follower
	file     *os.File
	builder  FileBuilder
	// saved has the leading chunks that are in windows, which lie within stableSize.
	saved      chunkList
	stableSize int64
	// rebuildTime is the time before which extendFile creates no builder.
	rebuildTime time.Time
}

func (f *followedFile) discardBuilder() {
	if f.builder != nil {
		f.builder.Close()
	}
	if f.file != nil {
		_ = f.file.Close() // it has no name
	}
	f.builder, f.file, f.saved, f.stableSize = nil, nil, chunkList{}, 0
}

// runBuilder calls build, and once more with a new builder if the recording has changed what the old one had read.
func (f *followedFile) runBuilder(mayRebuild bool, build func() error) (err error) {
	if f.builder != nil {
		if err = f.checkResult(build()); !errors.Is(err, growing.ErrChanged) {
			return err
		}
		f.follower.logger.Info("derived file is built again", "run", f.follower.runName, "file", f.Name, "reason", err)
	}
	if !mayRebuild {
		return nil
	}
	defer func(startTime time.Time) { f.rebuildTime = startTime.Add(rebuildPauseFactor * time.Since(startTime)) }(time.Now())
	f.discardBuilder()
	if f.file, err = f.follower.catalog.cache.CreateScratchFile(); err == nil {
		f.builder, err = f.NewBuilder(f.file)
	}
	if err != nil {
		f.builder = nil
		return err
	}
	return f.checkResult(build())
}

func (f *followedFile) checkResult(err error) error {
	if err != nil && !errors.Is(err, growing.ErrDeclined) {
		f.discardBuilder()
	} else if size := f.builder.GetStableSize(); size < f.stableSize {
		f.saved, f.stableSize = chunkList{}, size
	} else {
		f.stableSize = size
	}
	if errors.Is(err, cache.ErrHashMismatch) { // the follower's own pack is damaged
		return followerError{err}
	}
	return err
}

// extendFile saves the chunks that have become stable as one window.
func (f *followedFile) extendFile(ctx context.Context, opened *Recording) error {
	err := f.runBuilder(time.Now().After(f.rebuildTime), func() error { return f.builder.Extend(ctx, opened) })
	if errors.Is(err, growing.ErrDeclined) {
		return nil
	}
	const maxChunkCount = maxWindowSize / followedChunkSize
	for err == nil && int64(len(f.saved.Chunks)+1)*followedChunkSize <= f.stableSize {
		err = f.saveChunks(ctx, min(int(f.stableSize/followedChunkSize)-len(f.saved.Chunks), maxChunkCount))
	}
	return f.wrapError(err)
}

func (f *followedFile) wrapError(err error) error {
	if err != nil {
		return fmt.Errorf("derived file %s: %w", f.Name, err)
	}
	return nil
}

func (f *followedFile) saveChunks(ctx context.Context, chunkCount int) error {
	frames, hashes := make([][]byte, chunkCount), make([]event.Hash, chunkCount)
	err := parallel.RunWithLimit(ctx, chunkCount, uploadConcurrency, func(_ context.Context, index int) (err error) {
		frames[index], hashes[index], err = compressChunk(f.file, f.stableSize, followedChunkSize, len(f.saved.Chunks)+index)
		return err
	})
	if err != nil {
		return err
	}
	name, err := f.follower.saveWindow(ctx, quorum.NewBytesContent(slices.Concat(frames...)))
	if err != nil {
		return err
	}
	offset := int64(0)
	for _, frame := range frames {
		f.saved.Ranges, offset = append(f.saved.Ranges, windowRange{name, offset, len(frame)}), offset+int64(len(frame))
	}
	f.saved.Chunks = append(f.saved.Chunks, hashes...)
	return nil
}

// publishFile saves the chunks that no window has as blobs of the recording.
func (f *followedFile) publishFile(ctx context.Context, opened *Recording) error {
	var size int64
	err := f.runBuilder(true, func() (err error) {
		size, err = f.builder.Finish(ctx, opened)
		return err
	})
	if err == nil {
		err = opened.publishChunks(ctx, f.Name, f.file, chunkList{Size: size, ChunkSize: followedChunkSize, Chunks: slices.Clone(f.saved.Chunks), Ranges: f.saved.Ranges})
	}
	return f.wrapError(err)
}
