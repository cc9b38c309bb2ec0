package sites

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"io"
	"slices"
	"strings"

	"reprise/internal/model/event"
)

var order = binary.LittleEndian

// A thread that keeps others waiting is preempted at its next step, where replay can find it again
// (client/hooks.c). Go programs call no C library, so the entries of these functions count as steps:
// nearly all computations allocate or copy, the runtime waits for other threads in loops that take
// a lock, and the garbage collector scans and sweeps. If room is short, the first ones take precedence.
var stepFunctions = []string{"runtime.mallocgc", "runtime.lock2", "runtime.memmove", "runtime.findRunnable", "runtime.findrunnable",
	"runtime.sweepone", "runtime.scanobject", "runtime.scanObject", "runtime.scanSpan"}

// The functions of Go's TLS library at which the shim records plaintext.
const tlsReadFunction, tlsWriteFunction = "crypto/tls.(*Conn).Read", "crypto/tls.(*Conn).writeRecordLocked"

// clockFunctions read the clock with a system call, since the script is not told about the vDSO.
var clockFunctions = []string{"runtime.nanotime1", "time.now"}

// function locates code in a file.
type function struct{ offset, size uint64 }

// findGoSites returns the sites that only programs built with Go 1.18 or later have.
func findGoSites(file *elf.File, content io.ReaderAt) []event.Site {
	writer := newStubWriter(file, content)
	if writer == nil {
		return nil
	}
	functions := findGoFunctions(file, writer.text, content)
	for _, name := range stepFunctions {
		writer.addStub(functions[name], buildStepCounter(), stepEntryOffset)
	}
	for _, name := range clockFunctions {
		shortenClockCalls(writer, functions[name])
	}
	// The caller reserves these words for the receiver and the buffer, and the compiler does not always fill them.
	saveArguments := []byte("\x48\x89\x44\x24\x08\x48\x89\x5c\x24\x10") // mov %rax, 8(%rsp); mov %rbx, 16(%rsp)
	if returns := findReturns(content, functions[tlsReadFunction]); len(returns) > 0 && writer.addStub(functions[tlsReadFunction], saveArguments, 0) {
		for _, offset := range returns {
			writer.addPatch(offset, event.TLSReadOpcode)
		}
		writer.addStub(functions[tlsWriteFunction], []byte{event.TLSWriteOpcode}, 0)
	}
	return writer.sites
}

// shortenClockCalls gives each clock_gettime of target the form that client/patch.c can turn into a jump. Otherwise
// each read of the clock traps, while the thread holds the run lock.
func shortenClockCalls(writer *stubWriter, target function) {
	const longForm = "\x48\xc7\xc0\xe4\x00\x00\x00\x0f\x05" // mov $228, %rax; syscall
	code := readBytes(writer.content, target.offset, int(min(target.size, windowSize)))
	for position, size := 0, 1; position < len(code) && size > 0; position += size {
		if size, _ = measureInstruction(code[position:]); bytes.HasPrefix(code[position:], []byte(longForm)) {
			writer.addPatch(target.offset+uint64(position), 0x66, 0x90, 0xb8) // nop; mov $228, %eax
		}
	}
}

// findReturns returns the offset of each ret of a function.
func findReturns(content io.ReaderAt, target function) (offsets []uint64) {
	code := readBytes(content, target.offset, int(min(target.size, windowSize)))
	for position := 0; position < len(code); {
		size, _ := measureInstruction(code[position:])
		if size == 0 {
			return nil
		}
		if code[position] == returnOpcode {
			offsets = append(offsets, target.offset+uint64(position))
		}
		position += size
	}
	return offsets
}

// readBytes returns zeros for what it cannot read.
func readBytes(content io.ReaderAt, offset uint64, size int) []byte {
	buffer := make([]byte, size)
	_, _ = content.ReadAt(buffer, int64(offset))
	return buffer
}

const (
	windowSize = 64 << 10
	// maxWindowReadCount bounds the work on a table whose offsets jump about.
	maxWindowReadCount = 4096
)

// window buffers small reads whose offsets mostly ascend.
type window struct {
	content   io.ReaderAt
	offset    uint64
	buffer    [windowSize]byte
	readCount int
}

// getBytes returns a slice that is valid until the next call.
func (w *window) getBytes(offset, size uint64) []byte {
	if offset-w.offset > windowSize-size || w.readCount == 0 {
		readSize, _ := w.content.ReadAt(w.buffer[:], int64(offset))
		clear(w.buffer[readSize:])
		w.offset, w.readCount = offset, w.readCount+1
	}
	return w.buffer[offset-w.offset:][:size]
}

// findGoFunctions looks the stepFunctions, the clockFunctions and those of TLS up in Go's function table, which
// stripping keeps. debug/gosym would load all of its tens of megabytes.
func findGoFunctions(file *elf.File, text *elf.Prog, content io.ReaderAt) map[string]function {
	index := slices.IndexFunc(file.Sections, func(section *elf.Section) bool { return strings.HasSuffix(section.Name, ".gopclntab") })
	if index < 0 {
		return nil
	}
	const go118Magic, go120Magic, maxNameSize, moduleTextOffset, maxFunctionCount = 0xfffffff0, 0xfffffff1, 48, 176, 1 << 21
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
	functions, entries, records, names := map[string]function{}, &window{content: content}, &window{content: content}, &window{content: content}
	for index := uint64(0); index < min(header.FunctionCount, maxFunctionCount) && records.readCount+names.readCount < maxWindowReadCount; index++ {
		// An entry has the offsets of a function and of its record, whose second word is the offset of its name.
		entry := entries.getBytes(start+header.Entries+8*index, 12)
		nameOffset := order.Uint32(records.getBytes(start+header.Entries+uint64(order.Uint32(entry[4:]))+4, 4))
		name, _, _ := bytes.Cut(names.getBytes(start+header.Names+uint64(nameOffset), maxNameSize), []byte{0})
		position, size := header.TextStart+uint64(order.Uint32(entry))-text.Vaddr, uint64(order.Uint32(entry[8:])-order.Uint32(entry))
		isNeeded := string(name) == tlsReadFunction || string(name) == tlsWriteFunction ||
			slices.Contains(stepFunctions, string(name)) || slices.Contains(clockFunctions, string(name))
		if _, isFound := functions[string(name)]; isNeeded && !isFound && position < text.Filesz { // a wrapper of the same name comes later
			functions[string(name)] = function{text.Off + position, size}
		}
	}
	return functions
}
