package plan

import (
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/causal/indexfile"
)

// directPass finds the gates of a replay in which no order passes through a stand-in. Each edge
// can then be a gate itself, which needs no vector clocks: one pass does the work of one per
// 16 processes. It drops only the gates that an earlier one on the same process implies.
type directPass struct {
	isSelected  []bool
	useInferred bool

	slots []directSlot
	// joined has, for the slots of some effects, the entries that precede them through inferred edges.
	joined map[uint32][]entryID
	// awaitedCounts is a matrix with the last access of each process that each other has waited for.
	// It is empty beyond maxMatrixProcessCount, which only leaves redundant gates.
	awaitedCounts []uint32
	coveredCounts []uint32
	gates         [][]Gate
	enteredCount  uint32 // the operand of a pending indexfile.OpcodeEntered, or 0
}

type entryID struct{ process, access uint32 }

const maxMatrixProcessCount = 4096

type directSlot struct {
	entryID
	isJoined bool
}

// isClosed reports whether every process from which an edge starts is selected.
func (l orderLog) isClosed(isSelected []bool) bool {
	for process, hasOutgoing := range l.HasOutgoing {
		if hasOutgoing && !isSelected[process] {
			return false
		}
	}
	return true
}

func (l orderLog) newDirectPass(isSelected []bool, useInferred bool) *directPass {
	pass := &directPass{
		isSelected: isSelected, useInferred: useInferred, slots: make([]directSlot, l.SlotCount+1), joined: map[uint32][]entryID{},
		coveredCounts: make([]uint32, len(isSelected)),
	}
	if len(isSelected) <= maxMatrixProcessCount {
		pass.awaitedCounts = make([]uint32, len(isSelected)*len(isSelected))
	}
	return pass
}

func (p *directPass) projectBlocks(blocks [][]byte) projectedPart {
	previous := p.gates
	p.gates = make([][]Gate, len(p.isSelected))
	for process, gates := range previous { // a process has about as many gates in each part
		p.gates[process] = slices.Grow(p.gates[process], len(gates)+len(gates)/4)
	}
	for _, block := range blocks {
		for _, next := range indexfile.ListInstructions(block) {
			p.executeInstruction(next.Header, next.Operand, next.Slot)
		}
	}
	gates := p.gates
	return projectedPart{func() [][]Gate { return gates }, slices.Clone(p.coveredCounts)}
}

func (p *directPass) executeInstruction(header, operand, slotIndex uint32) {
	process, slot, isInferred := header>>indexfile.ProcessShift, &p.slots[slotIndex], header&indexfile.OpcodeInferredFlag != 0
	switch header & indexfile.OpcodeMask {
	case indexfile.OpcodeSave:
		*slot = directSlot{entryID: entryID{process, operand}}
		if p.isSelected[process] {
			p.coveredCounts[process] = operand
		}
	case indexfile.OpcodeJoin:
		if p.useInferred {
			p.joinSlot(operand, slotIndex)
		}
	case indexfile.OpcodeEntered:
		p.enteredCount = operand
	case indexfile.OpcodeWait:
		laterEntryCount := countLaterEntries(operand, p.enteredCount)
		p.enteredCount = 0
		if !p.isSelected[process] || isInferred && !p.useInferred {
			return
		}
		p.coveredCounts[process] = max(p.coveredCounts[process]+1, operand) - 1
		gate := Gate{Access: operand, Phase: causal.Phase(header / indexfile.OpcodeExitFlag & 1), IsInferred: isInferred, LaterEntryCount: laterEntryCount}
		p.addGate(process, gate, slot.entryID)
		if gate.IsInferred = true; slot.isJoined {
			for _, awaited := range p.joined[slotIndex] {
				p.addGate(process, gate, awaited)
			}
		}
	default:
	}
}

func (p *directPass) joinSlot(target, source uint32) {
	entries := p.joined[target]
	if !p.slots[target].isJoined {
		entries = entries[:0]
	}
	addEntry := func(added entryID) {
		if index := slices.IndexFunc(entries, func(other entryID) bool { return other.process == added.process }); index >= 0 {
			entries[index].access = max(entries[index].access, added.access)
		} else {
			entries = append(entries, added)
		}
	}
	if addEntry(p.slots[source].entryID); p.slots[source].isJoined {
		for _, added := range p.joined[source] {
			addEntry(added)
		}
	}
	p.joined[target], p.slots[target].isJoined = entries, true
}

func (p *directPass) addGate(process uint32, gate Gate, awaited entryID) {
	if awaited.process == process || awaited.access == 0 {
		return
	}
	if len(p.awaitedCounts) > 0 {
		count := &p.awaitedCounts[int(process)*len(p.isSelected)+int(awaited.process)]
		if awaited.access <= *count {
			return
		}
		*count = awaited.access
	}
	gate.EnteredAccess, gate.Process = awaited.access, int32(awaited.process)
	p.gates[process] = append(p.gates[process], gate)
}
