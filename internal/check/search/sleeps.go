package search

import (
	"slices"
	"time"
)

// WallClockResource is the name in Footprint.Resources of the wall clock, which only the expiry of a stored deadline
// writes.
const WallClockResource = "wall clock"

// A timer conflicts with no reading of the wall clock, since that would multiply the orders of all scripts that log.
// But a script may compute the age of anything that another wrote before a sleep, in any encoding, so each such sleep
// also ends as early as possible.

// isLongWait reports whether a step is a timer that is long enough for a limit on an age.
func (s *Step) isLongWait() bool {
	const minSleep, minWait = 200 * time.Millisecond, time.Second
	return s.Kind == KindTimer && (s.Remaining >= minWait || s.IsSleep && s.Remaining >= minSleep)
}

// listObservations identifies each step of another script that can follow the step timer, and that uses what preceded
// it. It omits the scripts that did not read the wall clock before timer although they could have done so after it.
func (o *partialOrder) listObservations(timer int) (keys []uint64) {
	script, past := o.steps[timer].Script, &o.pasts[timer]
	concurrent := slices.DeleteFunc(o.listUnaffected(timer, len(o.steps)), func(index int) bool {
		return past.Bit(index) == 1 || o.steps[index].Script == script
	})
	readsClock := map[int]bool{} // by script
	for _, index := range concurrent {
		if step := &o.steps[index]; index < timer && step.Footprint.Resources[WallClockResource] != 0 {
			readsClock[step.Script] = true
		}
	}
	for _, index := range concurrent {
		for _, predecessor := range o.predecessors[index] {
			if readsClock[o.steps[index].Script] && o.steps[predecessor].Script == script {
				keys = append(keys, HashValues(o.hashPosition(timer), o.hashPosition(predecessor), o.hashPosition(index)))
			}
		}
	}
	return keys
}

// buildEarlyTimerPlan executes the step timer directly after its past, and then all steps that it does not affect.
func (o *partialOrder) buildEarlyTimerPlan(timer int) Plan {
	var before, after []int
	for _, index := range o.listUnaffected(timer, len(o.steps)) {
		if o.pasts[timer].Bit(index) == 1 {
			before = append(before, index)
		} else {
			after = append(after, index)
		}
	}
	indexes := slices.Concat(before, []int{timer}, after)
	prefix := make([]Choice, len(indexes))
	for position, index := range indexes {
		prefix[position] = o.getChoice(index)
		if cause := &prefix[position].Cause; *cause != NoCause {
			*cause = slices.Index(indexes, *cause)
		}
	}
	return Plan{Prefix: prefix}
}

// listEarlyTimers returns a probe for each long wait with a new result of listObservations.
func (s *Search) listEarlyTimers() (probes []probe) {
	isListed := map[uint64]bool{}
	for _, source := range s.executions {
		for index := range source.order.steps {
			if !source.order.steps[index].isLongWait() || FindFault(source.order.steps) >= 0 {
				continue
			}
			listedCount := len(isListed)
			for _, key := range source.order.listObservations(index) {
				isListed[key] = true
			}
			if len(isListed) > listedCount {
				probes = append(probes, probe{plan: source.order.buildEarlyTimerPlan(index)})
			}
		}
	}
	return probes
}
