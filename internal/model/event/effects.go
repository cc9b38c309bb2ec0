package event

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Effects are the columns of the call table that say what a call does in the kernel. Code that classifies
// calls reads these, and keeps no list of call numbers. table_effects.go has the rows.
type Effects struct {
	// Paths has an element for each RolePath buffer of the Spec, in order.
	Paths [MaxPathCount]FileEffect
	// File is the effect on the file of the descriptor in argument 0. If the call has a path too, it applies when that is empty.
	File       FileEffect
	Tables     TableUse
	Descriptor DescriptorEffect
	Process    ProcessEffect
	Wait       WaitKind
	Timeout    TimeoutSpec
	// OpenFlags are the O_ flags of an open, and MessageFlags the MSG_ flags of a send or receive.
	// CloseOnExec is nonzero if the descriptors that the call creates or receives have FD_CLOEXEC.
	OpenFlags, MessageFlags, CloseOnExec BitField
}

// MaxPathCount bounds the RolePath buffers of a call.
const MaxPathCount = 2

// FileEffect says what a call that succeeds does to one file.
type FileEffect uint8

// The file effects. IsChange is true from FileChangeStatus on.
const (
	FileNone           FileEffect = iota
	FileText                      // the RolePath buffer names no file that the call resolves, as with the content of a symbolic link
	FileOpen                      // depends on Effects.OpenFlags
	FileCheck                     // reports whether the file exists, and its status
	FileReadLink                  // reads a symbolic link
	FileReadAttributes            // reads extended attributes, inode flags or the status of the file system
	FileLookup                    // needs the file and reports nothing about it, as chdir does
	FileWatch                     // subscribes to its changes
	FileExecute                   // runs it
	FileLink                      // gives it another name
	FileRead                      // reads its content
	FileSeek                      // moves the position, which may show the size
	FileList                      // reads the entries of a directory
	FileQueryLock                 // reports a conflicting lock
	FileChangeStatus              // changes its mode, owner, times or attributes
	FileLock                      // acquires or releases a lock
	FileWrite                     // changes its content or size
	FileCreate                    // adds a directory entry, and fails with EEXIST if there is one
	FileRemove                    // removes a directory entry, and fails with ENOENT if there is none
	FileReplace                   // makes the path name another file, as the target of rename or mount
)

// IsChange reports whether another process can observe the effect. See Event.IsWritingOpen for FileOpen.
func (f FileEffect) IsChange() bool { return f >= FileChangeStatus }

// ChangesName reports whether the effect adds, removes or replaces a directory entry.
func (f FileEffect) ChangesName() bool { return f >= FileCreate }

// DescriptorEffect says what a call does to the descriptor table.
type DescriptorEffect uint8

// The descriptor effects. A single new descriptor is the result of the call, and a pair its RoleStruct.
const (
	DescriptorNone            DescriptorEffect = iota
	DescriptorOpen                             // opens the file of its path
	DescriptorSocket                           // creates a socket
	DescriptorAccept                           // creates a socket from the listener in argument 0
	DescriptorEpoll                            // creates an epoll instance
	DescriptorEventCounter                     // creates an eventfd
	DescriptorSignalQueue                      // creates a signalfd, or changes that in argument 0
	DescriptorOther                            // creates a description of another kind, whose identity is not recorded
	DescriptorPipe                             // creates both ends of a pipe
	DescriptorSocketPair                       // creates two connected sockets
	DescriptorDuplicate                        // duplicates argument 0 to a free number
	DescriptorReplace                          // duplicates argument 0 to argument 1
	DescriptorClose                            // closes argument 0
	DescriptorCloseRange                       // closes those from argument 0 to argument 1
	DescriptorConnect                          // gives the socket in argument 0 a remote and a local address
	DescriptorBind                             // gives it a local address
	DescriptorChangeDirectory                  // changes the working directory
)

// ProcessEffect says what a call does to its process.
type ProcessEffect uint8

