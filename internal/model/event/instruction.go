package event

import (
	"encoding/binary"
	"iter"

	"golang.org/x/sys/unix"
)

// Instruction is the first argument of CallInstruction. The values are stored in recordings.
type Instruction uint8

// The instructions that the shim records or answers.
const (
	InstructionRDTSC Instruction = iota + 1
	InstructionRDTSCP
	InstructionRDRAND
	InstructionRDSEED
	InstructionRDPID
	InstructionCPUID
	InstructionXGETBV // never recorded, since it depends on the processor's identity alone
)

// The privileged opcodes that replace the first opcode byte of a site, so that it faults.
const (
	RecordedOpcode = 0xf4 // hlt: the result is a CallInstruction
	IdentityOpcode = 0xfa // cli: the result comes from the processor's identity, without an event
)

// The legacy vsyscall page bypasses the shim. RecordedOpcode replaces the third byte of
// an address in it, which gives an address that faults.
const (
	VsyscallAddress        = 0xffffffffff600000
	PatchedVsyscallAddress = VsyscallAddress&^0xff0000 | RecordedOpcode<<16
	VsyscallSpacing        = 1024
)

// Vsyscalls are the functions of the vsyscall page, in order.
var Vsyscalls = [...]Call{unix.SYS_GETTIMEOFDAY, unix.SYS_TIME, unix.SYS_GETCPU}

// Site is a byte of a mapped file that the shim patches: twice its offset, plus 1 for an identity site. Those
// get IdentityOpcode, and only while another processor is emulated. The others always get RecordedOpcode.
type Site uint32

// MaxSiteOffset bounds the offset of a Site.
const MaxSiteOffset = 1<<31 - 1

// NewSite returns the site at an offset of at most MaxSiteOffset.
func NewSite(offset uint64, isIdentity bool) Site {
	if isIdentity {
		return Site(offset<<1 | 1)
	}
	return Site(offset << 1)
}

// GetOffset returns the offset of the site in its file.
func (s Site) GetOffset() uint64 { return uint64(s >> 1) }

// IsIdentity reports whether the processor's identity determines the result of the instruction.
func (s Site) IsIdentity() bool { return s&1 != 0 }

// ListSites iterates over the RoleSites of an mmap.
func ListSites(e *Event) iter.Seq[Site] {
	return func(yield func(Site) bool) {
		for rest := e.Buffers.Find(RoleSites); len(rest) >= 4 && yield(Site(binary.LittleEndian.Uint32(rest))); {
			rest = rest[4:]
		}
	}
}
