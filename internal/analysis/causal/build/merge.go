package build

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/model/growing"
)

// periodMetadata describes the blocks of one period. They name a process by its position
// among those that had started, and count its accesses from periodProcess.StartCount.
// mergedIndex is the metadata of the complete periods, with the processes numbered as in the log.
type mergedIndex struct {
	periods    []indexfile.PeriodMetadata
	processes  []indexfile.ProcessMetadata // without EdgeCounts
	edgeCounts []map[uint32]indexfile.EdgeCount
	rejections []indexfile.Rejection
	order      indexfile.FlatSlice[indexfile.BlockLocation]
	// numbers are the processes of the last period by position, of which there are processCount.
	numbers      []uint32
	processCount int
}

// checkOrder fails if the recording has reordered the processes of earlier periods, on whose order ties depend.
func (m *mergedIndex) checkOrder(log *growing.Log) error {
	if !slices.IsSortedFunc(m.numbers, func(first, second uint32) int {
		return cmp.Compare(log.GetIndex(int(first)), log.GetIndex(int(second)))
	}) {
		return fmt.Errorf("the order of the processes: %w", growing.ErrChanged)
	}
	return nil
}

// addPeriod only appends to slices, and so leaves a shallow copy of them intact.
func (m *mergedIndex) addPeriod(added *period) {
	m.numbers, m.processCount = added.numbers, len(added.numbers)
	m.processes = append(m.processes, make([]indexfile.ProcessMetadata, len(added.numbers)-len(m.processes))...)
	m.edgeCounts = append(m.edgeCounts, make([]map[uint32]indexfile.EdgeCount, len(added.numbers)-len(m.edgeCounts))...)
	for _, rejected := range added.metadata.Rejections {
		for index, id := range rejected.Cycle {
			number := added.numbers[id.Process]
			rejected.Cycle[index] = indexfile.EdgeID{Process: number, Ordinal: id.Ordinal + getNextOrdinal(&m.processes[number])}
		}
		rejected.From = added.numbers[rejected.From]
		m.rejections = append(m.rejections, rejected)
	}
	m.order = append(m.order, added.metadata.Order...)
	stored := indexfile.PeriodMetadata{BlockCount: len(m.order), SlotCount: added.metadata.SlotCount}
	for position, number := range added.numbers {
		own := &added.extents[position]
		row := indexfile.PeriodProcess{Position: uint32(position), Index: number, StartCount: own.start.enteredCount, EndCount: own.end.enteredCount}
		if len(own.marks) > 0 {
			if row.FirstAccess = own.marks[0].access; own.marks[0].isExit {
				row.FirstPhase = uint32(indexfile.PhaseExit)
			}
		}
		if len(own.marks) > 0 || own.isNamed.Load() {
			stored.Processes = append(stored.Processes, row)
		}
		m.addProcess(number, &added.metadata.Processes[position], row.StartCount, added.numbers)
	}
	m.periods = append(m.periods, stored)
}

// getNextOrdinal returns the ordinal of the first edge of a further block. The last block of a period may be short.
func getNextOrdinal(m *indexfile.ProcessMetadata) uint32 {
	return uint32(len(m.EdgeBlocks) * indexfile.EdgesPerBlock)
}

func (m *mergedIndex) addProcess(number uint32, added *indexfile.ProcessMetadata, base uint32, numbers []uint32) {
	process := &m.processes[number]
	process.Span, process.HasStaleReadEdges = added.Span, process.HasStaleReadEdges || added.HasStaleReadEdges
	for _, moved := range added.MovedGates {
		switch moved.Ordinal += getNextOrdinal(process); moved.Access {
		case 0:
		case replyAtStart:
			moved.Access = base
		default:
			moved.Access += base
		}
		process.MovedGates = append(process.MovedGates, moved)
	}
	for _, block := range added.EdgeBlocks {
		block.FirstAccess, block.LastAccess = block.FirstAccess+base, block.LastAccess+base
		process.EdgeBlocks, process.BlockPeriods = append(process.EdgeBlocks, block), append(process.BlockPeriods, uint32(len(m.periods)))
	}
	if m.edgeCounts[number] == nil && len(added.EdgeCounts) > 0 {
		m.edgeCounts[number] = map[uint32]indexfile.EdgeCount{}
	}
	for _, count := range added.EdgeCounts {
		total := m.edgeCounts[number][numbers[count.From]]
		m.edgeCounts[number][numbers[count.From]] = indexfile.EdgeCount{Recorded: total.Recorded + count.Recorded, Inferred: total.Inferred + count.Inferred}
	}
}

// buildMetadata returns the metadata of the complete periods and last, with the processes numbered as in the recording.
func (m *mergedIndex) buildMetadata(last *period) (root *indexfile.Metadata, err error) {
	all, log := *m, &last.owner.log
	all.processes, all.edgeCounts = slices.Clone(m.processes), slices.Clone(m.edgeCounts)
	for number := range all.edgeCounts {
		all.edgeCounts[number] = maps.Clone(all.edgeCounts[number])
	}
	all.addPeriod(last)
	getIndex := func(number uint32) uint32 { return uint32(log.GetIndex(int(number))) }
	root = &indexfile.Metadata{Processes: make([]indexfile.ProcessMetadata, len(log.Log.ListProcesses())), Components: last.metadata.Components, Order: all.order}
	for number, process := range all.processes {
		for from, count := range all.edgeCounts[number] {
			process.EdgeCounts = append(process.EdgeCounts, indexfile.EdgeCount{From: getIndex(from), Recorded: count.Recorded, Inferred: count.Inferred})
		}
		slices.SortFunc(process.EdgeCounts, func(first, second indexfile.EdgeCount) int { return cmp.Compare(first.From, second.From) })
		root.Processes[getIndex(uint32(number))] = process
	}
	for _, component := range root.Components {
		for index, position := range component.Processes {
			component.Processes[index] = int(getIndex(last.numbers[position]))
		}
	}
	for _, rejected := range all.rejections {
		rejected.Cycle, rejected.From = slices.Clone(rejected.Cycle), getIndex(rejected.From)
		for index := range rejected.Cycle {
			rejected.Cycle[index].Process = getIndex(rejected.Cycle[index].Process)
		}
		root.Rejections = append(root.Rejections, rejected)
	}
	for _, stored := range all.periods {
		stored.Processes = slices.Clone(stored.Processes)
		for index := range stored.Processes {
			stored.Processes[index].Index = getIndex(stored.Processes[index].Index)
		}
		root.Periods = append(root.Periods, stored)
	}
	root.WithdrawnProofs = last.owner.history.proofs.listWithdrawn()
	labels, _ := last.owner.scan.labels.listUsedLabels()
	root.Labels, err = last.file.WriteValue(labels)
	return root, err
}
