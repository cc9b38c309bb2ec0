package build

import (
	"context"
	"maps"
	"slices"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
	"reprise/internal/base/spill"
)

// The sweep is a depth-first topological sort. It runs a process's program until a step needs a
// node of another process, and then runs that process up to the node. Needing a node of a process
// or effect that is itself waiting means that the waits on the stack form a cycle: the weakest is
// broken and the stack unwinds to it. Each satisfied wait goes to the order log.
//
// Whether a node exists follows from one counter per process, so the sweep has no table of nodes.

// strength ranks the waits of a cycle.
type strength uint8

const (
	strengthEntryGate strength = iota // the preference that sends are entered in order
	strengthExitGate
	strengthProbedGate // the gate at an Exit from which a lookahead starts
	strengthPinnedGate // a gate at an Exit that is known to stay; see lookahead.go
	strengthEdge       // plus about twice the confidence; see getStrength
	// strengthStructure is a wait for the process's own effect, which is never broken.
	strengthStructure = strengthEdge + 2*strength(infer.Recorded) + 1
)

// getStrength ranks the edge of a wait. If the times give its direction, only its relevance can be a guess, so only a proof outranks it.
func (s *step) getStrength() strength {
	switch {
	case s.hasFlag(stepConfigured):
		return strengthEdge + 2*strength(s.confidence) - 1
	case s.hasFlag(stepTimeOrdered) && s.confidence < infer.Proven,
		s.hasFlag(stepProvisional) && s.confidence == infer.Recorded:
		return strengthEdge + 2*strength(infer.Likely) + 1
	case s.hasFlag(stepProvisional) && s.kind == stepWaitExit:
		return strengthEdge + 2*strength(infer.Guess) + 1 // a later period may name it as the gate of a proof
	case s.hasFlag(stepProvisional):
		return strengthEdge + 2*strength(infer.Guess) - 1
	default:
		return strengthEdge + 2*strength(s.confidence)
	}
}

// dependency is an edge into a node.
type dependency struct {
	edge         indexfile.EdgeID
	source       nodeID
	sourceAccess uint32
	strength     strength
	// isGated means that the Entry or Exit of the send waits, or has been found unable to.
	isGated, isRejected bool
	// isEnforced means that the order log has that wait. It stays there if the edge is rejected later.
	isEnforced bool
	// isPinned means that the wait of the Exit has strengthPinnedGate.
	isPinned bool
	isHidden bool
}

// waitFrame is an element of the stack.
type waitFrame struct {
	waitID
	strength strength
	// exitGate is set if the wait holds the Exit of a send.
	exitGate *dependency
}

type waitResult uint8

const (
	waitSatisfied waitResult = iota
	waitBroken               // this wait was the weakest of a cycle
	waitUnwinding            // an outer wait was; repeat this one later
)

const notWaiting = -1

// processCursor is the state of one process in the sweep.
type processCursor struct {
	index uint32
	// enteredCount is the last access whose Entry and effects have been created.
	enteredCount uint32
	steps        spill.Cursor[step]
	stepCount    int // executed
	depth        int // of its wait on the stack, or notWaiting
	// impliedSteps precede steps. They are those of the last stepDeclare, if they have work to do.
	impliedSteps []step
	openEffects
}

// peekStep returns the current step, or nil at the end of the window.
func (c *processCursor) peekStep() *step {
	if len(c.impliedSteps) > 0 {
		return &c.impliedSteps[0]
	}
	return c.steps.Peek()
}

func (c *processCursor) finishStep() {
	if len(c.impliedSteps) > 0 {
		c.impliedSteps = c.impliedSteps[1:]
	} else {
		c.steps.Advance()
		c.stepCount++
	}
}

// expandDeclaration follows the finishStep of a stepDeclare.
func (c *processCursor) expandDeclaration(declaration *step) {
	if declaration.hasFlag(stepImpliesRetry) {
		c.impliedSteps = append(c.impliedSteps, step{kind: stepRetry, access: declaration.access, operand: declaration.access})
	}
	if declaration.hasFlag(stepImpliesReply) {
		c.impliedSteps = append(c.impliedSteps, step{kind: stepReply, access: declaration.operand, operand: declaration.operand, node: declaration.node})
	}
}

