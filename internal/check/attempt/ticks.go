package attempt

import (
	"slices"
	"time"

	"reprise/internal/check/proxy"
	"reprise/internal/check/tracer"
)

// The session thread of ncclient sends what the script has queued only when its short wait for input ends. Whether a
// request needs such a tick depends on a race between the threads, so ticks as steps would differ between equal
// attempts.

// maxTickTime is the longest wait of a library's thread that counts as a tick.
const maxTickTime = 100 * time.Millisecond

// hasSessionThread reports whether a process has one thread for each SSH connection besides those of paramiko.
func (e *execution) hasSessionThread(process *tracer.Process) bool {
	threadCount, sessionCount := 0, e.proxy.SSHSessionCounts[process.Name]
	for program, count := range e.tracer.ThreadCounts {
		if program.Process == process.Name {
			threadCount += count
		}
	}
	return !e.MentionsThreads && sessionCount > 0 && threadCount == (sshThreadCount+1)*sessionCount
}

// fireTicks ends the current step with one tick of each such thread of its script, unless that has a request. No time
// passes.
func (e *execution) fireTicks() {
	script := e.getStep().Script
	hasRequest := func(stream *proxy.Stream) bool { return stream.Owner.Script == script && stream.PeekRequest() != nil }
	ticks := slices.DeleteFunc(slices.Clone(e.tracer.ListTimers()), func(timer *tracer.Timer) bool {
		process := timer.Task.Process
		return process.Script != script || timer.Task.ID == process.ID || timer.IsSleep ||
			e.tracer.GetRemaining(timer) > maxTickTime || !e.hasSessionThread(process)
	})
	if len(ticks) == 0 || slices.ContainsFunc(e.proxy.Streams, hasRequest) {
		return
	}
	for _, timer := range ticks {
		e.tracer.FireTimer(timer)
	}
	e.waitUntilBlocked()
}
