package descriptor

import (
	"cmp"
	"encoding/binary"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// ApplyEntry updates the table for an Entry. The kernel frees a descriptor when close
// starts, so another thread may receive the same number before the Exit of the close.
func (t *Table) ApplyEntry(entry *event.Event) {
	t.SelectThread(entry.Thread)
	switch entry.Call.GetEffects().Descriptor {
	case event.DescriptorClose:
		t.closeDescriptor(int(entry.Arguments[0]))
	case event.DescriptorCloseRange:
		if entry.Arguments[2]&^(unix.CLOSE_RANGE_CLOEXEC|unix.CLOSE_RANGE_UNSHARE) != 0 {
			return // EINVAL
		}
		if entry.Arguments[2]&unix.CLOSE_RANGE_UNSHARE != 0 && uint32(entry.Arguments[0]) <= uint32(entry.Arguments[1]) {
			t.unshareDescriptors(entry.Thread)
		}
		first, last := int(uint32(entry.Arguments[0])), min(int(uint32(entry.Arguments[1])), len(t.slots)-1)
		for number := first; number <= last; number++ {
			if entry.Arguments[2]&unix.CLOSE_RANGE_CLOEXEC != 0 {
				t.setCloseOnExec(number, true)
			} else {
				t.closeDescriptor(number)
			}
		}
	default:
	}
}

// ApplyInput updates the table for an input.
func (t *Table) ApplyInput(input *event.Event) {
	t.SelectThread(input.Thread)
	t.applyThreadInput(input)
	number := int(input.Arguments[0])
	switch request := uint32(input.Arguments[1]); {
	case input.Call == event.CallImage:
		t.closeOnExec()
	case input.Call == event.CallDescriptorState:
		t.applyState(input)
	case input.GetErrno() != 0:
	case input.Call == unix.SYS_FCNTL && request == unix.F_SETFD:
		t.setCloseOnExec(number, input.Arguments[2]&unix.FD_CLOEXEC != 0)
	case input.Call == unix.SYS_IOCTL && (request == event.IoctlSetCloseOnExec || request == event.IoctlClearCloseOnExec):
		t.setCloseOnExec(number, request == event.IoctlSetCloseOnExec)
	case input.Call == unix.SYS_IOCTL:
		t.applyTerminalControl(input)
	case input.Call == unix.SYS_SETSOCKOPT && request == unix.SOL_SOCKET && input.Arguments[2] == unix.SO_BROADCAST:
		t.update(number, func(d *Description) { d.MayBroadcast = true })
	case input.Call == unix.SYS_MMAP && input.Arguments[1] == event.SemaphoreSize:
		t.mapSemaphore(uint64(input.Result), t.Get(int(input.Arguments[4])))
	case input.Call == unix.SYS_MUNMAP:
		delete(t.semaphoreFiles, input.Arguments[0])
	case input.Call == unix.SYS_CLOCK_GETTIME && input.Arguments[0] == unix.CLOCK_MONOTONIC:
		if t.clockOffset = 0; input.Time != 0 {
			t.clockOffset = input.ParseMonotonicReading() - input.Time
		}
	case input.Call == unix.SYS_SETNS:
		t.applyNamespaceChange(input)
	case input.Call == unix.SYS_SETSID:
		t.isSessionLeader, t.controllingTerminal = true, nil
	}
}

// ApplyExit updates the table for a completed access.
func (t *Table) ApplyExit(entry, exit *event.Event) {
	t.SelectThread(entry.Thread)
	number, result, effects := int(entry.Arguments[0]), int(exit.Result), entry.GetEffects()
	if effects.Descriptor == event.DescriptorConnect || IsFastOpen(entry, t.Get(number)) {
		t.applyConnect(entry, exit)
	}
	if result < 0 {
		return
	}
	switch effects.Descriptor {
	case event.DescriptorNone:
		t.applyUse(entry, exit)
	case event.DescriptorOpen:
		t.applyOpen(entry, exit)
	case event.DescriptorSocket:
		t.create(entry, result, t.describeSocket(entry))
	case event.DescriptorAccept:
		t.applyAccept(entry, exit)
	case event.DescriptorEpoll:
		t.create(entry, result, Description{Kind: KindEpoll})
	case event.DescriptorEventCounter:
		t.create(entry, result, Description{Path: EventCounterPath})
	case event.DescriptorSignalQueue:
		if result != number {
			t.create(entry, result, Description{Path: SignalQueuePath})
		}
	case event.DescriptorOther:
		t.create(entry, result, describeOther(entry))
	case event.DescriptorPipe:
		t.createPair(entry, exit, Description{Kind: KindPipe})
	case event.DescriptorSocketPair:
		t.createPair(entry, exit, t.describeSocket(entry))
	case event.DescriptorDuplicate, event.DescriptorReplace:
		if result != number {
			t.install(result, t.getHandle(number), entry.SetsCloseOnExec())
		}
	case event.DescriptorBind:
		t.updateLocalAddress(number, exit)
	case event.DescriptorChangeDirectory:
		t.workingDirectory = cmp.Or(t.ResolvePaths(entry)[0], t.ResolvePath(number, "."))
	case event.DescriptorClose, event.DescriptorCloseRange, event.DescriptorConnect: // these also apply if the call fails
	}
}

// applyUse takes a call that succeeded and has no DescriptorEffect, but may change the state of a description.
func (t *Table) applyUse(entry, exit *event.Event) {
	number, flags := int(entry.Arguments[0]), entry.Call.GetSpec().Flags
	switch {
	case flags&event.FlagAddLocalAddress != 0:
		if description := t.Get(number); description.IsDatagram() && description.Local.IsZero() {
			t.updateLocalAddress(number, exit)
		}
	case flags&event.FlagReceive != 0 && entry.Call.GetEffects().CloseOnExec.Mask != 0:
		t.receiveStreams(entry, exit)
	case entry.Call == unix.SYS_EPOLL_CTL:
		t.applyEpollControl(entry)
	case entry.Call == unix.SYS_FLOCK:
		t.update(number, func(d *Description) {
			d.IsLocked = entry.Arguments[1]&unix.LOCK_UN == 0 && d.ID.Process == t.processIndex
		})
	case entry.Call == unix.SYS_CLONE && entry.Arguments[0]&unix.CLONE_THREAD != 0:
		t.addThread(entry.Arguments[0])
	case entry.Call.IsExec():
		t.closeOnExec()
	}
}

// IsFastOpen reports whether an Entry is a send that also connects description, which may be nil.
func IsFastOpen(entry *event.Event, description *Description) bool {
	return entry.GetMessageFlags()&unix.MSG_FASTOPEN != 0 && entry.Call.GetSpec().Flags&event.FlagSend != 0 &&
		description.IsSocket() && !description.IsDatagram()
}

func describeOther(entry *event.Event) Description {
	if entry.Call == unix.SYS_MQ_OPEN {
		return Description{Path: "/dev/mqueue/" + string(entry.Buffers.Find(event.RolePath))}
	}
	return Description{}
}

func (t *Table) closeOnExec() {
	t.removeOtherThreads()
	t.semaphoreFiles = nil
	for number, current := range t.slots {
		if current.isCloseOnExec {
			t.closeDescriptor(number)
		}
	}
}

func (t *Table) create(entry *event.Event, number int, description Description) {
	description.ID.Process, description.ID.Access = t.processIndex, entry.Access
	t.install(number, &handle{description: &description}, entry.SetsCloseOnExec())
}

func (t *Table) createPair(entry, exit *event.Event, description Description) {
	numbers := exit.Buffers.Find(event.RoleStruct)
	if len(numbers) < 8 {
		return
	}
	description.IsPair = true
	for ordinal, accessMode := range []int{unix.O_RDONLY, unix.O_WRONLY} {
		description.ID.Ordinal = int32(ordinal)
		if inodes := exit.Buffers.Find(event.RolePairInodes); len(inodes) == 16 {
			description.pairInode = binary.LittleEndian.Uint64(inodes[8*ordinal:])
		}
		if description.Kind == KindPipe {
			description.OpenFlags = accessMode
		}
		t.create(entry, int(int32(binary.LittleEndian.Uint32(numbers[4*ordinal:]))), description)
	}
}

func (t *Table) describeSocket(entry *event.Event) Description {
	socketType := int(entry.Arguments[1]) &^ (unix.SOCK_CLOEXEC | unix.SOCK_NONBLOCK)
	return Description{Kind: KindSocket, Family: int(entry.Arguments[0]), SocketType: socketType, Protocol: int(entry.Arguments[2]), Network: t.network}
}

func (t *Table) updateLocalAddress(number int, exit *event.Event) {
	if local := t.ResolveAddress(exit.Buffers.Find(event.RoleLocalAddress)); !local.IsZero() {
		t.update(number, func(d *Description) { d.Local = local })
	}
}

// applyConnect also records the address of a connect that failed, so that the failure has a peer.
func (t *Table) applyConnect(entry, exit *event.Event) {
	number, remote := int(entry.Arguments[0]), t.ResolveAddress(entry.Buffers.Find(event.RolePeerAddress))
	if errno := exit.GetErrno(); errno == unix.EISCONN || errno == unix.EALREADY {
		return
	}
	t.updateLocalAddress(number, exit)
	t.update(number, func(d *Description) {
		d.Remote, d.RemoteZone = remote, ParseZone(entry.Buffers.Find(event.RolePeerAddress))
	})
}

func (t *Table) applyAccept(entry, exit *event.Event) {
	accepted := Description{
		Kind: KindSocket, SocketType: unix.SOCK_STREAM, IsAccepted: true,
		Local:  t.ResolveAddress(exit.Buffers.Find(event.RoleLocalAddress)),
		Remote: t.ResolveAddress(exit.Buffers.Find(event.RoleRemoteAddress)),
	}
	if accepted.Remote.IsZero() { // getpeername fails once the connection is reset
		accepted.Remote = t.ResolveAddress(exit.Buffers.Find(event.RolePeerAddress))
	}
	if listener := t.Get(int(entry.Arguments[0])); listener != nil && !listener.IsReceived {
		accepted.Family, accepted.SocketType = listener.Family, listener.SocketType
		if listener.Local.Path != "" {
			accepted.Local = listener.Local
		}
	}
	if credentials := exit.Buffers.Find(event.RoleCredentials); len(credentials) >= 4 {
		accepted.PeerPID = binary.LittleEndian.Uint32(credentials)
	}
	t.create(entry, int(exit.Result), accepted)
}

func (t *Table) applyOpen(entry, exit *event.Event) {
	flags := entry.GetOpenFlags()
	opened := Description{Kind: KindFile, OpenFlags: flags, Path: t.ResolvePaths(entry)[0]}
	if reopened := t.getPathHandle(opened.Path, entry.Thread); reopened != nil {
		if original := reopened.description; original.Kind != KindFile || original.Stream != NoStream {
			t.install(int(exit.Result), reopened, flags&unix.O_CLOEXEC != 0)
			return
		}
		opened.Path = reopened.description.Path // with its own flags and locks
	}
	if resolved := exit.Buffers.Find(event.RoleFilePath); len(resolved) > 0 && resolved[0] == '/' {
		opened.Path = string(resolved)
	}
	if status, isValid := exit.GetFileStatus(); isValid {
		opened.Device, opened.Inode, opened.Kind = status.Device, status.Inode, getKindOfMode(status.Mode)
		if output := t.findOutput(opened.Device, opened.Inode); output != nil && flags&unix.O_ACCMODE != unix.O_RDONLY {
			opened.Stream = output.Stream // another name of the stream, such as a symbolic link to /dev/stdout
		}
	}
	if opened.Kind == KindDevice {
		opened.ConsoleName = formatConsoleName(event.ParseDeviceNumber(exit.Buffers.Find(event.RoleFileStatus)))
	}
	t.identifyTerminal(&opened)
	t.create(entry, int(exit.Result), opened)
	t.acquireTerminal(t.Get(int(exit.Result)))
}

// parseDescriptorPath returns the descriptor that a path such as /dev/fd/3 names, or -1.
func (t *Table) parseDescriptorPath(name string) int {
	if !strings.HasPrefix(name, "/dev/") && !strings.HasPrefix(name, "/proc/") {
		return -1
	}
	for number, streamPath := range []string{"/dev/stdin", "/dev/stdout", "/dev/stderr"} {
		if name == streamPath {
			return number
		}
	}
	for _, prefix := range []string{"/dev/fd/", "/proc/self/fd/", "/proc/thread-self/fd/", "/proc/" + strconv.Itoa(int(t.pid)) + "/fd/"} {
		if suffix, hasPrefix := strings.CutPrefix(name, prefix); hasPrefix {
			if number, err := strconv.Atoi(suffix); err == nil {
				return number
			}
		}
	}
	return -1
}
