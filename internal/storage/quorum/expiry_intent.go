package quorum

// The data of an intent to expire lists the streams, records and links that the expiry will remove,
// as a tombstone does. Its name starts with the highest generation among the run's objects.

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/storage/object"
)

// encodeIntentData returns the data of the intent to expire run.
func encodeIntentData(run *Run) (data []byte) {
	for _, listed := range run.selectObjects(copiedKinds...) {
		data = object.AppendRemoval(data, object.NewRemoval(listed.Info))
	}
	return data[:min(len(data), object.MaxDataSize)]
}

// getLastGeneration returns the highest generation that any of intents can remove.
func getLastGeneration(intents ...Object) (lastGeneration uint64) {
	for _, intent := range intents {
		text, _, _ := strings.Cut(intent.Name, "-")
		generation, _ := strconv.ParseUint(text, 10, 64)
		lastGeneration = max(lastGeneration, generation)
	}
	return lastGeneration
}

// countPresent returns how many entries of an intent with the given lastGeneration
// the run has in full, in minGeneration or later.
func (r *Run) countPresent(entries []object.Removal, lastGeneration, minGeneration uint64) int {
	present := object.Removals{}
	for _, listed := range r.objects {
		if listed.Generation < minGeneration {
			continue
		}
		for listed.Generation = 0; listed.Generation <= lastGeneration; listed.Generation++ {
			present.Add(object.NewRemoval(listed.Info))
		}
	}
	return countCovered(present, entries)
}

func countCovered(removals object.Removals, entries []object.Removal) (count int) {
	for _, entry := range entries {
		if removals.Covers(entry.Fingerprint, uint64(entry.Length)) {
			count++
		}
	}
	return count
}

// confirmRemoval reports whether tombstones for all the entries in an intent's data are saved, which must precede its
// withdrawal. A listing does not show that: a tombstone on one store hides the run from it, and not from the next listing,
// on which a pin could be confirmed. It saves only removals that a store already has.
func (c *Client) confirmRemoval(ctx context.Context, data []byte) (isSaved bool, err error) {
	entries, err := object.DecodeRemovals(data)
	if err != nil {
		return false, err
	}
	saved := object.Removals{}
	for _, group := range c.getGroups() {
		for _, member := range group.members {
			if countCovered(saved, entries) == len(entries) {
				return true, nil
			}
			// The entries that only a failed store has removed stay unconfirmed.
			found, _ := c.findRemoved(ctx, member, data, 0)
			var tombstone []byte
			for _, removal := range found {
				if !saved.Covers(removal.Fingerprint, uint64(removal.Length)) {
					tombstone = object.AppendRemoval(tombstone, removal)
					saved.Add(removal)
				}
			}
			if err := c.saveRemovals(ctx, group, tombstone, object.Key{}); err != nil {
				return false, err
			}
		}
	}
	return countCovered(saved, entries) == len(entries), nil
}

// selectFinishedIntents returns those of run's intents to expire for which confirmRemoval succeeds.
func (c *Client) selectFinishedIntents(ctx context.Context, run *Run) []Object {
	return slices.DeleteFunc(run.selectObjects(object.KindExpiry), func(intent Object) bool {
		data, err := c.readData(ctx, intent.Key)
		if err != nil {
			return true
		}
		isSaved, _ := c.confirmRemoval(ctx, data)
		return !isSaved
	})
}
