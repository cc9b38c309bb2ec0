package sites

import (
	"slices"

	"reprise/internal/model/cpython"
)

// addPythonLoopSteps makes a step of each iteration of a Python loop and each call of a Python function. Such code may
// neither allocate nor copy, and the counters that identify its iteration can be anywhere on the heap.
// symbols has the address of each exported definition.
func addPythonLoopSteps(writer *stubWriter, symbols map[string]uint64) {
	loaded := loadImage(writer.file, writer.content)
	if loaded == nil {
		return
	}
	version := cpython.FindMinorVersion(func(name string) uint64 { return symbols[name] }, loaded.readWord)
	dispatch, words := cpython.FindDispatch(version), loaded.listWords()
	if dispatch == nil {
		return
	}
	tableIndex := dispatch.FindTable(words, loaded.isCodeAddress)
	if tableIndex < 0 {
		return
	}
	code, isTarget := loaded.text.content, loaded.markDistantTargets(words)
	for _, opcode := range dispatch.LoopOpcodes {
		// The flags are unused at the target of an indirect jump.
		offset := int(words[tableIndex+int(opcode)] - loaded.text.Vaddr)
		movedSize := measureJumpSpan(code[offset:])
		if movedSize > 0 && !slices.Contains(isTarget[offset+1:offset+movedSize], true) &&
			!hasShortBranchInto(code, offset, movedSize) {
			writer.addStep(loaded.text.Off+uint64(offset), code[offset:offset+movedSize], buildStepCounter())
		}
	}
}
