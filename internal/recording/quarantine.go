package recording

// No listing shows what a store has quarantined, so a deletion that concerns it has to ask.

import (
	"context"
	"fmt"
	"slices"

	"reprise/internal/storage/quorum"
)

// findRemovableQuarantined returns the quarantined parts of a run that is about to be removed. Unless force is set, it fails if one is pinned.
func (c *Catalog) findRemovableQuarantined(ctx context.Context, runName string, force bool) ([]quorum.QuarantinedRun, error) {
	parts, err := c.client.FindQuarantined(ctx, runName)
	if index := slices.IndexFunc(parts, func(part quorum.QuarantinedRun) bool { return part.IsPinned }); index >= 0 && !force {
		return nil, fmt.Errorf("run %q is pinned in the quarantine of %s; see 'reprise cluster quarantine', or pass --force", runName, parts[index].StoreName)
	}
	if err != nil { // that store keeps a pinned part by itself
		c.notify("a store does not answer; if it has a quarantine, a part of run %q may stay there: %v", runName, err)
	}
	return parts, nil
}

func (c *Catalog) discardQuarantined(ctx context.Context, parts []quorum.QuarantinedRun) error {
	for _, part := range parts {
		if err := c.client.DiscardQuarantined(ctx, part.StoreName, part.Run); err != nil {
			return fmt.Errorf("run %q is removed, except for its quarantined part, which 'reprise cluster quarantine discard' deletes: %w", part.Run, err)
		}
	}
	return nil
}

// mayBeQuarantined reports whether a store that is up may have quarantined a part of the run runName.
func (c *Catalog) mayBeQuarantined(ctx context.Context, runName string) bool {
	if !c.client.HasQuarantine() {
		return false
	}
	parts, err := c.client.FindQuarantined(ctx, runName) // a store does not answer while it restores a run
	return len(parts) > 0 || err != nil
}

// areMembersQuarantined reports whether each run of the combination alias is in a quarantine or has streams.
func (c *Catalog) areMembersQuarantined(ctx context.Context, alias *Summary) (bool, error) {
	runs, err := c.getRuns(ctx, alias.Runs)
	if err != nil {
		return false, err
	}
	for _, run := range runs {
		if len(run.Streams) > 0 || c.mayBeQuarantined(ctx, run.Name) {
			continue
		}
		// A restore may have ended since the listing.
		if run, err = c.getVerifiedRun(ctx, run.Name); err != nil || len(run.Streams) == 0 {
			return false, err
		}
	}
	return true, nil
}
