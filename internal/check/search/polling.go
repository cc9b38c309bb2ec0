package search

import (
	"slices"
	"time"
)

const (
	// minPollLimit is the least result of Plan.GetPollLimit.
	minPollLimit = 128
	// A script that exits with an error after more than minGiveUpCount polls, or after minGiveUpTime, has waited reasonably long.
	minGiveUpCount = 10
	minGiveUpTime  = time.Second
)

// pollKey is equal for the steps of one script that repeat a request with the same result, and with no write between them.
type pollKey struct {
	script, writeCount int
	identity, reply    uint64
}

// pollCounter assigns each step of a trace its pollKey.
type pollCounter struct {
	writeCounts map[int]int // by script
	counts      map[pollKey]int
}

func newPollCounter() *pollCounter {
	return &pollCounter{writeCounts: map[int]int{}, counts: map[pollKey]int{}}
}

// addStep returns the key of an access, and the number of earlier steps with that key.
func (c *pollCounter) addStep(step *Step) (key pollKey, repetitionCount int) {
	if !step.isAccess() {
		return pollKey{}, 0
	}
	if step.HasWritten {
		c.writeCounts[step.Script]++
		return pollKey{}, 0
	}
	key = pollKey{step.Script, c.writeCounts[step.Script], step.Identity, step.Reply}
	c.counts[key]++
	return key, c.counts[key] - 1
}

func listPollKeys(steps []Step) []pollKey {
	keys, counter := make([]pollKey, len(steps)), newPollCounter()
	for index := range steps {
		keys[index], _ = counter.addStep(&steps[index])
	}
	return keys
}

// listLoopKeys returns the keys of the accesses in the longest polling loop of a script.
func listLoopKeys(steps []Step, script, minRepetitionCount int) (keys []pollKey) {
	counter, maxRepetitionCount := newPollCounter(), 0
	for index := range steps {
		if steps[index].Script == script {
			_, repetitionCount := counter.addStep(&steps[index])
			maxRepetitionCount = max(maxRepetitionCount, repetitionCount)
		}
	}
	for key, count := range counter.counts {
		if count > minRepetitionCount && count > maxRepetitionCount/2 {
			keys = append(keys, key)
		}
	}
	return keys
}

// Wait is how a script spent its last accesses.
type Wait uint8

// The kinds of waits.
const (
	WaitNone     Wait = iota
	WaitForValue      // it repeated only reads
	WaitForLock       // it repeated a request that would have changed something, or such a request timed out
)

// HasGivenUp reports whether a script stopped polling only because the scheduler withheld the other scripts for long.
func HasGivenUp(steps []Step, script int) bool {
	wait, _ := FindWait(steps, script)
	return wait != WaitNone && wasHolderWithheld(steps, script)
}

// usesOtherData reports whether an access names a key, a row or a file that none of polls does.
func (s *Step) usesOtherData(polls []*Step) bool {
	if s.Kind == KindFile {
		return !slices.ContainsFunc(polls, func(poll *Step) bool { return poll.Path == s.Path })
	}
	return slices.ContainsFunc(s.Footprint.Requests, func(request Request) bool {
		hasSameTarget := func(other Request) bool { return request.HasSameTarget(&other) }
		return len(request.Operations) > 0 && !slices.ContainsFunc(polls, func(poll *Step) bool {
			return slices.ContainsFunc(poll.Footprint.Requests, hasSameTarget)
		})
	})
}

// FindWait returns WaitNone unless a script waited reasonably long, and then wrote nothing. laterReads are its accesses
// to other data since the wait began.
func FindWait(steps []Step, script int) (_ Wait, laterReads []*Step) {
	var polls []*Step
	var last *Step // the last access before them
	counter, firstTimes := newPollCounter(), map[pollKey]time.Duration{}
	var ownTime, otherTime, waitedTime, pausedTime time.Duration
	pollCount, hasTimedOut := 0, false
	for index := range steps {
		step := &steps[index]
		key, repetitionCount := counter.addStep(step)
		switch {
		case step.Script != script && step.Kind == KindTimer:
			otherTime += max(step.Remaining, 0)
		case step.Script != script && step.Fault == FaultExpiry: // it may have moved the wall clock past a deadline of the script
			waitedTime, pausedTime = max(waitedTime, step.Elapsed), step.Elapsed
		case step.Script != script:
		case step.Kind != KindExpiry && step.Fault == FaultExpiry:
			waitedTime, hasTimedOut = step.Elapsed, true
			polls = append(polls, findRequest(steps, index))
		case step.Kind == KindTimer:
			ownTime += step.Elapsed
		case repetitionCount > 0:
			pollCount, waitedTime = max(pollCount, repetitionCount+1), max(waitedTime, ownTime-firstTimes[key])
			polls = append(polls, step)
		case step.HasWritten || step.Footprint.MayWrite():
			pollCount, waitedTime, firstTimes[key], polls, hasTimedOut, laterReads = 0, 0, ownTime, nil, false, nil
		case len(polls) > 0 && step.isAccess() && step.usesOtherData(polls):
			firstTimes[key], laterReads = ownTime, append(laterReads, step)
		default:
			firstTimes[key] = ownTime
			if len(polls) == 0 && step.isAccess() {
				last = step
			}
		}
	}
	isLockTry := func(poll *Step) bool { return poll != nil && !poll.IsPlainRead }
	triesLock := hasTimedOut || slices.ContainsFunc(polls, isLockTry) || len(polls) == 0 && isLockTry(last)
	switch {
	case waitedTime < otherTime:
		return WaitNone, nil
	case triesLock && (pollCount > minGiveUpCount || waitedTime >= minGiveUpTime):
		return WaitForLock, laterReads
	case pollCount > minGiveUpCount, waitedTime >= pausedTime && pausedTime > 0:
		return WaitForValue, laterReads
	default:
		return WaitNone, nil
	}
}

