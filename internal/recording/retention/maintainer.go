package retention

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/base/retry"
	"reprise/internal/base/stall"
	"reprise/internal/recording"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

const (
	// maintenanceInterval exceeds the time for which a seal waits for a heartbeat, so a run that has
	// not changed between two passes has no live host.
	maintenanceInterval = 5 * time.Second
	// idleFactor is the least ratio of the time between passes to the time for listing all runs,
	// which grows with their number.
	idleFactor     = 10
	runConcurrency = 32
	// takeoverDelay is how long after its time a second store proposes an expiry. The first may have a slow clock or a longer retention.
	takeoverDelay = 30 * time.Second
	// refusalWarningDelay is how long proposals must be refused before that is logged. Stores that agree still differ for a pass or two.
	refusalWarningDelay = time.Minute
)

// Maintainer does the work on runs that nobody asks for: it seals those that have stopped
// growing, checkpoints the scans of those that have not, publishes the packs and derived files
// of large ones that are kept, and removes what has expired or has become garbage.
//
// One runs beside each store, and the stores that are up divide the runs by rendezvous
// hashing. Every task is idempotent and decided from a verified listing, so stores that
// disagree about who is up only repeat or delay work.
type Maintainer struct {
	policy
	catalog   *recording.Catalog
	client    *quorum.Client
	publisher *recording.Publisher
	// runFollower is Options.RunFollower.
	runFollower func(ctx context.Context, runName string) error
	followers   followerTable
	storeName   string
	logger      *slog.Logger
	getTime     func() time.Time
	// probeTimeout bounds the wait for the status of a store, after which the others maintain its runs.
	probeTimeout    time.Duration
	listingDuration time.Duration
	index           atomic.Pointer[index] // of the latest complete pass

	mutex sync.Mutex
	scans map[string]*scanResult
	notes map[string]runNotes
}

// runNotes keep a maintainer from repeating work on a run that it maintains.
type runNotes struct {
	// cleanState is the garbageState at which the run had no garbage.
	cleanState  string
	scanTime    time.Time
	refusalTime time.Time // of the first refusal in a row
}

// Options configure a Maintainer.
type Options struct {
	StoreName string
	Logger    *slog.Logger
	// Deriver, if not nil, computes a file that is published after each pack.
	Deriver *recording.Deriver
	// RunFollower, if not nil, runs a recording.Follower of a large run that is growing, and returns when that has ended.
	RunFollower func(ctx context.Context, runName string) error
	// GetTime replaces the store's clock, for tests.
	GetTime func() time.Time
}

// NewMaintainer returns the maintainer of one store. The catalog's client needs that store's identity.
func NewMaintainer(catalog *recording.Catalog, options Options) *Maintainer {
	if options.GetTime == nil {
		options.GetTime = time.Now
	}
	return &Maintainer{
		policy: policy{catalog.GetOptions().Retention}, catalog: catalog, client: catalog.GetOptions().Client,
		publisher: recording.NewPublisher(catalog, options.Deriver, options.Logger), storeName: options.StoreName, logger: options.Logger,
		getTime: options.GetTime, probeTimeout: time.Second, scans: map[string]*scanResult{}, notes: map[string]runNotes{},
		runFollower: options.RunFollower, followers: followerTable{runs: map[string]*followedRun{}},
	}
}

// RunPasses maintains the runs until ctx ends. Publishing a large run takes many passes, so it
// goes on beside them.
func (m *Maintainer) RunPasses(ctx context.Context) {
	reportFailure := func(err error) {
		if err != nil && ctx.Err() == nil {
			m.logger.Warn("run maintenance failed and will be retried", "error", err)
		}
	}
	var publisher sync.WaitGroup
	defer publisher.Wait()
	m.followers.ctx = ctx
	defer m.followers.running.Wait()
	var isPublishing atomic.Bool
	for retry.SleepFor(ctx, max(maintenanceInterval, idleFactor*m.listingDuration)) == nil {
		// A listing that starts while something is being published may lack its record.
		wasPublishing := isPublishing.Load()
		publications, err := m.runPass(ctx)
		if reportFailure(err); !wasPublishing && len(publications) > 0 {
			isPublishing.Store(true)
			publisher.Go(func() {
				defer isPublishing.Store(false)
				reportFailure(m.publisher.PublishRecordings(ctx, publications, time.Now()))
			})
		}
	}
}

