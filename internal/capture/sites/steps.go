package sites

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"io"
	"slices"
	"strings"

	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// A thread that keeps others waiting is preempted at its next step, where replay can find it again
// (client/hooks.c). Go programs call no C library, so the entries of these functions count as steps:
// nearly all computations allocate or copy, the runtime waits for other threads in loops that take
// a lock, and the garbage collector scans and sweeps. If room is short, the first ones take precedence.
var stepFunctions = []string{"runtime.mallocgc", "runtime.lock2", "runtime.memmove", "runtime.findRunnable", "runtime.findrunnable",
	"runtime.sweepone", "runtime.scanobject", "runtime.scanObject", "runtime.scanSpan"}

const (
	pageSize = 4096
	stubSize = 32
	// maxRuntimeFunctionCount bounds the search. The linker puts the runtime and its dependencies first.
	maxRuntimeFunctionCount = 8192
)

var order = binary.LittleEndian

// findSteps returns the sites that make the stepFunctions of a program built with Go 1.18 or later jump to counting stubs.
func findSteps(file *elf.File, content io.ReaderAt) (sites []event.Site) {
	index := slices.IndexFunc(file.Progs, func(segment *elf.Prog) bool { return segment.Type == elf.PT_LOAD && segment.Flags&elf.PF_X != 0 })
	entries := findStepFunctions(file, content)
	if index < 0 || len(entries) == 0 {
		return nil
	}
	text := file.Progs[index]
	// Go's own linker leaves most of the first page unused, and any linker the rest of the last.
	stubOffset := uint64(pageSize / 2)
	if !isUnused(file, text, content, stubOffset) {
		stubOffset = text.Off + text.Filesz
	}
	for _, name := range stepFunctions {
		address := entries[name]
		if address-text.Vaddr >= text.Filesz || address == 0 || !isUnused(file, text, content, stubOffset) {
			continue
		}
		entryOffset := address - text.Vaddr + text.Off
		stub, jump := buildStub(readBytes(content, entryOffset, 12), entryOffset, stubOffset)
		sites = appendPatch(appendPatch(sites, stubOffset, stub), entryOffset, jump)
		stubOffset += stubSize
	}
	return sites
}

// readBytes returns zeros for what it cannot read.
func readBytes(content io.ReaderAt, offset uint64, size int) []byte {
	buffer := make([]byte, size)
	_, _ = content.ReadAt(buffer, int64(offset))
	return buffer
}

// findStepFunctions returns addresses from Go's function table, which stripping keeps. debug/gosym would load all of its tens of megabytes.
func findStepFunctions(file *elf.File, content io.ReaderAt) map[string]uint64 {
	index := slices.IndexFunc(file.Sections, func(section *elf.Section) bool { return strings.HasSuffix(section.Name, ".gopclntab") })
	if index < 0 {
		return nil
	}
	const go118Magic, go120Magic, maxNameSize, moduleTextOffset = 0xfffffff0, 0xfffffff1, 32, 176
	var header struct {
		Magic, _                                             uint32
		FunctionCount, _, TextStart, Names, _, _, _, Entries uint64
	}
	start := file.Sections[index].Offset
	if _, err := binary.Decode(readBytes(content, start, binary.Size(&header)), order, &header); err != nil || header.Magic != go118Magic && header.Magic != go120Magic {
		return nil
	}
	if module := file.Section(".go.module"); module != nil { // since Go 1.26
		header.TextStart = order.Uint64(readBytes(content, module.Offset+moduleTextOffset, 8))
	}
	addresses := map[string]uint64{}
	// Each entry has the offsets of a function and of its record, whose second word is the offset of its name.
	entries, names := readBytes(content, start+header.Entries, 8*maxRuntimeFunctionCount), readBytes(content, start+header.Names, blockSize)
	firstRecord := order.Uint32(entries[4:])
	records := readBytes(content, start+header.Entries+uint64(firstRecord), blockSize)
	for entry := range slices.Chunk(entries[:8*min(header.FunctionCount, maxRuntimeFunctionCount)], 8) {
		record := records[min(order.Uint32(entry[4:])-firstRecord, blockSize-8):]
		name, _, _ := bytes.Cut(names[min(order.Uint32(record[4:]), blockSize-maxNameSize):][:maxNameSize], []byte{0})
		if slices.Contains(stepFunctions, string(name)) && addresses[string(name)] == 0 { // a wrapper of the same name comes later
			addresses[string(name)] = header.TextStart + uint64(order.Uint32(entry))
		}
	}
	return addresses
}

