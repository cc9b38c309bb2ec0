package causal

import (
	"iter"
	"math"
	"slices"
	"sync"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
)

// ReadEdges iterates over all edges, by process and access of To. An error ends the iteration.
func (i *Index) ReadEdges() iter.Seq2[Edge, error] {
	return func(yield func(Edge, error) bool) {
		for processIndex := range i.processes {
			for edge, err := range i.ReadEdgesTo(processIndex, 0, math.MaxUint64) {
				if !yield(edge, err) || err != nil {
					return
				}
			}
		}
	}
}

// EdgeFilter selects edges before they are expanded, which is most of the cost of reading them.
// The zero value selects all.
type EdgeFilter struct {
	// IsRecordedOnly leaves out the inferred edges.
	IsRecordedOnly bool
	// FirstPeriod leaves out the edges whose ends both lie before that period.
	FirstPeriod int
	// isSelectedLabel, which is indexed by period first, and isSelectedProcess are nil if they select all.
	isSelectedLabel   [][]bool
	isSelectedProcess []bool
}

// NewEdgeFilter selects the edges whose key isSelectedKey accepts and that have an end in one of
// the processes. Either may be nil, which selects all.
func (i *Index) NewEdgeFilter(isSelectedKey func(key string) bool, processIndexes []int) (filter EdgeFilter, _ error) {
	if processIndexes != nil {
		filter.isSelectedProcess = make([]bool, len(i.processes))
		for _, processIndex := range processIndexes {
			filter.isSelectedProcess[processIndex] = true
		}
	}
	if isSelectedKey == nil {
		return filter, nil
	}
	filter.isSelectedLabel = make([][]bool, len(i.periods))
	for _, period := range i.metadata.Periods {
		i.prefetchRange(period.Labels.Offset, period.Labels.Size)
	}
	for period := range i.periods {
		labels, err := i.periods[period].readLabels()
		if err != nil {
			return filter, err
		}
		isSelected := make([]bool, len(labels))
		for index, label := range labels {
			isSelected[index] = isSelectedKey(label.Key)
		}
		if slices.Contains(isSelected, true) {
			filter.isSelectedLabel[period] = isSelected
		}
	}
	return filter, nil
}

// selectLabels returns the argument of isSelectedIndex for the labels of a period.
func (f *EdgeFilter) selectLabels(period uint32) (isSelected []bool, hasAny bool) {
	if f.isSelectedLabel == nil {
		return nil, true
	}
	return f.isSelectedLabel[period], f.isSelectedLabel[period] != nil
}

func isSelectedIndex(isSelected []bool, index uint32) bool {
	return isSelected == nil || int(index) < len(isSelected) && isSelected[index]
}

// ReadEdgesTo iterates over the edges that end at accesses firstAccess to lastAccess of a process.
func (i *Index) ReadEdgesTo(processIndex int, firstAccess, lastAccess uint64) iter.Seq2[Edge, error] {
	return func(yield func(Edge, error) bool) {
		err := i.VisitEdgesTo(processIndex, firstAccess, lastAccess, EdgeFilter{}, func(edge *Edge, _ uint32) (bool, error) { return yield(*edge, nil), nil })
		if err != nil {
			yield(Edge{}, err)
		}
	}
}

// EdgeVisitor receives an edge that is valid during the call, and returns false to stop. labelNumber is
// equal for the edges of one Channel and Key, and differs between two calls of Open.
type EdgeVisitor func(edge *Edge, labelNumber uint32) (bool, error)

// VisitEdgesTo is a faster ReadEdgesTo for the edges that filter selects.
func (i *Index) VisitEdgesTo(processIndex int, firstAccess, lastAccess uint64, filter EdgeFilter, visit EdgeVisitor) (err error) {
	process, cycleBlocks, sources := uint32(processIndex), blockCache{}, filter.isSelectedProcess
	if isSelectedIndex(sources, process) {
		sources = nil
	}
	block := idleEdgeBlocks.Get().(*decodedEdgeBlock)
	defer idleEdgeBlocks.Put(block)
	var edge Edge
	blocks, sorter := i.metadata.Processes[process].EdgeBlocks, edgeSorter{visit: visit}
	limits := listLaterAccesses(blocks)
	for _, blockIndex := range i.selectEdgeBlocks(processIndex, firstAccess, lastAccess, &filter) {
		isSelectedLabel, _ := filter.selectLabels(i.metadata.Processes[process].BlockPeriods[blockIndex])
		sorter.limit = limits[blockIndex]
		if err := i.readEdgeBlock(process, blockIndex, block); err != nil {
			return err
		}
		for offset := range block.edges {
			source := &block.edges[offset]
			if uint64(source.ToAccess) < firstAccess || uint64(source.ToAccess) > lastAccess || filter.IsRecordedOnly && source.Header.GetConfidence() != infer.Recorded ||
				!isSelectedIndex(isSelectedLabel, source.Label) || !isSelectedIndex(sources, source.FromProcess) ||
				i.isHiddenEdge(source, block) {
				continue
			}
			if cycle := i.expandEdge(block, offset, &edge); cycle != nil {
				if edge.Cycle, err = i.readCycle(cycleBlocks, cycle); err != nil {
					return err
				}
			}
			if isContinued, err := sorter.addEdge(&edge, block.getLabel(source).number); err != nil || !isContinued {
				return err
			}
		}
	}
	_, err = sorter.releaseEdges(math.MaxUint64)
	return err
}

