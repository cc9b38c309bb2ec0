// Package event defines what a recording holds: the events of each process, the
// table of calls that they describe, and the interface through which they are read.
//
// The threads of a recorded process run one at a time, so a process has one totally
// ordered sequence of events:
//
//	Start (Entry | Exit | Input | Gap)* End
//
// An access is an Entry and, unless the process ended inside the call, a later Exit
// with the same access number. Events of other threads may lie between the two.
package event

import (
	"encoding/binary"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Kind is the type of an event. The values are stored in recordings.
type Kind uint8

const (
	// KindStart is the first event of a process. Arguments are indexed by the Start constants.
	KindStart Kind = iota + 1
	// KindEntry precedes an access. It has Arguments and the buffers that the call reads.
	KindEntry
	// KindExit follows an access. It has Result and the buffers that the call wrote, but no Arguments.
	KindExit
	// KindInput is a whole call that is not an access: Arguments, Result and all buffers.
	KindInput
	// KindGap stands for missing events. See NewGapEvent.
	KindGap
	// KindEnd is the last event of a process. Result is its wait status, or UnknownStatus.
	KindEnd
)

// Indexes into the Arguments of a KindStart event.
const (
	StartParent     = iota // the parent's ProcessKey.Number; 0 for the script itself
	StartOrdinal           // 1 for the parent's first child, 2 for its second
	StartPID               // the process ID
	StartForkAccess        // the number of the parent's access that created the process
	StartArgumentCount
)

// EndEarliestTime is an index into the Arguments of a KindEnd event. That argument is 0 if the process recorded its own end.
// Otherwise the process ended between that time and Event.Time, when the agent noticed it. Releases up to 0.3.0 always wrote 0.
const EndEarliestTime = 0

// EndPendingSignals is an index into the Arguments of a KindEnd event. That argument is 0 if it is unknown, and otherwise
// the mask of the blocked signals that were pending at the exit, with the bit of SIGKILL set.
const EndPendingSignals = 1

// UnknownStatus is the Result of a KindEnd event whose wait status was not observed.
const UnknownStatus = -1

// ErrnoRestart is the errno of an access that a signal handler interrupted and that
// the process then issued again as a new access. strace calls it ERESTARTSYS.
const ErrnoRestart syscall.Errno = 512

// MaxArgumentCount is the number of system call argument registers.
const MaxArgumentCount = 6

// Event is one record of one process.
type Event struct {
	// Index counts the events of the process from 0, including those that were lost.
	Index uint64
	// Access is the access number of an Entry or Exit, counted from 1 in the order
	// of entries. It is 0 in other events.
	Access uint64
	// Time is the host's CLOCK_MONOTONIC in nanoseconds. It is 0 in most inputs.
	// A time namespace that the process has entered does not shift it. A clock_gettime has a Time only in such a namespace.
	Time int64
	// Result is the return value, or the negated errno.
	Result int64
	// Arguments are in the form that Normalize gives them. Unused ones are 0.
	Arguments [MaxArgumentCount]uint64
	// Buffers is the memory that the call read or wrote.
	Buffers Buffers
	// Thread is 0 for the first thread of a program and counts up with each new thread.
	Thread uint32
	Call   Call
	Kind   Kind
}

// GetErrno returns the error of a failed call, or 0.
func (e *Event) GetErrno() syscall.Errno {
	const maxErrno = 4095
	if e.Result < 0 && e.Result >= -maxErrno {
		return syscall.Errno(-e.Result)
	}
	return 0
}

// ParseMonotonicReading returns the nanoseconds that a clock_gettime of CLOCK_MONOTONIC has read, and 0 for any other event.
func (e *Event) ParseMonotonicReading() int64 {
	const timespecSize = 16
	if e.Call != unix.SYS_CLOCK_GETTIME || e.Arguments[0] != unix.CLOCK_MONOTONIC {
		return 0
	}
	value := e.Buffers.Find(RoleStruct)
	if len(value) != timespecSize {
		return 0
	}
	return int64(binary.LittleEndian.Uint64(value))*int64(time.Second) + int64(binary.LittleEndian.Uint64(value[8:]))
}

// GetNextIndex returns the Index of the event that follows e.
func (e *Event) GetNextIndex() uint64 {
	if e.Kind == KindGap {
		return e.Index + e.Arguments[gapEventCount]
	}
	return e.Index + 1
}

// Clone returns a copy of e that owns its buffers.
func (e *Event) Clone() Event {
	clone := *e
	clone.Buffers = append(Buffers(nil), e.Buffers...)
	return clone
}
