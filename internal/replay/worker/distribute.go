package worker

import (
	"context"
	"fmt"
	"slices"

	"reprise/internal/analysis/plan"

	"golang.org/x/sync/errgroup"
)

const (
	// maxBatchLength keeps the gates and exports of one message well below transport.MaxMessageSize.
	maxBatchLength = 100_000
	// queuedBatchCount is how many batches wait on each side of a connection.
	queuedBatchCount = 8
)

// distributeGates sends each worker its gates, and the counter values that the gates of others name.
func (a *attempt) distributeGates(ctx context.Context) error {
	queues := make([]chan gateBatch, len(a.workers))
	for ordinal := range queues {
		queues[ordinal] = make(chan gateBatch, queuedBatchCount)
	}
	group, ctx := errgroup.WithContext(ctx)
	queueBatches := func(batches []gateBatch) error {
		for ordinal, batch := range batches {
			select {
			case queues[ordinal] <- batch:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	}
	group.Go(func() error {
		if err := a.options.Replay.StreamGates(ctx, func(updates []plan.GateUpdate) error { return queueBatches(a.divideUpdates(updates)) }); err != nil {
			return err
		}
		return queueBatches(slices.Repeat([]gateBatch{{IsLast: true}}, len(queues)))
	})
	group.Go(func() error {
		return runForEach(ctx, len(a.workers), func(ctx context.Context, ordinal int) error { return a.sendBatches(ctx, ordinal, queues[ordinal]) })
	})
	return group.Wait()
}

func (a *attempt) sendBatches(ctx context.Context, ordinal int, queue <-chan gateBatch) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case whole := <-queue:
			if whole.IsLast {
				return a.workers[ordinal].call(ctx, methodAddGates, a.id, &whole, nil)
			}
			for _, part := range splitBatch(whole) {
				if err := a.workers[ordinal].call(ctx, methodAddGates, a.id, &part, nil); err != nil {
					return err
				}
			}
		}
	}
}

func (a *attempt) divideUpdates(updates []plan.GateUpdate) []gateBatch {
	batches := make([]gateBatch, len(a.workers))
	for _, update := range updates {
		waiting := a.ordinals[update.Process]
		batches[waiting].Updates = append(batches[waiting].Updates, update)
		for _, gate := range update.Gates {
			if awaited := a.ordinals[gate.Process]; awaited != waiting {
				batches[awaited].Exports = append(batches[awaited].Exports, export{uint32(gate.Process), gate.EnteredAccess, uint32(waiting)})
			}
		}
	}
	return batches
}

// splitBatch returns batches of a bounded size.
func splitBatch(whole gateBatch) (parts []gateBatch) {
	for exports := range slices.Chunk(whole.Exports, maxBatchLength) {
		parts = append(parts, gateBatch{Exports: exports})
	}
	length := 0
	addUpdate := func(update plan.GateUpdate) {
		if len(parts) == 0 || length >= maxBatchLength {
			parts, length = append(parts, gateBatch{}), 0
		}
		last := &parts[len(parts)-1]
		last.Updates, length = append(last.Updates, update), length+1+len(update.Gates)
	}
	for _, update := range whole.Updates {
		for ; len(update.Gates) > maxBatchLength; update.Gates = update.Gates[maxBatchLength:] {
			addUpdate(plan.GateUpdate{Process: update.Process, Gates: update.Gates[:maxBatchLength]})
		}
		addUpdate(update)
	}
	return parts
}

func (j *job) receiveGates(body []byte) error {
	var batch gateBatch
	if err := decodeValue(body, &batch); err != nil {
		return err
	}
	addedExports := map[uint32][]export{}
	for _, added := range batch.Exports {
		if j.exports[added.Process] == nil || int(added.Peer) >= len(j.peers) {
			return fmt.Errorf("cannot export process %d to worker %d", added.Process, added.Peer)
		}
		j.peers[added.Peer].connect()
		addedExports[added.Process] = append(addedExports[added.Process], added)
	}
	for process, added := range addedExports {
		j.exports[process].addExports(added, j.peers)
	}
	// The session takes no gates while it has many, and this wait then keeps the plan from filling the worker's memory.
	select {
	case j.gateBatches <- gateBatch{Updates: batch.Updates, IsLast: batch.IsLast}:
	case <-j.running.Done(): // the next poll reports the cause
	}
	return nil
}

// streamGates is a replay.Options.StreamGates.
func (j *job) streamGates(ctx context.Context, deliver func([]plan.GateUpdate) error) error {
	isUnknown := func(gate plan.Gate) bool { return gate.Process < 0 || int(gate.Process) >= j.processCount }
	defer j.timeline.markStage("last_gates")
	for isFirst := true; ; isFirst = false {
		var batch gateBatch
		select {
		case batch = <-j.gateBatches:
		case <-ctx.Done():
			return ctx.Err()
		}
		if isFirst {
			j.timeline.markStage("first_gates")
		}
		for _, update := range batch.Updates {
			if _, isSelected := slices.BinarySearch(j.spec.Selected, update.Process); !isSelected || slices.ContainsFunc(update.Gates, isUnknown) {
				return fmt.Errorf("the gates of process %d do not belong to this job", update.Process)
			}
		}
		if err := deliver(batch.Updates); err != nil || batch.IsLast {
			return err
		}
	}
}
