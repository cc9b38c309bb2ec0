package build

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"reprise/internal/analysis/infer"
	"reprise/internal/base/parallel"
)

// A request can overtake one that was sent earlier, and the clocks of two hosts differ. Replay cannot hold an event of
// one period for one of the next, so inference sets the edges near the boundary aside, and the boundary is chosen to suit them.

// nearbyEvents are the entries and the exits of a process that the boundary may pass, by access. Each has the latest time
// of its host up to it, so that it lies in the period exactly if that time precedes the boundary.
type nearbyEvents struct {
	entries, exits []mark
	// lastAccess is the last that the period can have entered.
	lastAccess uint32
}

// getMaxShift returns how far the boundary may move on all hosts together.
func (p *period) getMaxShift() int64 { return p.owner.schedule.margin / 16 }

// setReach follows areClocksKnown. The edges that are true lead no further than the clocks of two hosts differ, so a
// host may move that far, and twice as far in each retry, since a clock can exceed its bound. The boundary starts
// earlier by as much as that exceeds twice getMaxShift, which leaves the whole margin to the evidence.
func (p *period) setReach() {
	s := &p.owner.schedule
	minReach, maxRetreat := 2*p.getMaxShift(), (s.periodDuration+s.stepDuration)/2
	reach := max(2*min(s.clockError, s.margin/8)+p.getMaxShift(), minReach) << p.owner.retryCount
	retreat := min(reach-minReach, maxRetreat)
	p.reach, p.endTime = minReach+retreat, p.endTime-retreat
	for bootID := range p.boundaries {
		p.boundaries[bootID] -= retreat
	}
}

// findNearbyEvents takes an extent that ends at the earliest boundary.
func (p *period) findNearbyEvents(process *followedProcess, own *extent) (nearby nearbyEvents) {
	nearby.lastAccess = own.end.enteredCount
	lastTime := int64(math.MinInt64)
	for _, current := range process.marks[len(own.marks):] {
		lastTime = max(lastTime, current.time)
		if lastTime > p.getBoundary(process.host)+p.getMaxShift()+p.reach {
			break
		}
		if current.time = lastTime; current.isExit {
			nearby.exits = append(nearby.exits, current)
		} else {
			nearby.entries, nearby.lastAccess = append(nearby.entries, current), current.access
		}
	}
	slices.SortFunc(nearby.exits, func(first, second mark) int { return cmp.Compare(first.access, second.access) })
	return nearby
}

// findTime returns the time of a nearby event, math.MinInt64 for an earlier one, and math.MaxInt64 for a later one.
func findTime(marks []mark, accessNumber uint32, side periodSide) int64 {
	index, isNearby := slices.BinarySearchFunc(marks, accessNumber, func(current mark, number uint32) int {
		return cmp.Compare(current.access, number)
	})
	switch {
	case isNearby:
		return marks[index].time
	case side == afterPeriod:
		return math.MaxInt64
	default:
		return math.MinInt64
	}
}

// crossing has the results of findTime for the events of an edge. gateTime is that of the last one that can wait for it.
type crossing struct {
	edge                             *infer.Edge
	sourceTime, targetTime, gateTime int64
}

func (p *period) newCrossing(edge *infer.Edge) crossing {
	from, to := &p.extents[edge.From.Process], &p.extents[edge.To.Process]
	findExitTime := func(accessNumber uint32) int64 {
		return findTime(to.nearby.exits, accessNumber, to.locateExit(accessNumber))
	}
	c := crossing{edge: edge, sourceTime: findTime(from.nearby.entries, edge.From.Access, from.locateEntry(edge.From.Access))}
	c.targetTime = findTime(to.nearby.entries, edge.To.Access, to.locateEntry(edge.To.Access))
	switch effect := edge.To.Effect; {
	case effect == 0 && to.isHeldAtExit(edge):
		c.targetTime = findExitTime(edge.To.Access)
		c.gateTime = c.targetTime
	case effect <= to.effectBase:
		c.gateTime = c.targetTime
	case to.effects[effect-to.effectBase-1].replyAccess == 0:
		c.gateTime = math.MaxInt64
	default:
		c.gateTime = max(c.targetTime, findExitTime(to.effects[effect-to.effectBase-1].replyAccess))
	}
	return c
}

