package spill

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// hugePageSize is also the size below which an array is not worth a mapping.
const hugePageSize = 2 << 20

// allocateArray returns count zero records, which must not contain pointers, and a function that
// frees them. A large array lies outside the Go heap, in huge pages where the kernel has them: it
// takes few page faults, and its memory is returned without waiting for a collection.
func allocateArray[T any](count int) (records []T, free func()) {
	if size := count * GetRecordSize[T](); size >= hugePageSize {
		if mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err == nil {
			_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // only a hint
			return unsafe.Slice((*T)(unsafe.Pointer(&mapping[0])), count), func() { _ = unix.Munmap(mapping) }
		}
	}
	return make([]T, count), func() {}
}

// MakeHugeSlice returns count zero records on the Go heap, in huge pages if there are enough of them.
func MakeHugeSlice[T any](count int) []T {
	records := make([]T, count)
	if size := count * GetRecordSize[T](); size >= hugePageSize {
		_ = unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(&records[0])), size), unix.MADV_HUGEPAGE) // only a hint
	}
	return records
}

// Buffer is an array without pointers that grows on demand. A large one lies outside the Go heap,
// so its owner must call Free. The zero Buffer is empty.
type Buffer[T any] struct {
	records []T
	free    func()
}

// Resize returns count records of arbitrary content, and invalidates the previous ones.
func (b *Buffer[T]) Resize(count int) []T {
	if count > len(b.records) {
		b.Free()
		b.records, b.free = allocateArray[T](count + count/16)
	}
	return b.records[:count:count]
}

// Free releases the memory. The Buffer may be used again.
func (b *Buffer[T]) Free() {
	if b.free != nil {
		b.free()
	}
	*b = Buffer[T]{}
}

// FreeBuffers frees buffers of any types.
func FreeBuffers(buffers ...interface{ Free() }) {
	for _, buffer := range buffers {
		buffer.Free()
	}
}

// Prefetch starts to load two cache lines from record on. Stores retire in order, so one that
// misses the cache soon stalls everything after it.
func Prefetch[T any](record *T) { prefetchLines(unsafe.Pointer(record)) }

//go:noescape
func prefetchLines(address unsafe.Pointer)
