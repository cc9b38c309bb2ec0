package sites

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"io"
	"slices"

	"reprise/internal/model/event"
)

// traceRadius is how far before and after a candidate, or its function, the control flow is followed.
const traceRadius = 4096

type addressRange struct{ start, size uint64 }

func (r addressRange) contains(address uint64) bool { return address-r.start < r.size }

func (r addressRange) getEnd() uint64 { return r.start + r.size }

// candidate has the bytes of a site, which may be data.
type candidate struct {
	site        event.Site
	isDecodable bool // the bytes around it are valid code
	isOptional  bool // replay does not depend on the site
}

// selectSites turns the candidates of a section into sites. Bytes that decode may still be a table or a template for
// generated code, so a candidate is patched only if control flow leads to it from a function. One that may
// be code without such a proof is listed as unrecorded, which makes it a gap if the replay differs.
func (s *scanner) selectSites(file *elf.File, content io.ReaderAt, section *elf.Section) error {
	candidates := s.candidates
	s.candidates = nil
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.site.Offset, b.site.Offset) })
	if file.Section(".noptrdata") != nil && file.Section(".eh_frame") == nil { // Go's own linker puts neither data nor zeros among the code
		for _, c := range candidates {
			if c.isDecodable {
				s.sites = append(s.sites, c.site)
			}
		}
		return nil
	}
	if len(candidates) == 0 {
		return nil
	}
	getAddress := func(c candidate) uint64 { return uint64(c.site.Offset) - section.Offset + section.Addr }
	flow := &controlFlow{content: content, section: section, functions: listUnwoundFunctions(file, content), references: map[uint64][]reference{}}
	for _, c := range candidates {
		flow.addWindow(getAddress(c))
	}
	flow.addSymbols(file)
	if err := s.visitBlocks(content, section, flow.addReferences); err != nil {
		return err
	}
	flow.traceWindows()
	for _, c := range candidates {
		switch flow.classifyOpcode(getAddress(c), c.isDecodable) {
		case provenCode:
			s.sites = append(s.sites, c.site)
		case possibleCode:
			if !c.isOptional {
				s.sites = append(s.sites, event.NewUnrecordedSite(c.site.Offset))
			}
		case notCode:
		}
	}
	return nil
}

// listUnwoundFunctions returns the ranges of .eh_frame in ascending order. Its addresses on x86-64 are relative and of 4 bytes.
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
	slices.SortFunc(functions, func(a, b addressRange) int { return cmp.Compare(a.start, b.start) })
	return functions
}

// listIndexedFunctions returns the start addresses in the search table of .eh_frame_hdr. It is a segment, so it
// remains in a file without section headers, and in one from which .eh_frame was removed.
func listIndexedFunctions(file *elf.File, content io.ReaderAt) (starts []uint64) {
	// The version, and the encodings that every linker uses: pcrel sdata4, udata4 for the count, and datarel sdata4 for the entries.
	const format, headerSize, entrySize, maxTableSize = "\x01\x1b\x03\x3b", 12, 8, 64 << 20
	index := slices.IndexFunc(file.Progs, func(segment *elf.Prog) bool { return segment.Type == elf.PT_GNU_EH_FRAME })
	if index < 0 {
		return nil
	}
	segment := file.Progs[index]
	table := readBytes(content, segment.Off, int(min(segment.Filesz, maxTableSize)))
	if !bytes.HasPrefix(table, []byte(format)) {
		return nil
	}
	for position := headerSize; position+entrySize <= len(table); position += entrySize {
		starts = append(starts, segment.Vaddr+uint64(int32(binary.LittleEndian.Uint32(table[position:]))))
	}
	return starts
}

// findRange returns the index of the last of the ascending ranges that starts at or before address, and whether it contains that.
func findRange(ranges []addressRange, address uint64) (index int, isFound bool) {
	index, isStart := slices.BinarySearchFunc(ranges, address, func(r addressRange, address uint64) int { return cmp.Compare(r.start, address) })
	if !isStart {
		index--
	}
	return index, index >= 0 && ranges[index].contains(address)
}
