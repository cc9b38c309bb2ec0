package recording

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/event"
	"reprise/internal/quorum"
)

const (
	pollInterval = 20 * time.Millisecond
	// runConcurrency bounds the runs that are listed, scanned or sealed at once.
	runConcurrency = 32
)

// sealer derives the manifest of one or more runs.
type sealer struct {
	catalog  *Catalog
	scanners []*runScanner // sorted by run name
	// losses describes, by run name, the saved segments that have disappeared.
	losses map[string]string
}

func (c *Catalog) newSealer(runCount int) *sealer {
	created := &sealer{catalog: c, losses: map[string]string{}}
	for range runCount {
		created.scanners = append(created.scanners, &runScanner{client: c.client})
	}
	return created
}

// forEach calls task for the indexes [0, count), at most runConcurrency at a time.
func forEach(ctx context.Context, count int, task func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runConcurrency)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return task(groupContext, index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// getRuns takes a snapshot of each named run.
func (c *Catalog) getRuns(ctx context.Context, names []string) ([]*quorum.Run, error) {
	runs := make([]*quorum.Run, len(names))
	return runs, forEach(ctx, len(names), func(ctx context.Context, index int) (err error) {
		runs[index], err = c.client.GetRun(ctx, names[index])
		return err
	})
}

func getRunNames(runs []*quorum.Run) (names []string) {
	for _, run := range runs {
		names = append(names, run.Name)
	}
	return names
}

func areVerified(runs []*quorum.Run) bool {
	return !slices.ContainsFunc(runs, func(run *quorum.Run) bool { return !run.IsVerified })
}

// sealRuns returns the recording of everything that is saved of runs, which are sorted. It
// writes one unless that recording exists. An unverified recording is only cached, since
// the stores that cannot verify it cannot save it either.
func (c *Catalog) sealRuns(ctx context.Context, runs []*quorum.Run) (*sealedManifest, error) {
	if summary, exists := findFinalSummary(listSummaries(runs[0], summaryPrefix), hashSnapshot(runs)); exists && areVerified(runs) {
		// If the manifest is unreadable, sealing again restores it.
		if manifest, err := c.fetchManifest(ctx, event.Hash(summary.Recording)); err == nil {
			return manifest, nil
		}
	}
	sealer := c.newSealer(len(runs))
	manifest, err := sealer.waitForEnds(ctx, runs)
	if err != nil {
		return nil, err
	}
	return sealer.saveManifest(ctx, manifest)
}

func (c *Catalog) fetchManifest(ctx context.Context, id event.Hash) (*sealedManifest, error) {
	encoded, err := c.fetchBlob(ctx, id)
	if err != nil {
		return nil, err
	}
	return parseManifest(encoded)
}

// waitForEnds scans the runs until every process has an end, or until it is known of the
// others whether they are running. The agent of a running script writes heartbeats, so a
// stream that does not grow has lost its host. No decision depends on another host's clock.
func (s *sealer) waitForEnds(ctx context.Context, runs []*quorum.Run) (*Manifest, error) {
	firstLengths, startTime := map[StreamKey]uint64{}, time.Now()
	for _, run := range runs {
		for _, stream := range run.Streams {
			firstLengths[StreamKey{run.Name, stream.Name}] = stream.Length
		}
	}
	hasGrown := func(stream *Stream) bool { return stream.SegmentCount > firstLengths[stream.StreamKey] }
	for elapsed := time.Duration(0); ; {
		if err := s.scanRuns(ctx, runs); err != nil {
			return nil, err
		}
		ifAllLive := s.buildManifest(func(*Stream) bool { return true })
		openCount := ifAllLive.countGaps(event.GapStillRunning)
		if openCount == 0 {
			return ifAllLive, nil
		}
		manifest, timeouts := s.buildManifest(hasGrown), &s.catalog.timeouts
		isSettled := elapsed >= timeouts.settle && manifest.countGaps(event.GapStillRunning) == openCount
		if isSettled || elapsed >= timeouts.silence || !areVerified(runs) {
			return manifest, nil
		}
		err := sleepFor(ctx, pollInterval)
		if elapsed = time.Since(startTime); err == nil {
			runs, err = s.catalog.getRuns(ctx, getRunNames(runs))
		}
		if err != nil {
			return nil, err
		}
	}
}

// scanRuns brings the scanners up to the snapshots, and makes sure that what they cover is saved.
func (s *sealer) scanRuns(ctx context.Context, runs []*quorum.Run) error {
	runs = slices.Clone(runs)
	for index, run := range runs {
		if loss := describeLoss(run); loss != "" {
			// A listing is not atomic: only one that starts after the summary was seen proves the loss.
			current, err := s.catalog.client.GetRun(ctx, run.Name)
			if err != nil {
				return err
			}
			if runs[index] = current; describeLoss(current) == loss {
				s.losses[run.Name] = loss
			}
		}
	}
	return forEach(ctx, len(runs), func(ctx context.Context, index int) error {
		if runs[index].IsVerified {
			if err := s.catalog.client.Repair(ctx, runs[index]); err != nil {
				return err
			}
		}
		return s.scanners[index].scanRun(ctx, runs[index])
	})
}

// describeLoss returns "" unless an earlier recording proves that the run had more segments.
func describeLoss(run *quorum.Run) (description string) {
	var segmentCount, missingCount uint64
	for _, stream := range run.Streams {
		segmentCount += stream.Length
	}
	for _, summary := range listSummaries(run, summaryPrefix) {
		if run.IsVerified && len(summary.Runs) == 1 && summary.SegmentCount > segmentCount+missingCount {
			missingCount = summary.SegmentCount - segmentCount
			description = fmt.Sprintf("no store has %d of the segments of recording %s", missingCount, FormatID(summary.Recording))
		}
	}
	return description
}

func (s *sealer) buildManifest(isLive func(*Stream) bool) *Manifest {
	set := scanSet{isLive: isLive}
	for _, scanner := range s.scanners {
		set.scans = append(set.scans, scanner.listScans()...)
		set.runs = append(set.runs, runState{name: scanner.run.Name, isVerified: scanner.run.IsVerified, loss: s.losses[scanner.run.Name]})
	}
	return buildManifest(&set)
}

// saveManifest saves the manifest and then, in each run, the summary that announces it.
func (s *sealer) saveManifest(ctx context.Context, manifest *Manifest) (*sealedManifest, error) {
	sealed, err := sealManifest(manifest)
	if err != nil {
		return nil, err
	}
	cacheErr := s.catalog.cache.writeFile(s.catalog.cache.getBlobPath(sealed.id), sealed.encoded)
	if manifest.countGaps(event.GapUnverified) > 0 {
		return sealed, cacheErr
	}
	summary, err := json.Marshal(sealed.computeSummary())
	if err != nil {
		return nil, err
	}
	client, blobs := s.catalog.client, []quorum.Blob{{Hash: quorum.Hash(sealed.id), Open: quorum.NewBytesContent(sealed.encoded)}}
	err = forEach(ctx, len(manifest.Runs), func(ctx context.Context, index int) error {
		if err := client.SaveBlobs(ctx, manifest.Runs[index], blobs); err != nil {
			return err
		}
		// Another version of this program may have summarized the same manifest differently.
		if err := client.PutRecord(ctx, manifest.Runs[index], summaryPrefix+sealed.id.String(), summary); !errors.Is(err, quorum.ErrConflict) {
			return err
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("save recording %s: %w", FormatID(sealed.id), err)
	}
	s.saveCheckpoints(ctx)
	return sealed, nil
}

// saveCheckpoints ignores failures, which only make a later scan longer.
func (s *sealer) saveCheckpoints(ctx context.Context) {
	for _, scanner := range s.scanners {
		_ = scanner.saveCheckpoint(ctx, s.catalog.checkpointInterval)
	}
}
