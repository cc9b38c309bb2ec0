package access

import (
	"cmp"
	"slices"
	"time"

	"reprise/internal/model/event"
)

// NewAlignedClock returns a clock that converts the times of the host with samples to the wall clock of the host with baseSamples,
// and the largest correction. That is 0, with the host's own clock, unless a store that both measured proves that their clocks differ.
func NewAlignedClock(samples, baseSamples []event.ClockSample) (clock *Clock, skew time.Duration) {
	const minTolerance, maxErrorFactor = int64(time.Millisecond), 4
	baseByReference := map[string][]event.ClockSample{}
	for _, base := range baseSamples {
		baseByReference[base.Reference] = append(baseByReference[base.Reference], base)
	}
	var aligned []event.ClockSample // each has its correction in Offset
	for _, sample := range samples {
		candidates := baseByReference[sample.Reference]
		if sample.Reference == "" || len(candidates) == 0 {
			continue
		}
		index, _ := slices.BinarySearchFunc(candidates, sample.Monotonic+sample.Offset, func(base event.ClockSample, reading int64) int {
			return cmp.Compare(base.Monotonic+base.Offset, reading)
		})
		base := candidates[max(index-1, 0)]
		elapsed := sample.Monotonic + sample.Offset - base.Monotonic - base.Offset
		aligned = append(aligned, event.ClockSample{Monotonic: sample.Monotonic, Realtime: base.Realtime + elapsed,
			Offset: base.Realtime + elapsed - sample.Realtime, ErrorBound: sample.ErrorBound + base.ErrorBound + max(elapsed, -elapsed)/event.DriftDivisor})
	}
	if len(aligned) > 0 {
		best := slices.MinFunc(aligned, func(first, second event.ClockSample) int { return cmp.Compare(first.ErrorBound, second.ErrorBound) })
		aligned = slices.DeleteFunc(aligned, func(sample event.ClockSample) bool {
			return sample.ErrorBound > maxErrorFactor*max(best.ErrorBound, minTolerance)
		})
	}
	for _, sample := range aligned {
		if correction := time.Duration(sample.Offset); correction.Abs() > max(time.Duration(sample.ErrorBound+minTolerance), skew.Abs()) {
			skew = correction
		}
	}
	if skew == 0 {
		return &Clock{samples: samples}, 0
	}
	return &Clock{samples: aligned}, skew
}
