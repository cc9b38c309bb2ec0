package sites

import (
	"bytes"
	"debug/elf"
	"io"
	"slices"

	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// The threads of a free-threaded Python race between the load and the store of a statement such as
// "count += 1". These functions run between the two, so a thread switch at their entries
// exposes the race, and replay repeats the switch as it does at any step.
var pythonStepFunctions = []string{"PyDict_SetItem", "_PyDict_SetItem_Take2", "PyObject_SetAttr", "PyObject_SetItem", "PyNumber_InPlaceAdd",
	"PyNumber_InPlaceSubtract", "_PyLong_Add", "_PyLong_Subtract", "_PyCompactLong_Add", "_PyCompactLong_Subtract", "PyFloat_FromDouble", "PyUnicode_Append"}

const (
	// freeThreadingSymbol is defined only by builds without the interpreter's lock.
	freeThreadingSymbol = "_Py_DecRefShared"

	nearJumpOpcode, nearJumpSize = 0xe9, 5
	// searchedSize is how much of a function is searched for branches into its first instructions.
	searchedSize = 4096
)

// findPythonSteps returns the sites that make the pythonStepFunctions of a free-threaded interpreter jump to counting stubs.
func findPythonSteps(file *elf.File, content io.ReaderAt) []event.Site {
	if file.Section(".PyRuntime") == nil {
		return nil
	}
	counter := append(order.AppendUint32(append(buildStepCounter(), 0x65, 0xc6, 0x04, 0x25), uint32(shm.HasDataRacesOffset)), 1) // movb $1, %gs:HasDataRaces
	return findExportedSteps(file, content, freeThreadingSymbol, pythonStepFunctions, counter)
}

// findExportedSteps returns the sites that make each of functionNames run counter first, or nil unless file defines requiredSymbol.
func findExportedSteps(file *elf.File, content io.ReaderAt, requiredSymbol string, functionNames []string, counter []byte) []event.Site {
	index := slices.IndexFunc(file.Progs, func(segment *elf.Prog) bool { return segment.Type == elf.PT_LOAD && segment.Flags&elf.PF_X != 0 })
	if index < 0 {
		return nil
	}
	text, offsets := file.Progs[index], map[string]uint64{}
	symbols, _ := file.DynamicSymbols() // a static interpreter gets no steps
	for _, symbol := range symbols {
		if symbol.Section != elf.SHN_UNDEF {
			offsets[symbol.Name] = symbol.Value - text.Vaddr + text.Off
		}
	}
	if offsets[requiredSymbol] == 0 {
		return nil
	}
	writer, isPatched := newStubWriter(file, text, content), map[uint64]bool{0: true}
	for _, name := range functionNames {
		entryOffset := offsets[name]
		if code := readBytes(content, entryOffset, nearJumpSize); code[0] == nearJumpOpcode { // the interpreter calls the target
			entryOffset += nearJumpSize + uint64(int32(order.Uint32(code[1:])))
		}
		code := readBytes(content, entryOffset, searchedSize)
		movedSize := measureMovable(code)
		if isPatched[entryOffset] || entryOffset-text.Off >= text.Filesz || movedSize == 0 || hasBranchInto(code, movedSize) || !writer.hasRoom(2*stubSize) {
			continue
		}
		stub := slices.Concat(counter, code[:movedSize], []byte{nearJumpOpcode})
		writer.addPatch(writer.offset, appendTarget(stub, writer.offset, entryOffset+uint64(movedSize))...)
		writer.addPatch(entryOffset, appendTarget([]byte{nearJumpOpcode}, entryOffset, writer.offset+stepEntryOffset)...)
		writer.offset, isPatched[entryOffset] = writer.offset+2*stubSize, true
	}
	return writer.sites
}

// measureMovable returns the size of the instructions that a jump at the start of code would
// overwrite, or 0 if one of them may depend on its address.
func measureMovable(code []byte) (movedSize int) {
	const branchTarget = "\xf3\x0f\x1e\xfa" // endbr64
	for movedSize < nearJumpSize {
		size, prefixSize := measureInstruction(code[movedSize:])
		opcode, modRM := code[movedSize+prefixSize], code[movedSize+prefixSize+1]
		isPushOrConstant, isRelative := opcode&0xf8 == 0x50 || opcode&0xf8 == 0xb8, modRM&0xc7 == 0x05
		isArithmeticOrMove := bytes.IndexByte([]byte{0x31, 0x39, 0x3b, 0x81, 0x83, 0x85, 0x89, 0x8b, 0x8d}, opcode) >= 0
		if size == 0 || !isPushOrConstant && (!isArithmeticOrMove || isRelative) && !bytes.HasPrefix(code[movedSize:], []byte(branchTarget)) {
			return 0
		}
		movedSize += size
	}
	return movedSize
}

// hasBranchInto conservatively reports whether a branch in code leads into its first size bytes, other than to the first.
func hasBranchInto(code []byte, size int) bool {
	for index := size; index+nearJumpSize <= len(code); index++ {
		target := 0
		if code[index] == 0xeb || code[index]&0xf0 == 0x70 {
			target = index + 2 + int(int8(code[index+1]))
		} else if code[index] == nearJumpOpcode || code[index-1] == escapeOpcode && code[index]&0xf0 == 0x80 {
			target = index + nearJumpSize + int(int32(order.Uint32(code[index+1:])))
		}
		if target > 0 && target < size {
			return true
		}
	}
	return false
}