// isHiddenEdge reports whether an edge of block is not listed, because it is provisional or a later period has
// withdrawn it.
func (i *Index) isHiddenEdge(edge *indexfile.StoredEdge, block *decodedEdgeBlock) bool {
	header := edge.Header
	isGuess := header.GetConfidence() == infer.Guess && header&indexfile.EdgeTimeOrderedFlag == 0 && !header.IsRefuted()
	ends := indexfile.GuessEnds{From: edge.FromProcess, FromAccess: edge.FromAccess, To: block.first.Process}
	return header.GetBasis().IsHidden() ||
		isGuess && header.GetRule().StartsAtWrite() && block.period < i.withdrawingPeriods[ends]
}

// selectEdgeBlocks returns the indexes of the blocks that VisitEdgesTo reads. It prefetches them and their labels.
func (i *Index) selectEdgeBlocks(processIndex int, firstAccess, lastAccess uint64, filter *EdgeFilter) (indexes []int) {
	process := &i.metadata.Processes[processIndex]
	for blockIndex, stored := range process.EdgeBlocks {
		period := process.BlockPeriods[blockIndex]
		_, hasSelectedLabel := filter.selectLabels(period)
		isInRange := uint64(stored.LastAccess) >= firstAccess && uint64(stored.FirstAccess) <= lastAccess
		if hasSelectedLabel && isInRange && int(period) >= filter.FirstPeriod {
			labels := i.metadata.Periods[period].Labels
			i.prefetchRange(labels.Offset, labels.Size)
			i.prefetchRange(stored.Location.Offset, stored.Location.Size)
			indexes = append(indexes, blockIndex)
		}
	}
	return indexes
}

// CountRejected returns the number of edges that were rejected for a cycle.
func (i *Index) CountRejected() int { return len(i.metadata.Rejections) }

// ListRejected returns the first maxCount of those edges, with their cycles.
func (i *Index) ListRejected(maxCount int) ([]Edge, error) {
	return i.ListRejectedAt(func(int) bool { return true }, maxCount)
}

// ListRejectedAt is ListRejected for the edges that start or end in a process for which isSelected is true.
func (i *Index) ListRejectedAt(isSelected func(processIndex int) bool, maxCount int) ([]Edge, error) {
	var edges []Edge
	cycleBlocks := blockCache{}
	for _, rejected := range i.metadata.Rejections {
		if len(edges) >= maxCount || !isSelected(int(rejected.From)) && !isSelected(int(rejected.Cycle[0].Process)) {
			continue
		}
		cycle, err := i.readCycle(cycleBlocks, rejected.Cycle)
		if err != nil {
			return nil, err
		}
		edges = append(edges, cycle[0])
		edges[len(edges)-1].Cycle = cycle
	}
	return edges, nil
}

// ListRejectingProcesses returns, in increasing order, the processes in which a rejected edge ends.
func (i *Index) ListRejectingProcesses() (processIndexes []int) {
	for _, rejected := range i.metadata.Rejections {
		processIndexes = append(processIndexes, int(rejected.Cycle[0].Process))
	}
	for processIndex := range i.metadata.Processes {
		if i.metadata.Processes[processIndex].HasRefutedEdges {
			processIndexes = append(processIndexes, processIndex)
		}
	}
	slices.Sort(processIndexes)
	return slices.Compact(processIndexes)
}

// decodedEdgeBlock is reusable memory for one block.
type decodedEdgeBlock struct {
	first   indexfile.EdgeID
	edges   []indexfile.StoredEdge
	period  int
	labels  []*numberedLabel
	content []byte
}

func (b *decodedEdgeBlock) getLabel(edge *indexfile.StoredEdge) *numberedLabel {
	return b.labels[min(int(edge.Label), len(b.labels)-1)]
}

var idleEdgeBlocks = sync.Pool{New: func() any { return new(decodedEdgeBlock) }}

// blockCache holds decoded blocks by the ID of their first edge. Consecutive cycles tend to share them.
type blockCache map[indexfile.EdgeID]*decodedEdgeBlock

