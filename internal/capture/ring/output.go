package ring

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SetOutputStreams identifies the caller's standard output and error in the header of the
// open ring file. It leaves out a closed stream and the null device, which have no order to keep.
func SetOutputStreams(ringDescriptor int) error {
	const nullDevice = 1<<8 | 3
	var streams [len(Header{}.OutputStreams)]OutputStream
	for index := range streams {
		var status unix.Stat_t
		if number := unix.Stdout + index; number != ringDescriptor && unix.Fstat(number, &status) == nil && status.Rdev != nullDevice {
			streams[index] = OutputStream{Device: status.Dev, Inode: status.Ino}
		}
	}
	content := unsafe.Slice((*byte)(unsafe.Pointer(&streams)), unsafe.Sizeof(streams))
	if _, err := unix.Pwrite(ringDescriptor, content, int64(unsafe.Offsetof(Header{}.OutputStreams))); err != nil {
		return fmt.Errorf("write the output streams to the ring: %w", err)
	}
	return nil
}
