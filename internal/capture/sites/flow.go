package sites

import (
	"debug/elf"
	"io"
	"maps"
	"slices"
	"strings"
)

// referenceKind is what a symbol or an instruction says about an address.
type referenceKind uint8

const (
	codeReference    referenceKind = iota // a function, or the target of a call or jump
	dataReference                         // an object, or the operand of a load
	addressReference                      // the operand of a lea, which may be either
)

// reference has a source of 0 if it is certain. Otherwise it is bytes that only resemble an instruction until isReferenced has decoded them.
type reference struct {
	kind   referenceKind
	source uint64 // the address of the branch opcode or ModRM byte
}

// maxReferenceCount bounds those of one kind that are kept for an address.
const maxReferenceCount = 4

// byteState is what tracing has found out about a byte.
type byteState uint8

const (
	unreached byteState = iota
	reachedOperand
	reachedOpcode // the first byte after prefixes that the shim knows
	reachedIndirectJump
)

type verdict uint8

const (
	notCode verdict = iota
	possibleCode
	provenCode
)

// controlFlow finds which bytes near the candidates of one section are executed.
type controlFlow struct {
	content    io.ReaderAt
	section    *elf.Section
	functions  []addressRange
	references map[uint64][]reference // by their target, which is in a window
	// Disjoint ranges of the section in ascending order, with the content and states of each.
	windows []addressRange
	code    [][]byte
	states  [][]byteState
}

// addWindow must be called with ascending addresses.
func (f *controlFlow) addWindow(address uint64) {
	core := addressRange{address, 1}
	if index, isFound := findRange(f.functions, address); isFound && f.functions[index].size <= blockSize {
		core = f.functions[index]
	}
	start := max(core.start-min(core.start, traceRadius), f.section.Addr)
	end := min(core.getEnd()+traceRadius, f.section.Addr+f.section.FileSize)
	for last := len(f.windows) - 1; last >= 0 && f.windows[last].getEnd() >= start; last-- {
		start, end, f.windows = min(start, f.windows[last].start), max(end, f.windows[last].getEnd()), f.windows[:last]
	}
	f.windows = append(f.windows, addressRange{start, end - start})
}

func (f *controlFlow) readCode(r addressRange) []byte {
	return readBytes(f.content, r.start-f.section.Addr+f.section.Offset, int(r.size))
}

func (f *controlFlow) addReference(target uint64, added reference) {
	if _, isFound := findRange(f.windows, target); !isFound {
		return
	}
	count := 0
	for _, other := range f.references[target] {
		if other.kind == added.kind {
			count++
		}
	}
	if count < maxReferenceCount {
		f.references[target] = append(f.references[target], added)
	}
}

func (f *controlFlow) addSymbols(file *elf.File) {
	for _, function := range f.functions {
		f.addReference(function.start, reference{kind: codeReference})
	}
	for _, start := range listIndexedFunctions(file, f.content) {
		f.addReference(start, reference{kind: codeReference})
	}
	if file.Entry != 0 {
		f.addReference(file.Entry, reference{kind: codeReference})
	}
	symbols, _ := file.Symbols() // either table may be missing
	exported, _ := file.DynamicSymbols()
	// Assembly functions often have no type. Only calls go through the procedure linkage table.
	if section := file.Section(".rela.plt"); section != nil {
		const maxSectionSize, relocationSize, symbolOffset = 16 << 20, 24, 12
		table := readBytes(f.content, section.Offset, int(min(section.FileSize, maxSectionSize)))
		for ; len(table) >= relocationSize; table = table[relocationSize:] {
			if index := order.Uint32(table[symbolOffset:]) - 1; uint64(index) < uint64(len(exported)) { // exported omits the null symbol
				f.addReference(exported[index].Value, reference{kind: codeReference})
			}
		}
	}
	for _, symbol := range slices.Concat(symbols, exported) {
		if kind := elf.ST_TYPE(symbol.Info); kind == elf.STT_FUNC || kind == elf.STT_GNU_IFUNC {
			f.addReference(symbol.Value, reference{kind: codeReference})
		} else if kind == elf.STT_OBJECT {
			f.addReference(symbol.Value, reference{kind: dataReference})
		}
	}
}

