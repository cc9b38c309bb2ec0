package replay

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// prepareFault lets the current thread raise the signal that it is about to, even if that is
// the overflow of its stack.
func (p *process) prepareFault(fault *event.Event) {
	const signalNumber, accessedAddress = 0, 2
	p.setAlternateTop(fault)
	// The replayed stack is larger than the recorded limit was.
	address, start := fault.Arguments[accessedAddress], p.memory.stackStart
	if unix.Signal(fault.Arguments[signalNumber]) == unix.SIGSEGV && p.editor == nil && address >= start && address < p.memory.stackEnd {
		p.sendSystemCall(fault, 0, unix.SYS_MPROTECT, start, roundUpToPage(address+1)-start, unix.PROT_NONE)
	} else if unix.Signal(fault.Arguments[signalNumber]) == unix.SIGBUS && p.editor == nil && address != 0 {
		p.raiseBusError(fault, address)
	}
}

// setAlternateTop puts the frame of a fault or preemption on the stack on which it was recorded.
func (p *process) setAlternateTop(interruption *event.Event) {
	p.writeUint64(p.channel.GetFrameAddress()+shm.AlternateTopOffset, p.getAlternateTop(interruption.Arguments[1]))
}

// getAlternateTop returns the top of the stack that a handler switches to. An edited
// script may use the recorded memory for something else, so its handlers do not switch.
func (p *process) getAlternateTop(recordedTop uint64) uint64 {
	if p.editor != nil {
		return 0
	}
	return recordedTop
}

// isRawClockRead reports whether e is a successful read of CLOCK_MONOTONIC_RAW.
func isRawClockRead(e *event.Event) bool {
	return e.Call == unix.SYS_CLOCK_GETTIME && e.Arguments[0] == unix.CLOCK_MONOTONIC_RAW && len(e.Buffers.Find(event.RoleStruct)) == 16
}

// resumeAfterRawClock makes rdtsc return the time of clockRead until the thread's next call.
//
// Release 0.1.0 did not record the time-stamp counter, nor is it recorded in unscanned code. Abseil, and so V8 and gRPC, measures its frequency
// against this clock and repeats that until two results agree, which in virtual time they never would.
func (p *process) resumeAfterRawClock(clockRead *event.Event) {
	content, order := clockRead.Buffers.Find(event.RoleStruct), binary.LittleEndian
	p.writeUint64(p.channel.GetFrameAddress()+shm.TimestampOffset, (order.Uint64(content)*uint64(time.Second)+order.Uint64(content[8:]))&^1)
	p.sendSystemCall(clockRead, 0, unix.SYS_PRCTL, unix.PR_SET_TSC, unix.PR_TSC_SIGSEGV)
	p.resume()
	if !p.memory.hasGeneratedCode {
		p.sendSystemCall(clockRead, 0, unix.SYS_PRCTL, unix.PR_SET_TSC, unix.PR_TSC_ENABLE)
	}
}
