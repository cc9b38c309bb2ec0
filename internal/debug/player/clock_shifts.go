package player

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
)

// wallOffset is a host's wall clock minus its estimate of the common clock, at commonTime.
type wallOffset struct{ commonTime, offset, errorBound int64 }

// measuredHost has the wall offsets of a host in the order of time, and the smallest of their error bounds.
type measuredHost struct {
	bootID     string
	offsets    []wallOffset
	errorBound int64
}

// computeClockShifts returns, by boot ID, the constant to add to a host's common times. An asymmetric path to the stores biases those,
// so a host follows the wall clock of the most precisely measured host from which the stores do not prove it to differ.
func computeClockShifts(log event.Log, clocks map[string]*infer.HostClock) map[string]int64 {
	var hosts []measuredHost
	for _, bootID := range slices.Sorted(maps.Keys(clocks)) {
		host := measuredHost{bootID: bootID, errorBound: infer.UnknownError}
		for _, sample := range log.ListClockSamples(bootID) {
			common, errorBound := clocks[bootID].ConvertTime(sample.Monotonic)
			host.offsets = append(host.offsets, wallOffset{common, sample.Realtime - common, int64(errorBound)})
			host.errorBound = min(host.errorBound, int64(errorBound))
		}
		if len(host.offsets) > 0 {
			hosts = append(hosts, host)
		}
	}
	slices.SortStableFunc(hosts, func(first, second measuredHost) int { return cmp.Compare(first.errorBound, second.errorBound) })
	shifts := map[string]int64{}
	for index, host := range hosts {
		for _, base := range hosts[:index] {
			if difference, exists := host.findWallDifference(base); exists {
				shifts[host.bootID] = shifts[base.bootID] + difference
				break
			}
		}
	}
	return shifts
}

// findWallDifference returns the most precise difference from the wall offset of base that the error bounds explain, if there is one.
func (h measuredHost) findWallDifference(base measuredHost) (difference int64, exists bool) {
	var smallestBound int64
	for _, current := range h.offsets {
		next := sort.Search(len(base.offsets), func(index int) bool { return base.offsets[index].commonTime > current.commonTime })
		candidate := current.offset - base.offsets[max(next-1, 0)].offset
		if max(candidate, -candidate) <= h.errorBound+base.errorBound && (!exists || current.errorBound < smallestBound) {
			difference, smallestBound, exists = candidate, current.errorBound, true
		}
	}
	return difference, exists
}
