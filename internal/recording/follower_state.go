package recording

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/base/snapshot"
	"reprise/internal/model/event"
	"reprise/internal/recording/cache"
	"reprise/internal/recording/pack"
	"reprise/internal/storage/quorum"
)

// A follower saves its state now and then, so that its successor need not read the run from its start. The state is compressed and
// divided into windows whose names have stateChunkTag. One with stateListTag lists those, and is saved last.
// It refers to the windows of the pack and the files, which the successor inherits.

const (
	stateChunkTag, stateListTag = "state-chunk-", "state-list-"
	// A follower saves its state after minStateInterval, unless that would take more than one part in statePauseFactor of its time,
	// or the pack has grown by less than the size of the last state.
	minStateInterval, statePauseFactor = 20 * time.Second, 15
	// While a file is behind, each state after the first comes lateStateDelay later, since encoding it stops that file.
	lateStateDelay = 5 * time.Minute
)

// followerState is the saved part of a Follower.
type followerState struct {
	streamTag string
	// pack is the snapshot of a pack.Growing.
	pack    []byte
	windows packWindows
	// files has no element for a file whose builder has no state.
	files map[string]*fileState
}

// stateList locates the chunks of a state.
type stateList struct {
	Chunks []windowRange
	Hash   event.Hash
}

func isStateWindow(window quorum.Object) bool {
	return strings.Contains(window.Name, "-"+stateChunkTag) || strings.Contains(window.Name, "-"+stateListTag)
}

// listWindows returns those to which the state refers.
func (s *followerState) listWindows() map[string]bool {
	isListed := map[string]bool{}
	for _, name := range s.windows.names {
		isListed[name] = true
	}
	for _, table := range s.windows.tables.saved {
		isListed[table.Window] = true
	}
	for _, file := range s.files {
		for _, frame := range file.saved.Ranges {
			isListed[frame.Window] = true
		}
	}
	return isListed
}

// stateUpload is a state that is being encoded and saved while the follower goes on.
type stateUpload struct {
	cancel context.CancelFunc
	// The other fields are set once isDone is closed. state has no sizes after an interruption.
	isDone  chan struct{}
	endTime time.Time
	state   encodedState
	err     error
}

// encodedState is a followerState, and what the follower needs to know of it.
type encodedState struct {
	content []byte
	// nextPackSize is the size of the pack and of content. duration is the longest for which a pipeline has paused.
	packSize, nextPackSize int64
	duration               time.Duration
	// usedWindows has those of the files, and of the states to which they can go back. It is nil if one has no builder.
	usedWindows map[string]bool
}

// runWhileIdle calls work unless a request is pending. A new request interrupts it, which is no error.
func (f *Follower) runWhileIdle(ctx context.Context, work func(context.Context) error) error {
	idleContext, cancel := context.WithCancel(ctx)
	defer cancel()
	f.mutex.Lock()
	f.interruptIdleWork = cancel
	f.mutex.Unlock()
	if len(f.listPending()) > 0 {
		return nil
	}
	if err := work(idleContext); idleContext.Err() == nil {
		return err
	}
	return ctx.Err()
}

// maintainState follows a successful extendRun. It completes the last upload of a state, or starts the next if that
// is due.
func (f *Follower) maintainState(ctx context.Context, run *quorum.Run) error {
	if f.upload != nil {
		select {
		case <-f.upload.isDone:
			if err := f.finishStateUpload(ctx, run); err != nil {
				return err
			}
		default:
			return nil
		}
	}
	f.mutex.Lock()
	dueTime, packSize := f.stateTime, f.packWindows.size
	if slices.ContainsFunc(f.files, func(file *followedFile) bool { return file.pipeline.backlog > 0 }) {
		dueTime = dueTime.Add(lateStateDelay)
	}
	f.mutex.Unlock()
	if time.Now().Before(dueTime) || packSize < f.statePackSize {
		return nil
	}
	f.startStateUpload(ctx, run)
	return nil
}

