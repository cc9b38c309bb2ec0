package traffic

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// maxCheckedPathCount bounds fileState.checkedStates.
const maxCheckedPathCount = 1024

// checkedStateMask selects the protocol.State in an element of fileState.checkedStates. The other bits hash the path.
const checkedStateMask = 0xff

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
	// isChange marks the few inputs that change a file, such as the ioctl of chattr. They become writes.
	isChange bool
	// isSecondary marks a getxattr or a check that failed for a path that exists. Those have their own limit, so that they displace no other.
	isSecondary bool
}

// checkCall is the last call that made a statusCheck. device and inode are those of a regular file, or 0.
type checkCall struct {
	call          event.Call
	errno         unix.Errno // of a stat or access
	ordinal       int
	previousTime  int64 // of the last timed event before it
	device, inode uint64
	// changeTime is the result of getStatusChangeTime.
	changeTime int64
	// hasRecurred says that the path had the opposite state between two such calls.
	hasRecurred bool
}

// getStatusChangeTime returns the st_ctime of a regular file whose status was changed after its content, or 0.
func getStatusChangeTime(status event.FileStatus) int64 {
	if !status.IsRegular() || status.ChangeTime == status.ModificationTime {
		return 0
	}
	return status.ChangeTime
}

func (d *Decoder) isSkippedCheck(input *event.Event) bool {
	if d.handler.SkipsCheck == nil || input.GetEffects().Paths[0] != event.FileCheck {
		return false
	}
	path := input.Buffers.Find(event.RolePath)
	return len(path) > 0 && path[0] == '/' && d.handler.SkipsCheck(string(path))
}

func (f *fileState) addInput(input *event.Event, table *descriptor.Table, times directoryTimes) {
	effects := input.GetEffects()
	if effects.Paths[0] == event.FileNone && effects.File == event.FileNone {
		return
	}
	f.kernelUse.network = table.GetNetworkNamespace()
	switch effect, description := input.GetFileEffect(), table.Get(int(input.Arguments[0])); {
	case effect == event.FileQueryLock && description != nil:
		f.keepDescriptorCheck(statusCheck{namespace: LockNamespace}, description, input.Call)
	case effect != event.FileNone:
		if hasSharedStatus(description) {
			f.addDescriptorCheck(input, effect, description)
		}
	case effects.Paths[0] == event.FileWatch && description != nil && input.GetErrno() == 0:
		if f.watchedPaths == nil {
			f.watchedPaths = map[watchID]string{}
		}
		f.watchedPaths[watchID{description.ID, int32(input.Result)}] = table.ResolvePaths(input)[0]
	case effects.Paths[0] != event.FileText && len(input.Buffers.Find(event.RolePath)) > 0:
		f.addPathCheck(input, effects.Paths[0], table, times)
	}
}

func (f *fileState) addPathCheck(input *event.Event, effect event.FileEffect, table *descriptor.Table, times directoryTimes) {
	errno := input.GetErrno()
	showsExistence := errno == 0 || errno == unix.ENOENT
	showsStatus := slices.Contains(pathErrors, errno) || errno == unix.EINVAL && effect == event.FileReadLink
	if !showsExistence && !showsStatus {
		return
	}
	last, path := checkCall{call: input.Call}, table.ResolvePaths(input)[0]
	if effect == event.FileCheck {
		last.errno = errno
	}
	status, hasStatus := input.GetFileStatus()
	if hasStatus {
		f.noteLinkCount(path, status)
	}
	if status.IsRegular() {
		last.device, last.inode, last.changeTime = status.Device, status.Inode, getStatusChangeTime(status)
	} else if status.Mode&unix.S_IFMT == unix.S_IFDIR && times.updateTime(path, status.ModificationTime) {
		f.keepStatusCheck(statusCheck{path: path, state: protocol.StateExists, isListing: true, isOrderOnly: true}, last)
	}
	isSecondary := !showsExistence || effect != event.FileCheck && effect != event.FileReadLink
	f.keepStatusCheck(statusCheck{
		path: path, state: protocol.NewExistence(errno != unix.ENOENT && errno != unix.ENOTDIR).State,
		isOrderOnly: isSecondary || effect != event.FileCheck, isSecondary: isSecondary,
	}, last)
}

func (f *fileState) addDescriptorCheck(input *event.Event, effect event.FileEffect, description *descriptor.Description) {
	switch errno := input.GetErrno(); {
	case effect == event.FileReadAttributes && (errno == 0 || errno == unix.ENODATA):
		f.keepDescriptorCheck(statusCheck{isSecondary: true}, description, input.Call)
	case errno != 0:
	case effect.IsChange():
		f.keepDescriptorCheck(statusCheck{isChange: true}, description, input.Call)
	case effect == event.FileList:
		f.keepStatusCheck(statusCheck{path: description.Path, state: protocol.StateExists, isListing: true}, checkCall{call: input.Call})
	case effect == event.FileSeek && input.Arguments[2] == unix.SEEK_END:
		status := f.statuses[description.ID]
		status.Size = input.Result - int64(input.Arguments[1])
		f.compareStatus(description, status, input.Call)
	case effect == event.FileCheck:
		if status, isValid := input.GetFileStatus(); isValid {
			f.compareStatus(description, status, input.Call)
		}
	}
}

