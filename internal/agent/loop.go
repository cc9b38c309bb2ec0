package agent

import (
	"context"
	"time"
)

const (
	// pollInterval is the time between passes over the rings. The shim makes no system call to wake the agent.
	pollInterval = 10 * time.Millisecond
	// quotaInterval and cleanupInterval are the periods of the drain loop's other work.
	quotaInterval   = 25 * time.Millisecond
	cleanupInterval = time.Second
)

// newShutdownCheck returns a function that reports whether all that the scripts have done so far is durable and released.
func (a *Agent) newShutdownCheck() func() bool {
	startPass := a.pass
	return func() bool {
		for _, r := range a.runs {
			if !r.isDrainedAfter(startPass) {
				return false
			}
		}
		if !a.isPaused {
			a.isPaused = true
			for _, r := range a.runs {
				if len(r.scripts) != 0 {
					a.flushRun(r)
				}
			}
		}
		if a.uploader.volatileCount.Load() != 0 {
			return false
		}
		a.runSubmittedTasks()
		a.drainRings() // removes the rings of ended scripts
		return true
	}
}

func (a *Agent) runDrainLoop(ctx context.Context, isFinished func() bool) {
	timer := time.NewTimer(0)
	var lastQuotaTime, lastCleanupTime time.Time
	for ctx.Err() == nil {
		passTime := time.Now()
		hasBacklog := a.drainRings()
		a.runSubmittedTasks()
		now := time.Now()
		a.flushDueRuns(now)
		a.serveFlushRequests()
		if now.Sub(lastQuotaTime) >= quotaInterval {
			a.distributeRingQuota()
			a.updatePressure()
			lastQuotaTime = now
		}
		if now.Sub(lastCleanupTime) >= cleanupInterval {
			a.cleanUp(now)
			lastCleanupTime = now
		}
		if isFinished() {
			return
		}
		if !hasBacklog {
			timer.Reset(pollInterval - time.Since(passTime))
			a.runTasksUntil(ctx, timer)
		}
	}
}

// runTasksUntil returns when the next pass is due.
func (a *Agent) runTasksUntil(ctx context.Context, timer *time.Timer) {
	isIdle := len(a.scripts) == 0 && len(a.flushRequests) == 0 && !a.isPaused
	if isIdle {
		timer.Reset(cleanupInterval)
	}
	for {
		select {
		case task := <-a.tasks:
			if task(); isIdle {
				return
			}
		case <-timer.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (a *Agent) runSubmittedTasks() {
	for range len(a.tasks) {
		(<-a.tasks)()
	}
}

// submitTask has the drain loop run task, unless it has ended.
func (a *Agent) submitTask(task func()) {
	select {
	case a.tasks <- task:
	case <-a.stopped:
	}
}

// runTask is submitTask that waits, and reports whether task ran.
func (a *Agent) runTask(task func()) bool {
	done := make(chan struct{})
	a.submitTask(func() {
		task()
		close(done)
	})
	select {
	case <-done:
	case <-a.stopped:
	}
	return isClosed(done)
}

func (a *Agent) cleanUp(now time.Time) {
	for _, s := range a.scripts {
		if s.processes != nil {
			s.reader.Trim()
		}
	}
	a.removeIdleRuns(now)
	a.files.removeUnused(now)
}
