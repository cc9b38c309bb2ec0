package traffic

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// maxCheckedPathCount bounds fileState.checkedStates.
const maxCheckedPathCount = 1024

// maxStatusCheckCount is the number of checks between two accesses that become requests. They overlap, so ordering them takes quadratic time.
const maxStatusCheckCount = 16

const maxReusedCheckCount = 64

// statusCheck is a call of the stat or access family, which shows whether a path exists, or a listing of
// a directory. It is an input, with neither a number nor a time, so it becomes a read of the access that follows it.
type statusCheck struct {
	namespace   string
	path        string
	state       protocol.State
	isListing   bool
	isOrderOnly bool
	// isSecondary marks a getxattr or a denied check. Those have their own limit, so that they displace no other.
	isSecondary bool
}

// checkCall is the last call that made a statusCheck. device, inode and size are those of a regular file, or 0.
type checkCall struct {
	call          event.Call
	ordinal       int
	device, inode uint64
	size          int64
}

func (f *fileState) addStatusCheck(input *event.Event, table *descriptor.Table) {
	switch input.Call {
	case unix.SYS_STAT, unix.SYS_LSTAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_ACCESS, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2:
	case unix.SYS_READLINK, unix.SYS_READLINKAT, unix.SYS_FSTAT:
	case unix.SYS_FCNTL:
		if locked, command := table.Get(int(input.Arguments[0])), input.Arguments[1]; locked != nil && (command == unix.F_GETLK || command == unix.F_OFD_GETLK) {
			f.keepStatusCheck(statusCheck{namespace: LockNamespace, path: locked.Path, isOrderOnly: true}, checkCall{call: input.Call, device: locked.Device, inode: locked.Inode})
		}
		return
	case unix.SYS_GETXATTR, unix.SYS_LGETXATTR:
		if errno := input.GetErrno(); errno == 0 || errno == unix.ENODATA || errno == unix.ENOENT {
			f.keepStatusCheck(statusCheck{path: listPaths(input, table)[0], state: protocol.NewExistence(errno != unix.ENOENT).State, isOrderOnly: true, isSecondary: true}, checkCall{call: input.Call})
		}
		return
	case unix.SYS_LSEEK:
		if input.Arguments[2] == unix.SEEK_END && input.GetErrno() == 0 {
			f.checkSize(table.Get(int(input.Arguments[0])), input.Result-int64(input.Arguments[1]), input.Call)
		}
		return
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
			f.keepStatusCheck(statusCheck{path: listed.Path, state: protocol.StateExists, isListing: true}, checkCall{call: input.Call})
		}
		return
	default:
		return
	}
	errno := input.GetErrno()
	switch parsed := parseCheckCall(input); {
	case errno == unix.EACCES && len(input.Buffers.Find(event.RolePath)) > 0: // as access reports before a chmod
		f.keepStatusCheck(statusCheck{path: listPaths(input, table)[0], state: protocol.StateExists, isOrderOnly: true, isSecondary: true}, parsed)
	case errno != 0 && errno != unix.ENOENT:
	case len(input.Buffers.Find(event.RolePath)) > 0:
		f.keepStatusCheck(statusCheck{path: listPaths(input, table)[0], state: protocol.NewExistence(errno == 0).State,
			isOrderOnly: input.Call == unix.SYS_READLINK || input.Call == unix.SYS_READLINKAT}, parsed)
	case parsed.inode != 0: // an empty path names a descriptor
		f.checkSize(table.Get(int(input.Arguments[0])), parsed.size, input.Call)
	}
}

// checkSize keeps the check of a descriptor if it shows another size than the open or the last check did, as `tail -f` awaits.
func (f *fileState) checkSize(description *descriptor.Description, size int64, call event.Call) {
	if description == nil || description.Kind != descriptor.KindFile || description.Stream > descriptor.Stdin {
		return
	}
	if previous, isKnown := f.sizes[description.ID]; isKnown && size != previous {
		f.keepStatusCheck(statusCheck{path: description.Path, state: protocol.StateUnknown, isOrderOnly: true}, checkCall{call: call, device: description.Device, inode: description.Inode})
	}
	f.setSize(description, size)
}

func (f *fileState) setSize(description *descriptor.Description, size int64) {
	if f.sizes == nil {
		f.sizes = map[descriptor.ID]int64{}
	}
	f.sizes[description.ID] = size
}