// maxCachedBlockCount covers one block of each of several hundred processes, in 100 MB.
const maxCachedBlockCount = 512

// takeBlock evicts a random block if the cache is full.
func (c blockCache) takeBlock() *decodedEdgeBlock {
	if len(c) == maxCachedBlockCount {
		for first, block := range c {
			delete(c, first)
			return block
		}
	}
	return &decodedEdgeBlock{edges: make([]indexfile.StoredEdge, 0, indexfile.EdgesPerBlock)}
}

func (i *Index) readCycle(blocks blockCache, ids []indexfile.EdgeID) ([]Edge, error) {
	cycle := make([]Edge, len(ids))
	for position, id := range ids {
		first := indexfile.EdgeID{Process: id.Process, Ordinal: id.Ordinal - id.Ordinal%indexfile.EdgesPerBlock}
		if blocks[first] == nil {
			block := blocks.takeBlock()
			if err := i.readEdgeBlock(id.Process, int(id.Ordinal/indexfile.EdgesPerBlock), block); err != nil {
				return nil, err
			}
			blocks[first] = block
		}
		i.expandEdge(blocks[first], int(id.Ordinal%indexfile.EdgesPerBlock), &cycle[position])
	}
	return cycle, nil
}

func (i *Index) readEdgeBlock(process uint32, blockIndex int, block *decodedEdgeBlock) (err error) {
	block.first = indexfile.EdgeID{Process: process, Ordinal: uint32(blockIndex * indexfile.EdgesPerBlock)}
	block.period = int(i.metadata.Processes[process].BlockPeriods[blockIndex])
	if block.labels, err = i.periods[block.period].readLabels(); err != nil {
		return err
	}
	block.content, err = i.readBlock(func(root *indexfile.Metadata) indexfile.BlockLocation {
		return root.Processes[process].EdgeBlocks[blockIndex].Location
	}, block.content)
	if err != nil {
		return err
	}
	block.edges = indexfile.DecodeEdges(block.edges[:0], block.content)
	return i.periods[block.period].convertEdges(process, block.edges)
}

// expandEdge sets all of edge but its Cycle. It returns the members of that, or nil.
func (i *Index) expandEdge(block *decodedEdgeBlock, offset int, edge *Edge) (cycle []indexfile.EdgeID) {
	source, id := &block.edges[offset], indexfile.EdgeID{Process: block.first.Process, Ordinal: block.first.Ordinal + uint32(offset)}
	name, cycle := block.getLabel(source), i.cycles[id]
	from, to := &i.metadata.Processes[source.FromProcess], &i.metadata.Processes[id.Process]
	*edge = Edge{
		From: AccessID{Process: int(source.FromProcess), Number: uint64(source.FromAccess)}, To: AccessID{Process: int(id.Process), Number: uint64(source.ToAccess)},
		FromRequest: traffic.RequestID{Process: int(source.FromProcess), Number: from.ResolveRequest(source.FromRequest)},
		ToRequest:   traffic.RequestID{Process: int(id.Process), Number: to.ResolveRequest(source.ToRequest)},
		Rule:        source.Header.GetRule(), Confidence: source.Header.GetConfidence(), Channel: name.Channel, Key: name.Key,
		Evidence: infer.Evidence{
			Detail: source.Detail, Basis: source.Header.GetBasis(), IsNearGap: source.Header&indexfile.EdgeNearGapFlag != 0,
			Assumptions: source.Header.GetAssumptions(),
		},
		GateAccess: uint64(source.ToAccess), GatePhase: PhaseExit, IsRejected: cycle != nil,
		IsTimeOrdered: source.Header&indexfile.EdgeTimeOrderedFlag != 0,
	}
	i.amendEdge(edge, block.period, name.Label)
	if source.Header&indexfile.EdgeLateExitFlag != 0 {
		edge.ToRequest.Number = 0
	}
	if moved, isMoved := to.FindMovedGate(id.Ordinal); source.Header.IsRefuted() {
		edge.GateAccess, edge.IsRejected = 0, true
	} else if source.Header.MayLackGate() { // only a boundary can imply it
		fromPeriod, _ := i.LocateEntry(edge.From)
		if toPeriod, _ := i.LocateEntry(edge.To); fromPeriod < toPeriod {
			edge.GatePhase = PhaseEntry
		} else {
			edge.GateAccess, edge.IsRejected = 0, true
		}
	} else if isMoved {
		edge.GateAccess = uint64(moved)
	} else if source.Header&indexfile.EdgeToEffectFlag != 0 || source.Header.HoldsEntry() || edge.Rule == infer.RuleConfigured {
		edge.GatePhase = PhaseEntry
	}
	return cycle
}
