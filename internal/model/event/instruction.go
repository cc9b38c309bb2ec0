package event

import (
	"encoding/binary"
	"math"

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
	// These are never the argument. xgetbv depends on the processor's identity alone.
	InstructionXGETBV
	InstructionStep
	// InstructionKeySchedule is lea 16(%rdx), %rax in the expansion of an AES key, and stands for a CallAESKey.
	InstructionKeySchedule
)

// The privileged opcodes that replace the first opcode byte of a site, so that it faults.
const (
	RecordedOpcode = 0xf4 // hlt: the result is a CallInstruction
	IdentityOpcode = 0xfa // cli: the result comes from the processor's identity, without an event
)

// The privileged opcodes at which Go's crypto/tls returns from a read, and begins to write a record.
const (
	TLSReadOpcode  = 0x6c // insb
	TLSWriteOpcode = 0x6e // outsb
)

// PrecedesCiphertext reports whether a CallTLSWrite is that of a Go program, whose session identifiers are odd. It is
// recorded before the send, because another goroutine may read the reply before the write returns.
func PrecedesCiphertext(write *Event) bool { return write.Arguments[0]&1 != 0 }

// StepOpcode follows RecordedOpcode in the stub of a step, where it stands for a CallPreempt.
const StepOpcode = 0x90

// The legacy vsyscall page bypasses the shim. RecordedOpcode replaces the third byte of
// an address in it, which gives an address that faults.
const (
	VsyscallAddress        = 0xffffffffff600000
	PatchedVsyscallAddress = VsyscallAddress&^0xff0000 | RecordedOpcode<<16
	VsyscallSpacing        = 1024
)

// Vsyscalls are the functions of the vsyscall page, in order.
var Vsyscalls = [...]Call{unix.SYS_GETTIMEOFDAY, unix.SYS_TIME, unix.SYS_GETCPU}

// Site is a byte of a mapped file that the shim overwrites.
type Site struct {
	Offset uint32
	Value  uint8
	// IsIdentity restricts the patch to processes that see another processor than the real one.
	IsIdentity bool `c:"uint8_t"`
	// IsKeySchedule makes a shim with FeatureAESKeys write RecordedOpcode. Value is then the original
	// byte, so an older shim that gets its sites from this agent changes nothing.
	IsKeySchedule bool `c:"uint8_t"`
	_             uint8
}

// EscapeOpcode is the first opcode byte of the instructions that have sites.
const EscapeOpcode = 0x0f

// NewUnrecordedSite marks bytes that may be an instruction whose result is not recorded. Patching it changes nothing.
func NewUnrecordedSite(offset uint32) Site {
	return Site{Offset: offset, Value: EscapeOpcode, IsIdentity: true}
}

// IsUnrecorded reports whether s is from NewUnrecordedSite.
func (s Site) IsUnrecorded() bool { return s == NewUnrecordedSite(s.Offset) }

const (
	// SiteSize is the encoded size of a Site.
	SiteSize = 8
	// MaxSiteOffset bounds Site.Offset.
	MaxSiteOffset = math.MaxUint32
)

// ListSites returns the RoleSites of an mmap.
func ListSites(e *Event) []Site {
	content := e.Buffers.Find(RoleSites)
	sites := make([]Site, len(content)/SiteSize)
	_, _ = binary.Decode(content, binary.LittleEndian, sites) // content is long enough
	return sites
}

// PreemptionPosition is the RoleStruct of a CallPreempt that is not at a step. Release 0.1.0 did not record it.
type PreemptionPosition struct {
	Address            uint64
	Registers          [16]uint64 // by the number that encodes each in an instruction
	ShimStart, ShimEnd uint64
	Code               [24]uint8 // at Address
}

// ChangedWord is a 32-bit word that a thread changed shortly before its preemption, with the value that it had then.
type ChangedWord struct{ Address, Value uint64 }

// MaxChangedWordCount bounds the words of one preemption, whose comparisons must fit one page of code.
const MaxChangedWordCount = 128

// MaxStackTopSize bounds RoleStackTop.
const MaxStackTopSize = 3072

// ParseChangedWords decodes RoleChangedWords.
func ParseChangedWords(content []byte) []ChangedWord {
	words := make([]ChangedWord, min(len(content)/binary.Size(ChangedWord{}), MaxChangedWordCount))
	_, _ = binary.Decode(content, binary.LittleEndian, words) // content is long enough
	return words
}