// compareStatus keeps the check of a descriptor unless it shows what the open or the last check did. `tail -f` awaits
// another size that way, and the holder of a lock file another link count. A removal writes the path, so that is the key.
func (f *fileState) compareStatus(description *descriptor.Description, status event.FileStatus, call event.Call) {
	if status != f.statuses[description.ID] {
		last := checkCall{call: call, device: description.Device, inode: description.Inode, changeTime: getStatusChangeTime(status)}
		f.keepStatusCheck(statusCheck{path: description.Path, isOrderOnly: true}, last)
		f.setStatus(description, status)
	}
}

func (f *fileState) setStatus(description *descriptor.Description, status event.FileStatus) {
	if f.statuses == nil {
		f.statuses = map[descriptor.ID]event.FileStatus{}
	}
	f.statuses[description.ID] = status
}

func (f *fileState) keepDescriptorCheck(check statusCheck, description *descriptor.Description, call event.Call) {
	check.path, check.isOrderOnly = description.Path, true
	f.keepStatusCheck(check, checkCall{call: call, device: description.Device, inode: description.Inode})
}

func (f *fileState) keepStatusCheck(check statusCheck, last checkCall) {
	if f.statusChecks == nil {
		f.statusChecks = map[statusCheck]checkCall{}
	}
	last.ordinal, last.previousTime, f.checkCount = f.checkCount, f.inputTime, f.checkCount+1
	if previous, isRepeated := f.statusChecks[check]; isRepeated && check.state != protocol.StateUnknown {
		opposite := check
		opposite.state = protocol.NewExistence(check.state != protocol.StateExists).State
		last.hasRecurred = previous.hasRecurred || f.statusChecks[opposite].ordinal > previous.ordinal
	}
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
	lastChangeIndex := findLastChange(checks)
	for index, check := range checks {
		last, class := files.statusChecks[check], checkClass{check.isListing, check.isSecondary}
		excessCounts[class]--
		// As a request alone, a state that has recurred would be explained by its first occurrence.
		if (excessCounts[class] >= 0 || last.hasRecurred) && d.handler.OnExcessCheck != nil {
			d.handler.OnExcessCheck(check.path, last.device, last.inode, entry)
		}
		if excessCounts[class] >= 0 {
			continue
		}
		isByName := check.state != protocol.StateUnknown
		if !isByName && check.namespace == "" && !check.isChange && made != nil && made.Description != nil && made.Description.Path == check.path && (made.IsReceive() || made.IsSend()) {
			continue // that access gets the edge
		}
		files.use = FileUse{
			Device: last.device, Inode: last.inode, IsSuperseded: index < lastChangeIndex, IsByName: isByName, IsListing: check.isListing,
			IsOrderOnly: check.isOrderOnly, ShowsChange: isByName && files.updateState(check), Errno: last.errno,
		}
		if last.changeTime != 0 && made != nil {
			files.use.StatusAge = made.GetEntryTime().UnixNano() - last.changeTime
		}
		files.request.IsBlocking = check.namespace != "" // so that it follows a release during the interval
		if check.isChange {
			files.addOperation(protocol.KindWrite, "", check.path, protocol.StateExists)
		} else {
			files.addOperation(protocol.KindRead, check.namespace, check.path, check.state)
		}
		d.emitFileRequest(getInputSpan(last.call, last.previousTime, entry))
	}
	if clear(files.statusChecks); files.checkCount > maxReusedCheckCount { // each later pass would take the time of its largest size
		files.statusChecks, files.checkCount = map[statusCheck]checkCall{}, 0
	}
}

// findLastChange returns the index of the last of checks whose result differs from that of an earlier one, or 0.
func findLastChange(checks []statusCheck) (changeIndex int) {
	states := map[string]protocol.State{}
	for index, check := range checks {
		if check.state == protocol.StateUnknown {
			continue
		}
		if previous, isKnown := states[check.path]; isKnown && previous != check.state {
			changeIndex = index
		}
		states[check.path] = check.state
	}
	return changeIndex
}

// updateState reports whether check differs from the last one of its path.
func (f *fileState) updateState(check statusCheck) bool {
	hash := xxhash.Sum64String(check.path) &^ checkedStateMask
	added := hash | uint64(check.state)
	index, _ := slices.BinarySearch(f.checkedStates, hash)
	if index < len(f.checkedStates) && f.checkedStates[index]&^checkedStateMask == hash {
		previous := f.checkedStates[index]
		f.checkedStates[index] = added
		return previous != added
	}
	if len(f.checkedStates) == maxCheckedPathCount {
		f.checkedStates, index = f.checkedStates[:0], 0
	}
	f.checkedStates = slices.Insert(f.checkedStates, index, added)
	return false
}

// directoryTimes has the last st_mtime of each directory that the process has checked.
type directoryTimes map[string]int64

// updateTime reports whether modificationTime differs from the last one of the directory, which shows a change of its entries.
func (t directoryTimes) updateTime(path string, modificationTime int64) bool {
	previous, isKnown := t[path]
	if !isKnown && len(t) >= maxCheckedPathCount {
		clear(t)
	}
	t[path] = modificationTime
	return isKnown && previous != modificationTime
}
