package ring

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// grantAccess lets a user read and write file. It uses an ACL, because systemd deletes what a user
// owns in /dev/shm at that user's last logout (RemoveIPC), although scripts may still run.
// On a file system without ACLs it needs CAP_CHOWN.
func grantAccess(file *os.File, uid uint32) error {
	if int(uid) == os.Geteuid() {
		return nil
	}
	const readWrite = 6
	err := setAccessList(file, []accessEntry{{tagOwner, readWrite, noID}, {tagUser, readWrite, uid},
		{tagOwningGroup, 0, noID}, {tagMask, readWrite, noID}, {tagOther, 0, noID}})
	if errors.Is(err, unix.EOPNOTSUPP) {
		return file.Chown(int(uid), -1)
	}
	return err
}

// The layout and the tags are those of linux/posix_acl_xattr.h and linux/posix_acl.h.
const (
	tagOwner, tagUser, tagOwningGroup, tagGroup, tagMask, tagOther = 0x01, 0x02, 0x04, 0x08, 0x10, 0x20
	noID                                                           = math.MaxUint32
)

type accessEntry struct {
	Tag, Permissions uint16
	ID               uint32
}

func setAccessList(file *os.File, entries []accessEntry) error {
	const version = 2
	list, err := binary.Append(binary.LittleEndian.AppendUint32(nil, version), binary.LittleEndian, entries)
	if err != nil {
		return err
	}
	return os.NewSyscallError("fsetxattr", unix.Fsetxattr(int(file.Fd()), "system.posix_acl_access", list, 0))
}

// GroupDirectoryPrefix starts the names of the directories that createGroupDirectory adds to the ring directory.
const GroupDirectoryPrefix = "groups-"

// createGroupDirectory returns a directory, relative to parent, that only a member of all groups can reach. An ACL
// cannot require both a user and a group, so each group has one level of the path. Rings share these directories.
func createGroupDirectory(parent string, groups []uint32) (string, error) {
	groups = slices.Compact(slices.Sorted(slices.Values(groups)))
	digest := sha256.Sum256(fmt.Append(nil, groups))
	path := fmt.Sprintf("%s%x", GroupDirectoryPrefix, digest[:16])
	for index, gid := range groups {
		if index > 0 {
			path += "/g"
		}
		if err := createDirectoryForGroup(filepath.Join(parent, path), gid); err != nil {
			return "", err
		}
	}
	return path, nil
}

func createDirectoryForGroup(path string, gid uint32) error {
	const all, search, groupSearchMode = 7, 1, 0o710
	if info, err := os.Lstat(path); err == nil && info.Mode().Perm() == groupSearchMode {
		return nil
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	err = setAccessList(directory, []accessEntry{{tagOwner, all, noID}, {tagOwningGroup, 0, noID},
		{tagGroup, search, gid}, {tagMask, search, noID}, {tagOther, 0, noID}})
	if errors.Is(err, unix.EOPNOTSUPP) {
		if err = directory.Chown(-1, int(gid)); err == nil {
			err = directory.Chmod(groupSearchMode)
		}
	}
	return err
}

// createFile makes path a symbolic link to the new file if owner needs its groups to open that.
func createFile(path string, owner Owner) (*os.File, error) {
	const flags = os.O_RDWR | os.O_CREATE | os.O_EXCL
	if len(owner.Groups) == 0 {
		return os.OpenFile(path, flags, 0o600)
	}
	directory, err := createGroupDirectory(filepath.Dir(path), owner.Groups)
	if err != nil {
		return nil, err
	}
	target := filepath.Join(directory, filepath.Base(path))
	if err := os.Symlink(target, path); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(filepath.Dir(path), target), flags, 0o600)
	if err != nil {
		return nil, errors.Join(err, os.Remove(path))
	}
	return file, nil
}

// Remove deletes the files of Create, if they exist.
func Remove(path string) error {
	if target, err := os.Readlink(path); err == nil {
		if err := os.RemoveAll(filepath.Join(filepath.Dir(path), target)); err != nil {
			return err
		}
	}
	return os.RemoveAll(path)
}
