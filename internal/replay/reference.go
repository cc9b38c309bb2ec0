package replay

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/edit"
	"reprise/internal/replay/shm"
)

// referenceReplay runs the unedited scripts beside the edited ones. It recovers what the recording does not hold and an
// edit can change: the setting of a call (see package edit), and whether a fatal signal was the process's own fault.
type referenceReplay struct {
	edited *Session

	mutex    sync.Mutex
	settings map[eventID][]byte
	hasEnded bool
}

type eventID struct {
	process int
	index   uint64
	kind    valueKind
}

// valueKind says which value the reference publishes for an event.
type valueKind uint8

const (
	valueSetting       valueKind = iota
	valueStoreDigest             // see compareStores
	valuePreviousBytes           // see feedForeignBytes
	valueWaits                   // see compareUnfinishedWaits
)

// startReference needs no gates, since what a process computes depends only on its own log.
func (s *Session) startReference() error {
	s.reference = &referenceReplay{edited: s, settings: map[eventID][]byte{}}
	options := &s.options
	unedited, err := Start(Options{
		Log: options.Log, Selected: options.Selected, CoreCount: options.CoreCount,
		Processor: options.Processor, AvoidsCPUIDFaults: options.AvoidsCPUIDFaults, StallTimeout: options.StallTimeout,
		RunsAhead: true, ForwardDivergence: func(*Divergence) error { return nil },
	})
	if err != nil {
		return err
	}
	unedited.reference = s.reference
	s.prefetchers.Go(func() {
		unedited.runPollers(s.lifetime)
		if err := errors.Join(unedited.getFailure(), unedited.Close()); err != nil {
			s.recordFailure(err)
		}
		s.reference.updateState(func() { s.reference.hasEnded = true })
	})
	return nil
}

func (r *referenceReplay) updateState(update func()) {
	r.mutex.Lock()
	update()
	r.mutex.Unlock()
	r.edited.Wake()
}

// publishSetting is for a process of the reference.
func (p *process) publishSetting(e *event.Event, setting []byte) {
	p.publishValue(e, valueSetting, setting)
}

func (p *process) publishValue(e *event.Event, kind valueKind, value []byte) {
	r := p.session.reference
	r.updateState(func() { r.settings[eventID{p.index, e.Index, kind}] = value })
}

// findSetting is for an edited process. If the reference ends before e, it halts the process at a gap.
func (p *process) findSetting(e *event.Event) (setting []byte, isKnown bool) {
	return p.findValue(e, valueSetting)
}

func (p *process) findValue(e *event.Event, kind valueKind) (value []byte, isKnown bool) {
	r := p.session.reference
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if value, isKnown = r.settings[eventID{p.index, e.Index, kind}]; !isKnown && r.hasEnded {
		p.haltAtGap(event.Gap{Kind: event.GapUnsupportedCall, EventIndex: e.Index, FirstAccess: p.fedCount + 1,
			Detail: "the unedited script does not replay this far, so the edited one cannot be compared with it"})
	}
	return value, isKnown
}

// compareSetting reports whether the owner's call, which is the Entry or input e, may be fed.
func (p *process) compareSetting(owner *thread, e *event.Event) (isCompared bool, err error) {
	if isCompared, err := p.compareStores(e); !isCompared {
		return false, err
	}
	read := edit.FindSettingReader(e)
	if p.isFutexSleep(e) || isFutexWait(e) && p.editor == nil { // see also feedThreadWait
		read = edit.ReadFutexTimeout
	}
	if read == nil || !p.checks.isEmpty() {
		return read == nil, nil
	}
	if p.editor == nil {
		setting, err := p.readSetting(owner, read)
		if err == nil {
			p.publishSetting(e, setting)
		}
		return err == nil, err
	}
	expected, isKnown := p.findSetting(e)
	if !isKnown {
		return false, nil
	}
	actual, err := p.readSetting(owner, read)
	if err == nil && !bytes.Equal(actual, expected) && (!p.isFutexSleep(e) || !isEquivalentTimeout(owner, e, actual, expected)) {
		divergence := p.newDivergence(nil, nil, fmt.Sprintf("the call differs: it passes the bytes [% x]", actual))
		divergence.ExpectedText = fmt.Sprintf("%v, passing the bytes [% x]", e.Call, expected)
		return false, divergence
	}
	return err == nil, err
}