// addReferences adds what may be the calls, jumps and relative operands of b.
func (f *controlFlow) addReferences(b block) {
	const loadAddressOpcode, operandMask, relativeOperand = 0x8d, 0xc7, 0x05
	for index := max(b.start, 1); index < min(b.end, len(b.content)-4); index++ {
		var kind referenceKind
		switch value, previous := b.content[index], b.content[index-1]; {
		case value == callOpcode, value == jumpOpcode, previous == escapeOpcode && isLongConditionalJump(value):
			kind = codeReference
		case value&operandMask != relativeOperand:
			continue
		case previous == loadAddressOpcode:
			kind = addressReference
		default:
			kind = dataReference
		}
		source := b.offset - f.section.Offset + f.section.Addr + uint64(index)
		f.addReference(source+5+uint64(int32(order.Uint32(b.content[index+1:]))), reference{kind, source})
	}
}

// isReferenced reports whether a symbol or a valid instruction refers to address in one of the given ways.
func (f *controlFlow) isReferenced(address uint64, kinds ...referenceKind) bool {
	return slices.ContainsFunc(f.references[address], func(r reference) bool {
		if !slices.Contains(kinds, r.kind) || r.source == 0 {
			return slices.Contains(kinds, r.kind)
		}
		start := max(r.source-min(r.source, precedingSize+2), f.section.Addr)
		code := f.readCode(addressRange{start, min(r.source+followingSize+maxInstructionSize, f.section.Addr+f.section.FileSize) - start})
		switch index := int(r.source - start); {
		case r.kind != codeReference:
			return isModRM(code, index)
		case isLongConditionalJump(code[index]):
			return isBranch(code, index-1)
		default:
			return isBranch(code, index)
		}
	})
}

// isBranch is isInstruction for a call or jump, which may have prefixes that no site has. It modifies code.
// A linker that turns a call through the GOT into a direct one, as it does for a static library, pads it with addr32.
func isBranch(code []byte, index int) bool {
	if isInstruction(code, index) {
		return true
	}
	if index == 0 || code[index-1] != addressSizePrefix && code[index-1] != boundsPrefix {
		return false
	}
	code[index-1] = repeatPrefix
	return isInstruction(code, index)
}

// isModRM reports whether code[index] is the ModRM byte of an instruction, and not part of an immediate.
func isModRM(code []byte, index int) bool {
	if index >= 2 && code[index-2] == escapeOpcode && isInstruction(code, index-2) {
		return strings.IndexByte(modRMForms, twoByteMap[code[index-1]]) >= 0
	}
	return strings.IndexByte(modRMForms, oneByteMap[code[index-1]]) >= 0 && isInstruction(code, index-1)
}

func (f *controlFlow) traceWindows() {
	for _, window := range f.windows {
		f.code, f.states = append(f.code, f.readCode(window)), append(f.states, make([]byteState, window.size))
	}
	for _, target := range slices.Sorted(maps.Keys(f.references)) {
		if index, _ := findRange(f.windows, target); f.states[index][target-f.windows[index].start] == unreached && f.isReferenced(target, codeReference) {
			f.traceBranches(index, int(target-f.windows[index].start))
		}
	}
}

// traceBranches marks the instructions of a window that can follow the one at start.
func (f *controlFlow) traceBranches(windowIndex, start int) {
	code, states := f.code[windowIndex], f.states[windowIndex]
	for pending := []int{start}; len(pending) > 0; {
		position := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if position < 0 || position >= len(code) || states[position] != unreached {
			continue
		}
		size, prefixSize := measureInstruction(code[position:])
		if size == 0 {
			continue
		}
		next, opcodePosition := position+size, position+prefixSize
		for index := position; index < next; index++ {
			states[index] = reachedOperand
		}
		successor, distance, hasTarget := decodeSuccessors(code[opcodePosition:next])
		if successor == computedSuccessor {
			states[opcodePosition] = reachedIndirectJump
		} else if areKnownPrefixes(code[position:opcodePosition]) {
			states[opcodePosition] = reachedOpcode
		}
		if hasTarget {
			pending = append(pending, next+distance)
		}
		if successor == nextInstruction || successor == nextIfReturning && f.mayReturnTo(f.windows[windowIndex].start+uint64(next)) {
			pending = append(pending, next)
		}
	}
}

