package recording

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// deriveRetryInterval keeps a build that always fails from occupying the store's cores.
const deriveRetryInterval = 10 * time.Minute

// Publication is a recording that lacks a published pack or derived file, and its first run.
type Publication struct {
	summary Summary
	run     *quorum.Run
}

// Publisher saves the packs and derived files of large recordings in the stores.
type Publisher struct {
	catalog *Catalog
	deriver *Deriver
	logger  *slog.Logger
	// deriveRetryTimes has the recordings whose derived file could not be built. Only PublishRecordings uses it.
	deriveRetryTimes map[Hash]time.Time
}

// NewPublisher returns the publisher of one store. deriver may be nil.
func NewPublisher(catalog *Catalog, deriver *Deriver, logger *slog.Logger) *Publisher {
	catalog.repackCoreCount = max(1, catalog.repackCoreCount/2) // the store has to go on confirming segments
	return &Publisher{catalog: catalog, deriver: deriver, logger: logger, deriveRetryTimes: map[Hash]time.Time{}}
}

// ListPublications returns the recordings of a sealed run that someone is likely to open, and that lack a pack or derived file.
func (p *Publisher) ListPublications(run *quorum.Run, status *RunStatus) (publications []Publication) {
	for _, summary := range listSummaries(run, summaryPrefix) {
		candidate := Publication{summary, run}
		isNeeded := summary.Recording == status.Recording && status.IsKept() || len(summary.Runs) > 1 && !summary.IsClean() || hasRecord(run, repackPrefix+summary.Recording.String())
		if isNeeded && summary.Runs[0] == run.Name && (p.catalog.needsPublishedPack(&summary, run) || len(p.listMissingFiles(&candidate)) > 0) &&
			hasManifest(run, summary.Recording) {
			publications = append(publications, candidate)
		}
	}
	return publications
}

// PrefersFollower reports whether a Follower should publish a sealed run: one that was lost has left its state, or the run is so large
// that the Publisher's local copies of its pack and files would take gigabytes.
func (p *Publisher) PrefersFollower(run *quorum.Run, status *RunStatus) bool {
	const minSizeFactor = 8
	if countStreamBytes(run) < minSizeFactor*p.catalog.largeRunSize && !slices.ContainsFunc(ListWindows(run), isStateWindow) {
		return false
	}
	return slices.ContainsFunc(p.ListPublications(run, status), func(next Publication) bool {
		return len(next.summary.Runs) == 1 && !hasRecord(run, repackPrefix+next.summary.Recording.String()+doneSuffix)
	})
}

// listMissingFiles returns the names of the derived files that are still to be published.
func (p *Publisher) listMissingFiles(candidate *Publication) []string {
	summary := &candidate.summary
	if p.deriver == nil || !p.catalog.isPublishable(summary) {
		return nil
	}
	return slices.DeleteFunc(p.deriver.ListNames(summary.Runs), func(name string) bool {
		return hasRecord(candidate.run, getDerivedRecordPrefix(event.Hash(summary.Recording), name))
	})
}

// PublishRecordings takes one recording at a time, since each uses many cores. It returns the first failure.
func (p *Publisher) PublishRecordings(ctx context.Context, publications []Publication, now time.Time) (err error) {
	for index := range publications {
		err = cmp.Or(err, p.publishRecording(ctx, &publications[index], now))
	}
	return err
}

func (p *Publisher) publishRecording(ctx context.Context, target *Publication, now time.Time) error {
	needsPack := p.catalog.needsPublishedPack(&target.summary, target.run)
	missingFiles := p.listMissingFiles(target)
	needsFile := len(missingFiles) > 0 && !now.Before(p.deriveRetryTimes[target.summary.Recording])
	if !needsPack && !needsFile {
		return nil
	}
	startTime, id := time.Now(), event.Hash(target.summary.Recording)
	defer p.catalog.cache.RemoveRecording(id)
	manifest, err := p.catalog.fetchManifest(ctx, id)
	if err != nil {
		return err
	}
	opened, err := p.catalog.openResolved(ctx, &resolved{manifest: manifest, source: quorumSource{p.catalog, manifest.Manifest}, runs: []*quorum.Run{target.run}})
	if err != nil {
		return err
	}
	defer opened.Close()
	// The pack is uploaded while the derived files are built from it.
	var tasks errgroup.Group
	if needsPack {
		tasks.Go(func() error { return p.saveInRun(ctx, opened, "pack published", startTime, opened.publishPack) })
	}
	if needsFile {
		tasks.Go(func() error {
			directory, err := opened.GetCacheDirectory()
			if err == nil {
				err = p.deriver.BuildFiles(ctx, id)
			}
			if err != nil {
				p.deriveRetryTimes[target.summary.Recording] = now.Add(deriveRetryInterval)
				return fmt.Errorf("build %s of run %q: %w", strings.Join(missingFiles, " and "), target.run.Name, err)
			}
			return p.saveInRun(ctx, opened, "index published", startTime, func(ctx context.Context) error {
				return forEach(ctx, len(missingFiles), func(ctx context.Context, index int) error {
					return opened.publishFile(ctx, missingFiles[index], filepath.Join(directory, missingFiles[index]))
				})
			})
		})
	}
	return tasks.Wait()
}

// saveInRun calls save unless the run was removed during the build.
func (p *Publisher) saveInRun(ctx context.Context, opened *Recording, message string, startTime time.Time, save func(context.Context) error) error {
	_, err := p.catalog.GetMemberRuns(ctx, FormatID(opened.ID), opened.Runs)
	if err == nil {
		err = save(ctx)
	}
	if err == nil {
		p.logger.Info(message, "run", opened.Runs[0], "recording", opened.ID.String(), "duration", time.Since(startTime))
	}
	return err
}
