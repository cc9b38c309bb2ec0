package search

import (
	"cmp"
	"path"
	"slices"
	"strings"
)

// Whether a service interleaves two requests depends on its scheduler, so two writes that may share a handler are sent together
// several times.
const maxOverlapCount = 6

// probe is a plan with the condition under which it is still needed.
type probe struct {
	plan Plan
	// Unless requiredCount is 0, the probe is needed until the requests of pair have been sent together that often.
	pair          [2]uint64
	requiredCount int
}

// Probes enumerates the attempts that test the assumptions of a complete Search: that writes which commute in pairs also commute
// together, that a service executes each request atomically, that it ends no lock and no wait by itself, and that
// the time of a sleep does not matter. Call SelectPlan and AddTrace in turns.
type Probes struct {
	// OverlapCount is the number of times that two requests were sent together.
	OverlapCount int

	pending       []probe
	overlapCounts map[[2]uint64]int // by the keys of listRequestKeys
}

// NewProbes returns those of a complete search, with the slowest last.
func (s *Search) NewProbes() *Probes {
	pending := slices.Concat(s.listEarlyTimers(), s.listPreemptions(), s.listOverlaps(), s.listPauses())
	return &Probes{pending: pending, overlapCounts: map[[2]uint64]int{}}
}

// SelectPlan returns false if no probe is left.
func (p *Probes) SelectPlan() (Plan, bool) {
	for len(p.pending) > 0 {
		next := p.pending[0]
		p.pending = p.pending[1:]
		if next.requiredCount == 0 || p.overlapCounts[next.pair] < next.requiredCount {
			return next.plan, true
		}
	}
	return Plan{}, false
}

// ListNextPlans returns up to count plans that SelectPlan may return next.
func (p *Probes) ListNextPlans(count int) (plans []Plan) {
	for _, next := range p.pending[:min(count, len(p.pending))] {
		plans = append(plans, next.plan)
	}
	return plans
}

// AddTrace takes the result of the last plan.
func (p *Probes) AddTrace(trace *Trace) {
	keys := listRequestKeys(trace.Steps)
	for index := 1; index < len(keys); index++ {
		if trace.Steps[index-1].IsSimultaneous {
			p.overlapCounts[sortPair(keys[index-1], keys[index])]++
			p.OverlapCount++
		}
	}
}

// listPreemptions runs all other scripts between each two writes of one. If writes share state that neither their keys nor their
// replies show, these orders of two scripts contain every combination of the orders of two pairs.
func (s *Search) listPreemptions() (probes []probe) {
	if len(s.commutation.isSwapped) == 0 {
		return nil
	}
	accesses := slices.DeleteFunc(slices.Clone(s.executions[0].order.steps), func(step Step) bool { return !step.isAccess() })
	hasWritten := map[int]bool{}
	for position, preempted := range accesses {
		if !preempted.Footprint.MayWrite() {
			continue
		}
		var before, others, after []Hint
		for index, step := range accesses {
			switch hint := (Hint{Script: step.Script, Signature: step.Signature}); {
			case step.Script != preempted.Script:
				others = append(others, hint)
			case index < position:
				before = append(before, hint)
			default:
				after = append(after, hint)
			}
		}
		if hasWritten[preempted.Script] {
			probes = append(probes, probe{plan: Plan{Hints: slices.Concat(before, others, after)}})
		}
		hasWritten[preempted.Script] = true
	}
	return probes
}

// mayShareHandler reports whether two requests have the same first word, and URLs that differ at most in the name of an element.
func mayShareHandler(first, second *Step) bool {
	getHandler := func(step *Step) [2]string {
		verb, _, _ := strings.Cut(step.Text, " ")
		target := path.Clean(step.Footprint.Requests[0].Path)
		if collection := path.Dir(target); collection != "/" {
			target = collection
		}
		return [2]string{verb, target}
	}
	return first.Signature == second.Signature || getHandler(first) == getHandler(second)
}

// countOverlaps returns how often two steps with a conflict are to be sent together.
func countOverlaps(first, second *Step, isDirect bool) int {
	isSent := func(step *Step) bool {
		return (step.Kind == KindRequest || step.Kind == KindLate) && step.Fault == FaultNone && len(step.Footprint.Requests) > 0
	}
	areWrites := first.Footprint.MayWrite() && second.Footprint.MayWrite()
	switch {
	case !isSent(first) || !isSent(second):
		return 0
	case !first.mayRunCode() && !second.mayRunCode(): // except for a trigger
		return map[bool]int{true: 1}[areWrites && first.Signature == second.Signature && first.Footprint.Requests[0].Reach == ReachPeer]
	case areWrites && mayShareHandler(first, second):
		return maxOverlapCount
	case areWrites, isDirect:
		return 1
	default:
		return 0
	}
}

