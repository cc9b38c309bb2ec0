package sites

import (
	"bytes"
	"debug/elf"
	"slices"
)

const (
	// maxCounterTextSize keeps the search short. The stubs of a larger program would not fit either.
	maxCounterTextSize = 1 << 20
	// maxUpdateLength bounds the instructions from the load of a counter to its store, and from there to one that
	// overwrites the flags.
	maxUpdateLength = 8

	loadOpcode, storeOpcode = 0x8b, 0x89
)

// instruction is a part of a function.
type instruction struct {
	address    uint64
	code       []byte
	prefixSize int
}

// getOpcode returns the first byte after the prefixes.
func (i instruction) getOpcode() byte { return i.code[i.prefixSize] }

// findVariable returns the address that a mov with opcode accesses, if that is relative to the instruction, and else 0.
func (i instruction) findVariable(opcode byte) uint64 {
	const operandMask, relativeOperand = 0xc7, 0x05
	hasOtherPrefix := i.prefixSize > 1 || i.prefixSize == 1 && oneByteMap[i.code[0]] != 'r'
	if hasOtherPrefix || i.getOpcode() != opcode || i.code[i.prefixSize+1]&operandMask != relativeOperand {
		return 0
	}
	return i.address + uint64(len(i.code)) + uint64(int32(order.Uint32(i.code[i.prefixSize+2:])))
}

// isMove reports whether i is a mov, lea, push or pop, none of which uses the flags.
func (i instruction) isMove() bool {
	opcode := i.getOpcode()
	return opcode&0xf0 == 0x50 || opcode&0xf0 == 0xb0 || bytes.IndexByte([]byte("\x63\x88\x89\x8a\x8b\x8d"), opcode) >= 0
}

// isArithmetic reports whether i is an add, or, and, sub, xor, cmp or test, which overwrite the flags and read none.
func (i instruction) isArithmetic() bool {
	const addWithCarry, subtractWithBorrow = 2, 3
	opcode := i.getOpcode()
	operation := opcode >> 3
	if opcode == 0x81 || opcode == 0x83 {
		operation = i.code[i.prefixSize+1] >> 3 & 7
	} else if opcode >= 0x40 || opcode&7 > 5 {
		return opcode == 0x84 || opcode == 0x85
	}
	return operation != addWithCarry && operation != subtractWithBorrow
}

// addCounterSteps adds a step between the load and the store of each update of a global counter, such as
// "next_port++", in a program that creates threads. Natively threads that update it often lose updates all the time,
// but a preemption at a random instruction hardly ever falls into that window.
//
// Only one value in 256 makes a step. Otherwise a thread that rarely updates the counter would mostly be preempted
// there, and recording would cause failures that natively take years.
func addCounterSteps(writer *stubWriter) {
	file, text := writer.file, writer.text
	if text.Filesz > maxCounterTextSize || file.Section(".interp") == nil || file.Section(".noptrdata") != nil {
		return
	}
	imported, _ := file.ImportedSymbols() // a static program gets no steps
	if !slices.ContainsFunc(imported, func(symbol elf.ImportedSymbol) bool { return symbol.Name == "pthread_create" }) {
		return
	}
	code, end := readBytes(writer.content, text.Off, int(text.Filesz)), text.Vaddr
	for _, function := range listUnwoundFunctions(file, writer.content) {
		offset := function.start - text.Vaddr
		if function.start < end || offset > text.Filesz || function.size > text.Filesz-offset {
			continue
		}
		instructions := decodeInstructions(code[offset:][:function.size], function.start)
		for index, store := range instructions {
			if isCounterStore(instructions, index) && areFlagsUnused(instructions[index:]) {
				writer.addStep(store.address-text.Vaddr+text.Off, store.code, buildSparseStepCounter(store))
			}
		}
		end = function.getEnd()
	}
}

// decodeInstructions returns nil unless all of code, which is at address, is valid.
func decodeInstructions(code []byte, address uint64) (instructions []instruction) {
	for position := 0; position < len(code); {
		size, prefixSize := measureInstruction(code[position:])
		if size == 0 {
			return nil
		}
		instructions = append(instructions, instruction{address + uint64(position), code[position:][:size], prefixSize})
		position += size
	}
	return instructions
}

// isCounterStore reports whether instructions[index] writes a variable that was just read, after a lea or arithmetic.
func isCounterStore(instructions []instruction, index int) bool {
	const loadAddressOpcode = 0x8d
	variable, isComputed := instructions[index].findVariable(storeOpcode), false
	for _, previous := range slices.Backward(instructions[max(index-maxUpdateLength, 0):index]) {
		if variable == 0 || !previous.isMove() && !previous.isArithmetic() {
			break
		}
		if previous.findVariable(loadOpcode) == variable {
			return isComputed
		}
		isComputed = isComputed || previous.getOpcode() == loadAddressOpcode || previous.isArithmetic()
	}
	return false
}

// areFlagsUnused reports whether instructions overwrite the flags, call or return before any could read them.
func areFlagsUnused(instructions []instruction) bool {
	for _, next := range instructions[:min(len(instructions), 2*maxUpdateLength)] {
		if !next.isMove() {
			return next.isArithmetic() || next.getOpcode() == callOpcode || next.getOpcode() == returnOpcode
		}
	}
	return false
}

// buildSparseStepCounter is buildStepCounter for the passes in which the low byte of the register of store is 0.
func buildSparseStepCounter(store instruction) []byte {
	prefix, register := byte(0x40), store.code[store.prefixSize+1]>>3&7
	if store.prefixSize > 0 && store.code[0]&4 != 0 {
		prefix = 0x45
	}
	counter := buildStepCounter()
	// test %register, %register; jnz over the rest
	condition := []byte{prefix, 0x84, 0xc0 | register<<3 | register, 0x75, byte(len(counter) - stepEntryOffset)}
	counter[len(counter)-1] -= byte(len(condition))
	return slices.Insert(counter, stepEntryOffset, condition...)
}
