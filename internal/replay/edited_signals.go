package replay

// An edited script may change its signal mask at other points. That is a divergence once a signal arrives that only one side has blocked.

import (
	"encoding/binary"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/edit"
)

// signalMasks are those of one thread. What a handler adds to both is not tracked, so only their difference is exact.
type signalMasks struct {
	recorded, edited uint64
	// lastDifference is their difference during the last call that both sides made.
	lastDifference uint64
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

// compareMasks returns a divergence if e receives a signal, or ends the process by one, that the edit has blocked or unblocked.
func (p *process) compareMasks(owner *thread, e *event.Event) error {
	var signal syscall.Signal
	switch status := syscall.WaitStatus(p.summary.WaitStatus); {
	case e.Kind == event.KindEntry && e.Call == event.CallSignal:
		signal = syscall.Signal(e.Arguments[0])
	case e.Kind == event.KindExit && e.Call == unix.SYS_RT_SIGTIMEDWAIT:
		signal = syscall.Signal(e.Result)
	case e.Kind == event.KindEnd && status.Signaled():
		signal = status.Signal()
	}
	if signal <= 0 || signal == unix.SIGKILL || (owner.masks.getDifference()|owner.masks.lastDifference)>>(signal-1)&1 == 0 {
		return nil
	}
	divergence := p.newDivergence(nil, nil, "the edit changes whether that signal is blocked")
	divergence.ExpectedText = fmt.Sprintf("signal %d (%v)", signal, signal)
	return divergence
}
