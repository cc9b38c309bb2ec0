package player

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
)

const (
	// minWallStep is the smallest change of a wall clock against the monotonic clock that counts as a step.
	minWallStep = int64(time.Millisecond)
	// slewDivisor divides the rate of the shifted time while a decrease of the shift is applied.
	slewDivisor = 16
)

// shiftPeriod has the value to add to a host's common times from startTime on. previousShift applied until then.
type shiftPeriod struct{ startTime, shift, previousShift int64 }

// shiftSchedule has the periods of a host in the order of time. The first also covers all earlier times.
type shiftSchedule []shiftPeriod

func (s shiftSchedule) findPeriod(commonTime int64) shiftPeriod {
	if len(s) == 0 {
		return shiftPeriod{}
	}
	return s[max(sort.Search(len(s), func(index int) bool { return s[index].startTime > commonTime })-1, 0)]
}

// getShift applies a decrease gradually, so that the sum of commonTime and the result never decreases.
func (s shiftSchedule) getShift(commonTime int64) int64 {
	period := s.findPeriod(commonTime)
	elapsed := max(commonTime-period.startTime, 0)
	return max(period.shift, period.previousShift-elapsed+elapsed/slewDivisor)
}

// wallOffset is a host's wall clock minus its estimate of the common clock, at commonTime.
// wallToMonotonic is the wall clock minus the host's monotonic clock, which only a step changes.
type wallOffset struct{ commonTime, offset, errorBound, wallToMonotonic int64 }

// measuredHost has the wall offsets of a host in the order of time, and the smallest of their error bounds.
type measuredHost struct {
	bootID     string
	offsets    []wallOffset
	errorBound int64
	schedule   shiftSchedule
	// group is shared by the hosts that are aligned with each other.
	group *hostGroup
}

type hostGroup struct{ hostCount int }

// computeClockShifts returns, by boot ID, what to add to a host's common times. An asymmetric path to the stores biases those,
// so a host follows the wall clock of a more precisely measured host from which the stores do not prove it to differ.
// Among those it prefers the largest group, then a group that ran at the same time, and then the most precise host.
func computeClockShifts(log event.Log, clocks map[string]*infer.HostClock) map[string]shiftSchedule {
	var hosts []*measuredHost
	for _, bootID := range slices.Sorted(maps.Keys(clocks)) {
		host := &measuredHost{bootID: bootID, errorBound: infer.UnknownError, group: &hostGroup{}}
		for _, sample := range log.ListClockSamples(bootID) {
			common, errorBound := clocks[bootID].ConvertTime(sample.Monotonic)
			host.offsets = append(host.offsets, wallOffset{common, sample.Realtime - common, int64(errorBound), sample.Realtime - sample.Monotonic})
			host.errorBound = min(host.errorBound, int64(errorBound))
		}
		if len(host.offsets) > 0 {
			hosts = append(hosts, host)
		}
	}
	slices.SortStableFunc(hosts, func(first, second *measuredHost) int { return cmp.Compare(first.errorBound, second.errorBound) })
	shifts := map[string]shiftSchedule{}
	for index, host := range hosts {
		for _, base := range host.rankBases(hosts[:index]) {
			if host.schedule = host.computeSchedule(base); len(host.schedule) > 0 {
				shifts[host.bootID], host.group = host.schedule, base.group
				break
			}
		}
		host.group.hostCount++
	}
	return shifts
}

// rankBases sorts a copy of bases by the size of their group, and then by the longest time that one of its hosts was sampled together with h.
func (h *measuredHost) rankBases(bases []*measuredHost) []*measuredHost {
	overlaps := map[*hostGroup]int64{}
	for _, base := range bases {
		start := max(h.offsets[0].commonTime, base.offsets[0].commonTime)
		end := min(h.offsets[len(h.offsets)-1].commonTime, base.offsets[len(base.offsets)-1].commonTime)
		overlaps[base.group] = max(overlaps[base.group], end-start)
	}
	return slices.SortedStableFunc(slices.Values(bases), func(first, second *measuredHost) int {
		return cmp.Or(second.group.hostCount-first.group.hostCount, cmp.Compare(overlaps[second.group], overlaps[first.group]))
	})
}

// computeSchedule returns a shift for each period between steps of either wall clock in which the error bounds explain their difference.
func (h *measuredHost) computeSchedule(base *measuredHost) (schedule shiftSchedule) {
	for remaining := h.offsets; len(remaining) > 0; {
		first, baseFirst := remaining[0], base.findOffset(remaining[0].commonTime)
		count, errorBound := 1, first.errorBound
		for count < len(remaining) && !remaining[count].isSteppedSince(first) && !base.findOffset(remaining[count].commonTime).isSteppedSince(baseFirst) {
			errorBound = min(errorBound, remaining[count].errorBound)
			count++
		}
		// The limit keeps a period in which no store answered from explaining a large step.
		if shift, exists := base.findShift(remaining[:count], min(errorBound, 2*h.errorBound)); exists {
			schedule = append(schedule, shiftPeriod{startTime: first.commonTime, shift: shift})
		}
		remaining = remaining[count:]
	}
	for index := range schedule {
		schedule[index].previousShift = schedule[index].shift
		if index > 0 {
			schedule[index].previousShift = schedule[:index].getShift(schedule[index].startTime)
		}
	}
	return schedule
}

// findShift returns the most precise shift that aligns another host's offsets with h, of those that errorBound and h.errorBound explain.
func (h *measuredHost) findShift(offsets []wallOffset, errorBound int64) (shift int64, exists bool) {
	var smallestBound int64
	for _, current := range offsets {
		own := h.findOffset(current.commonTime)
		difference := current.offset - own.offset
		if max(difference, -difference) <= errorBound+h.errorBound && (!exists || current.errorBound < smallestBound) {
			shift, smallestBound, exists = h.schedule.findPeriod(own.commonTime).shift+difference, current.errorBound, true
		}
	}
	return shift, exists
}

func (h *measuredHost) findOffset(commonTime int64) wallOffset {
	return h.offsets[max(sort.Search(len(h.offsets), func(index int) bool { return h.offsets[index].commonTime > commonTime })-1, 0)]
}

func (o wallOffset) isSteppedSince(earlier wallOffset) bool {
	return max(o.wallToMonotonic-earlier.wallToMonotonic, earlier.wallToMonotonic-o.wallToMonotonic) >= minWallStep
}