// mayReturnTo reports whether code follows a call, which may be that of abort or exit.
func (f *controlFlow) mayReturnTo(address uint64) bool {
	index, isInFunction := findRange(f.functions, address-1)
	return (!isInFunction || f.functions[index].contains(address)) && !f.isReferenced(address, dataReference, addressReference)
}

func (f *controlFlow) classifyOpcode(address uint64, isDecodable bool) verdict {
	index, _ := findRange(f.windows, address)
	states, position := f.states[index], int(address-f.windows[index].start)
	switch states[position] {
	case reachedOpcode:
		return provenCode
	case unreached:
	default:
		return notCode
	}
	isAddressTaken := false
	for ; position >= 0 && states[position] == unreached && !isAddressTaken; position-- {
		start := f.windows[index].start + uint64(position)
		if f.isReferenced(start, dataReference) {
			return notCode
		}
		isAddressTaken = f.isReferenced(start, addressReference)
	}
	isFunction, isOpcode, hasSwitch := f.decodeFunction(index, address)
	code := f.code[index][address-f.windows[index].start:]
	switch {
	case isFunction && !isOpcode:
		return notCode
	case isFunction && hasSwitch && !isAddressTaken, isDecodable && isCheckedRandomRead(code):
		return provenCode
	case isFunction || isDecodable || reachesReturn(code):
		return possibleCode
	default:
		return notCode
	}
}

// decodeFunction reports whether address is in a function that is valid code from its start to its end, whether
// an opcode of that starts there, and whether it has an indirect jump.
func (f *controlFlow) decodeFunction(windowIndex int, address uint64) (isFunction, isOpcode, hasSwitch bool) {
	window := f.windows[windowIndex]
	index, isFound := findRange(f.functions, address)
	if !isFound || !window.contains(f.functions[index].start) || f.functions[index].getEnd() > window.getEnd() {
		return false, false, false
	}
	start, end := f.functions[index].start-window.start, f.functions[index].getEnd()-window.start
	code, distance := f.code[windowIndex][start:end], int(address-f.functions[index].start)
	for position := 0; position < len(code); {
		size, prefixSize := measureInstruction(code[position:])
		if size == 0 {
			return false, false, false
		}
		isOpcode = isOpcode || position+prefixSize == distance && areKnownPrefixes(code[position:distance])
		position += size
	}
	return true, isOpcode, slices.Contains(f.states[windowIndex][start:end], reachedIndirectJump)
}

// reachesReturn reports whether code is valid up to a ret or jump within followingSize bytes.
func reachesReturn(code []byte) bool {
	for position := 0; position < min(len(code), followingSize); {
		size, prefixSize := measureInstruction(code[position:])
		if size == 0 {
			return false
		}
		if successor, _, _ := decodeSuccessors(code[position+prefixSize : position+size]); successor == noSuccessor || successor == computedSuccessor {
			return true
		}
		position += size
	}
	return false
}

// carryReaders are the opcodes of jc, jnc, setc, setnc, cmovc, cmovnc, adc and sbb.
var carryReaders = []string{"\x72", "\x73", "\x0f\x82", "\x0f\x83", "\x0f\x92", "\x0f\x93", "\x0f\x42", "\x0f\x43", "\x11", "\x19"}

// isCheckedRandomRead reports whether code starts with the opcode of rdrand or rdseed, and then reads the carry flag, in which
// those report success. Amid valid code that identifies the instruction even in a stripped function that only a pointer leads to.
func isCheckedRandomRead(code []byte) bool {
	const instructionSize, maxDistance = 3, 4
	if len(code) < instructionSize || code[1] != randomOpcode {
		return false
	}
	code = code[instructionSize:]
	for range maxDistance {
		size, prefixSize := measureInstruction(code)
		if slices.ContainsFunc(carryReaders, func(opcode string) bool { return strings.HasPrefix(string(code[prefixSize:size]), opcode) }) {
			return true
		}
		code = code[size:]
	}
	return false
}