// startStateUpload sets f.upload. A request interrupts the encoding.
func (f *Follower) startStateUpload(ctx context.Context, run *quorum.Run) {
	ctx, cancel := context.WithCancel(ctx)
	upload := &stateUpload{cancel: cancel, isDone: make(chan struct{})}
	f.upload = upload
	go func() {
		defer close(upload.isDone)
		defer cancel()
		upload.err = f.runWhileIdle(ctx, func(ctx context.Context) (err error) {
			upload.state, err = f.encodeState(ctx)
			return err
		})
		if content := upload.state.content; content != nil && upload.err == nil {
			upload.state.content, upload.err = nil, f.uploadState(ctx, run, content, upload.state.packSize)
		}
		upload.endTime = time.Now()
	}()
}

// finishStateUpload waits for f.upload, and then removes the windows to which no state refers any longer.
func (f *Follower) finishStateUpload(ctx context.Context, run *quorum.Run) error {
	upload := f.upload
	<-upload.isDone
	f.stateTime = upload.endTime.Add(max(minStateInterval, statePauseFactor*upload.state.duration))
	if f.upload = nil; upload.err != nil || upload.state.nextPackSize == 0 {
		return upload.err
	}
	f.statePackSize, f.sweep.fileWindows = upload.state.nextPackSize, upload.state.usedWindows
	return f.runWhileIdle(ctx, func(ctx context.Context) error { return f.removeSupersededWindows(ctx, run) })
}

// cancelStateUpload returns once no further window of a state can be saved.
func (f *Follower) cancelStateUpload() {
	if f.upload != nil {
		f.upload.cancel()
		<-f.upload.isDone
		f.upload = nil
	}
}

// encodeState takes the state of each file when its pipeline has finished a step, and then that of the pack.
func (f *Follower) encodeState(ctx context.Context) (encoded encodedState, _ error) {
	state, usedWindows := followerState{files: map[string]*fileState{}}, map[string]bool{}
	for _, file := range f.files {
		var added *fileState
		var windows []string
		var hasBuilder bool
		var duration time.Duration
		if err := file.callInPipeline(ctx, func() {
			startTime := time.Now()
			var err error
			if added, err = file.saveState(ctx); err != nil && ctx.Err() == nil {
				f.logger.Warn("the state of a derived file was not saved", "run", f.runName, "error", file.wrapError(err))
			}
			windows, hasBuilder, duration = file.listUsedWindows(), file.builder != nil, time.Since(startTime)
		}); err != nil {
			return encoded, err
		}
		if encoded.duration = max(encoded.duration, duration); added != nil {
			state.files[file.Name] = added
		}
		if !hasBuilder {
			usedWindows = nil
		}
		for index := 0; index < len(windows) && usedWindows != nil; index++ {
			usedWindows[windows[index]] = true
		}
	}
	startTime := time.Now()
	err := f.encodePack(ctx, &state)
	if encoded.duration = max(encoded.duration, time.Since(startTime)); err != nil {
		return encoded, err
	}
	content, err := new(snapshot.Codec).EncodeWithSchema(ctx, &state, 0)
	if err == nil {
		encoded.content, encoded.usedWindows = content, usedWindows
		encoded.packSize, encoded.nextPackSize = state.windows.size, state.windows.size+int64(len(content))
		f.logger.Info("state encoded", "run", f.runName, "size", len(content), "duration", encoded.duration)
	}
	return encoded, err
}

func (f *Follower) encodePack(ctx context.Context, state *followerState) error {
	f.packMutex.Lock()
	defer f.packMutex.Unlock()
	err := f.savePackWindowsLocked(ctx)
	if state.streamTag, state.windows = f.streamTag, f.packWindows; err == nil {
		state.pack, err = new(snapshot.Codec).EncodeWithSchema(ctx, f.pack, 0)
	}
	return err
}

