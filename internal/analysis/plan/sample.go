package plan

import (
	"context"

	"reprise/internal/analysis/causal"
)

// SampleGates returns the gates, by process, that StreamGates finds in up to blockCount blocks in the
// middle of the order log, or in its middle period, and the fraction of the log that those are. Edges from earlier blocks are absent.
func SampleGates(ctx context.Context, index *causal.Index, selected []int, useInferred bool, blockCount int) (gates [][]Gate, fraction float64, err error) {
	sample, fraction := index.GetOrderLog(), 1.0
	stream := func(deliver func([]GateUpdate) error) error {
		return orderLog{sample}.streamGates(ctx, selected, useInferred, deliver)
	}
	if periods, totalCount := index.ListPeriods(), sample.GetBlockCount(); periods != nil {
		periods = periods[(len(periods)-1)/2:][:1]
		fraction = float64(max(periods[0].GetOrderLog().GetBlockCount(), 1)) / float64(max(totalCount, 1))
		stream = func(deliver func([]GateUpdate) error) error {
			return streamPeriods(ctx, periods, orderLog{sample}.markProcesses(selected), useInferred, deliver)
		}
	} else if totalCount > blockCount {
		sample, fraction = sample.SliceBlocks((totalCount-blockCount)/2, blockCount), float64(blockCount)/float64(totalCount)
	}
	gates, err = collectGates(len(sample.HasOutgoing), stream)
	return gates, fraction, err
}
