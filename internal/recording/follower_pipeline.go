package recording

// Each derived file of a Follower has a pipeline: a goroutine that takes the recordings which the follower has packed.
// The pack therefore waits for no file, and no file for another. A pipeline first publishes what has been requested,
// oldest first since a builder cannot go back. Otherwise it extends its file to the latest recording.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"reprise/internal/model/growing"
	"reprise/internal/model/task"
)

// filePipeline is the work that waits for one followedFile. Follower.mutex protects it.
type filePipeline struct {
	// cancel is nil unless the goroutine is running. Only that uses the other fields of the followedFile.
	cancel       context.CancelFunc
	publications []*filePublication
	calls        []func()
	target       *extensionTarget
	// backlog is the result of the last extendFile.
	backlog time.Duration
	// extendedTime is when the stores had what the last extension has reached. isLogged says that its lag is logged.
	extendedTime time.Time
	isLogged     bool
}

// extensionTarget is the recording of a listing.
type extensionTarget struct {
	opened      *Recording
	listingTime time.Time
}

// publication is a recording whose pack and files are being published. Follower.mutex protects its counts and err.
type publication struct {
	id           Hash
	segmentCount uint64
	startTime    time.Time
	// finish gets the first error once every part has ended.
	finish                         func(context.Context, error) error
	remainingCount, publishedCount int
	err                            error
	// isSkipped says that a file is missing, since a later recording has superseded this one.
	isSkipped bool
}

type filePublication struct {
	*publication
	// opened is nil while others precede it, so that the waiting ones take no memory.
	opened *Recording
	// interrupt is nil until the pipeline works on it.
	interrupt context.CancelFunc
}

// startPipelineLocked follows the addition of work.
func (f *followedFile) startPipelineLocked(ctx context.Context) {
	if f.pipeline.cancel != nil {
		return
	}
	ctx, f.pipeline.cancel = context.WithCancel(context.WithoutCancel(ctx)) // it may go on with the work of other callers
	f.follower.pipelines.Go(func() {
		for step := f.takeStep(ctx); step != nil; step = f.takeStep(ctx) {
			if err := step(ctx); err != nil && ctx.Err() == nil {
				f.follower.addFileError(err)
			}
			f.follower.wakeUp()
		}
	})
}

// takeStep returns nil if the goroutine is to end.
func (f *followedFile) takeStep(ctx context.Context) func(context.Context) error {
	f.follower.mutex.Lock()
	defer f.follower.mutex.Unlock()
	switch pipeline := &f.pipeline; {
	case ctx.Err() != nil:
	case len(pipeline.publications) > 0:
		next := pipeline.publications[0]
		return func(ctx context.Context) error { return f.advancePublication(ctx, next) }
	case len(pipeline.calls) > 0:
		call := pipeline.calls[0]
		pipeline.calls = pipeline.calls[1:]
		return func(context.Context) error { call(); return nil }
	case pipeline.target != nil:
		target := pipeline.target
		return func(ctx context.Context) error { return f.advanceExtension(ctx, target) }
	}
	f.pipeline.cancel()
	f.pipeline.cancel, f.pipeline.publications, f.pipeline.calls, f.pipeline.target = nil, nil, nil, nil
	return nil
}

// awaitUploadWhileIdle reports whether the upload has ended. It returns sooner once the builder has a publication to
// complete, or another recording than extended to take.
func (f *followedFile) awaitUploadWhileIdle(extended *Recording) bool {
	for ticks := time.Tick(followerPollInterval); ; {
		f.follower.mutex.Lock()
		hasWork := len(f.pipeline.publications) > 0 || f.pipeline.target != nil && f.pipeline.target.opened != extended
		f.follower.mutex.Unlock()
		if hasWork {
			return false
		}
		select {
		case <-f.upload.isDone:
			return true
		case <-ticks:
		}
	}
}

// advanceExtension gives the file one time slice.
func (f *followedFile) advanceExtension(ctx context.Context, target *extensionTarget) error {
	backlog, err := f.extendFile(ctx, target.opened)
	f.follower.mutex.Lock()
	defer f.follower.mutex.Unlock()
	if f.pipeline.backlog = backlog; f.pipeline.target == target && (backlog == 0 || err != nil) {
		f.pipeline.target = nil
	}
	if err == nil {
		f.pipeline.extendedTime, f.pipeline.isLogged = target.listingTime.Add(-backlog), false
		f.follower.logLagLocked(ctx)
	}
	return err
}

// logLagLocked logs the lag of the slowest file, once each has been extended again.
func (f *Follower) logLagLocked(ctx context.Context) {
	if slices.ContainsFunc(f.files, func(file *followedFile) bool {
		return file.pipeline.isLogged || file.pipeline.extendedTime.IsZero()
	}) {
		return
	}
	slowest := slices.MinFunc(f.files, func(first, second *followedFile) int {
		return first.pipeline.extendedTime.Compare(second.pipeline.extendedTime)
	})
	for _, file := range f.files {
		file.pipeline.isLogged = true
	}
	f.logger.Info("run indexed", "run", f.runName, "lag", time.Since(slowest.pipeline.extendedTime), "file", slowest.Name,
		"pack_size", f.packWindows.size, "live_heap_size", ReadLiveHeapSize(), "tasks", task.GetRunner(ctx))
}

