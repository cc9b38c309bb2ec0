package recording

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"reprise/internal/base/atomicfile"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// findChangeable resolves a name whose retention is to change. An export file has none.
func (c *Catalog) findChangeable(ctx context.Context, name string) (*target, error) {
	found, err := c.findConfirmedTarget(ctx, name)
	if err != nil {
		return nil, err
	}
	if found.archivePath != "" && !found.isImported {
		return nil, fmt.Errorf("%s is an export file, not a run in the stores or an imported recording", name)
	}
	if found.isShortIDPrefix(name) {
		c.notify("no run is named %q, which is a prefix of the recording ID %s", name, FormatID(found.getID()))
	}
	return found, nil
}

// findRemovable is findChangeable for a command that can cause a deletion. The name of a run that is gone, such as 4711, may be a prefix of any ID.
func (c *Catalog) findRemovable(ctx context.Context, name string) (*target, error) {
	found, err := c.findChangeable(ctx, name)
	if err == nil && found.isShortIDPrefix(name) {
		return nil, fmt.Errorf("%w is named %q: removing or unpinning takes at least %d digits of a recording ID", ErrNotFound, name, shortIDLength)
	}
	return found, err
}

// changeRuns applies change to each run of a recording, and last to the name of a combination, whose state therefore shows a complete change.
func (t *target) changeRuns(ctx context.Context, change func(ctx context.Context, run string) error) error {
	err := forEach(ctx, len(t.runs), func(ctx context.Context, index int) error { return change(ctx, t.runs[index].Name) })
	if err != nil || t.alias == "" {
		return err
	}
	return change(ctx, t.alias)
}

func (c *Catalog) getVerifiedRun(ctx context.Context, name string) (*quorum.Run, error) {
	run, err := c.client.GetRun(ctx, name)
	if err == nil && !run.IsVerified {
		return nil, fmt.Errorf("list run %q: %w", name, quorum.ErrNoQuorum)
	}
	return run, err
}

// MarkFailed makes the runs that name stands for count as failed, which also keeps them.
func (c *Catalog) MarkFailed(ctx context.Context, name string) error {
	found, err := c.findChangeable(ctx, name)
	if err != nil {
		return err
	}
	if found.isImported {
		return atomicfile.WriteFile(getSibling(found.archivePath, markExtension), nil, privateFileMode)
	}
	return found.changeRuns(ctx, func(ctx context.Context, runName string) error { return c.markRun(ctx, found, runName) })
}

func listRecords(run *quorum.Run, prefix string) []quorum.Object {
	return slices.DeleteFunc(slices.Clone(run.Records), func(record quorum.Object) bool { return !strings.HasPrefix(record.Name, prefix) })
}

// CountMarks returns how often run has been marked.
func CountMarks(run *quorum.Run) int { return len(listRecords(run, markRecord)) }

// IsMarked reports whether a run of the recording had a mark when it was opened from the stores.
func (r *Recording) IsMarked() bool {
	return slices.ContainsFunc(r.runs, func(run *quorum.Run) bool { return CountMarks(run) > 0 })
}

// MarkTimes describes the marks of a run. It is zero if a mark covers all streams or none.
type MarkTimes struct {
	// MarkedEnds are, sorted, the times at which the starts that each mark covers have ended.
	MarkedEnds []time.Time `json:",omitzero"`
	// StartsNearMarks is Summary.NearbyStarts for MarkedEnds.
	StartsNearMarks []Interval `json:",omitzero"`
}

// GetMarkTimes scans the segment headers of run since its last checkpoint.
func (c *Catalog) GetMarkTimes(ctx context.Context, run *quorum.Run) (times MarkTimes, err error) {
	sealer := c.newSealer(1)
	if err := sealer.scanners[0].scanRun(ctx, run); err != nil {
		return times, err
	}
	starts := groupByScript(sealer.scanners[0].listScans())
	var lifetimes, ends []Interval
	for _, scans := range starts {
		lifetimes = append(lifetimes, computeScannedLifetime(scans))
	}
	for _, mark := range listRecords(run, markRecord) {
		var coverage quorum.Coverage
		var covered []Interval
		err := c.client.AddCoverage(ctx, []quorum.Object{mark}, &coverage)
		for index, scans := range starts {
			if slices.ContainsFunc(scans, func(scan *streamScan) bool { return coverage.Includes(scan.Stream.Name) }) {
				covered = append(covered, lifetimes[index])
			}
		}
		endTime := computeSpan(covered).End
		if err != nil || coverage.IsTotal() || endTime.Unix() <= 0 {
			return MarkTimes{}, err
		}
		times.MarkedEnds, ends = append(times.MarkedEnds, endTime), append(ends, Interval{endTime, endTime})
	}
	slices.SortFunc(times.MarkedEnds, time.Time.Compare)
	sortByStart(lifetimes)
	times.StartsNearMarks = listNearbyStarts(lifetimes, ends)
	return times, nil
}

