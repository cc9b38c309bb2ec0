package causal

import (
	"context"
	"slices"

	"reprise/internal/infer"
	"reprise/internal/spill"
)

// The sweep is a depth-first topological sort. It runs a process's program until a step needs a
// node of another process, and then runs that process up to the node. Needing a node of a process
// or effect that is itself waiting means that the waits on the stack form a cycle: the weakest is
// broken and the stack unwinds to it. Each satisfied wait is written to the order log.

// strength ranks the waits of a cycle.
type strength uint8

const (
	strengthEntryGate strength = iota // the preference that sends are entered in order
	strengthExitGate
	strengthEdge // plus twice the confidence, minus 1 for a configured edge
	// strengthStructure is a wait for the process's own effect, which is never broken.
	strengthStructure = strengthEdge + 2*strength(infer.Recorded) + 1
)

// dependency is an edge into a node.
type dependency struct {
	edge     edgeID
	process  uint32
	node     nodeKey
	strength strength

	slot uint32 // valid once isHeld
	// isGated means that the Entry or Exit of the send waits, or has been found unable to.
	isHeld, isGated, isRejected bool
}

// waitFrame is an element of the stack.
type waitFrame struct {
	edge     edgeID
	strength strength
}

type waitResult uint8

const (
	waitSatisfied waitResult = iota
	waitBroken               // this wait was the weakest of a cycle
	waitUnwinding            // an outer wait was; repeat this one later
)

const notWaiting = -1

// openEffect is an effect that could not take place at the Entry of its send, up to its reply.
type openEffect struct {
	key          nodeKey
	slot         uint32
	sourceCount  uint32
	dependencies []dependency
	previous     *openEffect
	depth        int
	isComplete   bool
}

// processCursor is the state of one process in the sweep.
type processCursor struct {
	index      uint32
	steps      spill.Cursor[step]
	stepCount  int // executed
	depth      int // of its wait on the stack, or notWaiting
	isFinished bool
	sources    sourceTable
	effects    map[nodeKey]*openEffect
	// deferred holds the edges that could not hold the current Entry, by effect.
	deferred map[nodeKey][]dependency
	// retries holds the effects with such edges, by the access of their send.
	retries map[uint32][]*openEffect
}

type sweep struct {
	metadata    *metadata
	order       orderWriter
	cursors     []processCursor
	stack       []waitFrame
	brokenDepth int
	// cycle holds the edges of the last cycle, starting with the broken one.
	cycle []edgeID
	// prefetchSum keeps the compiler from removing the loads of prefetchSources.
	prefetchSum uint32
}

const (
	// stepsPerTurn keeps the processes roughly level, which bounds the number of live slots.
	stepsPerTurn      = 256
	prefetchStepCount = 64
)

func (b *builder) sweepGraph(ctx context.Context) error {
	s := &sweep{metadata: &b.metadata, order: orderWriter{file: b.file}, cursors: make([]processCursor, len(b.programs))}
	var unfinished []*processCursor
	roundCount := 1
	for index := range s.cursors {
		s.cursors[index] = processCursor{index: uint32(index), steps: b.programs[index].NewCursor(b.stepStore), depth: notWaiting}
		unfinished = append(unfinished, &s.cursors[index])
		roundCount = max(roundCount, b.programs[index].GetCount()/stepsPerTurn)
	}
	for round := 1; round <= roundCount; round++ {
		if err := ctx.Err(); err != nil {
			return err
		}
		for _, cursor := range unfinished {
			for limit := max(b.programs[cursor.index].GetCount()*round/roundCount, stepsPerTurn); cursor.stepCount <= limit && !cursor.isFinished; {
				s.executeStep(cursor)
			}
		}
		unfinished = slices.DeleteFunc(unfinished, func(cursor *processCursor) bool { return cursor.isFinished })
	}
	// An effect without a reply is not needed by its process, but its edges can still form a cycle.
	for index := range s.cursors {
		for _, effect := range s.cursors[index].listEffects() {
			s.completeEffect(&s.cursors[index], effect)
		}
	}
	var err error
	b.metadata.Order, b.metadata.SlotCount, err = s.order.finishLog()
	return err
}

func (c *processCursor) listEffects() []*openEffect {
	var effects []*openEffect
	for _, effect := range c.effects {
		effects = append(effects, effect)
	}
	slices.SortFunc(effects, func(first, second *openEffect) int { return int(first.key) - int(second.key) })
	return effects
}

