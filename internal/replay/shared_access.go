package replay

// An event.CallSharedAccess is found by the faults that found it when it was recorded: its page is made inaccessible,
// and the instruction that faults there is executed alone.

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// These describe shm.SignalFrame.Registers. The stack and instruction pointers keep their values.
const (
	registerOffset                                 = uint64(unsafe.Offsetof(shm.SignalFrame{}.Registers))
	generalRegisterCount, flagsIndex, registerSize = 15, 17, 8
)

// feedSharedAccess runs the owner through the instruction of e, and leaves it as if it had been preempted there.
// An edited script only gets the changes of the memory.
func (p *process) feedSharedAccess(owner *thread, e *event.Event) (isFed bool, err error) {
	if p.editor != nil {
		owner.hasSharedAccess = true
		return true, nil
	}
	page, registers := e.Arguments[0]&^(pageSize-1), e.Buffers.Find(event.RoleStruct)
	if len(registers) != (flagsIndex+1)*registerSize || owner != p.thread {
		return false, p.describeDamage(e, "it is not an access of the running thread to a shared mapping")
	}
	if p.needsResume { // or else this call is repeated
		p.sendSystemCall(e, 0, unix.SYS_MPROTECT, page, pageSize, unix.PROT_NONE)
		p.runToFault(e, unix.SIGSEGV)
	}
	if p.faultFrameSize == 0 { // it depends only on the processor
		if !p.checks.isEmpty() {
			return false, nil
		}
		p.faultFrameSize = getInstructionTop(owner) - p.channel.ReadStackPointer()
	}
	savedRegisters := getInstructionTop(owner) - p.faultFrameSize + registerOffset
	p.sendSystemCall(e, 0, unix.SYS_MPROTECT, page, pageSize, unix.PROT_READ)
	p.writeUint64(savedRegisters+flagsIndex*registerSize, e.Arguments[1]|event.TrapFlag)
	p.finishCall(owner, 0, nil)
	p.runToFault(e, unix.SIGTRAP)
	p.channel.Send(shm.CommandWrite, registers[:generalRegisterCount*registerSize], savedRegisters)
	p.writeUint64(savedRegisters+flagsIndex*registerSize, binary.LittleEndian.Uint64(registers[flagsIndex*registerSize:]))
	p.writeUint64(p.channel.GetFrameAddress()+shm.AccumulatorOffset, 1<<shm.PseudoCallBit|uint64(event.CallPreempt))
	p.resume() // which only reports that call
	owner.hasSharedAccess = true
	return true, nil
}

// runToFault resumes the current thread, which must raise signal before it makes a call.
func (p *process) runToFault(access *event.Event, signal unix.Signal) {
	p.writeUint64(p.channel.GetFrameAddress()+shm.AlternateTopOffset, getInstructionTop(p.thread))
	p.resume()
	p.checks.push(check{kind: checkEqual, thread: p.thread, event: &event.Event{
		Kind: event.KindInput, Call: event.CallFault, Index: access.Index, Thread: access.Thread,
		Arguments: [6]uint64{uint64(signal)},
	}})
}

// endSharedAccess takes the event that follows the owner's event.CallSharedAccess, and reports whether it has fed that.
// Unlike the end of a preemption, that of an access needs no wait for the script.
func (p *process) endSharedAccess(owner *thread, e *event.Event) (isFed bool) {
	if owner.hasSharedAccess = p.editor != nil && e.Call != event.CallResume; e.Call != event.CallResume {
		return false
	}
	if p.editor != nil {
		return true
	}
	if p.needsResume { // another thread has had a turn
		p.resume()
	}
	p.finishCall(owner, 0, nil)
	return true
}

// feedSharedMemory handles the events that only describe mapped memory.
func (p *process) feedSharedMemory(owner *thread, e *event.Event) (isHandled, isFed bool, err error) {
	switch e.Call {
	case event.CallMappedChange:
		isFed, err = p.feedMappedChange(e)
	case event.CallSharedAccess:
		isFed, err = p.feedSharedAccess(owner, e)
	default:
		isFed = owner.hasSharedAccess && p.endSharedAccess(owner, e)
		return isFed, isFed, nil
	}
	return true, isFed, err
}

func describesMemory(e *event.Event) bool {
	return e.Call == event.CallMappedChange || e.Call == event.CallSharedAccess
}
