package search

import (
	"slices"
	"time"
)

const (
	// yieldCount is the number of repetitions after which a script lets the requests of the others go first.
	yieldCount = 1
	// The sleeps of a script that has polled stretchCount times grow by a quarter each, up to maxStretch, so that it reaches any deadline.
	stretchCount = minGiveUpCount + 2
	maxStretch   = time.Hour
	// An attempt hangs after livelockMargin more repetitions without any new step than Plan.GetPollLimit.
	livelockMargin = 32
	// The scripts take turns for at most maxAlternationCount accesses, since two that retry could defeat each other forever.
	maxAlternationCount = 64
)

// Decision is the next step of an attempt.
type Decision struct {
	// Index selects one of the enabled transitions.
	Index int
	Fault Fault
	Pacing
	// IsPollingTest says that all other scripts are withheld for as long as this one polls.
	IsPollingTest bool
	// Delay is added to the time of a timer.
	Delay time.Duration
	// IsEarly says that a timed transition overtakes others. It then advances only the clock of its script, so that no timeout of
	// another script is due to the scheduler.
	IsEarly bool
}

// scriptProgress is what a Scheduler knows of one script.
type scriptProgress struct {
	// repetitionCount is that of the script's last access, and spinCount the number of repeated accesses since its last timer.
	repetitionCount, spinCount int
	pollingTime                time.Duration
	nextHint                   int
}

// Scheduler selects the steps of one attempt.
type Scheduler struct {
	plan Plan
	// stepIndexes has the index in the trace of each Choice that has been consumed.
	stepIndexes []int
	counter     *pollCounter
	scripts     map[int]*scriptProgress
	seenCount   int
	// idleCounts counts each repeated access since the last one that was new.
	idleCounts map[pollKey]int
	isPolling  bool
	// lastAccesses has the number of the last access of each script, counted from 1.
	lastAccesses map[int]int
	accessCount  int

	hasDiverged, hadLivelock bool
	// HasPolledToLimit is that of Trace.
	HasPolledToLimit bool
	// HasLivelock says that the scripts only repeat their requests.
	HasLivelock bool
}

// NewScheduler returns a Scheduler at the start of an attempt.
func NewScheduler(plan Plan) *Scheduler {
	return &Scheduler{
		plan: plan, counter: newPollCounter(), scripts: map[int]*scriptProgress{}, idleCounts: map[pollKey]int{},
		isPolling: plan.IsPollingTest, lastAccesses: map[int]int{},
	}
}

func (s *Scheduler) getProgress(script int) *scriptProgress {
	if s.scripts[script] == nil {
		s.scripts[script] = &scriptProgress{}
	}
	return s.scripts[script]
}

// CompleteTrace sets the fields of a trace other than its steps.
func (s *Scheduler) CompleteTrace(trace *Trace) {
	for position, index := range s.stepIndexes {
		if expected := s.plan.Prefix[position].Effect; expected != 0 && trace.Steps[index].getEffect() != expected {
			s.hasDiverged = true
		}
	}
	trace.HasDiverged, trace.HasPolledToLimit, trace.HasLivelock = s.hasDiverged, s.HasPolledToLimit, s.HasLivelock
	trace.HasLivelock = trace.HasLivelock || s.hadLivelock
}

// EndLivelock follows an event that may end the loops of the scripts.
func (s *Scheduler) EndLivelock() {
	s.hadLivelock, s.HasLivelock = s.hadLivelock || s.HasLivelock, false
	clear(s.idleCounts)
}

// IsPolling reports whether the last access of a script repeated two earlier ones.
func (s *Scheduler) IsPolling(script int) bool { return s.getProgress(script).repetitionCount > 1 }

// SelectStep takes the steps so far and at least one transition.
func (s *Scheduler) SelectStep(steps []Step, enabled []Transition) Decision {
	for ; s.seenCount < len(steps); s.seenCount++ {
		s.observeStep(&steps[s.seenCount])
	}
	decision := s.followPrefix(len(steps), enabled)
	if decision.Index < 0 && s.isPolling {
		decision.Index = s.continuePolling(enabled)
		decision.IsPollingTest = s.isPolling
	}
	if decision.Index < 0 {
		decision = s.selectByRank(enabled)
		decision.IsSimultaneous = s.plan.Continuation == ContinueSimultaneously && s.isAlternating()
	}
	decision.IsSimultaneous = decision.IsSimultaneous && canOverlap(steps, enabled, decision.Index)
	if selected := &enabled[decision.Index]; selected.Kind.IsTimed() {
		decision.Delay = s.getStretchedTime(selected) - max(selected.Remaining, 0)
		decision.IsEarly = slices.ContainsFunc(enabled, func(other Transition) bool {
			return !other.Kind.IsTimed() || s.getStretchedTime(&other) < s.getStretchedTime(selected)
		})
	}
	return decision
}