// uploadState saves a result of encodeState, and then removes the states that run has. It may run beside other calls.
func (f *Follower) uploadState(ctx context.Context, run *quorum.Run, content []byte, packSize int64) error {
	startTime, list := time.Now(), stateList{Hash: sha256.Sum256(content)}
	for chunk := range slices.Chunk(content, maxWindowSize) {
		name, err := f.saveWindow(ctx, stateChunkTag, quorum.NewBytesContent(chunk))
		if err != nil {
			return err
		}
		list.Chunks = append(list.Chunks, windowRange{Window: name, Size: len(chunk)})
	}
	encoded, err := encodeGob(&list)
	if err != nil {
		return err
	}
	listTag := fmt.Sprintf("%s%020d-", stateListTag, packSize)
	if _, err := f.saveWindow(ctx, listTag, quorum.NewBytesContent(encoded)); err != nil {
		return err
	}
	f.logger.Info("state saved", "run", f.runName, "size", len(content), "duration", time.Since(startTime))
	return f.catalog.client.RemoveObjects(ctx, slices.DeleteFunc(ListWindows(run), func(window quorum.Object) bool {
		return !isStateWindow(window)
	}))
}

// inheritState continues from the latest usable state of run, if it has one.
func (f *Follower) inheritState(ctx context.Context, run *quorum.Run) {
	lists := slices.DeleteFunc(ListWindows(run), func(window quorum.Object) bool {
		return !strings.Contains(window.Name, "-"+stateListTag)
	})
	slices.SortFunc(lists, func(first, second quorum.Object) int {
		return cmp.Compare(path.Base(second.Name), path.Base(first.Name))
	})
	for _, list := range lists {
		inherited := pack.NewGrowing(f.packFile, f.catalog.repackCoreCount)
		state, err := f.fetchState(ctx, run, list, inherited)
		if err != nil {
			f.logger.Info("the state of an earlier follower is not usable", "run", f.runName, "reason", err)
			continue
		}
		f.name = newFollowerName(run, getLineage(getFollowerName(list)))
		f.streamTag, f.pack, f.isInherited = state.streamTag, inherited, state.listWindows()
		f.inheritWindows(state.windows)
		for _, file := range f.files {
			if saved := state.files[file.Name]; saved != nil {
				_ = file.addState(*saved) // without it the file is built from the start
			}
		}
		f.logger.Info("the follower continues from the state of an earlier one", "run", f.runName, "pack_size", state.windows.size)
		return
	}
}

// fetchState decodes the pack into inherited.
func (f *Follower) fetchState(
	ctx context.Context, run *quorum.Run, listWindow quorum.Object, inherited *pack.Growing,
) (*followerState, error) {
	encoded := make([]byte, min(listWindow.Size, maxWindowSize))
	size, err := f.catalog.client.ReadDerived(ctx, f.runName, listWindow.Name, encoded, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	var list stateList
	if err := decodeGob(encoded[:size], &list); err != nil {
		return nil, err
	}
	chunks, err := parallel.MapSlice(ctx, list.Chunks, func(ctx context.Context, chunk windowRange) ([]byte, error) {
		chunk.Size = min(max(chunk.Size, 0), maxWindowSize)
		return readWindow(ctx, f.catalog.client, f.runName, chunk)
	})
	content := slices.Concat(chunks...)
	if err != nil || sha256.Sum256(content) != list.Hash {
		return nil, cmp.Or(err, cache.ErrHashMismatch)
	}
	state := &followerState{}
	if err := new(snapshot.Codec).DecodeWithSchema(content, state, 0); err != nil {
		return nil, err
	} else if err := new(snapshot.Codec).DecodeWithSchema(state.pack, inherited, 0); err != nil {
		return nil, err
	}
	if !hasWindows(run, state.listWindows()) ||
		slices.ContainsFunc(inherited.ListStreams(), func(name string) bool { return !hasStream(run, name) }) {
		return nil, errors.New("a window or a stream to which it refers has been removed")
	}
	return state, nil
}

func hasWindows(run *quorum.Run, isExpected map[string]bool) bool {
	return len(slices.DeleteFunc(ListWindows(run), func(window quorum.Object) bool { return !isExpected[window.Name] })) == len(isExpected)
}
