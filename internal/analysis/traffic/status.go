package traffic

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// maxCheckedPathCount bounds fileState.checkedStates.
const maxCheckedPathCount = 1024

// statusCheck is a call of the stat or access family, which shows whether a path exists, or a listing of
// a directory. It is an input, with neither a number nor a time, so it becomes a read of the access that follows it.
type statusCheck struct {
	path      string
	state     protocol.State
	isListing bool
}

// checkCall is the last call that made a statusCheck. device and inode are those of a regular file, or 0.
type checkCall struct {
	call          event.Call
	ordinal       int
	device, inode uint64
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
			f.keepStatusCheck(statusCheck{listed.Path, protocol.StateExists, true}, checkCall{call: input.Call})
		}
		return
	default:
		return
	}
	errno := input.GetErrno()
	if errno != 0 && errno != unix.ENOENT || len(input.Buffers.Find(event.RolePath)) == 0 { // an empty path names a descriptor
		return
	}
	f.keepStatusCheck(statusCheck{listPaths(input, table)[0], protocol.NewExistence(errno == 0).State, false}, parseCheckCall(input))
}

func parseCheckCall(input *event.Event) checkCall {
	const inodeOffset, modeOffset = 8, 24 // in struct stat, which starts with the device
	const extendedModeOffset, extendedInodeOffset, extendedDeviceOffset, minStatusSize = 28, 32, 136, 144
	parsed, status, order := checkCall{call: input.Call}, input.Buffers.Find(event.RoleStruct), binary.LittleEndian
	switch {
	case input.GetErrno() != 0 || len(status) < minStatusSize:
	case input.Call != unix.SYS_STATX && order.Uint16(status[modeOffset:])&unix.S_IFMT == unix.S_IFREG:
		parsed.device, parsed.inode = order.Uint64(status), order.Uint64(status[inodeOffset:])
	case input.Call == unix.SYS_STATX && order.Uint16(status[extendedModeOffset:])&unix.S_IFMT == unix.S_IFREG:
		parsed.device, parsed.inode = unix.Mkdev(order.Uint32(status[extendedDeviceOffset:]), order.Uint32(status[extendedDeviceOffset+4:])), order.Uint64(status[extendedInodeOffset:])
	}
	return parsed
}

func (f *fileState) keepStatusCheck(check statusCheck, last checkCall) {
	if f.statusChecks == nil {
		f.statusChecks, f.checkedStates = map[statusCheck]checkCall{}, map[string]protocol.State{}
	}
	last.ordinal, f.checkCount = f.checkCount, f.checkCount+1
	f.statusChecks[check] = last
}

// emitStatusChecks emits the checks that were made between the last timed event and entry.
func (d *Decoder) emitStatusChecks(entry *event.Event) {
	files := &d.files
	for _, check := range slices.SortedFunc(maps.Keys(files.statusChecks), func(first, second statusCheck) int {
		return cmp.Compare(files.statusChecks[first].ordinal, files.statusChecks[second].ordinal)
	}) {
		last := files.statusChecks[check]
		previous, isKnown := files.checkedStates[check.path]
		if !isKnown && len(files.checkedStates) == maxCheckedPathCount {
			clear(files.checkedStates)
		}
		files.checkedStates[check.path] = check.state
		files.use = FileUse{Device: last.device, Inode: last.inode, IsByName: true, IsListing: check.isListing, ShowsChange: isKnown && previous != check.state}
		files.addOperation(protocol.KindRead, "", check.path, check.state)
		d.emitFileRequest(last.call, entry.Access, d.lastTime+1, entry.Time-1)
	}
	clear(files.statusChecks)
}
