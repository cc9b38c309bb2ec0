package quorum

// A backup can bring the tombstone of a run that another backup has restored, and that was pinned since. The other two stores
// refuse it, but the run is safe only once all three have a copy in a generation that the tombstone does not name.

import (
	"context"
	"fmt"
	"slices"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// CopyPastTombstones makes that copy of what the named store has removed of the snapshot run, if a pin, mark or combination that it has not removed covers it.
func (c *Client) CopyPastTombstones(ctx context.Context, run *Run, storeName string) error {
	keepsStreams := func(listed Object) bool { return storerpc.KeepsStreams(listed.Key) }
	if !slices.ContainsFunc(run.objects, keepsStreams) || run.HasExpiryIntent() {
		return nil
	}
	member, err := c.findMember(storeName)
	if err != nil {
		return err
	}
	var candidates []byte
	for _, listed := range run.objects {
		candidates = object.AppendRemoval(candidates, object.NewRemoval(listed.Info))
	}
	found, err := c.findRemoved(ctx, member, candidates, 0)
	if err != nil || len(found) == 0 {
		return err
	}
	if run, err = c.getVerifiedRun(ctx, run.Name); err != nil || run.HasExpiryIntent() { // the removal may have followed the snapshot
		return err
	}
	removals := object.NewRemovals(found)
	isRemoved := func(listed Object) bool { return removals.Covers(listed.GetFingerprint(), listed.Length) }
	var coverage Coverage
	holders := slices.DeleteFunc(run.ListObjects(), func(listed Object) bool { return !keepsStreams(listed) || isRemoved(listed) })
	if err := c.AddCoverage(ctx, holders, &coverage); err != nil {
		return err
	}
	needsCopy := func(listed Object) bool {
		isNeeded := listed.Kind != object.KindStream || coverage.Includes(listed.Name)
		return isNeeded && isRemoved(listed) && !keepsStreams(listed) && slices.Contains(listed.group.members[:], member)
	}
	if !slices.ContainsFunc(run.Streams, needsCopy) { // it has the latest generations
		return nil
	}
	for _, kind := range copiedKinds {
		for _, original := range run.selectObjects(kind) {
			if !needsCopy(original) {
				continue
			}
			if err := c.copyPastGeneration(ctx, original, original.Generation, storeName); err != nil {
				return fmt.Errorf("copy the pinned run %q, which %s has removed: %w", run.Name, storeName, err)
			}
		}
	}
	return nil
}
