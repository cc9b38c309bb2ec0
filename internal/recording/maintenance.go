package recording

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/base/stall"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

const (
	// maintenanceInterval exceeds timeouts.silence, so a run that has not changed between
	// two passes has no live host.
	maintenanceInterval = 5 * time.Second
	// idleFactor is the least ratio of the time between passes to the time for listing all runs,
	// which grows with their number.
	idleFactor = 10
)

// Maintainer does the work on runs that nobody asks for: it seals those that have stopped
// growing, checkpoints the scans of those that have not, publishes the packs and derived files
// of large ones that are kept, and removes those that have expired.
//
// One runs beside each store, and the stores that are up divide the runs by rendezvous
// hashing. Every task is idempotent and decided from a verified listing, so stores that
// disagree about who is up only repeat or delay work.
type Maintainer struct {
	// Deriver, if set before RunPasses, computes a file that is published after each pack.
	Deriver *Deriver

	catalog   *Catalog
	storeName string
	logger    *slog.Logger
	// previousInputs has the hashSnapshot of each run at the previous pass.
	previousInputs  map[string]Hash
	listingDuration time.Duration
	// deriveRetryTimes has the recordings whose derived file could not be built. Only the
	// goroutine that publishes uses it.
	deriveRetryTimes map[Hash]time.Time
}

// NewMaintainer returns the maintainer of one store. The catalog's client needs every permission.
func NewMaintainer(catalog *Catalog, storeName string, logger *slog.Logger) *Maintainer {
	catalog.repackCoreCount = max(1, catalog.repackCoreCount/2) // the store has to go on confirming segments
	return &Maintainer{catalog: catalog, storeName: storeName, logger: logger, deriveRetryTimes: map[Hash]time.Time{}}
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
	var isPublishing atomic.Bool
	for retry.SleepFor(ctx, max(maintenanceInterval, idleFactor*m.listingDuration)) == nil {
		// A listing that starts while something is being published may lack its record.
		wasPublishing := isPublishing.Load()
		publications, err := m.runPass(ctx, time.Now())
		if reportFailure(err); !wasPublishing && len(publications) > 0 {
			isPublishing.Store(true)
			publisher.Go(func() {
				defer isPublishing.Store(false)
				reportFailure(m.publishRecordings(ctx, publications, time.Now()))
			})
		}
	}
}

// runPass returns the recordings that should be published. It goes on after the failure of one
// run, and returns the first such failure.
func (m *Maintainer) runPass(ctx context.Context, now time.Time) (publications []publication, firstErr error) {
	storeNames := m.listAvailableStores(ctx)
	inputs, startTime := make(map[string]Hash, len(m.previousInputs)), time.Now()
	var workDuration time.Duration
	err := m.catalog.client.ScanRuns(ctx, listedPrefixes, func(runs []*quorum.Run, isVerified bool) {
		if !isVerified {
			return
		}
		for _, run := range runs {
			if len(run.Streams) > 0 {
				inputs[run.Name] = hashSnapshot([]*quorum.Run{run})
			}
		}
		runs = slices.DeleteFunc(runs, func(run *quorum.Run) bool { return selectStore(storeNames, run.Name) != m.storeName })
		workStartTime := time.Now()
		added, err := m.maintainRuns(ctx, runs, inputs, now)
		publications, firstErr = append(publications, added...), cmp.Or(firstErr, err)
		workDuration += time.Since(workStartTime)
	})
	if m.previousInputs = inputs; err == nil {
		m.listingDuration = time.Since(startTime) - workDuration
	}
	return publications, cmp.Or(firstErr, err)
}

func (m *Maintainer) maintainRuns(ctx context.Context, runs []*quorum.Run, inputs map[string]Hash, now time.Time) ([]publication, error) {
	failures, publications := make([]error, len(runs)), make([][]publication, len(runs))
	_ = forEach(ctx, len(runs), func(ctx context.Context, index int) error {
		run := runs[index]
		if run.HasInterruptedExpiry() {
			failures[index] = m.catalog.client.CancelExpiry(ctx, run.Name)
		} else if len(run.Streams) == 0 {
			failures[index] = m.expireAlias(ctx, run)
		} else {
			publications[index], failures[index] = m.maintainRun(ctx, run, inputs[run.Name] == m.previousInputs[run.Name], now)
		}
		return nil
	})
	return slices.Concat(publications...), cmp.Or(append(failures, ctx.Err())...)
}

