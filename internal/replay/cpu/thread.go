package cpu

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// NoCore stands for any allowed core.
const NoCore = -1

// CoreSet is the cores to which a group of threads is pinned. It is safe for concurrent use.
type CoreSet struct{ isTaken [maxCoreCount]atomic.Bool }

// takeCore returns the first free allowed core from preferred on, or preferred if there is none.
func (s *CoreSet) takeCore(preferred int) int {
	cores := ListAllowedCores()
	first, _ := slices.BinarySearch(cores, preferred)
	for offset := range cores {
		if core := cores[(first+offset)%len(cores)]; s.isTaken[core].CompareAndSwap(false, true) {
			return core
		}
	}
	return preferred
}

// Thread pins the goroutine that uses it. The zero value is not pinned.
type Thread struct {
	core               int
	isPinned, wasBatch bool
}

// IsPinned reports whether Pin has been called since Unpin.
func (t *Thread) IsPinned() bool { return t.isPinned }

// GetCore returns NoCore unless the thread is pinned.
func (t *Thread) GetCore() int {
	if !t.isPinned {
		return NoCore
	}
	return t.core
}

// Pin keeps the thread on the core that the kernel has chosen for it or, if taken has that one, on the next.
// It becomes a batch task, which does not preempt the task that wakes it.
func (t *Thread) Pin(taken *CoreSet) (core int) {
	if !t.isPinned {
		runtime.LockOSThread()
		var current uint32
		_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&current)), 0, 0) // it fails only for a bad address
		t.core, t.isPinned = taken.takeCore(int(current%maxCoreCount)), true
		MoveTask(0, t.core)
		t.wasBatch = setBatchPolicy(0, true)
	}
	return t.core
}

// Unpin undoes Pin, if the thread is pinned.
func (t *Thread) Unpin(taken *CoreSet) {
	if t.isPinned {
		t.isPinned = false
		setBatchPolicy(0, t.wasBatch)
		MoveTask(0, ListAllowedCores()...)
		taken.isTaken[t.core].Store(false)
		runtime.UnlockOSThread()
	}
}

// Rebalance unpins a pinned thread and sleeps briefly. If other work shares its core, the kernel wakes it on an idle one.
func (t *Thread) Rebalance(taken *CoreSet) {
	if t.isPinned {
		t.Unpin(taken)
		sleepBriefly()
	}
}

func sleepBriefly() {
	_ = unix.Nanosleep(&unix.Timespec{Nsec: int64(time.Microsecond)}, nil) // an interruption only shortens it
}

// SpinUntil polls a condition that another thread is about to fulfill. It sleeps in turn if that thread seems to have no core.
func SpinUntil(isFulfilled func() bool) {
	const maxSpinCount = 2000
	for count := 0; !isFulfilled(); count++ {
		if count > maxSpinCount {
			sleepBriefly()
		}
	}
}

// SpinLock guards a few instructions. A pinned goroutine that blocks on a sync.Mutex takes two thread switches to resume.
type SpinLock struct{ isLocked atomic.Bool }

// Lock acquires the lock.
func (l *SpinLock) Lock() {
	if !l.isLocked.CompareAndSwap(false, true) {
		SpinUntil(func() bool { return !l.isLocked.Load() && l.isLocked.CompareAndSwap(false, true) })
	}
}

// Unlock releases it.
func (l *SpinLock) Unlock() { l.isLocked.Store(false) }
