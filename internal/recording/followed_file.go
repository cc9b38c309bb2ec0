package recording

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"slices"
	"time"

	"reprise/internal/base/snapshot"
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
	"reprise/internal/recording/cache"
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
	// SaveState follows Extend or Finish. It returns nil if the builder has no state from which another can continue.
	SaveState(ctx context.Context) ([]byte, error)
	// RestoreState gives a new builder such a state. The error is growing.ErrChanged if log contradicts it. The builder must not read
	// the stable bytes, which its file lacks.
	RestoreState(ctx context.Context, log event.Log, state []byte) error
	Close()
}

// A steppedBuilder is a FileBuilder that can write much in one call.
type steppedBuilder interface {
	// SetStableHandler sets a function that Extend and Finish call whenever GetStableSize has grown.
	SetStableHandler(handle func(context.Context) error)
	// ExtendUntil is Extend, which makes some progress and then returns soon after deadline. backlog is how much of the
	// run it has left, or 0.
	ExtendUntil(ctx context.Context, log event.Log, deadline time.Time) (backlog time.Duration, err error)
}

// An interruptibleBuilder is a FileBuilder whose Finish does much that is of no use for a later recording.
type interruptibleBuilder interface {
	// FinishWhile is Finish, which returns growing.ErrInterrupted soon after needed has ended. The builder remains usable.
	FinishWhile(ctx, needed context.Context, log event.Log) (size int64, err error)
}

// fileState is a followedFile at one time.
type fileState struct {
	saved chunkList
	// unsaved are the stable bytes after those chunks, and builder is the result of SaveState.
	unsaved, builder []byte
}

// spilledState is a fileState whose field builder is in a file.
type spilledState struct {
	fileState
	file *os.File
	size int
	// failureCount counts the builds from it that have failed.
	failureCount int
}

// maxStateFailureCount is the failureCount at which a state is dropped whatever the error.
const maxStateFailureCount = 3

// followedChunkSize is small because the parts of the file that a reader needs alternate with others.
// Each chunk after the stable bytes is a blob, which takes a request of its own.
const followedChunkSize, tailChunkSize = 64 << 10, 256 << 10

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
	// states are those to which late events can take the builder back, the oldest first. stateCount counts all that have been added.
	states     []spilledState
	stateCount int
	pipeline   filePipeline
	// upload is nil unless chunks have been saved in the background that saved lacks.
	upload *chunkUpload
}

func (f *followedFile) discardBuilder() {
	f.cancelUpload()
	if f.builder != nil {
		f.builder.Close()
	}
	if f.file != nil {
		_ = f.file.Close() // it has no name
	}
	f.builder, f.file, f.saved, f.stableSize = nil, nil, chunkList{}, 0
}

// saveState returns nil if the builder has no state.
func (f *followedFile) saveState(ctx context.Context) (*fileState, error) {
	if f.builder == nil {
		return nil, nil
	}
	content, err := f.builder.SaveState(ctx)
	if f.finishUpload(); content == nil {
		return nil, err
	}
	savedSize := int64(len(f.saved.Chunks)) * followedChunkSize
	state := fileState{
		saved:   chunkList{Chunks: slices.Clone(f.saved.Chunks), Ranges: slices.Clone(f.saved.Ranges)},
		unsaved: make([]byte, f.stableSize-savedSize), builder: content,
	}
	if _, err := f.file.ReadAt(state.unsaved, savedSize); err != nil {
		return nil, err
	}
	return &state, f.addState(state)
}

// addState keeps the latest states, and older ones at growing distances.
func (f *followedFile) addState(state fileState) error {
	const maxStateCount = 4
	file, err := f.follower.catalog.cache.CreateScratchFile()
	if err != nil {
		return err
	}
	size, err := file.Write(state.builder)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	f.stateCount++
	if len(f.states) == maxStateCount {
		f.dropState(max(maxStateCount-2-bits.TrailingZeros(uint(f.stateCount)), 0))
	}
	state.builder = nil
	f.states = append(f.states, spilledState{fileState: state, file: file, size: size})
	return nil
}

func (f *followedFile) dropState(index int) {
	_ = f.states[index].file.Close() // it has no name
	f.states = slices.Delete(f.states, index, index+1)
}

// createBuilder restores the last state, if there is one.
func (f *followedFile) createBuilder(ctx context.Context, opened *Recording) (err error) {
	f.discardBuilder()
	if f.file, err = f.follower.catalog.cache.CreateScratchFile(); err != nil {
		return err
	}
	builder, err := f.NewBuilder(f.file)
	if err != nil {
		return err
	}
	f.builder = builder
	if stepped, isStepped := builder.(steppedBuilder); isStepped {
		stepped.SetStableHandler(f.limitLocalFile)
	}
	if len(f.states) == 0 {
		return nil
	}
	state := f.states[len(f.states)-1]
	content := make([]byte, state.size)
	if _, err := state.file.ReadAt(content, 0); err != nil {
		return err
	}
	savedSize := int64(len(state.saved.Chunks)) * followedChunkSize
	f.saved = chunkList{Chunks: slices.Clone(state.saved.Chunks), Ranges: slices.Clone(state.saved.Ranges)}
	f.stableSize = savedSize + int64(len(state.unsaved))
	if _, err := f.file.WriteAt(state.unsaved, savedSize); err != nil {
		return err
	}
	return builder.RestoreState(ctx, opened, content)
}