// canOverlap reports whether a transition is a request that can start a pair.
func canOverlap(steps []Step, enabled []Transition, index int) bool {
	isSent := func(next Transition) bool { return next.Kind == KindRequest || next.Kind == KindLate }
	return isSent(enabled[index]) && !steps[len(steps)-1].IsSimultaneous &&
		(slices.ContainsFunc(enabled[:index], isSent) || slices.ContainsFunc(enabled[index+1:], isSent))
}

func (s *Scheduler) isAlternating() bool {
	return s.plan.Continuation != ContinueSerially && s.accessCount < len(s.plan.Prefix)+maxAlternationCount
}

func (s *Scheduler) observeStep(step *Step) {
	if step.isAccess() {
		s.accessCount++
		s.lastAccesses[step.Script] = s.accessCount
	}
	progress := s.getProgress(step.Script)
	key, repetitionCount := s.counter.addStep(step)
	switch {
	case step.Kind == KindTimer:
		progress.pollingTime, progress.spinCount = progress.pollingTime+step.Elapsed, 0
	case repetitionCount > 0:
		progress.repetitionCount = repetitionCount
		progress.spinCount++
		if s.hasDiverged || len(s.stepIndexes) == len(s.plan.Prefix) { // a prefix may withhold scripts that could proceed
			s.idleCounts[key]++
		}
		s.HasLivelock = s.HasLivelock || s.idleCounts[key] >= s.plan.GetPollLimit()+livelockMargin
	default:
		clear(s.idleCounts)
		if step.isAccess() {
			*progress = scriptProgress{nextHint: progress.nextHint}
			isFirstPoll := s.plan.PausesHolder && slices.Contains(s.stepIndexes, s.seenCount) // which ends the prefix of a probe
			s.isPolling = s.isPolling && (len(s.stepIndexes) < len(s.plan.Prefix) || isFirstPoll)
		}
	}
}

// followPrefix returns an Index of -1 after the end of the prefix. Random numbers may add or remove a sleep.
func (s *Scheduler) followPrefix(stepCount int, enabled []Transition) Decision {
	for !s.hasDiverged && len(s.stepIndexes) < len(s.plan.Prefix) {
		choice := s.plan.Prefix[len(s.stepIndexes)]
		if choice.Cause != NoCause {
			choice.Cause = s.stepIndexes[choice.Cause]
		}
		if index := findChoice(enabled, choice); index >= 0 {
			s.stepIndexes = append(s.stepIndexes, stepCount)
			return Decision{Index: index, Fault: choice.Fault, Pacing: choice.Pacing}
		}
		if choice.Kind.IsTimed() && choice.Fault == FaultNone {
			s.stepIndexes = append(s.stepIndexes, choice.Cause)
			continue
		}
		sleep := s.findEarliest(enabled, func(timer *Transition) bool { return timer.Script == choice.Script && timer.IsSleep })
		if sleep >= 0 && stepCount < len(s.stepIndexes)+minPollLimit {
			return Decision{Index: sleep}
		}
		s.hasDiverged, s.isPolling = true, false
	}
	return Decision{Index: -1}
}

func findChoice(enabled []Transition, choice Choice) int {
	if index := slices.IndexFunc(enabled, func(next Transition) bool { return next.ID == choice.ID }); index >= 0 || choice.Kind.IsTimed() {
		return index
	}
	return slices.IndexFunc(enabled, func(next Transition) bool {
		return next.Script == choice.Script && next.Kind == choice.Kind && next.Signature == choice.Signature
	})
}

// continuePolling returns the next transition of the polling script, or -1.
func (s *Scheduler) continuePolling(enabled []Transition) int {
	script := s.plan.Prefix[len(s.plan.Prefix)-1].Script
	index := slices.IndexFunc(enabled, func(next Transition) bool {
		return next.Script == script && !next.Kind.IsTimed() && next.Kind != KindLate
	})
	if index < 0 {
		index = s.findEarliest(enabled, func(timer *Transition) bool { return timer.Script == script && timer.Kind == KindTimer })
	}
	if s.getProgress(script).repetitionCount >= s.plan.GetPollLimit() {
		s.HasPolledToLimit, index = true, -1
		s.getProgress(script).pollingTime = 0
		clear(s.idleCounts)
	}
	s.isPolling = index >= 0
	return index
}

