package recording

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"reprise/internal/base/retry"
	"reprise/internal/model/event"
	"reprise/internal/recording/pack"
	"reprise/internal/storage/quorum"
)

const (
	// windowInterval is how often a follower extends the pack and the derived files. It bounds the work that is left when a reader asks.
	windowInterval = 10 * time.Second
	// timeSlice is how long a derived file that is behind may hold up its requests and the saving of its state.
	timeSlice = windowInterval
	// followerPollInterval is how often a follower lists the run for requests.
	followerPollInterval = 100 * time.Millisecond
	// FollowerIdleTimeout is how long a run or one of its streams must not grow before a follower takes it for ended.
	FollowerIdleTimeout = 30 * time.Second
)

// Follower extends the pack and the derived files of one run while that is being saved, so that only
// its last seconds remain to be done when a recording of it is opened. All its state is derived: readers build
// what it does not publish, and another follower continues from the last state that it has saved.
type Follower struct {
	catalog *Catalog
	runName string
	// name starts the names of the follower's windows. FollowRun replaces it before it saves one.
	name             string
	savedWindowCount atomic.Int64
	// streamTag identifies the first stream that it has packed. Its windows are garbage once the run lacks that.
	streamTag string
	logger    *slog.Logger
	sealer    *sealer
	// sealTime is that of the follower's last seal. lastSealed is its manifest until that is published.
	sealTime   time.Time
	lastSealed *sealedManifest
	// lastRun is the latest snapshot, which shows the groups of the streams.
	lastRun atomic.Pointer[quorum.Run]
	// growthTimes has the time at which each stream last grew, and lengths its length then.
	growthTimes map[string]time.Time
	lengths     map[string]uint64

	maxWindowSize, maxLocalSize int64
	minDividedSize              uint64

	// packMutex protects the following four fields.
	packMutex sync.Mutex
	pack      *pack.Growing
	uploads   []*windowUpload
	// hasUploadFailed says that one has failed during the current extension.
	hasUploadFailed bool
	// extensionSize is about the most by which a recent extension has enlarged the pack.
	extensionSize int64
	// packFile lacks the blocks before localStart, which are read through windowCache. releaseMutex protects both.
	releaseMutex sync.RWMutex
	packFile     *os.File
	localStart   atomic.Int64
	windowCache  *windowCache
	// packWindows is changed under packMutex and mutex.
	packWindows packWindows
	// isInherited has the windows of earlier followers that this one uses. It next saves its state
	// after stateTime, once the pack has statePackSize.
	isInherited   map[string]bool
	stateTime     time.Time
	statePackSize int64
	files         []*followedFile
	upload        *stateUpload
	sweep         windowSweep

	// probeDisk returns once the disk of the follower's files has completed or failed a write.
	probeDisk func()

	pipelines sync.WaitGroup
	// wakeup tells FollowRun that a pipeline has done a step, or that further requests wait.
	wakeup chan struct{}

	mutex sync.Mutex
	// fileErr has the errors of the pipelines that have not been logged.
	fileErr error
	// finishTime is when the last request was finished.
	finishTime time.Time
	// isStarted has the pending requests that the pipelines are working on.
	isStarted map[followerRequest]bool
	// requests has the recordings that are to be published. The value is nil once that has been tried.
	requests map[followerRequest]*Summary
	// optional has the recordings that no reader is known to wait for.
	optional map[Hash]*optionalPublication
	// interruptIdleWork, if not nil, is called for each new request of the derived files.
	interruptIdleWork func()
}

// NewFollower returns the follower of a run. The catalog's client needs a store's identity. The caller closes the result.
func NewFollower(catalog *Catalog, runName string, files []FollowedFile, logger *slog.Logger) (*Follower, error) {
	packFile, err := catalog.cache.CreateScratchFile()
	if err != nil {
		return nil, err
	}
	follower := &Follower{
		catalog: catalog, runName: runName, name: newFollowerName(&quorum.Run{}, ""), logger: logger, sealer: catalog.newSealer(1),
		growthTimes: map[string]time.Time{}, lengths: map[string]uint64{},
		maxWindowSize: maxWindowSize, maxLocalSize: maxLocalSize, windowCache: catalog.newWindowCache(runName),
		packFile: packFile, pack: pack.NewGrowing(packFile, catalog.repackCoreCount), requests: map[followerRequest]*Summary{},
		sweep: windowSweep{delay: supersededDelay, isOwnRemoved: map[string]bool{}}, minDividedSize: minDividedSize,
		wakeup: make(chan struct{}, 1), isStarted: map[followerRequest]bool{}, optional: map[Hash]*optionalPublication{},
	}
	follower.lastRun.Store(&quorum.Run{Name: runName})
	follower.probeDisk = func() {
		if probe, err := catalog.cache.CreateScratchFile(); err == nil {
			_, _ = probe.Write([]byte{0}) // the work reports the errors of its own writes
			_, _ = probe.Sync(), probe.Close()
		}
	}
	for _, file := range files {
		follower.files = append(follower.files, &followedFile{FollowedFile: file, follower: follower})
	}
	return follower, nil
}

