package build

import (
	"context"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/base/spill"
)

// writeRanks reads back the order log of the period, whose windows the sweep has written in parallel.
func (p *period) writeRanks(context.Context) (err error) {
	ranker := indexfile.NewRanker(len(p.processes), p.stored.SlotCount)
	var packed []byte
	var instructions []indexfile.Instruction
	for _, location := range p.metadata.Order {
		packed, err = p.file.ReadBlock(location, packed)
		if err != nil {
			return err
		}
		instructions = spill.UnpackRecords(instructions[:cap(instructions)], packed)
		ranker.AddInstructions(instructions)
	}
	p.stored.Ranks, err = ranker.WritePages(p.file)
	return err
}