func computeScannedLifetime(scans []*streamScan) Interval {
	var intervals []Interval
	for _, scan := range scans {
		endTime := time.Unix(0, scan.Stream.LastTime).UTC()
		if scan.Stream.LastTime != 0 {
			intervals = append(intervals, Interval{endTime, endTime})
		}
		for _, script := range scan.Scripts {
			intervals = append(intervals, Interval{script.StartTime.UTC(), endTime})
		}
	}
	return computeSpan(intervals)
}

// GetCoverage returns the streams that the run's pins and marks keep, and those of its combinations for which keepsRuns holds.
func (c *Catalog) GetCoverage(ctx context.Context, run *quorum.Run, keepsRuns func(*Summary) bool) (quorum.Coverage, error) {
	coverage, err := c.client.GetPinCoverage(ctx, run)
	if err == nil {
		err = c.client.AddCoverage(ctx, listRecords(run, markRecord), &coverage)
	}
	if records := listRecords(run, coverageRecord); err == nil && len(records) > 0 && keepsRuns(&Summary{Runs: []string{run.Name}}) {
		var sealed quorum.Coverage
		err = c.client.AddCoverage(ctx, records, &sealed)
		for _, stream := range run.Streams { // others may have expired before the failure
			if sealed.Includes(stream.Name) {
				coverage.AddStream(stream.Name)
			}
		}
	}
	for _, combination := range DescribeRun(run).Combinations {
		if !keepsRuns(&combination) || err != nil {
			continue
		}
		var manifest *sealedManifest
		if manifest, err = c.fetchManifest(ctx, event.Hash(combination.Recording)); errors.Is(err, quorum.ErrNotFound) { // one of its runs was removed
			coverage.AddEncoded(nil)
			err = nil
		} else if err == nil {
			for _, stream := range manifest.Streams {
				coverage.AddStream(stream.Name)
			}
		}
	}
	return coverage, err
}

// RemoveRun removes a run with all its recordings, an imported recording, or the name of a
// combination. Unless force is set, it refuses what is pinned and a combination's ID.
func (c *Catalog) RemoveRun(ctx context.Context, name string, force bool) error {
	if c.client != nil && name != "" {
		// The name of a combination can be removed even after one of its runs has been, and so can the remains of an expiry.
		switch run, err := c.client.GetRun(ctx, name); {
		case err != nil:
		case hasRecord(run, aliasPrefix) && run.IsPinned && !force:
			return fmt.Errorf("combination %q is pinned; unpin it, or pass --force", name)
		case hasRecord(run, aliasPrefix):
			return c.removeCombination(ctx, run, force)
		case force && len(run.Streams) == 0 && run.HasInterruptedExpiry():
			return c.client.Remove(ctx, name)
		case force && len(run.Streams) == 0:
			if isLost, _ := c.HasLostStreams(ctx, run); isLost { // after an error the name is looked up as usual
				return c.client.Remove(ctx, name)
			}
		}
	}
	found, err := c.findRemovable(ctx, name)
	if err != nil {
		return err
	}
	if found.alias != "" { // the first listing has failed, or has preceded the seal
		return fmt.Errorf("remove combination %q: %w", name, quorum.ErrRunChanged)
	}
	if found.isImported {
		return c.removeImportedRecording(found, name, force)
	}
	// An import has the ID of its original, and no other name selects it. The stores may have the only other copy.
	if imported := c.imports.findTarget(found.getID()); imported != nil && found.hasIDPrefix(name) {
		if err = c.removeImportedRecording(imported, name, force); err == nil {
			c.notify("removed only this host's import of %q; the stores have it too, and another rm removes its runs", name)
		}
		return err
	}
	if len(found.runs) > 1 && !force {
		return fmt.Errorf("recording %q combines %d runs; --force removes all of them", name, len(found.runs))
	}
	quarantined := make([][]quorum.QuarantinedRun, len(found.runs))
	err = forEach(ctx, len(found.runs), func(ctx context.Context, index int) (err error) {
		run := found.runs[index]
		if run.IsPinned && !force {
			return fmt.Errorf("run %q is pinned; unpin it, or pass --force", run.Name)
		}
		quarantined[index], err = c.findRemovableQuarantined(ctx, run.Name, force)
		return err
	})
	if err != nil {
		return err
	}
	for _, run := range found.runs {
		for _, summary := range listSummaries(run, summaryPrefix) {
			c.cache.RemoveRecording(event.Hash(summary.Recording))
		}
	}
	// Nothing says to which run a cached chunk, payload or code file belongs, and the stores have those of all others.
	defer c.cache.RemoveBlobs(func(content io.Reader) bool {
		runNames := readManifestRuns(content)
		return len(runNames) > 0 && !slices.ContainsFunc(found.runs, func(run *quorum.Run) bool { return slices.Contains(runNames, run.Name) })
	})
	defer c.noteRemainingImports(found.runs)
	return forEach(ctx, len(found.runs), func(ctx context.Context, index int) error {
		if err := c.removeStoredRun(ctx, found.runs[index].Name, force); errors.Is(err, quorum.ErrPinned) {
			return fmt.Errorf("run %q is pinned; unpin it, or pass --force", found.runs[index].Name)
		} else if err != nil {
			return err
		}
		return c.discardQuarantined(ctx, quarantined[index])
	})
}
