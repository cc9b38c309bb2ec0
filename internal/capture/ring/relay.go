package ring

// A relay (package relay) continues the events of a process that has become an unrecorded program.
// While Header.Relays lists it, the agent does not end that process, and a parent that reaps it waits.

import (
	"errors"
	"fmt"
	"math"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// Launcher is the program that the shim executes in place of a privileged one. A zero byte ends each string.
type Launcher struct {
	// Path is empty if the shim executes privileged programs itself.
	Path [256]byte
	// LinkedRun is the run in which to record the commands of sudo and runuser, or empty.
	LinkedRun [255]byte
	// MayRelay is 1 if the output of privileged programs may be saved.
	MayRelay uint8
}

// Relay is a slot of Header.Relays, which is free while RelayPID is 0. ProgramPID is a futex.
type Relay struct {
	ProgramPID, RelayPID uint32
}

// SetLauncher writes launcher to the open ring file, unless its agent lacks event.FeatureRelayedOutput.
func SetLauncher(ringDescriptor int, launcher *Launcher) error {
	var features event.Features
	_, err := unix.Pread(ringDescriptor, getBytes(&features), int64(unsafe.Offsetof(Header{}.Features)))
	if err == nil && features.Has(event.FeatureRelayedOutput) {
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

// FindWriter returns the Writer of a running process that writes no more records itself.
func FindWriter(mapping Mapping, pid int) (*Writer, error) {
	var found *Writer
	for chunk := range ChunkCount {
		if atomic.LoadUint64(&mapping.GetHeader().Claimed[chunk/64])>>(chunk%64)&1 == 0 {
			continue
		}
		mapping.catchFault(func() {
			header := mapping.GetChunkHeader(chunk)
			isMatch := atomic.LoadUint32(&header.State) == ChunkOpen && header.PID == uint32(pid) && header.InitPID == 0
			if isMatch && (found == nil || header.Process > found.Header.Process) { // an earlier process may have had the PID
				found = NewWriter(mapping, chunk)
			}
		})
	}
	if found == nil {
		return nil, fmt.Errorf("process %d has no open chunk", pid)
	}
	return found, nil
}

// ClaimRelay registers the calling process as the relay of programPID. It returns nil if no slot is free.
func (m Mapping) ClaimRelay(programPID int) *Relay {
	for index := range m.GetHeader().Relays {
		slot := &m.GetHeader().Relays[index]
		if atomic.CompareAndSwapUint32(&slot.RelayPID, 0, uint32(os.Getpid())) {
			atomic.StoreUint32(&slot.ProgramPID, uint32(programPID))
			return slot
		}
	}
	return nil
}

// Release frees the slot. The relay must write no further record.
func (r *Relay) Release() {
	atomic.StoreUint32(&r.ProgramPID, 0)
	wakeFutex(&r.ProgramPID)
	atomic.StoreUint32(&r.RelayPID, 0)
}

func wakeFutex(futex *uint32) {
	const futexWake = 1
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(futex)), futexWake, math.MaxInt32)
}

// isRelayRunning reports whether a relay may still write records of programPID. It frees the slot of one that was killed.
func (m Mapping) isRelayRunning(programPID uint32) (isRunning bool) {
	m.catchFault(func() {
		for index := range m.GetHeader().Relays {
			slot := &m.GetHeader().Relays[index]
			if programPID == 0 || atomic.LoadUint32(&slot.ProgramPID) != programPID {
				continue
			}
			if isProcessRunning(atomic.LoadUint32(&slot.RelayPID)) {
				isRunning = true
			} else if atomic.LoadUint32(&slot.ProgramPID) == programPID {
				slot.Release()
			}
		}
	})
	return isRunning
}

func isProcessRunning(pid uint32) bool {
	pidfd, err := unix.PidfdOpen(int(pid), 0)
	if err != nil {
		return errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM)
	}
	defer unix.Close(pidfd)
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, 0)
	return readyCount != 1
}

// The values of OutputStream.Lock.
const (
	OutputFree = iota
	OutputHeld
	OutputContended
)

// AcquireLock waits at most timeout for the lock of the stream, after which the caller writes anyway.
func (s *OutputStream) AcquireLock(timeout time.Duration) {
	const retryInterval = 50 * time.Microsecond
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		if atomic.CompareAndSwapUint32(&s.Lock, OutputFree, OutputHeld) {
			return
		}
		_ = unix.Nanosleep(&unix.Timespec{Nsec: int64(retryInterval)}, nil)
	}
}

// ReleaseLock follows AcquireLock.
func (s *OutputStream) ReleaseLock() {
	if atomic.SwapUint32(&s.Lock, OutputFree) == OutputContended {
		wakeFutex(&s.Lock)
	}
}
