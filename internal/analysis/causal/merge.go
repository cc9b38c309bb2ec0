package causal

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"reprise/internal/model/growing"
)

// periodMetadata describes the blocks of one period. They name a process by its position
// among those that had started, and count its accesses from periodProcess.StartCount.
type periodMetadata struct {
	// Processes are those that have an event or an edge in the period, by position.
	Processes flatSlice[periodProcess]
	// BlockCount is the number of blocks of the order log up to the end of the period.
	BlockCount int
	SlotCount  int
}

type periodProcess struct {
	Position, Index uint32
	// StartCount and EndCount are the numbers of accesses that have been entered at the two boundaries.
	StartCount, EndCount uint32
	// FirstAccess and FirstPhase are the first Entry or Exit in the period. FirstAccess is 0 if there is none.
	FirstAccess, FirstPhase uint32
}

// mergedIndex is the metadata of the complete periods, with the processes numbered as in the log.
type mergedIndex struct {
	periods    []periodMetadata
	processes  []processMetadata // without EdgeCounts
	edgeCounts []map[uint32]edgeCount
	rejections []rejection
	order      flatSlice[blockLocation]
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
	m.processes = append(m.processes, make([]processMetadata, len(added.numbers)-len(m.processes))...)
	m.edgeCounts = append(m.edgeCounts, make([]map[uint32]edgeCount, len(added.numbers)-len(m.edgeCounts))...)
	for _, rejected := range added.metadata.Rejections {
		for index, id := range rejected.Cycle {
			number := added.numbers[id.Process]
			rejected.Cycle[index] = edgeID{number, id.Ordinal + m.processes[number].getNextOrdinal()}
		}
		rejected.From = added.numbers[rejected.From]
		m.rejections = append(m.rejections, rejected)
	}
	m.order = append(m.order, added.metadata.Order...)
	stored := periodMetadata{BlockCount: len(m.order), SlotCount: added.metadata.SlotCount}
	for position, number := range added.numbers {
		own := &added.extents[position]
		row := periodProcess{Position: uint32(position), Index: number, StartCount: own.start.enteredCount, EndCount: own.end.enteredCount}
		if len(own.marks) > 0 {
			if row.FirstAccess = own.marks[0].access; own.marks[0].isExit {
				row.FirstPhase = uint32(PhaseExit)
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
func (m *processMetadata) getNextOrdinal() uint32 { return uint32(len(m.EdgeBlocks) * edgesPerBlock) }

func (m *mergedIndex) addProcess(number uint32, added *processMetadata, base uint32, numbers []uint32) {
	process := &m.processes[number]
	process.Span, process.HasStaleReadEdges = added.Span, process.HasStaleReadEdges || added.HasStaleReadEdges
	for _, moved := range added.MovedGates {
		switch moved.Ordinal += process.getNextOrdinal(); moved.Access {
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
		m.edgeCounts[number] = map[uint32]edgeCount{}
	}
	for _, count := range added.EdgeCounts {
		total := m.edgeCounts[number][numbers[count.From]]
		m.edgeCounts[number][numbers[count.From]] = edgeCount{Recorded: total.Recorded + count.Recorded, Inferred: total.Inferred + count.Inferred}
	}
}

// buildMetadata returns the metadata of the complete periods and last, with the processes numbered as in the recording.
func (m *mergedIndex) buildMetadata(last *period) (root *metadata, err error) {
	all, log := *m, &last.owner.log
	all.processes, all.edgeCounts = slices.Clone(m.processes), slices.Clone(m.edgeCounts)
	for number := range all.edgeCounts {
		all.edgeCounts[number] = maps.Clone(all.edgeCounts[number])
	}
	all.addPeriod(last)
	getIndex := func(number uint32) uint32 { return uint32(log.GetIndex(int(number))) }
	root = &metadata{Processes: make([]processMetadata, len(log.Log.ListProcesses())), Components: last.metadata.Components, Order: all.order}
	for number, process := range all.processes {
		for from, count := range all.edgeCounts[number] {
			process.EdgeCounts = append(process.EdgeCounts, edgeCount{getIndex(from), count.Recorded, count.Inferred})
		}
		slices.SortFunc(process.EdgeCounts, func(first, second edgeCount) int { return cmp.Compare(first.From, second.From) })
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
	root.Labels, err = last.file.writeValue(labels)
	return root, err
}

// periodTable is periodMetadata.Processes, indexed by position.
type periodTable func() []periodProcess

func newPeriodTable(stored *periodMetadata) periodTable {
	return sync.OnceValue(func() (table []periodProcess) {
		for _, row := range stored.Processes {
			table = append(append(table, make([]periodProcess, int(row.Position)-len(table))...), row)
		}
		return table
	})
}
