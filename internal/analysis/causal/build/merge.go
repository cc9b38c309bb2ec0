package build

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/parallel"
	"reprise/internal/model/growing"
)

// mergedIndex is the metadata of the complete periods, with the processes numbered as in the log.
type mergedIndex struct {
	periods    []indexfile.PeriodMetadata
	processes  []indexfile.ProcessMetadata
	rejections []indexfile.Rejection
	order      indexfile.FlatSlice[indexfile.BlockLocation]
	amendments []indexfile.Amendment
	withdrawn  []indexfile.WithdrawnGuess
	isLocalKey map[string]bool
	// numbers are the processes that had started by the last period, in the order of the recording.
	numbers []uint32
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

// beginPeriod adds what depends on the state of the builder. It precedes compactState. Like finishPeriod, it only
// appends to slices, and so leaves a shallow copy of them intact.
func (m *mergedIndex) beginPeriod(added *period) {
	log := &added.owner.log
	m.numbers = nil
	for index := range log.Log.ListProcesses() {
		if number := log.GetNumber(index); number >= 0 {
			m.numbers = append(m.numbers, uint32(number))
		}
	}
	m.processes = append(m.processes, make([]indexfile.ProcessMetadata, len(m.numbers)-len(m.processes))...)
	m.addAmendments(added)
	m.withdrawn = append(m.withdrawn, added.listWithdrawnGuesses()...)
	if m.isLocalKey == nil {
		m.isLocalKey = map[string]bool{}
	}
	for _, key := range added.edgeLabels.localKeys {
		m.isLocalKey[key] = true
	}
}

// finishPeriod follows beginPeriod and writeGraph.
func (m *mergedIndex) finishPeriod(added *period) {
	for _, rejected := range added.metadata.Rejections {
		for index, id := range rejected.Cycle {
			number := added.numbers[id.Process]
			rejected.Cycle[index] = indexfile.EdgeID{Process: number, Ordinal: id.Ordinal + getNextOrdinal(&m.processes[number])}
		}
		rejected.FromAccess += added.extents[rejected.From].start.enteredCount
		rejected.From = added.numbers[rejected.From]
		m.rejections = append(m.rejections, rejected)
	}
	m.order = append(m.order, added.metadata.Order...)
	stored := added.stored
	stored.BlockCount = len(m.order)
	for position, number := range added.numbers {
		m.addProcess(number, &added.metadata.Processes[position], added.extents[position].start.enteredCount, added.numbers)
	}
	m.periods = append(m.periods, stored)
}

// addAmendments notes what the next period is the first to find.
func (m *mergedIndex) addAmendments(added *period) {
	for index, result := range added.results {
		current := added.addresses.addresses[index]
		if found := result.Findings &^ added.owner.history.conclusions[current.id].findings; found != 0 && len(m.periods) > 0 {
			m.amendments = append(m.amendments, indexfile.Amendment{Channel: current.channel.Name, Period: len(m.periods), Findings: found})
		}
	}
	if added.isLast && hasLostProcess(added.owner.log.Log) {
		m.amendments = append(m.amendments, indexfile.Amendment{Period: len(m.periods), Findings: infer.FindingLostProcess})
	}
}

// getNextOrdinal returns the ordinal of the first edge of a further block. The last block of a period may be short.
func getNextOrdinal(m *indexfile.ProcessMetadata) uint32 {
	return uint32(len(m.EdgeBlocks) * indexfile.EdgesPerBlock)
}

func (m *mergedIndex) addProcess(number uint32, added *indexfile.ProcessMetadata, base uint32, numbers []uint32) {
	process := &m.processes[number]
	process.Span, process.HasRefutedEdges = added.Span, process.HasRefutedEdges || added.HasRefutedEdges
	for _, source := range added.BackwardSources {
		process.BackwardSources = append(process.BackwardSources, numbers[source])
	}
	for _, stored := range added.Sections {
		stored.Period = uint32(len(m.periods))
		process.Sections = append(process.Sections, stored)
	}
	for _, stored := range added.ResumePoints {
		stored.Period = uint32(len(m.periods))
		process.ResumePoints = append(process.ResumePoints, stored)
	}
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
	if len(added.EdgeCounts) > 0 {
		counts := slices.Concat(process.EdgeCounts, added.EdgeCounts)
		for index := len(process.EdgeCounts); index < len(counts); index++ {
			counts[index].From = numbers[counts[index].From]
		}
		process.EdgeCounts = sumEdgeCounts(counts)
	}
}

// sumEdgeCounts sorts counts, and returns one for each source.
func sumEdgeCounts(counts []indexfile.EdgeCount) (sums []indexfile.EdgeCount) {
	slices.SortFunc(counts, func(first, second indexfile.EdgeCount) int { return cmp.Compare(first.From, second.From) })
	for _, count := range counts {
		if last := len(sums) - 1; last >= 0 && sums[last].From == count.From {
			sums[last].Recorded, sums[last].Inferred = sums[last].Recorded+count.Recorded, sums[last].Inferred+count.Inferred
		} else {
			sums = append(sums, count)
		}
	}
	return sums
}

// buildMetadata returns the metadata of the complete periods and last, with the processes numbered as in the recording.
func (m *mergedIndex) buildMetadata(last *period) (root *indexfile.Metadata, err error) {
	all, log := *m, &last.owner.log
	all.processes, all.isLocalKey = slices.Clone(m.processes), maps.Clone(m.isLocalKey)
	all.beginPeriod(last)
	all.finishPeriod(last)
	getIndex := func(number uint32) uint32 { return uint32(log.GetIndex(int(number))) }
	convertNumbers := func(numbers []int) {
		for index, number := range numbers {
			numbers[index] = log.GetIndex(number)
		}
		slices.Sort(numbers)
	}
	root = &indexfile.Metadata{
		Processes: make([]indexfile.ProcessMetadata, len(log.Log.ListProcesses())), Components: last.metadata.Components, Order: all.order,
		Amendments: all.amendments, Traffic: last.resolver.GetFindings(),
	}
	const chunkSize = 4096
	root.ProcessIndexes = make([]uint32, len(all.processes))
	parallel.RunForEach((len(all.processes)+chunkSize-1)/chunkSize, func(chunk int) {
		for number := chunk * chunkSize; number < min((chunk+1)*chunkSize, len(all.processes)); number++ {
			process := all.processes[number]
			process.OpenRequests = last.owner.processes[number].open.numbers
			if probed := last.probes[number]; probed != nil {
				process.OpenRequests = probed.finalNumbers
			}
			root.ProcessIndexes[number] = getIndex(uint32(number))
			root.Processes[root.ProcessIndexes[number]] = renumberSources(process, getIndex)
		}
	})
	for _, component := range root.Components {
		convertNumbers(component.Processes)
	}
	convertNumbers(root.Traffic.SharingScripts)
	for _, rejected := range all.rejections {
		rejected.Cycle, rejected.From = slices.Clone(rejected.Cycle), getIndex(rejected.From)
		for index := range rejected.Cycle {
			rejected.Cycle[index].Process = getIndex(rejected.Cycle[index].Process)
		}
		root.Rejections = append(root.Rejections, rejected)
	}
	for _, withdrawn := range all.withdrawn {
		withdrawn.From, withdrawn.To = getIndex(withdrawn.From), getIndex(withdrawn.To)
		root.WithdrawnGuesses = append(root.WithdrawnGuesses, withdrawn)
	}
	for _, stored := range all.periods {
		stored.Processes = slices.Clone(stored.Processes)
		for index := range stored.Processes {
			stored.Processes[index].Index = getIndex(stored.Processes[index].Index)
		}
		root.Periods = append(root.Periods, stored)
	}
	root.WithdrawnProofs = last.owner.history.proofs.listWithdrawn()
	if len(m.periods) > 0 {
		root.ResumeSchema = traffic.HashResumeSchema()
	}
	root.LocalKeys, err = last.file.WriteValue(slices.Sorted(maps.Keys(all.isLocalKey)))
	return root, err
}

// renumberSources returns a copy in which getIndex has replaced the sources of edges.
func renumberSources(process indexfile.ProcessMetadata, getIndex func(number uint32) uint32) indexfile.ProcessMetadata {
	process.EdgeCounts, process.BackwardSources = slices.Clone(process.EdgeCounts), slices.Clone(process.BackwardSources)
	for index := range process.EdgeCounts {
		process.EdgeCounts[index].From = getIndex(process.EdgeCounts[index].From)
	}
	slices.SortFunc(process.EdgeCounts, func(first, second indexfile.EdgeCount) int { return cmp.Compare(first.From, second.From) })
	for index, number := range process.BackwardSources {
		process.BackwardSources[index] = getIndex(number)
	}
	return process
}
