package build

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
	"reprise/internal/base/spill"
)

type stepKind uint8

// The kinds of step. Those at an Entry come in this order, and so do those at an Exit.
const (
	// stepWaitEntry holds the Entry for an edge. If the edge ends at an effect, the sweep may move its gate.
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
)

// step is one instruction of a process's program, which lists its nodes in event order.
type step struct {
	access uint32
	// process, node and sourceAccess are the start of an edge. Otherwise process is 0, and in
	// stepDeclare sourceAccess is the previous effect.
	process, sourceAccess uint32
	node                  nodeKey
	// operand is the target effect in stepWaitEntry, the reply in stepDeclare, and at an
	// Exit the number of entered accesses.
	operand uint32
	// count is the ordinal of an edge among those that end in this process.
	count      uint32
	kind       stepKind
	confidence infer.Confidence
	flags      stepFlags
}

type stepFlags uint16

const (
	// stepConfigured marks the two steps of a configured edge, whose access may lack an Exit.
	stepConfigured stepFlags = 1 << iota
	stepHasExit
	// A stepDeclare stands for the stepRetry and stepReply that directly follow it. Most effects
	// never stay open, and then those do nothing.
	stepImpliesRetry
	stepImpliesReply
	// stepTimeOrdered marks the wait for an edge whose direction the recorded times give.
	stepTimeOrdered
	// stepHidden marks the wait for an edge that is not listed. One with stepProvisional never holds the send of an
	// effect.
	stepHidden
	stepProvisional
)

func (s *step) hasFlag(flag stepFlags) bool { return s.flags&flag != 0 }

func (s *step) isWait() bool { return s.kind == stepWaitEntry || s.kind == stepWaitExit }

// getEnteredCount returns the number of accesses that the process has entered at the step's event.
func (s *step) getEnteredCount() uint32 {
	if s.kind >= stepRetry {
		return s.operand
	}
	return s.access
}

// exitStep is a step that waits for the position of its Exit.
type exitStep struct {
	position position
	step
}

// programWriter merges the edges, sources and effects of one process into its program.
type programWriter struct {
	store   *spill.Store
	program *spill.List[step]
	cuts    cutMeter

	lateExits map[uint32]position
	effects   []effectRecord // by effect number minus 1
	// entryCounts and effectCounts are the edges that start at each node.
	entryCounts, effectCounts []uint32
	// survivors holds, for each effect, itself if it has edges and otherwise its nearest such predecessor.
	survivors []uint32

	// exits[exitIndex:] are the steps of exits that lie ahead, by position and kind.
	exits     []exitStep
	exitIndex int
	// declaration is the last step, if that is a stepDeclare.
	declaration *step
	// movedGates are those of the edges with edgeAtReplyFlag.
	movedGates []indexfile.StoredGate
	// firstSource is the first access at which an edge starts, once canHoldSend has needed it.
	firstSource uint32
}

// replyAtStart is the storedGate.Access of the access that was entered last before a period, whose number there is 0.
const replyAtStart = 1 << 31

// exitedSend is the rebased effectRecord.sendAccess of a send whose Exit precedes the period.
const exitedSend = math.MaxUint32

func (w *programWriter) getExitPosition(accessNumber uint32) position {
	if len(w.lateExits) > 0 {
		if late, isLate := w.lateExits[accessNumber]; isLate {
			return late
		}
	}
	return newPosition(accessNumber, 1)
}

// listDeclaredEffects leaves out the effects that no edge touches, and orders the others by their send.
func (w *programWriter) listDeclaredEffects(declared []uint32) []uint32 {
	isSorted, lastSend := true, uint32(0)
	for index := range w.effects {
		if effect, record := uint32(index+1), &w.effects[index]; w.survivors[effect] == 0 {
			w.survivors[effect] = w.survivors[record.previous]
		} else {
			declared, isSorted, lastSend = append(declared, effect), isSorted && record.sendAccess >= lastSend, record.sendAccess
		}
	}
	if !isSorted {
		slices.SortFunc(declared, func(first, second uint32) int {
			return cmp.Or(cmp.Compare(w.effects[first-1].sendAccess, w.effects[second-1].sendAccess), cmp.Compare(first, second))
		})
	}
	return declared
}

