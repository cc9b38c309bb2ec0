package plan

import (
	"context"

	"reprise/internal/analysis/causal"
)

// SampleGates returns the gates, by process, that StreamGates finds in up to blockCount blocks in the
// middle of the order log, and the fraction of the log that those are. Edges from earlier blocks are absent.
func SampleGates(ctx context.Context, index *causal.Index, selected []int, useInferred bool, blockCount int) (gates [][]Gate, fraction float64, err error) {
	sample, fraction := index.GetOrderLog(), 1.0
	if totalCount := sample.GetBlockCount(); totalCount > blockCount {
		sample, fraction = sample.SliceBlocks((totalCount-blockCount)/2, blockCount), float64(blockCount)/float64(totalCount)
	}
	gates = make([][]Gate, len(sample.HasOutgoing))
	err = orderLog{sample}.streamGates(ctx, selected, useInferred, func(updates []GateUpdate) error {
		for _, update := range updates {
			gates[update.Process] = append(gates[update.Process], update.Gates...)
		}
		return nil
	})
	return gates, fraction, err
}
