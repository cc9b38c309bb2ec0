package kernel

import (
	"math"
	"path"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/model/kernelstate"
)

// This file collects what the lookup of a path shows about changes under other paths: a permission that differs from the last one,
// a link count, the program behind a path, and the age of a directory that a mkdir has found.

// These bound lookupScanner.permissions and lookupScanner.pendingChecks.
const maxPermissionCount, maxPendingCheckCount = 1024, 64

// unknownAgeTime is the time of a signalNameExists that says only that its directory is no lock.
const unknownAgeTime = math.MinInt64

var permissionCalls = []event.Call{unix.SYS_ACCESS, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2}

// lookupScanner is the part of a Scanner that follows the results of lookups.
type lookupScanner struct {
	permissions     map[permissionID]permissionResult
	hasDeniedLookup bool
	// pendingChecks are signals of inputs, which get their access and time from the next Entry. Until then, time is the start of their interval.
	pendingChecks []fileSignal
	// existingDirectory is the path of the last access if that was a mkdir that failed with EEXIST. The next fields are its number and the offset of its Entry.
	existingDirectory string
	refusedAccess     uint64
	wallClockOffset   int64
}

// permissionID is equal for the calls that need the same permission.
type permissionID struct {
	pathHash uint64
	call     event.Call
	mode     uint64
}

type permissionResult struct {
	startTime int64
	isDenied  bool
}

// getRequestedMode returns the mode of a call of permissionCalls, the access mode of an open, and otherwise 0.
func getRequestedMode(call *event.Event) uint64 {
	switch call.Call {
	case unix.SYS_ACCESS:
		return call.Arguments[1]
	case unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2:
		return call.Arguments[2]
	case unix.SYS_OPEN:
		return call.Arguments[1] & unix.O_ACCMODE
	case unix.SYS_OPENAT:
		return call.Arguments[2] & unix.O_ACCMODE
	}
	return 0
}

func (s *Scanner) addAccessLookup(made *access.Access) {
	if made.Exit == nil || len(made.Entry.Buffers.Find(event.RolePath)) == 0 {
		s.existingDirectory = ""
		return
	}
	name, call, errno := s.reader.GetTable().ResolvePaths(made.Entry)[0], made.Entry.Call, made.GetErrno()
	if call == unix.SYS_CHDIR && errno == 0 { // the table has already applied it
		name = s.reader.GetTable().ResolvePath(unix.AT_FDCWD, ".")
	}
	addSignal := func(signal fileSignal) { s.addLookupSignal(signal, made.Exit.Time, uint32(made.GetNumber())) }
	s.notePermission(name, made.Entry, errno, made.Entry.Time, addSignal)
	s.addDirectoryAge(name, made.Exit)
	switch s.existingDirectory = ""; {
	case errno == unix.EEXIST && call.GetEffects().Paths[0] == event.FileCreate:
		s.existingDirectory, s.refusedAccess, s.wallClockOffset = name, made.GetNumber(), made.GetEntryTime().UnixNano()-made.Entry.Time
	case call.IsExec() && errno == unix.ENOENT:
		s.addNamedSignal(name, signalLookup, made.Exit.Time, made.GetNumber())
	case call.IsExec() && errno == 0:
		addSignal(fileSignal{key: s.hashStatusOfPath([]byte(name)), kind: signalStatusCheck})
		addSignal(fileSignal{key: s.hashProgramOfPath(name), kind: signalStatusCheck})
		for ; len(name) > 1; name = path.Dir(name) {
			s.addNamedSignal(name, signalLookup, made.Exit.Time, made.GetNumber())
		}
	}
}

