package shm

import "golang.org/x/sys/unix"

// SignalStack is the kernel's stack_t.
type SignalStack struct {
	Address, Flags, Size uint64
}

// SignalFrame is the kernel's struct rt_sigframe, after the address of the restorer. The kernel ignores the fields from
// State to Reserved.
type SignalFrame struct {
	Flags, Link uint64
	Stack       SignalStack `c:"stack_t"`
	// Registers starts with the general ones, of which the stack pointer is the last, the instruction pointer and the
	// flags.
	Registers     [23]uint64
	FloatingPoint uint64 `c:"struct _libc_fpstate *"`

	State, Call, ResumeAddress, Size, AlternateTop uint64
	Results                                        [4]uint32 // of an event.CallInstruction
	Reserved, Mask                                 uint64
	Info                                           unix.Siginfo `c:"siginfo_t"`
}

// HandlerSetup is an event.RoleHandlerSetup: what the frame of a handler depends on, besides its signal. Earlier
// recordings have zeros.
type HandlerSetup struct {
	AlternateStack SignalStack `c:"stack_t"`
	// ExtendedSize is that of the vector registers, if the frame is at the top of that stack.
	ExtendedSize uint64
}
