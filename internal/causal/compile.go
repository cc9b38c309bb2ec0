package causal

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"reprise/internal/infer"
)

type stepKind uint8

// The kinds of step. Those at an Entry come in this order, and so do those at an Exit.
const (
	// stepWaitEntry holds the Entry for an edge. Unless it is a fork, the sweep may drop it.
	stepWaitEntry stepKind = iota
	// stepSave makes the Entry available to count edges.
	stepSave
	// stepDeclare creates the effect node, which count edges start from.
	stepDeclare
	// stepRetry holds the Exit of a send for the edges that could not hold its Entry.
	stepRetry
	// stepWaitExit holds the Exit for an edge.
	stepWaitExit
	// stepReply holds the Exit for the effect node.
	stepReply
	stepKindCount
)

// step is one instruction of a process's program, which lists its nodes in event order.
type step struct {
	access uint32
	// process, node and sourceAccess are the start of an edge. In stepDeclare, process is the previous effect.
	process, sourceAccess uint32
	node                  nodeKey
	// operand is the target effect in stepWaitEntry, the reply in stepDeclare, and at an
	// Exit the number of entered accesses.
	operand uint32
	// count is the ordinal of an edge among those that end in this process.
	count      uint32
	kind       stepKind
	confidence infer.Confidence
	// isConfigured marks the two steps of a configured edge, whose access may lack an Exit.
	isConfigured, hasExit bool
}

func (s *step) isWait() bool { return s.kind == stepWaitEntry || s.kind == stepWaitExit }

// getEnteredCount returns the number of accesses that the process has entered at the step's event.
func (s *step) getEnteredCount() uint32 {
	if s.kind >= stepRetry {
		return s.operand
	}
	return s.access
}

// compiler holds the buffers that one worker reuses from process to process.
type compiler struct {
	edges, sortedEdges []infer.Edge
	sources            []sourceMark
	steps              [stepKindCount][]step
	program            []step
	offsets            []uint32
	// entryCounts and effectCounts are the edges that start at each node.
	entryCounts, effectCounts []uint32
	// survivors holds, for each effect, itself if it has edges and otherwise its nearest such predecessor.
	survivors  []uint32
	lateExits  map[uint32]position
	usedLabels map[uint64]struct{}
	encoded    []byte
	labels     []uint64
	edgeCounts []edgeCount
}

// The buffers of all compilers may take compileBudgetFactor times Options.MemoryBudget. bytesPerEdge
// estimates them, with the steps of the effects that the edges touch, and bytesPerEffect the counters of every effect.
const compileBudgetFactor, bytesPerEdge, bytesPerEffect = 16, 320, 20

// compilePrograms stores the edges of each process and turns them into its program.
func (b *builder) compilePrograms(ctx context.Context) error {
	partitionCount := b.edges.GetPartitionCount()
	tasks := listLargestFirst(partitionCount, b.edges.GetCount)
	maxEffectCount := 0
	for index := range b.scans {
		maxEffectCount = max(maxEffectCount, b.scans[index].effects.GetCount())
	}
	compilerSize := bytesPerEdge*(b.edges.GetCount(tasks[0])+1) + bytesPerEffect*maxEffectCount
	compilers := make([]compiler, max(min(len(b.workers), compileBudgetFactor*int(b.options.MemoryBudget)/compilerSize), 1))
	for index := range compilers {
		compilers[index].usedLabels = map[uint64]struct{}{}
	}
	b.placeCuts()
	err := runTasks(ctx, b.workers[:len(compilers)], partitionCount, func(w *worker, task int) error {
		return b.compilePartition(&compilers[w.index], tasks[task])
	})
	labels := map[uint64]label{}
	for index := range compilers {
		for hash := range compilers[index].usedLabels {
			labels[hash] = b.labels.getLabel(hash)
		}
	}
	b.labels, b.scans = nil, nil
	if err == nil {
		b.metadata.Labels, err = b.file.writeValue(labels)
	}
	return cmp.Or(err, b.edgeStore.Close())
}

