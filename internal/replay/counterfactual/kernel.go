package counterfactual

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay/edit"
)

// Answer is the Kernel's response to one call.
type Answer struct {
	Result  int64
	Buffers event.Buffers
	// Mapping is the recorded mmap of a file, which the caller repeats.
	Mapping *event.Event
	// Signal, if not nil, is the recorded Entry of a handler that runs after the call.
	Signal *event.Event
	// IsBlocked means that the thread waits. The caller asks again later.
	IsBlocked bool
	// IsChild means that the thread returns from a fork as the child, in which no other thread runs. StackPointer is 0 unless it gets a new stack.
	IsChild      bool
	StackPointer uint64
}

func newFailure(errno unix.Errno) Answer { return Answer{Result: -int64(errno)} }

// openFile is a description of the copy. Its calls are looked up among those of one recorded description.
type openFile struct {
	*descriptor.Description
	// calls are the recorded calls other than transfers, of which those before callIndex have been passed.
	calls     []*recordedCall
	callIndex int
	stream
	// replaced is the content of a changed file, which is read from offset.
	replaced  *FileChange
	offset    int64
	interests map[int][]byte
	// eventCount is the value of an eventfd.
	eventCount uint64
}

// Kernel serves the copy of a process in one trial.
type Kernel struct {
	// ReadFutexTimeout, if not nil, reads the struct timespec of the running thread's futex call, which its Entry lacks.
	ReadFutexTimeout func(timespec []byte) (hasTimeout bool)

	resolver   *event.Resolver
	tail       *Tail
	childTails []*Tail
	trial      *Trial
	result     Result
	queries    *edit.Process
	clock      *access.Clock

	files map[int]*openFile
	// opened also holds the files that have been closed.
	opened []*openFile
	// usedCounts counts the answers that were taken from each list of Tail.processCalls.
	usedCounts       map[string]int
	connectionCounts map[descriptor.Address]int
	changedFiles     []FileChange
	unreaped         []*recordedCall
	scheduler
}

// NewKernel returns the state at the start of a trial. childTails are those of Trial.Descendants.
func NewKernel(tail *Tail, childTails []*Tail, trial *Trial) *Kernel {
	kernel := &Kernel{trial: trial, childTails: childTails, resolver: &event.Resolver{Log: tail.log},
		clock: access.NewClock(tail.log, tail.process.Script),
		files: map[int]*openFile{}, changedFiles: slices.Clone(trial.Files), scheduler: newScheduler(tail.startTime)}
	kernel.startProcess(tail)
	byID := map[descriptor.ID]*openFile{}
	for number, description := range tail.table.All() {
		if byID[description.ID] == nil {
			byID[description.ID] = kernel.newOpenFile(description)
		}
		kernel.files[number] = byID[description.ID]
	}
	return kernel
}

func (k *Kernel) startProcess(tail *Tail) {
	k.tail, k.queries, k.result = tail, new(edit.Sources).NewProcess(tail.process.PID, ""), Result{}
	k.alarms, k.isAlarmCanceled = tail.alarms, false
	k.usedCounts, k.connectionCounts, k.unreaped = map[string]int{}, map[descriptor.Address]int{}, slices.Clone(tail.waits)
}

func (k *Kernel) newOpenFile(description *descriptor.Description) *openFile {
	file := &openFile{}
	k.bindFile(file, description)
	k.opened = append(k.opened, file)
	return file
}

func (k *Kernel) bindFile(file *openFile, description *descriptor.Description) {
	*file = openFile{Description: description, calls: k.tail.calls[description.ID], interests: k.tail.interests[description.ID],
		stream: stream{transfers: k.tail.transfers[description.ID]}, replaced: k.findChangedFile(description.Path),
		eventCount: k.tail.eventCounts[description.ID]}
	for _, change := range k.changedFiles {
		if change.Opening != 0 && change.Opening == description.ID.Access && change.Path == description.Path {
			file.replaced = &change
		}
	}
}

// newUnrecordedFile returns a description that has no recorded calls.
func (k *Kernel) newUnrecordedFile(kind descriptor.Kind, path string) *openFile {
	return k.newOpenFile(&descriptor.Description{ID: descriptor.ID{Process: -1, Ordinal: int32(len(k.opened))}, Kind: kind, Path: path})
}

func (k *Kernel) addDescriptor(file *openFile, number int) int64 {
	for k.files[number] != nil {
		number++
	}
	k.files[number] = file
	return int64(number)
}

// IsFinished reports whether the copy has exited or cannot be served any further.
func (k *Kernel) IsFinished() bool { return k.result.HasExited || k.result.StopReason != "" }

