package quorum

import (
	"context"
	"slices"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// maxRemovalCount is the number of objects in one tombstone or one MethodFindRemoved.
const maxRemovalCount = 1 << 16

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

// RemoveObjects saves tombstones for listed objects. Each store frees their space when it receives the tombstone.
func (c *Client) RemoveObjects(ctx context.Context, objects []Object) error {
	return c.saveTombstones(ctx, objects, Object{group: c.getGroups()[0]})
}

// saveTombstones starts in the group of intent, where the stores may refuse the first tombstone
// if intent has a key. Once that is saved the others have to follow, or a part of the run would remain.
func (c *Client) saveTombstones(ctx context.Context, objects []Object, intent Object) error {
	for _, group := range c.listGroupsFrom(intent.group) {
		var removals []byte
		for _, listed := range objects {
			if listed.group == group {
				removals = object.AppendRemoval(removals, object.NewRemoval(listed.Info))
			}
		}
		if err := c.saveRemovals(ctx, group, removals, intent.Key); err != nil {
			return err
		}
		intent.Key = object.Key{}
	}
	return nil
}

// saveRemovals saves encoded removals as tombstones, the first of them under intentKey.
func (c *Client) saveRemovals(ctx context.Context, group *group, removals []byte, intentKey object.Key) error {
	for data := range slices.Chunk(removals, maxRemovalCount*object.RemovalSize) {
		if err := c.writeToQuorum(ctx, group, object.GetTombstoneKey(data), c.newEntryWriter(data, intentKey)); err != nil {
			return err
		}
		intentKey = object.Key{}
	}
	return nil
}
