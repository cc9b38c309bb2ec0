package ring

import (
	"fmt"
	"sync/atomic"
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
	// StepPIDs has each process that has lately executed the launcher, at the index PID % StepPIDCount. The launcher of
	// 0.4.0 or earlier has the name of the run here.
	StepPIDs [StepPIDCount]uint32
}

// StepPIDCount is the length of Launcher.StepPIDs.
const StepPIDCount = 64

// HasLaunched reports whether pid has executed the launcher as a process of this ring. Its parent may have ended.
func (m Mapping) HasLaunched(pid uint32) (hasLaunched bool) {
	m.catchFault(func() {
		hasLaunched = pid != 0 && atomic.LoadUint32(&m.GetHeader().Launcher.StepPIDs[pid%StepPIDCount]) == pid
	})
	return hasLaunched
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