func (w *programWriter) writeProgram(edges []indexfile.StoredEdge, declared []uint32) {
	ordinal := 0
	for number := range uint32(len(w.entryCounts)) {
		w.cuts.passCuts(number, w.program.GetCount())
		hasRetry := false
		for ; ordinal < len(edges) && edges[ordinal].GetTargetAccess() <= int(number); ordinal++ {
			if edge := &edges[ordinal]; edge.Header&indexfile.EdgeAtReplyFlag != 0 {
				w.addReplyEdge(edge, uint32(ordinal))
			} else if edge.Header.GetRule() != infer.RuleStaleRead && edge.Header&indexfile.EdgeUnorderedFlag == 0 {
				hasRetry = hasRetry || edge.Header&indexfile.EdgeToEffectFlag != 0
				w.addEdge(edge, uint32(ordinal))
			}
		}
		if count := w.entryCounts[number]; count > 0 {
			w.addStep(stepSave, number).count = count
		}
		if hasRetry {
			w.addExitStep(stepRetry, number)
		}
		for ; len(declared) > 0 && w.effects[declared[0]-1].sendAccess == number; declared = declared[1:] {
			w.addEffect(declared[0])
		}
		if w.exitIndex < len(w.exits) {
			w.writeExits(number)
		}
	}
	w.cuts.passCuts(maxAccessNumber+1, w.program.GetCount())
	w.program.Flush(w.store)
}

// addStep returns a step that the caller may modify until it adds the next one.
func (w *programWriter) addStep(kind stepKind, accessNumber uint32) *step {
	added := w.program.AddRecord(w.store)
	*added = step{}
	added.kind, added.access, w.declaration = kind, accessNumber, nil
	return added
}

// addExitStep is addStep for the Exit of an access. It returns nil if there is none.
func (w *programWriter) addExitStep(kind stepKind, accessNumber uint32) *step {
	exit := w.getExitPosition(accessNumber)
	if exit == noPosition {
		return nil
	}
	ahead := w.exits[w.exitIndex:]
	isLater := func(index int) bool {
		return ahead[index].position > exit || ahead[index].position == exit && ahead[index].kind > kind
	}
	index := len(w.exits)
	if len(ahead) == 0 || !isLater(len(ahead)-1) {
		w.exits = append(w.exits, exitStep{})
	} else {
		index = w.exitIndex + sort.Search(len(ahead), isLater)
		w.exits = slices.Insert(w.exits, index, exitStep{})
	}
	added := &w.exits[index]
	added.position, added.kind, added.access, added.operand = exit, kind, accessNumber, exit.getEnteredCount()
	return &added.step
}

// writeExits writes the steps of the exits that follow enteredCount entries.
func (w *programWriter) writeExits(enteredCount uint32) {
	for ; w.exitIndex < len(w.exits) && w.exits[w.exitIndex].operand <= enteredCount; w.exitIndex++ {
		next, declaration := &w.exits[w.exitIndex].step, w.declaration
		isImplied := declaration != nil && next.operand == next.access
		switch {
		case isImplied && next.kind == stepRetry && next.access == declaration.access:
			declaration.flags |= stepImpliesRetry
		case isImplied && next.kind == stepReply && next.node == declaration.node:
			declaration.flags, w.declaration = declaration.flags|stepImpliesReply, nil
		default:
			if next.kind == stepWaitExit {
				w.cuts.addWait(next)
			}
			*w.addStep(next.kind, next.access) = *next
		}
	}
	if w.exitIndex > len(w.exits)/2 {
		w.exits, w.exitIndex = append(w.exits[:0], w.exits[w.exitIndex:]...), 0
	}
}

func (w *programWriter) addEdge(edge *indexfile.StoredEdge, ordinal uint32) {
	rule, isToEffect := edge.Header.GetRule(), edge.Header&indexfile.EdgeToEffectFlag != 0
	var flags stepFlags
	if rule == infer.RuleConfigured {
		if flags = stepConfigured; w.getExitPosition(edge.ToAccess) != noPosition {
			flags |= stepHasExit
		}
	}
	if isToEffect || edge.Header.HoldsEntry() || rule == infer.RuleConfigured {
		wait := w.addStep(stepWaitEntry, edge.ToAccess)
		wait.setWait(edge, ordinal, flags)
		wait.operand = edge.GetToEffect()
		w.cuts.addWait(wait)
	}
	if !isToEffect && !edge.Header.HoldsEntry() {
		if wait := w.addExitStep(stepWaitExit, edge.ToAccess); wait != nil {
			wait.setWait(edge, ordinal, flags)
		}
	}
}

