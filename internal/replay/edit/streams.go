package edit

import (
	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// classifyStreamCall covers what printing needs, including the redirections of a shell's `echo >&2` and `echo >/dev/stderr`.
func classifyStreamCall(call *event.Event) Tolerance {
	switch call.Call {
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_FSTAT, unix.SYS_NEWFSTATAT, unix.SYS_IOCTL, unix.SYS_LSEEK, unix.SYS_FCNTL, unix.SYS_DUP2,
		unix.SYS_OPENAT, unix.SYS_GETSOCKNAME:
		return Optional
	default:
		return Required
	}
}

// IsRedirected reports whether a call uses a descriptor that the edited script pointed
// elsewhere, so that an equal recorded call is a different one.
func (p *Process) IsRedirected(call *event.Event) bool {
	return p.added[int(call.Arguments[0])] != nil && classifyStreamCall(call) == Optional
}

func (p *Process) emulateStreamCall(call *event.Event, target target, table *descriptor.Table) Answer {
	switch call.Call {
	case unix.SYS_WRITE, unix.SYS_WRITEV:
		output := append([]byte(nil), call.Buffers.Find(event.RolePayload)...)
		return Answer{Result: int64(len(output)), Output: output, Stream: target.description.GetOutput()}
	case unix.SYS_FSTAT, unix.SYS_NEWFSTATAT:
		return newStatusAnswer(unix.S_IFIFO|0o600, 0)
	case unix.SYS_LSEEK:
		return newFailure(unix.ESPIPE)
	case unix.SYS_GETSOCKNAME:
		return newFailure(unix.ENOTSOCK)
	case unix.SYS_OPENAT:
		return p.addDescriptor(target.description)
	case unix.SYS_FCNTL:
		return p.emulateControl(call, target)
	case unix.SYS_DUP2:
		number := int(call.Arguments[1])
		p.added[number] = target.description
		if table.Get(number) == target.description {
			delete(p.added, number)
		}
		return Answer{Result: int64(number)}
	default:
		return newFailure(unix.ENOTTY)
	}
}
