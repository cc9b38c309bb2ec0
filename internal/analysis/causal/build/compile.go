package build

import (
	"cmp"
	"context"
	"slices"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
	"reprise/internal/base/parallel"
	"reprise/internal/base/spill"
)

// compiler holds the buffers that one worker reuses from process to process.
type compiler struct {
	*builder
	loadedEdges, sortedEdges spill.Buffer[indexfile.StoredEdge]
	effects                  spill.Buffer[effectRecord]
	offsets, counters        spill.Buffer[uint32]
	declared                 spill.Buffer[uint32]
	encoded                  spill.Buffer[byte]
	exits                    []exitStep
	// edgeCounts has the recorded, inferred and hidden edges from each process, and is zero between processes.
	edgeCounts [][3]uint32
	// requiredCounts is the buffer of cutMeter.
	requiredCounts []uint32
}

func (c *compiler) freeBuffers() {
	spill.FreeBuffers(&c.loadedEdges, &c.sortedEdges, &c.effects, &c.offsets, &c.counters, &c.declared, &c.encoded)
}

// The buffers of all compilers may take compileBudgetFactor times Options.MemoryBudget. The other constants estimate them.
const compileBudgetFactor, bytesPerEdge, bytesPerEffect, bytesPerAccess = 16, 120, 24, 8

// compilePrograms stores the edges of each process and turns them into its program.
func (b *builder) compilePrograms(ctx context.Context) error {
	tasks := listLargestFirst(b.edges.GetPartitionCount(), b.edges.GetCount)
	maxProcessSize := 0
	for index := range b.scans {
		maxProcessSize = max(maxProcessSize, bytesPerEffect*b.scans[index].effects.GetCount()+bytesPerAccess*int(b.scans[index].lastAccess))
	}
	compilerSize := bytesPerEdge*(b.edges.GetCount(tasks[0])+1) + maxProcessSize
	compilers := make([]compiler, max(min(len(b.workers), compileBudgetFactor*int(b.options.MemoryBudget)/compilerSize), 1))
	for index := range compilers {
		compilers[index] = compiler{builder: b, edgeCounts: make([][3]uint32, len(b.processes))}
	}
	b.placeCuts()
	err := runTasks(ctx, b.workers[:len(compilers)], 1+len(tasks), func(w *worker, task int) (err error) {
		if task > 0 {
			return compilers[w.index].compilePartition(tasks[task-1])
		}
		b.stored.Labels, err = b.file.WriteValue(b.edgeLabels.sorted)
		return err
	})
	parallel.RunForEach(len(compilers), func(index int) { compilers[index].freeBuffers() })
	b.scans = nil
	return cmp.Or(err, b.edgeStore.Close())
}

// processCounters locates the counters of one process in those of its partition.
type processCounters struct {
	firstAccess, firstEffect int
}

// compilePartition compiles the processes partition, partition+stride and so on. It numbers their
// accesses and effects consecutively, so that one counting sort serves them all.
func (c *compiler) compilePartition(partition int) error {
	stride := c.edges.GetPartitionCount()
	bases := []processCounters{{}}
	for process := partition; process < len(c.processes); process += stride {
		last, scan := bases[len(bases)-1], &c.scans[process]
		bases = append(bases, processCounters{last.firstAccess + int(scan.lastAccess) + 1, last.firstEffect + scan.effects.GetCount() + 1})
	}
	getBase := func(process uint32) *processCounters {
		if int(process) == partition {
			return &bases[0]
		}
		return &bases[int(process)/stride]
	}
	accessCount, effectCount := bases[len(bases)-1].firstAccess, bases[len(bases)-1].firstEffect
	counters := c.counters.Resize(accessCount + 2*effectCount)
	clear(counters)
	entryCounts, effectCounts, survivors := counters[:accessCount], counters[accessCount:][:effectCount], counters[accessCount+effectCount:]
	for batch := range c.sources.AllBatches(partition, 0, 1) {
		for _, source := range batch {
			if base, number := getBase(source.process), uint32(source.node>>1); source.node == getEffectKey(number) {
				effectCounts[base.firstEffect+int(number)]++
			} else {
				entryCounts[base.firstAccess+int(number)]++
			}
		}
	}
	c.sources.Discard(partition)
	edges, ends := c.sortEdges(partition, accessCount, func(edge *indexfile.StoredEdge) int {
		return getBase(edge.ToProcess).firstAccess + max(edge.GetTargetAccess(), 0)
	})
	if err := c.edgeStore.GetError(); err != nil {
		return err
	}
	for rank, start := 0, uint32(0); rank < len(bases)-1; rank++ {
		first, next := bases[rank], bases[rank+1]
		writer := programWriter{
			entryCounts:  entryCounts[first.firstAccess:next.firstAccess],
			effectCounts: effectCounts[first.firstEffect:next.firstEffect], survivors: survivors[first.firstEffect:next.firstEffect],
		}
		if err := c.compileProcess(uint32(partition+rank*stride), &writer, edges[start:ends[next.firstAccess-1]]); err != nil {
			return err
		}
		start = ends[next.firstAccess-1]
	}
	return nil
}

