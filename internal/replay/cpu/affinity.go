// Package cpu measures CPU load, and pins threads and processes to cores.
//
// Pinning only affects speed. A call that the system refuses leaves the thread or
// process where it was, so few functions return an error.
package cpu

import (
	"os"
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

// setBatchPolicy switches a task between SCHED_BATCH and the normal policy, and keeps its nice value. It returns the earlier setting.
func setBatchPolicy(taskID int, isBatch bool) (wasBatch bool) {
	attributes, err := unix.SchedGetAttr(taskID, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL && attributes.Policy != unix.SCHED_BATCH {
		return false
	}
	policy := uint32(unix.SCHED_NORMAL)
	if isBatch {
		policy = unix.SCHED_BATCH
	}
	if policy != attributes.Policy {
		_ = unix.SchedSetAttr(taskID, &unix.SchedAttr{Policy: policy, Nice: attributes.Nice}, 0)
	}
	return attributes.Policy == unix.SCHED_BATCH
}

// SetProcessBatchPolicy makes every thread of this process a batch task. Later threads and children inherit that.
func SetProcessBatchPolicy() {
	forEachThread(func(threadID int) { setBatchPolicy(threadID, true) })
}
