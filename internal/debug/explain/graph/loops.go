package graph

import (
	"slices"
	"strings"
	"time"
)

// A series of equal requests with equal replies is a poll, unless each iteration works on another key or peer.

// MaxPollInterval is the longest pause between two attempts of one loop.
const MaxPollInterval = 2 * time.Second

// MinPollCount is the number of attempts from which a series is a loop.
const MinPollCount = 3

// ListRepetitions returns last and the equal requests of its loop that have its summary, latest first.
func (g *Graph) ListRepetitions(last *Request) []*Request {
	earlier, _ := SplitRequests(g.ByScript[g.GetScriptIndex(last.ID.Process)], last)
	attempts := []*Request{last}
	isConsecutive := true // a pause of any length belongs to a loop that does no other work
	for _, previous := range slices.Backward(earlier[max(len(earlier)-MaxSearchDistance, 0):]) {
		if previous.ChannelID != last.ChannelID || !previous.HasSameText(last) || !g.IsSameActor(previous, last) {
			isConsecutive = isConsecutive && (previous.IsFile || len(previous.Operations) == 0)
			continue
		}
		isDistant := attempts[len(attempts)-1].SendTime.Sub(previous.SendTime) > MaxPollInterval && (!isConsecutive || last.IsFile)
		if isDistant || previous.Summary != last.Summary || previous.readsOtherPartOfFile(last) {
			break
		}
		attempts, isConsecutive = append(attempts, previous), true
	}
	return attempts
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

// listBatchLoopStarts returns, for each batch loop among the observations, the first read that returned its last value, unless that is an
// observation too.
func (i *Investigation) listBatchLoopStarts() (reads []*Request) {
	isSeen := map[string]bool{}
	for _, observed := range i.Observations {
		if isSeen[observed.Summary] || observed.IsFile || observed.HasMutation() {
			continue
		}
		isSeen[observed.Summary] = true
		if attempts := i.ListRepetitions(observed); i.isBatchLoop(attempts) &&
			!slices.Contains(i.Observations, attempts[len(attempts)-1]) {
			reads = append(reads, attempts[len(attempts)-1])
		}
	}
	return reads
}

// hasPauses reports whether the actor of attempts, which are latest first, waited between them. Repeated lookups do not.
func (g *Graph) hasPauses(attempts []*Request) bool {
	const minPause = 5 * time.Millisecond
	pauseCount := 0
	for index, earlier := range attempts[1:] {
		if g.hasReportedTimeout || attempts[index].SendTime.Sub(earlier.GetEndTime()) >= minPause {
			pauseCount++
		}
	}
	return pauseCount >= MinPollCount-1
}

// IsEndOfPoll reports whether last ends a series of equal requests with equal replies and with pauses between them.
func (g *Graph) IsEndOfPoll(last *Request) bool {
	attempts := g.ListRepetitions(last)
	return len(attempts) >= MinPollCount && !g.isBatchLoop(attempts) && g.hasPauses(attempts)
}
