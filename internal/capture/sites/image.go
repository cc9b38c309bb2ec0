package sites

import (
	"debug/elf"
	"io"
	"slices"
)

// maxImageSize bounds the content of the segments that loadImage reads.
const maxImageSize = 64 << 20

// image has the segments of a program or library, as they are in memory if it is loaded at its linked address.
type image struct {
	text     segment
	segments []segment // all others
	words    []uint64  // the aligned ones of all segments
}

type segment struct {
	*elf.Prog
	content []byte
}

// loadImage returns nil if file has no code, or more than maxImageSize bytes.
func loadImage(file *elf.File, content io.ReaderAt) *image {
	loaded, remainingSize := &image{}, uint64(maxImageSize)
	for _, header := range file.Progs {
		if header.Type != elf.PT_LOAD {
			continue
		}
		if header.Filesz > remainingSize {
			return nil
		}
		remainingSize -= header.Filesz
		added := segment{header, readBytes(content, header.Off, int(header.Filesz))}
		if header.Flags&elf.PF_X != 0 && loaded.text.Prog == nil {
			loaded.text = added
		} else {
			loaded.segments = append(loaded.segments, added)
		}
	}
	if loaded.text.Prog == nil {
		return nil
	}
	if section := file.Section(".rela.dyn"); section != nil {
		table := loaded.getBytes(section.Addr)
		loaded.applyRelocations(table[:min(section.FileSize, uint64(len(table)))])
	}
	loaded.words = loaded.listWords()
	return loaded
}

func (i *image) applyRelocations(table []byte) {
	const relocationSize, typeOffset, addendOffset = 24, 8, 16
	for ; len(table) >= relocationSize; table = table[relocationSize:] {
		address := order.Uint64(table)
		if elf.R_X86_64(order.Uint32(table[typeOffset:])) == elf.R_X86_64_RELATIVE && !i.isCodeAddress(address) {
			copy(i.getBytes(address), table[addendOffset:relocationSize])
		}
	}
}

// getBytes returns the rest of the segment from address on, or nil.
func (i *image) getBytes(address uint64) []byte {
	if i.isCodeAddress(address) {
		return i.text.content[address-i.text.Vaddr:]
	}
	for _, other := range i.segments {
		if offset := address - other.Vaddr; offset < other.Filesz {
			return other.content[offset:]
		}
	}
	return nil
}

// readWord returns 0 outside the segments.
func (i *image) readWord(address uint64) uint64 {
	var word [8]byte
	copy(word[:], i.getBytes(address))
	return order.Uint64(word[:])
}

func (i *image) isCodeAddress(address uint64) bool { return address-i.text.Vaddr < i.text.Filesz }

func (i *image) listWords() (words []uint64) {
	for _, source := range append(slices.Clone(i.segments), i.text) {
		for offset := int(-source.Vaddr % 8); offset+8 <= len(source.content); offset += 8 {
			words = append(words, order.Uint64(source.content[offset:]))
		}
	}
	return words
}

// markDistantTargets returns, for each byte of the text, whether a pointer, a branch with a distance of
// 32 bits or an entry of a relative jump table may lead there.
func (i *image) markDistantTargets() (isTarget []bool) {
	const loadAddressOpcode, operandMask, relativeOperand, maxTableSize = 0x8d, 0xc7, 0x05, 1024
	code, isTarget := i.text.content, make([]bool, len(i.text.content))
	markTarget := func(address uint64) (isCode bool) {
		if isCode = i.isCodeAddress(address); isCode {
			isTarget[address-i.text.Vaddr] = true
		}
		return isCode
	}
	for _, word := range i.words {
		markTarget(word)
	}
	for index := 1; index+JumpSize <= len(code); index++ {
		value, previous := code[index], code[index-1]
		isLoad := previous == loadAddressOpcode && value&operandMask == relativeOperand
		if !isLoad && value != jumpOpcode && (previous != escapeOpcode || !isLongConditionalJump(value)) {
			continue
		}
		target := i.text.Vaddr + uint64(index+JumpSize) + uint64(int32(order.Uint32(code[index+1:])))
		if markTarget(target); !isLoad {
			continue
		}
		table := i.getBytes(target)
		for table = table[:min(len(table), maxTableSize)]; len(table) >= 4; table = table[4:] {
			if !markTarget(target + uint64(int32(order.Uint32(table)))) {
				break
			}
		}
	}
	return isTarget
}

// hasShortBranchInto reports whether a branch near the instruction at offset of code leads into the size bytes from
// there, other than to the first. It also reports true if the bytes before offset do not decode up to it.
func hasShortBranchInto(code []byte, offset, size int) bool {
	const branchRadius = 128 + maxInstructionSize
	isAligned := false
	// Decoding that starts inside an instruction finds the boundaries long before branchRadius.
	for position := max(offset-2*precedingSize, 0); position < min(offset+size+branchRadius, len(code)); {
		instructionSize, prefixSize := measureInstruction(code[position:])
		if instructionSize == 0 {
			position++
			continue
		}
		isAligned = isAligned || position == offset
		_, distance, isBranch := decodeSuccessors(code[position+prefixSize : position+instructionSize])
		if position += instructionSize; isBranch && position+distance > offset && position+distance < offset+size {
			return true
		}
	}
	return !isAligned
}
