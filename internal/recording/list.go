package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/base/glob"
	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// ListedPrefixes select the records whose data a listing needs.
var ListedPrefixes = []string{summaryPrefix, aliasPrefix, holdPrefix, lossPrefix}

// silentStreamAge is how long a stream must not have grown before a listing, which does not wait
// for heartbeats, takes its host for lost.
const silentStreamAge = 5 * time.Second

// RunStatus is one row of a listing.
type RunStatus struct {
	Name string
	// Summary covers everything that is saved. Its Recording is zero if IsSealed is false.
	Summary
	IsSealed bool
	IsMarked bool
	IsPinned bool
	// MarkTimes is the result of GetMarkTimes, for a caller that has asked for it.
	MarkTimes
	// IsPartial says that a group which may have more of the run has not answered.
	IsPartial bool `json:"-"`
	// AwaitsEvents says that HasLostHost may only be due to the backlog of a host that is running.
	AwaitsEvents bool `json:"-"`
	// MayExpireEarly says that some stream has the storerpc.EarlyExpiryPrefix.
	MayExpireEarly bool `json:"-"`
	// IsImported says that the recording is in the import directory, not in the stores.
	IsImported bool
	// IsAlias says that the name stands for a combination of the runs in Summary.Runs.
	IsAlias bool
	// Combinations are the recordings that include this run and others.
	Combinations []Summary
	// Holds are those that are saved in the run, active or not.
	Holds []Hold `json:",omitempty"`
}

// Filter selects runs. Zero fields select all; the others must all match.
type Filter struct {
	// RunPattern is a glob of run names.
	RunPattern string
	// Since and Until select the runs that were active at some time between them.
	Since, Until time.Time
	// HostPattern is a glob that matches a host's name or its first component.
	HostPattern string
	// Peers are alternatives, each IP:PORT, IP, :PORT, a CIDR prefix or a Unix socket path.
	Peers []string
	// Labels are each KEY=VALUE, or KEY for any value.
	Labels     []string
	OnlyFailed bool
}

// ListRuns returns the runs in the stores and the imported recordings that match filter,
// newest first. Runs that have ended and that nobody has sealed are sealed on the way.
func (c *Catalog) ListRuns(ctx context.Context, filter Filter) ([]RunStatus, error) {
	statuses, err := c.listWithImports(ctx, func() ([]RunStatus, error) { return c.listStoredRuns(ctx, &filter) })
	if err != nil {
		return nil, err
	}
	return c.FilterRuns(ctx, statuses, filter)
}

// listWithImports adds the imported recordings to the result of listStored, which is called only if there is a client.
func (c *Catalog) listWithImports(ctx context.Context, listStored func() ([]RunStatus, error)) ([]RunStatus, error) {
	statuses, err := c.listImports()
	if err != nil {
		return nil, err
	}
	var stored []RunStatus
	if err = c.options.ClientError; c.client != nil {
		stored, err = listStored()
	}
	if err != nil && (len(statuses) == 0 || ctx.Err() != nil) {
		return nil, err
	} else if err != nil && c.client != nil {
		c.notify("only imported recordings are listed: %v", err)
	}
	return append(stored, statuses...), nil
}

// FilterRuns returns those of statuses that match filter, newest first. It reuses their memory.
func (c *Catalog) FilterRuns(ctx context.Context, statuses []RunStatus, filter Filter) ([]RunStatus, error) {
	statuses = slices.DeleteFunc(statuses, func(status RunStatus) bool { return !filter.matchesSummary(&status) })
	if len(filter.Peers) > 0 {
		isMatch := make([]bool, len(statuses))
		err := forEach(ctx, len(statuses), func(ctx context.Context, index int) (err error) {
			isMatch[index], err = c.matchesPeers(ctx, &statuses[index], filter.Peers)
			return err
		})
		if err != nil {
			return nil, err
		}
		var matches []RunStatus
		for index := range statuses {
			if isMatch[index] {
				matches = append(matches, statuses[index])
			}
		}
		statuses = matches
	}
	slices.SortFunc(statuses, func(a, b RunStatus) int { return CompareRuns(&a, &b) })
	return statuses, nil
}

func (c *Catalog) listImports() (statuses []RunStatus, err error) {
	summaries, err := c.imports.listSummaries()
	for _, summary := range summaries {
		_, markErr := os.Stat(c.imports.getPath(summary.Recording, markExtension))
		statuses = append(statuses, RunStatus{Name: summary.Runs[0], Summary: summary, IsSealed: true, IsImported: true, IsMarked: markErr == nil,
			IsPinned: c.imports.isPinned(summary.Recording)})
	}
	return statuses, err
}

