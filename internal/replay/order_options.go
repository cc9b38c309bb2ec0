package replay

import (
	"context"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
)

// OrderMode selects the gates that Options.SetOrder takes from an index.
type OrderMode uint8

// The values of OrderMode.
const (
	// OrderExact enforces the recorded and the inferred edges, and no more.
	OrderExact OrderMode = iota
	// OrderRecorded omits the inferred edges.
	OrderRecorded
	// OrderCoarse reads less of the index, and may also order events that no path connects. It is only for a replay in
	// which no user can see a process wait, and no gate crosses the network.
	OrderCoarse
)

// SetOrder sets Plan, StreamGates and StreamGatesAfter for the processes of Selected.
func (o *Options) SetOrder(index *causal.Index, mode OrderMode) (err error) {
	selected, useInferred := o.Selected, mode != OrderRecorded
	if o.Plan, err = plan.CountEdges(index, selected, useInferred); err != nil {
		return err
	}
	o.StreamGates = func(ctx context.Context, deliver func([]plan.GateUpdate) error) error {
		if mode == OrderCoarse {
			return plan.StreamCoarseGates(ctx, index, selected, nil, plan.DefaultCoarseOptions, deliver)
		}
		return plan.StreamGates(ctx, index, selected, useInferred, deliver)
	}
	o.StreamGatesAfter = func(ctx context.Context, skippedCounts []uint64, deliver func([]plan.GateUpdate) error) error {
		if mode == OrderCoarse {
			return plan.StreamCoarseGates(ctx, index, selected, skippedCounts, plan.DefaultCoarseOptions, deliver)
		}
		return plan.StreamGatesAfter(ctx, index, selected, useInferred, skippedCounts, deliver)
	}
	return nil
}
