package recording

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/base/retry"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

const (
	pollInterval = 20 * time.Millisecond
	// runConcurrency bounds the runs that are listed, scanned or sealed at once.
	runConcurrency = 32
)

var errNotSaved = errors.New("the recording is not saved in the stores")

// sealer derives the manifest of one or more runs.
type sealer struct {
	catalog  *Catalog
	scanners []*runScanner // sorted by run name
	// exclusions describes, for each scanner, the streams that it omits.
	exclusions []string
	// repairErr says why segments that were scanned may be on one store only.
	repairErr      error
	excludedAgents []string
	// counted is the last recording whose scripts isFailureSealDue has counted.
	counted endedScripts
}

func (c *Catalog) newSealer(runCount int) *sealer {
	created := &sealer{catalog: c}
	for range runCount {
		created.scanners = append(created.scanners, &runScanner{client: c.client})
	}
	return created
}

// forEach calls task for the indexes [0, count), at most runConcurrency at a time.
func forEach(ctx context.Context, count int, task func(ctx context.Context, index int) error) error {
	return parallel.RunWithLimit(ctx, count, runConcurrency, task)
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
// writes one unless that recording exists. If the stores cannot save it, the error wraps
// errNotSaved and the manifest is returned too.
func (c *Catalog) sealRuns(ctx context.Context, runs []*quorum.Run) (*sealedManifest, error) {
	expectsLoss := slices.ContainsFunc(runs, func(run *quorum.Run) bool { return hasLossEvidence(run, listSummaries(run, summaryPrefix)) })
	summary, exists := findFinalSummary(listSummaries(runs[0], summaryPrefix), hashSnapshot(runs), expectsLoss)
	lacksSummary := func(run *quorum.Run) bool { return !hasRecord(run, summaryPrefix+summary.Recording.String()) } // after an interrupted seal
	if exists && areVerified(runs) && !slices.ContainsFunc(runs, lacksSummary) {
		if shared := c.findManifestBeforeEnd(ctx, runs); shared != nil {
			return shared, nil
		}
		// If the manifest is unreadable, sealing again restores it.
		if manifest, err := c.fetchManifest(ctx, event.Hash(summary.Recording)); err == nil && hashInput(manifest.Streams) == summary.Input {
			if isOutdated, _ := c.isOutdated(ctx, manifest.Manifest, runs); !isOutdated { // after an error, reading a lost blob fails
				return manifest, nil
			}
			if len(runs) == 1 {
				_ = c.client.PutRecord(ctx, runs[0].Name, getOutdatedRecordName(summary.Recording), nil) // CheckCode repeats it
			}
		}
	}
	if shared, err := c.findSharedManifest(ctx, runs); shared != nil || err != nil {
		return shared, err
	}
	sealer := c.newSealer(len(runs))
	manifest, err := sealer.waitForEnds(ctx, runs)
	if err != nil {
		return nil, err
	}
	return sealer.saveManifest(ctx, manifest)
}

func (c *Catalog) fetchManifest(ctx context.Context, id event.Hash) (*sealedManifest, error) {
	return c.fetchRunManifest(ctx, "", id)
}

// fetchRunManifest is fetchManifest that first asks the group of the named run.
func (c *Catalog) fetchRunManifest(ctx context.Context, runName string, id event.Hash) (*sealedManifest, error) {
	encoded, err := c.fetchRunBlob(ctx, runName, id)
	if err != nil {
		return nil, err
	} else if err := processBudget.Load().checkSize(textMemoryFactor * uint64(len(encoded))); err != nil {
		return nil, fmt.Errorf("the manifest of recording %s: %w", FormatID(id), err)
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
	runs, err := s.loadCheckpoints(ctx, runs)
	if err != nil {
		return nil, err
	}
	hasGrown := func(stream *Stream) bool { return stream.SegmentCount > firstLengths[stream.StreamKey] }
	for elapsed, backlogTime := time.Duration(0), time.Duration(0); ; {
		if err := s.scanRuns(ctx, runs); err != nil {
			return nil, err
		}
		if !s.hasOpenScript() {
			if ifAllLive := s.buildManifest(isAlwaysLive); ifAllLive.countGaps(event.GapStillRunning) == 0 {
				return ifAllLive, nil
			}
		}
		timeouts := &s.catalog.timeouts
		if elapsed < timeouts.flush && s.hasBacklog(hasGrown) { // the end of a script may be in it
			backlogTime = elapsed
		}
		isOver := elapsed-backlogTime >= timeouts.silence || !areVerified(runs)
		if isOver {
			return s.buildManifest(hasGrown), nil
		}
		// An outline that is unsettled proves that the manifest is, at a fraction of its cost.
		if elapsed-backlogTime >= timeouts.settle && buildIfSettled(s.buildOutline, hasGrown) != nil {
			if manifest := buildIfSettled(s.buildManifest, hasGrown); manifest != nil {
				return manifest, nil
			}
		}
		err := retry.SleepFor(ctx, max(pollInterval, min(getListingInterval(runs...), timeouts.settle-time.Since(startTime))))
		if elapsed = time.Since(startTime); err == nil {
			runs, err = s.catalog.getRuns(ctx, getRunNames(runs))
		}
		if err != nil {
			return nil, err
		}
	}
}

// buildIfSettled returns nil if a process would be running once a further stream has grown.
func buildIfSettled(build func(isLive func(*Stream) bool) *Manifest, hasGrown func(*Stream) bool) *Manifest {
	manifest := build(hasGrown)
	runningCount := manifest.countGaps(event.GapStillRunning)
	if runningCount == manifest.countOpenProcesses() ||
		runningCount == build(isAlwaysLive).countGaps(event.GapStillRunning) {
		return manifest
	}
	return nil
}

// hasOpenScript reports whether a script's first process is certain to have no end. It costs far less than a manifest.
func (s *sealer) hasOpenScript() bool {
	mayHaveEnd := map[event.ScriptID]bool{}
	var scans []*streamScan
	for _, scanner := range s.scanners {
		scans = slices.AppendSeq(scans, maps.Values(scanner.scans))
	}
	for _, scan := range scans {
		for key, process := range scan.Processes {
			if key.Number <= event.RootProcess {
				mayHaveEnd[key.Script] = mayHaveEnd[key.Script] || process.End != nil || len(process.GapEvents) > 0
			}
		}
		for id := range scan.Refusals {
			mayHaveEnd[id] = true
		}
	}
	return slices.Contains(slices.Collect(maps.Values(mayHaveEnd)), false)
}

// hasBacklog reports whether the agent of a live stream holds back events until it has uploaded their code.
func (s *sealer) hasBacklog(isLive func(*Stream) bool) bool {
	for _, scanner := range s.scanners {
		for _, scan := range scanner.scans {
			if scan.hasBacklog && isLive(&scan.Stream) {
				return true
			}
		}
	}
	return false
}

// scanRuns brings the scanners up to the snapshots, and copies what only one store has to a second.
func (s *sealer) scanRuns(ctx context.Context, runs []*quorum.Run) error {
	exclusions, repairErrs := make([]string, len(runs)), make([]error, len(runs))
	err := forEach(ctx, len(runs), func(ctx context.Context, index int) (err error) {
		run, scanner := runs[index], s.scanners[index]
		var repair sync.WaitGroup
		defer repair.Wait()
		if run.IsVerified && s.repairErr == nil {
			repair.Go(func() { repairErrs[index] = s.catalog.client.Repair(ctx, run) })
		}
		var included *quorum.Run
		included, exclusions[index] = s.excludeStreams(run)
		if err := scanner.scanRun(ctx, included); err != nil {
			return err
		}
		repair.Wait()
		scanner.loss, err = s.catalog.findLoss(ctx, scanner, run)
		return err
	})
	s.exclusions, s.repairErr = exclusions, cmp.Or(s.repairErr, cmp.Or(repairErrs...))
	return err
}

func isAlwaysLive(*Stream) bool { return true }
func isNeverLive(*Stream) bool  { return false }

func (s *sealer) buildManifest(isLive func(*Stream) bool) *Manifest {
	return buildManifest(s.collectScans(isLive))
}

// buildOutline is buildManifest without children and references.
func (s *sealer) buildOutline(isLive func(*Stream) bool) *Manifest {
	set := s.collectScans(isLive)
	parallel.RunForEach(len(set.scans), func(index int) { set.scans[index] = set.scans[index].reduceToOutline() })
	return buildManifest(set)
}

func (s *sealer) collectScans(isLive func(*Stream) bool) *scanSet {
	set := scanSet{isLive: isLive}
	for index, scanner := range s.scanners {
		set.scans = append(set.scans, scanner.listScans()...)
		state := runState{name: scanner.run.Name, isVerified: scanner.run.IsVerified, absence: describeAbsence(scanner.run), loss: s.exclusions[index]}
		if scanner.loss.affectsRun() {
			state.loss = storeLossDetail
		}
		set.runs = append(set.runs, state)
	}
	return &set
}

// saveManifest returns the sealed manifest also with an error that wraps errNotSaved.
func (s *sealer) saveManifest(ctx context.Context, manifest *Manifest) (*sealedManifest, error) {
	if err := s.markAbsentBlobs(ctx, manifest); err != nil {
		return nil, err
	}
	s.markUnknownScripts(ctx, manifest)
	sealed, err := sealManifest(manifest)
	if err != nil {
		return nil, err
	}
	s.catalog.cache.AddBlob(sealed.id, sealed.encoded) // saves the next command a fetch
	if err = s.repairErr; manifest.countGaps(event.GapUnverified) > 0 {
		err = errors.New("too few of them are up and caught up, so it has an unverified gap")
		for _, scanner := range s.scanners {
			if absence := describeAbsence(scanner.run); absence != "" {
				err = errors.New(absence + ", so it has an unverified gap")
			}
		}
	}
	if err == nil {
		err = forEach(ctx, len(s.scanners), func(ctx context.Context, index int) error { return s.scanners[index].saveLossRecord(ctx) })
	}
	if err == nil {
		err = s.catalog.announceManifest(ctx, sealed)
	}
	if err != nil {
		return sealed, fmt.Errorf("%w: %w", errNotSaved, err)
	}
	s.linkSurvivingBlobs(ctx, sealed.id)
	s.saveCheckpoints(ctx)
	return sealed, nil
}

// announceManifest saves, in each of its runs, the manifest and then the summary that names it.
func (c *Catalog) announceManifest(ctx context.Context, sealed *sealedManifest) error {
	var summaries [][]byte
	for _, computeSummary := range []func() Summary{sealed.computeSummary, sealed.computeMemberSummary}[:min(len(sealed.Runs), 2)] {
		encoded, err := json.Marshal(computeSummary())
		if err != nil {
			return err
		}
		summaries = append(summaries, encoded)
	}
	blobs := []quorum.Blob{{Hash: quorum.Hash(sealed.id), Open: quorum.NewBytesContent(sealed.encoded)}}
	return forEach(ctx, len(sealed.Runs), func(ctx context.Context, index int) error {
		if err := c.client.SaveBlobs(ctx, sealed.Runs[index], sealed.id.String()+manifestLabel+"/", blobs); err != nil {
			return err
		}
		return c.client.PutRecord(ctx, sealed.Runs[index], fmt.Sprintf("%s%s/%d", summaryPrefix, sealed.id, summaryVersion), summaries[min(index, 1)])
	})
}

// saveCheckpoints ignores failures, which only make a later scan longer.
func (s *sealer) saveCheckpoints(ctx context.Context) {
	for _, scanner := range s.scanners {
		_ = scanner.saveCheckpoint(ctx, scanner.getCommandInterval(s.catalog.checkpointInterval))
	}
}