// readScriptMemory leaves the bytes of content that are unreadable as they are. It needs the process to be waiting for a command.
func (p *process) readScriptMemory(address uint64, content []byte) error {
	const maxAttemptCount = 100 // the list of processes can lack one while others end
	if len(content) == 0 {
		return nil
	}
	for attempt := 0; attempt < maxAttemptCount && p.findHostID() == 0; attempt++ {
		runtime.Gosched()
	}
	_, err := unix.ProcessVMReadv(p.hostID, []unix.Iovec{{Base: &content[0], Len: uint64(len(content))}}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(content)}}, 0)
	if err != nil && !errors.Is(err, unix.EFAULT) {
		return fmt.Errorf("--source needs to read the memory of %s: %w", p.summary.Name, err)
	}
	return nil
}

// readSetting needs the process to be waiting for a command.
func (p *process) readSetting(owner *thread, read edit.SettingReader) (setting []byte, err error) {
	caller := edit.Caller{ReadMemory: func(address, size uint64) []byte {
		content := make([]byte, size)
		err = cmp.Or(err, p.readScriptMemory(address, content))
		return content
	}}
	frameAddress := p.channel.GetFrameAddress()
	if owner != p.thread {
		frameAddress = getContextAddress(owner) + uint64(unsafe.Offsetof(shm.Context{}.Frame))
	}
	registers := caller.ReadMemory(frameAddress, uint64(unsafe.Sizeof(caller.Registers)))
	for index := range caller.Registers {
		caller.Registers[index] = binary.LittleEndian.Uint64(registers[8*index:])
	}
	setting = read(&caller)
	return setting, err
}

// mayHaveCrashed reports whether the process is at its end, which a signal caused that faults raise, and an edit may change that.
func (p *process) mayHaveCrashed() bool {
	status := syscall.WaitStatus(p.summary.WaitStatus)
	return p.session.reference != nil && len(p.batch) > 0 && p.batch[0].Kind == event.KindEnd && p.channel != nil && !p.isLoading && !p.isExitSent &&
		status.Signaled() && slices.Contains([]syscall.Signal{unix.SIGSEGV, unix.SIGBUS, unix.SIGFPE, unix.SIGILL, unix.SIGTRAP}, status.Signal())
}

// compareCrash reports whether the end may be fed. If the unedited process faults after its last call, so must the edited one.
func (p *process) compareCrash(end *event.Event) (isCompared bool, err error) {
	if p.editor != nil {
		if fault, isKnown := p.findSetting(end); fault == nil {
			return isKnown, nil
		}
	}
	if p.needsResume {
		p.resume()
	}
	switch call := &p.thread.call; {
	case !p.checks.isEmpty():
		return false, nil
	case p.editor == nil && call.Call == event.CallFault:
		p.publishSetting(end, []byte{})
	case p.editor == nil:
		p.publishSetting(end, nil)
	case call.Call == event.CallFault:
	case p.classifyCall(call) != edit.Required:
		return false, cmp.Or(p.checkAlignment(end), p.emulateCall(p.thread))
	default:
		divergence := p.newDivergence(nil, nil, fmt.Sprintf("the process did not crash, and called %v", call.Call))
		divergence.ExpectedText = "a fault that raises " + unix.SignalName(syscall.WaitStatus(p.summary.WaitStatus).Signal())
		return false, divergence
	}
	return true, nil
}

// acceptFatalFault reports whether a process that has died was expected to fault. No handler can report a stack overflow.
func (p *process) acceptFatalFault() bool {
	if !p.mayHaveCrashed() || p.checks.getLength() != 1 || p.checks.getFirst().kind != checkCall {
		return false
	}
	p.checks.poppedCount++
	p.thread.call.Call = event.CallFault
	return true
}