const statusSizeOffset = 48 // in struct stat

func parseCheckCall(input *event.Event) checkCall {
	const inodeOffset, modeOffset = 8, 24 // in struct stat, which starts with the device
	const extendedModeOffset, extendedInodeOffset, extendedSizeOffset, extendedDeviceOffset, minStatusSize = 28, 32, 40, 136, 144
	parsed, status, order := checkCall{call: input.Call}, input.Buffers.Find(event.RoleStruct), binary.LittleEndian
	switch {
	case input.GetErrno() != 0 || len(status) < minStatusSize:
	case input.Call != unix.SYS_STATX && order.Uint16(status[modeOffset:])&unix.S_IFMT == unix.S_IFREG:
		parsed.device, parsed.inode = order.Uint64(status), order.Uint64(status[inodeOffset:])
		parsed.size = int64(order.Uint64(status[statusSizeOffset:]))
	case input.Call == unix.SYS_STATX && order.Uint16(status[extendedModeOffset:])&unix.S_IFMT == unix.S_IFREG:
		parsed.device, parsed.inode = unix.Mkdev(order.Uint32(status[extendedDeviceOffset:]), order.Uint32(status[extendedDeviceOffset+4:])), order.Uint64(status[extendedInodeOffset:])
		parsed.size = int64(order.Uint64(status[extendedSizeOffset:]))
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
func (d *Decoder) emitStatusChecks(entry *event.Event, made *access.Access) {
	files := &d.files
	checks := slices.SortedFunc(maps.Keys(files.statusChecks), func(first, second statusCheck) int {
		return cmp.Compare(files.statusChecks[first].ordinal, files.statusChecks[second].ordinal)
	})
	checks = slices.DeleteFunc(checks, func(check statusCheck) bool { // as `ls -l` makes after each stat
		_, isRepeated := files.statusChecks[statusCheck{path: check.path, state: check.state}]
		return check.isSecondary && isRepeated
	})
	secondaryCount := len(slices.DeleteFunc(slices.Clone(checks), func(check statusCheck) bool { return !check.isSecondary }))
	// Listings are the last to be left out.
	listingCount := len(slices.DeleteFunc(slices.Clone(checks), func(check statusCheck) bool { return !check.isListing }))
	type checkClass struct{ isListing, isSecondary bool }
	excessCounts := map[checkClass]int{
		{}: len(checks) - secondaryCount - maxStatusCheckCount, {isListing: true}: listingCount - maxStatusCheckCount, {isSecondary: true}: secondaryCount - maxStatusCheckCount,
	}
	for _, check := range checks {
		last, class := files.statusChecks[check], checkClass{check.isListing, check.isSecondary}
		if excessCounts[class]--; excessCounts[class] >= 0 {
			if d.handler.OnExcessCheck != nil {
				d.handler.OnExcessCheck(check.path, last.device, last.inode, entry)
			}
			continue
		}
		isByName := check.state != protocol.StateUnknown
		if !isByName && check.namespace == "" && made != nil && made.Description != nil && made.Description.Path == check.path && (made.IsReceive() || made.IsSend()) {
			continue // that access gets the edge
		}
		files.use = FileUse{Device: last.device, Inode: last.inode, IsByName: isByName, IsListing: check.isListing, IsOrderOnly: check.isOrderOnly, ShowsChange: isByName && files.updateState(check)}
		files.request.IsBlocking = check.namespace != "" // so that it follows a release during the interval
		files.addOperation(protocol.KindRead, check.namespace, check.path, check.state)
		d.emitFileRequest(last.call, entry.Access, d.lastTime+1, entry.Time-1)
	}
	if clear(files.statusChecks); files.checkCount > maxReusedCheckCount { // each later pass would take the time of its largest size
		files.statusChecks, files.checkCount = map[statusCheck]checkCall{}, 0
	}
}

// updateState reports whether check differs from the last one of its path.
func (f *fileState) updateState(check statusCheck) bool {
	previous, isKnown := f.checkedStates[check.path]
	if !isKnown && len(f.checkedStates) == maxCheckedPathCount {
		clear(f.checkedStates)
	}
	f.checkedStates[check.path] = check.state
	return isKnown && previous != check.state
}
