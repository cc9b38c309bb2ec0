package spill

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// ReserveHugeHeap asks for huge pages for the next size bytes by which the Go heap grows. Called at the start of a
// process, it takes no memory. A large heap otherwise costs many TLB misses, above all in a virtual machine.
func ReserveHugeHeap(size int) {
	probe, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(probe) != nil { // the runtime would abort where overcommit is refused
		return
	}
	// The runtime clears a whole slice if one of its pages has been used before, so there are many.
	const sliceSize = 64 << 20
	reserved := make([][]byte, size/sliceSize)
	for index := range reserved {
		reserved[index] = MakeHugeSlice[byte](sliceSize)
	}
	clear(reserved) // the advice stays with the addresses, which the runtime reuses
	debug.FreeOSMemory()
}
