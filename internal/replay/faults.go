package replay

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/channel"
	"reprise/internal/event"
)

// Indexes into the arguments of event.CallFault.
const (
	faultSignal = iota
	faultContext
	faultAddress
)

// prepareFault lets the current thread raise the SIGSEGV that it is about to, even if that is
// the overflow of its stack. The kernel's frame goes where it went in the recording, which
// is the script's alternate stack if it has one.
func (p *process) prepareFault(fault *event.Event) {
	const minFrameSize, stackSize = 896, 64 << 10
	if unix.Signal(fault.Arguments[faultSignal]) != unix.SIGSEGV || p.editor != nil {
		return
	}
	// The replayed stack is larger than the recorded limit was.
	if address, start := fault.Arguments[faultAddress], p.memory.stackStart; address >= start && address < p.memory.stackEnd {
		p.sendSystemCall(fault, 0, unix.SYS_MPROTECT, start, roundUpToPage(address+1)-start, unix.PROT_NONE)
	}
	p.setAlternateStack(fault, fault.Arguments[faultContext]+minFrameSize-stackSize, 0, stackSize)
}

func (p *process) setAlternateStack(e *event.Event, address, flags, size uint64) {
	stack, _ := binary.Append(nil, binary.LittleEndian, []uint64{address, flags, size}) // a stack_t
	p.sendSystemCall(e, 0, unix.SYS_SIGALTSTACK, p.channel.SendArgument(stack))
}

// isRawClockRead reports whether e is a successful read of CLOCK_MONOTONIC_RAW.
func isRawClockRead(e *event.Event) bool {
	return e.Call == unix.SYS_CLOCK_GETTIME && e.Arguments[0] == unix.CLOCK_MONOTONIC_RAW && len(e.Buffers.Find(event.RoleStruct)) == 16
}

// resumeAfterRawClock makes rdtsc return the time of clockRead until the thread's next call.
//
// The time-stamp counter is not recorded. Abseil, and so V8 and gRPC, measures its frequency
// against this clock and repeats that until two results agree, which in virtual time they never would.
func (p *process) resumeAfterRawClock(clockRead *event.Event) {
	const disableStack = 2 // SS_DISABLE
	content, order := clockRead.Buffers.Find(event.RoleStruct), binary.LittleEndian
	p.writeUint64(p.channel.GetFrameAddress()+channel.TimestampOffset, order.Uint64(content)*uint64(time.Second)+order.Uint64(content[8:]))
	p.setAlternateStack(clockRead, 0, disableStack, 0)
	p.sendSystemCall(clockRead, 0, unix.SYS_PRCTL, unix.PR_SET_TSC, unix.PR_TSC_SIGSEGV)
	p.resume()
	p.sendSystemCall(clockRead, 0, unix.SYS_PRCTL, unix.PR_SET_TSC, unix.PR_TSC_ENABLE)
}
