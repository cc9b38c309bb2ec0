package sites

import (
	"bytes"
	"testing"
)

func TestBreakpointMovesOnlyWhatItCan(t *testing.T) {
	t.Parallel()
	for code, isMovable := range map[string]bool{
		"\x48\xff\xc0\x75\xf0":         true,  // inc; jne
		"\xe8\x01\x02\x03\x00":         true,  // call
		"\x48\x8b\x05\x01\x02\x03\x00": true,  // mov N(%rip)
		"\x48\x8b\x05\x00\x00\x00\x90": false, // the same, out of the stub's reach
		"\xff\xd0\x90\x90\x90":         true,  // call *%rax
		"\xe2\xf0\x90\x90\x90":         false, // loop
		"\xf3\xa4\x90\x90\x90":         false, // rep movsb
		"\x0f\x05\x90\x90\x90":         false, // syscall
		"\x90\x90":                     false,
	} {
		breakpoint := Breakpoint{Address: 1 << 32, Code: []byte(code), FaultingOpcode: FaultingOpcodes[0]}
		if _, err := breakpoint.BuildStub(); (err == nil) != isMovable {
			t.Errorf("the error for %x is %v, expected one: %v", code, err, !isMovable)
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
		breakpoint := Breakpoint{Address: 1 << 32, Code: code, FaultingOpcode: FaultingOpcodes[0], Registers: map[uint8]uint32{0: 1}}
		if stub, err := breakpoint.BuildStub(); err == nil && (len(stub) > pageSize || stub[0] != jumpOpcode) {
			t.Errorf("the stub of %x is %x", code, stub)
		}
	})
}
