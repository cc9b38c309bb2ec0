package quorum

import (
	"context"
	"fmt"
	"slices"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// SelectAbsentBlobs returns those of hashes that two caught-up stores of every group lack. It transfers no content.
// The error matches ErrNoQuorum if the result depends on a store that does not answer or has not caught up.
func (c *Client) SelectAbsentBlobs(ctx context.Context, run string, hashes []Hash) (absent []Hash, _ error) {
	for batch := range slices.Chunk(slices.Clone(hashes), maxRemovalCount) {
		var undecided *group
		for _, group := range c.listGroupsFrom(c.selectGroup(object.Key{Run: run, Kind: object.KindLink})) {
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

// selectAbsentFrom deletes from hashes those that one of the first two caught-up stores of g to answer has.
func (c *Client) selectAbsentFrom(ctx context.Context, g *group, hashes []Hash) (absent []Hash, answerCount int) {
	if len(hashes) == 0 {
		return nil, 0
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var candidates []byte
	for _, hash := range hashes {
		candidates = object.AppendRemoval(candidates, object.NewRemoval(object.Info{Key: object.GetBlobKey(hash)}))
	}
	answers := make(chan *object.Removals, GroupSize) // nil stands for none
	for _, member := range g.members {
		go func() { answers <- c.findAbsent(ctx, member, candidates) }()
	}
	for pendingCount := GroupSize; pendingCount > 0 && answerCount < 2 && len(hashes) > 0; pendingCount-- {
		if answer := <-answers; answer != nil {
			hashes = slices.DeleteFunc(hashes, func(hash Hash) bool { return !answer.Covers(object.GetBlobKey(hash).GetFingerprint(), 0) })
			answerCount++
		}
	}
	return hashes, answerCount
}

// findAbsent returns the encoded candidates that a store lacks, or nil if it fails or has not caught up.
func (c *Client) findAbsent(ctx context.Context, member *member, candidates []byte) *object.Removals {
	request := &storerpc.Request{Method: storerpc.MethodFindRemoved, Limit: storerpc.IncludeAbsent, Payload: [][]byte{candidates}}
	response, err := c.callMember(ctx, member, request)
	if err != nil || !response.IsCaughtUp {
		return nil
	}
	removals, err := object.DecodeRemovals(response.Payload)
	if err != nil {
		return nil
	}
	return new(object.NewRemovals(removals))
}