// sortEdges loads the edges of a partition in order of a key below keyCount, and returns the end of each key's run.
func (c *compiler) sortEdges(partition, keyCount int, getKey func(*indexfile.StoredEdge) int) (edges []indexfile.StoredEdge, ends []uint32) {
	loaded, ends := c.edges.CopyPartition(partition, c.loadedEdges.Resize(c.edges.GetCount(partition))), c.offsets.Resize(keyCount)
	c.edges.Discard(partition)
	clear(ends)
	for index := range loaded {
		ends[getKey(&loaded[index])]++
	}
	total := uint32(0)
	for key, count := range ends {
		ends[key], total = total, total+count
	}
	edges = c.sortedEdges.Resize(len(loaded))
	for index := range loaded {
		spill.Prefetch(&edges[min(int(ends[getKey(&loaded[min(index+prefetchDistance, len(loaded)-1)])]), len(edges)-1)])
		end := &ends[getKey(&loaded[index])]
		edges[*end] = loaded[index]
		*end++
	}
	start := uint32(0)
	for _, end := range ends {
		if end-start > 1 {
			c.sortRun(edges[start:end])
		}
		start = end
	}
	return edges, ends
}

// sortRun orders the edges into one access, so that the result does not depend on the order of input.
func (c *compiler) sortRun(edges []indexfile.StoredEdge) {
	const maxInsertionCount = 12
	if len(edges) > maxInsertionCount {
		slices.SortFunc(edges, func(first, second indexfile.StoredEdge) int { return c.compareEdges(&first, &second) })
		return
	}
	for end := 1; end < len(edges); end++ {
		for index := end; index > 0 && c.compareEdges(&edges[index], &edges[index-1]) < 0; index-- {
			edges[index], edges[index-1] = edges[index-1], edges[index]
		}
	}
}

func (c *compiler) compareEdges(first, second *indexfile.StoredEdge) int {
	if first.ToAccess != second.ToAccess {
		return first.GetTargetAccess() - second.GetTargetAccess()
	}
	getKey := func(edge *indexfile.StoredEdge) uint64 {
		return uint64(edge.GetToEffect())<<32 | uint64(edge.FromProcess)
	}
	if order := cmp.Compare(getKey(first), getKey(second)); order != 0 {
		return order // the arguments of cmp.Or are all evaluated
	}
	return cmp.Or(
		cmp.Compare(first.FromAccess, second.FromAccess), cmp.Compare(first.GetFromEffect(), second.GetFromEffect()),
		cmp.Compare(first.Header.GetRule(), second.Header.GetRule()),
		cmp.Compare(c.edgeLabels.hashes[first.Label], c.edgeLabels.hashes[second.Label]),
		cmp.Compare(first.ToRequest, second.ToRequest), cmp.Compare(first.Header, second.Header), cmp.Compare(first.Detail, second.Detail),
	)
}

// compileProcess takes a writer that has only the counters of the process.
func (c *compiler) compileProcess(process uint32, writer *programWriter, edges []indexfile.StoredEdge) error {
	scan := &c.scans[process]
	writer.store, writer.program, writer.exits = c.stepStore, &c.programs[process], c.exits[:0]
	writer.cuts = c.newCutMeter(process, &c.requiredCounts)
	writer.lateExits = make(map[uint32]position, scan.lateExits.GetCount())
	for late := range scan.lateExits.All(c.edgeStore) {
		writer.lateExits[late.access] = late.position
	}
	if writer.effects = c.effects.Resize(scan.effects.GetCount()); !scan.effects.CopyRecords(c.edgeStore, writer.effects, 0) {
		return c.edgeStore.GetError()
	}
	for effect, count := range writer.effectCounts {
		if count > 0 {
			writer.survivors[effect] = uint32(effect)
		}
	}
	for index := range edges {
		if edge := &edges[index]; edge.Header&(indexfile.EdgeUnorderedFlag|indexfile.EdgeAtReplyFlag) == 0 {
			writer.survivors[edge.GetToEffect()] = edge.GetToEffect()
		}
	}
	writer.writeProgram(edges, writer.listDeclaredEffects(c.declared.Resize(len(writer.effects))[:0]))
	c.exits, c.metadata.Processes[process].MovedGates = writer.exits, writer.movedGates
	if len(writer.lateExits) > 0 {
		writer.markLateExits(edges)
	}
	return c.writeEdges(process, edges)
}

// markLateExits sets edgeLateExitFlag. The order logs have those positions only for edges within one period.
func (w *programWriter) markLateExits(edges []indexfile.StoredEdge) {
	for index := range edges {
		edge := &edges[index]
		if edge.Header.GetConfidence() != infer.Recorded || edge.Header.HoldsEntry() {
			continue
		}
		if exit := w.getExitPosition(edge.ToAccess); exit != noPosition && exit.getEnteredCount() != edge.ToAccess {
			edge.Header, edge.ToRequest = edge.Header|indexfile.EdgeLateExitFlag, exit.getEnteredCount()-edge.ToAccess
		}
	}
}