func (c *Catalog) listStoredRuns(ctx context.Context, filter *Filter) ([]RunStatus, error) {
	if c.client == nil {
		return nil, c.options.ClientError
	}
	c.flushAgent(ctx, cmp.Or(filter.RunPattern, "*"))
	return c.listResult(ctx, c.searchRuns(ctx, Search{Filter: *filter}), filter)
}

// listResult describes the runs of a search that match filter, except for its peers.
func (c *Catalog) listResult(ctx context.Context, result SearchResult, filter *Filter) ([]RunStatus, error) {
	statuses, _, err := c.describeResult(ctx, result, filter)
	if err == nil {
		err = c.updateAliases(ctx, statuses)
	}
	return slices.DeleteFunc(statuses, func(status RunStatus) bool { return err != nil || status.IsAlias && !filter.matchesSummary(&status) }), err
}

// describeResult is listResult with all combinations whose names match, as they were sealed. isComplete says that no run is missing.
func (c *Catalog) describeResult(ctx context.Context, result SearchResult, filter *Filter) (_ []RunStatus, isComplete bool, _ error) {
	var statuses []RunStatus
	var hasSaveFailed, hasOmission atomic.Bool
	warnOnce := sync.OnceFunc(func() { c.notify("%s", c.describeUnverifiedListing()) })
	err := c.scanResult(ctx, result, ListedPrefixes, func(runs []*quorum.Run, isVerified bool) {
		if !isVerified {
			hasOmission.Store(true)
			warnOnce()
		}
		runs = slices.DeleteFunc(runs, func(run *quorum.Run) bool { return !matchesGlob(filter.RunPattern, run.Name) })
		batch := make([]RunStatus, len(runs))
		for _, run := range runs {
			if alias, isAlias := FindAlias(run); isAlias {
				batch = append(batch, RunStatus{Name: run.Name, Summary: alias, IsAlias: true, IsSealed: true, IsMarked: hasRecord(run, markRecord), IsPinned: run.IsPinned})
			}
		}
		concurrency, unsealedCount := runConcurrency, countSmallUnsealedRuns(runs)
		if unsealedCount > maxListingSealCount { // the stores are about to seal them
			concurrency = smallScanConcurrency
			hasSaveFailed.Store(true)
		}
		_ = parallel.RunWithLimit(ctx, len(runs), concurrency, func(ctx context.Context, index int) (err error) {
			if result.onlyFailed && unsealedCount > maxListingSealCount && c.hasJustPassed(ctx, runs[index]) {
				return nil
			}
			// One unreadable run must not hide the others.
			if batch[index], err = c.getCurrentStatus(ctx, runs[index], &hasSaveFailed); err != nil && ctx.Err() == nil {
				hasOmission.Store(true)
				c.notify("run %q is not listed: %v", runs[index].Name, err)
			}
			return nil
		})
		statuses = append(statuses, slices.DeleteFunc(batch, func(status RunStatus) bool {
			return status.Name == "" || !status.IsAlias && !filter.matchesSummary(&status)
		})...)
	})
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, false, err
	}
	return statuses, !hasOmission.Load(), nil
}

// A batch of a listing with more than maxListingSealCount unsealed runs of one script each seals none of its runs.
const maxListingSealCount, smallScanConcurrency = 64, 256

func isSmallUnsealedRun(run *quorum.Run) bool {
	return len(run.Streams) > 0 && !IsJoinable(run.Name, 1) && !HasSeal(run)
}

// hasJustPassed reports whether run is small, unsealed and unmarked, and its segment headers show that its script has
// exited with 0. It does not look for lost code, which the seal is about to do.
func (c *Catalog) hasJustPassed(ctx context.Context, run *quorum.Run) bool {
	if !isSmallUnsealedRun(run) || !run.IsVerified || len(listAbsentWitnessedStreams(run)) > 0 ||
		slices.ContainsFunc(run.Records, func(record quorum.Object) bool { return !isWitness(record) }) {
		return false
	}
	scanner := runScanner{client: c.client}
	if scanner.scanRun(ctx, run) != nil {
		return false
	}
	set := scanSet{runs: []runState{{name: run.Name, isVerified: true}}, isLive: isAlwaysLive}
	for _, scan := range scanner.listScans() {
		set.scans = append(set.scans, scan.reduceToOutline())
	}
	processes := buildManifest(&set).listProcesses()
	return len(processes) == 1 && processes[0].WaitStatus == 0 && len(processes[0].Gaps) == 0
}

