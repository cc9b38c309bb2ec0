package inspect

import (
	"bytes"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// isTimeout reports whether the record is a wait for descriptors that blocked and then expired.
// Its duration does not suffice, since a busy host also delays a call that does not block.
func (r *Record) isTimeout() bool {
	const minTimeoutNanoseconds = 1e6 // a shorter call only tested for readiness
	if r.Access == nil || r.Access.Exit == nil || r.Access.Exit.Time-r.Access.Entry.Time < minTimeoutNanoseconds {
		return false
	}
	switch entry := r.Access.Entry; {
	case r.Access.GetErrno() == unix.EAGAIN:
		return r.Description.IsSocket() && r.reader.mayHaveTimeout(r.Description)
	case !display.IsPollCall(entry.Call) || r.Access.Exit.Result != 0 || hasZeroTimeout(entry):
		return false
	case entry.Call == unix.SYS_SELECT || entry.Call == unix.SYS_PSELECT6:
		return entry.Arguments[0] != 0 // select without descriptors is a sleep
	default:
		return entry.Arguments[1] != 0
	}
}

// isReadinessTest reports whether a completed access cannot have blocked, so that only a busy host made it slow.
func (r *Record) isReadinessTest() bool {
	if made := r.Access; made.GetErrno() == unix.EAGAIN && r.Description != nil && (made.IsSend() || made.IsReceive()) {
		return !r.Description.IsSocket() || !r.reader.mayHaveTimeout(r.Description)
	}
	return display.IsPollCall(r.Access.Entry.Call) && r.Access.Exit.Result == 0 && hasZeroTimeout(r.Access.Entry)
}

// hasZeroTimeout takes the Entry of a call of the poll family.
func hasZeroTimeout(entry *event.Event) bool {
	switch entry.Call {
	case unix.SYS_POLL:
		return int32(entry.Arguments[2]) == 0
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT:
		return int32(entry.Arguments[3]) == 0
	}
	var timeout []byte // the last buffer
	for _, timeout = range entry.Buffers.All() {
	}
	return len(timeout) > 0 && len(bytes.Trim(timeout, "\x00")) == 0
}

// noteSocketOption remembers the sockets that get SO_RCVTIMEO or SO_SNDTIMEO.
func (r *recordReader) noteSocketOption(input *event.Event, socket *descriptor.Description) {
	if input.Call != unix.SYS_SETSOCKOPT || socket == nil || int32(input.Arguments[1]) != unix.SOL_SOCKET {
		return
	}
	if option := int32(input.Arguments[2]); option == unix.SO_RCVTIMEO || option == unix.SO_SNDTIMEO {
		if r.socketsWithTimeout == nil {
			r.socketsWithTimeout = map[descriptor.ID]bool{}
		}
		r.socketsWithTimeout[socket.ID] = true
	}
}

// mayHaveTimeout is also true of a socket that another process or a listener may have given one.
func (r *recordReader) mayHaveTimeout(socket *descriptor.Description) bool {
	return r.socketsWithTimeout[socket.ID] || int(socket.ID.Process) != r.processIndex || socket.IsAccepted && len(r.socketsWithTimeout) > 0
}

// IsUnfinished reports whether the record is an access inside which its process ended against its will.
func (r *Record) IsUnfinished() bool {
	call := r.Access.Entry.Call
	return r.Access.Exit == nil && call != unix.SYS_EXIT_GROUP && call != unix.SYS_EXIT && call != event.CallSignal
}
