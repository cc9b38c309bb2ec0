package agent

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

// maxVisitSize bounds the records that one visit reads of a process, so that a busy one delays no other.
const maxVisitSize = 256 << 10

// orphanTimeout is how long a child whose parent has ended may take to store its PID.
const orphanTimeout = 5 * time.Second

// minPIDReuseTime is less than the kernel needs to assign all PIDs. Younger children are not checked for reuse.
const minPIDReuseTime = 50 * time.Millisecond

// busyChunkCount is the ring usage from which a script is visited between full passes, so that
// it reuses its chunks instead of allocating more.
const busyChunkCount = 32

// drainRings is one pass over all scripts, or over the busy ones. It reports whether it left
// events that it could have read.
func (a *Agent) drainRings(isFullPass bool) (hasBacklog bool) {
	a.pass++
	a.hasBusyScript, a.needsPass = false, false
	a.releaseDurableBatches()
	a.exits.markExitedProcesses()
	for _, s := range a.scripts { // tasks only append
		if s.processes == nil || !isFullPass && !s.isBusy {
			continue
		}
		a.growReservation(s)
		hasEvents := a.drainScript(s)
		s.isBusy = hasEvents || s.pending != nil || s.transfer.isActive() ||
			s.reader.GetUsedChunkCount()-len(s.processes) >= min(busyChunkCount, s.chunkLimit/4)
		hasBacklog, a.hasBusyScript = hasBacklog || hasEvents, a.hasBusyScript || s.isBusy
		if a.pendingSize >= maxBatchSize { // a long pass does not delay what it has read
			a.flushDueRuns()
			runtime.Gosched() // with one processor, the batch is compressed now, while it is in the cache
		}
		a.runSubmittedTasks()
	}
	a.scripts = slices.DeleteFunc(a.scripts, func(s *script) bool { return s.processes == nil })
	return hasBacklog
}

func (a *Agent) drainScript(s *script) (hasBacklog bool) {
	sources, previousPass := s.reader.ListProcesses(), s.visitedPass
	s.visitedPass = a.pass
	s.reader.ResetSentFileCount()
	if s.pending != nil {
		a.resolvePending(s)
	}
	a.reportCounters(s)
	laggard := s.findLaggard()
	isLagging := laggard != nil && a.visitProcess(laggard, math.MaxInt64)
	for _, source := range sources {
		if laggard != nil && source == laggard.source {
			continue
		}
		p := s.processes[source]
		if p == nil {
			// It had no events at the previous visit, so a loop of forks delays no flush.
			p = &process{script: s, source: source, position: source.GetPosition(), drainedPass: previousPass}
			s.processes[source] = p
			p.restoreState()
			a.resumeCheckpoint(p)
		}
		endTime := int64(math.MaxInt64)
		if isLagging && p.hasBacklog {
			endTime = laggard.eventTime
		}
		hasBacklog = a.visitProcess(p, endTime) || hasBacklog
	}
	if s.run.batch.isFull() {
		a.flushRun(s.run)
	}
	a.advanceReferences(s)
	s.saveLatestOrigin()
	a.endIdleTransfer(s)
	if len(sources) == 0 && !s.hasUnsavedCounters {
		a.removeScript(s)
	}
	return hasBacklog || isLagging
}

// findLaggard returns the process with the oldest backlog, or nil. The others with a backlog are read only up to its
// time, so that the bytes that pass through a pipe between them are in one segment, which stores them once.
func (s *script) findLaggard() (laggard *process) {
	for _, p := range s.processes {
		if p.hasBacklog && (laggard == nil || p.eventTime < laggard.eventTime) {
			laggard = p
		}
	}
	return laggard
}

// reportCounters passes on what the shim counted in the control page.
func (a *Agent) reportCounters(s *script) {
	counters := s.reader.GetCounters()
	if counters.StallTime > s.counters.StallTime {
		a.metrics.stallSeconds.Add((counters.StallTime - s.counters.StallTime).Seconds())
		s.counters.StallTime = counters.StallTime
	}
	if counters.LostProcessCount > s.counters.LostProcessCount && !s.hasUnsavedCounters && s.pending == nil {
		s.counters.LostProcessCount = counters.LostProcessCount
		s.run.addLostChildren(s)
		a.markPending(s.run)
	}
}

// drainProcess moves events of p from the ring to its run's batch.
func (a *Agent) drainProcess(p *process) (hasBacklog bool) {
	hasBacklog = a.visitProcess(p, math.MaxInt64)
	if r := p.script.run; p.script.processes != nil && r.batch.isFull() {
		a.flushRun(r)
	}
	return hasBacklog
}

// visitProcess is drainProcess up to the first event after endTime. It lets the batch grow for the next processes.
func (a *Agent) visitProcess(p *process, endTime int64) (hasBacklog bool) {
	s := p.script
	if s.processes[p.source] == nil {
		return false
	}
	isDrained := p.hasEnded()
	freeSize := a.getFreeMemory(s.run)
	if endTime != math.MaxInt64 { // the laggard may just have taken the last memory
		freeSize += 2 * maxVisitSize
	}
	if !isDrained && !a.isPaused && freeSize > 0 && s.pending == nil {
		isDrained = a.readEvents(p, min(freeSize, maxVisitSize), endTime)
		hasBacklog = !isDrained && p.heldEvent == nil
		p.hasBacklog = hasBacklog && !p.hasEnded()
	}
	switch {
	case p.hasEnded():
		a.exits.forgetProcess(p)
		if p.source.IsReleased() {
			delete(s.processes, p.source)
		}
	case p.watchedPID == 0 && !p.hasExited && !p.orphanSearch.hasLostAncestor &&
		(isDrained || p.source.StartTime != 0 || p.source.Number == event.RootProcess):
		a.watchProcess(p)
		hasBacklog = hasBacklog || p.hasExited
		isDrained = isDrained && p.watchedPID == 0 && !p.hasExited // only the next pass sees whether it is a zombie
	}
	if isDrained && (p.hasEnded() || a.watchOrphan(p)) {
		p.drainedPass = a.pass
		a.requestCheckpoint(p)
	}
	if batch := &s.run.batch; batch.size >= maxBatchSize+2*maxVisitSize || len(batch.blobs) >= maxBatchBlobCount {
		a.flushRun(s.run)
	}
	return hasBacklog
}

