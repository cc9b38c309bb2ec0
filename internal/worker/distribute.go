package worker

import (
	"cmp"
	"context"
	"slices"

	"reprise/internal/causal"
)

// maxBatchLength keeps the gates, or the exports, of one message well below transport.MaxMessageSize.
const maxBatchLength = 100_000

// distributeGates sends each worker its gates, and the counter values that the gates of others name.
func (c *Coordinator) distributeGates(ctx context.Context) error {
	err := c.options.Replay.StreamGates(ctx, func(updates []causal.GateUpdate) error {
		batches := c.divideUpdates(updates)
		return c.forEachWorker(ctx, func(ctx context.Context, ordinal int) error {
			for _, batch := range splitBatch(batches[ordinal]) {
				if err := callWorker(ctx, c.workers[ordinal].client, methodAddGates, c.id, &batch, nil); err != nil {
					return err
				}
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	return c.forEachWorker(ctx, func(ctx context.Context, ordinal int) error {
		return callWorker(ctx, c.workers[ordinal].client, methodAddGates, c.id, &gateBatch{IsLast: true}, nil)
	})
}

func (c *Coordinator) divideUpdates(updates []causal.GateUpdate) []gateBatch {
	batches := make([]gateBatch, len(c.workers))
	for _, update := range updates {
		waiting := c.ordinals[update.Process]
		batches[waiting].Updates = append(batches[waiting].Updates, update)
		for _, gate := range update.Gates {
			if awaited := c.ordinals[gate.Process]; awaited != waiting {
				batches[awaited].Exports = append(batches[awaited].Exports, export{uint32(gate.Process), gate.EnteredAccess, uint32(waiting)})
			}
		}
	}
	return batches
}

// splitBatch sorts the exports, drops the repeated ones, and returns batches of a bounded size.
func splitBatch(whole gateBatch) (parts []gateBatch) {
	slices.SortFunc(whole.Exports, func(first, second export) int {
		return cmp.Or(cmp.Compare(first.Access, second.Access), cmp.Compare(first.Process, second.Process), cmp.Compare(first.Peer, second.Peer))
	})
	for exports := range slices.Chunk(slices.Compact(whole.Exports), maxBatchLength) {
		parts = append(parts, gateBatch{Exports: exports})
	}
	length := 0
	addUpdate := func(update causal.GateUpdate) {
		if len(parts) == 0 || length >= maxBatchLength {
			parts, length = append(parts, gateBatch{}), 0
		}
		last := &parts[len(parts)-1]
		last.Updates, length = append(last.Updates, update), length+1+len(update.Gates)
	}
	for _, update := range whole.Updates {
		for ; len(update.Gates) > maxBatchLength; update.Gates = update.Gates[maxBatchLength:] {
			addUpdate(causal.GateUpdate{Process: update.Process, Gates: update.Gates[:maxBatchLength]})
		}
		addUpdate(update)
	}
	return parts
}