// The process effects. A clone that creates a thread is recorded as CallThreadCreate.
const (
	ProcessNone ProcessEffect = iota
	ProcessFork
	ProcessExec
)

// WaitKind says what a call waits for, if waiting is its purpose. Sends, receives, connect and accept have WaitNone.
type WaitKind uint8

// The kinds of wait.
const (
	WaitNone   WaitKind = iota
	WaitSleep           // only for its timeout
	WaitPoll            // for the descriptors in an array of struct pollfd
	WaitSelect          // for those in three fd_sets
	WaitEpoll           // for those of the epoll instance in argument 0
	WaitChild
	WaitSignal
	WaitFileLock
	WaitSemaphore
)

// IsForDescriptors reports whether the call waits for descriptors, and returns 0 on a timeout.
func (w WaitKind) IsForDescriptors() bool { return w == WaitPoll || w == WaitSelect || w == WaitEpoll }

// TimeoutSpec locates the timeout of a call. Unit is 0 if there is none.
type TimeoutSpec struct {
	Argument uint8
	// Unit is that of an integer argument, or that of the second member of the timespec or timeval to which the argument points.
	Unit time.Duration
}

// BitField is the bits Mask of one argument, together with those that the call itself implies. The zero value has no bits.
type BitField struct {
	Argument      uint8
	Mask, Implied uint32
}

// GetValue returns the bits of an Entry or Input.
func (b BitField) GetValue(e *Event) uint64 {
	return e.Arguments[b.Argument]&uint64(b.Mask) | uint64(b.Implied)
}

var noEffects Effects

// GetEffects returns the call's effects, without those of its variants. Callers do not modify them.
func (c Call) GetEffects() *Effects {
	if c >= CallCount {
		return &noEffects
	}
	return &callEffects[c]
}

// GetEffects returns the effects of the call, or of its variant, for an event that has Arguments.
func (e *Event) GetEffects() *Effects {
	if e.Call == unix.SYS_FCNTL || e.Call == unix.SYS_IOCTL {
		if effects := variantEffects[variantKey{e.Call, uint32(e.Arguments[1])}]; effects != nil {
			return effects
		}
	}
	if e.Call == unix.SYS_MOUNT && isPropagationChange(e.Arguments[3]) {
		return &propagationEffects
	}
	return e.Call.GetEffects()
}

// IsOpen reports whether the call opens a file by its path.
func (c Call) IsOpen() bool { return c.GetEffects().Descriptor == DescriptorOpen }

// IsAccept reports whether the call accepts a connection.
func (c Call) IsAccept() bool { return c.GetEffects().Descriptor == DescriptorAccept }

// IsFork reports whether the call creates a process.
func (c Call) IsFork() bool { return c.GetEffects().Process == ProcessFork }

// IsExec reports whether the call replaces the program of its process.
func (c Call) IsExec() bool { return c.GetEffects().Process == ProcessExec }

// IsRename reports whether the call moves a file from its first path to its second.
func (c Call) IsRename() bool { return c.GetEffects().Paths == paths{FileRemove, FileReplace} }

// IsPoll reports whether the call waits for descriptors, and returns 0 on a timeout.
func (c Call) IsPoll() bool { return c.GetEffects().Wait.IsForDescriptors() }

// GetOpenFlags returns the O_ flags of the Entry of an open, and 0 for other calls.
func (e *Event) GetOpenFlags() int { return int(e.Call.GetEffects().OpenFlags.GetValue(e)) }

// IsWritingOpen reports whether an Entry opens a file for writing.
func (e *Event) IsWritingOpen() bool { return e.GetOpenFlags()&unix.O_ACCMODE != unix.O_RDONLY }

// GetMessageFlags returns the MSG_ flags of the Entry of a send or receive, and 0 for other calls.
func (e *Event) GetMessageFlags() uint64 { return e.Call.GetEffects().MessageFlags.GetValue(e) }