// readEvents reports whether it read all the events that p has committed. It stops after maxSize bytes of records.
func (a *Agent) readEvents(p *process, maxSize, endTime int64) (isDrained bool) {
	s, initialSize, initialReadSize := p.script, 0, p.source.ReadSize
	if p.encoder != nil {
		initialSize = p.encoder.GetSize()
	}
	// A small record can stand for a large read, so the batch is a limit too.
	// Events that were read early do not count, and end at the next read whose blocks are not hashed.
	for p.source.ReadSize-initialReadSize < maxSize && len(s.run.batch.blobs) < maxBatchBlobCount &&
		p.eventTime <= endTime &&
		(p.encoder == nil || s.run.batch.size+p.encoder.GetSize()-initialSize < 2*maxBatchSize) {
		e := p.heldEvent
		if e == nil {
			if e = a.takeEvent(p); e == nil {
				isDrained = true
				break
			}
		}
		p.eventTime, p.drainedTime = max(p.eventTime, e.Time), max(p.eventTime, e.Time)
		if !a.addClosingSample(p, e) || !a.addReferences(p, e) {
			p.heldEvent = e
			break
		}
		if p.heldEvent = nil; p.encoder == nil {
			s.run.addRange(p)
			a.markPending(s.run)
		}
		p.encoder.Tracker = s.trackers.GetTracker(p.source.Number, e)
		p.encoder.Append(e)
		s.run.batch.addEvent(e)
		p.markReapedChild(e)
		p.drainedPass = max(p.drainedPass, p.lookahead.current.drainedPass)
		if len(p.lookahead.queue) == 0 && !p.code.hasDescriptors() && !p.encoder.Tracker.HasNetlinkSocket() && !s.transfer.isActive() {
			a.transcodeRecords(p)
		}
	}
	if isDrained && s.transfer.isActive() {
		p.drainedTime = ring.GetMonotonicTime()
	}
	if p.encoder != nil {
		addedSize := p.encoder.GetSize() - initialSize
		p.position = p.encoder.GetEnd()
		s.run.batch.size += addedSize
		a.pendingSize += addedSize
		s.run.batch.eventSize += int64(addedSize)
		a.openBatchSize += int64(addedSize)
	}
	if readSize := p.source.ReadSize - initialReadSize; readSize != 0 {
		a.metrics.eventBytes.Add(float64(readSize))
		a.chargeScriptQuota(s, readSize)
	}
	return isDrained
}

// transcodeRecords is the fast path of readEvents. Plain records need no reference and are not urgent.
func (a *Agent) transcodeRecords(p *process) {
	if size := a.transcoder.AppendPlainRecords(p.encoder, p.source.PeekRecords()); size != 0 {
		p.source.SkipRecords(size, p.encoder.GetEnd())
		for _, entryTime := range a.transcoder.EntryTimes {
			p.script.run.batch.accessTimes.addAccess(entryTime)
		}
	}
}

// isUrgent reports whether e may be the start of a failure, after which the host may not last.
func isUrgent(e *event.Event) bool {
	if e.Kind == event.KindExit && e.Result < 0 {
		switch e.GetErrno() {
		case unix.ECONNREFUSED, unix.ECONNRESET, unix.ECONNABORTED, unix.EPIPE, unix.ETIMEDOUT, unix.EHOSTUNREACH, unix.ENETUNREACH:
			return true
		}
	}
	return e.Kind == event.KindEnd || e.Call == event.CallSignal || e.Call == event.CallFault
}

// watchProcess runs after the first visit, so a short-lived process needs no pidfd.
func (a *Agent) watchProcess(p *process) {
	pid, latestStart := p.source.GetWatchedPID(), int64(0)
	if p.source.Number == event.RootProcess {
		pid, latestStart = cmp.Or(p.script.HostPID, p.script.Script.PID), p.script.AdmissionTime
	} else if age := ring.GetMonotonicTime() - p.source.StartTime; p.source.StartTime != 0 && age > int64(minPIDReuseTime) {
		latestStart = getBootTime() - age // a suspend in between only makes it later
	}
	if pid == 0 {
		p.checkOrphan()
	} else if err := a.exits.watchProcess(p, int(pid), latestStart); err != nil {
		a.logger.Debug("cannot watch a process; the next pass tries again", "pid", pid, "error", err)
	}
}

// checkOrphan ends a child whose parent was killed between claiming its chunk and the fork.
func (p *process) checkOrphan() {
	for source := range p.script.processes {
		if source.Number == p.source.Parent && !source.HasEnded() {
			return
		}
	}
	if p.orphanedTime.IsZero() {
		p.orphanedTime = time.Now()
	} else if time.Since(p.orphanedTime) > orphanTimeout {
		p.markExited(event.UnknownStatus)
	}
}
