package causal

import (
	"io"
	"math"
	"slices"
	"sort"
	"sync"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
)

// Period is one period of an index.
type Period struct {
	index    *Index
	number   int
	getTable periodTable
	// These load a block of the period on first use.
	readLabels       func() ([]*numberedLabel, error)
	readProgress     func() (indexfile.ProgressTable, error)
	readResumePoints func() (map[uint32]traffic.ResumePoint, error)
}

func (i *Index) newPeriod(number int) Period {
	return Period{
		index: i, number: number, getTable: newPeriodTable(&i.metadata.Periods[number]),
		readLabels: sync.OnceValues(func() ([]*numberedLabel, error) { return i.loadLabels(number) }),
		readProgress: sync.OnceValues(func() (indexfile.ProgressTable, error) {
			return readValue[indexfile.ProgressTable](i, func(root *indexfile.Metadata) indexfile.BlockLocation {
				return root.Periods[number].Progress
			})
		}),
		readResumePoints: sync.OnceValues(func() (map[uint32]traffic.ResumePoint, error) {
			return readValue[map[uint32]traffic.ResumePoint](i, func(root *indexfile.Metadata) indexfile.BlockLocation {
				return root.Periods[number].ResumePoints
			})
		}),
	}
}

// FindBlocks returns the blocks [first, end) of the period's order log that contain every path from the Entry of before to
// the Entry of after. Both are results of LocateEntry.
func (p *Period) FindBlocks(before, after AccessID) (first, end int, err error) {
	progress, err := p.readProgress()
	if err != nil {
		return 0, 0, err
	}
	first, end = progress.FindBlocks(before, after)
	return first, end, nil
}

// PeriodProcess is a process that has an Entry or Exit in a period.
type PeriodProcess struct {
	// Index is that in the recording, and Position that in the period's order log.
	Index, Position int
	// StartCount and EndCount are the accesses that have been entered at the boundaries. The order log counts from StartCount.
	StartCount, EndCount uint32
	FirstAccess          uint32
	FirstPhase           Phase
}

// ListPeriods returns at least one period. Each has its own order log.
func (i *Index) ListPeriods() []Period { return i.periods }

// ListProcesses returns a new slice, by ascending index and position.
func (p *Period) ListProcesses() (processes []PeriodProcess) {
	for _, row := range p.index.metadata.Periods[p.number].Processes {
		if row.FirstAccess != 0 {
			processes = append(processes, PeriodProcess{int(row.Index), int(row.Position), row.StartCount, row.EndCount, row.FirstAccess, Phase(row.FirstPhase)})
		}
	}
	return processes
}

// getBlockRange returns the period's part of indexfile.Metadata.Order.
func (p *Period) getBlockRange() (first, end int) {
	periods := p.index.metadata.Periods
	if p.number > 0 {
		first = periods[p.number-1].BlockCount
	}
	return first, periods[p.number].BlockCount
}

// GetOrderLog returns the log of the period.
func (p *Period) GetOrderLog() OrderLog {
	table := p.getTable()
	first, end := p.getBlockRange()
	log := OrderLog{SlotCount: p.index.metadata.Periods[p.number].SlotCount, HasOutgoing: make([]bool, len(table)), index: p.index,
		firstBlock: first, blockCount: end - first}
	for position, row := range table {
		log.HasOutgoing[position] = row.EndCount > row.StartCount && p.index.hasOutgoing[row.Index]
	}
	return log
}

// Prefetch starts to fetch the order log of the period, if the index is read from the stores.
func (p *Period) Prefetch() { p.PrefetchAround(0, math.MaxInt64) }

// PrefetchAround is Prefetch for the blocks whose offsets are within maxDistance bytes of that of block blockIndex.
func (p *Period) PrefetchAround(blockIndex int, maxDistance int64) {
	start, end := int64(math.MaxInt64), int64(0)
	log := p.GetOrderLog()
	blocks := p.index.metadata.Order[log.firstBlock:][:log.blockCount]
	for _, block := range blocks {
		if distance := block.Offset - blocks[blockIndex].Offset; max(distance, -distance) <= maxDistance {
			start, end = min(start, block.Offset), max(end, block.Offset+block.Size)
		}
	}
	if start < end {
		p.index.prefetchRange(start, end-start)
	}
}

func (i *Index) prefetchRange(offset, size int64) {
	if published, isPublished := i.file.Published.(*io.SectionReader); isPublished {
		file, _, _ := published.Outer()
		if remote, canPrefetch := file.(interface{ Prefetch(offset, size int64) }); canPrefetch {
			remote.Prefetch(offset, size)
		}
	}
}

func (p *Period) findProcess(processIndex int) (row indexfile.PeriodProcess, isFound bool) {
	rows := p.index.metadata.Periods[p.number].Processes
	if position := sort.Search(len(rows), func(position int) bool { return int(rows[position].Index) >= processIndex }); position < len(rows) {
		row = rows[position]
		return row, int(row.Index) == processIndex
	}
	return row, false
}

// LocateEntry returns the period with the Entry of an access, and the access as its order log names it. The period is -1 if there is none.
func (i *Index) LocateEntry(id AccessID) (period int, local AccessID) {
	for period := range i.periods {
		if row, isFound := i.periods[period].findProcess(id.Process); isFound && id.Number > uint64(row.StartCount) && id.Number <= uint64(row.EndCount) {
			return period, AccessID{Process: int(row.Position), Number: id.Number - uint64(row.StartCount)}
		}
	}
	return -1, local
}