// openEffects is the state of a process that can outlive a window.
type openEffects struct {
	effects map[nodeKey]*openEffect
	// deferred holds the edges into effects of the current Entry whose start is not complete.
	deferred map[nodeKey][]dependency
	// retries holds the effects with such edges, by the access of their send.
	retries map[uint32][]*openEffect
}

// sweep is the state of one window.
type sweep struct {
	lookaheadState
	window     *window
	isCanceled func() bool
	// order and cursors are nil in a lookahead.
	order       *orderWriter
	cursors     []processCursor
	stack       []waitFrame
	brokenDepth int
	// cycle holds the edges of the last cycle, starting with the broken one.
	cycle []indexfile.EdgeID

	rejections []indexfile.Rejection
	movedGates []movedGate
}

// movedGate says that an edge holds the Exit of access, or nothing if that is 0.
type movedGate struct {
	edge   indexfile.EdgeID
	access uint32
}

// stepsPerTurn keeps the processes roughly level, which bounds the number of live slots.
const stepsPerTurn = 256

// runSweep executes the steps of a window. open has the effects that are open at its start.
func (b *builder) runSweep(ctx context.Context, current *window, order *orderWriter, open map[uint32]openEffects) *sweep {
	if order.cursors == nil {
		order.cursors = make([]processCursor, len(b.programs))
	}
	s := &sweep{window: current, isCanceled: func() bool { return ctx.Err() != nil }, order: order, cursors: order.cursors}
	for process := range uint32(len(s.cursors)) {
		cursor := &s.cursors[process]
		previous := cursor.steps
		*cursor = processCursor{index: process, enteredCount: current.start[process].enteredCount, depth: notWaiting, openEffects: open[process]}
		if s.getStepCount(process) > 0 {
			cursor.steps = previous // for its buffer
			cursor.steps.SetRange(b.stepStore, &b.programs[process], current.start[process].stepCount, current.end[process].stepCount)
		}
	}
	s.executeWindow()
	return s
}

func (s *sweep) getStepCount(process uint32) int {
	return s.window.end[process].stepCount - s.window.start[process].stepCount
}

// executeWindow executes the remaining steps.
func (s *sweep) executeWindow() {
	var unfinished []*processCursor
	roundCount, processCount := 1, uint32(len(s.window.end))
	for process := range processCount {
		if s.getStepCount(process) > 0 {
			unfinished, roundCount = append(unfinished, s.getCursor(process)), max(roundCount, s.getStepCount(process)/stepsPerTurn)
		}
	}
	for round := 1; round <= roundCount && !s.isCanceled(); round++ {
		for _, cursor := range unfinished {
			for limit := max(s.getStepCount(cursor.index)*round/roundCount, stepsPerTurn); cursor.stepCount < limit || len(cursor.impliedSteps) > 0; {
				next := cursor.peekStep()
				if next == nil {
					break
				}
				s.executeStep(cursor, next)
			}
		}
		unfinished = slices.DeleteFunc(unfinished, func(cursor *processCursor) bool { return cursor.peekStep() == nil })
	}
	// An effect without a reply is not needed by its process, but its edges can still form a cycle.
	for index := uint32(0); s.window.isLast && index < processCount; index++ {
		for _, key := range slices.Sorted(maps.Keys(s.getCursor(index).effects)) {
			if effect := s.getCursor(index).effects[key]; effect != nil && !s.isCanceled() {
				s.completeEffect(effect)
			}
		}
	}
}

func (s *sweep) listOpenEffects() map[uint32]openEffects {
	open := map[uint32]openEffects{}
	for index := range s.cursors {
		if cursor := &s.cursors[index]; len(cursor.effects)+len(cursor.retries) > 0 {
			open[cursor.index] = cursor.openEffects
		}
	}
	return open
}

