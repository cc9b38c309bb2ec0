package recording

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"reprise/internal/base/atomicfile"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// findChangeable resolves a name whose retention is to change. An export file has none.
func (c *Catalog) findChangeable(ctx context.Context, name string) (*target, error) {
	found, err := c.findTarget(ctx, name)
	if err == nil && found.archivePath != "" && !found.isImported {
		return nil, fmt.Errorf("%s is an export file, not a run in the stores or an imported recording", name)
	}
	return found, err
}

// changeRuns applies change to each run of a recording, and to the name of a combination.
func (t *target) changeRuns(ctx context.Context, change func(ctx context.Context, run string) error) error {
	names := getRunNames(t.runs)
	if t.alias != "" {
		names = append(names, t.alias)
	}
	return forEach(ctx, len(names), func(ctx context.Context, index int) error { return change(ctx, names[index]) })
}

// PinRun exempts the runs that name stands for from expiry. An imported recording never expires.
func (c *Catalog) PinRun(ctx context.Context, name string) error {
	found, err := c.findChangeable(ctx, name)
	if err != nil {
		return err
	}
	return found.changeRuns(ctx, c.client.Pin)
}

// UnpinRun withdraws the pins of the runs that name stands for.
func (c *Catalog) UnpinRun(ctx context.Context, name string) error {
	found, err := c.findChangeable(ctx, name)
	if err != nil {
		return err
	}
	return found.changeRuns(ctx, c.client.Unpin)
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
	return found.changeRuns(ctx, c.markRun)
}

// markRun holds a pin while it saves the mark, which every later expiry sees. A confirmed
// mark therefore never loses to an expiry, just as a confirmed pin does not.
func (c *Catalog) markRun(ctx context.Context, name string) error {
	before, err := c.client.GetRun(ctx, name)
	if err != nil {
		return err
	}
	if err := c.client.Pin(ctx, name); err != nil {
		return err
	}
	if err := c.client.PutRecord(ctx, name, markRecord+"/"+rand.Text(), before.EncodeCoverage()); err != nil || before.IsPinned {
		return err
	}
	// A reader may pin but not unpin, and the pin is harmless on a run that is kept anyway.
	if err := c.client.Unpin(ctx, name); !errors.Is(err, quorum.ErrDenied) {
		return err
	}
	return nil
}

// GetCoverage returns the streams that the run's pins and marks keep, and those of its combinations for which keepsRuns holds.
func (c *Catalog) GetCoverage(ctx context.Context, run *quorum.Run, keepsRuns func(*Summary) bool) (quorum.Coverage, error) {
	coverage, err := c.client.GetPinCoverage(ctx, run)
	for _, record := range run.Records {
		if strings.HasPrefix(record.Name, markRecord) && err == nil {
			var data []byte
			data, err = c.client.GetRecord(ctx, run.Name, record.Name)
			coverage.AddEncoded(data)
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
			return c.removeCombination(ctx, run)
		case force && len(run.Streams) == 0 && run.HasInterruptedExpiry():
			return c.client.Remove(ctx, name)
		}
	}
	found, err := c.findChangeable(ctx, name)
	if err != nil {
		return err
	}
	if found.isImported {
		var id Hash
		if id.UnmarshalText([]byte(filepath.Base(getSibling(found.archivePath, "")))) == nil {
			c.cache.RemoveRecording(event.Hash(id))
		}
		return removeImport(found.archivePath)
	}
	if len(found.runs) > 1 && !force {
		return fmt.Errorf("recording %q combines %d runs; --force removes all of them", name, len(found.runs))
	}
	for _, run := range found.runs {
		if run.IsPinned && !force {
			return fmt.Errorf("run %q is pinned; unpin it, or pass --force", run.Name)
		}
		for _, summary := range listSummaries(run, summaryPrefix) {
			c.cache.RemoveRecording(event.Hash(summary.Recording))
		}
	}
	return forEach(ctx, len(found.runs), func(ctx context.Context, index int) error { return c.removeStoredRun(ctx, found.runs[index]) })
}
