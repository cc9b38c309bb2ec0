package sites

import (
	"bytes"
	"debug/elf"
	"io"
	"slices"

	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

const (
	pageSize = 4096
	stubSize = 32
)

// stubWriter makes functions of a program start with other code, which it puts in unused bytes of the program's pages.
type stubWriter struct {
	file    *elf.File
	text    *elf.Prog
	content io.ReaderAt
	offset  uint64 // of the next stub
	sites   []event.Site
}

// newStubWriter returns nil if file has no code.
func newStubWriter(file *elf.File, content io.ReaderAt) *stubWriter {
	index := slices.IndexFunc(file.Progs, func(segment *elf.Prog) bool {
		return segment.Type == elf.PT_LOAD && segment.Flags&elf.PF_X != 0
	})
	if index < 0 {
		return nil
	}
	text := file.Progs[index]
	// Go's own linker leaves most of the first page unused, and any linker the rest of the last.
	writer := &stubWriter{file: file, text: text, content: content, offset: pageSize / 2}
	if !writer.hasRoom(stubSize) {
		writer.offset = text.Off + text.Filesz
	}
	return writer
}

// hasRoom reports whether a next stub of size bytes is in the pages of the text, and in no section. The padding
// between functions will not do, since Go's signal handler aborts at an address that its tables omit.
func (w *stubWriter) hasRoom(size int) bool {
	end := w.offset + uint64(size)
	isMapped := w.offset >= w.text.Off && end <= min((w.text.Off+w.text.Filesz+pageSize-1)/pageSize*pageSize, event.MaxSiteOffset)
	return isMapped && bytes.Equal(readBytes(w.content, w.offset, size), make([]byte, size)) &&
		!slices.ContainsFunc(w.file.Sections, func(section *elf.Section) bool {
			return section.Type != elf.SHT_NOBITS && section.Offset < end && w.offset < section.Offset+section.FileSize
		})
}

// addStub makes target run code[start:] first, which may change the flags. It fails without room, or if the prologue is not one that Go writes.
func (w *stubWriter) addStub(target function, code []byte, start uint64) (isAdded bool) {
	const compareStack, compareFrame = "\x49\x3b\x66\x10", "\x4d\x3b\x66\x10"
	if target.size == 0 || !w.hasRoom(stubSize) {
		return false
	}
	prologue, stub := readBytes(w.content, target.offset, 12), slices.Clone(code)
	var movedSize uint64
	switch text := string(prologue); {
	case text[:4] == "\x4c\x8d\x64\x24" && text[5:9] == compareFrame: // lea -N(%rsp), %r12
		movedSize, stub = 5, append(stub, prologue[:5]...)
	case text[:4] == "\x4c\x8d\xa4\x24" && text[8:12] == compareFrame:
		movedSize, stub = 8, append(stub, prologue[:8]...)
	case text[:6] == "\x48\x89\xc7\x48\x89\xde": // mov %rax, %rdi; mov %rbx, %rsi
		movedSize, stub = 6, append(stub, prologue[:6]...)
	case text[:6] == compareStack+"\x0f\x86": // cmp 16(%r14), %rsp; jbe
		movedSize = 10
		stub = appendTarget(append(stub, prologue[:6]...), w.offset, target.offset+movedSize+uint64(int32(order.Uint32(prologue[6:]))))
	case text[:5] == compareStack+"\x76":
		movedSize = 6
		stub = appendTarget(append(stub, compareStack+"\x0f\x86"...), w.offset, target.offset+movedSize+uint64(int8(prologue[5])))
	default:
		return false
	}
	w.addPatch(w.offset, appendTarget(append(stub, jumpOpcode), w.offset, target.offset+movedSize)...)
	w.addPatch(target.offset, appendTarget([]byte{jumpOpcode}, target.offset, w.offset+start)...)
	w.offset += stubSize
	return true
}

// measureJumpSpan returns the size of the instructions that a jump at the start of code would overwrite. It returns 0
// if one of them is a call, or if control leaves them before the last.
func measureJumpSpan(code []byte) (spanSize int) {
	for spanSize < JumpSize {
		size, prefixSize := measureInstruction(code[spanSize:])
		if size == 0 {
			return 0
		}
		successor, _, _ := decodeSuccessors(code[spanSize+prefixSize : spanSize+size])
		if spanSize += size; successor == nextIfReturning || successor != nextInstruction && spanSize < JumpSize {
			return 0
		}
	}
	return spanSize
}

// addStep makes the instructions moved, which are at offset and have the size of measureJumpSpan, run counter first.
// That starts as buildStepCounter does. It does nothing without room, or if those bytes are patched already.
func (w *stubWriter) addStep(offset uint64, moved, counter []byte) (isAdded bool) {
	stub := slices.Clone(counter)
	for position := 0; position < len(moved); {
		size, prefixSize := measureInstruction(moved[position:])
		var err error
		stub, err = appendMoved(stub, w.offset, moved[position:][:size], prefixSize, offset+uint64(position+size))
		if err != nil {
			return false
		}
		position += size
	}
	stub = appendTarget(append(stub, jumpOpcode), w.offset, offset+uint64(len(moved)))
	isOverlapping := func(site event.Site) bool { return uint64(site.Offset)-offset < uint64(len(moved)) }
	if !w.hasRoom(len(stub)) || slices.ContainsFunc(w.sites, isOverlapping) {
		return false
	}
	w.addPatch(w.offset, stub...)
	w.addPatch(offset, appendTarget([]byte{jumpOpcode}, offset, w.offset+stepEntryOffset)...)
	w.offset += uint64(len(stub))
	return true
}

// stepEntryOffset is where the code of buildStepCounter starts. Its trap is first, so that the step begins again when the thread continues.
const stepEntryOffset = 2

func buildStepCounter() []byte {
	code := order.AppendUint32([]byte{event.RecordedOpcode, event.StepOpcode, 0x65, 0x48, 0xff, 0x04, 0x25}, uint32(shm.StepCountOffset)) // incq %gs:StepCount
	return append(code, 0x78, byte(-len(code)-2))                                                                                         // js trap
}

// appendTarget completes the jump at the end of code, which starts at codeOffset.
func appendTarget(code []byte, codeOffset, target uint64) []byte {
	return order.AppendUint32(code, uint32(target-codeOffset-uint64(len(code))-4))
}

func (w *stubWriter) addPatch(offset uint64, code ...byte) {
	for index, value := range code {
		w.sites = append(w.sites, event.Site{Offset: uint32(offset) + uint32(index), Value: value})
	}
}
