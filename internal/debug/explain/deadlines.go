package explain

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
)

// A wait that succeeds can still use up a time limit, so that the script fails later.

// findLongestWait returns the longest wait for a peer or a file lock that the script completed between two times, or nil if none took a notable part of them.
func (i *investigation) findLongestWait(start, end time.Time) *wait {
	var waits []*wait
	isSeen := map[string]bool{}
	for _, own := range slices.Backward(i.byScript[i.GetScriptIndex(i.failure.ID.Process)]) {
		// A loop counts once, by its last attempt.
		if isSeen[own.summary] && own.isRefused() || len(waits) == maxObservationCount {
			continue
		}
		if !own.isFile && !own.sendTime.Before(start) && own.replyAccess != 0 && !own.replyTime.After(end) && (own.isRefused() || own.replyTime.Sub(own.sendTime) > inspect.MaxLoopWork) {
			waits, isSeen[own.summary] = append(waits, i.newRequestWait(own, own.replyTime)), true
		}
	}
	for _, source := range i.traces {
		for _, block := range i.getTimeline(source.id.Process).Blocks {
			if block.Kind == inspect.BlockOnFileLock && !block.Start.Before(start) && !block.End.After(end) {
				waits = append(waits, i.newBlockWait(source.id.Process, block, time.Time{}))
			}
		}
	}
	if len(waits) == 0 {
		return nil
	}
	longest := slices.MaxFunc(waits, func(first, second *wait) int { return cmp.Compare(first.getDuration(), second.getDuration()) })
	if longest.getDuration() < max(end.Sub(start)/8, inspect.MaxLoopWork) {
		return nil
	}
	return longest
}

// findLongestDelay returns that wait with its finding if it has a blocker, and otherwise nil.
func (i *investigation) findLongestDelay(start, end time.Time) (*wait, *finding) {
	if longest := i.findLongestWait(start, end); longest != nil {
		if delay, hasBlocker := i.explainWait(longest, newStatement("%s %s.", i.GetProcessName(longest.process), i.describeWait(longest))); hasBlocker {
			return longest, delay
		}
	}
	return nil, nil
}

// addEarlierDelay finds a completed wait that used up a time limit: one between a refused request and the previous
// request to its peer, or one that took more of the script's time than the wait in which a deadline ended it.
func (i *investigation) addEarlierDelay(known []*finding) []*finding {
	scriptStart, _ := i.GetTimeSpan(i.GetScriptIndex(i.failure.ID.Process))
	for _, found := range known {
		refused := found.fault.request
		isImmediate := refused != nil && refused.replyAccess != 0 && refused.replyTime.Sub(refused.sendTime) < timeTolerance
		if refused == nil || found.kind != KindError && found.kind != UnknownOutcome && (found.kind != Timeout || !isImmediate) || refused.isFile {
			continue
		}
		earlier := slices.DeleteFunc(slices.Clone(i.observations), func(own *request) bool { return !own.sendTime.Before(refused.sendTime) || own.isSessionSetup() })
		index := slices.IndexFunc(earlier, func(own *request) bool { return own.channelID == refused.channelID })
		mayHaveExpired := refused.hasError(protocol.ErrorExpired, protocol.ErrorAuthentication, protocol.ErrorTimeout)
		if index < 0 || !mayHaveExpired && refused.replyAccess != 0 && !getExpiryPattern().MatchString(i.failure.summary) {
			continue
		}
		if waited, delay := i.findLongestDelay(earlier[index].getEndTime(), refused.sendTime); delay != nil && waited.getDuration() > refused.sendTime.Sub(earlier[index].getEndTime())/2 {
			found.addStatement("That came %s after %s, and one wait took most of that time.", i.describeDuration(earlier[index].getEndTime(), refused.sendTime), earlier[index].text.Sent)
			found.notes[earlier[index]] = "precedes the wait"
			found.addDelay(delay)
			if refused.hasError(protocol.ErrorExpired) {
				found.kind = delay.kind
				found.addEvidence(unnamedByPeer)
			}
		}
	}
	isDeadline := i.wasTerminated(i.failure.getOrigin().id.Process) || i.saysTimeout()
	if !isDeadline || slices.ContainsFunc(known, func(found *finding) bool {
		return found.hasEvidence(lastObservation) && found.kind != Timeout && found.kind != UnknownOutcome
	}) {
		return known
	}
	waited, delay := i.findLongestDelay(scriptStart, i.failure.Time)
	if delay == nil || waited.getDuration() < i.failure.Time.Sub(waited.end) || slices.ContainsFunc(known, func(found *finding) bool { return found.notes[waited.request] != "" }) {
		return known
	}
	delay.prependStatement("%s failed %s after the end of a longer wait.", i.GetProcessName(i.failure.ID.Process), i.describeDuration(waited.end, i.failure.Time))
	delay.fault = &fault{id: i.failure.ID, time: i.failure.Time, text: "deadline"}
	delay.addEvidence(lastObservation, quotedInMessage, unnamedByPeer, endedByDeadline)
	return append(known, delay)
}

// wasTerminated reports whether a process ended by a signal that a timer or a supervisor sends.
func (e *Explainer) wasTerminated(processIndex int) bool {
	process := &e.Processes[processIndex]
	return isSignaled(process) && slices.Contains([]unix.Signal{unix.SIGTERM, unix.SIGKILL, unix.SIGALRM, unix.SIGINT}, unix.WaitStatus(process.WaitStatus).Signal())
}

// addIdleTime says for how long the script had not used a connection that it found closed at instant, and what it had waited for in that time.
func (i *investigation) addIdleTime(found *finding, socket *inspect.Handle, instant time.Time) {
	requests := i.listProcessRequests(socket.Process, instant.Add(-timeTolerance))
	index := slices.IndexFunc(requests, func(own *request) bool { return own.isSentOn(socket) })
	if index < 0 || instant.Sub(requests[index].getEndTime()) < 2*inspect.MaxLoopWork {
		return
	}
	last := requests[index]
	found.addStatement("The script had sent nothing on that connection for %s.", i.describeDuration(last.sendTime, instant))
	found.notes[last] = "last use of the connection"
	if waited := i.findLongestWait(last.getEndTime(), instant); waited != nil {
		delay, _ := i.explainWait(waited, newStatement("In that time %s %s.", i.GetProcessName(waited.process), i.describeWait(waited)))
		found.addDelay(delay)
	}
}
