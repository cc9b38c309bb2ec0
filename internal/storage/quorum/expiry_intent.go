package quorum

// The data of an intent to expire is the signed tombstone of the streams, records and links that the
// expiry will remove, so any store can finish it. Its name starts with the highest generation among the run's objects.

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/base/parallel"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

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
	return len(r.selectPresent(entries, lastGeneration, minGeneration))
}

// selectPresent returns the entries that countPresent counts.
func (r *Run) selectPresent(entries []object.Removal, lastGeneration, minGeneration uint64) []object.Removal {
	present := object.Removals{}
	for _, listed := range r.objects {
		if listed.Generation < minGeneration {
			continue
		}
		for listed.Generation = 0; listed.Generation <= lastGeneration; listed.Generation++ {
			present.Add(object.NewRemoval(listed.Info))
		}
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry object.Removal) bool {
		return !present.Covers(entry.Fingerprint, uint64(entry.Length))
	})
}

func countCovered(removals object.Removals, entries []object.Removal) (count int) {
	for _, entry := range entries {
		if removals.Covers(entry.Fingerprint, uint64(entry.Length)) {
			count++
		}
	}
	return count
}

// confirmRemoval reports whether the tombstone in an intent's data is saved in every group, which must precede the intent's
// withdrawal. A listing does not show that: a tombstone on one store hides the run from it, and not from the next listing,
// on which a pin could be confirmed. It saves the tombstone only if some store has already removed each entry.
func (c *Client) confirmRemoval(ctx context.Context, data []byte) (isSaved bool, err error) {
	entries, err := object.DecodeRemovals(data)
	if err != nil {
		return false, err
	}
	if countCovered(c.collectRemovals(ctx, data, entries), entries) < len(entries) {
		return false, nil
	}
	err = c.saveTombstone(ctx, c.getGroups(), data, object.Key{})
	return err == nil, err
}

// collectRemovals returns those of entries, which are encoded in data, that some store has removed.
func (c *Client) collectRemovals(ctx context.Context, data []byte, entries []object.Removal) object.Removals {
	removed := object.Removals{}
	for _, group := range c.getGroups() {
		for _, member := range group.members {
			// The entries that only a failed store has removed stay unconfirmed.
			found, _ := c.findRemoved(ctx, member, data, 0)
			for _, removal := range found {
				removed.Add(removal)
			}
			if countCovered(removed, entries) == len(entries) {
				return removed
			}
		}
	}
	return removed
}

// selectFinishedIntents returns those of intents for which confirmRemoval succeeds. It returns no
// copy of an intent, because that also stands for the copies of the run.
// It takes them concurrently: each attempt that times out adds one, and the next must not be slower for it.
func (c *Client) selectFinishedIntents(ctx context.Context, intents []Object) (finished []Object) {
	isFinished := make([]bool, len(intents))
	_ = parallel.RunWithLimit(ctx, len(intents), uploadConcurrency, func(ctx context.Context, index int) error {
		if data, err := c.readData(ctx, intents[index].Key); err == nil && !isIntentCopy(intents[index]) {
			isFinished[index], _ = c.confirmRemoval(ctx, data)
		}
		return nil
	})
	for index, intent := range intents {
		if isFinished[index] {
			finished = append(finished, intent)
		}
	}
	return finished
}

func isIntentCopy(intent Object) bool {
	return strings.HasSuffix(intent.Name, storerpc.IntentCopySuffix)
}

// ResolveIntents completes what interrupted expiries have left of the snapshot run. It finishes an expiry whose
// tombstone some store has, and otherwise cancels it if the run has a pin.
func (c *Client) ResolveIntents(ctx context.Context, run *Run) error {
	if err := c.removeRemains(ctx, run); err != nil {
		return err
	}
	if err := c.RemoveObjects(ctx, c.selectFinishedIntents(ctx, run.selectObjects(object.KindExpiry))); err != nil {
		return err
	}
	if slices.ContainsFunc(run.selectObjects(object.KindExpiry), isIntentCopy) || run.IsPinned {
		return c.CancelExpiry(ctx, run.Name)
	}
	return nil
}

// SelectPartlyExpiredObjects returns the copies that CancelExpiry has made in run for an expiry that has won
// nevertheless, and the intents that keep a pin from being confirmed on them.
func (c *Client) SelectPartlyExpiredObjects(ctx context.Context, run *Run) (remains, intents []Object, err error) {
	for _, intent := range run.selectObjects(object.KindExpiry) {
		if !isIntentCopy(intent) {
			continue
		}
		data, err := c.readData(ctx, intent.Key)
		if err != nil {
			return nil, nil, err
		}
		entries, _ := object.DecodeRemovals(data) // the stores have checked it
		if run.countPresent(entries, getLastGeneration(intent), 0) == len(entries) {
			continue
		}
		if hasWon, err := c.confirmRemoval(ctx, data); err != nil {
			return nil, nil, err
		} else if hasWon {
			named := selectNamed(run.selectObjects(copiedKinds...), entries, getLastGeneration(intent))
			remains, intents = append(remains, named...), append(intents, intent)
		}
	}
	return remains, intents, nil
}

// selectNamed returns those of objects that entries remove, and their copies in later generations.
func selectNamed(objects []Object, entries []object.Removal, lastGeneration uint64) []Object {
	named := object.NewRemovals(entries)
	return slices.DeleteFunc(objects, func(listed Object) bool {
		for listed.Generation = 0; listed.Generation <= lastGeneration; listed.Generation++ {
			if named.Covers(listed.GetFingerprint(), listed.Length) {
				return false
			}
		}
		return true
	})
}

// removeRemains is an expiry of its own, because a copy that looked incomplete may be finished and pinned meanwhile.
// That withdraws the old intents, so they take the role of the absence of a pin.
func (c *Client) removeRemains(ctx context.Context, run *Run) error {
	remains, intents, err := c.SelectPartlyExpiredObjects(ctx, run)
	if err == nil && len(remains) > 0 {
		err = c.removeUnderIntent(ctx, run, remains, func(current *Run) error {
			if !current.includesObjects(intents) {
				return fmt.Errorf("remove the remains of run %q: %w", run.Name, ErrRunChanged)
			}
			return nil
		}, false)
	}
	if err != nil {
		return err
	}
	return c.RemoveObjects(ctx, intents)
}