// executeStep executes the current step of a process. It returns false if the stack is unwinding.
func (s *sweep) executeStep(cursor *processCursor, current *step) bool {
	isDone := true
	cursor.depth = len(s.stack)
	s.workCount++
	switch current.kind {
	case stepWaitEntry, stepWaitExit:
		isDone = s.executeWait(cursor, current)
	case stepSave, stepDeclare:
		s.enterAccess(cursor, current)
		cursor.depth = notWaiting
		return true
	case stepRetry:
		isDone = len(cursor.retries) == 0 || s.retryEdges(cursor, current)
	case stepReply:
		isDone = len(cursor.effects) == 0 || s.awaitReply(cursor, current)
	}
	if cursor.depth = notWaiting; isDone {
		cursor.finishStep()
	}
	return isDone
}

// enterAccess creates all the nodes of one Entry. None of these steps waits.
func (s *sweep) enterAccess(cursor *processCursor, current *step) {
	cursor.enteredCount = current.access
	for ; current != nil && current.access == cursor.enteredCount; current = cursor.peekStep() {
		switch current.kind {
		case stepSave:
			s.order.writeSave(nodeID{cursor.index, getEntryKey(current.access)}, current.access, current.count)
		case stepDeclare:
			s.declareEffect(cursor, current)
		default:
			return
		}
		if cursor.finishStep(); len(cursor.effects)+len(cursor.retries) > 0 {
			cursor.expandDeclaration(current)
		}
	}
}

// isComplete reports whether a node of the process, whose Entry has been created, is not an open effect.
func (c *processCursor) isComplete(key nodeKey) bool {
	if len(c.effects) == 0 {
		return true
	}
	effect := c.effects[key]
	return effect == nil || effect.isComplete
}

func (s *sweep) executeWait(cursor *processCursor, current *step) bool {
	source, isInferred := nodeID{current.process, current.node}, current.confidence != infer.Recorded
	isDeferred := current.hasFlag(stepProvisional) && current.kind == stepWaitEntry && current.operand != 0
	if owner := s.getCursor(source.process); owner.enteredCount >= current.sourceAccess && owner.isComplete(source.key) &&
		!current.hasFlag(stepConfigured) && !isDeferred {
		s.order.writeWait(cursor.index, current, source, isInferred, true)
		return true
	}
	awaited := dependency{
		edge: indexfile.EdgeID{Process: cursor.index, Ordinal: current.count}, source: source, sourceAccess: current.sourceAccess, strength: current.getStrength(),
		isHidden: current.hasFlag(stepHidden),
	}
	if isDeferred {
		awaited.isGated = true
		cursor.deferDependency(current.operand, awaited)
		return true
	}
	if current.kind == stepWaitEntry && (current.operand != 0 || current.hasFlag(stepConfigured)) {
		return s.gateEntry(cursor, current, &awaited)
	}
	result := s.awaitDependency(&awaited)
	if result == waitSatisfied {
		s.order.writeWait(cursor.index, current, source, isInferred, true)
	}
	return result != waitUnwinding
}

// gateEntry holds an Entry until the start of an inferred edge is entered, if that makes no cycle.
func (s *sweep) gateEntry(cursor *processCursor, current *step, awaited *dependency) bool {
	gateStrength := strengthEntryGate
	if current.hasFlag(stepTimeOrdered) { // the recording itself had the two sends in this order, so another wait is the wrong one
		gateStrength = awaited.strength
	}
	result := s.awaitEntry(awaited, gateStrength, nil)
	// An effect inherits the edge from its Entry if the start is complete.
	isInherited := result == waitSatisfied && !current.hasFlag(stepConfigured) && s.getCursor(awaited.source.process).isComplete(awaited.source.key)
	if result == waitSatisfied {
		s.order.writeWait(cursor.index, current, awaited.source, true, isInherited)
	}
	switch {
	case result == waitUnwinding:
		return false
	case isInherited:
	case !current.hasFlag(stepConfigured):
		awaited.isGated, awaited.isEnforced = result == waitSatisfied, result == waitSatisfied
		cursor.deferDependency(current.operand, *awaited)
	case result == waitBroken && current.hasFlag(stepHasExit): // a later step holds the Exit
		s.moveGate(awaited.edge, current.access)
	case result == waitBroken:
		s.moveGate(awaited.edge, 0)
	}
	return true
}

