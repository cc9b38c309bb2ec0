package causal

import (
	"cmp"
	"encoding/binary"
)

// The order log lists the graph in topological order, as instructions for a machine that
// keeps a vector clock for each process and for each slot. A slot holds the clock of a node
// while edges from it remain. Each instruction is an opcode byte and unsigned varints:
//
//	opcodeSave  process, access, slot                  slot = the process's clock at that Entry
//	opcodeJoin  target slot, slot                      an inferred edge into an open effect
//	opcodeWait  process, access, entered-access, slot  an edge into an Entry or Exit
const (
	opcodeSave = iota
	opcodeJoin
	opcodeWait
	opcodeMask = 3

	opcodeExitFlag     = 4
	opcodeInferredFlag = 8

	orderBlockSize = 256 << 10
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
	w.writeInstruction(opcodeSave, process, accessNumber, slot)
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
	opcode := byte(opcodeWait)
	if phase == PhaseExit {
		opcode |= opcodeExitFlag
	}
	if isInferred {
		opcode |= opcodeInferredFlag
	}
	w.writeInstruction(opcode, process, accessNumber, enteredCount-accessNumber, slot)
}

func (w *orderWriter) writeInstruction(opcode byte, operands ...uint32) {
	buffer := append(w.buffer, opcode)
	for _, operand := range operands {
		buffer = binary.AppendUvarint(buffer, uint64(operand))
	}
	if w.buffer = buffer; len(buffer) >= orderBlockSize {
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

// varintReader decodes a block whose checksum has been verified. Past the end it returns zeros.
type varintReader struct {
	content []byte
	offset  int
}

func (r *varintReader) hasMore() bool { return r.offset < len(r.content) }

func (r *varintReader) readUnsigned() (value uint64) {
	for shift := uint(0); r.offset < len(r.content); shift += 7 {
		current := r.content[r.offset]
		r.offset++
		if value |= uint64(current&0x7f) << (shift & 63); current < 0x80 {
			break
		}
	}
	return value
}

func (r *varintReader) readNumber() uint32 { return uint32(r.readUnsigned()) }
