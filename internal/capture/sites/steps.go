package sites

import (
	"bytes"
	"debug/elf"
	"io"

	"reprise/internal/model/cpython"
	"reprise/internal/model/event"
)

const (
	nearJumpOpcode, nearJumpSize = 0xe9, 5
	// searchedSize is how much of a function is searched for branches into its first instructions.
	searchedSize = 4096
)

// findSteps returns the sites of the steps of CPython, CRuby, Perl or a C program.
func findSteps(file *elf.File, content io.ReaderAt) []event.Site {
	writer, symbols := newStubWriter(file, content), listExportedSymbols(file)
	switch {
	case writer == nil || symbols == nil:
		return nil
	case symbols[cpython.InterpreterSymbol] != 0 || symbols[freeThreadingSymbol] != 0:
		addPythonSteps(writer, symbols)
	case symbols[rubySymbol] != 0:
		addLoopSteps(writer, symbols, listRubyLoopHandlers)
	case symbols[perlStepFunctions[0]] != 0:
		addFunctionSteps(writer, symbols, perlStepFunctions, buildStepCounter())
	default:
		addCounterSteps(writer)
	}
	return writer.sites
}

// listExportedSymbols returns the address of each definition in the dynamic symbol table. It returns nil for a file
// with tables far larger than those of an interpreter, since debug/elf loads them whole.
func listExportedSymbols(file *elf.File) map[string]uint64 {
	const maxTableSize = 1 << 20
	table := file.SectionByType(elf.SHT_DYNSYM)
	for index, section := range file.Sections {
		isVersionTable := section.Type >= elf.SHT_GNU_VERDEF && section.Type <= elf.SHT_GNU_VERSYM
		if table == nil || (section == table || index == int(table.Link) || isVersionTable) && section.Size > maxTableSize {
			return nil
		}
	}
	addresses := map[string]uint64{}
	symbols, _ := file.DynamicSymbols() // a static interpreter gets no steps
	for _, symbol := range symbols {
		if symbol.Section != elf.SHN_UNDEF {
			addresses[symbol.Name] = symbol.Value
		}
	}
	return addresses
}

// addFunctionSteps makes each of functionNames that symbols has run counter first.
func addFunctionSteps(writer *stubWriter, symbols map[string]uint64, functionNames []string, counter []byte) {
	text, content := writer.text, writer.content
	for _, name := range functionNames {
		if symbols[name] == 0 {
			continue
		}
		entryOffset := symbols[name] - text.Vaddr + text.Off
		// The interpreter calls the target of a jump.
		if code := readBytes(content, entryOffset, nearJumpSize); code[0] == nearJumpOpcode {
			entryOffset += nearJumpSize + uint64(int32(order.Uint32(code[1:])))
		}
		code := readBytes(content, entryOffset, searchedSize)
		movedSize := measureMovable(code)
		if entryOffset-text.Off < text.Filesz && movedSize > 0 && !hasBranchInto(code, movedSize) {
			writer.addStep(entryOffset, code[:movedSize], counter)
		}
	}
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
		if size == 0 || !isPushOrConstant && (!isArithmeticOrMove || isRelative) &&
			!bytes.HasPrefix(code[movedSize:], []byte(branchTarget)) {
			return 0
		}
		movedSize += size
	}
	return movedSize
}

// hasBranchInto conservatively reports whether a branch in code leads into its first size bytes, other than to
// the first.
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
