package eventtest

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// Process appends events to one process of a Log. Methods that return a *Process
// return the receiver, except ForkChild.
type Process struct {
	event.Process
	// Index is the process index in the Log.
	Index  int
	Events []event.Event

	log            *Log
	thread         uint32
	lastAccess     uint64
	childCount     int
	localAddresses map[int][]byte // by descriptor
}

// GetLastAccess returns the number of the most recently entered access.
func (p *Process) GetLastAccess() uint64 { return p.lastAccess }

// FormatLastAccess returns the most recently entered access as PROCESS:NUMBER.
func (p *Process) FormatLastAccess() string { return fmt.Sprintf("%s:%d", p.Name, p.lastAccess) }

// AppendEvent adds any event. It sets Index and Thread, and Time if that is 0.
func (p *Process) AppendEvent(e event.Event) *Process {
	e.Index, e.Thread = p.EventCount, p.thread
	if e.Time == 0 {
		p.log.now += TimeStep
		e.Time = p.log.now
	}
	event.Normalize(&e)
	if gap, isGap := event.FindGap(&e, p.lastAccess); isGap {
		p.Gaps = append(p.Gaps, gap)
	}
	p.EventCount = e.GetNextIndex()
	p.Events = append(p.Events, e)
	return p
}

func convertArguments(arguments []int) (converted [event.MaxArgumentCount]uint64) {
	for index, argument := range arguments {
		converted[index] = uint64(argument)
	}
	return converted
}

// EnterAccess adds the entry of a new access.
func (p *Process) EnterAccess(call event.Call, buffers event.Buffers, arguments ...int) *Process {
	p.lastAccess++
	p.AccessCount++
	return p.AppendEvent(event.Event{Kind: event.KindEntry, Call: call, Access: p.lastAccess, Arguments: convertArguments(arguments), Buffers: buffers})
}

// ExitAccess adds the exit of the current thread's last entry.
func (p *Process) ExitAccess(result int, buffers event.Buffers) *Process {
	entry := p.findLastEvent(event.KindEntry)
	return p.AppendEvent(event.Event{Kind: event.KindExit, Call: entry.Call, Access: entry.Access, Result: int64(result), Buffers: buffers})
}

// AddInput adds a call that is not an access.
func (p *Process) AddInput(call event.Call, result int, buffers event.Buffers, arguments ...int) *Process {
	return p.AppendEvent(event.Event{Kind: event.KindInput, Call: call, Result: int64(result), Arguments: convertArguments(arguments), Buffers: buffers})
}

// AddGap adds a gap of accessCount accesses, or a tail if accessCount is event.UnknownCount.
func (p *Process) AddGap(kind event.GapKind, accessCount int64) *Process {
	missingCount := uint64(max(accessCount, 0))
	gap := event.Gap{Kind: kind, FirstAccess: p.lastAccess + 1, AccessCount: accessCount}
	p.lastAccess += missingCount
	return p.AppendEvent(event.NewGapEvent(gap, 2*missingCount))
}

func (p *Process) findLastEvent(kind event.Kind) *event.Event {
	for index := len(p.Events) - 1; index >= 0; index-- {
		if e := &p.Events[index]; e.Kind == kind && e.Thread == p.thread {
			return e
		}
	}
	panic(fmt.Sprintf("thread %d of process %s has no event of kind %d", p.thread, p.Name, kind))
}

// SetThread selects the thread of subsequent events.
func (p *Process) SetThread(thread uint32) *Process {
	p.thread = thread
	return p
}

// SetTime sets the log's clock, so that the next event of any process has the given time.
func (p *Process) SetTime(monotonic time.Duration) *Process {
	p.log.now = int64(monotonic) - TimeStep
	return p
}

// SetInterval changes the entry and exit times of the current thread's last access.
func (p *Process) SetInterval(entryTime, exitTime time.Duration) *Process {
	p.findLastEvent(event.KindEntry).Time = int64(entryTime)
	p.findLastEvent(event.KindExit).Time = int64(exitTime)
	return p
}

