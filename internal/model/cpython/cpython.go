// Package cpython describes the bytecode dispatch of each supported version of CPython on x86-64.
package cpython

import "slices"

// OpcodeCount is the number of entries of a dispatch table.
const OpcodeCount = 256

// InterpreterSymbol is the function that executes bytecode.
const InterpreterSymbol = "_PyEval_EvalFrameDefault"

// Dispatch describes the opcodes of one minor version, which its patch releases keep.
type Dispatch struct {
	// LoopOpcodes include one that each iteration of a loop executes, and one that each call of a function does.
	// The more important ones are first.
	LoopOpcodes []uint8
	// The longest range of opcodes that are not assigned identifies the dispatch table.
	firstUnusedOpcode, unusedOpcodeCount int
}

var (
	// JUMP_ABSOLUTE, POP_JUMP_IF_TRUE, POP_JUMP_IF_FALSE and RETURN_VALUE.
	absoluteJumpOpcodes = []uint8{113, 115, 114, 83}

	dispatches = map[int]*Dispatch{
		6:  {absoluteJumpOpcodes, 159, 97},
		7:  {absoluteJumpOpcodes, 162, 94},
		8:  {absoluteJumpOpcodes, 164, 92},
		9:  {absoluteJumpOpcodes, 166, 90},
		10: {absoluteJumpOpcodes, 166, 90},
		// JUMP_BACKWARD_QUICK, four POP_JUMP_BACKWARD_IF_*, three COMPARE_OP_*_JUMP, RESUME_QUICK and JUMP_BACKWARD.
		11: {[]uint8{38, 176, 175, 173, 174, 28, 27, 29, 150, 140}, 181, 74},
		// JUMP_BACKWARD and RESUME, or their specializations.
		12: {[]uint8{140, 151}, 177, 60},
		13: {[]uint8{77, 207}, 119, 30},
		14: {[]uint8{176, 196, 175}, 212, 22},
	}
)

// FindDispatch returns nil for a minor version of Python 3 that is not supported.
func FindDispatch(minorVersion int) *Dispatch { return dispatches[minorVersion] }

// FindMinorVersion returns 0 before Python 3.6. Only 3.11 added a variable, so earlier versions are known by the
// functions that they added. findSymbol returns 0 for a name that is not defined.
func FindMinorVersion(findSymbol func(name string) uint64, readWord func(address uint64) uint64) int {
	switch address := findSymbol("Py_Version"); {
	case address != 0:
		return int(byte(readWord(address) >> 16))
	case findSymbol("PyGC_Disable") != 0:
		return 10
	case findSymbol("PyFrame_GetCode") != 0:
		return 9
	case findSymbol("PyCode_NewWithPosOnlyArgs") != 0:
		return 8
	case findSymbol("PyThread_tss_create") != 0:
		return 7
	case findSymbol("PyOS_FSPath") != 0:
		return 6
	default:
		return 0
	}
}

// FindTable returns the index in words of the table that has the address of the code for each opcode, or -1. The table
// has no symbol. It is the only one with many different targets in which exactly the unused opcodes share theirs.
func (d *Dispatch) FindTable(words []uint64, isCodeAddress func(address uint64) bool) int {
	const minTargetCount = 100
	first, end := d.firstUnusedOpcode, d.firstUnusedOpcode+d.unusedOpcodeCount
	for index := range max(0, len(words)-OpcodeCount+1) {
		table := words[index : index+OpcodeCount]
		unused := table[first]
		if table[end-1] != unused || table[first-1] == unused || end < OpcodeCount && table[end] == unused ||
			slices.ContainsFunc(table[first:end], func(target uint64) bool { return target != unused }) ||
			slices.ContainsFunc(table, func(target uint64) bool { return !isCodeAddress(target) }) {
			continue
		}
		if len(slices.Compact(slices.Sorted(slices.Values(table)))) >= minTargetCount {
			return index
		}
	}
	return -1
}
