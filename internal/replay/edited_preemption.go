package replay

import (
	"bytes"
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// An edit moves the script's objects, so the registers and words of a preemption's position never recur. But a loop that is
// not edited executes the same instructions. The reference replay counts how often it passes the recorded one, and the edited script stops after as many passes.

// countsPasses reports whether that applies to the preemption. The count starts at the last step or call.
func (p *process) countsPasses(preemption *event.Event) bool {
	return p.session.reference != nil && len(p.threads) == 1 && preemption.Buffers.Find(event.RoleEarlyPreemption) != nil
}

// preparePassCount returns the search to use in place of a new one, either of which may be nil. isReady is false until the reference has its count.
func (p *process) preparePassCount(preemption *event.Event, search *preemptionSearch) (_ *preemptionSearch, isReady bool) {
	if search == nil || !p.countsPasses(preemption) {
		return search, true
	}
	if p.editor != nil {
		r := p.session.reference
		r.mutex.Lock()
		count, isKnown := r.settings[eventID{p.index, preemption.Index}]
		isReady = isKnown || r.hasEnded
		if r.mutex.Unlock(); count == nil || !p.hasCodeAt(search.breakpoint.Address, search.breakpoint.Code) {
			p.alignment.stall = stallTimer{}
			return nil, isReady
		}
		search.breakpoint.Registers, search.breakpoint.Words, search.breakpoint.PassCount = nil, nil, new(binary.LittleEndian.Uint32(count))
		search.probeEnd = p.readProbeClock() + probeDuration
	}
	search.breakpoint.PassCountOffset = uint32(shm.PassCountOffset)
	p.writeUint64(p.channel.GetFrameAddress()+shm.PassCountOffset, 0)
	return search, true
}

// publishPassCount follows the search of a preemption. It publishes nil if the reference has not stopped at the breakpoint, or if that is in generated code, which an edit moves.
func (p *process) publishPassCount(owner *thread, preemption *event.Event) {
	if p.editor != nil || !p.countsPasses(preemption) {
		return
	}
	var count []byte
	if search := owner.search; search != nil && search.roundIndex == len(searchTimeouts) && owner.isBetweenSteps() &&
		p.memory.generated.clip(search.breakpoint.Address, search.breakpoint.Address+1) == nil {
		count = binary.LittleEndian.AppendUint32(nil, p.readPassCount())
	}
	p.publishSetting(preemption, count)
}

// hasCodeAt is false if the edit has moved a library.
func (p *process) hasCodeAt(address uint64, code []byte) bool {
	actual, size := make([]byte, len(code)), len(code)
	_, err := unix.ProcessVMReadv(p.findHostID(), []unix.Iovec{{Base: &actual[0], Len: uint64(size)}}, []unix.RemoteIovec{{Base: uintptr(address), Len: size}}, 0)
	return err == nil && bytes.Equal(actual, code)
}

func (p *process) readPassCount() uint32 {
	return binary.LittleEndian.Uint32(p.channel.ReadThreadState()[shm.PassCountOffset-shm.HasDataRacesOffset:])
}

// probeDuration is less CPU time than a thread runs before an early preemption.
const probeDuration = time.Millisecond

// readProbeClock returns the CPU time of the process, or 0.
func (p *process) readProbeClock() time.Duration {
	const schedulerClock = 2 // CPUCLOCK_SCHED
	var reading unix.Timespec
	_ = unix.ClockGettime(int32(^p.hostID<<3|schedulerClock), &reading)
	return time.Duration(reading.Nano())
}

// advanceProbe reports whether the search goes on. The instruction may be on a path that the edited script does not take,
// such as an allocator's for a full pool. That script must not run to the end of its loop.
func (p *process) advanceProbe(search *preemptionSearch) bool {
	if search.roundIndex = 0; p.readPassCount() != 0 {
		search.probeEnd = 0
		return true
	}
	now := p.readProbeClock()
	return now != 0 && now < search.probeEnd
}