// StopTrial ends a trial whose copy has not exited.
func (k *Kernel) StopTrial(format string, arguments ...any) Answer {
	k.result.StopReason = fmt.Sprintf(format, arguments...)
	return Answer{IsBlocked: true}
}

// StopBlockedTrial ends a trial in which no thread can go on.
func (k *Kernel) StopBlockedTrial() {
	k.result.IsBlocked = true
	k.StopTrial("it waited for something that the recording lacks")
}

// GetResult returns what the copy has done.
func (k *Kernel) GetResult() *Result {
	result := k.result
	if len(k.childTails) > 0 {
		return &Result{StopReason: "it did not start the child"}
	}
	isMade := map[uint64]bool{}
	for _, file := range k.opened {
		result.Writes = append(result.Writes, file.listWrites()...)
		for _, number := range file.madeSends {
			isMade[number] = true
		}
	}
	for address, sockets := range k.tail.connections {
		for _, socket := range sockets[k.connectionCounts[address]:] {
			result.Skipped = append(result.Skipped, socket.ID.Access)
		}
	}
	for _, number := range k.tail.sends {
		if !isMade[number] {
			result.Skipped = append(result.Skipped, number)
		}
	}
	for key, calls := range k.tail.processCalls {
		for _, call := range calls[min(k.usedCounts[key], len(calls)):] {
			if call.entry != call.exit && len(call.entry.Buffers.Find(event.RolePath)) > 0 {
				result.SkippedCalls = append(result.SkippedCalls, call.entry.Access)
			}
		}
	}
	slices.Sort(result.Skipped)
	slices.Sort(result.SkippedCalls)
	return &result
}

// ServeCall answers a call other than those that manage private memory and threads.
func (k *Kernel) ServeCall(ctx context.Context, call *event.Event) (Answer, error) {
	answer := k.interruptCall(call, k.dispatchCall(call))
	if !answer.IsBlocked {
		k.finishWait(call.Thread)
	}
	var resolved event.Buffers
	for role, content := range answer.Buffers.All() {
		if role&^event.RoleReference == event.RoleModuleSource {
			continue
		} else if role&event.RoleReference != 0 {
			var err error
			if content, err = k.resolver.ReadReference(ctx, content); err != nil {
				return answer, err
			}
		}
		resolved = resolved.Append(role&^event.RoleReference, content)
	}
	answer.Buffers = resolved
	return answer, nil
}

func (k *Kernel) dispatchCall(call *event.Event) Answer {
	if answer, isWait := k.serveWait(call); isWait {
		return answer
	}
	switch number := call.Call; {
	case number == unix.SYS_EXIT_GROUP:
		k.result.HasExited, k.result.ExitCode = true, int(uint8(call.Arguments[0]))
		return Answer{IsBlocked: true}
	case number.IsExec():
		for role, content := range call.Buffers.All() {
			switch role {
			case event.RoleArgument:
				k.result.Arguments = append(k.result.Arguments, string(content))
			case event.RoleEnvironment:
				k.result.Environment = append(k.result.Environment, string(content))
			}
		}
		return k.StopTrial("it executed a program")
	case (number == unix.SYS_PAUSE || number == unix.SYS_RT_SIGSUSPEND) && len(k.unreaped) > 0:
		return newFailure(unix.EINTR) // SIGCHLD, for which timeout(1) and dash wait
	case (number == unix.SYS_PAUSE || number == unix.SYS_RT_SIGSUSPEND) && k.getNextAlarm() != nil:
		return k.blockThread(call.Thread, event.NoTimeout, Answer{})
	case number == event.CallFault, number == unix.SYS_TGKILL, number == unix.SYS_PAUSE, number == unix.SYS_RT_SIGSUSPEND:
		return k.StopTrial("it called %s", number)
	case call.GetSpec().Flags&event.FlagDisabled != 0:
		return newFailure(unix.Errno(call.GetSpec().Errno))
	case number == event.CallTLSRead, number == event.CallTLSWrite, number == event.CallAESKey:
		return Answer{}
	case number.IsFork():
		return k.serveFork(call)
	case number == unix.SYS_WAIT4:
		return k.reapChild(call)
	case edit.IsQuery(call):
		answer := k.queries.Emulate(call, k.tail.table, edit.Instant{Monotonic: k.readClock() + k.tail.table.GetClockOffset(), Wall: k.clock.GetWallTime(k.now)})
		return Answer{Result: answer.Result, Buffers: answer.Buffers}
	}
	if index := findDescriptorArgument(call); index >= 0 && !call.Call.IsAccept() {
		return k.serveDescriptorCall(call, int(call.Arguments[index]))
	}
	if answer, isChanged := k.serveChangedPath(call); isChanged {
		return answer
	}
	return k.serveProcessCall(call)
}

