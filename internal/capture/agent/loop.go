package agent

import (
	"context"
	"slices"
	"time"

	"reprise/internal/capture/segment"
)

const (
	// flushInterval is the time between full passes, each of which reads every ring and sends what
	// it read. The shim makes no system call to wake the agent. A visit to a ring and a segment both
	// have a fixed cost, so reading more often than sending would only cost time.
	flushInterval = 40 * time.Millisecond
	// busyInterval is the time between visits to busy rings, and between full passes while a client waits for one.
	busyInterval    = 10 * time.Millisecond
	cleanupInterval = time.Second
)

// newDrainCheck returns a function that reports whether all that the scripts have done so far has been read.
func (a *Agent) newDrainCheck() func() bool {
	startPass := a.pass
	return func() bool {
		for _, r := range a.runs {
			if !r.isDrainedAfter(startPass) {
				return false
			}
		}
		return true
	}
}

// newQuorumCheck returns a function that reports whether the stores have answered since, or are known to be down.
// Otherwise releaseLease would wait for stores that have just stopped, while the sockets are closed.
func (a *Agent) newQuorumCheck() func() bool {
	lastCount := a.lease.attemptCount.Load() + 2 // the renewal that is in progress may precede the call
	return func() bool {
		isKnown := a.lease.attemptCount.Load() >= lastCount || a.isQuorumDown()
		if !isKnown {
			a.lease.requestRenewal()
		}
		return isKnown
	}
}

// newShutdownCheck returns a function that reports whether all events that were read are durable and released.
// The sockets are closed, so it reads further events for at most closedDrainTimeout.
func (a *Agent) newShutdownCheck() func() bool {
	const closedDrainTimeout = 250 * time.Millisecond
	isDrained, deadline := a.newDrainCheck(), time.Now().Add(closedDrainTimeout)
	a.isStopping = true
	a.sites.StopReceiving()
	return func() bool {
		if !a.isPaused {
			if !isDrained() && time.Now().Before(deadline) {
				return false
			}
			a.isPaused = true
			a.sources.isStopping.Store(true)
			a.releaseIdleSources(time.Now())
			for _, r := range a.runs {
				if len(r.scripts) != 0 {
					a.flushRun(r)
				}
			}
		}
		if a.uploader.volatileCount.Load() != 0 || a.sources.watchCount.Load() != 0 {
			return false
		}
		a.runSubmittedTasks()
		a.drainRings(true) // removes the rings of ended scripts
		return true
	}
}

func (a *Agent) runDrainLoop(ctx context.Context, isFinished func() bool) {
	timer := time.NewTimer(0)
	var fullPassTime, cleanupTime time.Time
	for ctx.Err() == nil {
		passTime := time.Now()
		isFullPass := passTime.Sub(fullPassTime) >= flushInterval || a.isAwaited()
		hasBacklog := a.drainRings(isFullPass)
		a.runSubmittedTasks()
		if isFullPass {
			fullPassTime = passTime
			a.sendBacklog(passTime)
			a.flushDueRuns()
			a.writeHeartbeats(passTime)
			a.serveFlushRequests()
			a.distributeRingQuota()
			a.updatePressure()
			a.trimRings(passTime)
			a.releaseIdleSources(passTime)
		}
		if a.options.OnPass != nil {
			a.options.OnPass(time.Now(), time.Since(passTime) > flushInterval || hasBacklog || a.needsPass)
		}
		if passTime.Sub(cleanupTime) >= cleanupInterval {
			a.cleanUp(passTime)
			cleanupTime = passTime
		}
		if isFinished() {
			return
		}
		switch {
		case hasBacklog || a.needsPass:
		case a.hasBusyScript || a.isAwaited():
			a.runTasksUntil(ctx, timer, passTime.Add(busyInterval))
		case len(a.scripts) == 0 && a.backlog.countRuns() == 0 && !a.sources.hasActiveSource():
			a.runTasksUntil(ctx, timer, passTime.Add(cleanupInterval))
		default:
			a.runTasksUntil(ctx, timer, fullPassTime.Add(flushInterval))
		}
	}
}

// isAwaited reports whether a client or the shutdown waits for a full pass.
func (a *Agent) isAwaited() bool { return len(a.flushRequests) != 0 || a.isDraining }

// runTasksUntil returns at deadline, or earlier if a task has made a pass necessary.
func (a *Agent) runTasksUntil(ctx context.Context, timer *time.Timer, deadline time.Time) {
	timer.Reset(time.Until(deadline))
	for wasIdle, wasAwaited := len(a.scripts) == 0, a.isAwaited(); ; {
		select {
		case task := <-a.tasks:
			if task(); wasIdle || a.needsPass || !wasAwaited && a.isAwaited() {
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
	a.markAlive()
	a.uploader.mayUseTemplates.Store(a.clocks.getSegmentVersion() >= segment.TemplatedVersion)
	if a.clocks.hasMinRetention(a.uploader.stores.GetStoreNames()) {
		a.uploader.allowsEarlyExpiry.Store(true)
	}
	a.removeIdleRuns(now)
	a.parkWaitingRuns(now)
	a.removeOldMappedFiles(now)
	a.sources.mounts.updateIfDue(now)
	a.files.removeUnused(now, !slices.ContainsFunc(a.scripts, func(s *script) bool {
		return s.processes != nil && s.reader.GetReferences().Count != s.references.saved.Count
	}))
}

// trimRings trims each ring about once per cleanupInterval. It leaves most of a pass to the events.
func (a *Agent) trimRings(passTime time.Time) {
	const timeLimit = 2 * time.Millisecond
	deadline := time.Now().Add(timeLimit)
	for _, s := range a.scripts {
		if s.processes != nil && passTime.Sub(s.trimTime) >= cleanupInterval {
			a.shrinkReservation(s)
			s.reader.Trim()
			if s.trimTime = time.Now(); s.trimTime.After(deadline) {
				return
			}
		}
	}
}