func (s *Scanner) addInputLookup(input *event.Event) {
	errno := input.GetErrno()
	mayMatter := s.existingDirectory != "" || s.hasDeniedLookup || errno == unix.EACCES || input.Call == unix.SYS_STATX || slices.Contains(permissionCalls, input.Call)
	if !mayMatter || len(input.Buffers.Find(event.RolePath)) == 0 {
		return
	}
	addSignal := func(signal fileSignal) {
		if len(s.pendingChecks) < maxPendingCheckCount && !slices.Contains(s.pendingChecks, signal) {
			s.pendingChecks = append(s.pendingChecks, signal)
		}
	}
	name := s.reader.GetTable().ResolvePaths(input)[0]
	s.notePermission(name, input, errno, s.span.lastTime, addSignal)
	s.addDirectoryAge(name, input)
	if input.Call == unix.SYS_STATX && input.Arguments[3]&unix.STATX_NLINK != 0 {
		if status, _ := input.GetFileStatus(); status.IsRegular() && status.ChangeTime == 0 {
			addSignal(fileSignal{key: s.hashStatusOfPath([]byte(name)), kind: signalIntervalCheck, isAbsent: true})
		}
	}
}

// addPendingChecks takes each Entry.
func (s *Scanner) addPendingChecks(entry accessTime) {
	for _, signal := range s.pendingChecks {
		s.addLookupSignal(signal, entry.time, entry.access)
	}
	s.pendingChecks = s.pendingChecks[:0]
}

// addLookupSignal takes a signal whose time, if it is a signalIntervalCheck, is the start of the interval that ends at instant.
func (s *Scanner) addLookupSignal(signal fileSignal, instant int64, accessNumber uint32) {
	added := s.newSignal(signal.key, accessTime{time: instant, access: accessNumber}, 0, signal.kind)
	if signal.kind == signalIntervalCheck {
		added.pathHash, added.isAbsent = uint32(min((instant-signal.time)/changeTimeUnit, math.MaxUint32)), signal.isAbsent
	}
	s.fileSignals = append(s.fileSignals, added)
}

// notePermission makes a denial follow the last change of the status of each directory of name, and a new result the changes since the previous one.
func (s *Scanner) notePermission(name string, call *event.Event, errno unix.Errno, startTime int64, addSignal func(fileSignal)) {
	if errno != 0 && errno != unix.EACCES || kernelstate.IsKernelPath(name) {
		return
	}
	id, isDenied := permissionID{xxhash.Sum64String(name), call.Call, getRequestedMode(call)}, errno != 0
	previous, isKnown := s.permissions[id]
	if s.permissions == nil || !isKnown && len(s.permissions) == maxPermissionCount {
		s.permissions = map[permissionID]permissionResult{}
	}
	s.permissions[id], s.hasDeniedLookup = permissionResult{startTime, isDenied}, s.hasDeniedLookup || isDenied
	if isKnown && previous.isDenied != isDenied {
		addSignal(fileSignal{key: s.hashStatusOfPath([]byte(name)), accessTime: accessTime{time: previous.startTime}, kind: signalIntervalCheck})
	}
	if isDenied && !previous.isDenied {
		for name = path.Dir(name); len(name) > 1; name = path.Dir(name) {
			addSignal(fileSignal{key: s.hashStatusOfPath([]byte(name)), kind: signalStatusCheck})
		}
	}
}

// addDirectoryAge takes the input or Exit of a call on name. `mkdir -p` enters or checks a directory that it has found.
// One that a script enters is no lock of another, and st_ctime shows since when it has existed.
func (s *Scanner) addDirectoryAge(name string, result *event.Event) {
	if name != s.existingDirectory || result.GetErrno() != 0 {
		return
	}
	if status, _ := result.GetFileStatus(); result.Call == unix.SYS_CHDIR {
		s.addNamedSignal(name, signalNameExists, unknownAgeTime, s.refusedAccess)
	} else if status.Mode&unix.S_IFMT == unix.S_IFDIR && status.ChangeTime != 0 {
		lag := maxChangeTimeLag
		if status.ChangeTime%int64(time.Second) == 0 { // FAT has a resolution of 2 s
			lag += int64(2 * time.Second)
		}
		if instant := status.ChangeTime + lag - s.wallClockOffset; instant < s.span.lastTime {
			s.addNamedSignal(name, signalNameExists, instant, s.refusedAccess)
		}
	}
}

// hashProgramOfPath returns the key of the closes of a written file, which an exec follows.
func (s *Scanner) hashProgramOfPath(name string) uint64 {
	return infer.CombineHashes(s.hashStatusOfPath([]byte(name)), stateContent)
}
