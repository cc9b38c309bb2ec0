package quorum

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// minNamedBlobCount is the size of a set of blobs from which a store is first asked for it by one hash.
const minNamedBlobCount = 32

// SelectAbsentBlobs returns those of hashes that two caught-up stores of every group lack. It transfers no content.
// The error matches ErrNoQuorum if the result depends on a store that does not answer or has not caught up.
func (c *Client) SelectAbsentBlobs(ctx context.Context, run string, hashes []Hash) (absent []Hash, _ error) {
	return c.selectAbsentBlobs(ctx, run, hashes, nil)
}

// SelectUnreadableBlobs is SelectAbsentBlobs without the AbsentGroups of run, which may have the result.
func (c *Client) SelectUnreadableBlobs(ctx context.Context, run *Run, hashes []Hash) ([]Hash, error) {
	return c.selectAbsentBlobs(ctx, run.Name, hashes, run.AbsentGroups)
}

func (c *Client) selectAbsentBlobs(
	ctx context.Context, run string, hashes []Hash, omittedGroups []string,
) (absent []Hash, _ error) {
	for batch := range slices.Chunk(slices.SortedFunc(slices.Values(hashes), compareHashes), maxRemovalCount) {
		var undecided *group
		for _, group := range c.listGroupsFrom(c.selectGroup(object.Key{Run: run, Kind: object.KindLink})) {
			if slices.Contains(omittedGroups, group.name) {
				continue
			}
			var answerCount int
			if batch, answerCount = c.selectAbsentFrom(ctx, group, batch); answerCount < 2 {
				undecided = group
			}
		}
		if len(batch) > 0 && undecided != nil {
			return nil, fmt.Errorf("find blob %s in group %q: %w", batch[0], undecided.name, ErrNoQuorum)
		}
		absent = append(absent, batch...)
	}
	return absent, nil
}

// selectAbsentFrom returns hashes without those that one of the first two caught-up stores of g to answer has.
func (c *Client) selectAbsentFrom(ctx context.Context, g *group, hashes []Hash) (absent []Hash, answerCount int) {
	if len(hashes) == 0 {
		return nil, 0
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		absent []Hash
		err    error
	}
	answers, encoded := make(chan answer, GroupSize), object.EncodeHashes(hashes)
	setKey := storerpc.GetBlobSetKey(encoded)
	for _, member := range g.members {
		go func() {
			absent, err := c.findAbsentBlobs(ctx, member, hashes, encoded, setKey)
			answers <- answer{absent, err}
		}()
	}
	absent = slices.Clone(hashes)
	for pendingCount := GroupSize; pendingCount > 0 && answerCount < 2 && len(absent) > 0; pendingCount-- {
		if next := <-answers; next.err == nil {
			absent = slices.DeleteFunc(absent, func(hash Hash) bool {
				_, isAbsent := slices.BinarySearchFunc(next.absent, hash, compareHashes)
				return !isAbsent
			})
			answerCount++
		}
	}
	return absent, answerCount
}

// findAbsentBlobs returns those of the sorted hashes that a store lacks. It fails unless the store has caught up.
// encoded and setKey are two other forms of hashes.
func (c *Client) findAbsentBlobs(
	ctx context.Context, member *member, hashes []Hash, encoded []byte, setKey object.Key,
) ([]Hash, error) {
	call := func(request *storerpc.Request) ([]byte, error) {
		response, err := c.callMember(ctx, member, request)
		if err != nil {
			return nil, err
		}
		if !response.IsCaughtUp {
			return nil, ErrNoQuorum
		}
		return response.Payload, nil
	}
	var payload []byte
	var err error = storerpc.CodeUnknown
	if len(hashes) >= minNamedBlobCount {
		payload, err = call(&storerpc.Request{Method: storerpc.MethodFindAbsentBlobs, Key: setKey})
	}
	if errors.Is(err, storerpc.CodeUnknown) {
		payload, err = call(&storerpc.Request{Method: storerpc.MethodFindAbsentBlobs, Payload: [][]byte{encoded}})
	}
	if err == nil {
		return object.DecodeHashes(payload)
	} else if !errors.Is(err, storerpc.CodeInvalid) {
		return nil, err
	}
	// The store is of release 0.4.0.
	var candidates []byte
	for _, hash := range hashes {
		candidates = object.AppendRemoval(candidates, object.NewRemoval(object.Info{Key: object.GetBlobKey(hash)}))
	}
	request := &storerpc.Request{Method: storerpc.MethodFindRemoved, Limit: storerpc.IncludeAbsent, Payload: [][]byte{candidates}}
	if payload, err = call(request); err != nil {
		return nil, err
	}
	removals, err := object.DecodeRemovals(payload)
	absent := object.NewRemovals(removals)
	isStored := func(hash Hash) bool { return !absent.Covers(object.GetBlobKey(hash).GetFingerprint(), 0) }
	return slices.DeleteFunc(slices.Clone(hashes), isStored), err
}
