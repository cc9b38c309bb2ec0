package replay

// An edited script may change its signal mask at other points. That is a divergence once a signal arrives that only one side has blocked.
// The arrival of a blocked signal has no event, so it may have been pending for as long as the recording has blocked it.

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay/edit"
)

// signalMasks are those of one thread. What a handler adds to both is not tracked, so only their difference is exact.
type signalMasks struct {
	recorded, edited uint64
	// lastDifference is their difference during the last call that both sides made.
	lastDifference uint64
	// unblockedByEdit has the signals that the recording had blocked during that call, and that the edit had unblocked at some point of that interval.
	unblockedByEdit uint64
	// recordedUnblocked and editedUnblocked have the signals that a replaced mask has left unblocked since that call.
	recordedUnblocked, editedUnblocked uint64
}

// copyForChild returns the masks of a new thread or process, which has no pending signal.
func (m *signalMasks) copyForChild() signalMasks {
	child := signalMasks{recorded: m.recorded, edited: m.edited}
	child.noteCommonCall()
	return child
}

// noteCommonCall is for a required call. Between two of those, the mask changes of the two sides are not aligned.
func (m *signalMasks) noteCommonCall() {
	m.lastDifference = m.getDifference()
	m.unblockedByEdit = m.recorded & (^m.edited | (m.unblockedByEdit|m.editedUnblocked)&^m.recordedUnblocked)
	m.recordedUnblocked, m.editedUnblocked = 0, 0
}

func (m *signalMasks) getDifference() uint64 { return m.recorded ^ m.edited }

func isMaskChange(call *event.Event) bool {
	return call.Call == unix.SYS_RT_SIGPROCMASK && call.Arguments[1] != 0
}

func changeMask(mask uint64, call *event.Event, setting []byte) uint64 {
	switch set := binary.LittleEndian.Uint64(setting); call.Arguments[0] {
	case unix.SIG_BLOCK:
		return mask | set
	case unix.SIG_UNBLOCK:
		return mask &^ set
	case unix.SIG_SETMASK:
		return set
	default:
		return mask
	}
}

// synchronizeMasks takes the next recorded event, which may return the current mask.
func (m *signalMasks) synchronizeMasks(e *event.Event) {
	if previous := e.Buffers.Find(event.RoleStruct); e.Call == unix.SYS_RT_SIGPROCMASK && len(previous) == binary.Size(m.recorded) {
		recorded := binary.LittleEndian.Uint64(previous)
		m.recorded, m.edited = recorded, recorded^m.getDifference()
	}
}

// applyRecordedMask takes a recorded event that is matched or skipped.
func (p *process) applyRecordedMask(owner *thread, e *event.Event) {
	if isMaskChange(e) && e.GetErrno() == 0 {
		setting, _ := p.findSetting(e) // feedEdited has waited for it
		owner.masks.recordedUnblocked |= ^owner.masks.recorded
		owner.masks.recorded = changeMask(owner.masks.recorded, e, setting)
	}
}

// applyEditedMask takes the owner's call before it is answered.
func (p *process) applyEditedMask(owner *thread) error {
	if !isMaskChange(&owner.call) {
		return nil
	}
	setting, err := p.readSetting(owner, edit.FindSettingReader(&owner.call))
	if err == nil && len(setting) > 0 {
		owner.masks.editedUnblocked |= ^owner.masks.edited
		owner.masks.edited = changeMask(owner.masks.edited, &owner.call, setting)
	}
	return err
}

func (p *process) emulateMaskCall(owner *thread) error {
	var answer event.Buffers
	if owner.call.Arguments[2] != 0 {
		answer = answer.Append(event.RoleStruct, binary.LittleEndian.AppendUint64(nil, owner.masks.edited))
	}
	err := p.applyEditedMask(owner)
	p.finishCall(owner, 0, answer)
	return err
}

// getSignalBit returns 0 if number is no signal.
func getSignalBit(number int64) uint64 { return 1 << uint64(number-1) }

// isSignalQueueRead reports whether e is the Exit of a read from a signalfd. It needs all checks to have run.
func (p *process) isSignalQueueRead(owner *thread, e *event.Event) bool {
	if e.Kind != event.KindExit || e.Call != unix.SYS_READ {
		return false
	}
	file := p.table.Get(int(owner.fedEntry.Arguments[0]))
	return file != nil && file.Path == descriptor.SignalQueuePath
}

