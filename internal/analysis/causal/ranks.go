package causal

import (
	"golang.org/x/sync/errgroup"

	"reprise/internal/analysis/causal/indexfile"
)

// GetOrderSize returns the stored bytes of the period's order log.
func (p *Period) GetOrderSize() (size int64) {
	first, end := p.getBlockRange()
	for _, block := range p.index.metadata.Order[first:end] {
		size += block.Size
	}
	return size
}

// ReadRanks returns the ranks of each of processes, which are by ascending position. It reads only their pages.
func (p *Period) ReadRanks(processes []PeriodProcess) ([]indexfile.Ranks, error) {
	const maxConcurrency = 8
	var reads errgroup.Group
	reads.SetLimit(maxConcurrency)
	ranks, pages, next := make([]indexfile.Ranks, len(processes)), p.index.metadata.Periods[p.number].Ranks, 0
	for pageIndex, page := range pages {
		first := next
		for next < len(processes) && processes[next].Position < page.EndPosition {
			next++
		}
		if members := processes[first:next]; len(members) > 0 {
			reads.Go(func() error { return p.readRankPage(pageIndex, members, ranks[first:]) })
		}
	}
	return ranks, reads.Wait()
}

func (p *Period) readRankPage(pageIndex int, members []PeriodProcess, ranks []indexfile.Ranks) error {
	getPage := func(root *indexfile.Metadata) indexfile.RankPage { return root.Periods[p.number].Ranks[pageIndex] }
	encoded, err := readValue[[][]byte](p.index, func(root *indexfile.Metadata) indexfile.BlockLocation { return getPage(root).Location })
	if err != nil {
		return err
	}
	firstPosition := getPage(p.index.metadata).EndPosition - len(encoded)
	if members[0].Position < firstPosition {
		return indexfile.ErrCorruptIndex
	}
	for index, member := range members {
		ranks[index], err = indexfile.DecodeRanks(encoded[member.Position-firstPosition])
		if err != nil {
			return err
		}
	}
	return nil
}