func countSmallUnsealedRuns(runs []*quorum.Run) (count int) {
	for _, run := range runs {
		if isSmallUnsealedRun(run) {
			count++
		}
	}
	return count
}

// getCurrentStatus is getRunStatus, but lists run again if one of its objects has expired meanwhile.
func (c *Catalog) getCurrentStatus(ctx context.Context, run *quorum.Run, hasSaveFailed *atomic.Bool) (RunStatus, error) {
	status, err := c.getRunStatus(ctx, run, hasSaveFailed)
	if errors.Is(err, quorum.ErrNotFound) {
		if run, err = c.client.GetRun(ctx, run.Name); err == nil {
			return c.getRelistedStatus(ctx, run, hasSaveFailed)
		}
	}
	return status, err
}

// getRelistedStatus is getRunStatus for a snapshot that may be unverified although the listing was verified.
func (c *Catalog) getRelistedStatus(
	ctx context.Context, run *quorum.Run, hasSaveFailed *atomic.Bool,
) (RunStatus, error) {
	if !run.IsVerified && len(run.Streams) == 0 {
		return RunStatus{}, newUnverifiedRunError(run)
	} else if !run.IsVerified {
		c.notify("%s", c.describeUnverifiedListing())
	}
	return c.getRunStatus(ctx, run, hasSaveFailed)
}

// getRunStatus returns the zero RunStatus for a run without streams.
func (c *Catalog) getRunStatus(ctx context.Context, run *quorum.Run, hasSaveFailed *atomic.Bool) (RunStatus, error) {
	if len(run.Streams) == 0 {
		return RunStatus{}, nil
	}
	status := DescribeRun(run)
	status.IsPartial = len(run.AbsentGroups) > 0
	if len(status.Holds) > 0 && !c.areHoldsConfirmed(ctx, run) {
		status.Holds = nil
	}
	if c.updateLostHosts(ctx, &status); !status.IsSealed {
		if _, err := c.summarizeUnsealed(ctx, run, &status, hasSaveFailed); err != nil {
			return RunStatus{}, err
		}
	} else if status.needsMigration() && c.completeSummary(ctx, &status.Summary) != nil {
		status.IsIncomplete = status.GapCount > 0 // without the manifest, any gap may hide a failure
	}
	status.AwaitsEvents = c.isAwaitingEvents(ctx, &status)
	return status, nil
}

// needsMigration reports whether the summary is of version 0.1.0, and the fields that it lacks may not be zero.
func (s *Summary) needsMigration() bool {
	return s.Version == 0 && (s.GapCount > 0 || s.ProcessCount > 1)
}

// SummarizeRun describes a run that has streams, with all its peers and failures. It saves nothing.
func (c *Catalog) SummarizeRun(ctx context.Context, run *quorum.Run) (status RunStatus, err error) {
	if status = DescribeRun(run); !status.IsSealed {
		err = c.summarizeSegments(ctx, run, &status)
	} else if status.IsTruncated() || status.MayLackResources() {
		err = c.CompleteStatus(ctx, &status)
	}
	return status, err
}

// summarizeSegments sets the Summary of status without a manifest, and saves nothing.
func (c *Catalog) summarizeSegments(ctx context.Context, run *quorum.Run, status *RunStatus) error {
	var isReadOnly atomic.Bool
	isReadOnly.Store(true)
	manifest, err := c.summarizeUnsealed(ctx, run, status, &isReadOnly)
	if err != nil {
		return err
	}
	return c.addLegacyResources(ctx, manifest, &status.Summary)
}

