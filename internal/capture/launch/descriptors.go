package launch

import (
	"os"
	"path"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// maxInheritedCount keeps a registration small when a launcher leaks descriptors.
const maxInheritedCount = 256

// ListInherited describes the descriptors that survive an exec of the calling process.
func ListInherited() []event.Inherited {
	const directory = "/proc/self/fd/"
	entries, _ := os.ReadDir(directory) // without /proc the shim cannot start either
	var descriptors []event.Inherited
	for _, entry := range entries {
		number, err := strconv.Atoi(entry.Name())
		const standardCount = 3
		if err != nil || number >= standardCount && len(descriptors) >= maxInheritedCount {
			continue
		}
		var status unix.Stat_t
		if flags, err := unix.FcntlInt(uintptr(number), unix.F_GETFD, 0); err != nil || flags&unix.FD_CLOEXEC != 0 || unix.Fstat(number, &status) != nil {
			continue
		}
		inherited := event.Inherited{Descriptor: number, Mode: status.Mode, Device: status.Dev, Inode: status.Ino}
		inherited.Path, _ = os.Readlink(directory + entry.Name())
		if flags, err := unix.FcntlInt(uintptr(number), unix.F_GETFL, 0); err == nil && path.IsAbs(inherited.Path) {
			inherited.IsReadable, inherited.IsWritable = flags&unix.O_ACCMODE != unix.O_WRONLY, flags&unix.O_ACCMODE != unix.O_RDONLY
		}
		if status.Mode&unix.S_IFMT == unix.S_IFSOCK {
			inherited.SocketType, _ = unix.GetsockoptInt(number, unix.SOL_SOCKET, unix.SO_TYPE)
			inherited.LocalAddress, inherited.RemoteAddress = getAddress(unix.SYS_GETSOCKNAME, number), getAddress(unix.SYS_GETPEERNAME, number)
		}
		descriptors = append(descriptors, inherited)
	}
	return descriptors
}

// getAddress returns a raw sockaddr, as the shim records them, or nil.
func getAddress(call uintptr, number int) []byte {
	address, size := make([]byte, unix.SizeofSockaddrAny), uint32(unix.SizeofSockaddrAny)
	if _, _, errno := unix.RawSyscall(call, uintptr(number), uintptr(unsafe.Pointer(&address[0])), uintptr(unsafe.Pointer(&size))); errno != 0 {
		return nil
	}
	return address[:min(size, unix.SizeofSockaddrAny)]
}