// Close removes the follower's local files.
func (f *Follower) Close() error {
	f.stopWork()
	for _, file := range f.files {
		file.discardBuilder()
		for len(file.states) > 0 {
			file.dropState(0)
		}
	}
	f.windowCache.close()
	return f.packFile.Close()
}

// followerError is a failure after which a follower cannot go on.
type followerError struct{ error }

func (e followerError) Unwrap() error { return e.error }

// followerListing is a verified snapshot and the state just before it was requested. It may be old when it is used, as after a pause.
type followerListing struct {
	run              *quorum.Run
	time             time.Time
	savedWindowCount int64
}

// FollowRun works until the run has not grown for FollowerIdleTimeout, or until another follower has taken over.
func (f *Follower) FollowRun(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var polling sync.WaitGroup
	defer polling.Wait()
	defer cancel()
	defer f.stopWork()
	listings := make(chan followerListing, 1)
	polling.Go(func() { f.pollRun(ctx, listings) })
	progress := runProgress{growthTime: time.Now()}
	for isFirst := true; ; {
		var err error
		select {
		case listing := <-listings:
			if isFirst && f.savedWindowCount.Load() == 0 {
				f.name = newFollowerName(listing.run, "")
				f.inheritState(ctx, listing.run)
			}
			if isFirst = false; f.isSuperseded(listing) {
				f.logger.Info("the follower ends, since another has taken over or its windows were removed", "run", f.runName)
				f.stopWork()
				return f.removeOwnWindows(ctx)
			}
			if err = f.handleListing(ctx, listing, &progress); progress.hasEnded {
				return err
			}
		case <-f.wakeup:
			err = f.serveRequests(ctx)
		case <-ctx.Done():
			return ctx.Err()
		}
		err = errors.Join(err, f.takeFileError())
		if _, isFatal := errors.AsType[followerError](err); isFatal {
			return err
		} else if err != nil && ctx.Err() == nil {
			f.logger.Warn("following a run failed and will be retried", "run", f.runName, "error", err)
		}
	}
}

// runProgress is what FollowRun remembers of earlier listings. An input is a result of HashRun.
type runProgress struct {
	input, examinedInput, extendedInput Hash
	growthTime, extensionTime, endTime  time.Time
	// checkTime is when sealFailure is next due.
	checkTime time.Time
	hasEnded  bool
}

func (f *Follower) handleListing(ctx context.Context, listing followerListing, progress *runProgress) error {
	// After a request the listing is outdated, so the follower does not end with it.
	run, input := listing.run, HashRun(listing.run)
	f.mutex.Lock()
	isUnchanged, isRequested := input == progress.input, f.finishTime.After(listing.time)
	f.mutex.Unlock()
	isRequested = isRequested || len(f.listPending()) > 0
	err := f.serveRequests(ctx)
	if !isUnchanged || isRequested {
		progress.input, progress.growthTime = input, time.Now()
	}
	if err == nil && time.Since(progress.growthTime) < windowInterval {
		err = f.sealFailure(ctx, listing, progress)
	}
	switch isIdle := listing.time.Sub(progress.growthTime) > FollowerIdleTimeout || len(run.Streams) == 0; {
	case err != nil:
	case isUnchanged && input != progress.examinedInput:
		progress.examinedInput, err = input, f.sealIfEnded(ctx, run)
	case isIdle && (progress.endTime.Before(progress.growthTime) && len(run.Streams) > 0 || f.isWorking()):
		f.stopWork()
		progress.endTime = time.Now()
	case listing.time.Before(progress.endTime): // it may lack windows of the canceled work
	case isIdle:
		progress.hasEnded = true
		return f.removeUnusedWindows(ctx, run, ListWindows(run))
	case input != progress.extendedInput && time.Since(progress.extensionTime) >= windowInterval:
		progress.extendedInput, progress.extensionTime = input, time.Now()
		if err = f.extendRun(ctx, run, listing.time); err == nil {
			f.logger.Info("run packed", "run", f.runName, "duration", time.Since(progress.extensionTime))
			err = f.maintainState(ctx, run)
		}
	}
	return err
}

