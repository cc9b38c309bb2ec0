package edit

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// statusKey identifies a recorded struct stat, or with isExtended a struct statx, of an edited file or of a link to it.
type statusKey struct {
	path               string
	isExtended, isLink bool
}

// IsStatusCall reports whether call is stat or one of its variants.
func IsStatusCall(call *event.Event) bool {
	switch call.Call {
	case unix.SYS_STAT, unix.SYS_LSTAT, unix.SYS_FSTAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX:
		return true
	default:
		return false
	}
}

// recordedStatus is the answer to a status call.
type recordedStatus struct {
	event.FileStatus
	encoded []byte
}

// RememberStatus takes a recorded input that is Replaced, before the call that replaces it is answered.
func (p *Process) RememberStatus(input *event.Event, table *descriptor.Table) {
	if status, isValid := input.GetFileStatus(); isValid && IsStatusCall(input) {
		key := statusKey{p.findTarget(input, table).path, input.Call == unix.SYS_STATX, status.Mode&unix.S_IFMT == unix.S_IFLNK}
		p.noteExaminedFile(key.path)
		p.statuses[key] = recordedStatus{status, bytes.Clone(input.Buffers.Find(event.RoleStruct))}
	}
}

// findStatusAnswer returns the recorded status of an edited file, with size in place of its own.
func (p *Process) findStatusAnswer(call *event.Event, path string, size int) (answer Answer, isFound bool) {
	key, sizeOffset, flags := statusKey{path: path}, unsafe.Offsetof(unix.Stat_t{}.Size), uint64(0)
	switch call.Call {
	case unix.SYS_LSTAT:
		flags = unix.AT_SYMLINK_NOFOLLOW
	case unix.SYS_NEWFSTATAT:
		flags = call.Arguments[3]
	case unix.SYS_STATX:
		key.isExtended, sizeOffset, flags = true, unsafe.Offsetof(unix.Statx_t{}.Size), call.Arguments[2]
	}
	if link, isLink := p.statuses[statusKey{path, key.isExtended, true}]; isLink && flags&unix.AT_SYMLINK_NOFOLLOW != 0 {
		return newStructAnswer(link.encoded), true
	}
	if !IsStatusCall(call) || !p.statuses[key].IsRegular() {
		return Answer{}, false
	}
	encoded := bytes.Clone(p.statuses[key].encoded)
	binary.LittleEndian.PutUint64(encoded[sizeOffset:], uint64(size))
	return newStructAnswer(encoded), true
}