func (b *builder) compilePartition(c *compiler, partition int) error {
	c.edges, c.sources = slices.Grow(c.edges[:0], b.edges.GetCount(partition)), slices.Grow(c.sources[:0], b.sources.GetCount(partition))
	for edge := range b.edges.All(partition) {
		c.edges = append(c.edges, *edge)
	}
	for source := range b.sources.All(partition) {
		c.sources = append(c.sources, *source)
	}
	b.edges.Discard(partition)
	b.sources.Discard(partition)
	edges, sources, stride := c.edges, c.sources, uint32(b.edges.GetPartitionCount())
	if partition+int(stride) < len(b.processes) { // several processes share the partition
		rankCount := len(b.processes)/int(stride) + 1
		edges = sortByCounting(nil, &c.offsets, rankCount, func(edge *infer.Edge) uint32 { return edge.To.Process / stride }, edges)
		sources = sortByCounting(nil, &c.offsets, rankCount, func(source *sourceMark) uint32 { return source.process / stride }, sources)
	}
	for process := uint32(partition); int(process) < len(b.processes); process += stride {
		edgeCount := sort.Search(len(edges), func(index int) bool { return edges[index].To.Process > process })
		sourceCount := sort.Search(len(sources), func(index int) bool { return sources[index].process > process })
		if edgeCount+sourceCount > 0 {
			if err := b.compileProcess(c, process, edges[:edgeCount], sources[:sourceCount]); err != nil {
				return err
			}
		}
		edges, sources = edges[edgeCount:], sources[sourceCount:]
	}
	return nil
}

// sortByCounting stably sorts the elements of lists into output by a key below keyCount.
func sortByCounting[T any](output []T, offsets *[]uint32, keyCount int, getKey func(*T) uint32, lists ...[]T) []T {
	starts := resetCounts(*offsets, keyCount+1)
	*offsets = starts
	for _, elements := range lists {
		for index := range elements {
			starts[getKey(&elements[index])+1]++
		}
	}
	for key := range keyCount {
		starts[key+1] += starts[key]
	}
	output = slices.Grow(output[:0], int(starts[keyCount]))[:starts[keyCount]]
	for _, elements := range lists {
		for index := range elements {
			start := &starts[getKey(&elements[index])]
			output[*start] = elements[index]
			*start++
		}
	}
	return output
}

func resetCounts(counts []uint32, size int) []uint32 {
	counts = slices.Grow(counts[:0], size)[:size]
	clear(counts)
	return counts
}

func compareEdges(first, second infer.Edge) int {
	if order := cmp.Or(cmp.Compare(first.To.Effect, second.To.Effect), cmp.Compare(first.From.Process, second.From.Process)); order != 0 {
		return order // the arguments of cmp.Or are all evaluated
	}
	return cmp.Or(
		cmp.Compare(first.From.Access, second.From.Access), cmp.Compare(first.From.Effect, second.From.Effect),
		cmp.Compare(first.Rule, second.Rule), cmp.Compare(first.Label, second.Label), cmp.Compare(first.To.Request, second.To.Request),
	)
}

func (b *builder) compileProcess(c *compiler, process uint32, edges []infer.Edge, sources []sourceMark) error {
	scan := &b.scans[process]
	accessLimit := int(scan.lastEntry.access) + 1
	c.sortedEdges = sortByCounting(c.sortedEdges, &c.offsets, accessLimit, func(edge *infer.Edge) uint32 { return edge.To.Access }, edges)
	for run := range splitRuns(c.sortedEdges, func(edge *infer.Edge) uint32 { return edge.To.Access }) {
		if len(run) > 1 {
			slices.SortFunc(run, compareEdges)
		}
	}
	c.lateExits = make(map[uint32]position, scan.lateExits.GetCount())
	for late := range scan.lateExits.All(b.edgeStore) {
		c.lateExits[late.access] = late.position
	}
	c.entryCounts, c.effectCounts = resetCounts(c.entryCounts, accessLimit), resetCounts(c.effectCounts, scan.effects.GetCount()+1)
	c.survivors = resetCounts(c.survivors, len(c.effectCounts))
	for kind := range c.steps {
		c.steps[kind] = c.steps[kind][:0]
	}
	for _, source := range sources {
		if number := uint32(source.node >> 1); source.node == getEffectKey(number) {
			c.effectCounts[number]++
			c.survivors[number] = number
		} else {
			c.entryCounts[number]++
		}
	}
	c.addEdgeSteps()
	for number, count := range c.entryCounts {
		if count > 0 {
			c.addEntryStep(step{kind: stepSave, access: uint32(number), count: count})
		}
	}
	effect := uint32(0)
	for record := range scan.effects.All(b.edgeStore) {
		effect++
		c.addEffectSteps(effect, record)
	}
	b.writeProgram(c, process, accessLimit)
	return b.writeEdges(c, process)
}

