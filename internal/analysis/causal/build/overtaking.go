package build

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"reprise/internal/analysis/infer"
)

// A request can overtake one that was sent earlier. Replay then holds the earlier send, which it cannot
// do across a boundary. So a period whose boundary lies between two such sends is inferred again with a nearby one that does not.

// nearbyEvents are the entries and exits of a process around the boundary.
type nearbyEvents struct {
	firstAccess, lastAccess uint32
	// times are on the common clock. The keys have no time.
	times map[mark]int64
}

// overtakings are the intervals from the target of an edge to its later source. It is safe for concurrent use.
type overtakings struct {
	mutex     sync.Mutex
	intervals []infer.Interval
}

// getMaxShift returns how far the boundary may move.
func (p *period) getMaxShift() int64 { return int64(p.owner.limits.Margin / 16) }

func (p *period) findNearbyEvents(process *followedProcess, clock *infer.ClockCursor) (nearby nearbyEvents) {
	if p.isLast {
		return nearby
	}
	boundary := p.getBoundary(process.host)
	for _, current := range process.marks[process.countMarks(boundary-p.getMaxShift()):] {
		if current.time > boundary+p.getMaxShift() {
			break
		}
		if nearby.times == nil {
			nearby.times, nearby.firstAccess = map[mark]int64{}, current.access
		}
		nearby.firstAccess, nearby.lastAccess = min(nearby.firstAccess, current.access), max(nearby.lastAccess, current.access)
		nearby.times[mark{access: current.access, isExit: current.isExit}], _ = clock.ConvertTime(current.time)
	}
	return nearby
}

// noteOvertaking takes any edge, before it is rebased.
func (p *period) noteOvertaking(edge *infer.Edge) {
	from, to := &p.extents[edge.From.Process], &p.extents[edge.To.Process].nearby
	if edge.To.Access < to.firstAccess || edge.To.Access > to.lastAccess || edge.Rule == infer.RuleStaleRead {
		return
	}
	start, isTargetNearby := to.times[mark{access: edge.To.Access, isExit: edge.To.Effect == 0 && !edge.HoldsEntry()}]
	end, isSourceNearby := from.nearby.times[mark{access: edge.From.Access}]
	if !isSourceNearby && from.locateEntry(edge.From.Access) == afterPeriod {
		end, isSourceNearby = math.MaxInt64, true
	}
	if isTargetNearby && isSourceNearby && start < end {
		p.overtakings.mutex.Lock()
		defer p.overtakings.mutex.Unlock()
		p.overtakings.intervals = append(p.overtakings.intervals, infer.Interval{Start: start, End: end})
	}
}

// findShift returns the distance to the nearest instant that no overtaking spans. It is 0 if the boundary is one, or if none is near.
func (p *period) findShift() int64 {
	intervals := p.overtakings.intervals
	slices.SortFunc(intervals, func(first, second infer.Interval) int { return cmp.Compare(first.Start, second.Start) })
	limit := p.endTime + p.getMaxShift()
	shift, freeStart := int64(math.MaxInt64), p.endTime-p.getMaxShift()
	for _, interval := range append(intervals, infer.Interval{Start: limit, End: limit}) {
		// An event at the boundary belongs to the next period.
		if freeEnd := min(interval.Start, limit); freeStart < p.endTime && p.endTime <= freeEnd {
			return 0
		} else if distance := freeStart + (freeEnd-freeStart)/2 - p.endTime; freeEnd-1 > freeStart && max(distance, -distance) < max(shift, -shift) {
			shift = distance
		}
		freeStart = max(freeStart, interval.End)
	}
	if shift == math.MaxInt64 {
		return 0
	}
	return shift
}
