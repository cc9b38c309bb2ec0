package traffic

import (
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// maxStatusCheckCount is the number of checks that are kept between two accesses. Listings and the latest are kept.
const maxStatusCheckCount = 16

// statusCheck is a call of the stat or access family, which shows whether a path exists, or a listing of
// a directory. It is an input, with neither a number nor a time, so it becomes a read of the access that follows it.
type statusCheck struct {
	path  string
	state protocol.State
	call  event.Call
}

func (f *fileState) addStatusCheck(input *event.Event, table *descriptor.Table) {
	switch input.Call {
	case unix.SYS_STAT, unix.SYS_LSTAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_ACCESS, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2:
	case unix.SYS_INOTIFY_ADD_WATCH:
		if watcher := table.Get(int(input.Arguments[0])); watcher != nil && input.GetErrno() == 0 {
			if f.watchedPaths == nil {
				f.watchedPaths = map[watchID]string{}
			}
			f.watchedPaths[watchID{watcher.ID, int32(input.Result)}] = table.ResolvePath(unix.AT_FDCWD, string(input.Buffers.Find(event.RolePath)))
		}
		return
	case unix.SYS_GETDENTS, unix.SYS_GETDENTS64:
		if listed := table.Get(int(input.Arguments[0])); listed != nil && input.GetErrno() == 0 {
			f.keepStatusCheck(statusCheck{listed.Path, protocol.StateExists, input.Call})
		}
		return
	default:
		return
	}
	errno := input.GetErrno()
	if errno != 0 && errno != unix.ENOENT || len(input.Buffers.Find(event.RolePath)) == 0 { // an empty path names a descriptor
		return
	}
	f.keepStatusCheck(statusCheck{listPaths(input, table)[0], protocol.NewExistence(errno == 0).State, input.Call})
}

func (c statusCheck) isListing() bool {
	return c.call == unix.SYS_GETDENTS || c.call == unix.SYS_GETDENTS64
}

func (f *fileState) keepStatusCheck(check statusCheck) {
	f.statusChecks = slices.DeleteFunc(f.statusChecks, func(other statusCheck) bool {
		return other.path == check.path && other.state == check.state && other.isListing() == check.isListing()
	})
	if len(f.statusChecks) == maxStatusCheckCount {
		dropped := max(slices.IndexFunc(f.statusChecks, func(other statusCheck) bool { return !other.isListing() }), 0)
		f.statusChecks = slices.Delete(f.statusChecks, dropped, dropped+1)
	}
	f.statusChecks = append(f.statusChecks, check)
}

// emitStatusChecks emits the checks that were made between the last timed event and entry.
func (d *Decoder) emitStatusChecks(entry *event.Event) {
	for _, check := range d.files.statusChecks {
		d.files.use = FileUse{IsByName: true, IsListing: check.isListing()}
		d.files.addOperation(protocol.KindRead, "", check.path, check.state)
		d.emitFileRequest(check.call, entry.Access, d.lastTime+1, entry.Time-1)
	}
	d.files.statusChecks = d.files.statusChecks[:0]
}
