package edit

// For `echo >&2` a shell saves descriptor 1, may close it, replaces it, and restores it. An edit may add that whatever
// descriptor 1 is, provided that it only prints meanwhile. The recording does not advance until the descriptors are as recorded again.

import (
	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// closedDescription is the entry in Process.added of a descriptor that only the edit has closed.
var closedDescription = new(descriptor.Description)

// IsRedirecting reports whether the edit has closed descriptor 1, or has saved or replaced one that is not a standard stream.
func (p *Process) IsRedirecting(table *descriptor.Table) bool {
	for number, description := range p.added {
		if isOtherFile(description) || number == unix.Stdout && isOtherFile(table.Get(number)) {
			return true
		}
	}
	return false
}

// isOtherFile reports whether description is neither a standard stream nor a source file that the edit has opened.
func isOtherFile(description *descriptor.Description) bool {
	return description != nil && description.GetOutput() == descriptor.NoStream && description.ID.Process != editedFileOwner
}

// ClosesSavedOutput reports whether call closes descriptor 1 after the edit has duplicated it.
func (p *Process) ClosesSavedOutput(call *event.Event, table *descriptor.Table) bool {
	if call.Call == unix.SYS_CLOSE && int(call.Arguments[0]) == unix.Stdout {
		for number, description := range p.added {
			if number >= firstAddedDescriptor && description == p.findTarget(call, table).description {
				return true
			}
		}
	}
	return false
}

// UsesOtherFile reports whether call uses a descriptor that the edit has closed, or its duplicate of one that is not a standard stream.
func (p *Process) UsesOtherFile(call *event.Event) bool {
	return hasDescriptor(call) && isOtherFile(p.added[int(call.Arguments[0])])
}

// EmulateRedirection answers call if it is a step of a redirection of descriptor 1.
func (p *Process) EmulateRedirection(call *event.Event, table *descriptor.Table) (result int64, isEmulated bool) {
	target, number, operand := p.findTarget(call, table), int(call.Arguments[0]), int(call.Arguments[1])
	isSaved := number >= firstAddedDescriptor
	switch {
	case target.description == nil || target.description == closedDescription:
		return 0, false
	case call.Call == unix.SYS_FCNTL && (number == unix.Stdout || isSaved) &&
		(operand == unix.F_GETFD || operand == unix.F_DUPFD || operand == unix.F_DUPFD_CLOEXEC || operand == unix.F_SETFD && isSaved):
		return p.emulateControl(call, target).Result, true
	case p.ClosesSavedOutput(call, table):
		p.added[number] = closedDescription
		return 0, true
	case call.Call == unix.SYS_CLOSE && isSaved:
		delete(p.added, number)
		return 0, true
	case call.Call == unix.SYS_DUP2 && operand == unix.Stdout &&
		(target.description.GetOutput() != descriptor.NoStream || target.description == table.Get(operand)):
		return p.emulateStreamCall(call, target, table).Result, true
	default:
		return 0, false
	}
}

// ApplyCommonCall takes a call that both sides make. A descriptor that it replaces or closes is as recorded again.
func (p *Process) ApplyCommonCall(call *event.Event) {
	switch call.Call {
	case unix.SYS_CLOSE:
		delete(p.added, int(call.Arguments[0]))
	case unix.SYS_DUP2, unix.SYS_DUP3:
		delete(p.added, int(call.Arguments[1]))
	default:
	}
}

// ForgetRestoredStreams removes the override of a standard stream that the recording has meanwhile restored too.
func (p *Process) ForgetRestoredStreams(table *descriptor.Table) {
	for number := unix.Stdout; number <= unix.Stderr; number++ {
		if p.added[number] == table.Get(number) {
			delete(p.added, number)
		}
	}
}
