// Package cpu measures CPU load, reserves cores for a replay, and moves threads and
// processes to them.
//
// Reservations only affect speed. A call that the system refuses leaves the thread or
// process where it was, so few functions return an error.
package cpu

import (
	"os"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// maxCoreCount is the capacity of unix.CPUSet.
const maxCoreCount = 1024

// ListAllowedCores returns the cores that this process was allowed to use before it moved any thread.
var ListAllowedCores = sync.OnceValue(func() (cores []int) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return nil
	}
	for core := range maxCoreCount {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
})

// MoveTask restricts a thread or a single-threaded process to cores. taskID 0 is the calling thread.
func MoveTask(taskID int, cores ...int) {
	ListAllowedCores() // before the first change
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	_ = unix.SchedSetaffinity(taskID, &set) // the task may have ended
}

// pinnedThreads has the threads that are inside RunOnCore.
var pinnedThreads = struct {
	sync.Mutex
	ids map[int]bool
}{ids: map[int]bool{}}

// RunOnCore calls run on a thread that stays on core. The thread then goes back to its earlier cores.
func RunOnCore(core int, run func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := unix.Gettid()
	var previous unix.CPUSet
	pinnedThreads.Lock()
	_ = unix.SchedGetaffinity(0, &previous) // an empty set makes the restoring call fail too
	pinnedThreads.ids[threadID] = true
	pinnedThreads.Unlock()
	MoveTask(0, core)
	run()
	_ = unix.SchedSetaffinity(0, &previous)
	pinnedThreads.Lock()
	delete(pinnedThreads.ids, threadID)
	pinnedThreads.Unlock()
}

// moveUnpinnedThreads restricts the threads of this process that are not inside RunOnCore to
// cores. Threads that the runtime creates later inherit that.
func moveUnpinnedThreads(cores []int) {
	pinnedThreads.Lock()
	defer pinnedThreads.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0)) // or the runtime would lower it to len(cores), and stall the pinned threads
	forEachThread(func(threadID int) {
		if !pinnedThreads.ids[threadID] {
			MoveTask(threadID, cores...)
		}
	})
}

// forEachThread lists the threads until none is new, since one that has not been changed yet may create another.
func forEachThread(change func(threadID int)) {
	isChanged := map[int]bool{}
	for previousCount := -1; len(isChanged) > previousCount; {
		previousCount = len(isChanged)
		entries, _ := os.ReadDir("/proc/self/task")
		for _, entry := range entries {
			if threadID, err := strconv.Atoi(entry.Name()); err == nil && !isChanged[threadID] {
				isChanged[threadID] = true
				change(threadID)
			}
		}
	}
}

// SetBatchPolicy switches a task between SCHED_BATCH and the normal policy, and keeps its
// nice value. A batch task does not preempt when it wakes up, so its waker sends no interrupt.
func SetBatchPolicy(taskID int, isBatch bool) {
	attributes, err := unix.SchedGetAttr(taskID, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL && attributes.Policy != unix.SCHED_BATCH {
		return
	}
	if attributes.Policy = unix.SCHED_NORMAL; isBatch {
		attributes.Policy = unix.SCHED_BATCH
	}
	_ = unix.SchedSetAttr(taskID, &unix.SchedAttr{Policy: attributes.Policy, Nice: attributes.Nice}, 0)
}

// SetProcessBatchPolicy makes every thread of this process a batch task. Later threads and children inherit that.
func SetProcessBatchPolicy() {
	forEachThread(func(threadID int) { SetBatchPolicy(threadID, true) })
}