// addReplyEdge takes an edge to a request that was sent in an earlier period.
func (w *programWriter) addReplyEdge(edge *indexfile.StoredEdge, ordinal uint32) {
	gate := edge.GetToEffect() // or the number of an earlier reply
	if gate != 0 && gate < replyAtStart {
		record := &w.effects[gate-1]
		if gate = record.replyAccess; record.sendAccess == 0 && w.canHoldSend(edge, gate) {
			gate = replyAtStart
		}
	}
	if w.movedGates = append(w.movedGates, indexfile.StoredGate{Ordinal: ordinal, Access: gate}); edge.Header&indexfile.EdgeUnorderedFlag != 0 {
		return
	}
	if gate == replyAtStart {
		gate = 0
	}
	w.addExitStep(stepWaitExit, gate).setWait(edge, ordinal, 0)
}

// isAfterPeriod reports whether the Exit of an access is.
func (w *programWriter) isAfterPeriod(accessNumber uint32) bool {
	exit := w.getExitPosition(accessNumber)
	return exit != noPosition && exit.getEnteredCount() >= uint32(len(w.entryCounts))
}

// canHoldSend takes an edge to a request whose send has been entered last before the period, and has not exited. If no
// edge starts between that Exit and the reply, a wait at the one closes the same cycles as a wait at the other.
func (w *programWriter) canHoldSend(edge *indexfile.StoredEdge, reply uint32) bool {
	if edge.Header&indexfile.EdgeUnorderedFlag != 0 {
		return int32(edge.FromAccess) <= 0 || w.isAfterPeriod(0)
	}
	if w.firstSource == 0 {
		w.firstSource = maxAccessNumber
		if index := slices.IndexFunc(w.entryCounts, func(count uint32) bool { return count > 0 }); index > 0 {
			w.firstSource = uint32(index)
		}
		for index, record := range w.effects {
			if w.effectCounts[index+1] > 0 {
				w.firstSource = min(w.firstSource, record.sendAccess)
			}
		}
	}
	return w.getExitPosition(0) != noPosition && w.getExitPosition(reply).getEnteredCount() < w.firstSource
}

func (s *step) setWait(edge *indexfile.StoredEdge, ordinal uint32, flags stepFlags) {
	s.process, s.sourceAccess, s.node = edge.FromProcess, edge.FromAccess, getNodeKey(edge.FromAccess, edge.GetFromEffect())
	s.count, s.confidence, s.flags = ordinal, edge.Header.GetConfidence(), flags
	// The source of an edge to a check was entered before the Entry that the edge holds. Only a guess between accesses can span hosts.
	isBeforeCheck := edge.Header&indexfile.EdgeToCheckFlag != 0 && (s.confidence > infer.Guess || edge.Header&indexfile.EdgeToEffectFlag != 0)
	if edge.Header&indexfile.EdgeTimeOrderedFlag != 0 || isBeforeCheck {
		s.flags |= stepTimeOrdered
	}
	if basis := edge.Header.GetBasis(); basis == infer.BasisProvisional {
		s.flags |= stepHidden | stepProvisional
	} else if basis.IsHidden() {
		s.flags |= stepHidden
	}
}

func (w *programWriter) addEffect(effect uint32) {
	record := &w.effects[effect-1]
	declaration := w.addStep(stepDeclare, record.sendAccess)
	declaration.node, declaration.sourceAccess, declaration.count = getEffectKey(effect), w.survivors[record.previous], w.effectCounts[effect]
	// A server can reply before the request is complete. That reply says nothing about the effect.
	if reply := record.replyAccess; reply != 0 && reply != replyAtStart && w.getExitPosition(reply) > newPosition(record.sendAccess, 0) {
		if added := w.addExitStep(stepReply, reply); added != nil {
			added.node, declaration.operand = declaration.node, reply
		}
	}
	if w.declaration = declaration; len(w.lateExits) > 0 && w.isAfterPeriod(record.sendAccess) {
		declaration.operand = record.sendAccess // which the boundary holds
	}
}
