package quorum

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

func isWitness(listed Object) bool { return storerpc.IsWitness(listed.Key) }

// selectWitnessGroup returns the key of the witness of a stream in streamGroup, and another group with room for it, or nil.
func (c *Client) selectWitnessGroup(stream object.Key, streamGroup *group) (object.Key, *group) {
	isUnsuitable := func(other *group) bool { return other == streamGroup || other.isFull() }
	key := object.Key{Run: stream.Run, Kind: object.KindRecord, Name: storerpc.WitnessPrefix + stream.Name}
	return key, selectGroupAmong(slices.DeleteFunc(slices.Clone(c.listGroupsWithRoom()), isUnsuitable), key)
}

// SaveStreamMarkers makes the loss of any one group that has some of streams, which belong to one run, detectable.
// For each such group it saves the witness of a stream in another group, unless hasWitness
// holds for one of its streams.
func (c *Client) SaveStreamMarkers(
	ctx context.Context, streams []Object, hasWitness func(streamName string) bool,
) error {
	isWitnessed := map[*group]bool{}
	for _, stream := range streams {
		isWitnessed[stream.group] = isWitnessed[stream.group] || hasWitness(stream.Name)
	}
	for _, stream := range streams {
		key, other := c.selectWitnessGroup(stream.Key, stream.group)
		if isWitnessed[stream.group] || other == nil {
			continue
		}
		if err := c.putEntry(ctx, other, key, nil); err != nil {
			return err
		}
		isWitnessed[stream.group] = true
	}
	return nil
}

// SaveWitness saves the witness of the stream in another group. The stream must have a saved segment, or it would count as lost.
func (w *StreamWriter) SaveWitness(ctx context.Context) error {
	w.mutex.Lock()
	key, other := w.client.selectWitnessGroup(w.window.key, w.group)
	w.mutex.Unlock()
	if other == nil {
		return fmt.Errorf("save %s: %w in any other group", key, ErrNoQuorum)
	}
	return w.client.writeToQuorum(ctx, other, key, w.client.newEntryWriter(nil, object.Key{}))
}

// FindLostCopies returns those of names, which are absent streams of run, that were copied to a later generation and not removed since. The merge
// of a backup copies a stream together with its links and its witness, and leaves a tombstone of the earlier generation in each group that has such a copy.
// It also returns those whose pin or mark has followed their tombstone (restored_pins.go).
func (c *Client) FindLostCopies(ctx context.Context, run *Run, names []string) (map[string]bool, error) {
	generations, otherGroups := map[string]uint64{}, slices.Clone(c.getGroups())
	if len(otherGroups) == 1 {
		return nil, nil
	}
	for _, listed := range run.objects {
		if listed.Generation == 0 {
			continue
		}
		otherGroups = slices.DeleteFunc(otherGroups, func(other *group) bool { return other == listed.group })
		if name := strings.TrimPrefix(listed.Name, storerpc.WitnessPrefix); isWitness(listed) {
			generations[name] = max(generations[name], listed.Generation)
		} else if listed.Kind == object.KindLink {
			generations[listed.GetLabel()] = max(generations[listed.GetLabel()], listed.Generation)
		}
	}
	isPresent := map[string]bool{}
	for _, stream := range run.Streams {
		isPresent[stream.Name] = true
		delete(generations, stream.Name)
	}
	var originals, copies []object.Info
	isLost := map[string]bool{}
	for _, name := range names {
		if key := (object.Key{Run: run.Name, Kind: object.KindStream, Name: name}); generations[name] > 0 && !isLost[name] {
			originals, isLost[name] = append(originals, object.Info{Key: key}), true
			key.Generation = generations[name]
			copies = append(copies, object.Info{Key: key})
		}
	}
	removedOriginals, originalErr := c.selectRemovedIn(ctx, otherGroups, originals)
	removedCopies, err := c.SelectRemoved(ctx, copies)
	for _, stream := range slices.Concat(removedOriginals, removedCopies) {
		delete(isLost, stream.Name)
	}
	if !slices.ContainsFunc(names, func(name string) bool { return !isPresent[name] }) {
		return isLost, nil
	}
	restored, coverageErr := c.GetRestoredCoverage(ctx, run)
	for _, name := range names {
		if !isPresent[name] && restored.Includes(name) {
			isLost[name] = true
		}
	}
	return isLost, cmp.Or(originalErr, err, coverageErr)
}

// FindExpiredCopies returns the names of the streams of run of which an earlier generation has expired in a group without a copied stream of run.
// The tombstone in a group with such a copy came with a merged backup, and does not show that the rest of the run is gone.
func (c *Client) FindExpiredCopies(ctx context.Context, run *Run) (map[string]bool, error) {
	otherGroups := slices.Clone(c.getGroups())
	var candidates []object.Info
	for _, stream := range run.Streams {
		for earlier := stream.Info; earlier.Generation > 0; {
			otherGroups = slices.DeleteFunc(otherGroups, func(other *group) bool { return other == stream.group })
			earlier.Generation--
			longest := earlier
			longest.Length = math.MaxUint32
			candidates = append(candidates, earlier, longest)
		}
	}
	removed, err := c.selectRemovedIn(ctx, otherGroups, candidates)
	matchCounts, isExpired := map[object.Key]int{}, map[string]bool{}
	for _, stream := range removed {
		matchCounts[stream.Key]++
	}
	for key, matchCount := range matchCounts {
		if matchCount == 1 { // an expiry names the final length, and only Remove covers the longest candidate too
			isExpired[key.Name] = true
		}
	}
	return isExpired, err
}
