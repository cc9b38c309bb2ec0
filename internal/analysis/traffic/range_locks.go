package traffic

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
)

// A record lock on a part of a file, as SQLite takes, is a field of the key of the file's lock.

// byteRange excludes end.
type byteRange struct{ start, end int64 }

var wholeFile = byteRange{0, math.MaxInt64}

// rangeFormat spells a byteRange as a field.
const rangeFormat = "%d..%d"

func (r byteRange) overlaps(other byteRange) bool { return r.start < other.end && other.start < r.end }

// rangeLock has the mode LOCK_SH, LOCK_EX or LOCK_UN.
type rangeLock struct {
	byteRange
	mode int
}

// MayOverlapInInode reports whether two different footprints of one inode may conflict although their keys and fields do not say so.
func MayOverlapInInode(first, second *protocol.Operation) bool {
	var ranges [2]byteRange
	for index, field := range [...][]byte{first.Field, second.Field} {
		if _, err := fmt.Sscanf(string(field), rangeFormat, &ranges[index].start, &ranges[index].end); err != nil {
			return !bytes.Equal(first.Key, second.Key)
		}
	}
	return ranges[0].overlaps(ranges[1])
}

func (f *fileState) addRangeOperation(kind protocol.Kind, path string, part byteRange, state protocol.State) {
	count := len(f.request.Operations)
	if f.addOperation(kind, LockNamespace, path, state); len(f.request.Operations) > count {
		f.request.Operations[count].Field = fmt.Appendf(nil, rangeFormat, part.start, part.end)
	}
}

func (f *fileState) addRangeLock(owner lockOwner, requested rangeLock, errno syscall.Errno) {
	switch {
	case errno == unix.EAGAIN || errno == unix.EACCES:
		f.addRangeOperation(protocol.KindRead, owner.path, requested.byteRange, protocol.StateUnknown)
		return
	case errno != 0 || slices.Contains(f.rangeLocks[owner], requested):
		return
	case requested.mode == unix.LOCK_UN:
		if !f.releaseRanges(owner, requested.byteRange) && f.locks[owner] != 0 { // a part of a lock of the whole file
			f.addRangeOperation(protocol.KindUnlock, owner.path, requested.byteRange, protocol.StateAbsent)
		}
		return
	case requested.mode == unix.LOCK_EX:
		f.request.IsBlocking = true
		f.addRangeOperation(protocol.KindLock, owner.path, requested.byteRange, protocol.StateExists)
	case slices.Contains(f.rangeLocks[owner], rangeLock{requested.byteRange, unix.LOCK_EX}):
		f.addRangeOperation(protocol.KindUnlock, owner.path, requested.byteRange, protocol.StateAbsent)
	default:
		f.request.IsBlocking = true
		f.addRangeOperation(protocol.KindRead, owner.path, requested.byteRange, protocol.StateAbsent)
	}
	if f.rangeLocks == nil {
		f.rangeLocks = map[lockOwner][]rangeLock{}
	}
	f.rangeLocks[owner] = append(slices.DeleteFunc(f.rangeLocks[owner], func(held rangeLock) bool { return held.byteRange == requested.byteRange }), requested)
}

// releaseRanges ends the locks of owner within released, and reports whether there were any. What lies outside stays locked.
func (f *fileState) releaseRanges(owner lockOwner, released byteRange) (hasReleased bool) {
	var kept []rangeLock
	for _, held := range f.rangeLocks[owner] {
		if !held.overlaps(released) {
			kept = append(kept, held)
			continue
		}
		kind := protocol.KindRead
		if hasReleased = true; held.mode == unix.LOCK_EX {
			kind = protocol.KindUnlock
		}
		f.addRangeOperation(kind, owner.path, byteRange{max(held.start, released.start), min(held.end, released.end)}, protocol.StateAbsent)
		for _, rest := range [...]byteRange{{held.start, released.start}, {released.end, held.end}} {
			if rest.start < rest.end {
				kept = append(kept, rangeLock{rest, held.mode})
			}
		}
	}
	if delete(f.rangeLocks, owner); kept != nil {
		f.rangeLocks[owner] = kept
	}
	return hasReleased
}
