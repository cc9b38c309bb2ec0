package quorum

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	// maxRemovalCount is the number of objects in one tombstone or one MethodFindRemoved.
	maxRemovalCount = 1 << 14
	// disputeTimeout bounds the wait for a second store's tombstone or a third listing, whose store may be frozen.
	disputeTimeout   = time.Second
	disputePollCount = 20
)

// addRemovals aligns listings, and returns those whose removals it could fetch, and the errors of the others.
// Each store is also asked about the removals in previous, the result of an earlier call.
func (c *Client) addRemovals(ctx context.Context, listings, previous []listing) (completed []listing, failures []error) {
	alignListings(listings)
	var reported []byte
	for removal := range countTombstoneReplicas(previous) {
		reported = object.AppendRemoval(reported, removal)
	}
	removals, errs := make([][]object.Removal, len(listings)), make([]error, len(listings))
	var requests sync.WaitGroup
	for index := range listings {
		requests.Go(func() { removals[index], errs[index] = c.findRemovals(ctx, &listings[index], listings, reported) })
	}
	requests.Wait()
	for index, answer := range listings {
		if failures = append(failures, answer.member.wrapError(errs[index])); errs[index] == nil {
			answer.removals = removals[index]
			completed = append(completed, answer)
		}
	}
	return completed, failures
}

// countTombstoneReplicas returns how many stores have reported each removal.
func countTombstoneReplicas(listings []listing) map[object.Removal]int {
	counts := map[object.Removal]int{}
	for _, answer := range listings {
		for fingerprint, length := range object.NewRemovals(answer.removals) {
			counts[object.Removal{Fingerprint: fingerprint, Length: length}]++
		}
	}
	return counts
}

// mergeRemovals returns the removals that two stores of a group have reported, and those that only one has. It omits those that two
// caught-up stores lack: such a tombstone is not saved yet, or is wrong. A hidden pin or failure would let other data expire.
func mergeRemovals(listings []listing) (confirmed, disputed object.Removals) {
	confirmed, disputed = object.Removals{}, object.Removals{}
	reported := make([]object.Removals, len(listings))
	for index, source := range listings {
		reported[index] = object.NewRemovals(source.removals)
	}
	for removal := range countTombstoneReplicas(listings) {
		var witnessCount, lackingCount int
		for index, other := range listings {
			if _, isReported := reported[index][removal.Fingerprint]; isReported {
				witnessCount++
			} else if other.isCaughtUp {
				lackingCount++
			}
		}
		if witnessCount >= 2 {
			confirmed.Add(removal)
		} else if lackingCount < 2 {
			disputed.Add(removal)
		}
	}
	return confirmed, disputed
}

func hasDispute(listings []listing) bool {
	_, disputed := mergeRemovals(listings)
	return len(disputed) > 0 && slices.ContainsFunc(listings, func(answer listing) bool {
		return slices.ContainsFunc(answer.objects, func(listed storerpc.Listed) bool {
			return listed.Kind.NeedsApproval() && disputed.Covers(listed.GetFingerprint(), listed.Length)
		})
	})
}

// dropExpiring omits the disputed objects that an intent of their run names, since two stores have signed that removal.
func (c *Client) dropExpiring(ctx context.Context, objects []Object) []Object {
	isDisputed, named := map[string]bool{}, object.Removals{}
	for _, listed := range objects {
		if listed.isDisputed {
			isDisputed[listed.Run] = true
		}
	}
	for _, listed := range objects {
		if listed.Kind == object.KindExpiry && isDisputed[listed.Run] {
			data, _ := c.readData(ctx, listed.Key) // without it they stay disputed
			removals, _ := object.DecodeRemovals(data)
			maps.Copy(named, object.NewRemovals(removals))
		}
	}
	return slices.DeleteFunc(objects, func(listed Object) bool {
		return listed.isDisputed && named.Covers(listed.GetFingerprint(), listed.Length)
	})
}

// findRemovals asks the store of target about the objects that only other stores
// listed. Those may have missed a removal, or have an old disk.
func (c *Client) findRemovals(ctx context.Context, target *listing, listings []listing, candidates []byte) ([]object.Removal, error) {
	candidates = slices.Clip(candidates)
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
	found, err := c.findRemoved(ctx, target.member, candidates, target.view.Own)
	if err != nil || len(found) == 0 {
		return found, err
	}
	// The tombstone may have arrived after the store's listing. Without the rest of it, a part of the run would remain.
	rest, err := c.findRemoved(ctx, target.member, listRestOfRuns(listings, object.NewRemovals(found)), target.view.Own)
	return append(found, rest...), err
}

// listRestOfRuns returns the encoded removals of the listed objects that remain in the runs of the removed ones.
func listRestOfRuns(listings []listing, removed object.Removals) (candidates []byte) {
	isAffected, isAdded := map[string]bool{}, map[object.Removal]bool{}
	for _, answer := range listings {
		for _, listed := range answer.objects {
			if removed.Covers(listed.GetFingerprint(), listed.Length) {
				isAffected[listed.Run] = true
			}
		}
	}
	for _, answer := range listings {
		for _, listed := range answer.objects {
			if !isAffected[listed.Run] || !slices.Contains(copiedKinds, listed.Kind) { // the others have later tombstones
				continue
			}
			removal := object.NewRemoval(listed.Info)
			if !isAdded[removal] && !removed.Covers(removal.Fingerprint, listed.Length) {
				isAdded[removal], candidates = true, object.AppendRemoval(candidates, removal)
			}
		}
	}
	return candidates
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
	return c.removeInBatches(ctx, objects, nil, listGroupsOf)
}

// RemoveSharedObjects is RemoveObjects for objects that are garbage without other runs, such as those of a combination. It saves the
// tombstone in every group. After a restore of the group of such an object, any group that has the removal of those runs then shows that it is restored.
func (c *Client) RemoveSharedObjects(ctx context.Context, objects []Object) error {
	return c.removeInBatches(ctx, objects, nil, c.listGroupsEndingWithHolders)
}

// listGroupsEndingWithHolders returns the groups in use. Those that hold objects are last, so a removal that fails can be repeated.
func (c *Client) listGroupsEndingWithHolders(objects []Object) []*group {
	holders := listGroupsOf(objects)
	others := slices.DeleteFunc(slices.Clone(*c.groupSet.writable.Load()), func(other *group) bool { return slices.Contains(holders, other) })
	return append(others, holders...)
}

// removeInBatches names repeated in each tombstone, and saves that in the groups that selectGroups returns for its objects.
func (c *Client) removeInBatches(ctx context.Context, objects, repeated []Object, selectGroups func([]Object) []*group) error {
	for batch := range slices.Chunk(objects, maxRemovalCount) {
		batch = slices.Concat(batch, repeated)
		if err := c.saveTombstone(ctx, selectGroups(batch), c.newTombstone(batch).Encode(), object.Key{}); err != nil {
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
	return c.RemoveObjects(ctx, c.newRecordObjects(run, names))
}

func (c *Client) newRecordObjects(run string, names []string) []Object {
	objects := make([]Object, len(names))
	for index, name := range names {
		key := object.Key{Run: run, Kind: object.KindRecord, Name: name}
		objects[index] = Object{Info: object.Info{Key: key}, group: c.selectGroup(key)}
	}
	return objects
}
