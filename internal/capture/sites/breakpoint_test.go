package sites

import (
	"bytes"
	"strings"
	"testing"

	"reprise/internal/model/event"
)

var faultingJump = new(Breakpoint).ListJumps()[0]

func TestBreakpointMovesOnlyWhatItCan(t *testing.T) {
	t.Parallel()
	for code, isMovable := range map[string]bool{
		"\x48\xff\xc0\x75\xf0":         true,  // inc; jne
		"\xe8\x01\x02\x03\x00":         true,  // call
		"\x48\x8b\x05\x01\x02\x03\x00": true,  // mov N(%rip)
		"\x48\x8b\x05\x00\x00\x00\x90": false, // the same, out of the stub's reach
		"\xff\xd0\x90\x90\x90":         true,  // call *%rax
		"\xe2\xf0\x90\x90\x90":         false, // loop
		"\xf3\xa4\x90\x90\x90":         true,  // rep movsb
		"\x0f\x05\x90\x90\x90":         false, // syscall
		"\x90\x90":                     false,
	} {
		breakpoint := Breakpoint{Address: 1 << 32, Code: []byte(code), Jump: faultingJump}
		if _, err := breakpoint.BuildStub(); (err == nil) != isMovable {
			t.Errorf("the error for %x is %v, expected one: %v", code, err, !isMovable)
		}
	}
}

// A loop with its counter in memory has the same registers in each pass, and comparing them all makes its search time out.
func TestBreakpointComparesFirstWordBeforeMostRegisters(t *testing.T) {
	t.Parallel()
	const registerValue, wordAddress = 0x1234_5678, 0x7fab_cdef_0120
	breakpoint := Breakpoint{Address: 1 << 32, Code: []byte("\x90\x90\x90\x90\x90"), Jump: faultingJump,
		Registers: map[uint8]uint32{}, Words: []event.ChangedWord{{Address: wordAddress}}}
	for number := range uint8(16) {
		breakpoint.Registers[number] = registerValue
	}
	stub, err := breakpoint.BuildStub()
	before, after, _ := bytes.Cut(stub, order.AppendUint64(nil, wordAddress))
	operand := order.AppendUint32(nil, 1<<32-registerValue)
	if beforeCount, afterCount := bytes.Count(before, operand), bytes.Count(after, operand); err != nil || beforeCount != 1 || afterCount != 15 {
		t.Errorf("%d registers are compared before the word and %d after it, with the error %v; expected 1 and 15", beforeCount, afterCount, err)
	}
}

// A branch to the second instruction must find it unchanged.
func TestFirstJumpsChangeOnlyFirstInstruction(t *testing.T) {
	t.Parallel()
	const rest = "\x0f\xb6\x04\x17\x0f\xb6\x0c\x16"
	for _, first := range []string{"\x50", "\x31\xc0", "\x48\xf7\xda", "\x45\x8b\x52\x18"} {
		breakpoint, intactCount := Breakpoint{Address: 1 << 32, Code: []byte(first + rest)}, 0
		for _, breakpoint.Jump = range breakpoint.ListJumps() {
			if breakpoint.MayTrap() {
				break
			}
			if intactCount++; !strings.HasPrefix(rest, string(breakpoint.Jump.Code[len(first):])) {
				t.Errorf("the jump %x changes the instruction after %x", breakpoint.Jump.Code, first)
			}
		}
		if intactCount < len(first) {
			t.Errorf("%x has %d jumps that cannot trap, expected at least %d", first, intactCount, len(first))
		}
	}
}

// Both read code from a recording.
func FuzzExamineCode(f *testing.F) {
	f.Add([]byte("\x48\x8b\x05\x01\x02\x03\x00\x0f\xc7\xf0\xc3"))
	f.Fuzz(func(t *testing.T, code []byte) {
		if HasUnrecordedInstruction(code) && !bytes.Contains(code, []byte{escapeOpcode}) {
			t.Errorf("%x has no such instruction", code)
		}
		breakpoint := Breakpoint{Address: 1 << 32, Code: code, Registers: map[uint8]uint32{0: 1}}
		for _, breakpoint.Jump = range breakpoint.ListJumps() {
			if stub, err := breakpoint.BuildStub(); err == nil && (len(stub) > pageSize || stub[0] != jumpOpcode) {
				t.Errorf("the stub of %x is %x", code, stub)
			}
		}
	})
}