func (k *Kernel) serveFork(call *event.Event) Answer {
	const stackArgument = 1
	if len(k.result.Forks) == len(k.tail.forks) {
		return k.StopTrial("it started a further process")
	}
	recorded := k.tail.forks[len(k.result.Forks)]
	k.result.Forks = append(k.result.Forks, recorded.entry.Access)
	if len(k.childTails) == 0 || k.childTails[0].process.ForkAccess != recorded.entry.Access {
		return newRecordedAnswer(recorded)
	}
	k.startProcess(k.childTails[0])
	k.childTails, k.opened, k.trial = k.childTails[1:], nil, &Trial{Respond: k.trial.Respond}
	for _, file := range k.files {
		if !slices.Contains(k.opened, file) {
			k.bindFile(file, file.Description)
			k.opened = append(k.opened, file)
		}
	}
	return Answer{IsChild: true, StackPointer: call.Arguments[stackArgument]}
}

// reapChild returns a child that has been started, since every child ends as recorded.
func (k *Kernel) reapChild(call *event.Event) Answer {
	index := slices.IndexFunc(k.unreaped, func(wait *recordedCall) bool {
		isStarted := !slices.ContainsFunc(k.tail.forks[len(k.result.Forks):], func(fork *recordedCall) bool { return fork.exit.Result == wait.exit.Result })
		return isStarted && (int64(call.Arguments[0]) <= 0 || int64(call.Arguments[0]) == wait.exit.Result)
	})
	if index < 0 {
		return newFailure(unix.ECHILD)
	}
	if call.Arguments[2]&unix.WNOHANG != 0 && k.awaitsSignal(k.unreaped[index].exit.Result) {
		return Answer{}
	}
	answer := newRecordedAnswer(k.unreaped[index])
	k.unreaped = slices.Delete(k.unreaped, index, index+1)
	if status, isChanged := k.trial.WaitStatuses[uint32(answer.Result)]; isChanged {
		answer.Buffers = event.Buffers(nil).Append(event.RoleStruct, binary.LittleEndian.AppendUint32(nil, uint32(status)))
	}
	return answer
}

func newRecordedAnswer(recorded *recordedCall) Answer {
	answer := Answer{Result: recorded.exit.Result}
	for role, content := range recorded.exit.Buffers.All() {
		if role != event.RolePath {
			answer.Buffers = answer.Buffers.Append(role, content)
		}
	}
	return answer
}

// serveProcessCall gives a call without a descriptor the answers of the equal recorded calls in turn, and then the last one again.
func (k *Kernel) serveProcessCall(call *event.Event) Answer {
	key := formatCallKey(call)
	recorded, isExhausted := k.tail.earlierInputs[key], true
	if calls := k.tail.processCalls[key]; len(calls) > 0 {
		recorded, isExhausted = calls[min(k.usedCounts[key], len(calls)-1)], k.usedCounts[key] >= len(calls)
		k.usedCounts[key]++
	}
	switch {
	case isExhausted && call.Call == unix.SYS_SOCKET:
		return Answer{Result: k.addDescriptor(k.newUnrecordedFile(descriptor.KindSocket, ""), 0)}
	case isExhausted && call.Call.IsAccept():
		return k.blockThread(call.Thread, event.NoTimeout, Answer{})
	case recorded == nil || call.Call != unix.SYS_SOCKET && slices.Contains(k.trial.SucceededAccesses, recorded.entry.Access):
		return k.serveUnrecordedCall(call)
	case len(recorded.created) == 2:
		var numbers []byte
		for _, description := range recorded.created {
			numbers = binary.LittleEndian.AppendUint32(numbers, uint32(k.addDescriptor(k.newOpenFile(description), 0)))
		}
		return Answer{Buffers: event.Buffers(nil).Append(event.RoleStruct, numbers)}
	}
	answer := newRecordedAnswer(recorded)
	if len(recorded.created) == 1 {
		answer.Result = k.addDescriptor(k.newOpenFile(recorded.created[0]), 0)
	}
	return answer
}

