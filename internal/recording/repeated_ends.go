package recording

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// omitRepeatedEnds returns the runs for which isRepeatedEnd is false. The removal of the others gave no notice
// that they could return, so a combination must not keep them. It fails with ErrNotFound if no run is left.
func (c *Catalog) omitRepeatedEnds(ctx context.Context, runs []*quorum.Run) ([]*quorum.Run, error) {
	kept := slices.Clone(runs)
	err := forEach(ctx, len(runs), func(ctx context.Context, index int) error {
		isRepeated, err := c.isRepeatedEnd(ctx, runs[index])
		if _, isUndecodable := errors.AsType[undecodableError](err); isUndecodable {
			return nil // the seal reports it
		}
		if isRepeated {
			kept[index] = nil
		}
		return err
	})
	if kept = slices.DeleteFunc(kept, func(run *quorum.Run) bool { return run == nil }); err == nil && len(kept) == 0 {
		err = fmt.Errorf("%w matches the selection: run %q has been removed", ErrNotFound, runs[0].Name)
	}
	return kept, err
}

// isRepeatedEnd reports whether all scripts of run were removed after their end, which an agent has then saved again.
func (c *Catalog) isRepeatedEnd(ctx context.Context, run *quorum.Run) (bool, error) {
	isRemoved, err := c.findRemovedScripts(ctx, run)
	if err != nil || len(isRemoved) == 0 || isRemoved[scriptPrefix] {
		return false, err
	}
	manifest, err := c.loadCurrentManifest(ctx, run, new(DescribeRun(run)))
	if err != nil || slices.ContainsFunc(manifest.Scripts, func(script event.Script) bool {
		return !isRemoved[getEndedRecordName(script.ID)] || isRemoved[getScriptRecordName(script.ID)]
	}) {
		return false, err
	}
	isRestored, err := c.findRestoredStreams(ctx, run)
	return err == nil && len(isRestored) == 0, err
}
