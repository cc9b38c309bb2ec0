package indexfile

import "unsafe"

// The order log lists the graph in topological order, as instructions for a machine that
// keeps a vector clock for each process and for each slot. A slot holds the clock of a node
// while edges from it remain. An instruction is three little-endian 32-bit words:
//
//	OpcodeSave | process<<8   access        slot   slot = the process's clock at that Entry
//	OpcodeJoin                target slot   slot   an inferred edge into an open effect
//	OpcodeWait | process<<8   access        slot   an edge into an Entry or Exit
//	OpcodeEntered             count         slot   the next wait follows that many entries, not its own access
//
// Fixed-width words let the reader load slots ahead. A block is stored by spill.AppendPacked.
const (
	OpcodeSave = iota + 1
	OpcodeJoin
	OpcodeWait
	OpcodeEntered
	OpcodeMask = 7

	OpcodeExitFlag     = 8
	OpcodeInferredFlag = 16
	ProcessShift       = 8
)

// InstructionSize is that of an Instruction, in bytes.
const InstructionSize = 12

// Instruction is an instruction of the order log, in the byte order of x86-64.
type Instruction struct{ Header, Operand, Slot uint32 }

// ListInstructions returns a view of a block.
func ListInstructions(block []byte) []Instruction {
	return unsafe.Slice((*Instruction)(unsafe.Pointer(unsafe.SliceData(block))), len(block)/InstructionSize)
}