func (m *Maintainer) listAvailableStores(ctx context.Context) []string {
	ctx, cancel := stall.WithTimeout(ctx, m.catalog.timeouts.probe)
	defer cancel()
	names := m.catalog.client.GetStoreNames()
	var probes sync.WaitGroup
	for index, name := range names {
		probes.Go(func() {
			if status, err := m.catalog.client.GetStatus(ctx, name); err != nil || !status.IsCaughtUp || !status.IsWritable {
				names[index] = ""
			}
		})
	}
	probes.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

func selectStore(storeNames []string, run string) (selected string) {
	var highestScore [sha256.Size]byte
	for _, name := range storeNames {
		if score := sha256.Sum256([]byte(name + "\x00" + run)); bytes.Compare(score[:], highestScore[:]) > 0 {
			selected, highestScore = name, score
		}
	}
	return selected
}

// maintainRun returns the recordings of the run that lack a published pack or derived file.
func (m *Maintainer) maintainRun(ctx context.Context, run *quorum.Run, isUnchanged bool, now time.Time) ([]publication, error) {
	status, summaries := newRunStatus(run), listSummaries(run, summaryPrefix)
	if status.Summary, status.IsSealed = findFinalSummary(summaries, hashSnapshot([]*quorum.Run{run})); !status.IsSealed {
		return nil, m.scanRun(ctx, run, isUnchanged)
	}
	expiryTime := getExpiryTime(&status, summaries, m.catalog.options.Retention)
	if !expiryTime.IsZero() && expiryTime.Before(now) {
		return nil, m.confirmAndExpire(ctx, run, now)
	}
	isKept := status.IsFailed() || status.IsPinned || status.GapCount > 0
	var publications []publication
	for _, summary := range summaries {
		id, candidate := event.Hash(summary.Recording), publication{summary, run}
		isNeeded := id == event.Hash(status.Recording) && isKept || summary.isFailedCombination() || hasRecord(run, repackPrefix+id.String())
		if isNeeded && summary.Runs[0] == run.Name && (m.catalog.needsPublishedPack(&summary, run) || m.needsDerivedFile(&candidate)) {
			publications = append(publications, candidate)
		}
	}
	return publications, nil
}

// scanRun seals a run that has stopped growing, and checkpoints one that has grown much.
func (m *Maintainer) scanRun(ctx context.Context, run *quorum.Run, isUnchanged bool) error {
	if !isUnchanged && !needsCheckpoint(run, m.catalog.checkpointInterval) {
		return nil
	}
	sealer := m.catalog.newSealer(1)
	if err := sealer.scanRuns(ctx, []*quorum.Run{run}); err != nil {
		return err
	}
	if !isUnchanged {
		return sealer.scanners[0].saveCheckpoint(ctx, m.catalog.checkpointInterval)
	}
	sealed, err := sealer.saveManifest(ctx, sealer.buildManifest(isNeverLive))
	if err == nil {
		m.catalog.cache.RemoveRecording(sealed.id)
	}
	return err
}

// confirmAndExpire applies the policy again to a fresh scan. Summaries and checkpoints are
// derived data that any reader may write, so only the segments can justify a deletion.
func (m *Maintainer) confirmAndExpire(ctx context.Context, run *quorum.Run, now time.Time) error {
	sealer := m.catalog.newSealer(1)
	sealer.scanners[0].scans = map[string]*streamScan{}
	if err := sealer.scanRuns(ctx, []*quorum.Run{run}); err != nil {
		return err
	}
	status := newRunStatus(run)
	status.Summary = (&sealedManifest{Manifest: sealer.buildManifest(isNeverLive)}).computeSummary()
	if expiryTime := getExpiryTime(&status, nil, m.catalog.options.Retention); expiryTime.IsZero() || !expiryTime.Before(now) {
		return fmt.Errorf("run %q is kept: its summary says that it has expired, but its segments do not", run.Name)
	}
	return m.expireRun(ctx, run)
}

func (m *Maintainer) expireRun(ctx context.Context, run *quorum.Run) error {
	err := m.catalog.client.Expire(ctx, run)
	if errors.Is(err, quorum.ErrPinned) || errors.Is(err, quorum.ErrRunChanged) {
		return nil
	} else if err == nil {
		m.logger.Info("run expired", "run", run.Name)
	}
	return err
}

// expireAlias removes the name of a combination once one of its runs is gone. The
// previous pass is no proof of that, so each absence is confirmed by a new listing.
func (m *Maintainer) expireAlias(ctx context.Context, run *quorum.Run) error {
	alias, _ := findAlias(run)
	if !slices.ContainsFunc(alias.Runs, func(name string) bool { return m.previousInputs[name] == Hash{} }) {
		return nil
	}
	if _, err := m.catalog.getMemberRuns(ctx, run.Name, alias.Runs); !errors.Is(err, ErrNotFound) {
		return err
	}
	return m.expireRun(ctx, run)
}