func (c *compiler) getExitPosition(accessNumber uint32) position {
	if len(c.lateExits) > 0 {
		if late, isLate := c.lateExits[accessNumber]; isLate {
			return late
		}
	}
	return newPosition(accessNumber, 1)
}

func (c *compiler) addEntryStep(added step) { c.steps[added.kind] = append(c.steps[added.kind], added) }

// addExitStep reports whether the access has an Exit.
func (c *compiler) addExitStep(added step) bool {
	exit := c.getExitPosition(added.access)
	if exit != noPosition {
		added.operand = exit.getEnteredCount()
		c.steps[added.kind] = append(c.steps[added.kind], added)
	}
	return exit != noPosition
}

func (c *compiler) addEdgeSteps() {
	lastRetry := uint32(0)
	for ordinal := range c.sortedEdges {
		edge := &c.sortedEdges[ordinal]
		wait := step{
			kind: stepWaitEntry, access: edge.To.Access, process: edge.From.Process, node: getNodeKey(edge.From), operand: edge.To.Effect,
			sourceAccess: edge.From.Access, count: uint32(ordinal), confidence: edge.Confidence,
		}
		switch {
		case edge.To.Effect != 0:
			c.addEntryStep(wait)
			if c.survivors[edge.To.Effect] = edge.To.Effect; lastRetry != wait.access {
				c.addExitStep(step{kind: stepRetry, access: wait.access})
				lastRetry = wait.access
			}
		case edge.Rule == infer.RuleForkStart:
			c.addEntryStep(wait)
		case edge.Rule == infer.RuleConfigured:
			wait.isConfigured, wait.hasExit = true, c.getExitPosition(wait.access) != noPosition
			c.addEntryStep(wait)
			wait.kind = stepWaitExit
			c.addExitStep(wait)
		default:
			wait.kind = stepWaitExit
			c.addExitStep(wait)
		}
	}
}

// addEffectSteps leaves out an effect that no edge touches.
func (c *compiler) addEffectSteps(effect uint32, record *effectRecord) {
	previous := c.survivors[record.previous]
	if c.survivors[effect] == 0 {
		c.survivors[effect] = previous
		return
	}
	declaration := step{kind: stepDeclare, access: record.sendAccess, node: getEffectKey(effect), process: previous, count: c.effectCounts[effect]}
	// A server can reply before the request is complete. That reply says nothing about the effect.
	if reply := record.replyAccess; reply != 0 && c.getExitPosition(reply) > newPosition(record.sendAccess, 0) {
		if c.addExitStep(step{kind: stepReply, access: reply, node: declaration.node}) {
			declaration.operand = reply
		}
	}
	c.addEntryStep(declaration)
}

// compareSteps orders the steps of one entered count: by event, and then by kind.
func (c *compiler) compareSteps(first, second step) int {
	if first.kind >= stepRetry && second.kind >= stepRetry && first.access != second.access {
		return cmp.Compare(c.getExitPosition(first.access), c.getExitPosition(second.access))
	}
	return int(first.kind) - int(second.kind)
}

func (b *builder) writeProgram(c *compiler, process uint32, accessLimit int) {
	c.program = sortByCounting(c.program, &c.offsets, accessLimit, (*step).getEnteredCount, c.steps[:]...)
	// The steps are now in order of kind, which is wrong only where several exits follow one Entry.
	lateCounts := map[uint32]bool{}
	for _, late := range c.lateExits {
		if enteredCount := late.getEnteredCount(); late != noPosition && !lateCounts[enteredCount] {
			lateCounts[enteredCount] = true
			// The sort has moved each offset to the end of its run. An Exit follows some Entry, so enteredCount is not 0.
			slices.SortStableFunc(c.program[c.offsets[enteredCount-1]:c.offsets[enteredCount]], c.compareSteps)
		}
	}
	b.measureCuts(process, c.program)
	b.programs[process].AppendAll(b.stepStore, c.program)
}