// cutPeriod sets the final boundaries and extents, and adds the edges that were set aside.
func (p *period) cutPeriod() {
	var batches edgeBatches
	for index := range p.workers {
		batches, p.workers[index].nearbyEdges = append(batches, p.workers[index].nearbyEdges...), nil
	}
	byBatch := make([][]crossing, len(batches))
	parallel.RunForEach(len(batches), func(index int) {
		for position := range batches[index] {
			if c := p.newCrossing(&batches[index][position]); c.sourceTime != math.MinInt64 || c.targetTime != math.MinInt64 {
				byBatch[index] = append(byBatch[index], c)
			}
		}
	})
	nearby := slices.Concat(byBatch...)
	crossings := slices.DeleteFunc(slices.Clone(nearby), func(c crossing) bool {
		return c.sourceTime == math.MinInt64 || c.targetTime == math.MaxInt64 || c.edge.Rule == infer.RuleStaleRead ||
			c.edge.Basis == infer.BasisProvisional && c.edge.From.Effect != 0
	})
	shift := p.findShift(crossings)
	p.endTime += shift
	for bootID := range p.boundaries {
		p.boundaries[bootID] += shift
	}
	p.closeBoundary(crossings)
	p.finishExtents(nearby)
	p.isCut = true
	p.addBatches(batches)
}

// listOvertakings returns, on the common clock, the intervals from the target of an edge to its later source.
func (p *period) listOvertakings(crossings []crossing) (intervals []infer.Interval) {
	convertTime := func(process uint32, instant int64) int64 {
		if instant != math.MinInt64 && instant != math.MaxInt64 {
			instant, _ = p.getClock(process).ConvertTime(instant)
		}
		return instant
	}
	for _, c := range crossings {
		start, end := convertTime(c.edge.To.Process, c.targetTime), convertTime(c.edge.From.Process, c.sourceTime)
		if start != math.MinInt64 && start < end {
			intervals = append(intervals, infer.Interval{Start: start, End: end})
		}
	}
	slices.SortFunc(intervals, func(first, second infer.Interval) int { return cmp.Compare(first.Start, second.Start) })
	return intervals
}

// findShift returns the distance to the nearest instant that no overtaking spans. It is 0 if the boundary is one, or if none is near.
func (p *period) findShift(crossings []crossing) int64 {
	limit := p.endTime + p.getMaxShift()
	shift, freeStart := int64(math.MaxInt64), p.endTime-p.getMaxShift()
	for _, interval := range append(p.listOvertakings(crossings), infer.Interval{Start: limit, End: limit}) {
		// An event at the boundary belongs to the next period.
		freeEnd := min(interval.Start, limit)
		if freeStart < p.endTime && p.endTime <= freeEnd {
			return 0
		}
		if distance := freeStart + (freeEnd-freeStart)/2 - p.endTime; freeEnd-1 > freeStart &&
			max(distance, -distance) < max(shift, -shift) {
			shift = distance
		}
		freeStart = max(freeStart, interval.End)
	}
	if shift == math.MaxInt64 {
		return 0
	}
	return shift
}

// closeBoundary sets hasBackwardEdge if it fails. Guesses follow the estimated clocks, and the other edges the true
// ones. Where those differ, both together can lead ever further. The boundary then follows the others alone.
func (p *period) closeBoundary(crossings []crossing) {
	if unmoved := maps.Clone(p.boundaries); !p.extendHosts(crossings) {
		p.boundaries, crossings = unmoved, slices.DeleteFunc(crossings,
			func(c crossing) bool { return c.edge.Confidence == infer.Guess })
		p.hasBackwardEdge = !p.extendHosts(crossings) || p.hasBackwardEdge
	}
}

// extendHosts moves the boundary of each host past the sources of the edges that nothing could wait for otherwise.
// It reports whether all that remain are guesses.
func (p *period) extendHosts(crossings []crossing) (isClosed bool) {
	boundaries := make([]int64, len(p.clocks)) // by infer.HostClock.Host
	for bootID, clock := range p.clocks {
		boundaries[clock.Host] = p.boundaries[bootID]
	}
	limits, isClosed := slices.Clone(boundaries), true
	getHost := func(node infer.Node) uint16 { return p.hosts[p.numbers[node.Process]] }
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for _, c := range crossings {
			switch host := getHost(c.edge.From); {
			case c.sourceTime < boundaries[host] || c.gateTime >= boundaries[getHost(c.edge.To)]:
			case c.sourceTime < limits[host]+p.reach:
				boundaries[host], hasMoved = c.sourceTime+1, true
			case c.edge.Confidence > infer.Guess && p.locateGate(c.edge) != beforePeriod:
				isClosed = false
			}
		}
	}
	for bootID, clock := range p.clocks {
		p.boundaries[bootID] = boundaries[clock.Host]
	}
	return isClosed
}
