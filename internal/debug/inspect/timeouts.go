package inspect

import (
	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// isTimeout reports whether the record is a wait for descriptors that blocked and then expired.
// Its duration does not suffice, since a busy host also delays a call that does not block.
func (r *Record) isTimeout() bool {
	const minTimeoutNanoseconds = 1e6 // a shorter call only tested for readiness
	if r.Access == nil || r.Access.Exit == nil || r.Access.Exit.Time-r.Access.Entry.Time < minTimeoutNanoseconds {
		return false
	}
	if r.Access.GetErrno() == unix.EAGAIN {
		return r.Description.IsSocket() && r.reader.mayHaveTimeout(r.Description)
	}
	return r.Access.Entry.GetWaitKind().IsForDescriptors() && r.Access.Exit.Result == 0 && !hasZeroTimeout(r.Access.Entry)
}

// isReadinessTest reports whether a completed access cannot have blocked, so that only a busy host made it slow.
func (r *Record) isReadinessTest() bool {
	if made := r.Access; made.GetErrno() == unix.EAGAIN && r.Description != nil && (made.IsSend() || made.IsReceive()) {
		return !r.Description.IsSocket() || !r.reader.mayHaveTimeout(r.Description)
	}
	return r.Access.Entry.Call.IsPoll() && r.Access.Exit.Result == 0 && hasZeroTimeout(r.Access.Entry)
}

func hasZeroTimeout(entry *event.Event) bool {
	timeout, _ := entry.GetTimeout()
	return timeout == 0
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
