package kernel

import (
	"math"

	"reprise/internal/analysis/infer"
)

// addAccessEdge adds an edge between accesses of different processes, unless it runs backward on the
// clock of one host. So a wrong match within a host cannot close a cycle. Between hosts either the match or a
// clock offset is wrong, so the edge becomes a guess, which a cycle rejects first.
func (p *Pass) addAccessEdge(worker int, from, to accessTime, edge infer.Edge) {
	if from.process != to.process && from.access != 0 && to.access != 0 && !p.isImpossible(from, to) {
		if !p.isSameHost(from, to) {
			if delay, errorBound := p.measureDelay(from, to); delay < -errorBound {
				edge.Confidence = infer.Guess
			}
		}
		edge.From, edge.To = infer.Node{Process: from.process, Access: from.access}, infer.Node{Process: to.process, Access: to.access}
		p.addKillEdge(worker, from, to, &edge)
		p.AddEdge(worker, edge)
	}
}

// accessTime is an access with the CLOCK_MONOTONIC of its Entry, if it is the start of an
// edge, or of its Exit, if it is the end.
type accessTime struct {
	time            int64
	process, access uint32
}

// isImpossible reports whether an edge would run backward on the clock of one host.
func (p *Pass) isImpossible(from, to accessTime) bool {
	return from.time > to.time && p.isSameHost(from, to)
}

// measureDelay returns the nanoseconds between two accesses on the common clock. errorBound is math.MaxInt64 if an offset is unknown.
func (p *Pass) measureDelay(from, to accessTime) (delay, errorBound int64) {
	fromTime, fromError := p.getClock(from.process).ConvertTime(from.time)
	toTime, toError := p.getClock(to.process).ConvertTime(to.time)
	if max(fromError, toError) == infer.UnknownError {
		return toTime - fromTime, math.MaxInt64
	}
	return toTime - fromTime, int64(fromError) + int64(toError)
}

func (p *Pass) isSameHost(first, second accessTime) bool {
	return p.Processes[first.process].Script.BootID == p.Processes[second.process].Script.BootID
}

func (p *Pass) getClock(process uint32) *infer.HostClock {
	return p.Clocks[p.Processes[process].Script.BootID]
}

// isEarlier reports whether first is not after second, between hosts by the estimated clock offset.
func (p *Pass) isEarlier(first, second accessTime) bool {
	if p.isSameHost(first, second) {
		return first.time <= second.time
	}
	delay, _ := p.measureDelay(first, second)
	return delay >= 0
}

// addEdgeIfEarlier is addAccessEdge, except that between hosts only the clocks can show that origin came first if needsClocks.
func (p *Pass) addEdgeIfEarlier(worker int, origin, target accessTime, edge infer.Edge, needsClocks bool) {
	if needsClocks && !p.isSameHost(origin, target) {
		delay, errorBound := p.measureDelay(origin, target)
		if delay < 0 {
			return
		} else if delay <= errorBound {
			edge.Confidence, edge.Basis, edge.Detail = infer.Guess, infer.BasisEstimate, uint64(delay)
		}
	}
	p.addAccessEdge(worker, origin, target, edge)
}

// addProvisionalEdge enforces an edge that only a later pass can show to be recorded, unless origin certainly came
// later.
func (p *Pass) addProvisionalEdge(worker int, origin, target accessTime, edge infer.Edge) {
	if p.mayBeEarlier(origin, target) {
		edge.Confidence, edge.Basis = infer.Recorded, infer.BasisProvisional
		p.addAccessEdge(worker, origin, target, edge)
	}
}

// mayBeEarlier is isEarlier within the clock error, or by the estimates if that is unknown.
func (p *Pass) mayBeEarlier(first, second accessTime) bool {
	if p.isSameHost(first, second) {
		return first.time <= second.time
	}
	delay, errorBound := p.measureDelay(first, second)
	return delay >= 0 || errorBound != math.MaxInt64 && delay >= -errorBound
}
