package ring

import (
	"encoding/binary"
	"errors"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// grantAccess lets a user read and write file. It uses an ACL, because systemd deletes what a user
// owns in /dev/shm at that user's last logout (RemoveIPC), although scripts may still run.
// On a file system without ACLs it needs CAP_CHOWN.
func grantAccess(file *os.File, uid uint32) error {
	if int(uid) == os.Geteuid() {
		return nil
	}
	// The layout and the tags are those of linux/posix_acl_xattr.h and linux/posix_acl.h.
	const version, readWrite, noID = 2, 6, math.MaxUint32
	const tagOwner, tagUser, tagGroup, tagMask, tagOther = 0x01, 0x02, 0x04, 0x10, 0x20
	type entry struct {
		Tag, Permissions uint16
		ID               uint32
	}
	list, err := binary.Append(binary.LittleEndian.AppendUint32(nil, version), binary.LittleEndian,
		[]entry{{tagOwner, readWrite, noID}, {tagUser, readWrite, uid}, {tagGroup, 0, noID}, {tagMask, readWrite, noID}, {tagOther, 0, noID}})
	if err != nil {
		return err
	}
	if err = unix.Fsetxattr(int(file.Fd()), "system.posix_acl_access", list, 0); errors.Is(err, unix.EOPNOTSUPP) {
		return file.Chown(int(uid), -1)
	}
	return os.NewSyscallError("fsetxattr", err)
}
