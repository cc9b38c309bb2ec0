package ring

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// Launcher is the program that the shim executes in place of sudo, and to start a step.
type Launcher struct {
	// A zero byte ends Path. It is empty if the shim executes those programs itself. It also does once the file has
	// another Inode or ModificationTime.
	Path             [232]byte
	Inode            uint64
	ModificationTime int64
	// CheckTimeout bounds the checks that precede one command, in nanoseconds. It is 0 in the ring of an earlier release.
	CheckTimeout int64
	// FormerRun is used only by the launcher of 0.4.0 or earlier, in a script that it has started.
	FormerRun [256]byte
}

// SetLauncher writes launcher to the open ring file.
func SetLauncher(ringDescriptor int, launcher *Launcher) error {
	var features event.Features
	_, err := unix.Pread(ringDescriptor, getBytes(&features), int64(unsafe.Offsetof(Header{}.Features)))
	if err == nil && features.Has(event.FeatureRelayedOutput) { // the header of an older agent lacks the field
		_, err = unix.Pwrite(ringDescriptor, getBytes(launcher), int64(unsafe.Offsetof(Header{}.Launcher)))
	}
	if err != nil {
		return fmt.Errorf("write the launcher to the ring: %w", err)
	}
	return nil
}

func getBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}
