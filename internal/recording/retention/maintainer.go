package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"reprise/internal/base/retry"
	"reprise/internal/recording"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/tempspace"
)

const (
	// maintenanceInterval exceeds the time for which a seal waits for a heartbeat, so a run that has
	// not changed between two passes has no live host.
	maintenanceInterval = 5 * time.Second
	runConcurrency      = 32
	// takeoverDelay is how long after its time a second store proposes an expiry. The first may have a slow clock or a longer retention.
	takeoverDelay = 30 * time.Second
	// refusalWarningDelay is how long proposals must be refused before that is logged. Stores that agree still differ for a pass or two.
	refusalWarningDelay = time.Minute
	// maxEarlySealCount bounds the looks that scan a growing run to see whether it has ended.
	maxEarlySealCount = 2
	// lossDelay is how long each pass looks for the tombstones of a run's absent streams, before only the slow scan does.
	lossDelay = time.Minute
	// uploadTimeout is how long a link waits for its stream. The upload of its blobs lies between them, and starts over if they are removed.
	uploadTimeout = 12 * time.Hour
)

// Maintainer does the work on runs that nobody asks for: it seals those that have stopped
// growing, checkpoints the scans of those that have not, publishes the packs and derived files
// of large ones that are kept, and removes what has expired or has become garbage.
//
// One runs beside each store. The groups, and then the stores of each that are up, divide the runs by rendezvous
// hashing. Every task is idempotent and decided from a verified listing, so stores that
// disagree about who is up only repeat or delay work.
type Maintainer struct {
	policy
	catalog   *recording.Catalog
	client    *quorum.Client
	publisher *recording.Publisher
	// runFollower is Options.RunFollower.
	runFollower func(ctx context.Context, runName string, task *tempspace.Task) error
	// observeRun is Options.ObserveRun.
	observeRun      func(ctx context.Context, run *quorum.Run, isResponsible bool) bool
	late            lateObserver
	holdClock       holdClock
	temporaryBudget *tempspace.Budget
	derivedTasks    taskSet
	releases        releaseLog
	early           earlyExpiry
	followers       followerTable
	lostRuns        lostRunSet
	storeName       string
	logger          *slog.Logger
	getTime         func() time.Time
	// probeTimeout bounds the wait for the status of a store, after which the others maintain its runs.
	probeTimeout    time.Duration
	feedGraceTime   time.Duration
	minIndexedCount int
	index           atomic.Pointer[index]
	// holdSemaphore keeps concurrent expiries from saving the same holds.
	holdSemaphore *semaphore.Weighted
	// isSpaceLow says that minLowSpaceCount stores had no spare space at the start of the latest pass.
	isSpaceLow       atomic.Bool
	minLowSpaceCount int

	mutex     sync.Mutex
	scans     map[string]*scanResult
	scanTimes map[string]time.Time // of the last step
	notes     map[string]runNotes  // of the runs in the queue
}

// runNotes keep a maintainer from repeating work on a run that it maintains.
type runNotes struct {
	// cleanState is the garbageState at which the run had no garbage.
	cleanState  string
	refusalTime time.Time // of the first refusal in a row
	orphanTime  time.Time // of the first look at which it had no streams and no garbage
	// earlySealCount counts the calls of recording.Catalog.SealIfEnded, and checkedRecording is the latest result.
	earlySealCount   int
	checkedRecording recording.Hash
}

// Options configure a Maintainer.
type Options struct {
	StoreName string
	Logger    *slog.Logger
	// Deriver, if not nil, computes a file that is published after each pack.
	Deriver *recording.Deriver
	// RunFollower, if not nil, runs a recording.Follower of a large run that is growing, and returns when that has ended.
	RunFollower func(ctx context.Context, runName string, task *tempspace.Task) error
	// ObserveRun, if not nil, sees each run that a pass looks at, and again in each pass until it returns true.
	// isResponsible is true on one store, or on two while passes are late. It sees the groups of failures on all stores.
	ObserveRun func(ctx context.Context, run *quorum.Run, isResponsible bool) (isFinished bool)
	// FetchHoldTime, if not nil, returns the time before which each failure has the holds of its causal set, or zero.
	FetchHoldTime func(ctx context.Context) time.Time
	// TemporaryBudget, if not nil, limits the files of the followers and of the catalog's cache.
	TemporaryBudget *tempspace.Budget
	// Disk, if not nil, holds the index of the runs, which otherwise stays in memory.
	Disk disk.Disk
	// MinIndexedCount replaces defaultMinIndexedCount, for tests.
	MinIndexedCount int
	// GetTime replaces the store's clock, for tests.
	GetTime func() time.Time
}

