package causal

// This file is the part of the sweep that handles effects. An effect whose edges all held the
// Entry of its send takes place at that Entry. Any other stays open until something needs it.

func (s *sweep) declareEffect(cursor *processCursor, current *step) {
	var dependencies []dependency
	var previous *openEffect
	if len(cursor.deferred)+len(cursor.effects) > 0 {
		dependencies, previous = cursor.deferred[current.node], cursor.effects[getEffectKey(current.process)]
	}
	if dependencies == nil && previous == nil {
		if current.count > 0 {
			cursor.sources.addSource(current.node, source{s.order.writeSave(cursor.index, current.access), current.count})
		}
		return
	}
	effect := &openEffect{
		key: current.node, slot: s.order.writeSave(cursor.index, current.access), sourceCount: current.count,
		dependencies: dependencies, previous: previous, depth: notWaiting,
	}
	if previous != nil {
		s.order.retainSlot(previous.slot)
	}
	if dependencies != nil {
		delete(cursor.deferred, current.node)
		cursor.retries[current.access] = append(cursor.retries[current.access], effect)
	}
	for index := range dependencies {
		if !dependencies[index].isGated {
			s.moveGate(dependencies[index].edge, current.operand)
		}
	}
	if cursor.effects == nil {
		cursor.effects = map[nodeKey]*openEffect{}
	}
	cursor.effects[current.node] = effect
}

// retryEdges holds the Exit of a send for each deferred edge for which that makes no cycle.
func (s *sweep) retryEdges(cursor *processCursor, current *step) bool {
	for _, effect := range cursor.retries[current.access] {
		for index := range effect.dependencies {
			awaited := &effect.dependencies[index]
			if awaited.isGated || awaited.isRejected {
				continue
			}
			result := s.gateEvent(cursor, current, awaited, strengthExitGate)
			if result == waitUnwinding {
				return false
			}
			if awaited.isGated = true; result == waitSatisfied {
				s.moveGate(awaited.edge, current.access)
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
	if !s.awaitOwnEffect(cursor, effect) {
		return false
	}
	s.order.writeWait(cursor.index, current.access, PhaseExit, current.operand, effect.slot, true)
	for _, awaited := range effect.dependencies {
		if awaited.isHeld {
			s.order.releaseSlot(awaited.slot)
		}
	}
	s.order.releaseSlot(effect.slot)
	effect.dependencies = nil
	delete(cursor.effects, current.node)
	return true
}

func (s *sweep) awaitOwnEffect(cursor *processCursor, effect *openEffect) bool {
	s.stack = append(s.stack, waitFrame{strength: strengthStructure})
	return s.popWait(s.completeEffect(cursor, effect)) == waitSatisfied
}

// completeEffect completes everything that precedes an effect. It returns false if the stack is unwinding.
func (s *sweep) completeEffect(cursor *processCursor, effect *openEffect) bool {
	if effect.isComplete {
		return true
	}
	if effect.depth != notWaiting {
		return s.breakCycle(effect.depth)
	}
	effect.depth = len(s.stack)
	defer func() { effect.depth = notWaiting }()
	if previous := effect.previous; previous != nil {
		if !s.awaitOwnEffect(cursor, previous) {
			return false
		}
		s.order.writeJoin(effect.slot, previous.slot)
		s.order.releaseSlot(previous.slot)
		effect.previous = nil
	}
	for index := range effect.dependencies {
		if awaited := &effect.dependencies[index]; !awaited.isRejected {
			switch s.awaitDependency(awaited) {
			case waitUnwinding:
				return false
			case waitBroken:
				s.rejectDependency(awaited)
			case waitSatisfied:
			}
		}
	}
	for index := range effect.dependencies {
		if awaited := &effect.dependencies[index]; awaited.isHeld && !awaited.isRejected {
			s.order.writeJoin(effect.slot, awaited.slot)
		}
	}
	if effect.isComplete = true; effect.sourceCount > 0 {
		s.order.retainSlot(effect.slot)
		cursor.sources.addSource(effect.key, source{effect.slot, effect.sourceCount})
	}
	return true
}
