// Package shm is the shared memory through which a replay worker drives the
// replay shim.
//
// All processes of one sandbox map one arena at ArenaAddress. Its first page holds
// the doorbells of the worker's pollers, and each process has one channel in it: a
// Control page, the shim's thread state and stack, and two byte rings. The worker
// writes commands, and the shim writes records in the format of package ring: one for
// each call that the script makes and one for each command that has a reply.
//
// The shim decides nothing. It executes commands in order until one has Resume set,
// runs the script up to its next call, appends that call and reads commands again.
// The threads of a script are saved contexts of the shim's only kernel thread.
//
// The C declarations of these types are generated from this file.
package shm

import "reprise/internal/model/event"

import "unsafe"

// The address space of a replayed process. Linux maps nothing between ShimAddress and
// ReservedEnd by itself, so recorded addresses never collide with these.
const (
	ShimAddress    = event.ReservedStart
	ArenaAddress   = 0x6001_0000_0000
	ContextAddress = 0x6010_0000_0000 // an array of Context, indexed by thread
	// ProcessorAddress is a page with the processor.Table to emulate. The pages from
	// InstructionAreaAddress on hold the registers of each thread during an event.CallInstruction.
	ProcessorAddress       = 0x6018_0000_0000
	InstructionAreaAddress = ProcessorAddress + 4096
	ScratchAddress         = 0x6020_0000_0000 // mappings that only an edited script makes
	ReservedEnd            = event.ReservedEnd
)

// Geometry of the arena.
const (
	ArenaDescriptor = 3
	ArenaHeaderSize = 64 << 10
	ThreadOffset    = 4096 // a Thread, which the shim's own state follows
	CommandOffset   = 64 << 10
	RingSize        = 128 << 10
	CallOffset      = CommandOffset + RingSize
	Size            = CallOffset + RingSize
	MaxCount        = 32 << 10
	ArenaSize       = ArenaHeaderSize + MaxCount*Size
)

// Control starts each channel. Heads and tails count bytes modulo 2^32. A base is the count at
// the start of its ring, which the writer moves when the ring is empty, so that a script that stops often
// keeps to a few cache lines. Fields that different sides write are on different cache lines.
type Control struct {
	CommandHead uint32
	CommandBase uint32
	CallTail    uint32
	// DoorbellOffset locates a futex in the arena. See WakeOnBlock.
	DoorbellOffset uint32
	_              [12]uint32

	CommandTail uint32
	CallHead    uint32
	CallBase    uint32
	// BlockedTail is CommandTail when the shim last had to wait.
	BlockedTail uint32
	_           [12]uint32

	// IsWaiting is the futex on which the shim sleeps, with the value 1.
	IsWaiting uint32
	// Owner is a robust futex, in which the kernel sets FUTEX_OWNER_DIED when the process ends.
	Owner uint32
	// HasKilledChild is set by the template once SIGKILL has ended a process of the sandbox.
	HasKilledChild uint32
}

// The values of an armed doorbell, which say when a shim rings it.
const (
	WakeOnBlock  = 1 // when it has run out of commands or of space for records
	WakeOnRecord = 2 // also at each record
)

// Values of Command.Kind, with their arguments and payload.
const (
	// CommandFinish completes the script's call. Arguments: result. Payload: event.Buffers.
	// For a send of more than event.MaxEntryPayload bytes it replies with the rest.
	CommandFinish = 1
	// CommandSystemCall makes a system call and replies with its result. Arguments: number, arguments.
	CommandSystemCall = 2
	// CommandWrite copies its payload to memory. Arguments: address.
	CommandWrite = 3
	// CommandSignal enters a signal handler. Arguments: handler, restorer, top of the
	// alternate stack to switch to or 0, saved signal mask. Payload: siginfo.
	CommandSignal = 4
	// CommandSwitch saves the running thread to one Context and loads another. Arguments: their addresses, the new
	// Thread.InstructionTop, and the end of the page that receives the extended vector registers, or 0.
	CommandSwitch = 5
	// CommandClone creates a process and replies with the result of clone. The child
	// has a copy of the Frame. Arguments: clone flags, address of the child's channel.
	CommandClone = 6
	// CommandStart prepares the start of a program. Arguments: entry point, stack pointer, address of the patch stubs, event.Features.
	CommandStart = 7
	// CommandHook interposes functions of a library. Arguments: address, length and file offset of one of its mappings.
	CommandHook = 8
	// CommandNone only carries Resume.
	CommandNone = 9
	// CommandClearBits clears bits of a 32-bit word. Arguments: address, mask.
	CommandClearBits = 10
	// CommandSetCopySize precedes a copy_file_range within one file. Argument: the number of bytes that its recorded reads request.
	CommandSetCopySize = 11
)

