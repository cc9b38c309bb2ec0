package recording

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"reprise/internal/event"
	"reprise/internal/quorum"
)

const (
	// maintenanceInterval exceeds timeouts.silence, so a run that has not changed between
	// two passes has no live host.
	maintenanceInterval = 5 * time.Second
	probeTimeout        = time.Second
	// deriveRetryInterval keeps a build that always fails from occupying the store's cores.
	deriveRetryInterval = 10 * time.Minute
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
	previousInputs map[string]Hash
	// deriveRetryTimes has the recordings whose derived file could not be built.
	deriveRetryTimes map[Hash]time.Time
}

// NewMaintainer returns the maintainer of one store. The catalog's client needs every permission.
func NewMaintainer(catalog *Catalog, storeName string, logger *slog.Logger) *Maintainer {
	catalog.repackCoreCount = max(1, catalog.repackCoreCount/2) // the store has to go on confirming segments
	return &Maintainer{catalog: catalog, storeName: storeName, logger: logger, deriveRetryTimes: map[Hash]time.Time{}}
}

// RunPasses maintains the runs until ctx ends.
func (m *Maintainer) RunPasses(ctx context.Context) {
	for sleepFor(ctx, maintenanceInterval) == nil {
		if err := m.runPass(ctx, time.Now()); err != nil && ctx.Err() == nil {
			m.logger.Warn("run maintenance failed and will be retried", "error", err)
		}
	}
}

// runPass goes on after the failure of one run, and returns the first such failure.
func (m *Maintainer) runPass(ctx context.Context, now time.Time) error {
	runs, isVerified, err := m.catalog.client.ListRuns(ctx, listedPrefixes...)
	if err != nil || !isVerified {
		return err
	}
	inputs, previousInputs := make(map[string]Hash, len(runs)), m.previousInputs
	for _, run := range runs {
		if len(run.Streams) > 0 {
			inputs[run.Name] = hashSnapshot([]*quorum.Run{run})
		}
	}
	m.previousInputs = inputs
	storeNames := m.listAvailableStores(ctx)
	runs = slices.DeleteFunc(runs, func(run *quorum.Run) bool { return selectStore(storeNames, run.Name) != m.storeName })

	failures, unpublished := make([]error, len(runs)), make([][]Summary, len(runs))
	_ = forEach(ctx, len(runs), func(ctx context.Context, index int) error {
		run := runs[index]
		if run.HasInterruptedExpiry() {
			failures[index] = m.catalog.client.CancelExpiry(ctx, run.Name)
		} else if len(run.Streams) == 0 {
			failures[index] = m.expireAlias(ctx, run, inputs)
		} else {
			unpublished[index], failures[index] = m.maintainRun(ctx, run, inputs[run.Name] == previousInputs[run.Name], now)
		}
		return nil
	})
	// Repacking is parallel, so packs are published one at a time.
	for index, summaries := range unpublished {
		for _, summary := range summaries {
			failures = append(failures, m.publishRecording(ctx, &summary, runs[index], now))
		}
	}
	return cmp.Or(append(failures, ctx.Err())...)
}

func (m *Maintainer) listAvailableStores(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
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

// maintainRun returns the recordings of the run whose packs or derived files should be published.
func (m *Maintainer) maintainRun(ctx context.Context, run *quorum.Run, isUnchanged bool, now time.Time) ([]Summary, error) {
	status, summaries := newRunStatus(run), listSummaries(run, summaryPrefix)
	if status.Summary, status.IsSealed = findFinalSummary(summaries, hashSnapshot([]*quorum.Run{run})); !status.IsSealed {
		return nil, m.scanRun(ctx, run, isUnchanged)
	}
	expiryTime := getExpiryTime(&status, summaries, m.catalog.options.Retention)
	if !expiryTime.IsZero() && expiryTime.Before(now) {
		return nil, m.confirmAndExpire(ctx, run, now)
	}
	isKept := status.IsFailed() || status.IsPinned || status.GapCount > 0
	return slices.DeleteFunc(summaries, func(summary Summary) bool {
		id := event.Hash(summary.Recording)
		isNeeded := id == event.Hash(status.Recording) && isKept || len(summary.Runs) > 1 && summary.HasFailed || hasRecord(run, repackPrefix+id.String())
		return !isNeeded || summary.Runs[0] != run.Name || !m.catalog.needsPublishedPack(&summary, run) && !m.needsDerivedFile(&summary, run, now)
	}), nil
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
		m.catalog.cache.removeRecording(sealed.id)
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

// expireAlias removes the name of a combination once one of its runs is gone. existing has
// the runs of a listing that is not atomic, so each absence is confirmed by a later one.
func (m *Maintainer) expireAlias(ctx context.Context, run *quorum.Run, existing map[string]Hash) error {
	alias, _ := findAlias(run)
	if !slices.ContainsFunc(alias.Runs, func(name string) bool { return existing[name] == Hash{} }) {
		return nil
	}
	if _, err := m.catalog.getMemberRuns(ctx, run.Name, alias.Runs); !errors.Is(err, ErrNotFound) {
		return err
	}
	return m.expireRun(ctx, run)
}

func (m *Maintainer) needsDerivedFile(summary *Summary, run *quorum.Run, now time.Time) bool {
	return m.Deriver != nil && m.catalog.isPublishable(summary) && !now.Before(m.deriveRetryTimes[summary.Recording]) &&
		!hasRecord(run, getDerivedRecordPrefix(event.Hash(summary.Recording), m.Deriver.GetName(summary.Runs)))
}

// publishRecording publishes what run lacks of the pack and the derived file.
func (m *Maintainer) publishRecording(ctx context.Context, summary *Summary, run *quorum.Run, now time.Time) error {
	startTime, id := time.Now(), event.Hash(summary.Recording)
	defer m.catalog.cache.removeRecording(id)
	manifest, err := m.catalog.fetchManifest(ctx, id)
	if err != nil {
		return err
	}
	opened, err := m.catalog.openResolved(ctx, &resolved{manifest: manifest, source: quorumSource{m.catalog, manifest.Manifest}, runs: []*quorum.Run{run}})
	if err != nil {
		return err
	}
	defer opened.Close()
	publish := func(message string, save func(context.Context) error) error {
		// Objects saved in a run that was removed during the build would never be freed.
		_, err := m.catalog.getMemberRuns(ctx, FormatID(id), manifest.Runs)
		if err == nil {
			err = save(ctx)
		}
		if err == nil {
			m.logger.Info(message, "run", run.Name, "recording", summary.Recording, "duration", time.Since(startTime))
		}
		return err
	}
	if m.catalog.needsPublishedPack(summary, run) {
		if err := publish("pack published", opened.publishPack); err != nil {
			return err
		}
	}
	if !m.needsDerivedFile(summary, run, now) {
		return nil
	}
	name := m.Deriver.GetName(summary.Runs)
	directory, err := opened.GetCacheDirectory()
	if err == nil {
		err = m.Deriver.BuildFile(ctx, id)
	}
	if err != nil {
		m.deriveRetryTimes[summary.Recording] = now.Add(deriveRetryInterval)
		return fmt.Errorf("build %s of run %q: %w", name, run.Name, err)
	}
	return publish("index published", func(ctx context.Context) error { return opened.publishFile(ctx, name, filepath.Join(directory, name)) })
}
