// Package sites finds the instructions whose results no system call shows, such as rdtsc, rdrand
// and cpuid, and serves their offsets to the shim.
//
// The agent keeps one Table per host, which every shim maps. When a shim maps code that is not
// in it, the shim passes the file's descriptor to the Server and waits for the new entry. It then
// overwrites one byte of each site so that the instruction faults (client/instruction.c), and lists
// the sites in the event of the mapping, from which replay patches the same ones. Go programs
// have further sites, at which their threads can be preempted and their TLS plaintext is recorded (golang.go).
// Other TLS libraries have a site at which their AES keys are recorded (aes.go).
//
// Patching data would corrupt a script, and libraries such as OpenSSL keep tables among their code. So
// bytes are patched only if control flow leads to them from a function; see data.go and flow.go.
package sites

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"reprise/internal/model/event"
)

const (
	// The code that must be valid before and after a site. Random bytes pass for 256 bytes of
	// code less than once in 10^7 attempts.
	precedingSize, followingSize = 256, 128
	blockSize                    = 1 << 20
	maxScannedSize               = 1 << 30
)

// selfTestMessage is in the FIPS builds of BoringSSL and AWS-LC, which abort if their code in memory has changed.
const selfTestMessage = "FIPS integrity test"

// scanner finds the sites of one file.
type scanner struct {
	isLoader, isLibc, isRecentLibc bool
	needsKeySites                  bool
	scannedSize                    uint64
	buffer                         []byte
	sites                          []event.Site
	candidates                     []candidate // of the current section
}

