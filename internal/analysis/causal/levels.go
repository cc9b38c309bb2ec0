package causal

import (
	"slices"
	"sort"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/model/event"
)

// GetOrderLogSize returns the stored size of the period's order log, in bytes.
func (p *Period) GetOrderLogSize() (size int64) {
	first, end := p.getBlockRange()
	for _, block := range p.index.metadata.Order[first:end] {
		size += block.Size
	}
	return size
}

// ListGaps returns the gaps of a process of the period.
func (p *Period) ListGaps(process PeriodProcess) []event.Gap {
	return p.index.processes[process.Index].Gaps
}

// selectLevelBlocks returns the indexes of the blocks that have processes, which ascend by position.
func (p *Period) selectLevelBlocks(processes []PeriodProcess) (selected []int) {
	blocks := p.index.metadata.Periods[p.number].Levels
	for _, process := range processes {
		isLater := func(index int) bool { return int(blocks[index].FirstPosition) > process.Position }
		if count := sort.Search(len(blocks), isLater); count > 0 {
			selected = append(selected, count-1)
		}
	}
	return slices.Compact(selected)
}

// PrefetchLevels starts to fetch what ReadLevels needs, if the index is read from the stores.
func (p *Period) PrefetchLevels(processes []PeriodProcess) {
	for _, block := range p.selectLevelBlocks(processes) {
		location := p.index.metadata.Periods[p.number].Levels[block].Location
		p.index.prefetchRange(location.Offset, location.Size)
	}
}

// ReadLevels returns the level steps of processes by position. It takes part of the result of ListProcesses.
func (p *Period) ReadLevels(processes []PeriodProcess) (map[int][]indexfile.LevelStep, error) {
	isSelected := func(position int) bool {
		_, isFound := slices.BinarySearchFunc(processes, position, func(process PeriodProcess, position int) int {
			return process.Position - position
		})
		return isFound
	}
	byPosition := map[int][]indexfile.LevelStep{}
	for _, block := range p.selectLevelBlocks(processes) {
		content, err := p.index.readCompressed(func(root *indexfile.Metadata) indexfile.BlockLocation {
			return root.Periods[p.number].Levels[block].Location
		})
		if err == nil {
			err = indexfile.DecodeLevels(content, int(p.index.metadata.Periods[p.number].Levels[block].FirstPosition),
				isSelected, byPosition)
		}
		if err != nil {
			return nil, err
		}
	}
	return byPosition, nil
}
