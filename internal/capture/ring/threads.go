package ring

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SetParallelThreads makes the threads of the script with the open ring file run at the same time.
func SetParallelThreads(ringDescriptor int) error {
	if _, err := unix.Pwrite(ringDescriptor, []byte{1}, int64(unsafe.Offsetof(Header{}.AreThreadsParallel))); err != nil {
		return fmt.Errorf("write the thread mode to the ring: %w", err)
	}
	return nil
}
