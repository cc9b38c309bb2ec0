package replay

import (
	"math"
	"slices"
)

// The measurements behind these values are in journal/replay-scale.md.
const (
	// minStallRate is the number of stalls per second from which wake-ups are a tenth of a replay's time.
	minStallRate = 3000
	// minReservedCount is the fewest cores on which several scripts are faster than on shared ones.
	minReservedCount = 3

	// The unreserved cores are overloaded below minIdleCoreCount, and keep spareIdleCoreCount when a reservation grows.
	minIdleCoreCount   = 0.3
	spareIdleCoreCount = 1.5

	// The numbers of samples that a decision to shrink, and any other decision, rests on.
	overloadSampleCount = 2
	stableSampleCount   = 5
	// The bounds on the number of samples between a release and the next reservation.
	minBackoffCount = 5
	maxBackoffCount = 160
)

// loadSample describes one interval of a replay.
type loadSample struct {
	accessRate float64 // per second
	// stallRate is how many times per second a script had to wait for its next answer.
	stallRate float64
	// idleCoreCount is the mean number of idle cores among those that no replay has reserved.
	idleCoreCount float64
	liveCount     int
	reservedCount int
	// coreLimit is this replay's share of the cores that replays may reserve.
	coreLimit int
}

// reservationPolicy decides how many cores a replay reserves. Threads that spin on cores of their
// own hand off in a microsecond, instead of the tens that a wake-up takes, but they wait for whole
// time slices if anything else needs those cores. So it leaves the rest of the machine some idle
// time, and releases a reservation that is no faster than shared cores were.
type reservationPolicy struct {
	samples          []loadSample // the latest ones with the current reservedCount
	sharedAccessRate float64
	backoffCount     int
	delayCount       int // the part of backoffCount that is left
}

// chooseCoreCount returns the number of cores to reserve from now on, or 0 to use shared ones.
func (p *reservationPolicy) chooseCoreCount(sample loadSample) int {
	if len(p.samples) > 0 && p.samples[0].reservedCount != sample.reservedCount {
		p.samples = nil
	}
	p.samples = append(p.samples[max(0, len(p.samples)+1-stableSampleCount):], sample)
	usefulCount := sample.liveCount + choosePollerCount(sample.liveCount, sample.liveCount)
	chosenCount := p.estimateCoreCount(sample, min(usefulCount, sample.coreLimit))
	if chosenCount >= max(2, min(minReservedCount, usefulCount)) {
		return chosenCount
	}
	if sample.reservedCount > 0 {
		p.backoffCount = min(max(2*p.backoffCount, minBackoffCount), maxBackoffCount)
		p.delayCount = p.backoffCount
	}
	return 0
}

func (p *reservationPolicy) estimateCoreCount(sample loadSample, maxCount int) int {
	if sample.reservedCount == 0 {
		if p.delayCount--; p.delayCount > 0 || sample.stallRate < minStallRate || sample.idleCoreCount < 1 {
			return 0
		}
		p.sharedAccessRate = sample.accessRate
		return min(maxCount, int(sample.idleCoreCount)+sample.liveCount) // the busy cores may be the scripts'
	}
	var accessRate, stallRate float64
	idleCoreCount := math.Inf(1)
	for _, earlier := range p.samples {
		accessRate, stallRate = accessRate+earlier.accessRate/stableSampleCount, stallRate+earlier.stallRate/stableSampleCount
		idleCoreCount = min(idleCoreCount, earlier.idleCoreCount)
	}
	switch smallerCount := sample.reservedCount * 3 / 4; {
	case sample.coreLimit < sample.reservedCount || maxCount < smallerCount:
		return maxCount
	case p.isOverloaded():
		return smallerCount
	case len(p.samples) < stableSampleCount:
		return sample.reservedCount
	case stallRate < minStallRate/2 || accessRate < p.sharedAccessRate:
		return 0
	default:
		return max(sample.reservedCount, min(maxCount, sample.reservedCount+int(idleCoreCount-spareIdleCoreCount)))
	}
}

func (p *reservationPolicy) isOverloaded() bool {
	first := len(p.samples) - overloadSampleCount
	return first >= 0 && !slices.ContainsFunc(p.samples[first:], func(sample loadSample) bool { return sample.idleCoreCount >= minIdleCoreCount })
}
