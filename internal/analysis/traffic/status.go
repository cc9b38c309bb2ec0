package traffic

import (
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// maxStatusCheckCount is the number of checks that are kept between two accesses. The latest are kept.
const maxStatusCheckCount = 16

// statusCheck is a call of the stat or access family, which shows whether a path exists. It is an
// input, with neither a number nor a time, so it becomes a read of the access that follows it.
type statusCheck struct {
	path  string
	state protocol.State
	call  event.Call
}

func (f *fileState) addStatusCheck(input *event.Event, table *descriptor.Table) {
	switch input.Call {
	case unix.SYS_STAT, unix.SYS_LSTAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_ACCESS, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2:
	default:
		return
	}
	errno := input.GetErrno()
	if errno != 0 && errno != unix.ENOENT || len(input.Buffers.Find(event.RolePath)) == 0 { // an empty path names a descriptor
		return
	}
	check := statusCheck{listPaths(input, table)[0], protocol.NewExistence(errno == 0).State, input.Call}
	f.statusChecks = slices.DeleteFunc(f.statusChecks, func(other statusCheck) bool { return other.path == check.path && other.state == check.state })
	if len(f.statusChecks) == maxStatusCheckCount {
		f.statusChecks = slices.Delete(f.statusChecks, 0, 1)
	}
	f.statusChecks = append(f.statusChecks, check)
}

// emitStatusChecks emits the checks that were made between the last timed event and entry.
func (d *Decoder) emitStatusChecks(entry *event.Event) {
	for _, check := range d.files.statusChecks {
		d.files.addOperation(protocol.KindRead, "", check.path, check.state)
		d.emitFileRequest(check.call, entry.Access, d.lastTime+1, entry.Time-1)
	}
	d.files.statusChecks = d.files.statusChecks[:0]
}