// ReadLiveHeapSize returns the bytes that the last garbage collection has marked.
func ReadLiveHeapSize() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// pollRun keeps the latest verified listing in listings, and shows the readers that wait that the follower is alive.
// It shows nothing while the disk hangs, since the work is then blocked too.
func (f *Follower) pollRun(ctx context.Context, listings chan followerListing) {
	progressTimes := map[string]time.Time{}
	var isProbing atomic.Bool
	var probes sync.WaitGroup
	defer probes.Wait()
	var latest followerListing
	for err := error(nil); err == nil; err = retry.SleepFor(ctx, followerPollInterval) {
		if latest.run != nil && time.Since(latest.time) < getListingInterval(latest.run) { // only a request is urgent
			if names, err := f.catalog.client.ListRecordNames(ctx, f.runName); err == nil && slices.Equal(names, latest.run.ListRecordNames()) {
				continue
			}
		}
		requestTime, savedWindowCount := time.Now(), f.savedWindowCount.Load()
		run, err := f.catalog.client.GetRun(ctx, f.runName)
		if err != nil || !run.IsVerified {
			continue
		}
		f.lastRun.Store(run)
		pending := f.noteRequests(run)
		select {
		case <-listings:
		default:
		}
		latest = followerListing{run, requestTime, savedWindowCount}
		listings <- latest
		// The probe runs beside the work, so that its sync delays no request.
		isProbeDue := false
		for _, request := range pending {
			if name := request.getRecordName(); !isProbing.Load() && time.Since(progressTimes[name]) >= progressInterval {
				progressTimes[name], isProbeDue = time.Now(), true
				// Without it a reader builds for itself.
				_ = f.catalog.client.PutRecord(ctx, f.runName, fmt.Sprintf("%s/%d", name, time.Now().UnixNano()), nil)
			}
		}
		if isProbeDue {
			isProbing.Store(true)
			probes.Go(func() {
				f.probeDisk()
				isProbing.Store(false)
			})
		}
	}
}

// sealIfEnded seals a run whose processes have all ended, sooner than the next pass of maintenance would.
func (f *Follower) sealIfEnded(ctx context.Context, run *quorum.Run) error {
	if err := f.scanRun(ctx, run); err != nil || f.sealer.hasOpenScript() {
		return err
	}
	if manifest := f.sealer.buildManifest(isAlwaysLive); manifest.countGaps(event.GapStillRunning) == 0 && len(run.Streams) > 0 {
		_, err := f.sealer.saveManifest(ctx, manifest)
		return err
	}
	return nil
}

func (f *Follower) scanRun(ctx context.Context, run *quorum.Run) error {
	for name := range f.lengths {
		if !hasStream(run, name) {
			return followerError{fmt.Errorf("stream %q has been removed", name)}
		}
	}
	f.lastRun.Store(run)
	if f.sealer.repairErr != nil { // the next repair covers only what run lists
		f.sealer.scanners[0].dropLongerScans(run)
		f.sealer.repairErr = nil
	}
	if err := f.sealer.scanRuns(ctx, []*quorum.Run{run}); err != nil {
		return err
	}
	return f.sealer.repairErr // segments that only one store has may yet be lost
}

// extendRun packs the new segments, and has the pipelines do all that later events cannot change.
func (f *Follower) extendRun(ctx context.Context, run *quorum.Run, now time.Time) error {
	if err := f.scanRun(ctx, run); err != nil {
		return err
	}
	for _, stream := range run.Streams {
		if stream.Length > f.lengths[stream.Name] {
			f.lengths[stream.Name], f.growthTimes[stream.Name] = stream.Length, now
		}
	}
	isLive := func(stream *Stream) bool { return now.Sub(f.growthTimes[stream.Name]) < FollowerIdleTimeout }
	manifest, err := normalizeManifest(f.sealer.buildManifest(isLive))
	if err != nil {
		return err
	}
	opened, err := f.extendPack(ctx, manifest)
	if err != nil {
		return err
	}
	f.startExtension(ctx, &extensionTarget{opened, now})
	return f.saveTables(ctx)
}

