package retention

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

	"reprise/internal/base/parallel"
	"reprise/internal/base/retry"
	"reprise/internal/base/stall"
	"reprise/internal/recording"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

const (
	// maintenanceInterval exceeds timeouts.silence, so a run that has not changed between
	// two passes has no live host.
	maintenanceInterval = 5 * time.Second
	// idleFactor is the least ratio of the time between passes to the time for listing all runs,
	// which grows with their number.
	idleFactor     = 10
	runConcurrency = 32
)

// Maintainer does the work on runs that nobody asks for: it seals those that have stopped
// growing, checkpoints the scans of those that have not, publishes the packs and derived files
// of large ones that are kept, and removes those that have expired.
//
// One runs beside each store, and the stores that are up divide the runs by rendezvous
// hashing. Every task is idempotent and decided from a verified listing, so stores that
// disagree about who is up only repeat or delay work.
type Maintainer struct {
	catalog   *recording.Catalog
	client    *quorum.Client
	publisher *recording.Publisher
	storeName string
	retention time.Duration
	logger    *slog.Logger
	// probeTimeout bounds the wait for the status of a store, after which the others maintain its runs.
	probeTimeout time.Duration
	// previousInputs has the recording.HashRun of each run at the previous pass.
	previousInputs  map[string]recording.Hash
	listingDuration time.Duration
}

// NewMaintainer returns the maintainer of one store. The catalog's client needs every permission. deriver may be nil.
func NewMaintainer(catalog *recording.Catalog, deriver *recording.Deriver, storeName string, logger *slog.Logger) *Maintainer {
	options := catalog.GetOptions()
	return &Maintainer{
		catalog: catalog, client: options.Client, publisher: recording.NewPublisher(catalog, deriver, logger),
		storeName: storeName, retention: options.Retention, logger: logger, probeTimeout: time.Second,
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
	var isPublishing atomic.Bool
	for retry.SleepFor(ctx, max(maintenanceInterval, idleFactor*m.listingDuration)) == nil {
		// A listing that starts while something is being published may lack its record.
		wasPublishing := isPublishing.Load()
		publications, err := m.runPass(ctx, time.Now())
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
func (m *Maintainer) runPass(ctx context.Context, now time.Time) (publications []recording.Publication, firstErr error) {
	storeNames := m.listAvailableStores(ctx)
	inputs, startTime := make(map[string]recording.Hash, len(m.previousInputs)), time.Now()
	var workDuration time.Duration
	err := m.client.ScanRuns(ctx, recording.ListedPrefixes, func(runs []*quorum.Run, isVerified bool) {
		if !isVerified {
			return
		}
		for _, run := range runs {
			if len(run.Streams) > 0 {
				inputs[run.Name] = recording.HashRun(run)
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

func (m *Maintainer) maintainRuns(ctx context.Context, runs []*quorum.Run, inputs map[string]recording.Hash, now time.Time) ([]recording.Publication, error) {
	failures, publications := make([]error, len(runs)), make([][]recording.Publication, len(runs))
	_ = parallel.RunWithLimit(ctx, len(runs), runConcurrency, func(ctx context.Context, index int) error {
		run := runs[index]
		if run.HasInterruptedExpiry() {
			failures[index] = m.client.ResolveIntents(ctx, run)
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
	ctx, cancel := stall.WithTimeout(ctx, m.probeTimeout)
	defer cancel()
	names := m.client.GetStoreNames()
	var probes sync.WaitGroup
	for index, name := range names {
		probes.Go(func() {
			if status, err := m.client.GetStatus(ctx, name); err != nil || !status.IsCaughtUp || !status.IsWritable {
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
func (m *Maintainer) maintainRun(ctx context.Context, run *quorum.Run, isUnchanged bool, now time.Time) ([]recording.Publication, error) {
	status := recording.DescribeRun(run)
	if !status.IsSealed {
		return nil, m.catalog.AdvanceRun(ctx, run, isUnchanged)
	}
	if expiryTime := getExpiryTime(&status, m.retention); !expiryTime.IsZero() && expiryTime.Before(now) {
		return nil, m.confirmAndExpire(ctx, run, now)
	}
	return m.publisher.ListPublications(run, &status), nil
}

// confirmAndExpire applies the policy again to a fresh scan. Summaries and checkpoints are
// derived data that any reader may write, so only the segments can justify a deletion.
func (m *Maintainer) confirmAndExpire(ctx context.Context, run *quorum.Run, now time.Time) error {
	status, err := m.catalog.RescanRun(ctx, run)
	if err != nil {
		return err
	}
	if expiryTime := getExpiryTime(&status, m.retention); expiryTime.IsZero() || !expiryTime.Before(now) {
		return fmt.Errorf("run %q is kept: its summary says that it has expired, but its segments do not", run.Name)
	}
	return m.expireRun(ctx, run)
}

func (m *Maintainer) expireRun(ctx context.Context, run *quorum.Run) error {
	err := m.client.Expire(ctx, run, slices.DeleteFunc(run.ListObjects(), func(listed quorum.Object) bool { return listed.Kind == object.KindExpiry }))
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
	alias, _ := recording.FindAlias(run)
	if !slices.ContainsFunc(alias.Runs, func(name string) bool { return m.previousInputs[name] == recording.Hash{} }) {
		return nil
	}
	if _, err := m.catalog.GetMemberRuns(ctx, run.Name, alias.Runs); !errors.Is(err, recording.ErrNotFound) {
		return err
	}
	return m.expireRun(ctx, run)
}

// CheckRemoval is this store's answer to another that wants to remove objects of a run.
func (m *Maintainer) CheckRemoval(ctx context.Context, name string, _ []object.Removal) error {
	run, err := m.client.GetRun(ctx, name)
	if err != nil || run.IsVerified && len(run.Streams) == 0 {
		return err
	}
	status, err := m.catalog.RescanRun(ctx, run)
	if expiryTime := getExpiryTime(&status, m.retention); err == nil && (expiryTime.IsZero() || expiryTime.After(time.Now())) {
		return fmt.Errorf("run %q has not expired", name)
	}
	return err
}
