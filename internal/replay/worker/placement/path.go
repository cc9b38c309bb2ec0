package placement

import (
	"math"
	"slices"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
)

// PathCosts are the weights of a path through the gates.
type PathCosts struct {
	// Access is the time from one entry of a process to its next.
	Access time.Duration
	// LocalHandOff and RemoteHandOff are the times to open a gate on the same worker and on another.
	LocalHandOff, RemoteHandOff time.Duration
}

// timeline has the earliest times of the entries of one process that gates name.
type timeline struct {
	firstAccess, lastAccess uint32
	entryTimes              []time.Duration // from firstAccess
	// nextTime is the earliest time of the entry after entryTimes.
	nextTime time.Duration
	gates    []plan.Gate // those that remain
	ordinal  int         // of its worker
}

// MeasureCriticalPath returns the time that the gates, which are indexed by process, take on unlimited cores.
func MeasureCriticalPath(gates [][]plan.Gate, shares Division, costs PathCosts) (longest time.Duration) {
	timelines := newTimelines(gates, shares)
	for active := slices.Concat(shares...); len(active) > 0; {
		hasProgress := false
		active = slices.DeleteFunc(active, func(process int) bool {
			current := &timelines[process]
			hasProgress = current.passGates(timelines, &costs) || hasProgress
			longest = max(longest, current.nextTime)
			return len(current.gates) == 0
		})
		// A thread's Exit may follow later entries of its process, which a gate does not say. Such false cycles are broken.
		for index := 0; !hasProgress && index < len(active); index++ {
			timelines[active[index]].gates = timelines[active[index]].gates[1:]
		}
	}
	return longest
}

func newTimelines(gates [][]plan.Gate, shares Division) []timeline {
	timelines := slices.Repeat([]timeline{{firstAccess: math.MaxUint32}}, len(gates))
	includeAccess := func(target *timeline, access uint32) {
		target.firstAccess, target.lastAccess = min(target.firstAccess, access), max(target.lastAccess, access)
	}
	for ordinal, share := range shares {
		for _, process := range share {
			timelines[process].ordinal, timelines[process].gates = ordinal, gates[process]
			for _, gate := range gates[process] {
				includeAccess(&timelines[process], gate.Access)
				includeAccess(&timelines[gate.Process], gate.EnteredAccess)
			}
		}
	}
	for process := range timelines {
		if current := &timelines[process]; current.lastAccess > 0 {
			current.entryTimes = make([]time.Duration, 0, current.lastAccess-current.firstAccess+1)
		}
	}
	return timelines
}

// enterUntil adds the entries before access, and reports whether there were any.
func (t *timeline) enterUntil(access uint32, accessCost time.Duration) (hasProgress bool) {
	for t.firstAccess+uint32(len(t.entryTimes)) < access {
		t.entryTimes, t.nextTime, hasProgress = append(t.entryTimes, t.nextTime), t.nextTime+accessCost, true
	}
	return hasProgress
}

// passGates advances until a gate names an entry whose time is not known yet.
func (t *timeline) passGates(timelines []timeline, costs *PathCosts) (hasProgress bool) {
	for ; len(t.gates) > 0; t.gates, hasProgress = t.gates[1:], true {
		gate := &t.gates[0]
		// A script computes before it waits for an Entry, but only after it has waited for an Exit.
		nextAccess, delay := gate.Access, costs.LocalHandOff
		awaited := &timelines[gate.Process]
		if awaited.ordinal != t.ordinal {
			delay = costs.RemoteHandOff
		}
		if gate.Phase == causal.PhaseExit {
			nextAccess, delay = nextAccess+1, delay+costs.Access
		}
		hasProgress = t.enterUntil(nextAccess, costs.Access) || hasProgress
		offset := int(gate.EnteredAccess - awaited.firstAccess)
		if offset >= len(awaited.entryTimes) {
			return hasProgress
		}
		t.nextTime = max(t.nextTime, awaited.entryTimes[offset]+delay)
	}
	return t.enterUntil(t.lastAccess+1, costs.Access) || hasProgress
}