// NewMaintainer returns the maintainer of one store. The catalog's client needs that store's identity.
func NewMaintainer(catalog *recording.Catalog, options Options) *Maintainer {
	if options.GetTime == nil {
		options.GetTime = time.Now
	}
	m := &Maintainer{
		policy:  policy{catalog.GetOptions().Retention, catalog.GetOptions().MinRetention},
		catalog: catalog, client: catalog.GetOptions().Client,
		publisher: recording.NewPublisher(catalog, options.Deriver, options.Logger), storeName: options.StoreName, logger: options.Logger,
		getTime: options.GetTime, probeTimeout: time.Second, feedGraceTime: feedGraceTime, scans: map[string]*scanResult{}, notes: map[string]runNotes{},
		runFollower: options.RunFollower, followers: followerTable{runs: map[string]*followedRun{}}, holdSemaphore: semaphore.NewWeighted(1),
		scanTimes: map[string]time.Time{}, minIndexedCount: cmp.Or(options.MinIndexedCount, defaultMinIndexedCount), minLowSpaceCount: 2,
		temporaryBudget: options.TemporaryBudget, observeRun: options.ObserveRun,
		holdClock: holdClock{fetchTime: options.FetchHoldTime},
	}
	m.index.Store(openIndex(options.Disk, m.policy))
	return m
}

