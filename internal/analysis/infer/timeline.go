package infer

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"reprise/internal/model/event"
)

const (
	// UnknownError is the error bound of a host whose clock was not measured against the others.
	UnknownError = math.MaxUint32
	// maxSlewRate is the kernel's limit on the change of a clock's rate.
	maxSlewRate = 0.1
)

// clockPoint says that the common clock read monotonic + offset, within errorBound.
type clockPoint struct {
	monotonic, offset, errorBound int64
	// slewRate is the drift to an adjacent sample, if that exceeds the assumed bound.
	slewRate float64
}

func (p *clockPoint) exceedsDrift(earlier *clockPoint) bool {
	sample := event.ClockSample{Monotonic: p.monotonic, Offset: p.offset, ErrorBound: p.errorBound}
	return sample.ExceedsDrift(&event.ClockSample{Monotonic: earlier.monotonic, Offset: earlier.offset, ErrorBound: earlier.errorBound})
}

// HostClock converts one host's CLOCK_MONOTONIC to the common clock of a recording.
// The conversion is monotonic, and ignores the wall clock, which can be stepped.
type HostClock struct {
	// Host is equal for processes that share CLOCK_MONOTONIC.
	Host   uint16
	points []clockPoint
	// isEndUnconfirmed means that the times after the last point have no bound.
	isEndUnconfirmed bool
}

// ConvertTime returns the common time and its error bound in nanoseconds.
func (c *HostClock) ConvertTime(monotonic int64) (int64, uint32) {
	return c.convertBefore(c.findNextPoint(monotonic), monotonic)
}

func (c *HostClock) findNextPoint(monotonic int64) int {
	return sort.Search(len(c.points), func(index int) bool { return c.points[index].monotonic > monotonic })
}

// ClockCursor is a HostClock for one goroutine. It is faster if consecutive times are close.
type ClockCursor struct {
	*HostClock
	nextPoint int
}

// ConvertTime is HostClock.ConvertTime.
func (c *ClockCursor) ConvertTime(monotonic int64) (int64, uint32) {
	if next := c.nextPoint; next > 0 && c.points[next-1].monotonic > monotonic || next < len(c.points) && c.points[next].monotonic <= monotonic {
		c.nextPoint = c.findNextPoint(monotonic)
	}
	return c.convertBefore(c.nextPoint, monotonic)
}

func (c *HostClock) convertBefore(next int, monotonic int64) (int64, uint32) {
	left, right := &c.points[max(next-1, 0)], &c.points[min(next, len(c.points)-1)]
	offset := left.offset
	if left != right {
		offset += int64(float64(right.offset-left.offset) * float64(monotonic-left.monotonic) / float64(right.monotonic-left.monotonic))
	}
	leftBound, rightBound := left.boundError(monotonic, offset), right.boundError(monotonic, offset)
	errorBound := min(leftBound, rightBound)
	if left == right { // twice the rate, since the slew may have begun between the samples that showed it
		errorBound += int64(min(2*left.slewRate, maxSlewRate) * float64(getDistance(monotonic, left.monotonic)))
	} else if right.exceedsDrift(left) || left.slewRate+right.slewRate > 0 {
		// The offset changed at an unknown time between the points. Their errors can hide the start or the end of a slew.
		errorBound = max(leftBound, rightBound)
	}
	if c.isEndUnconfirmed && next == len(c.points) {
		errorBound = UnknownError
	}
	return monotonic + offset, uint32(min(errorBound, UnknownError))
}

// boundError bounds the error of using offset at another instant.
func (p *clockPoint) boundError(monotonic, offset int64) int64 {
	return p.errorBound + getDistance(monotonic, p.monotonic)/event.DriftDivisor + getDistance(offset, p.offset)
}

func getDistance(first, second int64) int64 { return max(first-second, second-first) }

// NewHostClocks returns the clock of each Script.BootID. The common clock is the reference
// that most hosts measured. Other references are related to it through hosts that measured both.
func NewHostClocks(log event.Log) map[string]*HostClock {
	clocks := newHostClocks(log, math.MaxInt)
	MarkUnconfirmedEnds(clocks, log)
	return clocks
}

// MarkUnconfirmedEnds applies event.UnconfirmedErrorBound. log has the last samples of the recording.
func MarkUnconfirmedEnds(clocks map[string]*HostClock, log event.Log) {
	for bootID, clock := range clocks {
		for _, sample := range slices.Backward(log.ListClockSamples(bootID)) {
			if sample.Reference != "" {
				break
			}
			clock.isEndUnconfirmed = clock.isEndUnconfirmed || sample.ErrorBound == event.UnconfirmedErrorBound
		}
	}
}

// newHostClocks selects the reference by the last sampleCount samples of each host.
func newHostClocks(log event.Log, sampleCount int) map[string]*HostClock {
	samples := map[string][]event.ClockSample{}
	for _, process := range log.ListProcesses() {
		if _, isKnown := samples[process.Script.BootID]; !isKnown {
			samples[process.Script.BootID] = log.ListClockSamples(process.Script.BootID)
		}
	}
	bootIDs := slices.Sorted(maps.Keys(samples))
	clocks := map[string]*HostClock{}
	for index, bootID := range bootIDs {
		clocks[bootID] = &HostClock{Host: uint16(index)}
	}
	references := map[string]*HostClock{selectReference(samples, sampleCount): {points: []clockPoint{{}}}}
	for hasGrown := len(bootIDs) > 1; hasGrown; {
		hasGrown = false
		for _, bootID := range bootIDs {
			clocks[bootID].points = relateHost(samples[bootID], references)
			hasGrown = relateReferences(samples[bootID], clocks[bootID], references) || hasGrown
		}
	}
	// An unmeasured host is placed by its wall clock, which gives estimates but no bound.
	var wallToCommon int64
	for _, bootID := range bootIDs {
		if clock := clocks[bootID]; len(clock.points) > 0 {
			common, _ := clock.ConvertTime(samples[bootID][0].Monotonic)
			wallToCommon = common - samples[bootID][0].Realtime
		}
	}
	for bootID, clock := range clocks {
		if len(clock.points) == 0 {
			clock.points = []clockPoint{{errorBound: UnknownError}}
			if hostSamples := samples[bootID]; len(hostSamples) > 0 {
				clock.points[0].offset = hostSamples[0].Realtime - hostSamples[0].Monotonic + wallToCommon
			}
		}
	}
	return clocks
}

