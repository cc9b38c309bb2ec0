package ring

// A script that an earlier release started may have a relay: a process that continues the events of a privileged program with its output.
// While Header.Relays lists it, the agent must not free the chunks of that program.

import (
	"errors"
	"math"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Relay is a slot of Header.Relays, which is free while RelayPID is 0. ProgramPID is a futex.
type Relay struct {
	ProgramPID, RelayPID uint32
}

// releaseSlot also wakes the parent of the program. The relay must write no further record.
func (r *Relay) releaseSlot() {
	const futexWake = 1
	atomic.StoreUint32(&r.ProgramPID, 0)
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&r.ProgramPID)), futexWake, math.MaxInt32)
	atomic.StoreUint32(&r.RelayPID, 0)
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
				slot.releaseSlot()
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
