package attempt

import "golang.org/x/sys/unix"

// stopWorkers runs when no script makes progress. It sends each Script.StopSignal once, and reports whether it has.
func (e *execution) stopWorkers() (hasSent bool) {
	for index, script := range e.Scripts {
		state := &e.scripts[index]
		if script.StopSignal != 0 && state.isStarted && !state.isStopped && !e.result.Endings[index].HasEnded {
			e.reportError(unix.Kill(state.processID, script.StopSignal))
			state.isStopped, hasSent = true, true
		}
	}
	if hasSent {
		e.timerCount, e.timerTime = 0, 0
		e.scheduler.EndLivelock()
		e.waitUntilBlocked()
	}
	return hasSent
}