// FindFirstAccess returns the lowest access of a process whose Entry or Exit starts a period from first on.
func (i *Index) FindFirstAccess(first *Period, processIndex int) uint64 {
	lowest := uint64(math.MaxUint64)
	for period := range i.periods[first.number:] {
		if row, isFound := i.periods[first.number+period].findProcess(processIndex); isFound && row.FirstAccess != 0 {
			lowest = min(lowest, uint64(row.FirstAccess))
		}
	}
	blocks := &i.metadata.Processes[processIndex]
	for index, block := range blocks.EdgeBlocks {
		if int(blocks.BlockPeriods[index]) >= first.number {
			lowest = min(lowest, uint64(block.FirstAccess))
		}
	}
	return lowest
}

// HasRecordedEdgesTo reports whether a recorded edge ends in a process.
func (i *Index) HasRecordedEdgesTo(processIndex int) bool {
	return slices.ContainsFunc(i.metadata.Processes[processIndex].EdgeCounts, func(count indexfile.EdgeCount) bool { return count.Recorded > 0 })
}

// RecordedWait says that the entries of a process from FirstAccess on follow the Entry of From.
type RecordedWait struct {
	From        AccessID
	FirstAccess uint64
}

// VisitRecordedWaits passes the enforced recorded edges that end at accesses firstAccess to lastAccess of a process to visit.
func (i *Index) VisitRecordedWaits(processIndex int, firstAccess, lastAccess uint64, visit func(RecordedWait)) error {
	block := idleEdgeBlocks.Get().(*decodedEdgeBlock)
	defer idleEdgeBlocks.Put(block)
	for blockIndex, stored := range i.metadata.Processes[processIndex].EdgeBlocks {
		if uint64(stored.LastAccess) < firstAccess || uint64(stored.FirstAccess) > lastAccess {
			continue
		}
		if err := i.readEdgeBlock(uint32(processIndex), blockIndex, block); err != nil {
			return err
		}
		for offset := range block.edges {
			edge := &block.edges[offset]
			wait := RecordedWait{AccessID{Process: int(edge.FromProcess), Number: uint64(edge.FromAccess)}, uint64(edge.ToAccess)}
			if wait.FirstAccess < firstAccess || wait.FirstAccess > lastAccess || edge.Header.GetConfidence() != infer.Recorded ||
				i.cycles[indexfile.EdgeID{Process: block.first.Process, Ordinal: block.first.Ordinal + uint32(offset)}] != nil {
				continue
			}
			if edge.Header&indexfile.EdgeLateExitFlag != 0 {
				wait.FirstAccess += uint64(edge.ToRequest)
			}
			if !edge.Header.HoldsEntry() {
				wait.FirstAccess++
			}
			visit(wait)
		}
	}
	return nil
}

// convertEdges gives the edges of a block of a period the recording's numbers.
func (p *Period) convertEdges(processIndex uint32, edges []indexfile.StoredEdge) error {
	table := p.getTable()
	target, _ := p.findProcess(int(processIndex))
	for index := range edges {
		edge := &edges[index]
		if int(edge.FromProcess) >= len(table) {
			return indexfile.ErrCorruptIndex
		}
		source := &table[edge.FromProcess]
		edge.FromProcess, edge.FromAccess, edge.ToAccess = source.Index, edge.FromAccess+source.StartCount, edge.ToAccess+target.StartCount
	}
	return nil
}

// edgeSorter restores the order by access, since a period can have edges into accesses that an earlier one has entered.
type edgeSorter struct {
	visit EdgeVisitor
	// limit is the lowest access in any later block.
	limit uint64
	held  []heldEdge
}

type heldEdge struct {
	Edge
	labelNumber uint32
}

func (s *edgeSorter) releaseEdges(lastAccess uint64) (isContinued bool, err error) {
	for ; len(s.held) > 0 && s.held[0].To.Number <= lastAccess; s.held = s.held[1:] {
		if isContinued, err := s.visit(&s.held[0].Edge, s.held[0].labelNumber); err != nil || !isContinued {
			return false, err
		}
	}
	return true, nil
}

func (s *edgeSorter) addEdge(edge *Edge, labelNumber uint32) (isContinued bool, err error) {
	if edge.To.Number > s.limit {
		position := sort.Search(len(s.held), func(index int) bool { return s.held[index].To.Number > edge.To.Number })
		s.held = slices.Insert(s.held, position, heldEdge{*edge, labelNumber})
		return true, nil
	}
	if isContinued, err := s.releaseEdges(edge.To.Number); !isContinued {
		return false, err
	}
	return s.visit(edge, labelNumber)
}

// listLaterAccesses returns edgeSorter.limit for each block.
func listLaterAccesses(blocks []indexfile.EdgeBlock) []uint64 {
	limits, lowest := make([]uint64, len(blocks)), uint64(math.MaxUint64)
	for index := range slices.Backward(blocks) {
		limits[index], lowest = lowest, min(lowest, uint64(blocks[index].FirstAccess))
	}
	return limits
}

// periodTable is periodMetadata.Processes, indexed by position.
type periodTable func() []indexfile.PeriodProcess

func newPeriodTable(stored *indexfile.PeriodMetadata) periodTable {
	return sync.OnceValue(func() (table []indexfile.PeriodProcess) {
		for _, row := range stored.Processes {
			table = append(append(table, make([]indexfile.PeriodProcess, int(row.Position)-len(table))...), row)
		}
		return table
	})
}