// SetsCloseOnExec reports whether the descriptors that the call of an Entry creates or receives have FD_CLOEXEC.
func (e *Event) SetsCloseOnExec() bool { return e.GetEffects().CloseOnExec.GetValue(e) != 0 }

// GetWaitKind returns what the call of an Entry waits for. A poll or select without descriptors is a sleep.
func (e *Event) GetWaitKind() WaitKind {
	kind := e.GetEffects().Wait
	if kind == WaitPoll && e.Arguments[1] == 0 || kind == WaitSelect && e.Arguments[0] == 0 {
		return WaitSleep
	}
	return kind
}

// NoTimeout is the timeout of a call that may wait forever.
const NoTimeout time.Duration = -1

// GetTimeout returns the timeout of an Entry, or NoTimeout. With TIMER_ABSTIME it is the deadline of clock_nanosleep.
// isKnown is false if the call got a timeout that the shim does not capture, as with epoll_pwait2.
func (e *Event) GetTimeout() (timeout time.Duration, isKnown bool) {
	spec := e.Call.GetEffects().Timeout
	argument := e.Arguments[spec.Argument]
	switch {
	case spec.Unit == 0:
		return NoTimeout, true
	case ArgumentType(e.Call.GetSpec().Arguments[spec.Argument]) == ArgumentInt:
		return max(time.Duration(int32(argument))*spec.Unit, NoTimeout), true
	case argument == 0:
		return NoTimeout, true
	}
	content := e.findTimeoutBuffer(spec.Argument)
	if len(content) != sizeTime {
		return NoTimeout, false
	}
	const maxSeconds = math.MaxInt64/uint64(time.Second) - 1
	seconds, fraction := binary.LittleEndian.Uint64(content), binary.LittleEndian.Uint64(content[sizeLong:])
	return time.Duration(min(seconds, maxSeconds))*time.Second + time.Duration(fraction)*spec.Unit, true
}

// findTimeoutBuffer returns the memory of the pointer in argument, or nil. A captured timeout is the last buffer of its Entry.
func (e *Event) findTimeoutBuffer(argument uint8) (content []byte) {
	if !slices.ContainsFunc(e.Call.GetSpec().Buffers, func(buffer BufferSpec) bool { return buffer.Argument == argument }) {
		return nil
	}
	for _, buffer := range e.Buffers.All() {
		content = buffer
	}
	return content
}

// Path is one path of a call.
type Path struct {
	// Name is empty if the call has no such path, or uses the descriptor instead.
	Name   []byte
	Effect FileEffect
	// Directory is the descriptor to which a relative Name refers, or unix.AT_FDCWD.
	Directory int
}

// ListPaths returns the paths of an Entry or Input at their indexes in Effects.Paths. One with FileText has no Name.
func (e *Event) ListPaths() (listed [MaxPathCount]Path) {
	effects := &e.GetEffects().Paths
	if effects[0] == FileNone {
		return listed
	}
	spec, index := e.Call.GetSpec(), 0
	for role, name := range e.Buffers.All() {
		if role != RolePath || index == MaxPathCount || effects[index] == FileNone {
			continue
		}
		listed[index] = Path{Effect: effects[index], Directory: unix.AT_FDCWD}
		if effects[index] != FileText {
			listed[index].Name = name
		}
		argument := spec.Buffers[index].Argument
		followsDescriptor := argument > 0 && ArgumentType(spec.Arguments[argument-1]) == ArgumentDescriptor
		if followsDescriptor && effects[index] != FileWatch { // that descriptor is an inotify instance
			listed[index].Directory = int(int32(e.Arguments[argument-1]))
		}
		index++
	}
	return listed
}

// GetFileEffect returns the effect of an Entry or Input on the file of the descriptor in argument 0.
func (e *Event) GetFileEffect() FileEffect {
	effects := e.GetEffects()
	if effects.Paths[0] > FileText && len(e.Buffers.Find(RolePath)) > 0 {
		return FileNone
	}
	return effects.File
}