// executeStep executes the next step of a process. It returns false if the stack is unwinding.
func (s *sweep) executeStep(cursor *processCursor) bool {
	current := cursor.steps.Peek()
	if current == nil {
		cursor.isFinished = true
		return true
	}
	if cursor.stepCount%prefetchStepCount == 0 {
		s.prefetchSources(cursor)
	}
	isDone := true
	cursor.depth = len(s.stack)
	switch current.kind {
	case stepWaitEntry, stepWaitExit:
		isDone = s.executeWait(cursor, current)
	case stepSave:
		cursor.sources.addSource(getEntryKey(current.access), source{s.order.writeSave(cursor.index, current.access), current.count})
	case stepDeclare:
		s.declareEffect(cursor, current)
	case stepRetry:
		isDone = len(cursor.retries) == 0 || s.retryEdges(cursor, current)
	case stepReply:
		isDone = len(cursor.effects) == 0 || s.awaitReply(cursor, current)
	}
	if cursor.depth = notWaiting; isDone {
		cursor.steps.Advance()
		cursor.stepCount++
	}
	return isDone
}

// prefetchSources loads the sources of the next steps. The loads are independent, so their
// cache misses overlap.
func (s *sweep) prefetchSources(cursor *processCursor) {
	upcoming := cursor.steps.ListBuffered()
	upcoming = upcoming[:min(len(upcoming), prefetchStepCount)]
	for index := range upcoming {
		if next := &upcoming[index]; next.kind == stepWaitEntry {
			s.prefetchSum += s.cursors[next.process].sources.loadCount(next.node)
		}
	}
}

func (s *sweep) executeWait(cursor *processCursor, current *step) bool {
	sources := &s.cursors[current.process].sources
	if found := sources.findSource(current.node); found != nil && !current.isConfigured {
		s.writeWait(cursor, current, found.slot, current.confidence != infer.Recorded)
		if sources.useEdge(current.node, found) {
			s.order.releaseSlot(found.slot)
		}
		return true
	}
	awaited := dependency{
		edge: edgeID{cursor.index, current.count}, process: current.process, node: current.node, strength: strengthEdge + 2*strength(current.confidence),
	}
	if current.kind == stepWaitEntry && (current.operand != 0 || current.isConfigured) {
		return s.gateEntry(cursor, current, &awaited)
	}
	if current.isConfigured {
		awaited.strength--
	}
	switch s.awaitDependency(&awaited) {
	case waitUnwinding:
		return false
	case waitBroken:
		s.rejectDependency(&awaited)
	case waitSatisfied:
		if awaited.isHeld {
			s.writeWait(cursor, current, awaited.slot, current.confidence != infer.Recorded)
			s.order.releaseSlot(awaited.slot)
		}
	}
	return true
}

// gateEntry holds an Entry until the start of an inferred edge is entered, if that makes no cycle.
func (s *sweep) gateEntry(cursor *processCursor, current *step, awaited *dependency) bool {
	result := s.gateEvent(cursor, current, awaited, strengthEntryGate)
	switch {
	case result == waitUnwinding:
		return false
	case current.isConfigured: // a later step holds the Exit
		if result == waitBroken && current.hasExit {
			s.moveGate(awaited.edge, current.access)
		} else if result == waitBroken {
			s.moveGate(awaited.edge, 0)
		}
	case result == waitSatisfied && s.holdSource(awaited):
		s.order.releaseSlot(awaited.slot) // the effect inherits the edge from its Entry
	default:
		if cursor.deferred == nil {
			cursor.deferred, cursor.retries = map[nodeKey][]dependency{}, map[uint32][]*openEffect{}
		}
		key := getEffectKey(current.operand)
		awaited.isGated = result == waitSatisfied
		cursor.deferred[key] = append(cursor.deferred[key], *awaited)
	}
	return true
}

// gateEvent holds the current event until the access at the start of an edge is entered.
// The effect of that access may still be open.
func (s *sweep) gateEvent(cursor *processCursor, current *step, awaited *dependency, gateStrength strength) waitResult {
	owner := &s.cursors[awaited.process]
	slot, isEntered := owner.findSlot(awaited)
	if !isEntered {
		s.stack = append(s.stack, waitFrame{awaited.edge, gateStrength})
		if result := s.popWait(s.advanceProcess(owner, awaited.node)); result != waitSatisfied {
			return result
		}
		slot, isEntered = owner.findSlot(awaited)
	}
	if isEntered && !awaited.isRejected {
		s.writeWait(cursor, current, slot, true)
	}
	return waitSatisfied
}