// CompleteStatus gives a listed run all its peers, resources and failures, of which a saved summary has only the first.
func (c *Catalog) CompleteStatus(ctx context.Context, status *RunStatus) error {
	if !status.IsSealed && !status.HasLegacyStreams {
		return nil
	}
	if status.IsSealed {
		// The summary outlives a manifest that a delta has replaced, if the later starts expire.
		switch manifest, err := c.fetchManifest(ctx, event.Hash(status.Recording)); {
		case err == nil:
			status.Summary = manifest.computeFullSummary()
			return c.addLegacyResources(ctx, manifest.Manifest, &status.Summary)
		case !errors.Is(err, quorum.ErrNotFound) || status.needsMigration():
			return err
		case !status.IsTruncated() && !status.HasLegacyStreams:
			return nil
		}
	}
	run, err := c.client.GetRun(ctx, status.Name)
	if err != nil {
		return err
	}
	var current RunStatus
	switch err := c.summarizeSegments(ctx, run, &current); {
	case err != nil:
		return err
	case !status.IsSealed:
		status.Resources, status.ResourceCount, status.HasLegacyStreams = current.Resources, current.ResourceCount, false
	case current.Input != status.Input || !run.IsVerified:
		return fmt.Errorf("manifest of recording %s: %w", FormatID(status.Recording), quorum.ErrNotFound)
	default:
		current.Recording = status.Recording
		status.Summary = current.Summary
	}
	return nil
}

// completeSummary computes a saved summary again from its manifest, with all peers and failures.
func (c *Catalog) completeSummary(ctx context.Context, summary *Summary) error {
	manifest, err := c.fetchManifest(ctx, event.Hash(summary.Recording))
	if err == nil {
		*summary = manifest.computeFullSummary()
	}
	return err
}

// DescribeRun returns what the records of a run say. The Summary is zero unless the run is sealed.
func DescribeRun(run *quorum.Run) RunStatus {
	status, summaries := RunStatus{Name: run.Name, IsMarked: hasRecord(run, markRecord), IsPinned: run.IsPinned}, listSummaries(run, summaryPrefix)
	status.Summary, status.IsSealed = findFinalSummary(summaries, HashRun(run), hasLossEvidence(run, summaries))
	status.MayExpireEarly = run.AllowsEarlyExpiry()
	for _, record := range ListHoldRecords(run) {
		status.Holds = append(status.Holds, record.Holds...)
	}
	for _, summary := range summaries {
		if len(summary.Runs) > 1 {
			status.Combinations = append(status.Combinations, summary)
		}
	}
	return status
}

// summarizeUnsealed scans a run without waiting, and seals it if all its processes have ended.
// After one failure to save it writes nothing, or full stores would cost a timeout per run.
func (c *Catalog) summarizeUnsealed(ctx context.Context, run *quorum.Run, status *RunStatus, hasSaveFailed *atomic.Bool) (*Manifest, error) {
	sealer := c.newSealer(1)
	if err := sealer.scanRuns(ctx, []*quorum.Run{run}); err != nil {
		return nil, err
	}
	// The end of a script may be in an absent group.
	manifest := sealer.buildManifest(func(*Stream) bool { return len(run.AbsentGroups) == 0 })
	hasOpenProcess := manifest.countGaps(event.GapStillRunning) > 0
	switch {
	case hasSaveFailed.Load() || !run.IsVerified:
	case hasOpenProcess:
		if sealer.scanners[0].saveCheckpoint(ctx, sealer.scanners[0].getCommandInterval(c.checkpointInterval)) != nil {
			hasSaveFailed.Store(true)
		}
	default:
		if sealed, err := sealer.saveManifest(ctx, manifest); err == nil {
			status.Summary, status.IsSealed = sealed.computeSummary(), true
			return manifest, nil
		}
		hasSaveFailed.Store(true)
	}
	if hasOpenProcess && run.IsVerified {
		var err error
		if manifest, err = sealer.markLostHosts(ctx, run, manifest); err != nil {
			return nil, err
		}
	}
	sealer.markUnknownScripts(ctx, manifest)
	status.Summary = manifest.summarizeFully()
	return manifest, nil
}

// markLostHosts returns ifAllLive, the manifest of the snapshot run, with a lost tail for each process whose host is silent.
//
// The ages are read after the snapshot, so an old stream may as well have ended since. A host is
// therefore lost only if a listing that follows the ages has neither more of its streams nor its scripts' ends.
func (s *sealer) markLostHosts(ctx context.Context, run *quorum.Run, ifAllLive *Manifest) (*Manifest, error) {
	ages, err := s.catalog.client.GetStreamAges(ctx, run)
	if err != nil {
		return ifAllLive, ctx.Err()
	}
	isRecent := s.catalog.newLivenessTest(ages.Saved)
	if s.buildManifest(isRecent).countGaps(event.GapStillRunning) == ifAllLive.countGaps(event.GapStillRunning) {
		return ifAllLive, nil
	}
	current, err := s.catalog.getVerifiedRun(ctx, run.Name)
	if err != nil {
		return ifAllLive, ctx.Err()
	}
	lengths := map[string]uint64{}
	for _, stream := range run.Streams {
		if !hasStream(current, stream.Name) {
			return nil, fmt.Errorf("stream %q: %w", stream.Name, quorum.ErrNotFound)
		}
		lengths[stream.Name] = stream.Length
	}
	if err := s.scanRuns(ctx, []*quorum.Run{current}); err != nil {
		return nil, err
	}
	return s.buildManifest(func(stream *Stream) bool { return isRecent(stream) || stream.SegmentCount > lengths[stream.Name] }), nil
}

