package plan

import (
	"context"

	"reprise/internal/analysis/causal"
)

// SampleGates returns the gates, by process, that StreamGates finds in up to blockCount blocks in the middle of the
// middle period, and the fraction of all blocks that those are. Edges from earlier blocks are absent.
func SampleGates(ctx context.Context, index *causal.Index, selected []int, useInferred bool, blockCount int) (gates [][]Gate, fraction float64, err error) {
	middle := index.ListPeriods()[(index.CountPeriods()-1)/2:][:1]
	periodBlockCount := middle[0].GetOrderLog().GetBlockCount()
	blockCount = min(blockCount, periodBlockCount)
	findGates := func(ctx context.Context, log orderLog, positions []int, deliver func([]GateUpdate) error) error {
		return orderLog{log.SliceBlocks((periodBlockCount-blockCount)/2, blockCount)}.streamGates(ctx, positions, useInferred, deliver)
	}
	gates, err = collectGates(index.CountProcesses(), func(deliver func([]GateUpdate) error) error {
		return projectPeriods(ctx, middle, markProcesses(index.CountProcesses(), selected), newLogPlanner(findGates), deliver)
	})
	return gates, float64(max(blockCount, 1)) / float64(max(index.CountOrderBlocks(), 1)), err
}
