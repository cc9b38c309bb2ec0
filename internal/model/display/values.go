package display

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// GetErrnoName returns a name such as ECONNRESET, or "" for 0.
func GetErrnoName(errno syscall.Errno) string {
	switch errno {
	case 0:
		return ""
	case event.ErrnoRestart:
		return "ERESTARTSYS"
	default:
		return cmp.Or(unix.ErrnoName(errno), fmt.Sprintf("errno_%d", int(errno)))
	}
}

// FormatErrno returns the name and the description, as in "EPIPE (broken pipe)".
func FormatErrno(errno syscall.Errno) string {
	if errno == event.ErrnoRestart {
		return GetErrnoName(errno) + " (restarted after a signal handler)"
	}
	return fmt.Sprintf("%s (%s)", GetErrnoName(errno), errno.Error())
}

// GetSignalName returns a name such as SIGTERM.
func GetSignalName(signal syscall.Signal) string {
	return cmp.Or(unix.SignalName(signal), fmt.Sprintf("signal %d", int(signal)))
}

// GetExitStatus returns what a shell reports for a wait status: the exit code, or 128
// plus the signal number. It returns nil, which is null in JSON, for event.UnknownStatus.
func GetExitStatus(waitStatus int64) *int {
	const signalBase = 128
	switch status := syscall.WaitStatus(waitStatus); {
	case waitStatus == event.UnknownStatus:
		return nil
	case status.Signaled():
		return new(signalBase + int(status.Signal()))
	default:
		return new(status.ExitStatus())
	}
}

// FormatWaitStatus returns "exited with 1", "killed by SIGKILL" or "unknown".
func FormatWaitStatus(waitStatus int64) string {
	switch status := syscall.WaitStatus(waitStatus); {
	case waitStatus == event.UnknownStatus:
		return "unknown"
	case status.Signaled():
		return "killed by " + GetSignalName(status.Signal())
	case status.Stopped():
		return "stopped by " + GetSignalName(status.StopSignal())
	default:
		return fmt.Sprintf("exited with %d", status.ExitStatus())
	}
}

// FormatTime returns the local date and time to the second.
func FormatTime(instant time.Time) string { return instant.Local().Format(time.DateTime) }

// FormatTimeOfDay returns the local time to the microsecond.
func FormatTimeOfDay(instant time.Time) string { return instant.Local().Format("15:04:05.000000") }

// FormatDuration returns duration with three significant digits, as in "1.25ms".
func FormatDuration(duration time.Duration) string {
	precision := time.Nanosecond
	for precision < time.Second && duration.Abs() >= 1000*precision {
		precision *= 10
	}
	return duration.Round(precision).String()
}

// FormatByteCount returns a size in decimal units, as in "30.0 GB".
func FormatByteCount(byteCount int64) string {
	const unitPrefixes = "kMGTPE"
	if byteCount < 1000 {
		return fmt.Sprintf("%d B", byteCount)
	}
	size, index := float64(byteCount)/1000, 0
	for ; size >= 1000; index++ {
		size /= 1000
	}
	return fmt.Sprintf("%.1f %cB", size, unitPrefixes[index])
}

// FormatCount returns "1 access" or "2 accesses".
func FormatCount[T int | int64 | uint64](count T, singular, plural string) string {
	if count == 1 {
		return "1 " + singular
	}
	return fmt.Sprintf("%d %s", count, plural)
}

// FormatGap describes a gap in one line.
func FormatGap(gap event.Gap) string {
	text := "GAP " + gap.Kind.String()
	switch gap.AccessCount {
	case event.UnknownCount:
		text += fmt.Sprintf(": nothing is recorded from access %d on", gap.FirstAccess)
	case 0:
		text += fmt.Sprintf(" at access %d", gap.FirstAccess)
	default:
		text += fmt.Sprintf(": accesses %d-%d are missing", gap.FirstAccess, gap.FirstAccess+uint64(gap.AccessCount)-1)
	}
	if gap.Detail != "" {
		text += " (" + Escape(gap.Detail) + ")"
	}
	return text
}

// DescribeMissingAccesses returns the warning for a result that rests on the selected processes, or "" if no gap hides
// their accesses.
func DescribeMissingAccesses(run string, processes []event.Process, selected []int) string {
	for _, processIndex := range selected {
		for _, gap := range processes[processIndex].Gaps {
			if gap.Kind != event.GapConcurrentThreads && gap.Kind != event.GapUnsupportedCall {
				return fmt.Sprintf("the result may be incomplete: %s of %s has a gap (%s); 'reprise ps' shows all gaps",
					processes[processIndex].Name, run, gap.Kind)
			}
		}
	}
	return ""
}

// FormatAddress formats a sockaddr as HOST:PORT, a path, or @NAME for an abstract socket.
func FormatAddress(address []byte) string {
	const familySize = 2
	if len(address) < familySize {
		return "NULL"
	}
	switch family, parsed := binary.LittleEndian.Uint16(address), descriptor.ParseAddress(address); {
	case !parsed.IsZero():
		return Escape(parsed.String())
	case family == unix.AF_UNIX:
		return "unnamed"
	default:
		return "family " + strconv.Itoa(int(family))
	}
}
