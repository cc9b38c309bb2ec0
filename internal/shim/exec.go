package shim

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ExecRecorded replaces the calling process by the program at path, which records
// into the ring file at ringPath. image is the open RecordImage. It returns only on failure.
func ExecRecorded(image *os.File, ringPath, path string, argv []string) error {
	ringDescriptor, err := unix.Open(ringPath, unix.O_RDWR, 0)
	if err != nil {
		return fmt.Errorf("open the ring %s: %w", ringPath, err)
	}
	// client/record_exec.c describes the variable.
	const noProgram, firstChunk = 0xffffffff, 0
	parameters := fmt.Sprintf("REPRISE_SHIM=%08x%08x%08x%s", ringDescriptor, noProgram, firstChunk, path)
	err = execTransparently(GetDescriptorPath(image), argv, append(os.Environ(), parameters))
	return errors.Join(fmt.Errorf("execute the shim: %w", err), unix.Close(ringDescriptor))
}

// ExecUnrecorded replaces the calling process by the program at path. It returns only on failure.
func ExecUnrecorded(path string, argv []string) error {
	return execTransparently(path, argv, os.Environ())
}

const signalCount = 65

// These return the Go runtime's copies of the signal state that the process inherited.
// No exported API tells which signals were ignored or blocked before the runtime started.
func getInheritedHandlers() *[signalCount]uintptr
func getInheritedMask() *uint64

// execTransparently undoes the Go runtime's changes to signal dispositions and to the
// signal mask, both of which survive an exec, and then executes path.
func execTransparently(path string, argv, environment []string) error {
	const ignoreHandler, maskSize = 1, 8
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for number, handler := range getInheritedHandlers() {
		if handler == ignoreHandler {
			action := [4]uint64{ignoreHandler}
			if _, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(&action)), 0, maskSize, 0, 0); errno != 0 {
				return fmt.Errorf("ignore signal %d: %w", number, errno)
			}
		}
	}
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &unix.Sigset_t{Val: [16]uint64{*getInheritedMask()}}, nil); err != nil {
		return fmt.Errorf("restore the signal mask: %w", err)
	}
	return syscall.Exec(path, argv, environment)
}