// runBuilder calls build. If the recording has changed what the builder had read, it goes back to the last state that is still valid.
func (f *followedFile) runBuilder(ctx context.Context, opened *Recording, mayRebuild bool, build func() error) error {
	if f.builder != nil {
		err := f.checkResult(build())
		if !errors.Is(err, growing.ErrChanged) {
			return err
		}
		f.follower.logger.Info("derived file is built again", "run", f.follower.runName, "file", f.Name, "state_count",
			len(f.states), "reason", err)
	}
	if !mayRebuild {
		return nil
	}
	for ; len(f.states) > 0; f.dropState(len(f.states) - 1) {
		err := f.createBuilder(ctx, opened)
		if err == nil {
			err = f.checkResult(build())
		} else {
			f.discardBuilder()
		}
		if err == nil || errors.Is(err, growing.ErrDeclined) || ctx.Err() != nil {
			return err
		}
		last := &f.states[len(f.states)-1]
		isUnusable := errors.Is(err, growing.ErrChanged) || errors.Is(err, snapshot.ErrOtherSchema) || errors.Is(err, snapshot.ErrMalformed)
		if last.failureCount++; !isUnusable && last.failureCount < maxStateFailureCount { // as when the stores do not answer
			return err
		}
	}
	defer func(startTime time.Time) { f.rebuildTime = startTime.Add(rebuildPauseFactor * time.Since(startTime)) }(time.Now())
	if err := f.createBuilder(ctx, opened); err != nil {
		f.discardBuilder()
		return err
	}
	return f.checkResult(build())
}

func (f *followedFile) checkResult(err error) error {
	if err != nil && !errors.Is(err, growing.ErrDeclined) {
		f.discardBuilder()
	} else if size := f.builder.GetStableSize(); size < f.stableSize {
		f.cancelUpload()
		f.saved, f.stableSize = chunkList{}, size
	} else {
		f.stableSize = size
	}
	if errors.Is(err, cache.ErrHashMismatch) { // the follower's own pack is damaged
		return followerError{err}
	}
	return err
}

// extendFile saves the chunks that have become stable as one window. A steppedBuilder gets one time slice, and backlog
// is what it has left.
func (f *followedFile) extendFile(ctx context.Context, opened *Recording) (backlog time.Duration, err error) {
	err = f.runBuilder(ctx, opened, time.Now().After(f.rebuildTime), func() (err error) {
		stepped, isStepped := f.builder.(steppedBuilder)
		if !isStepped {
			return f.builder.Extend(ctx, opened)
		}
		backlog, err = stepped.ExtendUntil(ctx, opened, time.Now().Add(timeSlice))
		return err
	})
	if errors.Is(err, growing.ErrDeclined) {
		return 0, nil
	}
	if err == nil && !f.isUploading() {
		f.startUpload(ctx)
	}
	if err == nil && backlog == 0 && f.awaitUploadWhileIdle(opened) {
		err = f.saveStableChunks(ctx)
	}
	return backlog, f.wrapError(err)
}

func (f *followedFile) wrapError(err error) error {
	if err != nil {
		return fmt.Errorf("derived file %s: %w", f.Name, err)
	}
	return nil
}

// publishFile saves the chunks that no window has as blobs of the recording. It may return growing.ErrInterrupted once
// needed has ended.
func (f *followedFile) publishFile(ctx, needed context.Context, opened *Recording) error {
	var size int64
	err := f.runBuilder(ctx, opened, true, func() (err error) {
		if interruptible, canInterrupt := f.builder.(interruptibleBuilder); canInterrupt {
			size, err = interruptible.FinishWhile(ctx, needed, opened)
		} else {
			size, err = f.builder.Finish(ctx, opened)
		}
		return err
	})
	if errors.Is(err, growing.ErrInterrupted) {
		return err
	} else if errors.Is(err, growing.ErrDeclined) {
		err = f.publishEarlierFile(ctx, opened, err)
	} else if err == nil {
		err = f.publishContent(ctx, opened, size)
	}
	return f.wrapError(err)
}

func (f *followedFile) publishContent(ctx context.Context, opened *Recording, size int64) error {
	if err := f.saveStableChunks(ctx); err != nil { // as blobs they would be saved again in the next window
		return err
	}
	list := chunkList{Size: size, ChunkSize: tailChunkSize, RangeChunkSize: followedChunkSize,
		Chunks: slices.Clone(f.saved.Chunks), Ranges: f.saved.Ranges}
	return opened.publishChunks(ctx, f.Name, f.file, list)
}

// publishEarlierFile takes a recording that the builder has passed, and gives it to a second one that continues from an earlier state.
// It returns declined if every state has passed it too.
func (f *followedFile) publishEarlierFile(ctx context.Context, opened *Recording, declined error) error {
	earlier := &followedFile{FollowedFile: f.FollowedFile, follower: f.follower}
	defer earlier.discardBuilder()
	for earlier.states = f.states; len(earlier.states) > 0; earlier.states = earlier.states[:len(earlier.states)-1] {
		var size int64
		err := earlier.createBuilder(ctx, opened)
		if err == nil {
			size, err = earlier.builder.Finish(ctx, opened)
			err = earlier.checkResult(err)
		}
		if err == nil {
			return earlier.publishContent(ctx, opened, size)
		} else if !errors.Is(err, growing.ErrDeclined) && !errors.Is(err, growing.ErrChanged) {
			return err
		}
	}
	return declined
}