// runPass returns the recordings that should be published. It goes on after the failure of one
// run, and returns the first such failure.
func (m *Maintainer) runPass(ctx context.Context) (publications []recording.Publication, firstErr error) {
	storeNames, previous := m.listAvailableStores(ctx), m.index.Load()
	entries, startTime, isComplete := map[string]*entry{}, m.getTime(), true
	var mutex sync.Mutex
	listingStartTime, listingDuration := time.Now(), time.Duration(0)
	err := m.client.ScanRuns(ctx, recording.ListedPrefixes, func(runs []*quorum.Run, isVerified bool) {
		listingDuration += time.Since(listingStartTime)
		isComplete = isComplete && isVerified
		if runs = slices.DeleteFunc(runs, func(run *quorum.Run) bool { return !run.IsVerified }); len(runs) > 0 {
			_ = parallel.RunWithLimit(ctx, len(runs), runConcurrency, func(ctx context.Context, index int) error {
				run := runs[index]
				next, indexErr := m.updateEntry(ctx, previous, run, startTime)
				added, err := m.maintainRun(ctx, previous, next, run, slices.Index(rankStores(storeNames, run.Name), m.storeName))
				mutex.Lock()
				defer mutex.Unlock()
				entries[run.Name], publications, firstErr = next, append(publications, added...), cmp.Or(firstErr, err, indexErr)
				return nil
			})
		}
		listingStartTime = time.Now()
	})
	if err = cmp.Or(err, ctx.Err()); err == nil && isComplete {
		m.listingDuration = listingDuration
		m.index.Store(m.newIndex(entries, startTime))
		m.forgetRuns(entries)
		m.followers.forgetRuns(entries)
	}
	return publications, cmp.Or(firstErr, err)
}

// forgetRuns drops what no longer applies to entries. A scan goes after an hour, since it also holds ages.
func (m *Maintainer) forgetRuns(entries map[string]*entry) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.notes, func(name string, _ runNotes) bool { return entries[name] == nil })
	maps.DeleteFunc(m.scans, func(name string, scan *scanResult) bool {
		return entries[name] == nil || entries[name].input != scan.input || m.getTime().Sub(scan.time) > time.Hour
	})
}

// listAvailableStores returns the stores that are caught up and accept data. If all are full, they still have to expire runs.
func (m *Maintainer) listAvailableStores(ctx context.Context) []string {
	ctx, cancel := stall.WithTimeout(ctx, m.probeTimeout)
	defer cancel()
	names := m.client.GetStoreNames()
	statuses := make([]quorum.Status, len(names))
	var probes sync.WaitGroup
	for index, name := range names {
		probes.Go(func() { statuses[index], _ = m.client.GetStatus(ctx, name) })
	}
	probes.Wait()
	var writable, caughtUp []string
	for index, status := range statuses {
		if status.IsCaughtUp && !status.IsJoining {
			if caughtUp = append(caughtUp, names[index]); status.IsWritable {
				writable = append(writable, names[index])
			}
		}
	}
	if len(writable) == 0 {
		return caughtUp
	}
	return writable
}

// rankStores returns storeNames in the order in which they are responsible for run.
func rankStores(storeNames []string, run string) []string {
	getScore := func(name string) []byte { return new(sha256.Sum256([]byte(name + "\x00" + run)))[:] }
	return slices.SortedFunc(slices.Values(storeNames), func(a, b string) int { return bytes.Compare(getScore(b), getScore(a)) })
}

