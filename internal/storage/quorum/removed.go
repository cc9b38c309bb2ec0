package quorum

import (
	"context"
	"slices"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	// maxRemovalCount is the number of objects in one tombstone or one MethodFindRemoved.
	maxRemovalCount = 1 << 14
	// disputeTimeout bounds the wait for a third listing, whose store may be frozen.
	disputeTimeout = time.Second
)

// addRemovals aligns listings, and returns those whose removals it could fetch, and the errors of the others.
func (c *Client) addRemovals(ctx context.Context, listings []listing) (completed []listing, failures []error) {
	alignListings(listings)
	for _, answer := range listings {
		var err error
		answer.removals, err = c.findRemovals(ctx, &answer, listings)
		if failures = append(failures, answer.member.wrapError(err)); err == nil {
			completed = append(completed, answer)
		}
	}
	return completed, failures
}

// mergeRemovals returns the removals that hide an object from the listings of one group. It omits those that two caught-up
// stores lack: such a tombstone is not saved yet, or is wrong. A hidden pin or failure would let other data expire.
func mergeRemovals(listings []listing) object.Removals {
	merged, reported := object.Removals{}, make([]object.Removals, len(listings))
	for index, source := range listings {
		reported[index] = object.NewRemovals(source.removals)
	}
	for _, source := range listings {
		for _, removal := range source.removals {
			lackingCount := 0
			for index, other := range listings {
				if _, isReported := reported[index][removal.Fingerprint]; other.isCaughtUp && !isReported {
					lackingCount++
				}
			}
			if lackingCount < 2 {
				merged.Add(removal)
			}
		}
	}
	return merged
}

// findRemovals asks the store of target about the objects that only other stores
// listed. Those may have missed a removal, or have an old disk.
func (c *Client) findRemovals(ctx context.Context, target *listing, listings []listing) ([]object.Removal, error) {
	var candidates []byte
	for _, other := range listings {
		if other.member == target.member {
			continue
		}
		own := target.objects
		for _, listed := range other.objects {
			for len(own) > 0 && own[0].Compare(listed.Key) < 0 {
				own = own[1:]
			}
			if len(own) == 0 || own[0].Key != listed.Key {
				candidates = object.AppendRemoval(candidates, object.NewRemoval(listed.Info))
			}
		}
	}
	return c.findRemoved(ctx, target.member, candidates, target.view.Own)
}

// findRemoved returns the encoded candidates for which a store has a tombstone. The store must have the given incarnation, unless that is 0.
func (c *Client) findRemoved(ctx context.Context, member *member, candidates []byte, incarnation uint64) (found []object.Removal, err error) {
	for batch := range slices.Chunk(candidates, maxRemovalCount*object.RemovalSize) {
		response, err := c.callMember(ctx, member, &storerpc.Request{Method: storerpc.MethodFindRemoved, Payload: [][]byte{batch}})
		if err != nil {
			return nil, err
		}
		if incarnation != 0 && response.View.Own != incarnation {
			return nil, errRestarted
		}
		removals, err := object.DecodeRemovals(response.Payload)
		if err != nil {
			return nil, err
		}
		found = append(found, removals...)
	}
	return found, nil
}

// RemoveObjects saves tombstones for listed objects, with the client's own signature. Each store frees their space
// when it receives the tombstone. A store's signature is enough only for intents and derived objects.
func (c *Client) RemoveObjects(ctx context.Context, objects []Object) error {
	for batch := range slices.Chunk(objects, maxRemovalCount) {
		if err := c.saveTombstone(ctx, listGroupsOf(batch), c.newTombstone(batch).Encode(), object.Key{}); err != nil {
			return err
		}
	}
	return nil
}

// listGroupsOf returns the groups that hold objects, in the order of their first object.
func listGroupsOf(objects []Object) (groups []*group) {
	for _, listed := range objects {
		if !slices.Contains(groups, listed.group) {
			groups = append(groups, listed.group)
		}
	}
	return groups
}

// saveTombstone saves one tombstone in each group. The first may refuse it if intentKey is set.
// Once it has accepted, the others have to follow, or a part of the run would remain.
func (c *Client) saveTombstone(ctx context.Context, groups []*group, data []byte, intentKey object.Key) error {
	for _, group := range groups {
		if err := c.writeToQuorum(ctx, group, object.GetTombstoneKey(data), c.newEntryWriter(data, intentKey)); err != nil {
			return err
		}
		intentKey = object.Key{}
	}
	return nil
}

// RemoveRecords saves a tombstone for records of run that need not exist. SelectRemoved then finds them.
func (c *Client) RemoveRecords(ctx context.Context, run string, names []string) error {
	objects := make([]Object, len(names))
	for index, name := range names {
		key := object.Key{Run: run, Kind: object.KindRecord, Name: name}
		objects[index] = Object{Info: object.Info{Key: key}, group: c.selectGroup(key)}
	}
	return c.RemoveObjects(ctx, objects)
}
