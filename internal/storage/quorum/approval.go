package quorum

// No single store may destroy saved data, whatever its clock, its settings or its code say. A store
// that wants to remove something asks another of its group, which decides from its own listing. The
// tombstone carries both signatures, so every store can check it, also one that gets it from a single peer.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// ErrNotApproved says that no second store has agreed to a removal.
var ErrNotApproved = errors.New("no second store approves the removal")

// newTombstone returns a tombstone for objects, with the client's signature if that can matter.
func (c *Client) newTombstone(objects []Object) (tombstone object.Tombstone) {
	for _, listed := range objects {
		if tombstone.Removals = object.AppendRemoval(tombstone.Removals, object.NewRemoval(listed.Info)); !listed.Kind.NeedsApproval() {
			tombstone.Keys = append(tombstone.Keys, listed.Key)
		}
	}
	if c.signer != nil && len(tombstone.Keys) < len(objects) {
		tombstone.Keys, tombstone.Signatures = nil, [][]byte{c.signer.Sign(storerpc.GetApprovalMessage(tombstone.Removals))}
	}
	return tombstone
}

// approveRemoval returns the data of a tombstone for objects of run that every store accepts.
func (c *Client) approveRemoval(ctx context.Context, run string, objects []Object) ([]byte, error) {
	tombstone := c.newTombstone(objects)
	if len(tombstone.Signatures) == 0 {
		return tombstone.Encode(), nil
	}
	own, err := c.signer.VerifySignature(storerpc.GetApprovalMessage(tombstone.Removals), tombstone.Signatures[0])
	if err != nil {
		return nil, err
	} else if own.Role == pki.RoleAdmin {
		return tombstone.Encode(), nil
	}
	isOwn := func(member *member) bool { return member.name == own.Name }
	groups := c.getGroups()
	index := slices.IndexFunc(groups, func(group *group) bool { return slices.ContainsFunc(group.members[:], isOwn) })
	if index < 0 {
		return nil, fmt.Errorf("remove objects of run %q: %w for %s %q", run, ErrDenied, own.Role, own.Name)
	}
	var failures []error
	members := slices.DeleteFunc(c.getReadMembers(groups[index], object.Key{Name: run}), isOwn)
	for _, member := range members {
		response, err := c.callMember(ctx, member, &storerpc.Request{Method: storerpc.MethodApproveRemoval, Run: run, Payload: [][]byte{tombstone.Removals}})
		if err == nil {
			tombstone.Signatures = append(tombstone.Signatures, response.Payload)
			return tombstone.Encode(), nil
		}
		failures = append(failures, member.wrapError(err))
	}
	return nil, fmt.Errorf("run %q: %w: %w", run, ErrNotApproved, joinErrors(failures))
}

// RemoveGarbage removes objects of run that no pin can protect, because nothing can read them any longer.
// It fails with ErrNotApproved unless another store agrees.
func (c *Client) RemoveGarbage(ctx context.Context, run string, objects []Object) error {
	return c.removeWithApproval(ctx, run, objects, listGroupsOf)
}

// RemoveSharedGarbage is RemoveGarbage with a tombstone in every group, as in RemoveSharedObjects.
func (c *Client) RemoveSharedGarbage(ctx context.Context, run string, objects []Object) error {
	return c.removeWithApproval(ctx, run, objects, c.listGroupsEndingWithHolders)
}

