package quorum

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"reprise/internal/base/parallel"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// The runs that become due together expire together, in five round trips for all of them: one approval, one append of
// all intents, one listing, one tombstone, and one withdrawal. Each run still has its own intent, so a pin and
// CancelExpiry treat it like any other expiry. That intent has no signature, and can repeat only a removal that a store has made.

// maxExpiryBatchCount keeps the approval of a batch, and the time from its intents to its tombstone, far below their timeouts.
const maxExpiryBatchCount = 256

// Expiry is the arguments of one call of Expire.
type Expiry struct {
	Run     *Run
	Objects []Object
}

// isBatchable reports whether nothing suggests that the expiry will be refused, which would stop its whole batch.
func (e Expiry) isBatchable() bool {
	return e.Run.IsVerified && len(e.Objects) == len(e.Run.objects) && len(e.Objects) <= maxRemovalCount/maxExpiryBatchCount &&
		!slices.ContainsFunc(e.Objects, func(listed Object) bool { return listed.Generation > 0 || listed.Kind >= object.KindPin })
}

// errNoBatches says that no peer runs a release that approves a batch.
var errNoBatches = errors.New("the peers approve no batches")

// ExpireRuns returns the result of Expire for each of expiries, which are of different runs and sorted by name.
func (c *Client) ExpireRuns(ctx context.Context, expiries []Expiry) []error {
	results := make([]error, len(expiries))
	var batched, single []int // indexes
	for index, expiry := range expiries {
		if expiry.isBatchable() && c.ownStore != nil {
			batched = append(batched, index)
		} else {
			single = append(single, index)
		}
	}
	for indexes := range slices.Chunk(batched, maxExpiryBatchCount) {
		batch := make([]batchedExpiry, len(indexes))
		for position, index := range indexes {
			batch[position] = newBatchedExpiry(expiries[index], c.ownStore.group, &results[index])
		}
		if errors.Is(c.expireBatch(ctx, batch), errNoBatches) {
			single = append(single, indexes...)
		}
	}
	_ = parallel.RunWithLimit(context.Background(), len(single), 2*uploadConcurrency, func(_ context.Context, position int) error {
		index := single[position]
		results[index] = c.Expire(ctx, expiries[index].Run, expiries[index].Objects)
		return nil
	})
	return results
}

type batchedExpiry struct {
	Expiry
	named, derived []Object
	removals       []byte // of named
	intent         Object
	result         *error
}

func newBatchedExpiry(expiry Expiry, intentGroup *group, result *error) batchedExpiry {
	batched := batchedExpiry{Expiry: expiry, result: result}
	batched.named, batched.derived = splitDerived(expiry.Objects)
	for _, listed := range batched.named {
		batched.removals = object.AppendRemoval(batched.removals, object.NewRemoval(listed.Info))
	}
	batched.intent.Key = object.Key{Run: expiry.Run.Name, Kind: object.KindExpiry, Name: "0-" + rand.Text() + storerpc.BatchIntentSuffix}
	batched.intent.group = intentGroup
	return batched
}

// expireBatch sets the result of each expiry, and returns that of the approved ones.
func (c *Client) expireBatch(ctx context.Context, batch []batchedExpiry) (err error) {
	defer func() {
		for _, expiry := range batch {
			*expiry.result = err
		}
	}()
	approved, signature, err := c.approveBatch(ctx, batch)
	if err != nil {
		return err
	}
	if batch = approved; len(batch) == 0 {
		return nil
	}
	var tombstone object.Tombstone
	var intents, named, derived []Object
	for _, expiry := range batch {
		tombstone.Removals, intents = append(tombstone.Removals, expiry.removals...), append(intents, expiry.intent)
		named, derived = append(named, expiry.named...), append(derived, expiry.derived...)
	}
	tombstone.Signatures = [][]byte{c.signer.Sign(storerpc.GetApprovalMessage(tombstone.Removals)), signature}
	if err = c.saveIntents(ctx, batch); err == nil {
		err = c.checkBatch(ctx, batch)
	}
	if err != nil {
		return errors.Join(err, c.RemoveObjects(context.WithoutCancel(ctx), intents))
	}
	if err := c.saveTombstone(ctx, listGroupsOf(slices.Concat(intents[:1], named)), tombstone.Encode(), intents[0].Key); err != nil {
		return err
	}
	return c.RemoveObjects(ctx, append(derived, intents...))
}