// findSlot returns the slot of a node that has been declared.
func (c *processCursor) findSlot(awaited *dependency) (uint32, bool) {
	if awaited.isHeld {
		return awaited.slot, true
	}
	if found := c.sources.findSource(awaited.node); found != nil {
		return found.slot, true
	}
	if effect := c.effects[awaited.node]; effect != nil {
		return effect.slot, true
	}
	return 0, false
}

func (s *sweep) writeWait(cursor *processCursor, current *step, slot uint32, isInferred bool) {
	if current.kind == stepWaitEntry {
		s.order.writeWait(cursor.index, current.access, PhaseEntry, current.access, slot, isInferred)
	} else {
		s.order.writeWait(cursor.index, current.access, PhaseExit, current.operand, slot, isInferred)
	}
}

func (s *sweep) rejectDependency(awaited *dependency) {
	awaited.isRejected = true
	s.metadata.Rejections = append(s.metadata.Rejections, rejection{slices.Clone(s.cycle), awaited.process, awaited.strength > strengthEdge+2*strength(infer.Proven)})
}

// moveGate notes that an edge holds the Exit of accessNumber, or nothing if that is 0.
func (s *sweep) moveGate(edge edgeID, accessNumber uint32) {
	process := &s.metadata.Processes[edge.Process]
	if process.MovedGates == nil {
		process.MovedGates = map[uint32]uint32{}
	}
	process.MovedGates[edge.Ordinal] = accessNumber
}

// awaitDependency completes the start of an edge and holds its slot.
func (s *sweep) awaitDependency(awaited *dependency) waitResult {
	if awaited.isHeld || s.holdSource(awaited) {
		return waitSatisfied
	}
	owner := &s.cursors[awaited.process]
	s.stack = append(s.stack, waitFrame{awaited.edge, awaited.strength})
	isComplete := owner.effects[awaited.node] != nil || s.advanceProcess(owner, awaited.node)
	if effect := owner.effects[awaited.node]; isComplete && effect != nil {
		isComplete = s.completeEffect(owner, effect)
	}
	result := s.popWait(isComplete)
	if result == waitSatisfied {
		s.holdSource(awaited)
	}
	return result
}

// holdSource uses up one edge of a complete node and takes a reference to its slot.
// It returns false if the node is not complete.
func (s *sweep) holdSource(awaited *dependency) bool {
	owner := &s.cursors[awaited.process]
	found := owner.sources.findSource(awaited.node)
	if found == nil {
		return false
	}
	if awaited.slot, awaited.isHeld = found.slot, true; !owner.sources.useEdge(awaited.node, found) {
		s.order.retainSlot(awaited.slot)
	}
	return true
}

func (s *sweep) popWait(isSatisfied bool) waitResult {
	s.stack = s.stack[:len(s.stack)-1]
	switch {
	case isSatisfied:
		return waitSatisfied
	case len(s.stack) == s.brokenDepth:
		return waitBroken
	default:
		return waitUnwinding
	}
}

// advanceProcess runs owner through the step that creates a node. It returns false if it found a cycle.
func (s *sweep) advanceProcess(owner *processCursor, node nodeKey) bool {
	if owner.depth != notWaiting {
		return s.breakCycle(owner.depth)
	}
	for next := owner.steps.Peek(); next != nil; next = owner.steps.Peek() {
		isLast := next.hasNode(node)
		if isDone := s.executeStep(owner); isLast || !isDone {
			return isDone
		}
	}
	return true
}

func (s *step) hasNode(key nodeKey) bool {
	return s.kind == stepDeclare && s.node == key || s.kind == stepSave && getEntryKey(s.access) == key
}

// breakCycle selects the weakest wait from depth up, and always returns false.
func (s *sweep) breakCycle(depth int) bool {
	s.brokenDepth = len(s.stack) - 1
	for candidate := s.brokenDepth; candidate >= depth; candidate-- {
		if s.stack[candidate].strength < s.stack[s.brokenDepth].strength {
			s.brokenDepth = candidate
		}
	}
	// Each wait is for an edge into the node that the wait below it needs, so edges follow one another down the stack.
	s.cycle = s.cycle[:0]
	for offset, size := 0, len(s.stack)-depth; offset < size; offset++ {
		if frame := s.stack[depth+(s.brokenDepth-depth-offset+size)%size]; frame.strength != strengthStructure {
			s.cycle = append(s.cycle, frame.edge)
		}
	}
	return false
}