func (c *Client) removeWithApproval(ctx context.Context, run string, objects []Object, selectGroups func([]Object) []*group) error {
	for batch := range slices.Chunk(objects, maxRemovalCount) {
		data, err := c.approveRemoval(ctx, run, batch)
		if err == nil {
			err = c.saveTombstone(ctx, selectGroups(batch), data, object.Key{})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// askGroups returns the payloads of at least two stores of each of groups, and whether all stores have answered. It waits for
// graceTime for the third, unless needsMajority is set and the first two payloads differ: without the third it then fails.
func (c *Client) askGroups(ctx context.Context, groups []*group, request storerpc.Request, graceTime time.Duration, needsMajority bool) (payloads [][]byte, isComplete bool, err error) {
	answers := make([][][]byte, len(groups))
	err = parallel.RunWithLimit(ctx, len(groups), len(groups), func(ctx context.Context, index int) (err error) {
		answers[index], err = c.askGroup(ctx, groups[index], request, graceTime, needsMajority)
		return err
	})
	if err != nil {
		return nil, false, err
	}
	payloads = slices.Concat(answers...)
	return payloads, len(payloads) == GroupSize*len(groups), nil
}

func (c *Client) askGroup(
	ctx context.Context, group *group, request storerpc.Request, graceTime time.Duration, needsMajority bool,
) (payloads [][]byte, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		response *storerpc.Response
		err      error
	}
	outcomes := make(chan outcome, GroupSize)
	for _, member := range group.members {
		go func() {
			response, err := c.callMember(ctx, member, new(request))
			outcomes <- outcome{response, member.wrapError(err)}
		}()
	}
	var failures []error
	var deadline <-chan time.Time
	var needsThird bool
	for len(payloads)+len(failures) < GroupSize {
		select {
		case next := <-outcomes:
			if next.err != nil {
				failures = append(failures, next.err)
			} else if payloads = append(payloads, next.response.Payload); len(payloads) == 2 {
				if needsThird = needsMajority && !bytes.Equal(payloads[0], payloads[1]); !needsThird {
					deadline = time.After(graceTime)
				}
			}
		case <-deadline:
			return payloads, nil
		}
	}
	if len(failures) >= 2 || needsThird && len(failures) > 0 {
		return nil, fmt.Errorf("group %q: %w: %w", group.name, ErrNoQuorum, joinErrors(failures))
	}
	return payloads, nil
}

// StreamAges says, by name, for how long the stores have had each stream of a run as it was listed, each by its own clock.
type StreamAges struct {
	// Saved is the age on two stores, or 0 if only one has the stream. It is only a lower bound unless IsComplete is set.
	Saved map[string]time.Duration
	// Highest is the age of the oldest copy. It is an upper bound of Saved even if a store has not answered.
	Highest map[string]time.Duration
	// IsComplete says that every store has answered.
	IsComplete bool
}

// GetStreamAges returns the ages of the streams of run, including those that the listing lacked.
func (c *Client) GetStreamAges(ctx context.Context, run *Run) (StreamAges, error) {
	return c.GetStreamAgesWithin(ctx, run, hedgeDelay)
}

// GetStreamAgesWithin is GetStreamAges that waits for graceTime for the third store of each group.
func (c *Client) GetStreamAgesWithin(ctx context.Context, run *Run, graceTime time.Duration) (StreamAges, error) {
	return c.getStreamAgesIn(ctx, c.getGroups(), run, graceTime)
}

// GetListedStreamAges is GetStreamAges that asks only the groups in which the listing has found a stream.
func (c *Client) GetListedStreamAges(ctx context.Context, run *Run) (StreamAges, error) {
	groups := listGroupsOf(run.selectObjects(object.KindStream))
	if len(groups) == 0 {
		return c.GetStreamAges(ctx, run)
	}
	return c.getStreamAgesIn(ctx, groups, run, hedgeDelay)
}

func (c *Client) getStreamAgesIn(
	ctx context.Context, groups []*group, run *Run, graceTime time.Duration,
) (StreamAges, error) {
	request := storerpc.Request{Method: storerpc.MethodGetStreamAges, Run: run.Name}
	payloads, isComplete, err := c.askGroups(ctx, groups, request, graceTime, false)
	if err != nil {
		return StreamAges{}, fmt.Errorf("get the age of run %q: %w", run.Name, err)
	}
	lengths, ages := map[string]uint64{}, StreamAges{map[string]time.Duration{}, map[string]time.Duration{}, isComplete}
	for _, stream := range run.Streams {
		lengths[stream.Name] = stream.Length
	}
	for _, payload := range payloads {
		var reports []storerpc.StreamAge
		if err := json.Unmarshal(payload, &reports); err != nil {
			return StreamAges{}, err
		}
		for _, report := range reports {
			if report.Length < lengths[report.Name] {
				continue
			}
			highest := ages.Highest[report.Name]
			ages.Highest[report.Name] = max(highest, report.Age)
			ages.Saved[report.Name] = max(ages.Saved[report.Name], min(highest, report.Age))
		}
	}
	return ages, nil
}

func (c *Client) selectRemovedIn(ctx context.Context, groups []*group, objects []object.Info) ([]object.Info, error) {
	witnessCounts := map[object.Removal]int{}
	for batch := range slices.Chunk(objects, maxRemovalCount) {
		var candidates []byte
		for _, info := range batch {
			candidates = object.AppendRemoval(candidates, object.NewRemoval(info))
		}
		payloads, _, err := c.askGroups(ctx, groups, storerpc.Request{Method: storerpc.MethodFindRemoved, Payload: [][]byte{candidates}}, hedgeDelay, true)
		if err != nil {
			return nil, err
		}
		for _, payload := range payloads {
			removals, _ := object.DecodeRemovals(payload) // a malformed answer is no witness
			for _, removal := range removals {
				witnessCounts[removal]++
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(objects), func(info object.Info) bool { return witnessCounts[object.NewRemoval(info)] < 2 }), nil
}

// ReadLink returns the hashes of the blobs in a link.
func (c *Client) ReadLink(ctx context.Context, link Object) ([]Hash, error) {
	data, err := c.readData(ctx, link.Key)
	if err != nil {
		return nil, err
	}
	return object.DecodeHashes(data)
}
