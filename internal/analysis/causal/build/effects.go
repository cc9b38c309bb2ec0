package build

// This file is the part of the sweep that handles effects. An effect whose predecessors were all
// complete at the Entry of its send takes place at that Entry. Any other stays open, up to its
// reply, until something needs it.

type openEffect struct {
	node         nodeID
	dependencies []dependency
	// previous precedes the effect in its request or connection, if it is open too.
	previous   *openEffect
	depth      int // of its wait on the stack, or notWaiting
	isComplete bool
}

func (s *sweep) declareEffect(cursor *processCursor, current *step) {
	var dependencies []dependency
	var previous *openEffect
	if len(cursor.deferred)+len(cursor.effects) > 0 {
		dependencies, previous = cursor.deferred[current.node], cursor.effects[getEffectKey(current.sourceAccess)]
	}
	node := nodeID{cursor.index, current.node}
	if dependencies == nil && previous == nil {
		if current.count > 0 {
			s.order.writeSave(node, current.access, current.count)
		}
		return
	}
	effect := &openEffect{node: node, dependencies: dependencies, previous: previous, depth: notWaiting}
	if s.order.writeSave(node, current.access, current.count+1); previous != nil { // the reply is one more use
		s.order.retainNode(previous.node)
	}
	if dependencies != nil {
		delete(cursor.deferred, current.node)
		cursor.retries[current.access] = append(cursor.retries[current.access], effect)
	}
	for _, awaited := range dependencies {
		if !awaited.isGated {
			s.moveGate(awaited.edge, current.operand)
		}
	}
	if cursor.effects == nil {
		cursor.effects = map[nodeKey]*openEffect{}
	}
	cursor.effects[current.node] = effect
}

// retryEdges holds the Exit of a send for each edge that could not hold its Entry, if that makes no cycle.
func (s *sweep) retryEdges(cursor *processCursor, current *step) bool {
	for _, effect := range cursor.retries[current.access] {
		for index := range effect.dependencies {
			awaited := &effect.dependencies[index]
			if awaited.isGated || awaited.isRejected {
				continue
			}
			gateStrength := strengthExitGate
			if awaited.isPinned {
				gateStrength = strengthPinnedGate
			}
			result := s.awaitEntry(awaited, gateStrength, awaited)
			if result == waitUnwinding {
				return false
			}
			if awaited.isGated = true; result == waitSatisfied && !awaited.isRejected {
				s.order.writeWait(cursor.index, current, awaited.source, true, false)
				s.moveGate(awaited.edge, current.access)
				awaited.isEnforced = true
			} else if cycle := s.predictedBreaks[waitID{edge: awaited.edge}]; cycle != nil && !awaited.isRejected {
				s.rejectEdge(awaited, cycle) // its gate has yielded to the others only because of that prediction
			}
		}
	}
	delete(cursor.retries, current.access)
	return true
}

func (s *sweep) awaitReply(cursor *processCursor, current *step) bool {
	effect := cursor.effects[current.node]
	if effect == nil {
		return true
	}
	if !s.awaitOwnEffect(effect) {
		return false
	}
	s.order.writeWait(cursor.index, current, effect.node, true, true)
	for _, awaited := range effect.dependencies {
		if !awaited.isRejected {
			s.order.releaseNode(awaited.source)
		}
	}
	effect.dependencies = nil
	delete(cursor.effects, current.node)
	return true
}

func (s *sweep) awaitOwnEffect(effect *openEffect) bool {
	s.stack = append(s.stack, waitFrame{strength: strengthStructure})
	return s.popWait(s.completeEffect(effect)) == waitSatisfied
}

// completeEffect completes everything that precedes an effect. It returns false if the stack is unwinding.
func (s *sweep) completeEffect(effect *openEffect) bool {
	if effect.isComplete {
		return true
	}
	if effect.depth != notWaiting {
		return s.breakCycle(effect.depth)
	}
	effect.depth = len(s.stack)
	defer func() { effect.depth = notWaiting }()
	if previous := effect.previous; previous != nil {
		if !s.awaitOwnEffect(previous) {
			return false
		}
		s.order.writeJoin(effect.node, previous.node)
		s.order.releaseNode(previous.node)
		effect.previous = nil
	}
	for index := range effect.dependencies {
		if awaited := &effect.dependencies[index]; !awaited.isRejected && s.awaitDependency(awaited) == waitUnwinding {
			return false
		}
	}
	for _, awaited := range effect.dependencies {
		if !awaited.isRejected {
			s.order.writeJoin(effect.node, awaited.source)
		}
	}
	effect.isComplete = true
	return true
}
