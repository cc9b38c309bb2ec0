package sites

import (
	"debug/elf"
	"encoding/binary"
	"io"
	"slices"
	"strings"

	"reprise/internal/model/event"
)

// maxTableSize bounds the distance from the start of data among code to a site in it.
const maxTableSize = 4096

type addressRange struct{ start, size uint64 }

func (r addressRange) contains(address uint64) bool { return address-r.start < r.size }

// candidate is a site outside every known function, with the closest address before it that code refers to.
type candidate struct {
	offset               uint32
	address, lowestStart uint64
	target               uint64
	isData               bool
}

// separateData adds the sites of functions that lie beside data, and removes those in data that happens to be
// valid code, such as a short table or a template for generated code. A site is kept if it lies in a function of the unwind tables or the symbols. Otherwise the
// closest reference decides: a call or jump says that it is code, and a load says that it is data.
func (s *scanner) separateData(file *elf.File, content io.ReaderAt) error {
	if len(s.sites)+len(s.undecodable) == 0 || file.Section(".noptrdata") != nil { // Go keeps no data among its code
		return nil
	}
	functions := listUnwoundFunctions(file, content)
	candidates := s.listCandidates(file, functions)
	for _, site := range s.undecodable {
		if isInFunction(content, site, findAddress(file, site), functions) {
			s.sites = append(s.sites, site)
		}
	}
	for _, section := range listSections(file) {
		if len(candidates) == 0 || !isCode(section) {
			continue
		}
		err := s.visitBlocks(content, section, func(b block) {
			findReferences(file, b, b.offset-section.Offset+section.Addr, functions, candidates)
		})
		if err != nil {
			return err
		}
	}
	s.sites = slices.DeleteFunc(s.sites, func(site event.Site) bool {
		return slices.ContainsFunc(candidates, func(c candidate) bool { return c.isData && c.offset == site.Offset })
	})
	return nil
}

// listUnwoundFunctions returns the ranges of .eh_frame, whose addresses on x86-64 are relative and of 4 bytes.
func listUnwoundFunctions(file *elf.File, content io.ReaderAt) (functions []addressRange) {
	const maxSectionSize, startOffset, headerSize = 64 << 20, 8, 16
	section := file.Section(".eh_frame")
	if section == nil {
		return nil
	}
	table := readBytes(content, section.Offset, int(min(section.FileSize, maxSectionSize)))
	for position := 0; position+headerSize <= len(table); position += 4 + int(binary.LittleEndian.Uint32(table[position:])) {
		entry := table[position:]
		if isFunction := binary.LittleEndian.Uint32(entry) != 0 && binary.LittleEndian.Uint32(entry[4:]) != 0; isFunction {
			start := section.Addr + uint64(position+startOffset) + uint64(int32(binary.LittleEndian.Uint32(entry[startOffset:])))
			functions = append(functions, addressRange{start, uint64(binary.LittleEndian.Uint32(entry[startOffset+4:]))})
		}
	}
	return functions
}

// findAddress returns the address of site, or 0 if no segment has it.
func findAddress(file *elf.File, site event.Site) uint64 {
	for _, segment := range file.Progs {
		if segment.Type == elf.PT_LOAD && (addressRange{segment.Off, segment.Filesz}).contains(uint64(site.Offset)) {
			return uint64(site.Offset) - segment.Off + segment.Vaddr
		}
	}
	return 0
}

// isInFunction reports whether site, at address, is an opcode of a function that decodes from its start to its end.
func isInFunction(content io.ReaderAt, site event.Site, address uint64, functions []addressRange) (isOpcode bool) {
	index := slices.IndexFunc(functions, func(function addressRange) bool { return function.contains(address) })
	if index < 0 || functions[index].size > windowSize {
		return false
	}
	distance := int(address - functions[index].start)
	code := readBytes(content, uint64(site.Offset)-uint64(distance), int(functions[index].size))
	for position := 0; position < len(code); {
		size, prefixSize := measureInstruction(code[position:])
		if size == 0 {
			return false
		}
		isOpcode = isOpcode || position+prefixSize == distance && areKnownPrefixes(code[position:distance])
		position += size
	}
	return isOpcode
}

func (s *scanner) listCandidates(file *elf.File, functions []addressRange) (candidates []candidate) {
	for _, site := range s.sites {
		address := findAddress(file, site)
		added := candidate{offset: site.Offset, address: address, lowestStart: address - min(address, maxTableSize)}
		for _, function := range functions {
			if function.start <= address {
				added.lowestStart = max(added.lowestStart, function.start+function.size)
			}
		}
		if added.lowestStart <= address {
			candidates = append(candidates, added)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	symbols, _ := file.Symbols() // either table may be missing
	exported, _ := file.DynamicSymbols()
	for _, symbol := range slices.Concat(symbols, exported) {
		if kind := elf.ST_TYPE(symbol.Info); kind == elf.STT_FUNC || kind == elf.STT_OBJECT {
			addReference(candidates, symbol.Value, func() (bool, bool) { return kind == elf.STT_OBJECT, true })
		}
	}
	return candidates
}

// addReference notes a reference to target, which classify examines only if it is the closest to a candidate.
func addReference(candidates []candidate, target uint64, classify func() (isData, isKnown bool)) {
	for index := range candidates {
		if c := &candidates[index]; c.lowestStart <= target && target <= c.address && target > c.target {
			if isData, isKnown := classify(); isKnown {
				c.target, c.isData = target, isData
			}
		}
	}
}

// findReferences adds the calls, jumps and relative operands of b, whose content begins at address.
func findReferences(file *elf.File, b block, address uint64, functions []addressRange, candidates []candidate) {
	const callOpcode, jumpOpcode, loadAddressOpcode, operandMask, relativeOperand = 0xe8, 0xe9, 0x8d, 0xc7, 0x05
	for index := max(b.start, 2); index < min(b.end, len(b.content)-4); index++ {
		isBranch := b.content[index] == callOpcode || b.content[index] == jumpOpcode
		if !isBranch && b.content[index]&operandMask != relativeOperand {
			continue
		}
		source := address + uint64(index)
		target := source + 5 + uint64(int32(binary.LittleEndian.Uint32(b.content[index+1:])))
		addReference(candidates, target, func() (isData, isKnown bool) {
			switch {
			case isBranch:
				return false, isInstruction(b.content, index)
			case b.content[index-1] == loadAddressOpcode:
				// A function at the address would have a symbol, and an unwind entry if the one that takes
				// the address has. The entry point, which takes that of main, comes from the C library.
				isDescribed := file.Section(".symtab") != nil || slices.ContainsFunc(functions, func(f addressRange) bool { return f.contains(source) && !f.contains(file.Entry) })
				return isDescribed, isInstruction(b.content, index-1)
			default:
				return true, isModRM(b.content, index)
			}
		})
	}
}

// isModRM reports whether code[index] is the ModRM byte of an instruction, and not part of an immediate.
func isModRM(code []byte, index int) bool {
	const forms = "mBZtT"
	if code[index-2] == escapeOpcode && isInstruction(code, index-2) {
		return strings.IndexByte(forms, twoByteMap[code[index-1]]) >= 0
	}
	return strings.IndexByte(forms, oneByteMap[code[index-1]]) >= 0 && isInstruction(code, index-1)
}