// newLivenessTest goes by the stores' clocks, since that of a stream's host may be wrong.
func (c *Catalog) newLivenessTest(ages map[string]time.Duration) func(*Stream) bool {
	return func(stream *Stream) bool { return ages[stream.Name] < c.silentStreamAge }
}

// summarizeFully returns a summary with all peers and failures, and no Recording.
func (m *Manifest) summarizeFully() Summary {
	return (&sealedManifest{Manifest: m}).computeFullSummary()
}

// matchesGlob reports whether name is, or matches, pattern. The empty pattern matches
// every name, and a wildcard also matches "/".
func matchesGlob(pattern, name string) bool {
	return pattern == "" || pattern == name || glob.MatchText(pattern, name)
}

func (f *Filter) matchesSummary(status *RunStatus) bool {
	isMissing := func(label string) bool {
		return !slices.ContainsFunc(status.Labels, func(actual string) bool { return MatchLabel(label, actual) })
	}
	return matchesGlob(f.RunPattern, status.Name) &&
		(status.IsRunning || !status.EndTime.Before(f.Since)) &&
		(f.Until.IsZero() || !status.StartTime.After(f.Until)) &&
		(f.HostPattern == "" || slices.ContainsFunc(status.Hosts, f.MatchesHost)) &&
		(!f.OnlyFailed || status.IsFailed()) &&
		!slices.ContainsFunc(f.Labels, isMissing)
}

// matchesPeers reads the manifest only if the summary's partial list does not decide.
func (c *Catalog) matchesPeers(ctx context.Context, status *RunStatus, patterns []string) (bool, error) {
	isMatch := func(peer string) bool {
		return slices.ContainsFunc(patterns, func(pattern string) bool { return MatchPeer(pattern, peer) })
	}
	if hasMatch := slices.ContainsFunc(status.Peers, isMatch); hasMatch || len(status.Peers) == status.PeerCount {
		return hasMatch, nil
	}
	if status.IsImported {
		opened, err := openArchive(c.imports.getPath(status.Recording, archiveExtension))
		if err != nil {
			return false, err
		}
		defer opened.close()
		return slices.ContainsFunc(opened.manifest.listPeers(), isMatch), nil
	}
	manifest, err := c.fetchManifest(ctx, event.Hash(status.Recording))
	if errors.Is(err, quorum.ErrNotFound) { // it has expired or been superseded since the listing, and may have matched
		return true, nil
	} else if err != nil {
		return false, fmt.Errorf("run %q: %w", status.Name, err)
	}
	return slices.ContainsFunc(manifest.listPeers(), isMatch), nil
}

// matchSocketPath reports whether pattern is a path that may name the Unix socket peer. A relative path may start in any directory.
func matchSocketPath(pattern, peer string) bool {
	if _, err := netip.ParsePrefix(pattern); err == nil || strings.HasPrefix(pattern, "@") || strings.HasPrefix(peer, "@") {
		return false
	}
	endsWithRelativePath := func(full, relative string) bool {
		return !path.IsAbs(relative) && strings.HasSuffix(path.Clean("/"+full), path.Clean("/"+relative))
	}
	return path.Clean(pattern) == path.Clean(peer) || endsWithRelativePath(pattern, peer) || endsWithRelativePath(peer, pattern)
}

// MatchPeer reports whether peer matches an element of Filter.Peers.
func MatchPeer(pattern, peer string) bool {
	address, err := netip.ParseAddrPort(peer)
	if err != nil || pattern == peer {
		return pattern == peer || matchSocketPath(pattern, peer) || matchHostName(pattern, peer)
	}
	if prefix, err := netip.ParsePrefix(pattern); err == nil {
		return prefix.Contains(address.Addr())
	}
	return pattern == address.Addr().String() || pattern == fmt.Sprintf(":%d", address.Port())
}