// maintainRun does the work of the store with the given rank, by the index of the previous pass.
// It returns the recordings of the run that lack a published pack or derived file.
func (m *Maintainer) maintainRun(ctx context.Context, previous *index, next *entry, run *quorum.Run, rank int) ([]recording.Publication, error) {
	if rank != 0 && (rank != 1 || !m.mayExpire(previous, run, m.getTime().Add(-m.retention-takeoverDelay))) {
		return nil, nil
	}
	m.mutex.Lock()
	notes := m.notes[run.Name]
	m.mutex.Unlock()
	defer func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.notes[run.Name] = notes
	}()
	known := cmp.Or(previous.findEntry(run.Name), &entry{})
	var firstErr error
	if rank == 0 && run.HasExpiryIntent() {
		if firstErr = m.classifyError(&notes, m.client.ResolveIntents(ctx, run)); run.IsPinned {
			return nil, firstErr
		}
	}
	if isExpired, err := m.expireRun(ctx, previous, run, &notes); isExpired || rank != 0 {
		return nil, cmp.Or(firstErr, err)
	} else if err != nil {
		firstErr = err
	}
	err := cmp.Or(firstErr, m.collectGarbage(ctx, previous, run, next.hasStreams || known.objects == next.objects, &notes))
	status := recording.DescribeRun(run)
	isFollowed := m.followRun(run, !status.IsSealed && known.input != next.input)
	if next.hasStreams && !status.IsSealed {
		return nil, cmp.Or(m.catalog.AdvanceRun(ctx, run, known.input == next.input), err)
	}
	if isFollowed {
		return nil, err
	}
	return m.publisher.ListPublications(run, &status), err
}

// expireRun scans a run that keeps changing, as one that cron starts does, only once in each step.
func (m *Maintainer) expireRun(ctx context.Context, previous *index, run *quorum.Run, notes *runNotes) (isExpired bool, err error) {
	now := m.getTime()
	if !m.mayExpire(previous, run, now.Add(-m.retention)) {
		return false, nil
	}
	m.mutex.Lock()
	scan := m.scans[run.Name]
	m.mutex.Unlock()
	if scan == nil || scan.input != recording.HashRun(run) {
		if now.Sub(notes.scanTime).Abs() < m.getStep() {
			return false, nil
		}
		notes.scanTime = now
	}
	objects, err := m.planExpiry(ctx, previous, run)
	if err == nil && len(objects) == 0 {
		return false, nil
	} else if err == nil {
		err = m.client.Expire(ctx, run, objects)
	}
	if err != nil {
		notes.scanTime = time.Time{}
		return false, m.classifyError(notes, err)
	}
	notes.refusalTime = time.Time{}
	m.logger.Info("run expired", "run", run.Name, "streams", len(slices.DeleteFunc(objects, func(listed quorum.Object) bool { return listed.Kind != object.KindStream })), "of", len(run.Streams))
	return true, nil
}

// collectGarbage examines a run whenever its objects or combinations have changed. isSettled gives
// a writer one pass to save the stream for a link that it has saved first.
func (m *Maintainer) collectGarbage(ctx context.Context, previous *index, run *quorum.Run, isSettled bool, notes *runNotes) error {
	state := fmt.Sprint(hashObjects(run))
	for _, combination := range recording.DescribeRun(run).Combinations {
		if known := previous.getCombinationState(run.Name, &combination); known.MayBeRemoved {
			_, inputs := previous.hashInputs(combination.Runs)
			state += fmt.Sprint(known, inputs)
		}
	}
	alias, isAlias := recording.FindAlias(run)
	if isAnyAbsent, inputs := previous.hashInputs(alias.Runs); isAnyAbsent {
		state += fmt.Sprint(isAnyAbsent, inputs)
	}
	if !isSettled || state == notes.cleanState {
		return nil
	}
	if len(run.Records) > 1 { // the listing of all runs lacks the data of deltas
		var err error
		if run, err = m.client.GetRun(ctx, run.Name); err != nil || !run.IsVerified {
			return err
		}
	}
	garbage, err := m.planGarbage(ctx, previous, run)
	if err != nil {
		return err
	}
	if len(garbage) > 0 {
		return m.classifyError(notes, m.client.RemoveGarbage(ctx, run.Name, garbage))
	}
	if remainders, err := m.catalog.SelectRemainders(ctx, run); err != nil {
		return err
	} else if len(remainders) > 0 {
		return m.classifyError(notes, m.client.Expire(ctx, run, remainders))
	}
	if err = m.catalog.SaveDeltas(ctx, run); err == nil && (len(run.Streams) > 0 || isAlias) {
		notes.cleanState = state
	}
	return err
}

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