// normalizeManifest is sealManifest for a manifest that is never saved, and whose ID and encoding nothing reads.
// It encodes the processes only if that would change a text.
func normalizeManifest(manifest *Manifest) (*sealedManifest, error) {
	isInvalid := func(text string) bool { return !utf8.ValidString(text) }
	if forEachProcess(len(manifest.Processes), func(index int) error {
		process := &manifest.Processes[index]
		if isInvalid(process.Name) || slices.ContainsFunc(process.Argv, isInvalid) ||
			slices.ContainsFunc(process.Gaps, func(gap GapEntry) bool { return isInvalid(gap.Detail) }) {
			return os.ErrInvalid
		}
		return nil
	}) != nil {
		return sealManifest(manifest)
	}
	header := *manifest
	header.Processes = nil
	sealed, err := sealManifest(&header)
	if err == nil {
		sealed.Processes = manifest.Processes
	}
	return sealed, err
}

// extendPack returns the recording of manifest, which reads the follower's pack and needs no Close.
func (f *Follower) extendPack(ctx context.Context, manifest *sealedManifest) (*Recording, error) {
	f.packMutex.Lock()
	defer f.packMutex.Unlock()
	if f.streamTag == "" && len(manifest.Streams) > 0 {
		f.streamTag = getStreamTag(manifest.Streams[0].Name)
	}
	f.releaseSavedBlocks()
	f.hasUploadFailed = false
	f.pack.Reader, f.pack.OnBlock = followerPack{ctx, f}, func() error { return f.limitLocalPack(ctx) }
	f.pack.RunTask = f.selectTaskRunner(ctx, manifest.Manifest)
	startSize := f.pack.GetSize()
	index, err := f.pack.Extend(ctx, manifest.describePack(quorumSource{f.catalog, manifest.Manifest}))
	if err != nil {
		return nil, followerError{err}
	}
	f.extensionSize = max(f.pack.GetSize()-startSize, f.extensionSize-f.extensionSize/8)
	opened := f.catalog.newReadOnlyRecording(manifest)
	opened.pack.Store(f.pack.Open(index))
	return opened, nil
}

// openRequested is extendPack for a recording that has been saved.
func (f *Follower) openRequested(ctx context.Context, id Hash) (_ *Recording, err error) {
	manifest := f.lastSealed
	if f.lastSealed = nil; manifest == nil || Hash(manifest.id) != id {
		manifest, err = f.catalog.fetchManifest(ctx, event.Hash(id))
	}
	if err != nil {
		return nil, err
	}
	f.adoptLostTails(manifest.Manifest)
	return f.extendPack(ctx, manifest)
}

// openAgain is openRequested for a pipeline, which must not use the sealer's state.
func (f *Follower) openAgain(ctx context.Context, id Hash) (*Recording, error) {
	manifest, err := f.catalog.fetchManifest(ctx, event.Hash(id))
	if err != nil {
		return nil, err
	}
	return f.extendPack(ctx, manifest)
}

func (f *Follower) publishPack(ctx context.Context, opened *Recording) error {
	if err := f.savePackWindows(ctx); err != nil {
		return err
	}
	windows := f.getPackWindows()
	return opened.announcePack(ctx, windows.describePack(&opened.pack.Load().Index))
}

// adoptLostTails makes the follower agree with a reader, which gives up on a silent host sooner. Otherwise
// the processes that the derived files have ended would run again.
func (f *Follower) adoptLostTails(manifest *Manifest) {
	for _, process := range manifest.Processes {
		if !slices.ContainsFunc(process.Gaps, func(gap GapEntry) bool { return gap.Kind == event.GapLostTail }) {
			continue
		}
		for _, span := range process.Spans {
			if stream := &manifest.Streams[span.Stream]; stream.SegmentCount >= f.lengths[stream.Name] {
				f.lengths[stream.Name], f.growthTimes[stream.Name] = stream.SegmentCount, time.Time{}
			}
		}
	}
}