// RunPasses maintains the runs until ctx ends. Publishing a large run takes many passes, so it
// goes on beside them.
func (m *Maintainer) RunPasses(ctx context.Context) {
	reportFailure := func(err error) {
		if err != nil && ctx.Err() == nil {
			m.logger.Warn("run maintenance failed and will be retried", "error", err)
		}
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	m.followers.ctx = ctx
	defer m.followers.running.Wait()
	defer func() { reportFailure(m.index.Load().saveIfDue(m.minIndexedCount, true)) }()
	tasks.Go(func() {
		for retry.SleepFor(ctx, time.Second) == nil {
			m.index.Load().mergeTables(ctx)
		}
	})
	if m.observeRun != nil {
		tasks.Go(func() { m.runLateObserver(ctx) })
	}
	var isPublishing atomic.Bool
	for retry.SleepFor(ctx, maintenanceInterval) == nil {
		// A listing that starts while something is being published may lack its record.
		wasPublishing := isPublishing.Load()
		publications, err := m.runPass(ctx)
		if reportFailure(err); !wasPublishing && len(publications) > 0 {
			isPublishing.Store(true)
			tasks.Go(func() {
				defer isPublishing.Store(false)
				reportFailure(m.publishRecordings(ctx, publications))
			})
		}
	}
}

// forgetScans drops a scan after an hour, since it says which hosts were live, and at once if its run is gone or has changed.
func (m *Maintainer) forgetScans() {
	current := m.index.Load()
	m.mutex.Lock()
	scans := maps.Clone(m.scans)
	maps.DeleteFunc(m.scanTimes, func(_ string, scanTime time.Time) bool { return m.getTime().Sub(scanTime).Abs() > m.getStep() })
	m.mutex.Unlock()
	for name, scan := range scans {
		if known := current.findEntry(name); known == nil || known.Input != scan.input || m.getTime().Sub(scan.time) > time.Hour {
			m.mutex.Lock()
			delete(m.scans, name)
			m.mutex.Unlock()
		}
	}
}

// runLook is a run in one pass.
type runLook struct {
	run *quorum.Run
	// known is its entry before the pass, which is empty for a new run, and next the one for this listing.
	known, next *entry
	notes       *runNotes
	rank        int // of this store
	// isObserved is the result of Options.ObserveRun.
	isObserved bool
}

// maintainRun does the work of the store with the look's rank. It returns the recordings of the run that lack a published pack
// or derived file, and whether no store has anything else left to do but an expiry. Each store watches for that, since any may have to take over.
func (m *Maintainer) maintainRun(ctx context.Context, current *index, look runLook) (_ []recording.Publication, isFinished bool, _ error) {
	run := look.run
	var firstErr error
	if look.rank == 0 && run.HasExpiryIntent() {
		if firstErr = m.classifyError(look.notes, m.client.ResolveIntents(ctx, run)); run.IsPinned {
			return nil, false, firstErr
		}
	}
	firstErr = cmp.Or(firstErr, m.client.CopyPastTombstones(ctx, run, m.storeName))
	isExpired, isPending, expiryErr := m.expireRun(ctx, current, look)
	if firstErr = cmp.Or(firstErr, expiryErr); isExpired {
		return nil, false, firstErr
	}
	firstErr = cmp.Or(firstErr, m.saveDueHolds(ctx, current, look))
	status := recording.DescribeRun(run)
	isUnsealed := look.next.HasStreams && !status.IsSealed
	if isUnsealed && look.rank != 0 {
		return nil, false, firstErr
	}
	var isClean bool
	var garbageErr error
	if isFirstLook := !look.known.HasStreams; !isUnsealed || !isFirstLook || recording.IsJoinable(run.Name, 1) {
		isClean, garbageErr = m.collectGarbage(ctx, current, look)
	}
	isGrowing := isUnsealed && look.known.HasStreams && look.known.Input != look.next.Input
	isFollowed := look.rank == 0 && m.followRun(run, isGrowing, !isUnsealed && m.publisher.PrefersFollower(run, &status))
	if firstErr = cmp.Or(firstErr, garbageErr); isUnsealed {
		return nil, false, cmp.Or(m.advanceRun(ctx, look, isFollowed), firstErr)
	}
	if isFollowed {
		return nil, false, firstErr
	}
	publications := slices.DeleteFunc(m.publisher.ListPublications(run, &status), func(next recording.Publication) bool {
		return !m.canStartTask(getPublicationTaskName(&next)) // the slow scan returns to it
	})
	return publications, isClean && !isPending && !run.HasExpiryIntent(), firstErr
}

// advanceRun seals a run that no other script can join as soon as it has ended, and any other once it is unchanged.
func (m *Maintainer) advanceRun(ctx context.Context, look runLook, isFollowed bool) (err error) {
	if look.notes.earlySealCount < maxEarlySealCount && !recording.IsJoinable(look.run.Name, 1) && isSmallRun(look.run) {
		var isSealed bool
		look.notes.earlySealCount++
		if isSealed, look.notes.checkedRecording, err = m.catalog.SealIfEnded(ctx, look.run); isSealed || err != nil {
			return err
		}
	}
	if isFollowed {
		return m.catalog.AdvanceFollowedRun(ctx, look.run, look.known.Input == look.next.Input)
	}
	return m.catalog.AdvanceRun(ctx, look.run, look.known.Input == look.next.Input)
}

// checkCode is recording.Catalog.CheckCode, unless the seal in the previous look has made the same check.
func (m *Maintainer) checkCode(ctx context.Context, look runLook, run *quorum.Run) (isCurrent bool, _ error) {
	checked, status := look.notes.checkedRecording, recording.DescribeRun(run)
	if status.IsSealed {
		look.notes.checkedRecording = recording.Hash{}
	}
	if status.IsSealed && status.Recording == checked {
		return true, nil
	}
	return m.catalog.CheckCode(ctx, run)
}

// expireRun sets isPending if this store has proposed an expiry in vain. It scans a run that keeps changing, as one that cron starts does, only once in each step.
func (m *Maintainer) expireRun(ctx context.Context, current *index, look runLook) (isExpired, isPending bool, err error) {
	run, notes, now := look.run, look.notes, m.getTime()
	deadline := now.Add(-m.getExpiryAge(run) - time.Duration(look.rank)*takeoverDelay)
	deadline = getEarlier(deadline, m.computeDeadline(current, look.next, run))
	if look.rank != 0 && look.rank != 1 || !m.isDue(current, look.next, deadline) {
		return false, false, nil
	}
	var mayExpire bool
	if !current.relations.runDeferrableTask(func() { mayExpire = m.mayExpire(current, look.next, run) }) || !mayExpire {
		return false, false, nil
	} else if m.awaitsObserver(ctx, look) {
		return false, true, nil
	}
	m.mutex.Lock()
	scan, scanTime := m.scans[run.Name], m.scanTimes[run.Name]
	if scan == nil || scan.input != recording.HashRun(run) {
		if now.Sub(scanTime).Abs() < m.getScanInterval() {
			m.mutex.Unlock()
			return false, false, nil
		}
		m.scanTimes[run.Name] = now
	}
	m.mutex.Unlock()
	objects, err := m.planExpiry(ctx, current, run)
	if err == nil && len(objects) == 0 {
		return false, false, nil
	}
	if err == nil {
		err = m.saveRelatedHolds(ctx, current, look.next)
	}
	if err == nil {
		err = m.client.Expire(ctx, run, objects)
	}
	streamCount := len(slices.DeleteFunc(objects, func(listed quorum.Object) bool { return listed.Kind != object.KindStream }))
	if err != nil || streamCount == len(run.Streams) {
		m.mutex.Lock()
		delete(m.scanTimes, run.Name)
		m.mutex.Unlock()
	}
	if err != nil {
		m.early.refusedCount.Add(1)
		return false, true, m.classifyError(notes, err)
	}
	m.early.expiredCount.Add(1)
	notes.refusalTime = time.Time{}
	m.logger.Info("run expired", "run", run.Name, "streams", streamCount, "of", len(run.Streams))
	return true, false, nil
}

// awaitsObserver reports whether Options.ObserveRun may still mark a sealed run as failed. A store that takes over an
// expiry takes that over too. Once space is low nothing waits, since the observer needs some.
func (m *Maintainer) awaitsObserver(ctx context.Context, look runLook) bool {
	if m.observeRun == nil || m.isSpaceLow.Load() || !recording.DescribeRun(look.run).IsSealed {
		return false
	} else if look.rank == 0 {
		return !look.isObserved
	}
	return !m.observeRun(ctx, look.run, true)
}

// collectGarbage examines a run whenever its objects or combinations have changed, and reports whether it has none. Only the store
// of rank 0 removes any. A writer gets one pass to save the stream for a link that it has saved first.
func (m *Maintainer) collectGarbage(ctx context.Context, current *index, look runLook) (isClean bool, err error) {
	run, notes, state := look.run, look.notes, fmt.Sprint(look.next.Objects, !look.next.RestoreDeadline.IsZero() && !m.awaitsRestore(look.next))
	for _, combination := range recording.DescribeRun(run).Combinations {
		if known := current.getCombinationState(run.Name, &combination); known.MayBeRemoved {
			_, inputs := current.hashInputs(current.listMembers(&combination))
			state += fmt.Sprint(known, inputs)
		}
	}
	alias, isAlias := recording.FindAlias(run)
	if isAnyAbsent, inputs := current.hashInputs(alias.Runs); isAnyAbsent {
		state += fmt.Sprint(isAnyAbsent, inputs)
	}
	if !look.next.HasStreams && look.known.Objects != look.next.Objects || state == notes.cleanState {
		return state == notes.cleanState, nil
	}
	if slices.ContainsFunc(run.Records, lacksData) && len(run.Records) > 1 { // a listing of many runs omits deltas
		if run, err = m.client.GetRun(ctx, run.Name); err != nil || !run.IsVerified {
			return false, err
		}
	}
	if isUploading, err := m.catalog.MayBeUploading(ctx, run); isUploading || err != nil {
		if notes.orphanTime = cmp.Or(notes.orphanTime, m.getTime()); err != nil || m.getTime().Sub(notes.orphanTime) < uploadTimeout {
			return false, err
		}
	}
	garbage, remainders, isPending, err := m.planCollection(ctx, current, look.next, run)
	if err == nil && len(garbage)+len(remainders) == 0 {
		remainders, err = m.planRevivedExpiry(ctx, look.next, run)
	}
	switch {
	case err != nil || look.rank != 0 && len(garbage)+len(remainders) > 0:
		return false, err
	case len(garbage) > 0 && (isAlias || len(look.next.Status.Combinations) > 0):
		return false, m.classifyError(notes, m.client.RemoveSharedGarbage(ctx, run.Name, garbage))
	case len(garbage) > 0:
		return false, m.classifyError(notes, m.client.RemoveGarbage(ctx, run.Name, garbage))
	case len(remainders) > 0:
		return false, m.classifyError(notes, m.client.Expire(ctx, run, remainders))
	case look.rank == 0:
		isCurrent, codeErr := m.checkCode(ctx, look, run)
		isPending = isPending || !isCurrent
		err = cmp.Or(codeErr, m.saveStreamMarkers(ctx, look.next, run), m.catalog.SaveDeltas(ctx, run))
	}
	var isLost bool
	if err == nil && len(run.Streams) == 0 && !isAlias {
		if notes.orphanTime = cmp.Or(notes.orphanTime, m.getTime()); m.getTime().Sub(notes.orphanTime) > lossDelay {
			isLost, err = m.catalog.HasLostStreams(ctx, run)
			if isLost && look.rank == 0 { // no listing shows it
				m.lostRuns.addName(run.Name)
				m.logger.Warn("no group has the events of a run; its code is kept until a restore or 'reprise rm --force'", "run", run.Name)
			}
		}
	}
	if isClean = err == nil && !isPending && (len(run.Streams) > 0 || isAlias || isLost || m.awaitsRestore(look.next)); isClean {
		notes.cleanState = state
	}
	return isClean, err
}

func lacksData(record quorum.Object) bool { return int64(len(record.Data)) != record.GetContentSize() }

// classifyError returns nil for the failure of a removal that is no fault: a pin, new data, or a brief disagreement.
func (m *Maintainer) classifyError(notes *runNotes, err error) error {
	switch now := time.Now(); {
	case errors.Is(err, quorum.ErrPinned) || errors.Is(err, quorum.ErrRunChanged):
	case !errors.Is(err, quorum.ErrNotApproved):
		return err
	case notes.refusalTime.IsZero():
		notes.refusalTime = now
	case now.Sub(notes.refusalTime) > refusalWarningDelay:
		return fmt.Errorf("this store's clock or store.retention may be wrong; 'reprise doctor' compares them: %w", err)
	}
	return nil
}