// Scan returns the sites of a program or library in ascending order, or an error if it must not be patched.
func Scan(content io.ReaderAt) (_ []event.Site, err error) {
	defer func() { // debug/elf may panic on a malformed file, which any user can send
		if reason := recover(); reason != nil {
			err = fmt.Errorf("invalid ELF file: %v", reason)
		}
	}()
	file, err := elf.NewFile(content)
	if err != nil {
		return nil, err
	}
	if file.Machine != elf.EM_X86_64 {
		return nil, errors.New("the file has no x86-64 code")
	}
	names, _ := file.DynString(elf.DT_SONAME) // a static program has no dynamic section
	s := &scanner{isLoader: slices.Contains(names, "ld-linux-x86-64.so.2"), isLibc: slices.Contains(names, "libc.so.6"),
		needsKeySites: needsKeySites(names), buffer: make([]byte, precedingSize+blockSize+followingSize+maxInstructionSize)}
	if s.isLibc {
		versions, _ := file.DynamicVersions() // without them it counts as old
		s.isRecentLibc = slices.ContainsFunc(versions, func(version elf.DynamicVersion) bool { return version.Name == "GLIBC_2.30" })
	}
	for _, section := range listSections(file) {
		if isCode(section) {
			if err = s.visitBlocks(content, section, s.findInstructions); err == nil {
				err = s.selectSites(file, content, section)
			}
		} else if section.Name == ".noptrdata" {
			err = s.visitBlocks(content, section, s.findVsyscallPointers)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(s.sites) > maxSiteCount {
		return nil, fmt.Errorf("the file has over %d sites", maxSiteCount)
	}
	s.scannedSize = 0
	for _, section := range listSections(file) {
		if len(s.sites) == 0 || section.Name != ".rodata" && !isCode(section) { // a static build has its constants in its code
			continue
		}
		hasSelfTest := false
		err = s.visitBlocks(content, section, func(b block) { hasSelfTest = hasSelfTest || bytes.Contains(b.content, []byte(selfTestMessage)) })
		if err != nil {
			return nil, err
		}
		if hasSelfTest {
			return nil, errors.New("the file verifies its own code")
		}
	}
	s.sites = slices.Concat(s.sites, findGoSites(file, content), findSteps(file, content))
	slices.SortFunc(s.sites, func(a, b event.Site) int { return cmp.Compare(a.Offset, b.Offset) })
	return s.sites, nil
}

// HasTLSSites reports whether the TLS keys or plaintext of a program or library are recorded only if its sites are patched.
func HasTLSSites(content io.ReaderAt) bool {
	sites, _ := Scan(content) // a file that must not be patched has none
	return slices.ContainsFunc(sites, func(site event.Site) bool {
		return site.IsKeySchedule || site.Value == event.TLSReadOpcode && readBytes(content, uint64(site.Offset), 1)[0] == returnOpcode
	})
}

func isCode(section *elf.Section) bool {
	return section.Type == elf.SHT_PROGBITS && section.Flags&elf.SHF_EXECINSTR != 0
}

// listSections returns the sections of file. If it has none, as after sstrip, each read-only segment stands for one with code and constants.
func listSections(file *elf.File) (sections []*elf.Section) {
	if len(file.Sections) > 0 {
		return file.Sections
	}
	for _, segment := range file.Progs {
		if segment.Type != elf.PT_LOAD || segment.Flags&elf.PF_W != 0 {
			continue
		}
		header := elf.SectionHeader{Name: ".rodata", Type: elf.SHT_PROGBITS, Addr: segment.Vaddr, Offset: segment.Off, FileSize: segment.Filesz}
		if segment.Flags&elf.PF_X != 0 {
			header.Flags = elf.SHF_EXECINSTR
		}
		sections = append(sections, &elf.Section{SectionHeader: header})
	}
	return sections
}

// block is the part content[start:end] of a section, with the bytes around it.
type block struct {
	content    []byte
	start, end int
	offset     uint64 // of content in the file
}

func (s *scanner) visitBlocks(content io.ReaderAt, section *elf.Section, visit func(block)) error {
	if section.Offset > event.MaxSiteOffset || section.FileSize > event.MaxSiteOffset-section.Offset {
		return fmt.Errorf("section %q ends after offset %d", section.Name, event.MaxSiteOffset)
	}
	if s.scannedSize += section.FileSize; s.scannedSize > maxScannedSize {
		return fmt.Errorf("the sections have over %d bytes", maxScannedSize)
	}
	for position, size := 0, int(section.FileSize); position < size; position += blockSize {
		if len(s.sites)+len(s.candidates) > maxSiteCount {
			return fmt.Errorf("the file has over %d sites", maxSiteCount)
		}
		start := min(position, precedingSize)
		offset := section.Offset + uint64(position-start)
		buffer := s.buffer[:min(len(s.buffer), size-position+start)]
		if _, err := content.ReadAt(buffer, int64(offset)); err != nil {
			return fmt.Errorf("read section %q: %w", section.Name, err)
		}
		visit(block{content: buffer, start: start, end: min(start+blockSize, len(buffer)), offset: offset})
	}
	return nil
}

// findAll calls visit with each index in the block at which pattern starts.
func (b block) findAll(pattern string, visit func(index int)) {
	for index := b.start; ; index++ {
		distance := bytes.Index(b.content[index:], []byte(pattern))
		if index += distance; distance < 0 || index >= b.end {
			return
		}
		visit(index)
	}
}

func (b block) newSite(index int, isIdentity bool) event.Site {
	site := event.Site{Offset: uint32(b.offset) + uint32(index), Value: event.RecordedOpcode, IsIdentity: isIdentity}
	if isIdentity {
		site.Value = event.IdentityOpcode
	}
	return site
}

func (s *scanner) findInstructions(b block) {
	b.findAll("\x0f", func(index int) {
		if site, isSite := s.classifySite(b, index); isSite {
			if isFound, isDecodable := decodeAround(b.content, index); isFound || !isDecodable {
				s.candidates = append(s.candidates, candidate{site: site, isDecodable: isFound})
			}
		}
	})
	if s.needsKeySites {
		s.findKeySchedules(b)
	}
	// C libraries before glibc 2.23 load the address with a mov, and static ones call it at once.
	b.findAll("\x60\xff", func(index int) {
		const moveSize, addressOffset = 7, 3
		start := index - 2 - addressOffset
		if start < 0 || start+moveSize+2 > len(b.content) {
			return
		}
		code := b.content[start:]
		isMove := code[0] == 0x48 && code[1] == 0xc7 && code[2]&0xf8 == 0xc0
		isCalled := code[moveSize] == 0xff && code[moveSize+1] == 0xd0|code[2]&7
		if address := int32(binary.LittleEndian.Uint32(code[addressOffset:])); isMove && (isCalled || s.isLibc) && isVsyscall(uint64(address)) && isInstruction(b.content, start+1) {
			s.sites = append(s.sites, b.newSite(index, false))
		}
	})
}

// findVsyscallPointers finds the variables through which Go before 1.16 reads the clock when there is no vDSO.
func (s *scanner) findVsyscallPointers(b block) {
	b.findAll("\x60\xff\xff\xff\xff\xff", func(index int) {
		if start := index - 2; start >= 0 && (b.offset+uint64(start))%8 == 0 && isVsyscall(binary.LittleEndian.Uint64(b.content[start:])) {
			s.sites = append(s.sites, b.newSite(index, false))
		}
	})
}

func isVsyscall(address uint64) bool {
	offset := address - event.VsyscallAddress
	return offset%event.VsyscallSpacing == 0 && offset/event.VsyscallSpacing < uint64(len(event.Vsyscalls))
}

const cpuidOpcode, randomOpcode = 0xa2, 0xc7

// classifySite examines the bytes after the escape opcode at index.
//
// Every process runs glibc's start-up code, so that gets no recorded site that it can do without: its cpuid
// ignores the core that it runs on, and its rdtsc only serves LD_DEBUG=statistics and, since glibc 2.30, the spins of a mutex.
func (s *scanner) classifySite(b block, index int) (site event.Site, isSite bool) {
	switch code := b.content[index+1:]; {
	case len(code) < 2:
		return site, false
	case code[0] == cpuidOpcode:
		return b.newSite(index, s.isLoader || s.isLibc), true
	case code[0] == 0x01 && code[1] == 0xd0: // xgetbv
		return b.newSite(index, true), true
	case code[0] == 0x31, code[0] == 0x01 && code[1] == 0xf9: // rdtsc and rdtscp
		return b.newSite(index, false), !s.isLoader && !s.isRecentLibc
	case code[0] == randomOpcode && code[1] >= 0xf0: // rdrand, rdseed and rdpid
		return b.newSite(index, false), true
	case code[0] == 0x03 && code[1] >= 0xc0, code[0] == 0x01 && code[1] == 0xfd: // lsl, which reads the processor's number, and rdpru
		return event.NewUnrecordedSite(uint32(b.offset) + uint32(index)), true
	}
	return site, false
}

// HasUnrecordedInstruction reports whether generated code may have an instruction whose result differs between executions.
// cpuid does not count: every compiler has it, and it differs only in the number of the core.
func HasUnrecordedInstruction(code []byte) (isFound bool) {
	b := block{content: code, end: len(code)}
	b.findAll("\x0f", func(index int) {
		site, isSite := new(scanner).classifySite(b, index)
		isFound = isFound || isSite && site.Value != event.IdentityOpcode && code[index+1] != cpuidOpcode && reachesReturn(code[index:])
	})
	return isFound
}

// isInstruction reports whether code[index] is the first opcode byte of an instruction, which has only prefixes that the shim knows.
//
// It needs no symbols or unwind tables, which static programs often lack. If the surroundings are code, an instruction starts
// within any maxInstructionSize bytes. So it decodes from each such start, and all sequences that stay valid must agree.
func isInstruction(code []byte, index int) bool {
	isFound, _ := decodeAround(code, index)
	return isFound
}

// decodeAround is isInstruction, and also reports whether any sequence was valid.
func decodeAround(code []byte, index int) (isFound, isDecodable bool) {
	first, startCount := index-precedingSize, maxInstructionSize
	if first < 0 { // the section starts with an instruction
		first, startCount = 0, 1
	}
	for start := first; start < first+startCount; start++ {
		isValid, hasOpcode := decodeSequence(code, start, index)
		if isValid && !hasOpcode {
			return false, true
		}
		isFound = isFound || isValid
	}
	return isFound, isFound
}

// decodeSequence decodes from start to followingSize bytes after index, and reports whether an opcode starts at index.
func decodeSequence(code []byte, start, index int) (isValid, hasOpcode bool) {
	for position := start; position < min(index+followingSize, len(code)); {
		size, prefixSize := measureInstruction(code[position:])
		if size == 0 {
			return false, false
		}
		if position+prefixSize == index {
			hasOpcode = areKnownPrefixes(code[position:index])
		}
		position += size
	}
	return true, hasOpcode
}

func areKnownPrefixes(prefixes []byte) bool {
	return !slices.ContainsFunc(prefixes, func(prefix byte) bool {
		return prefix != operandSizePrefix && prefix != repeatPrefix && oneByteMap[prefix] != 'r'
	})
}
