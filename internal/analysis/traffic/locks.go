package traffic

import (
	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// An exclusive lock writes the key of its path. A shared lock excludes only exclusive ones,
// so it reads that key as absent, both when it is acquired and when it is released.

// LockNamespace is the Namespace of operations on file locks.
const LockNamespace = "lock"

// lockOwner has the description of a flock or an F_OFD_SETLK. For a traditional record lock it has
// only the path, since the process loses that lock when it closes any descriptor of the file.
type lockOwner struct {
	id   descriptor.ID
	path string
}

// parseLockCall returns LOCK_SH, LOCK_EX or LOCK_UN for flock and for a record lock, and otherwise 0.
// part is zero if the lock reaches the end of the file, or is relative to an offset that is not known.
func parseLockCall(made *access.Access) (owner lockOwner, operation int, part byteRange) {
	owner = lockOwner{made.Description.ID, made.Description.Path}
	request, _ := made.Entry.GetLockRequest()
	if request.Length != 0 && !request.IsRelative {
		part = byteRange{request.Start, request.Start + request.Length}
	}
	if request.IsOwnedByProcess {
		owner.id = descriptor.ID{}
	}
	return owner, request.Operation, part
}

func (d *Decoder) addLockOperation(made *access.Access) {
	files := &d.files
	owner, operation, part := parseLockCall(made)
	if part != (byteRange{}) {
		files.addRangeLock(owner, rangeLock{part, operation}, made.GetErrno())
		return
	}
	if operation == unix.LOCK_UN && made.GetErrno() == 0 && made.Entry.Call != unix.SYS_FLOCK && files.releaseRanges(owner, wholeFile) && files.locks[owner] == 0 {
		return
	}
	// A flock of a description that other processes have outlives this one's descriptors, as in `exec 9>FILE; flock 9`.
	_, isInherited := d.findLastHolder(owner.id)
	isInherited = made.Entry.Call == unix.SYS_FLOCK && (isInherited || int(owner.id.Process) != d.processIndex)
	if isInherited { // a stepwise decoding has noted the locks from before a child's first one
		delete(files.locks, owner)
	}
	switch held, errno := files.locks[owner], made.GetErrno(); {
	case operation == 0 || errno != 0 && errno != unix.EAGAIN:
		return
	case errno == unix.EAGAIN:
		files.addOperation(protocol.KindRead, LockNamespace, owner.path, protocol.StateUnknown)
		return
	case operation == held:
	case operation == unix.LOCK_EX:
		files.request.IsBlocking = true
		files.addOperation(protocol.KindLock, LockNamespace, owner.path, protocol.StateExists)
	case held == unix.LOCK_EX || isInherited && operation == unix.LOCK_UN:
		files.addRelease(owner.path, unix.LOCK_EX)
	default:
		files.request.IsBlocking = operation != unix.LOCK_UN
		files.addOperation(protocol.KindRead, LockNamespace, owner.path, protocol.StateAbsent)
	}
	if delete(files.locks, owner); !isInherited && operation != unix.LOCK_UN {
		if files.locks == nil {
			files.locks = map[lockOwner]int{}
		}
		files.locks[owner] = operation
	}
}

// addRelease ends a lock of the given mode, if that is LOCK_SH or LOCK_EX.
func (f *fileState) addRelease(path string, mode int) {
	switch mode {
	case unix.LOCK_SH:
		f.addOperation(protocol.KindRead, LockNamespace, path, protocol.StateAbsent)
	case unix.LOCK_EX:
		f.addOperation(protocol.KindUnlock, LockNamespace, path, protocol.StateAbsent)
	}
}

// findLastHolder reports whether processes share the flock of a description, and which one releases it, if that is known by now.
func (d *Decoder) findLastHolder(id descriptor.ID) (holder lastHolder, isShared bool) {
	shared := d.findShared(id)
	if shared != nil && shared.isClosed && shared.gapTime == 0 {
		holder = lastHolder{shared.closingProcess, shared.lockMode}
	}
	return holder, shared != nil
}

// releaseLocks ends the locks of a description that is being closed. The access may be the exit
// of the process, so the release is timed at its Entry, or after the previous request.
func (d *Decoder) releaseLocks(description *descriptor.Description, lastEntry *event.Event) {
	files := &d.files
	files.useInode(description)
	delete(files.statuses, description.ID)
	holder, isShared := d.findLastHolder(description.ID)
	if isShared && d.resolver.isStepwise {
		delete(files.locks, lockOwner{description.ID, description.Path})
	}
	for _, owner := range [...]lockOwner{{description.ID, description.Path}, {path: description.Path}} {
		files.addRelease(owner.path, files.locks[owner])
		delete(files.locks, owner)
		files.releaseRanges(owner, wholeFile)
	}
	if holder.process == d.processIndex {
		files.addRelease(description.Path, holder.mode)
	}
	releaseTime := max(lastEntry.Time, files.request.Reply.Last.Time+1)
	d.emitFileRequest(callSpan{lastEntry.Call, d.thread, lastEntry.Access, releaseTime, releaseTime, false})
}
