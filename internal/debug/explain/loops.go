package explain

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// A series of equal requests with equal replies is a poll, unless each iteration works on another key or peer.

// maxPollInterval is the longest pause between two attempts of one loop.
const maxPollInterval = 2 * time.Second

// minPollCount is the number of attempts from which a series is a loop.
const minPollCount = 3

// listRepetitions is listAttempts for the attempts that have the summary of last.
func (g *conflictGraph) listRepetitions(last *request) (attempts []*request, isComplete bool) {
	attempts, isComplete = g.listAttempts(last)
	if index := slices.IndexFunc(attempts, func(other *request) bool { return other.summary != last.summary || other.readsOtherPartOfFile(last) }); index >= 0 {
		return attempts[:index], true
	}
	return attempts, isComplete
}

// listAttempts returns last and the equal requests of its loop, latest first. isComplete is false if the search stopped at its limit.
func (g *conflictGraph) listAttempts(last *request) (attempts []*request, isComplete bool) {
	earlier, _ := splitRequests(g.byScript[g.GetScriptIndex(last.id.Process)], last)
	attempts = []*request{last}
	isConsecutive := true // a pause of any length belongs to a loop that does no other work
	for _, previous := range slices.Backward(earlier[max(len(earlier)-maxSearchDistance, 0):]) {
		if previous.channelID != last.channelID || len(previous.operations) == 0 || !previous.hasSameText(last) || !g.isSameActor(previous, last) {
			isConsecutive = isConsecutive && (previous.isFile || len(previous.operations) == 0)
			continue
		} else if attempts[len(attempts)-1].sendTime.Sub(previous.sendTime) > maxPollInterval && (!isConsecutive || last.isFile) {
			return attempts, true
		}
		attempts, isConsecutive = append(attempts, previous), true
	}
	return attempts, len(earlier) <= maxSearchDistance
}

// isBatchLoop reports whether attempts, which are latest first, succeeded, and their actor used between every two of them a key or peer that it used between no others.
func (g *conflictGraph) isBatchLoop(attempts []*request) bool {
	last := attempts[0]
	if len(attempts) < minPollCount || last.isRefused() || g.hasReportedTimeout {
		return false
	}
	const severalIntervals = -1
	intervalsByFootprint, interval := map[footprintID]int{}, 1
	earlier, _ := splitRequests(g.byScript[g.GetScriptIndex(last.id.Process)], last)
	for index := len(earlier) - 1; index >= 0 && interval < len(attempts); index-- {
		if other := earlier[index]; other == attempts[interval] {
			interval++
		} else if !other.isFile && !other.isNotification && g.isSameActor(other, last) {
			if id := getWorkItemID(other); intervalsByFootprint[id] == 0 || intervalsByFootprint[id] == interval {
				intervalsByFootprint[id] = interval
			} else {
				intervalsByFootprint[id] = severalIntervals
			}
		}
	}
	hasOwnWork := map[int]bool{severalIntervals: true}
	for _, interval := range intervalsByFootprint {
		hasOwnWork[interval] = true
	}
	return len(hasOwnWork) == len(attempts)
}

// getWorkItemID returns the peer and key of subject. It omits what the log entries of a poll differ in: a query string, or the key of a new row.
func getWorkItemID(subject *request) footprintID {
	id, main := footprintID{channelID: subject.channelID}, getMainOperation(subject)
	if len(subject.operations) > 0 && (len(main.Namespace) == 0 || !main.isInsert()) {
		id.target, _, _ = strings.Cut(main.target, "?")
	}
	return id
}

// describeAttempts returns a text such as " 12 times in 3s" if a request ends a poll, or "".
func (g *conflictGraph) describeAttempts(last *request) string {
	return g.describePoll(g.listRepetitions(last))
}

// describePoll is describeAttempts for a result of listAttempts.
func (g *conflictGraph) describePoll(attempts []*request, isComplete bool) string {
	if len(attempts) < minPollCount || g.isBatchLoop(attempts) || !g.hasPauses(attempts) {
		return ""
	}
	return fmt.Sprintf(" %s%d times in %s", map[bool]string{false: "at least "}[isComplete], len(attempts), display.FormatDuration(attempts[0].getEndTime().Sub(attempts[len(attempts)-1].sendTime)))
}

// listBatchLoopStarts returns, for each batch loop among the observations, the first read that returned its last value, unless that is an observation too.
func (i *investigation) listBatchLoopStarts() (reads []*request) {
	isSeen := map[string]bool{}
	for _, observed := range i.observations {
		if isSeen[observed.summary] || observed.isFile || observed.hasMutation() {
			continue
		}
		isSeen[observed.summary] = true
		if attempts, _ := i.listRepetitions(observed); i.isBatchLoop(attempts) && !slices.Contains(i.observations, attempts[len(attempts)-1]) {
			reads = append(reads, attempts[len(attempts)-1])
		}
	}
	return reads
}

// listPollAttemptsUntil returns the attempts, latest first, of the poll that is the script's last input, if no further one was overdue at end. Otherwise it returns nil.
func (i *investigation) listPollAttemptsUntil(end time.Time) []*request {
	for _, poll := range i.listInputs(1) {
		attempts, isComplete := i.listRepetitions(poll.request)
		if i.describePoll(attempts, isComplete) != "" && end.Sub(poll.sendTime) < max(maxPollInterval, 2*poll.sendTime.Sub(attempts[1].sendTime)) {
			return attempts
		}
	}
	return nil
}

// listInterruptedAttempts is listPollAttemptsUntil for the signal by which a timer or a supervisor ended the script.
func (i *investigation) listInterruptedAttempts() []*request {
	attempts := i.listPollAttemptsUntil(i.failure.Time)
	if attempts == nil || !i.wasTerminated(i.failure.getOrigin().id.Process) && i.findTerminatedAncestor(attempts[0].id.Process) == event.NoParent {
		return nil
	}
	return attempts
}

// hasPauses reports whether the actor of attempts, which are latest first, waited between them. Repeated lookups do not.
func (g *conflictGraph) hasPauses(attempts []*request) bool {
	const minPause = 5 * time.Millisecond
	pauseCount := 0
	for index, earlier := range attempts[1:] {
		later := attempts[index]
		isPaused := g.hasReportedTimeout || later.sendTime.Sub(earlier.getEndTime()) >= minPause
		if later.isFile && later.id.Process == earlier.id.Process {
			isPaused = later.waitCount > earlier.waitCount
		}
		if isPaused {
			pauseCount++
		}
	}
	return pauseCount >= minPollCount-1
}
