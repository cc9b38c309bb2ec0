package debugger

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/display"
	"reprise/internal/event"
)

// FormatLocation returns PROCESS:NUMBER for an access, and otherwise PROCESS.
func (e *Engine) FormatLocation(record *Record) string {
	if record.Access == nil {
		return e.GetProcessName(record.Process)
	}
	return e.FormatAccess(record.Process, record.AccessNumber)
}

// FormatRecord formats a record in the style of strace.
func (e *Engine) FormatRecord(record *Record) string {
	switch {
	case record.Gap != nil:
		return "!!! " + display.FormatGap(*record.Gap)
	case record.GetPlaintext() != nil:
		payload := display.Mask
		if e.Formatter.Reveal || !record.isSecret() {
			payload = e.Formatter.FormatPayload(record.GetPlaintext())
		}
		return fmt.Sprintf("%s(%s, %s)", record.Event.Call, display.Escape(record.getTarget()), payload)
	case record.Access != nil:
		return e.formatAccessRecord(record)
	case record.getErrno() != 0:
		return fmt.Sprintf("getsockopt(%d<%s>, SO_ERROR) reports %s", record.Event.Arguments[0], display.Escape(record.getTarget()), display.FormatErrno(record.getErrno()))
	case record.Event.Kind == event.KindEnd:
		return "+++ " + formatEnd(record.Event.Result) + " +++"
	default:
		return e.Formatter.FormatCall(display.Call{Entry: record.Event, Exit: record.Event, Target: record.getTarget()})
	}
}

func formatEnd(waitStatus int64) string {
	if waitStatus == event.UnknownStatus {
		return "ended with an unknown status"
	}
	return display.FormatWaitStatus(waitStatus)
}

func (e *Engine) formatAccessRecord(record *Record) string {
	call := display.Call{Entry: record.Access.Entry, Exit: record.Access.Exit, IsSecret: record.isSecret()}
	if number := call.Entry.Call; !isOpenCall(number) && number != unix.SYS_CONNECT && number != unix.SYS_ACCEPT && number != unix.SYS_ACCEPT4 {
		call.Target = record.getTarget()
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
