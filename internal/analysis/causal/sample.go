package causal

import "context"

// SampleGates returns the gates, by process, that StreamGates finds in up to blockCount blocks in the
// middle of the order log, and the fraction of the log that those are. Edges from earlier blocks are absent.
func (i *Index) SampleGates(ctx context.Context, selected []int, useInferred bool, blockCount int) (gates [][]Gate, fraction float64, err error) {
	sample, sampleMetadata, fraction := *i, *i.metadata, 1.0
	if order := i.metadata.Order; len(order) > blockCount {
		sampleMetadata.Order, fraction = order[(len(order)-blockCount)/2:][:blockCount], float64(blockCount)/float64(len(order))
	}
	sample.metadata, gates = &sampleMetadata, make([][]Gate, len(i.processes))
	err = sample.StreamGates(ctx, selected, useInferred, func(updates []GateUpdate) error {
		for _, update := range updates {
			gates[update.Process] = append(gates[update.Process], update.Gates...)
		}
		return nil
	})
	return gates, fraction, err
}
