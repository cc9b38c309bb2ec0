package replay

import (
	"slices"
	"time"

	"reprise/internal/model/event"
)

const (
	// initialScriptCount scripts start at once. Another starts when one ends, and more do when none can advance.
	initialScriptCount = 64
	// initialProcessCount processes of one script can be alive at once, and more when none can advance.
	initialProcessCount = 64
	// maxPausedBatchSize scripts pause together, since a gate for the start of one is usually followed by those for the next.
	maxPausedBatchSize = 64
	// maxResumedCount paused scripts resume at once. Each may in turn wait for others, so more would load most of them.
	maxResumedCount = 4
	// delayCheckInterval is how long only Options.Control must have delayed the replay before more scripts start.
	delayCheckInterval = 100 * time.Millisecond
)

// startScripts starts up to count scripts in their recorded order, and reports whether any was left.
func (s *Session) startScripts(count int) bool {
	s.mutex.Lock()
	started := s.unstarted[:min(count, len(s.unstarted))]
	s.unstarted = s.unstarted[len(started):]
	s.mutex.Unlock()
	for _, script := range started {
		script.startScript()
	}
	return len(started) > 0
}

// startAwaitedScript starts a script unless it has started.
func (s *Session) startAwaitedScript(script *process) {
	s.mutex.Lock()
	index := slices.Index(s.unstarted, script)
	if index >= 0 {
		s.unstarted = slices.Delete(s.unstarted, index, index+1)
	}
	s.mutex.Unlock()
	if index >= 0 {
		script.startScript()
	}
}

// startScript takes the first process of a script that has been removed from Session.unstarted.
func (p *process) startScript() {
	if p.isPausedAtExec.Swap(false) {
		p.doorbell.Load().Ring()
	} else {
		p.activate(0)
	}
}

// startAwaitedScripts serves the gates of a stopped session that wait for the start of a script, as those of a listing of /proc do, and
// reports whether it has changed anything. Such a script enters its exec and pauses there without a program, until a gate needs more of it.
func (s *Session) startAwaitedScripts(statuses []ProcessStatus) (hasChanged bool) {
	// Both are by the first process of a script. waiterCounts has the gates that need more than its start.
	isStartAwaited, waiterCounts := map[*process]bool{}, map[*process]int{}
	for _, status := range statuses {
		if status.State != StateWaiting || s.processes[status.Gate.Process] == nil {
			continue
		}
		if root := s.processes[s.processes[status.Gate.Process].output.scriptIndex]; root.index == int(status.Gate.Process) && status.Gate.EnteredAccess == 1 {
			isStartAwaited[root] = true
		} else {
			waiterCounts[root]++
		}
	}
	pausedCount := 0
	for _, script := range s.unstarted {
		if !script.isPausedAtExec.Load() && (isStartAwaited[script] || pausedCount > 0 && pausedCount < maxPausedBatchSize) {
			script.isPausedAtExec.Store(true)
			script.activate(0)
			pausedCount++
		}
	}
	if pausedCount > 0 {
		return true
	}
	resumed := slices.DeleteFunc(slices.Clone(s.unstarted), func(script *process) bool { return !script.isPausedAtExec.Load() || waiterCounts[script] == 0 })
	slices.SortStableFunc(resumed, func(first, second *process) int { return waiterCounts[second] - waiterCounts[first] })
	resumed = resumed[:min(len(resumed), maxResumedCount)]
	s.unstarted = slices.DeleteFunc(s.unstarted, func(script *process) bool { return slices.Contains(resumed, script) })
	for _, script := range resumed {
		script.startScript()
	}
	return len(resumed) > 0
}

// StartMoreScripts reports whether any was left. The caller of a partial session with gates needs it when no process can advance anywhere.
func (s *Session) StartMoreScripts() bool {
	return s.startScripts(max(int(s.liveCount.Load())/2, initialScriptCount))
}

// mayNeedScript reports whether only a script that has not started can let the stopped session advance.
func (s *Session) mayNeedScript() bool {
	return (!s.options.IsPartial || s.options.StreamGates == nil) && len(s.unstarted) > 0 &&
		!slices.ContainsFunc(s.ListStatuses(), func(status ProcessStatus) bool {
			return status.State == StateHeld && !s.processes[status.Process].isPausedAtExec.Load()
		})
}

// delayMeter is the state of checkDelay, which only the first poller calls.
type delayMeter struct {
	checkTime   time.Duration
	accessCount uint64
}

// checkDelay starts more scripts if none runs and Options.Control delays one, possibly for a script that has not started.
func (s *Session) checkDelay() {
	now := s.getTime()
	if now-s.delay.checkTime < delayCheckInterval {
		return
	}
	s.delay.checkTime = now
	if isDelayed, hasRun := s.hasDelayed.Swap(false) || s.committer.isDelayed.Load(), s.hasRun.Swap(false); isDelayed && !hasRun {
		previousCount := s.delay.accessCount
		if s.delay.accessCount = s.GetProgress(); s.delay.accessCount == previousCount {
			s.permitForks()
			s.StartMoreScripts()
		}
	}
}

// deferFork reports whether the script has too many processes for another. A replay skips the sleeps between the forks of a parent that never waits.
func (o *scriptOutput) deferFork() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	isFull := len(o.processes) >= max(o.maxProcessCount, initialProcessCount)
	if isFull && !slices.Contains(o.deferring, o) {
		o.deferring = append(o.deferring, o)
	}
	return isFull
}

// permitForks raises the limits that hold a fork, and reports whether any fork has been deferred.
func (s *Session) permitForks() (hasDeferred bool) {
	s.merger.mutex.Lock()
	defer s.merger.mutex.Unlock()
	for _, script := range s.merger.deferring {
		if count := len(script.processes); count >= max(script.maxProcessCount, initialProcessCount) {
			script.maxProcessCount = count + count/2
		}
	}
	hasDeferred, s.merger.deferring = len(s.merger.deferring) > 0, nil
	return hasDeferred
}

// ListBlockedByGaps returns the processes that wait, directly or not, for one that has halted at a gap.
func ListBlockedByGaps(summaries []event.Process, statuses []ProcessStatus) (blocked []int) {
	dependents := map[int][]int{}
	for _, status := range statuses {
		switch awaited := summaries[status.Process].Parent; status.State {
		case StateAtGap:
			blocked = append(blocked, status.Process)
		case StateWaiting:
			awaited = int(status.Gate.Process)
			fallthrough
		case StateNotStarted:
			dependents[awaited] = append(dependents[awaited], status.Process)
		default:
		}
	}
	haltedCount := len(blocked)
	for index := 0; index < len(blocked); index++ {
		blocked = append(blocked, dependents[blocked[index]]...)
	}
	return blocked[haltedCount:]
}

// DiscardProcesses frees the memory of the selected processes among a result of ListBlockedByGaps. They keep their statuses.
func (s *Session) DiscardProcesses(indexes []int) {
	for _, index := range indexes {
		if index >= 0 && index < len(s.processes) && s.processes[index] != nil {
			s.processes[index].discardProcess()
		}
	}
}

func (p *process) discardProcess() {
	switch {
	case p.commits.state == StateWaiting && !p.isDiscarded: // it has run ahead, and its queue has its status
		p.isDiscarded = true
		p.discardChannel()
		p.events.releaseEvents()
		p.batch = nil
	case p.isStoppedAtGate() && p.channel != nil:
		p.discardChannel()
	default:
		return
	}
	p.session.liveCount.Add(-1)
}