// SetResult changes the result of the current thread's last access, as for a short write.
func (p *Process) SetResult(result int) *Process {
	p.findLastEvent(event.KindExit).Result = int64(result)
	return p
}

// SetErrno makes the current thread's last access fail, and removes what it returned.
func (p *Process) SetErrno(errno syscall.Errno) *Process {
	exit := p.findLastEvent(event.KindExit)
	localAddress := exit.Buffers.Find(event.RoleLocalAddress)
	exit.Result, exit.Buffers = -int64(errno), nil
	if localAddress != nil {
		exit.Buffers = NewBuffers(event.RoleLocalAddress, localAddress)
	}
	return p
}

// ExecProgram adds a successful execve.
func (p *Process) ExecProgram(argv ...string) *Process {
	buffers := NewBuffers(event.RolePath, argv[0])
	for _, argument := range argv {
		buffers = buffers.Append(event.RoleArgument, []byte(argument))
	}
	p.Argv = argv
	return p.EnterAccess(unix.SYS_EXECVE, buffers, 1, 1, 1).ExitAccess(0, nil)
}

// ForkChild adds a clone and returns the new process.
func (p *Process) ForkChild() *Process { return p.ForkChildWithPID(0, 0) }

// ForkChildWithPID is ForkChild for a child that has the ID pid, and outerPID in the PID namespace of p. Both may be 0.
func (p *Process) ForkChildWithPID(pid, outerPID uint32) *Process {
	p.childCount++
	p.EnterAccess(unix.SYS_CLONE, nil, int(unix.SIGCHLD))
	key := p.Key
	for _, other := range p.log.processes {
		if other.Key.Script == key.Script {
			key.Number = other.Key.Number + 1
		}
	}
	child := p.log.startProcess(event.Process{
		Key: key, Name: fmt.Sprintf("%s/%d", p.Name, p.childCount), Script: p.Script,
		PID: pid, Parent: p.Index, ForkAccess: p.lastAccess, Argv: slices.Clone(p.Argv),
	}, p.Key.Number, p.childCount)
	child.localAddresses = maps.Clone(p.localAddresses)
	p.ExitAccess(int(cmp.Or(outerPID, child.PID)), NewBuffers(event.RoleChild, encodeIntegers(int(key.Number))))
	return child
}

// WaitChild adds a wait4 that returns the child and its WaitStatus.
func (p *Process) WaitChild(child *Process) *Process {
	return p.EnterAccess(unix.SYS_WAIT4, nil, -1, 1).
		ExitAccess(int(child.PID), NewBuffers(event.RoleStruct, encodeIntegers(int(child.WaitStatus))))
}

// SendSignal adds a kill of target.
func (p *Process) SendSignal(target *Process, signal syscall.Signal) *Process {
	return p.EnterAccess(unix.SYS_KILL, nil, int(target.PID), int(signal)).ExitAccess(0, nil)
}

// HandleSignal adds the start of a handler for a signal that sender sent with kill.
func (p *Process) HandleSignal(signal syscall.Signal, sender *Process) *Process {
	info := make([]byte, 128)
	copy(info, encodeIntegers(int(signal), 0, 0, 0, int(sender.PID)))
	return p.EnterAccess(event.CallSignal, NewBuffers(event.RoleStruct, info), int(signal)).ExitAccess(0, nil)
}

// ExitProcess adds the entry of exit_group and the end of the process.
func (p *Process) ExitProcess(exitCode int) *Process {
	return p.EnterAccess(unix.SYS_EXIT_GROUP, nil, exitCode).EndProcess(int64(exitCode) << 8)
}

// EndProcess adds only the end of the process. A signal number is the wait status of a killed process.
func (p *Process) EndProcess(waitStatus int64) *Process {
	p.WaitStatus = waitStatus
	return p.AppendEvent(event.Event{Kind: event.KindEnd, Result: waitStatus})
}

// NewBuffers returns a sequence of one buffer.
func NewBuffers[T string | []byte](role event.Role, content T) event.Buffers {
	return event.Buffers(nil).Append(role, []byte(content))
}

func encodeIntegers(values ...int) (encoded []byte) {
	for _, value := range values {
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(value))
	}
	return encoded
}