// approveBatch returns the expiries that one peer has signed, and sets the result of the others. It asks the second peer if
// the first signs none.
func (c *Client) approveBatch(ctx context.Context, batch []batchedExpiry) (approved []batchedExpiry, signature []byte, _ error) {
	proposals := make([]storerpc.Proposal, len(batch))
	for index, expiry := range batch {
		proposals[index] = storerpc.Proposal{Run: expiry.Run.Name, Removals: expiry.removals}
	}
	approvers, err := c.listApprovers(batch[0].Run.Name)
	if err != nil {
		return nil, nil, err
	}
	var failures []error
	for _, approver := range approvers {
		request := &storerpc.Request{Method: storerpc.MethodApproveRemovals, Payload: [][]byte{storerpc.EncodeProposals(proposals)}}
		response, err := c.callMember(ctx, approver, request)
		var outcomes []storerpc.Outcome
		if err == nil {
			signature, outcomes, err = storerpc.DecodeApprovals(response.Payload, len(batch))
		}
		for index, outcome := range outcomes {
			if outcome.Code == storerpc.CodeOK {
				approved = append(approved, batch[index])
				continue
			}
			err = outcome.Code.Errorf("%s", outcome.Message)
			*batch[index].result = fmt.Errorf("run %q: %w: %w", batch[index].Run.Name, ErrNotApproved, approver.wrapError(err))
		}
		if len(approved) > 0 {
			return approved, signature, nil
		}
		failures = append(failures, approver.wrapError(err))
	}
	if err := joinErrors(failures); !errors.Is(err, storerpc.CodeInvalid) {
		return nil, nil, fmt.Errorf("%w: %w", ErrNotApproved, err)
	}
	return nil, nil, errNoBatches
}

func (c *Client) saveIntents(ctx context.Context, batch []batchedExpiry) error {
	var payload []byte
	for _, expiry := range batch {
		entry, _ := object.EncodeEntry(Position{}, object.Entry{Data: expiry.removals, IsFinal: true})
		payload = append(storerpc.EncodeAppendHeader(payload, expiry.intent.Key, Position{}, len(entry)), entry...)
	}
	first := batch[0].intent
	return c.writeToQuorum(ctx, first.group, first.Key,
		func(ctx context.Context, member *member, _ object.Key) (*storerpc.Response, error) {
			response, err := c.callMember(ctx, member, &storerpc.Request{Method: storerpc.MethodAppendBatch, Payload: [][]byte{payload}})
			if err != nil {
				return nil, err
			}
			outcomes, err := storerpc.DecodeOutcomes(response.Payload, len(batch))
			index := slices.IndexFunc(outcomes, func(outcome storerpc.Outcome) bool { return outcome.Code != storerpc.CodeOK })
			if index >= 0 {
				err = outcomes[index].Code.Errorf("%s", outcomes[index].Message)
			}
			return response, err
		})
}

// checkBatch is checkExpirable for each run, on a listing that follows the intents.
func (c *Client) checkBatch(ctx context.Context, batch []batchedExpiry) error {
	names := make([]string, len(batch))
	for index, expiry := range batch {
		names[index] = expiry.Run.Name
	}
	current, err := c.listNamedRuns(ctx, listRequest{names: names})
	for index := 0; index < len(batch) && err == nil; index++ {
		err = cmp.Or(current.runs[index].CheckVerified(), checkExpirable(batch[index].Run, current.runs[index], batch[index].Objects))
	}
	return err
}