// isUnused reports whether a stub at offset is in the pages of text, and in no section. The padding
// between functions will not do, since Go's signal handler aborts at an address that its tables omit.
func isUnused(file *elf.File, text *elf.Prog, content io.ReaderAt, offset uint64) bool {
	end := offset + stubSize
	isMapped := offset >= text.Off && end <= min((text.Off+text.Filesz+pageSize-1)/pageSize*pageSize, event.MaxSiteOffset)
	return isMapped && bytes.Equal(readBytes(content, offset, stubSize), make([]byte, stubSize)) && !slices.ContainsFunc(file.Sections, func(section *elf.Section) bool {
		return section.Type != elf.SHT_NOBITS && section.Offset < end && offset < section.Offset+section.FileSize
	})
}

// buildStub returns a stub for the function that starts with prologue, and the jump that replaces the start of that.
// Both are nil unless the prologue is one that Go writes. No flag is live at the entry of a function.
func buildStub(prologue []byte, entryOffset, stubOffset uint64) (stub, jump []byte) {
	const compareStack, compareFrame, jumpOpcode = "\x49\x3b\x66\x10", "\x4d\x3b\x66\x10", 0xe9
	appendTarget := func(code []byte, codeOffset, target uint64) []byte {
		return order.AppendUint32(code, uint32(target-codeOffset-uint64(len(code))-4))
	}
	// The trap is first, so that the step begins again when the thread continues.
	trap := []byte{event.RecordedOpcode, event.StepOpcode}
	stub = order.AppendUint32(append(trap, 0x65, 0x48, 0xff, 0x04, 0x25), uint32(shm.StepCountOffset)) // incq %gs:StepCount
	stub = append(stub, 0x78, byte(-len(stub)-2))                                                      // js trap

	var movedSize uint64
	switch text := string(prologue); {
	case text[:4] == "\x4c\x8d\x64\x24" && text[5:9] == compareFrame: // lea -N(%rsp), %r12
		movedSize, stub = 5, append(stub, prologue[:5]...)
	case text[:4] == "\x4c\x8d\xa4\x24" && text[8:12] == compareFrame:
		movedSize, stub = 8, append(stub, prologue[:8]...)
	case text[:6] == compareStack+"\x0f\x86": // cmp 16(%r14), %rsp; jbe
		movedSize = 10
		stub = appendTarget(append(stub, prologue[:6]...), stubOffset, entryOffset+movedSize+uint64(int32(order.Uint32(prologue[6:]))))
	case text[:6] == "\x48\x89\xc7\x48\x89\xde": // mov %rax, %rdi; mov %rbx, %rsi
		movedSize, stub = 6, append(stub, prologue[:6]...)
	case text[:5] == compareStack+"\x76":
		movedSize = 6
		stub = appendTarget(append(stub, compareStack+"\x0f\x86"...), stubOffset, entryOffset+movedSize+uint64(int8(prologue[5])))
	default:
		return nil, nil
	}
	return appendTarget(append(stub, jumpOpcode), stubOffset, entryOffset+movedSize), appendTarget([]byte{jumpOpcode}, entryOffset, stubOffset+uint64(len(trap)))
}

func appendPatch(sites []event.Site, offset uint64, code []byte) []event.Site {
	for index, value := range code {
		sites = append(sites, event.Site{Offset: uint32(offset) + uint32(index), Value: value})
	}
	return sites
}