func (s *Scheduler) getStretchedTime(timer *Transition) time.Duration {
	const growthDivisor = 4
	progress := s.getProgress(timer.Script)
	if timer.Kind != KindTimer || progress.repetitionCount < stretchCount {
		return max(timer.Remaining, 0)
	}
	return max(timer.Remaining, 0) + min(progress.pollingTime/growthDivisor, maxStretch)
}

// findEarliest returns the index of the timed transition that is due first among those that isIncluded accepts, or -1.
func (s *Scheduler) findEarliest(enabled []Transition, isIncluded func(*Transition) bool) int {
	earliest := -1
	for index := range enabled {
		timer := &enabled[index]
		if timer.Kind.IsTimed() && isIncluded(timer) &&
			(earliest < 0 || s.getStretchedTime(timer) < s.getStretchedTime(&enabled[earliest])) {
			earliest = index
		}
	}
	return earliest
}

// selectByRank lets time pass only if nothing else can happen, so a timeout never overtakes a reply.
func (s *Scheduler) selectByRank(enabled []Transition) Decision {
	best, bestRank := -1, []int(nil)
	for index := range enabled {
		if rank := s.computeRank(enabled, index); rank != nil && (best < 0 || slices.Compare(rank, bestRank) < 0) {
			best, bestRank = index, rank
		}
	}
	if best < 0 {
		return Decision{Index: s.findEarliest(enabled, func(*Transition) bool { return true })}
	}
	selected := &enabled[best]
	progress := s.getProgress(selected.Script)
	if progress.spinCount > 2*stretchCount { // a loop without a sleep takes time too
		isDue := func(timer *Transition) bool {
			return timer.IsSleep || progress.spinCount > minPollLimit && (timer.Script != selected.Script || timer.Kind == KindExpiry)
		}
		if timer := s.findEarliest(enabled, isDue); timer >= 0 {
			return Decision{Index: timer}
		}
	}
	if hint := s.findHint(selected); hint >= 0 && selected.Kind != KindTimer {
		progress.nextHint = hint + 1
		return Decision{Index: best, Fault: s.plan.Hints[hint].Fault}
	}
	return Decision{Index: best}
}

// computeRank returns nil for a transition that must wait for its deadline.
func (s *Scheduler) computeRank(enabled []Transition, index int) []int {
	const overdueClass, ordinaryClass, lateClass, pollingClass = 0, 1, 2, 3
	next := &enabled[index]
	progress := s.getProgress(next.Script)
	switch {
	case next.Kind == KindExpiry && next.Remaining <= 0:
		return []int{overdueClass}
	case next.Kind.IsTimed() && !s.canSkipSleep(enabled, index):
		return nil
	case next.Kind == KindLate:
		return []int{lateClass}
	case progress.repetitionCount >= yieldCount && s.findHint(next) < 0:
		return []int{pollingClass, progress.spinCount}
	case s.isAlternating():
		return []int{ordinaryClass, s.findHint(next), s.lastAccesses[next.Script]}
	default:
		return []int{ordinaryClass, s.findHint(next), next.Script}
	}
}

// canSkipSleep reports whether a sleep may end early, so that its script keeps its position in the order of the hints.
func (s *Scheduler) canSkipSleep(enabled []Transition, index int) bool {
	sleep := &enabled[index]
	isOwn := func(other *Transition) bool { return other.Script == sleep.Script && other.Kind != KindExpiry }
	hasRequest := slices.ContainsFunc(enabled, func(other Transition) bool { return isOwn(&other) && !other.Kind.IsTimed() })
	isOrdered := s.findHint(sleep) >= 0
	return sleep.IsSleep && isOrdered && !hasRequest && s.findEarliest(enabled, isOwn) == index &&
		s.getProgress(sleep.Script).pollingTime == 0
}

// findHint returns the index of the script's next hint that matches a transition, or -1. Any hint matches a timer.
func (s *Scheduler) findHint(next *Transition) int {
	if next.Kind == KindStart || next.Kind == KindLate {
		return -1
	}
	for index := s.getProgress(next.Script).nextHint; index < len(s.plan.Hints); index++ {
		if hint := &s.plan.Hints[index]; hint.Script == next.Script && (hint.Signature == next.Signature || next.Kind == KindTimer) {
			return index
		}
	}
	return -1
}
