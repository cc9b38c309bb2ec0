package shim

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	signalCount             = 65
	standardDescriptorCount = 3
)

// inheritedState is what an exec preserves and the Go runtime changes as it starts: it
// handles signals that were ignored, unblocks others, and opens closed standard descriptors.
type inheritedState struct {
	actions         [signalCount][4]uint64 // struct sigaction in the kernel's layout
	mask            uint64
	descriptorFlags [standardDescriptorCount]int32 // negative if the descriptor was closed
	isSaved         bool
}

var inherited inheritedState

// saveInheritedState is the entry point of the binary: the Makefile names it in the linker's -E flag.
func saveInheritedState() //nolint:unused // see above

// restoreInheritedState prepares the calling thread for an exec.
func restoreInheritedState() error {
	const ignoreHandler, maskSize = 1, 8
	if !inherited.isSaved {
		return nil
	}
	for number := range inherited.actions {
		if action := &inherited.actions[number]; action[0] == ignoreHandler {
			if _, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(action)), 0, maskSize, 0, 0); errno != 0 {
				return fmt.Errorf("ignore signal %d: %w", number, errno)
			}
		}
	}
	for number, flags := range inherited.descriptorFlags {
		if flags < 0 {
			unix.CloseOnExec(number)
		}
	}
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &unix.Sigset_t{Val: [16]uint64{inherited.mask}}, nil); err != nil {
		return fmt.Errorf("restore the signal mask: %w", err)
	}
	return nil
}
