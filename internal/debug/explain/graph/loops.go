package graph

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// A series of equal requests with equal replies is a poll, unless each iteration works on another key or peer.

// MaxPollInterval is the longest pause between two attempts of one loop.
const MaxPollInterval = 2 * time.Second

// MinPollCount is the number of attempts from which a series is a loop.
const MinPollCount = 3

// ListRepetitions is listAttempts for the attempts that have the summary of last.
func (g *Graph) ListRepetitions(last *Request) (attempts []*Request, isComplete bool) {
	attempts, isComplete = g.listAttempts(last)
	if index := slices.IndexFunc(attempts, func(other *Request) bool {
		return other.Summary != last.Summary || other.readsOtherPartOfFile(last)
	}); index >= 0 {
		return attempts[:index], true
	}
	return attempts, isComplete
}

// listAttempts returns last and the equal requests of its loop, latest first. isComplete is false if the search stopped at its limit.
func (g *Graph) listAttempts(last *Request) (attempts []*Request, isComplete bool) {
	earlier, _ := SplitRequests(g.ByScript[g.GetScriptIndex(last.ID.Process)], last)
	attempts = []*Request{last}
	isConsecutive := true // a pause of any length belongs to a loop that does no other work
	for _, previous := range slices.Backward(earlier[max(len(earlier)-MaxSearchDistance, 0):]) {
		if previous.ChannelID != last.ChannelID || len(previous.Operations) == 0 || !previous.HasSameText(last) ||
			!g.IsSameActor(previous, last) {
			isConsecutive = isConsecutive && (previous.IsFile || len(previous.Operations) == 0)
			continue
		} else if attempts[len(attempts)-1].SendTime.Sub(previous.SendTime) > MaxPollInterval && (!isConsecutive || last.IsFile) {
			return attempts, true
		}
		attempts, isConsecutive = append(attempts, previous), true
	}
	return attempts, len(earlier) <= MaxSearchDistance
}

// isBatchLoop reports whether attempts, which are latest first, succeeded, and their actor used between every two of them a key or peer
// that it used between no others.
func (g *Graph) isBatchLoop(attempts []*Request) bool {
	last := attempts[0]
	if len(attempts) < MinPollCount || last.IsRefused() {
		return false
	}
	const severalIntervals = -1
	intervalsByFootprint, interval := map[FootprintID]int{}, 1
	earlier, _ := SplitRequests(g.ByScript[g.GetScriptIndex(last.ID.Process)], last)
	for index := len(earlier) - 1; index >= 0 && interval < len(attempts); index-- {
		if other := earlier[index]; other == attempts[interval] {
			interval++
		} else if !other.IsFile && !other.IsNotification && g.IsSameActor(other, last) {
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

// getWorkItemID returns the peer and key of subject. It omits what the log entries of a poll differ in: a query string, or the key of a
// new row.
func getWorkItemID(subject *Request) FootprintID {
	id, main := FootprintID{channelID: subject.ChannelID}, GetMainOperation(subject)
	if len(subject.Operations) > 0 && (len(main.Namespace) == 0 || !main.IsInsert()) {
		id.target, _, _ = strings.Cut(main.Target, "?")
	}
	return id
}

// DescribeAttempts returns a text such as " 12 times in 3s" if a request ends a poll, or "".
func (g *Graph) DescribeAttempts(last *Request) string {
	return g.describePoll(g.ListRepetitions(last))
}

// describePoll is DescribeAttempts for a result of listAttempts.
func (g *Graph) describePoll(attempts []*Request, isComplete bool) string {
	if len(attempts) < MinPollCount || g.isBatchLoop(attempts) || !g.hasPauses(attempts) {
		return ""
	}
	return fmt.Sprintf(" %s%d times in %s", map[bool]string{false: "at least "}[isComplete], len(attempts),
		display.FormatDuration(attempts[0].GetEndTime().Sub(attempts[len(attempts)-1].SendTime)))
}

// listBatchLoopStarts returns, for each batch loop among the observations, the first read that returned its last value, unless that is an
// observation too.
func (i *Investigation) listBatchLoopStarts() (reads []*Request) {
	isSeen := map[string]bool{}
	for _, observed := range i.Observations {
		if isSeen[observed.Summary] || observed.IsFile || observed.HasMutation() {
			continue
		}
		isSeen[observed.Summary] = true
		if attempts, _ := i.ListRepetitions(observed); i.isBatchLoop(attempts) &&
			!slices.Contains(i.Observations, attempts[len(attempts)-1]) {
			reads = append(reads, attempts[len(attempts)-1])
		}
	}
	return reads
}

// ListPollAttemptsUntil returns the attempts, latest first, of the poll that is the script's last input, if no further one was overdue at
// end. Otherwise it returns nil.
func (i *Investigation) ListPollAttemptsUntil(end time.Time) []*Request {
	for _, poll := range i.ListInputs(1) {
		attempts, isComplete := i.ListRepetitions(poll.Request)
		if i.describePoll(attempts, isComplete) != "" &&
			end.Sub(poll.SendTime) < max(MaxPollInterval, 2*poll.SendTime.Sub(attempts[1].SendTime)) {
			return attempts
		}
	}
	return nil
}

// ListInterruptedAttempts is ListPollAttemptsUntil for the signal by which a timer or a supervisor ended the script.
func (i *Investigation) ListInterruptedAttempts() []*Request {
	attempts := i.ListPollAttemptsUntil(i.Failure.Time)
	if attempts == nil || !i.WasTerminated(i.Failure.GetOrigin().ID.Process) &&
		i.FindTerminatedAncestor(attempts[0].ID.Process) == event.NoParent {
		return nil
	}
	return attempts
}

// hasPauses reports whether the actor of attempts, which are latest first, waited between them. Repeated lookups do not.
func (g *Graph) hasPauses(attempts []*Request) bool {
	const minPause = 5 * time.Millisecond
	pauseCount := 0
	for index, earlier := range attempts[1:] {
		later := attempts[index]
		isPaused := g.hasReportedTimeout || later.SendTime.Sub(earlier.GetEndTime()) >= minPause
		if later.IsFile && later.ID.Process == earlier.ID.Process {
			isPaused = later.waitCount > earlier.waitCount
		}
		if isPaused {
			pauseCount++
		}
	}
	return pauseCount >= MinPollCount-1
}
