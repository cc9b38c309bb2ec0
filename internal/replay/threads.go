package replay

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/sandbox"
	"reprise/internal/replay/shm"
)

func getContextAddress(owner *thread) uint64 {
	return shm.ContextAddress + uint64(owner.number)*uint64(unsafe.Sizeof(shm.Context{}))
}

func getInstructionTop(owner *thread) uint64 {
	return shm.InstructionAreaAddress + uint64(owner.number+1)*pageSize
}

func (p *process) switchTo(next *thread) {
	if p.thread == next {
		return
	}
	savedTop := getInstructionTop(p.thread)
	if int(p.thread.number) >= len(p.threads) { // the placeholder of restoreThreads has no page
		savedTop = 0
	}
	p.channel.Send(shm.CommandSwitch, nil, getContextAddress(p.thread), getContextAddress(next),
		getInstructionTop(next), savedTop)
	p.thread = next
}

// createThread saves the creator's registers as the new thread's, which thus starts inside the same clone call.
func (p *process) createThread(creator *thread, call *event.Event, threadID uint32) error {
	if len(p.threads) == sandbox.MaxThreadCount {
		return p.describeDamage(call, "the program created too many threads")
	}
	created, flags := &thread{number: uint32(len(p.threads)), masks: creator.masks.copyForChild()}, call.Arguments[cloneFlags]
	p.threads, p.hasCompetingThreads = append(p.threads, created), true
	context := getContextAddress(created)
	p.switchTo(creator)
	p.mapAnonymous(call, getInstructionTop(created)-pageSize, pageSize, readWrite, unix.MAP_FIXED)
	p.channel.Send(shm.CommandSwitch, nil, context, context, getInstructionTop(creator), getInstructionTop(created))
	p.writeUint64(context+uint64(unsafe.Offsetof(shm.Context{}.Frame)+unsafe.Offsetof(shm.Frame{}.StackPointer)), call.Arguments[cloneStack])
	if flags&unix.CLONE_SETTLS != 0 {
		p.writeUint64(context+uint64(unsafe.Offsetof(shm.Context{}.ThreadPointer)), call.Arguments[cloneThreadPointer])
	}
	if flags&unix.CLONE_PARENT_SETTID != 0 {
		p.writeUint32(call.Arguments[cloneParentID], threadID)
	}
	if flags&unix.CLONE_CHILD_SETTID != 0 {
		p.writeUint32(call.Arguments[cloneChildID], threadID)
	}
	if flags&unix.CLONE_CHILD_CLEARTID != 0 {
		created.exitFutex = call.Arguments[cloneChildID]
	}
	return nil
}

// releaseFutexes repeats what the exit of a thread did to its robust mutexes and its thread ID.
func (p *process) releaseFutexes(owner *thread, exit *event.Event) {
	for _, address, rest, ok := exit.Buffers.Cut(); ok && len(address) == 8 && p.editor == nil; _, address, rest, ok = rest.Cut() {
		p.writeUint32(binary.LittleEndian.Uint64(address), event.AbandonedFutex)
	}
	if owner.hasExited = true; owner.exitFutex != 0 {
		p.writeUint32(owner.exitFutex, 0)
	}
}

// enterHandler delivers the signal of entry. A call that the thread has made and that is
// not finished stays pending, and the thread makes it again when the handler returns.
func (p *process) enterHandler(owner *thread, entry *event.Event) {
	const handler, restorer, alternateTop, savedMask = 1, 3, 4, 5
	p.switchTo(owner)
	payload := slices.Concat(entry.Buffers.Find(event.RoleStruct), entry.Buffers.Find(event.RoleHandlerSetup))
	p.channel.Send(shm.CommandSignal, payload, entry.Arguments[handler], entry.Arguments[restorer],
		p.getAlternateTop(entry.Arguments[alternateTop]), entry.Arguments[savedMask])
	p.needsResume = true
}
