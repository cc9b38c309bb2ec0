package agent

import (
	"sync"
	"time"

	"reprise/internal/base/stall"
)

// heldTask is file I/O on which the held event of a process depends. The drain loop itself never waits for a file system.
type heldTask[Result any] struct {
	isDone bool
	result Result // the zero value after mappedFileTimeout
}

// startHeldTask runs read in a goroutine, and then drains p again.
func startHeldTask[Result any](a *Agent, p *process, read func() Result) *heldTask[Result] {
	return startHeldTaskWithin(a, p, mappedFileTimeout, read)
}

// startHeldTaskWithin is startHeldTask with another timeout.
func startHeldTaskWithin[Result any](a *Agent, p *process, timeout time.Duration, read func() Result) *heldTask[Result] {
	task, once := new(heldTask[Result]), new(sync.Once)
	finishTask := func(result Result) {
		once.Do(func() {
			a.submitTask(func() {
				task.isDone, task.result = true, result
				a.needsPass = a.drainProcess(p) || a.needsPass || p.script.transfer.isActive()
			})
		})
	}
	go func() {
		timer := stall.NewTimer(timeout, func() { finishTask(*new(Result)) })
		timer.Reset()
		defer timer.Stop()
		finishTask(read())
	}()
	return task
}