func (o *openEffects) deferDependency(effect uint32, awaited dependency) {
	if o.deferred == nil {
		o.deferred, o.retries = map[nodeKey][]dependency{}, map[uint32][]*openEffect{}
	}
	o.deferred[getEffectKey(effect)] = append(o.deferred[getEffectKey(effect)], awaited)
}

func (s *sweep) moveGate(edge indexfile.EdgeID, accessNumber uint32) {
	s.movedGates = append(s.movedGates, movedGate{edge, accessNumber})
}

// awaitEntry runs until the access at the start of an edge is entered. Its effect may still be open.
func (s *sweep) awaitEntry(awaited *dependency, waitStrength strength, exitGate *dependency) waitResult {
	s.stack = append(s.stack, waitFrame{waitID{awaited.edge, true}, waitStrength, exitGate})
	return s.popWait(s.advanceProcess(s.getCursor(awaited.source.process), awaited.sourceAccess))
}

// awaitDependency completes the start of an edge, or rejects the edge.
func (s *sweep) awaitDependency(awaited *dependency) waitResult {
	owner := s.getCursor(awaited.source.process)
	s.stack = append(s.stack, waitFrame{waitID: waitID{edge: awaited.edge}, strength: awaited.strength})
	result := s.popWait(s.advanceProcess(owner, awaited.sourceAccess) &&
		(owner.isComplete(awaited.source.key) || s.completeEffect(owner.effects[awaited.source.key])))
	if result == waitBroken && !awaited.isRejected { // retryEdges may have rejected it during the wait
		s.rejectEdge(awaited, s.cycle)
	}
	return result
}

func (s *sweep) rejectEdge(awaited *dependency, cycle []indexfile.EdgeID) {
	if awaited.isRejected = true; awaited.isHidden {
		return
	} else if !awaited.isEnforced {
		s.moveGate(awaited.edge, 0)
	}
	isRecorded := awaited.strength > strengthEdge+2*strength(infer.Proven)
	s.rejections = append(s.rejections, indexfile.Rejection{Cycle: slices.Clone(cycle), From: awaited.source.process,
		FromAccess: awaited.sourceAccess, IsRecorded: isRecorded})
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

// advanceProcess runs owner until it has entered an access. It returns false if it found a cycle.
func (s *sweep) advanceProcess(owner *processCursor, accessNumber uint32) bool {
	if owner.enteredCount < accessNumber && owner.depth != notWaiting {
		return s.breakCycle(owner.depth)
	}
	for owner.enteredCount < accessNumber {
		current := owner.peekStep()
		if current == nil { // a spilled block could not be read, which fails the build
			break
		}
		if !s.executeStep(owner, current) {
			return false
		}
	}
	return true
}

// breakCycle selects the weakest wait from depth up, and always returns false.
func (s *sweep) breakCycle(depth int) bool {
	s.brokenDepth = len(s.stack) - 1
	for candidate := s.brokenDepth; candidate >= depth; candidate-- {
		if s.stack[candidate].strength < s.stack[s.brokenDepth].strength {
			s.brokenDepth = candidate
		}
	}
	weakest := s.stack[s.brokenDepth].strength
	movesGate := weakest == strengthExitGate && s.parent == nil
	if movesGate && s.predictedBreaks == nil {
		s.predictBreaks()
	}
	if brokenDepth, cycle := s.findPredictedBreak(depth); cycle != nil && weakest != strengthEntryGate {
		s.brokenDepth, s.cycle = brokenDepth, append(s.cycle[:0], cycle...)
		return false
	}
	if movesGate {
		s.selectMovedGate(depth)
	}
	// Each edge ends at the node that the wait below it needs, so the cycle runs down the stack.
	s.cycle = s.cycle[:0]
	for offset, size := 0, len(s.stack)-depth; offset < size; offset++ {
		if frame := s.stack[depth+(s.brokenDepth-depth-offset+size)%size]; frame.strength != strengthStructure {
			s.cycle = append(s.cycle, frame.edge)
		}
	}
	if s.brokenWaits != nil && weakest >= strengthEdge {
		s.brokenWaits[s.stack[s.brokenDepth].waitID] = slices.Clone(s.cycle)
	}
	return false
}
