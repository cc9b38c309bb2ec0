package build

import (
	"maps"
	"slices"

	"reprise/internal/analysis/causal/indexfile"
)

// A gate moves from the Exit of a send to the reply only for a cycle whose other waits are never broken. The cycle on
// the stack does not show that, so the sweep first runs ahead on a copy of its state, without an order log:
//
//   - Once to the end of the window, to find the edges that will be rejected. A cycle that has one loses that wait.
//   - From each gate of the cycle to its source, to find whether it closes a cycle with only edges and pinned gates.
//     If so it moves, and otherwise it is pinned. So the pinned gates never form a cycle, and none of them moves.

// lookaheadBudgetFactor bounds the steps and effects that the lookaheads from gates process, as a multiple of the
// steps of a window. Past that budget, a cycle loses the innermost of its weakest waits.
const lookaheadBudgetFactor, minLookaheadBudget = 64, 1 << 20

// waitID identifies the wait for the source of an edge, or for the Entry of that source.
type waitID struct {
	edge   indexfile.EdgeID
	isGate bool
}

// lookaheadState is the part of a sweep that concerns lookaheads.
type lookaheadState struct {
	// parent is the sweep that this lookahead copies, or nil. clonedCursors has the cursors that it has used.
	parent        *sweep
	clonedCursors map[uint32]*processCursor
	// workCount counts the executed steps and cloned effects.
	workCount, lookaheadBudget int
	// brokenWaits, unless it is nil, receives the cycle of each broken wait of at least strengthEdge.
	// predictedBreaks is that of the lookahead of the window, or nil before it.
	brokenWaits, predictedBreaks map[waitID][]indexfile.EdgeID
}

func (s *sweep) newLookahead() *sweep {
	return &sweep{window: s.window, isCanceled: s.isCanceled, lookaheadState: lookaheadState{
		parent: s, clonedCursors: map[uint32]*processCursor{}, predictedBreaks: s.predictedBreaks,
	}}
}

func (s *sweep) getCursor(process uint32) *processCursor {
	if s.parent == nil {
		return &s.cursors[process]
	}
	return s.getClonedCursor(process)
}

func (s *sweep) getClonedCursor(process uint32) *processCursor {
	if cloned := s.clonedCursors[process]; cloned != nil {
		return cloned
	}
	cloned := s.parent.cursors[process]
	cloned.steps, cloned.impliedSteps, cloned.openEffects, cloned.depth = cloned.steps.Clone(), slices.Clone(cloned.impliedSteps), cloned.cloneEffects(), notWaiting
	s.clonedCursors[process] = &cloned
	s.workCount += 1 + len(cloned.effects) + len(cloned.deferred)
	return &cloned
}

func (o *openEffects) cloneEffects() openEffects {
	clones := map[*openEffect]*openEffect{}
	var cloneEffect func(effect *openEffect) *openEffect
	cloneEffect = func(effect *openEffect) *openEffect {
		if effect != nil && clones[effect] == nil {
			clones[effect] = &openEffect{effect.node, slices.Clone(effect.dependencies), cloneEffect(effect.previous), notWaiting, effect.isComplete}
		}
		return clones[effect]
	}
	cloned := openEffects{maps.Clone(o.effects), maps.Clone(o.deferred), maps.Clone(o.retries)}
	for key, effect := range o.effects {
		cloned.effects[key] = cloneEffect(effect)
	}
	for key, dependencies := range o.deferred {
		cloned.deferred[key] = slices.Clone(dependencies)
	}
	for send, effects := range o.retries {
		cloned.retries[send] = nil
		for _, effect := range effects {
			cloned.retries[send] = append(cloned.retries[send], cloneEffect(effect))
		}
	}
	return cloned
}

// findPredictedBreak returns a wait from depth up that the lookahead of the window has broken, or whose edge it has rejected.
// cycle is nil if there is none.
func (s *sweep) findPredictedBreak(depth int) (brokenDepth int, cycle []indexfile.EdgeID) {
	for candidate := len(s.stack) - 1; candidate >= depth && len(s.predictedBreaks) > 0; candidate-- {
		frame := s.stack[candidate]
		if cycle = s.predictedBreaks[waitID{edge: frame.edge}]; cycle == nil && frame.strength >= strengthEdge {
			cycle = s.predictedBreaks[frame.waitID]
		}
		if cycle != nil && frame.strength != strengthStructure {
			return candidate, cycle
		}
	}
	return 0, nil
}

func (s *sweep) predictBreaks() {
	lookahead := s.newLookahead()
	lookahead.brokenWaits = map[waitID][]indexfile.EdgeID{}
	lookahead.executeWindow()
	s.predictedBreaks, s.lookaheadBudget = lookahead.brokenWaits, max(lookaheadBudgetFactor*s.window.countSteps(), minLookaheadBudget)
}

// selectMovedGate sets brokenDepth to a wait of strengthExitGate from depth up, and pins those above it.
func (s *sweep) selectMovedGate(depth int) {
	isUnpinned := func(frame waitFrame) bool { return frame.strength == strengthExitGate }
	for outermost := depth + slices.IndexFunc(s.stack[depth:], isUnpinned); s.brokenDepth > outermost; s.brokenDepth-- {
		if frame := &s.stack[s.brokenDepth]; isUnpinned(*frame) {
			if s.lookaheadBudget < 0 || s.closesPinnedCycle(*frame.exitGate) {
				return
			}
			frame.strength, frame.exitGate.isPinned = strengthPinnedGate, true
		}
	}
}

// closesPinnedCycle takes an edge whose target's process is waiting for it at the Exit of the send.
func (s *sweep) closesPinnedCycle(awaited dependency) bool {
	lookahead := s.newLookahead()
	lookahead.getCursor(awaited.edge.Process).depth = 0
	result := lookahead.awaitEntry(&awaited, strengthProbedGate, nil)
	s.lookaheadBudget -= lookahead.workCount
	return result == waitBroken
}
