package event

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

// FileStatus is the part of a struct stat or struct statx that analysis and replay use. The zero value is an unknown status.
type FileStatus struct {
	Device, Inode uint64
	Size          int64
	// ChangeTime and ModificationTime are st_ctime and st_mtime in nanoseconds.
	ChangeTime, ModificationTime int64
	LinkCount                    uint32
	Mode                         uint32
	UID, GID                     uint32
}

// ParseDeviceNumber returns the st_rdev of the struct stat of a character device, and otherwise 0.
func ParseDeviceNumber(encoded []byte) uint64 {
	var raw unix.Stat_t
	if copyToStruct(&raw, encoded); raw.Mode&unix.S_IFMT != unix.S_IFCHR {
		return 0
	}
	return raw.Rdev
}

// IsRegular reports whether the status is that of a regular file.
func (s FileStatus) IsRegular() bool { return s.Mode&unix.S_IFMT == unix.S_IFREG }

// ParseFileStatus decodes a struct stat. It accepts a prefix that includes st_mode, as recvmsg records, and leaves the later fields 0.
func ParseFileStatus(encoded []byte) (status FileStatus, isValid bool) {
	var raw unix.Stat_t
	if len(encoded) < int(unsafe.Offsetof(raw.Uid)) {
		return status, false
	}
	copyToStruct(&raw, encoded)
	return FileStatus{raw.Dev, raw.Ino, raw.Size, raw.Ctim.Nano(), raw.Mtim.Nano(), uint32(raw.Nlink), raw.Mode, raw.Uid, raw.Gid}, true
}

func parseExtendedStatus(encoded []byte) (status FileStatus, isValid bool) {
	var raw unix.Statx_t
	if len(encoded) < int(unsafe.Offsetof(raw.Mnt_id)) {
		return status, false
	}
	copyToStruct(&raw, encoded)
	changeTime := unix.Timespec{Sec: raw.Ctime.Sec, Nsec: int64(raw.Ctime.Nsec)}
	modificationTime := unix.Timespec{Sec: raw.Mtime.Sec, Nsec: int64(raw.Mtime.Nsec)}
	device := unix.Mkdev(raw.Dev_major, raw.Dev_minor)
	return FileStatus{
		device, raw.Ino, int64(raw.Size), changeTime.Nano(), modificationTime.Nano(), raw.Nlink, uint32(raw.Mode), raw.Uid, raw.Gid,
	}, true
}

// copyToStruct replaces binary.Decode, whose reflection is too slow for a call that every import makes. The structs have no pointers.
func copyToStruct[T unix.Stat_t | unix.Statx_t](target *T, encoded []byte) {
	copy(unsafe.Slice((*byte)(unsafe.Pointer(target)), unsafe.Sizeof(*target)), encoded)
}

// GetFileStatus returns the status that an input of the stat family reported, or else the event's first RoleFileStatus.
func (e *Event) GetFileStatus() (status FileStatus, isValid bool) {
	switch effects := e.Call.GetEffects(); {
	case effects.Paths[0] != FileCheck && effects.File != FileCheck:
		return ParseFileStatus(e.Buffers.Find(RoleFileStatus))
	case e.GetErrno() != 0:
		return status, false
	case e.Call == unix.SYS_STATX:
		return parseExtendedStatus(e.Buffers.Find(RoleStruct))
	default:
		return ParseFileStatus(e.Buffers.Find(RoleStruct))
	}
}

// LockRequest is what a call with FileLock asks for.
type LockRequest struct {
	// Operation is LOCK_SH, LOCK_EX or LOCK_UN.
	Operation int
	// Start and Length are the range of a record lock. Length is never negative, and 0 if the range reaches the end of the file.
	Start, Length int64
	// IsRelative means that Start counts from the position or from the end of the file, which are not recorded.
	IsRelative bool
	// IsOwnedByProcess is true for a traditional record lock. The others belong to the open file description.
	IsOwnedByProcess bool
}

// GetLockRequest decodes the Entry of a flock, or of an fcntl that sets a record lock.
func (e *Event) GetLockRequest() (request LockRequest, isLock bool) {
	const whenceOffset, startOffset, lengthOffset = 2, 8, 16 // in struct flock
	if e.Call == unix.SYS_FLOCK {
		return LockRequest{Operation: int(e.Arguments[1]) &^ unix.LOCK_NB}, true
	}
	if e.GetEffects().File != FileLock {
		return request, false
	}
	encoded := e.Buffers.Find(RoleStruct)
	if len(encoded) < lengthOffset+sizeLong {
		return request, false
	}
	operations := [...]int{unix.F_RDLCK: unix.LOCK_SH, unix.F_WRLCK: unix.LOCK_EX, unix.F_UNLCK: unix.LOCK_UN}
	start, length := int64(binary.LittleEndian.Uint64(encoded[startOffset:])), int64(binary.LittleEndian.Uint64(encoded[lengthOffset:]))
	return LockRequest{
		Operation: operations[min(encoded[0], unix.F_UNLCK)], Start: min(start, start+length), Length: max(length, -length),
		IsRelative:       encoded[whenceOffset] != unix.SEEK_SET,
		IsOwnedByProcess: e.Arguments[1] == unix.F_SETLK || e.Arguments[1] == unix.F_SETLKW,
	}, true
}
