package explain

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
)

// The conflict graph has the locks of whole files that were granted or refused at once. A lock on a
// range of bytes, as SQLite takes, and a wait that was interrupted are found in the records.

// fileLock is what one call of flock or fcntl asked for.
type fileLock struct {
	path string
	// mode is LOCK_SH, LOCK_EX or LOCK_UN.
	mode       int
	start, end uint64
	isFlock    bool
}

func parseFileLock(record *inspect.Record) (lock fileLock, isLock bool) {
	const startOffset, lengthOffset, minSize = 8, 16, 24 // in struct flock
	if record.Access == nil || record.Description == nil {
		return lock, false
	}
	entry := record.Access.Entry
	if entry.Call == unix.SYS_FLOCK {
		return fileLock{path: record.Description.Path, mode: int(entry.Arguments[1]) &^ unix.LOCK_NB, end: math.MaxUint64, isFlock: true}, true
	} else if entry.Call != unix.SYS_FCNTL || len(entry.Buffers.Find(event.RoleStruct)) < minSize {
		return lock, false
	}
	content := entry.Buffers.Find(event.RoleStruct)
	lock = fileLock{path: record.Description.Path, start: binary.LittleEndian.Uint64(content[startOffset:]), end: math.MaxUint64,
		mode: [...]int{unix.F_RDLCK: unix.LOCK_SH, unix.F_WRLCK: unix.LOCK_EX, unix.F_UNLCK: unix.LOCK_UN}[min(content[0], unix.F_UNLCK)]}
	if length := binary.LittleEndian.Uint64(content[lengthOffset:]); length > 0 {
		lock.end = lock.start + length
	}
	return lock, true
}

func (l fileLock) overlaps(other fileLock) bool {
	return l.path == other.path && l.isFlock == other.isFlock && l.start < other.end && other.start < l.end
}

// explainFailedLock names the process that held a file lock which a trace did not get. It returns nil if there is none.
func (i *investigation) explainFailedLock(ctx context.Context, source *trace) *finding {
	if found := i.findFileLockHolder(ctx, source.failedLock, false); found != nil {
		return found
	}
	return i.findFileLockHolder(ctx, source.failedLock, true)
}

// findLivingChild returns a child of a process that was running at an instant, or -1.
func (e *Explainer) findLivingChild(parent int, instant time.Time) int {
	for index := parent + 1; index < len(e.Processes); index++ {
		if e.Processes[index].Parent == parent && !e.hasEndedBefore(index, instant) {
			return index
		}
	}
	return -1
}

// findFileLockHolder searches the running processes, or with isInherited those that have ended and left a child running.
func (i *investigation) findFileLockHolder(ctx context.Context, attempt *inspect.Record, isInherited bool) *finding {
	needed, _ := parseFileLock(attempt)
	waiter, start := i.newAccessStep(attempt), attempt.Access.GetEntryTime()
	found := &finding{kind: LockWait, key: needed.path, notes: map[*request]string{}}
	found.fault = &fault{id: waiter.ID, time: start, text: needed.path}
	found.isLast, found.isNamed = !i.isFollowedByWork(attempt.Process, start), attempt.Access.Exit == nil || getLockErrorPattern().MatchString(i.failure.full)
	var examined []int
	for _, use := range slices.Backward(i.requests) {
		holder := use.id.Process
		if !use.isFile || use.operations[0].target != needed.path || holder == attempt.Process || slices.Contains(examined, holder) {
			continue
		}
		examined = append(examined, holder)
		if i.hasEndedBefore(holder, start) != isInherited || isInherited && i.findLivingChild(holder, start) < 0 {
			continue
		}
		// The lock may have been taken by a child, as by flock(1), or be held by one.
		for index := holder; index < len(i.Processes); index++ {
			if index == attempt.Process || index != holder && i.Processes[index].Parent != holder {
				continue
			}
			if taken := i.findAcquisition(ctx, index, needed, start); taken != nil {
				step := i.newAccessStep(taken)
				step.Note, waiter.Note, found.accessSteps = "takes the lock", "does not get it", []*Step{step, waiter}
				found.channel, found.description = use.channel, fmt.Sprintf("%s did not get the lock of %s. %s held it, since %s earlier.",
					i.GetProcessName(i.GetScriptIndex(attempt.Process)), i.Formatter.FormatText(needed.path), i.GetProcessName(holder), i.describeDuration(taken.GetTime(), start))
				if isInherited {
					found.isUnattributed = true
					found.description += fmt.Sprintf(" It had exited, but its child %s was still running and can have inherited the lock.", i.GetProcessName(i.findLivingChild(holder, start)))
				}
				if end := attempt.Access.GetExitTime(); attempt.GetErrno() != unix.EAGAIN && !end.IsZero() {
					found.description += " The wait timed out after " + i.describeDuration(start, end) + "."
				}
				return found
			}
		}
	}
	return nil
}

// findAcquisition returns the call by which a process took a lock that excluded needed at an instant, or nil.
func (e *Explainer) findAcquisition(ctx context.Context, processIndex int, needed fileLock, instant time.Time) (taken *inspect.Record) {
	err := e.VisitRecords(ctx, processIndex, func(record *inspect.Record) (bool, error) {
		if record.Access == nil || record.Access.Exit == nil || record.GetErrno() != 0 || record.GetTime().After(instant) {
			return true, nil
		}
		if lock, isLock := parseFileLock(record); isLock && lock.overlaps(needed) {
			if taken = nil; lock.mode == unix.LOCK_EX || lock.mode == unix.LOCK_SH && needed.mode == unix.LOCK_EX {
				taken = record.CloneRecord()
			}
		} else if taken != nil && record.GetCall() == unix.SYS_CLOSE && record.Description == taken.Description && int(taken.Description.ID.Process) == processIndex {
			taken = nil
		}
		return true, nil
	})
	if err != nil {
		return nil // the graph has read this process, so only a cancellation fails here
	}
	return taken
}