// serveUnrecordedCall lets a change succeed, and a query for a path find nothing.
func (k *Kernel) serveUnrecordedCall(call *event.Event) Answer {
	path, flags, isOpen := k.parsePathCall(call)
	switch {
	case isOpen && flags&unix.O_ACCMODE != unix.O_RDONLY:
		return Answer{Result: k.addDescriptor(k.newUnrecordedFile(descriptor.KindFile, path), 0)}
	case isOpen || path != "" && call.GetSpec().Flags&event.FlagAccess == 0:
		if !slices.Contains(k.result.UnknownPaths, path) {
			k.result.UnknownPaths = append(k.result.UnknownPaths, path)
		}
		return newFailure(unix.ENOENT)
	case call.Call == unix.SYS_GETRANDOM || call.Call == event.CallRandomBytes:
		const maxSize = 256
		size := min(call.Arguments[1], maxSize)
		return Answer{Result: int64(size), Buffers: event.Buffers(nil).Append(event.RoleStruct, make([]byte, size))}
	case path == "" && call.GetSpec().Flags&event.FlagAccess != 0:
		return k.StopTrial("it called %s", call.Call)
	default:
		return Answer{}
	}
}

func (k *Kernel) serveDescriptorCall(call *event.Event, number int) Answer {
	file, flags := k.files[number], call.GetSpec().Flags
	switch command := call.Arguments[1]; {
	case call.Call == unix.SYS_CLOSE:
		delete(k.files, number)
		return Answer{}
	case file == nil:
		return newFailure(unix.EBADF)
	case call.Call == unix.SYS_DUP:
		return Answer{Result: k.addDescriptor(file, 0)}
	case call.Call == unix.SYS_FCNTL && (command == unix.F_DUPFD || command == unix.F_DUPFD_CLOEXEC):
		return Answer{Result: k.addDescriptor(file, int(call.Arguments[2]))}
	case call.Call == unix.SYS_DUP2 || call.Call == unix.SYS_DUP3:
		k.files[int(command)] = file
		return Answer{Result: int64(command)}
	case call.Call == unix.SYS_EPOLL_CTL:
		file.interests = updateInterests(file.interests, call)
		return Answer{}
	case call.Call == unix.SYS_CONNECT:
		return k.connectSocket(call, file)
	case flags&(event.FlagSend|event.FlagReceive) != 0 && file.Path == descriptor.EventCounterPath:
		return k.serveEventCounter(call, file)
	case flags&event.FlagSend != 0:
		return k.serveSend(call, file)
	case flags&event.FlagReceive != 0 && isStream(file.Description):
		return k.serveReceive(call, file)
	}
	if answer, isChanged := serveChangedFile(call, file); isChanged {
		return answer
	}
	if call.Call == unix.SYS_GETDENTS64 && file.offset == 0 {
		file.offset++
		return k.changeListing(file.Path, k.serveRecordedCall(call, file))
	}
	return k.serveRecordedCall(call, file)
}

// serveRecordedCall returns the answer of the description's next equal call, or else of its previous one.
func (k *Kernel) serveRecordedCall(call *event.Event, f *openFile) Answer {
	key := formatCallKey(call)
	isEqual := func(recorded *recordedCall) bool {
		return recorded.entry.Call == call.Call && (call.Call == unix.SYS_CONNECT || formatCallKey(recorded.entry) == key)
	}
	index := slices.IndexFunc(f.calls[f.callIndex:], isEqual)
	if index >= 0 {
		index += f.callIndex
		f.callIndex = index + 1
	} else if call.Call != unix.SYS_READ && call.Call != unix.SYS_GETDENTS64 {
		index = slices.IndexFunc(f.calls, isEqual)
	}
	switch {
	case index >= 0 && call.Call == unix.SYS_MMAP && f.calls[index].exit.GetErrno() == 0:
		return Answer{Mapping: f.calls[index].exit}
	case index >= 0 && !slices.Contains(k.trial.SucceededAccesses, f.calls[index].entry.Access):
		return newRecordedAnswer(f.calls[index])
	case call.Call == unix.SYS_MMAP:
		return newFailure(unix.ENODEV)
	case call.Call == unix.SYS_IOCTL && call.Arguments[1] == unix.TCGETS:
		return newFailure(unix.ENOTTY)
	case call.Call == unix.SYS_GETSOCKOPT:
		return Answer{Buffers: event.Buffers(nil).Append(event.RoleLength, []byte{4, 0, 0, 0}).Append(event.RoleStruct, make([]byte, 4))}
	case call.Call == unix.SYS_FSTAT || call.Call == unix.SYS_NEWFSTATAT || call.Call == unix.SYS_STATX:
		return convertAnswer(edit.AnswerFileCall(call, nil, new(int64)))
	default:
		return Answer{}
	}
}

// awaitsSignal reports whether the recorded process had yet to kill the child with the process ID pid, which was then still running.
func (k *Kernel) awaitsSignal(pid int64) bool {
	index := slices.IndexFunc(k.tail.kills, func(kill *recordedCall) bool { return int64(kill.entry.Arguments[0]) == pid })
	return index >= 0 && k.isPending(k.tail.kills[index])
}