// compareMasks returns a divergence if e receives a signal, or ends the process by one, that the edit has blocked or unblocked.
// So it does if the process exits with a pending signal that the edit has unblocked.
func (p *process) compareMasks(owner *thread, e *event.Event) error {
	var signals uint64
	changed := owner.masks.getDifference() | owner.masks.lastDifference | p.getUnblockedByEdit()
	switch status := syscall.WaitStatus(p.summary.WaitStatus); {
	case e.Kind == event.KindEntry && e.Call == event.CallSignal:
		signals = getSignalBit(int64(e.Arguments[0]))
	case e.Kind == event.KindExit && e.Call == unix.SYS_RT_SIGTIMEDWAIT:
		signals = getSignalBit(e.Result)
	case p.isSignalQueueRead(owner, e):
		for info := range slices.Chunk(e.Buffers.Find(event.RolePayload), binary.Size(unix.SignalfdSiginfo{})) {
			signals |= getSignalBit(int64(info[0]))
		}
	case e.Kind == event.KindEnd && status.Signaled():
		signals = getSignalBit(int64(status.Signal()))
	case e.Kind == event.KindEnd:
		signals = e.Arguments[event.EndPendingSignals]
	}
	if signals &= changed & blockableSignals; signals == 0 {
		return nil
	}
	divergence := p.newDivergence(nil, nil, "the edit changes whether that signal is blocked")
	divergence.ExpectedText = formatLowestSignal(signals)
	return divergence
}

const blockableSignals = ^uint64(1<<(unix.SIGKILL-1) | 1<<(unix.SIGSTOP-1))

func formatLowestSignal(signals uint64) string {
	signal := syscall.Signal(bits.TrailingZeros64(signals) + 1)
	return fmt.Sprintf("signal %d (%v)", signal, signal)
}

// getUnblockedByEdit covers all running threads, since any of them can receive a signal of the process.
func (p *process) getUnblockedByEdit() (signals uint64) {
	for _, current := range p.threads {
		if !current.hasExited {
			signals |= current.masks.unblockedByEdit
		}
	}
	return signals & blockableSignals
}

// getUnblockedInOtherThreads includes the changes since the last common call, since a waiting thread may make no further one.
func (p *process) getUnblockedInOtherThreads(threadNumber uint32) (signals uint64) {
	for _, other := range p.threads {
		if masks := other.masks; !other.hasExited && other.number != threadNumber {
			masks.noteCommonCall()
			signals |= masks.unblockedByEdit
		}
	}
	return signals & blockableSignals
}

// findDiscardedSignalGap returns a gap if e discards a signal that the edit has unblocked, and the recording does not say whether it was pending.
func (p *process) findDiscardedSignalGap(e *event.Event) (gap event.Gap, isGap bool) {
	const ignoreAction = 1
	var signals uint64
	switch {
	case e.Kind == event.KindEnd && e.Arguments[event.EndPendingSignals] == 0:
		signals = p.getUnblockedByEdit() | p.getUnblockedInOtherThreads(e.Thread)
	case e.Kind == event.KindEnd || e.Call.IsExec(): // event.EndPendingSignals lacks the signals of other threads
		signals = p.getUnblockedInOtherThreads(e.Thread)
	case e.Kind != event.KindEnd && e.Call == unix.SYS_EXIT:
		signals = p.threads[e.Thread].masks.unblockedByEdit & blockableSignals
	case e.Kind != event.KindEnd && e.Call == unix.SYS_RT_SIGACTION && e.Arguments[1] != 0:
		if disposition, _ := p.findSetting(e); len(disposition) > 0 && disposition[0] == ignoreAction { // compareSetting has waited for it
			signals = (p.getUnblockedByEdit() | p.getUnblockedInOtherThreads(e.Thread)) & getSignalBit(int64(e.Arguments[0]))
		}
	}
	if signals == 0 {
		return gap, false
	}
	return event.Gap{Kind: event.GapUnsupportedCall, EventIndex: e.Index, FirstAccess: p.fedCount + 1,
		Detail: "the edit unblocks " + formatLowestSignal(signals) + ", and it is not recorded whether that was pending"}, true
}
