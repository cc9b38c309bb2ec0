package checkpoint

import (
	"os"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// WriteTracker has the kernel note which anonymous pages a process writes. The first write to each then costs it a minor fault.
type WriteTracker interface {
	// A page is clean once reset has been called, and then protect for a range with it. Either may fail to make it so.
	reset(mappings []ListedMapping)
	protect(start, end uint64)
	// isClean takes the entry of a page in /proc/PID/pagemap.
	isClean(mapping *ListedMapping, entry uint64) bool
}

// NewWriteTracker takes the clear_refs of a process, and a new userfaultfd of it or nil. It returns nil if the kernel supports neither.
func NewWriteTracker(clearReferences, faults *os.File) WriteTracker {
	// These are from linux/userfaultfd.h. The features need Linux 6.7.
	const handshake, version, protectUnpopulated, protectAsynchronously = 0xc018aa3f, 0xaa, 1 << 13, 1 << 15
	if faults != nil && controlFaults(faults, handshake, version, protectUnpopulated|protectAsynchronously, 0) {
		return faultTracker{faults}
	}
	// The kernel accepts a reset also if it keeps no soft-dirty bits. If it does, each new mapping has this flag.
	if own, _ := os.ReadFile("/proc/self/smaps"); strings.Contains(string(own), " sd ") {
		return &softDirtyTracker{file: clearReferences}
	}
	return nil
}

func controlFaults(faults *os.File, request uintptr, first, second, third uint64) (hasSucceeded bool) {
	argument := [4]uint64{first, second, third}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, faults.Fd(), request, uintptr(unsafe.Pointer(&argument)))
	return errno == 0
}

func isAnonymous(mapping *ListedMapping) bool { return !mapping.IsFile && !mapping.IsShared }

// faultTracker write-protects pages. The kernel resolves their faults by itself, so the process never waits for the agent.
type faultTracker struct{ file *os.File }

func (t faultTracker) reset(mappings []ListedMapping) {
	const register, mode = 0xc020aa00, 2
	for _, mapping := range mappings {
		if isAnonymous(&mapping) && mapping.HasPages {
			controlFaults(t.file, register, mapping.Start, mapping.End-mapping.Start, mode)
		}
	}
}

// protect takes only pages that are in use, since any other would get a page table entry.
func (t faultTracker) protect(start, end uint64) {
	const protect, mode = 0xc018aa06, 1
	controlFaults(t.file, protect, start, end-start, mode)
}

func (faultTracker) isClean(mapping *ListedMapping, entry uint64) bool {
	const isProtected = 1 << 57
	return entry&isProtected != 0 && slices.Contains(mapping.Flags, "uw") // a mapping that has moved loses that flag
}

type softDirtyTracker struct {
	file    *os.File
	isReset bool
}

func (t *softDirtyTracker) reset([]ListedMapping) {
	const clearSoftDirty = "4"
	_, err := t.file.WriteString(clearSoftDirty)
	t.isReset = err == nil
}

func (*softDirtyTracker) protect(_, _ uint64) {}

func (t *softDirtyTracker) isClean(_ *ListedMapping, entry uint64) bool {
	// A page that was discarded and read again is the kernel's shared page of zeros.
	const isDirty, isExclusive = 1 << 55, 1 << 56
	return t.isReset && entry&(isDirty|isExclusive) == isExclusive
}
