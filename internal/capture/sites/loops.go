package sites

import (
	"bytes"
	"slices"
	"strings"

	"reprise/internal/model/cpython"
)

// rubySymbol is the function of CRuby that executes bytecode.
const rubySymbol = "rb_vm_exec"

// One of rubyLoopInstructions ends each iteration of a loop, each block and each method.
var rubyLoopInstructions = []string{"leave", "branchif", "branchunless", "jump"}

// handlerLister returns the addresses of the code for some instructions of an interpreter, the most important first.
// symbols has the address of each exported definition.
type handlerLister func(loaded *image, symbols map[string]uint64) []uint64

// listPythonLoopHandlers returns the address of the code for each of cpython.Dispatch.LoopOpcodes.
func listPythonLoopHandlers(loaded *image, symbols map[string]uint64) (handlers []uint64) {
	version := cpython.FindMinorVersion(func(name string) uint64 { return symbols[name] }, loaded.readWord)
	dispatch := cpython.FindDispatch(version)
	if dispatch == nil {
		return nil
	}
	tableIndex := dispatch.FindTable(loaded.words, loaded.isCodeAddress)
	if tableIndex < 0 {
		return nil
	}
	for _, opcode := range dispatch.LoopOpcodes {
		handlers = append(handlers, loaded.words[tableIndex+int(opcode)])
	}
	return handlers
}

// listRubyLoopHandlers returns the address of the code for each of rubyLoopInstructions. CRuby has the names of its
// instructions in the order of their table, whose second half has a variant of each for tracing.
func listRubyLoopHandlers(loaded *image, _ map[string]uint64) (handlers []uint64) {
	const firstNames, firstVariantName, maxNamesSize = "nop\x00getlocal\x00", "\x00trace_nop\x00", 8 << 10
	var names []string
	for _, source := range append(slices.Clone(loaded.segments), loaded.text) {
		if start := bytes.Index(source.content, []byte(firstNames)); start >= 0 {
			text := source.content[start:min(start+maxNamesSize, len(source.content))]
			text, _, _ = bytes.Cut(text, []byte(firstVariantName))
			names = strings.Split(string(text), "\x00")
		}
	}
	table := findRubyTable(loaded, 2*len(names))
	for _, name := range rubyLoopInstructions {
		if index := slices.Index(names, name); index >= 0 && table != nil {
			handlers = append(handlers, table[index])
		}
	}
	return handlers
}

// findRubyTable returns the first run of exactly entryCount nearby code addresses, most of which differ, or nil.
func findRubyTable(loaded *image, entryCount int) []uint64 {
	const maxDistance = 64 << 10
	for words := loaded.words; len(words) > 0; {
		count := 0
		for count < len(words) && loaded.isCodeAddress(words[count]) && words[count]-words[0]+maxDistance < 2*maxDistance {
			count++
		}
		if count == entryCount && 2*len(slices.Compact(slices.Sorted(slices.Values(words[:count])))) > count {
			return words[:count]
		}
		words = words[max(count, 1):]
	}
	return nil
}

// addLoopSteps makes a step of each iteration of an interpreted loop, and of each call of an interpreted function. Such
// code may neither allocate nor copy, and the counters that identify its iteration can be anywhere on the heap.
func addLoopSteps(writer *stubWriter, symbols map[string]uint64, listHandlers handlerLister) {
	loaded := loadImage(writer.file, writer.content)
	if loaded == nil {
		return
	}
	code, isTarget := loaded.text.content, loaded.markDistantTargets()
	for _, address := range listHandlers(loaded, symbols) {
		// The flags are unused at the target of an indirect jump.
		offset := int(address - loaded.text.Vaddr)
		movedSize := measureJumpSpan(code[offset:])
		if movedSize > 0 && !slices.Contains(isTarget[offset+1:offset+movedSize], true) &&
			!hasShortBranchInto(code, offset, movedSize) {
			writer.addStep(loaded.text.Off+uint64(offset), code[offset:offset+movedSize], buildStepCounter())
		}
	}
}