// listOverlaps sends the two requests of each race together. It returns one probe for each pair before any repetition.
func (s *Search) listOverlaps() []probe {
	var rounds [maxOverlapCount][]probe
	isListed := map[[2]uint64]bool{}
	for _, source := range s.executions {
		steps, keys := source.order.steps, listRequestKeys(source.order.steps)
		order := newConflictOrder(steps, conflictIndirect)
		for _, found := range order.races {
			first, second := &steps[found.first], &steps[found.second]
			isDirect := compareFootprints(&first.Footprint, &second.Footprint) == conflictDirect
			count := countOverlaps(first, second, isDirect)
			context := sortPair(order.hashPosition(found.first), order.hashPosition(found.second))
			if count == 0 || isListed[context] {
				continue
			}
			isListed[context] = true
			for round := range count {
				added := probe{plan: order.buildOverlapPlan(found, round%2 == 1), pair: sortPair(keys[found.first], keys[found.second])}
				if round > 0 || !isDirect {
					added.requiredCount = count
				}
				rounds[round] = append(rounds[round], added)
			}
		}
	}
	return slices.Concat(rounds[:]...)
}

// hashPosition identifies a step by its script, its Signature and the number of earlier such steps, so that random values do not matter.
func (o *partialOrder) hashPosition(index int) uint64 {
	step, count := &o.steps[index], uint64(0)
	for _, earlier := range o.steps[:index] {
		if earlier.Script == step.Script && earlier.Kind == step.Kind && earlier.Signature == step.Signature {
			count++
		}
	}
	return HashValues(uint64(step.Script), uint64(step.Kind), step.Signature, count)
}

func (o *partialOrder) buildOverlapPlan(found race, isReversed bool) Plan {
	indexes := slices.DeleteFunc(o.listUnaffected(found.first, found.second), func(index int) bool {
		return index > found.first && o.pasts[found.second].Bit(index) == 0
	})
	pair := []Choice{o.getChoice(found.first), o.getChoice(found.second)}
	if isReversed {
		slices.Reverse(pair)
	}
	pair[0].IsSimultaneous = true
	return Plan{Prefix: o.buildPrefix(indexes, pair...), Continuation: ContinueSimultaneously}
}

// lockWait is a plan in which a script waits for a lock that its peer may end by itself.
type lockWait struct {
	request *Step
	plan    Plan
}

// listPollingWaits continues each endless loop from the end of its first iteration.
func (s *Search) listPollingWaits() (waits []lockWait) {
	for _, source := range s.executions {
		order, keys := source.order, listPollKeys(source.order.steps)
		for _, loop := range s.endlessLoops {
			var indexes []int
			for _, key := range loop {
				indexes = append(indexes, slices.Index(keys, key))
			}
			slices.Sort(indexes)
			if len(indexes) == 0 || indexes[0] < 0 || FindFault(order.steps) >= 0 {
				continue
			}
			last := indexes[len(indexes)-1]
			if position := slices.IndexFunc(indexes, func(index int) bool { return order.steps[index].mayRunCode() }); position >= 0 {
				prefix := order.buildPrefix(order.listUnaffected(last, last), order.getChoice(last))
				waits = append(waits, lockWait{&order.steps[indexes[position]], Plan{Prefix: prefix, IsPollingTest: true}})
			}
		}
	}
	return waits
}

func (s *Search) listBlockedWaits() (waits []lockWait) {
	for _, source := range s.executions {
		order := source.order
		for index := 0; index < len(order.steps) && order.steps[index].Fault == FaultNone; index++ {
			for _, lease := range order.steps[index].Leases {
				if lease.IsHidden {
					prefix := order.buildPrefix(order.listUnaffected(index+1, index+1), lease.getChoice())
					waits = append(waits, lockWait{&order.steps[index], Plan{Prefix: prefix}})
				}
			}
		}
	}
	return waits
}

// listPauses pauses the holder of each lock once, as early as possible. The order that failed follows. Each pause of an
// application may take half a minute, and a lock has the same lifetime for all of its users, so only one script waits there.
func (s *Search) listPauses() (probes []probe) {
	if s.options.HasHiddenExpiry {
		return nil
	}
	waits := slices.Concat(s.listPollingWaits(), s.listBlockedWaits())
	slices.SortStableFunc(waits, func(first, second lockWait) int { return cmp.Compare(len(first.plan.Prefix), len(second.plan.Prefix)) })
	isListed, waiters := map[uint64]bool{}, map[int]int{} // the latter by peer
	for _, wait := range waits {
		request := wait.request
		key := HashValues(uint64(request.Peer), uint64(request.Script), request.Signature)
		waiter, hasWaiter := waiters[request.Peer]
		if isListed[key] || hasWaiter && waiter != request.Script && request.mayRunCode() {
			continue
		}
		isListed[key] = true
		if request.mayRunCode() {
			waiters[request.Peer] = request.Script
		}
		wait.plan.PausesHolder = true
		for _, hint := range s.options.Hints {
			wait.plan.Hints = append(wait.plan.Hints, Hint{Script: hint.Script, Signature: hint.Signature})
		}
		probes = append(probes, probe{plan: wait.plan})
	}
	return probes
}