// findRequest returns the step at index or, if that is a timer, the access that it ends.
func findRequest(steps []Step, index int) *Step {
	for !steps[index].isAccess() && steps[index].Cause != NoCause {
		index = steps[index].Cause
	}
	return &steps[index]
}

// wasHolderWithheld reports whether a script that had made an access, or whose first one was held, went on after the last poll
// of script. Otherwise the lock was never released.
func wasHolderWithheld(steps []Step, script int) bool {
	isRunning := map[int]bool{}
	last, counter := 0, newPollCounter()
	for index := range steps {
		_, repetitionCount := counter.addStep(&steps[index])
		if steps[index].Script == script && repetitionCount > 0 || steps[index].Fault == FaultExpiry {
			last = index
		}
	}
	for _, step := range steps[:last] {
		isRunning[step.Script] = isRunning[step.Script] || step.isAccess()
	}
	return slices.ContainsFunc(
		steps[last+1:],
		func(later Step) bool {
			return later.Script != script && later.isAccess() && (isRunning[later.Script] || later.Cause < last)
		},
	)
}

// removePollCycles returns steps without the second and later iterations of the loops in isEndless.
func removePollCycles(steps []Step, isEndless map[pollKey]bool) []Step {
	replacements := make([]int, len(steps)) // the step that stands for each one, or NoCause
	lastIndexes := map[pollKey]int{}
	keys := listPollKeys(steps)
	leavesLoop := func(index int) bool { return steps[index].isAccess() && !isEndless[keys[index]] }
	for index, key := range keys {
		replacements[index] = index
		if !isEndless[key] {
			continue
		}
		if previous, isRepeated := lastIndexes[key]; isRepeated && replacements[previous] != NoCause {
			if cycle := findCycle(steps, previous, index); cycle != nil && !slices.ContainsFunc(cycle, leavesLoop) {
				for _, member := range cycle {
					replacements[member] = NoCause
				}
				replacements[index] = replacements[previous]
			}
		}
		lastIndexes[key] = index
	}
	return replaceSteps(steps, replacements)
}

// removeIdleTimers returns steps without the timers that only led to more timers, such as those of a thread that polls a flag.
func removeIdleTimers(steps []Step) []Step {
	replacements, isCause := make([]int, len(steps)), make([]bool, len(steps))
	for index, step := range slices.Backward(steps) {
		replacements[index] = NoCause
		if !step.IsIdle || isCause[index] || step.Fault != FaultNone {
			replacements[index] = index
			for _, cause := range step.listCauses() {
				isCause[cause] = true
			}
		}
	}
	return replaceSteps(steps, replacements)
}

// isRepeatedTimer reports whether the second step of a race is the timer of a thread that has already woken in vain before the first.
func isRepeatedTimer(order *partialOrder, found race) bool {
	second := &order.steps[found.second]
	if second.Kind != KindTimer {
		return false
	}
	cause := &order.steps[second.Cause]
	return cause.IsIdle && cause.Cause != NoCause && order.steps[cause.Cause].IsIdle && order.pasts[found.first].Bit(second.Cause) == 1
}

// replaceSteps keeps the steps that are their own replacements.
func replaceSteps(steps []Step, replacements []int) (kept []Step) {
	newIndexes := make([]int, len(steps))
	for index, step := range steps {
		if replacements[index] != index {
			continue
		}
		if step.Cause != NoCause {
			step.Cause = newIndexes[replacements[step.Cause]]
		}
		newIndexes[index] = len(kept)
		step.Predecessors, step.Leases = nil, nil
		for _, predecessor := range steps[index].Predecessors {
			if replacements[predecessor] != NoCause {
				step.Predecessors = append(step.Predecessors, newIndexes[replacements[predecessor]])
			}
		}
		for _, lease := range steps[index].Leases {
			if replacements[lease.Cause] != NoCause {
				lease.Cause = newIndexes[replacements[lease.Cause]]
				step.Leases = append(step.Leases, lease)
			}
		}
		kept = append(kept, step)
	}
	return kept
}

// findCycle returns the steps up to last that first has caused. It returns nil unless they include last, belong to one script,
// and caused no later step except through last.
func findCycle(steps []Step, first, last int) (cycle []int) {
	for index := first + 1; index < len(steps); index++ {
		cause := steps[index].Cause
		switch {
		case cause == last, cause != first && !slices.Contains(cycle, cause):
		case index > last, steps[index].Script != steps[first].Script, steps[index].Fault != FaultNone:
			return nil
		default:
			cycle = append(cycle, index)
		}
	}
	if !slices.Contains(cycle, last) {
		return nil
	}
	return cycle
}

// HasBusyLoop reports whether a script repeated a request many times with no sleep between the tries.
func HasBusyLoop(steps []Step) bool {
	counter, spinCounts := newPollCounter(), map[int]int{} // the latter by script
	for index := range steps {
		step := &steps[index]
		if _, repetitionCount := counter.addStep(step); repetitionCount > 0 {
			spinCounts[step.Script]++
		} else if step.Kind == KindTimer {
			spinCounts[step.Script] = 0
		}
		if spinCounts[step.Script] > 2*stretchCount {
			return true
		}
	}
	return false
}
