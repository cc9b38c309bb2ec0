package recording

import (
	"context"

	"reprise/internal/storage/quorum"
)

// This file has the steps of a store's maintenance that need the sealer. Package retention schedules them.

// AdvanceRun seals a run that has stopped growing, and checkpoints one that has grown much.
func (c *Catalog) AdvanceRun(ctx context.Context, run *quorum.Run, isUnchanged bool) error {
	if !isUnchanged && !needsCheckpoint(run, c.checkpointInterval) {
		return nil
	}
	sealer := c.newSealer(1)
	if err := sealer.scanRuns(ctx, []*quorum.Run{run}); err != nil {
		return err
	}
	if !isUnchanged {
		return sealer.scanners[0].saveCheckpoint(ctx, c.checkpointInterval)
	}
	sealed, err := sealer.saveManifest(ctx, sealer.buildManifest(isNeverLive))
	if err == nil {
		c.cache.RemoveRecording(sealed.id)
	}
	return err
}

// RescanRun describes a run from its segments alone, without its summaries and checkpoints.
func (c *Catalog) RescanRun(ctx context.Context, run *quorum.Run) (RunStatus, error) {
	sealer := c.newSealer(1)
	sealer.scanners[0].scans = map[string]*streamScan{}
	if err := sealer.scanRuns(ctx, []*quorum.Run{run}); err != nil {
		return RunStatus{}, err
	}
	status := DescribeRun(run)
	status.Summary = (&sealedManifest{Manifest: sealer.buildManifest(isNeverLive)}).computeSummary()
	return status, nil
}
