package inspect

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/model/masking"
)

// FormatLocation returns PROCESS:NUMBER for an access, and otherwise PROCESS.
func (e *Engine) FormatLocation(record *Record) string {
	if record.Access == nil {
		return e.GetProcessName(record.Process)
	}
	return e.FormatAccess(record.Process, record.AccessNumber)
}

// FormatRecord formats a record in the style of strace. A nil record is an access in a gap.
func (e *Engine) FormatRecord(record *Record) string {
	switch {
	case record == nil:
		return "(in a gap)"
	case record.Gap != nil:
		return "!!! " + display.FormatGap(*record.Gap)
	case record.GetPlaintext() != nil:
		payload := masking.Mask
		if e.Formatter.Reveal || !record.isSecret() {
			payload = e.Formatter.FormatPart(record.preceding, record.GetPlaintext())
		}
		return fmt.Sprintf("%s(%s, %s)", record.Event.Call, e.Formatter.FormatText(record.GetTarget()), payload)
	case record.Access != nil:
		return e.formatAccessRecord(record)
	case record.GetErrno() != 0:
		return fmt.Sprintf("getsockopt(%d<%s>, SO_ERROR) reports %s", record.Event.Arguments[0],
			e.Formatter.FormatText(record.GetTarget()), display.FormatErrno(record.GetErrno()))
	case record.Event.Kind == event.KindEnd:
		return "+++ " + FormatEnd(record.Event.Result) + " +++"
	default:
		return e.Formatter.FormatCall(display.Call{Entry: record.Event, Exit: record.Event, Target: record.GetTarget()})
	}
}

// FormatEnd completes a sentence that starts with the name of a process.
func FormatEnd(waitStatus int64) string {
	if waitStatus == event.UnknownStatus {
		return "ended with an unknown status"
	}
	return display.FormatWaitStatus(waitStatus)
}

func (e *Engine) formatAccessRecord(record *Record) string {
	call := display.Call{Entry: record.Access.Entry, Exit: record.Access.Exit, IsSecret: record.isSecret(), Preceding: record.preceding}
	if number := call.Entry.Call; !number.IsOpen() && number != unix.SYS_CONNECT && !number.IsAccept() {
		call.Target = record.GetTarget()
	}
	if call.Exit != nil && record.Access.IsDiscard() {
		call.Exit = new(*call.Exit)
		call.Exit.Buffers = nil
	}
	text := e.Formatter.FormatCall(call)
	if call.Exit != nil {
		if duration := time.Duration(call.Exit.Time - call.Entry.Time); duration >= time.Millisecond {
			text += " <" + display.FormatDuration(duration) + ">"
		}
	}
	if call.Entry.Thread != 0 {
		text = fmt.Sprintf("[thread %d] %s", call.Entry.Thread, text)
	}
	return text
}