// commonReference is the Host of the reference that defines the common clock; see NewHostClocks.
const commonReference = 0

// selectReference prefers, among the references of equally many hosts, one that was not slewed, and then one that was not lost during the run.
func selectReference(samples map[string][]event.ClockSample, sampleCount int) string {
	hostCounts, sampleCounts, slewedCounts := map[string]int{}, map[string]int{}, map[string]int{}
	for _, hostSamples := range samples {
		measured, slewed, recent := map[string]bool{"": true}, map[string]bool{"": true}, hostSamples[max(len(hostSamples)-sampleCount, 0):]
		rates := listSlewRates(recent)
		for index, sample := range recent {
			if rates[index] > 0 && !slewed[sample.Reference] {
				slewed[sample.Reference] = true
				slewedCounts[sample.Reference]++
			}
			if sampleCounts[sample.Reference]++; !measured[sample.Reference] {
				measured[sample.Reference] = true
				hostCounts[sample.Reference]++
			}
		}
	}
	selected := ""
	for _, reference := range slices.Sorted(maps.Keys(hostCounts)) {
		if cmp.Or(hostCounts[reference]-hostCounts[selected], slewedCounts[selected]-slewedCounts[reference], sampleCounts[reference]-sampleCounts[selected]) > 0 {
			selected = reference
		}
	}
	return selected
}

// listSlewRates returns the clockPoint.slewRate of each sample.
func listSlewRates(samples []event.ClockSample) []float64 {
	rates, lastIndexes := make([]float64, len(samples)), map[string]int{}
	for index := range samples {
		sample := &samples[index]
		if lastIndex, exists := lastIndexes[sample.Reference]; exists && sample.ExceedsDrift(&samples[lastIndex]) {
			last := &samples[lastIndex]
			rates[index] = float64(getDistance(sample.Offset, last.Offset)) / float64(max(sample.Monotonic-last.Monotonic, 1))
			rates[lastIndex] = max(rates[lastIndex], rates[index])
		}
		lastIndexes[sample.Reference] = index
	}
	return rates
}

// relateHost converts the samples of known references to points of the common clock.
func relateHost(samples []event.ClockSample, references map[string]*HostClock) []clockPoint {
	var points []clockPoint
	rates := listSlewRates(samples)
	for index, sample := range samples {
		reference := references[sample.Reference]
		if reference == nil || sample.Reference == "" {
			continue
		}
		point := clockPoint{sample.Monotonic, sample.Offset, sample.ErrorBound, rates[index]}
		if reference.Host != commonReference {
			common, errorBound := reference.ConvertTime(sample.Monotonic + sample.Offset)
			point.offset, point.errorBound = common-sample.Monotonic, sample.ErrorBound+int64(errorBound)
		}
		points = appendPoint(points, point)
	}
	return points
}

// relateReferences adds the unknown references that a related host measured, and reports whether there were any.
func relateReferences(samples []event.ClockSample, host *HostClock, references map[string]*HostClock) bool {
	if len(host.points) == 0 {
		return false
	}
	added, rates := map[string]*HostClock{}, listSlewRates(samples)
	confirmedTime := max(host.points[len(host.points)-1].monotonic, findLastSteadyTime(samples, rates))
	for index, sample := range samples {
		if references[sample.Reference] != nil || sample.Reference == "" {
			continue
		}
		if added[sample.Reference] == nil {
			added[sample.Reference] = &HostClock{Host: commonReference + 1}
		} else if sample.Monotonic > confirmedTime { // the jump may be that of the host's clock
			continue
		}
		common, errorBound := host.ConvertTime(sample.Monotonic)
		reading, reference := sample.Monotonic+sample.Offset, added[sample.Reference]
		reference.points = appendPoint(reference.points, clockPoint{reading, common - reading, sample.ErrorBound + int64(errorBound), rates[index]})
	}
	maps.Copy(references, added)
	return len(added) > 0
}

// findLastSteadyTime returns that of the last sample of a reference that never exceeded the assumed drift from the host.
func findLastSteadyTime(samples []event.ClockSample, slewRates []float64) int64 {
	isUnsteady := map[string]bool{"": true}
	for index, rate := range slewRates {
		if rate > 0 {
			isUnsteady[samples[index].Reference] = true
		}
	}
	for _, sample := range slices.Backward(samples) {
		if !isUnsteady[sample.Reference] {
			return sample.Monotonic
		}
	}
	return math.MinInt64
}

// appendPoint keeps only the points that tighten the bound or contradict the last one, and keep the conversion monotonic.
func appendPoint(points []clockPoint, point clockPoint) []clockPoint {
	for len(points) > 0 {
		last := &points[len(points)-1]
		elapsed := point.monotonic - last.monotonic
		isMonotonic := elapsed > 0 && elapsed > last.offset-point.offset
		if isMonotonic && (getDistance(point.errorBound, last.errorBound) <= elapsed/event.DriftDivisor || point.exceedsDrift(last)) {
			break
		}
		if last.errorBound < point.errorBound {
			return points
		}
		points = points[:len(points)-1]
	}
	return append(points, point)
}