// advancePublication gives a file that is behind one time slice, so that an older request can still precede this one.
func (f *followedFile) advancePublication(ctx context.Context, next *filePublication) (err error) {
	needed, interrupt := context.WithCancel(ctx)
	defer interrupt()
	if f.skipIfSuperseded(next, interrupt) {
		return f.follower.endPart(ctx, next.publication, nil)
	}
	if next.opened == nil {
		next.opened, err = f.follower.openAgain(ctx, next.id)
	}
	var backlog time.Duration
	if err == nil && f.pipeline.backlog > 0 { // only this goroutine changes it
		backlog, err = f.extendFile(ctx, next.opened)
	}
	isPublished := false
	if err == nil && backlog == 0 {
		err = f.publishFile(ctx, needed, next.opened)
		if errors.Is(err, growing.ErrInterrupted) { // the next step skips it, unless a reader has asked meanwhile
			return nil
		} else if isPublished = err == nil; errors.Is(err, growing.ErrDeclined) {
			f.follower.logger.Info("a file is left to the reader", "run", f.follower.runName, "reason", err)
			err = nil
		}
	}
	hasEnded := err != nil || backlog == 0
	f.follower.mutex.Lock()
	if f.pipeline.backlog = backlog; hasEnded {
		f.pipeline.publications = slices.DeleteFunc(f.pipeline.publications, func(other *filePublication) bool {
			return other == next
		})
	}
	if isPublished {
		if next.publishedCount++; next.publishedCount == len(f.follower.files) {
			f.follower.logPublication("index published", next.publication)
		}
	}
	f.follower.mutex.Unlock()
	if !hasEnded {
		f.follower.logger.Info("a requested file is behind", "run", f.follower.runName, "file", f.Name, "backlog", backlog)
		return nil
	}
	return f.follower.endPart(ctx, next.publication, err)
}

func (f *Follower) logPublication(message string, published *publication) {
	f.logger.Info(message, "run", f.runName, "recording", published.id.String(),
		"duration", time.Since(published.startTime))
}

// endPart follows the publication of the pack or of a file.
func (f *Follower) endPart(ctx context.Context, published *publication, err error) error {
	f.mutex.Lock()
	published.remainingCount, published.err = published.remainingCount-1, cmp.Or(published.err, err)
	isLast := published.remainingCount == 0
	f.mutex.Unlock()
	if isLast {
		return published.finish(ctx, published.err)
	} else if _, isFatal := errors.AsType[followerError](err); isFatal {
		return err
	}
	return nil
}

// startPublication publishes the pack of a recording, and leaves each of files to its pipeline.
func (f *Follower) startPublication(ctx context.Context, started *publication, files []*followedFile) error {
	started.startTime, started.remainingCount = time.Now(), 1+len(files)
	opened, err := f.openRequested(ctx, started.id)
	if err != nil {
		return started.finish(ctx, err)
	}
	f.mutex.Lock()
	for _, file := range files {
		added, waiting := &filePublication{publication: started}, file.pipeline.publications
		if len(waiting) == 0 {
			added.opened = opened
		}
		file.pipeline.publications = append(waiting, added)
		slices.SortStableFunc(file.pipeline.publications, func(first, second *filePublication) int {
			return cmp.Compare(first.segmentCount, second.segmentCount)
		})
		if first := file.pipeline.publications[0]; first.interrupt != nil && file.isSupersededLocked(first) {
			first.interrupt()
		}
		file.startPipelineLocked(ctx)
	}
	f.mutex.Unlock()
	if err = f.publishPack(ctx, opened); err == nil {
		f.logPublication("pack published", started)
	}
	return f.endPart(ctx, started, err)
}

// startExtension replaces the target of each pipeline.
func (f *Follower) startExtension(ctx context.Context, target *extensionTarget) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, file := range f.files {
		file.pipeline.target = target
		file.startPipelineLocked(ctx)
	}
}

// callInPipeline runs call between two steps of the pipeline. If ctx ends first, it may run later or never.
func (f *followedFile) callInPipeline(ctx context.Context, call func()) error {
	isDone := make(chan struct{})
	f.follower.mutex.Lock()
	f.pipeline.calls = append(f.pipeline.calls, func() {
		if ctx.Err() == nil {
			call()
		}
		close(isDone)
	})
	f.startPipelineLocked(ctx)
	f.follower.mutex.Unlock()
	select {
	case <-isDone:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (f *Follower) addFileError(err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.fileErr = errors.Join(f.fileErr, err)
}

// takeFileError returns the errors of the pipelines since the last call.
func (f *Follower) takeFileError() (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	err, f.fileErr = f.fileErr, nil
	return err
}

func (f *Follower) wakeUp() {
	select {
	case f.wakeup <- struct{}{}:
	default:
	}
}

// isWorking reports whether anything may be saving a window in the background.
func (f *Follower) isWorking() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.upload != nil ||
		slices.ContainsFunc(f.files, func(file *followedFile) bool { return file.pipeline.cancel != nil })
}

// stopWork returns once no further window can be saved.
func (f *Follower) stopWork() {
	f.cancelStateUpload()
	f.mutex.Lock()
	for _, file := range f.files {
		if file.pipeline.cancel != nil {
			file.pipeline.cancel()
		}
	}
	f.mutex.Unlock()
	f.pipelines.Wait()
	f.mutex.Lock()
	clear(f.isStarted)
	f.mutex.Unlock()
	f.packMutex.Lock()
	defer f.packMutex.Unlock()
	_ = f.finishUploads(0) // the next extension repeats them
}