// Command is followed by PayloadSize bytes.
type Command struct {
	Kind        uint16
	Resume      uint16
	PayloadSize uint32
	Arguments   [7]uint64
}

// Bits of Frame.State.
const (
	FramePending = 1 // Accumulator is the number of a call that has not been made
	FrameTrapped = 2 // the call came through SIGSYS, not through a patch stub
	// FrameInterrupted says that the registers are in the kernel's signal frame at StackPointer.
	FrameInterrupted = 4
)

// PseudoCallBit in Frame.Accumulator tells the shim's pseudo-calls from system calls with the same number.
const PseudoCallBit = 32

// Frame holds the registers of a thread that is inside the shim.
type Frame struct {
	Arguments     [6]uint64 // rdi, rsi, rdx, r10, r8, r9
	Accumulator   uint64    // rax
	ReturnAddress uint64
	StackPointer  uint64
	Preserved     [6]uint64 // rbx, rbp, r12 to r15
	State         uint64
}

// Thread is the state of a kernel thread in both shims, to which its gs register points. A tag is the field's type in C.
type Thread struct {
	Frame      Frame
	Entry      uint64 `c:"void *"` // the target of patch stubs
	Self       uint64 `c:"struct thread *"`
	StackTop   uint64 `c:"char *"`
	Output     uint64 `c:"struct output *"`
	IsInScript uint8  `c:"volatile uint8_t"` // the selector of Syscall User Dispatch
	// HasDataRaces is set by the steps of a program whose threads race between steps. Waiting threads then preempt it more often.
	HasDataRaces uint8 `c:"volatile uint8_t"`
	// StepCount is what the hooks of client/hooks.c have counted since the last call. The thread
	// is preempted when an increment leaves its sign bit set.
	StepCount int64
	// Timestamp is what rdtsc returns during replay while PR_SET_TSC makes it fault.
	Timestamp uint64
	// AlternateTop is the top of the stack that a fault or preemption during replay switches to, or 0. Each call clears it.
	AlternateTop uint64
	// InstructionTop ends the area that holds the kernel's frame during an event.CallInstruction.
	InstructionTop uint64
	// Breakpoint is the address of a sites.Breakpoint during replay, or 0. The next two are its stub and its scratch memory.
	Breakpoint, BreakpointStub, BreakpointScratch uint64
	// AllocatingCall is the state of a function with event.ParallelAllocating, on the script's stack. Each call clears it.
	AllocatingCall uint64 `c:"struct allocating_call *"`
}

// Offsets in a Thread, and so from its Frame.
const (
	StepCountOffset    = uint64(unsafe.Offsetof(Thread{}.StepCount))
	HasDataRacesOffset = uint64(unsafe.Offsetof(Thread{}.HasDataRaces))
	TimestampOffset    = uint64(unsafe.Offsetof(Thread{}.Timestamp))
	AlternateTopOffset = uint64(unsafe.Offsetof(Thread{}.AlternateTop))

	BreakpointOffset        = uint64(unsafe.Offsetof(Thread{}.Breakpoint))
	BreakpointStubOffset    = uint64(unsafe.Offsetof(Thread{}.BreakpointStub))
	BreakpointScratchOffset = uint64(unsafe.Offsetof(Thread{}.BreakpointScratch))
)

// Context is a thread that is not running.
type Context struct {
	FloatingPoint [512]uint8 // the image of fxsave
	Frame         Frame
	ThreadPointer uint64
	_             uint64
}
