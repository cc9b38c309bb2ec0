package causal

import (
	"cmp"
	"encoding/binary"
)

// The order log lists the graph in topological order, as instructions for a machine that
// keeps a vector clock for each process and for each slot. A slot holds the clock of a node
// while edges from it remain. An instruction is three little-endian 32-bit words:
//
//	opcodeSave | process<<8   access        slot   slot = the process's clock at that Entry
//	opcodeJoin                target slot   slot   an inferred edge into an open effect
//	opcodeWait | process<<8   access        slot   an edge into an Entry or Exit
//	opcodeEntered             count         0      the next wait follows that many entries, not its own access
//
// Fixed-width words take more space than varints, but let the reader load slots ahead.
const (
	opcodeSave = iota
	opcodeJoin
	opcodeWait
	opcodeEntered
	opcodeMask = 3

	opcodeExitFlag     = 4
	opcodeInferredFlag = 8
	processShift       = 8
	maxProcessCount    = 1 << (32 - processShift)

	instructionSize = 12
	orderBlockSize  = 256 << 10
)

// orderWriter writes the order log and allocates its slots by reference count.
type orderWriter struct {
	file            *blockFile
	buffer          []byte
	blocks          []blockLocation
	err             error
	referenceCounts []uint32
	freeSlots       []uint32
}

// writeSave returns a new slot with one reference.
func (w *orderWriter) writeSave(process, accessNumber uint32) uint32 {
	slot := uint32(len(w.referenceCounts))
	if last := len(w.freeSlots) - 1; last >= 0 {
		slot, w.freeSlots = w.freeSlots[last], w.freeSlots[:last]
		w.referenceCounts[slot] = 1
	} else {
		w.referenceCounts = append(w.referenceCounts, 1)
	}
	w.writeInstruction(process<<processShift|opcodeSave, accessNumber, slot)
	return slot
}

func (w *orderWriter) retainSlot(slot uint32) { w.referenceCounts[slot]++ }

func (w *orderWriter) releaseSlot(slot uint32) {
	if w.referenceCounts[slot]--; w.referenceCounts[slot] == 0 {
		w.freeSlots = append(w.freeSlots, slot)
	}
}

func (w *orderWriter) writeJoin(target, slot uint32) { w.writeInstruction(opcodeJoin, target, slot) }

func (w *orderWriter) writeWait(process, accessNumber uint32, phase Phase, enteredCount, slot uint32, isInferred bool) {
	if enteredCount != accessNumber {
		w.writeInstruction(opcodeEntered, enteredCount, 0)
	}
	header := process<<processShift | opcodeWait | uint32(phase)*opcodeExitFlag
	if isInferred {
		header |= opcodeInferredFlag
	}
	w.writeInstruction(header, accessNumber, slot)
}

func (w *orderWriter) writeInstruction(header, operand, slot uint32) {
	w.buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(w.buffer, uint64(header)|uint64(operand)<<32), slot)
	if len(w.buffer) >= orderBlockSize {
		w.flushBlock()
	}
}

func (w *orderWriter) flushBlock() {
	location, err := w.file.writeBlock(w.buffer)
	w.blocks, w.err, w.buffer = append(w.blocks, location), cmp.Or(w.err, err), w.buffer[:0]
}

func (w *orderWriter) finishLog() (blocks []blockLocation, slotCount int, err error) {
	w.flushBlock()
	return w.blocks, len(w.referenceCounts), w.err
}
