package recording

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// deriveRetryInterval keeps a build that always fails from occupying the store's cores.
const deriveRetryInterval = 10 * time.Minute

// publication is a recording that lacks a published pack or derived file, and its first run.
type publication struct {
	summary Summary
	run     *quorum.Run
}

func (m *Maintainer) needsDerivedFile(candidate *publication) bool {
	summary := &candidate.summary
	return m.Deriver != nil && m.catalog.isPublishable(summary) &&
		!hasRecord(candidate.run, getDerivedRecordPrefix(event.Hash(summary.Recording), m.Deriver.GetName(summary.Runs)))
}

// publishRecordings takes one recording at a time, since each uses many cores. It returns the first failure.
func (m *Maintainer) publishRecordings(ctx context.Context, publications []publication, now time.Time) (err error) {
	for index := range publications {
		err = cmp.Or(err, m.publishRecording(ctx, &publications[index], now))
	}
	return err
}

func (m *Maintainer) publishRecording(ctx context.Context, target *publication, now time.Time) error {
	needsPack := m.catalog.needsPublishedPack(&target.summary, target.run)
	needsFile := m.needsDerivedFile(target) && !now.Before(m.deriveRetryTimes[target.summary.Recording])
	if !needsPack && !needsFile {
		return nil
	}
	startTime, id := time.Now(), event.Hash(target.summary.Recording)
	defer m.catalog.cache.RemoveRecording(id)
	manifest, err := m.catalog.fetchManifest(ctx, id)
	if err != nil {
		return err
	}
	opened, err := m.catalog.openResolved(ctx, &resolved{manifest: manifest, source: quorumSource{m.catalog, manifest.Manifest}, runs: []*quorum.Run{target.run}})
	if err != nil {
		return err
	}
	defer opened.Close()
	// The pack is uploaded while the derived file is built from it.
	var tasks errgroup.Group
	if needsPack {
		tasks.Go(func() error { return m.saveInRun(ctx, opened, "pack published", startTime, opened.publishPack) })
	}
	if needsFile {
		tasks.Go(func() error {
			name := m.Deriver.GetName(opened.Runs)
			directory, err := opened.GetCacheDirectory()
			if err == nil {
				err = m.Deriver.BuildFile(ctx, id)
			}
			if err != nil {
				m.deriveRetryTimes[target.summary.Recording] = now.Add(deriveRetryInterval)
				return fmt.Errorf("build %s of run %q: %w", name, target.run.Name, err)
			}
			return m.saveInRun(ctx, opened, "index published", startTime, func(ctx context.Context) error {
				return opened.publishFile(ctx, name, filepath.Join(directory, name))
			})
		})
	}
	return tasks.Wait()
}

// saveInRun calls save unless the run was removed during the build: its objects would never be freed.
func (m *Maintainer) saveInRun(ctx context.Context, opened *Recording, message string, startTime time.Time, save func(context.Context) error) error {
	_, err := m.catalog.getMemberRuns(ctx, FormatID(opened.ID), opened.Runs)
	if err == nil {
		err = save(ctx)
	}
	if err == nil {
		m.logger.Info(message, "run", opened.Runs[0], "recording", opened.ID.String(), "duration", time.Since(startTime))
	}
	return err
}
