package replay

import (
	"slices"
	"time"
)

const (
	// initialScriptCount scripts start at once. Another starts when one ends, and more do when none can advance.
	initialScriptCount = 64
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
		script.activate(0)
	}
	return len(started) > 0
}

// StartMoreScripts reports whether any was left. The caller of a partial session with gates needs it when no process can advance anywhere.
func (s *Session) StartMoreScripts() bool {
	return s.startScripts(max(int(s.liveCount.Load())/2, initialScriptCount))
}

// mayNeedScript reports whether only a script that has not started can let the stopped session advance.
func (s *Session) mayNeedScript() bool {
	return (!s.options.IsPartial || s.options.StreamGates == nil) && len(s.unstarted) > 0 &&
		!slices.ContainsFunc(s.ListStatuses(), func(status ProcessStatus) bool { return status.State == StateHeld })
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
			s.StartMoreScripts()
		}
	}
}
