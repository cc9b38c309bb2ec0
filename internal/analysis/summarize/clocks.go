package summarize

import (
	"slices"
	"time"

	"reprise/internal/model/event"
)

// References has, for each event.ClockSample.Reference, the true Unix time in nanoseconds at which that clock read 0.
type References map[string]int64

// minClockOffset is the error from which a host's wall clock is corrected. Below it, activity.LaterMargin allows for
// the error.
const minClockOffset = 1500 * time.Millisecond

// findNearestSample returns the sample with one of references that is nearest to the script's start.
func (s *Summarizer) findNearestSample(script *event.Script, references References) (nearest event.ClockSample) {
	getDistance := func(sample *event.ClockSample) time.Duration {
		return time.Unix(0, sample.Realtime).Sub(script.StartTime).Abs()
	}
	for _, sample := range s.log.ListClockSamples(script.BootID) {
		_, isKnown := references[sample.Reference]
		if isKnown && (nearest.Reference == "" || getDistance(&sample) < getDistance(&nearest)) {
			nearest = sample
		}
	}
	return nearest
}

// computeClockOffset returns what must be added to the wall clock of the script's host. It is rounded, so that all
// stores agree on it.
func (s *Summarizer) computeClockOffset(script *event.Script, references References) time.Duration {
	sample := s.findNearestSample(script, references)
	offset := time.Duration(references[sample.Reference] + sample.Monotonic + sample.Offset - sample.Realtime)
	if sample.Reference == "" || offset.Abs() < minClockOffset+time.Duration(sample.ErrorBound) {
		return 0
	}
	return offset.Round(time.Second)
}

// DeriveReferences returns the references that a script's host has measured, given what must be added to its wall
// clock.
func (s *Summarizer) DeriveReferences(rootIndex int, clockOffset time.Duration) References {
	references, script := References{}, s.processes[rootIndex].Script
	for _, sample := range slices.Backward(s.log.ListClockSamples(script.BootID)) {
		_, isKnown := references[sample.Reference]
		if sample.Reference != "" && (!isKnown || sample.Realtime >= script.StartTime.Add(-time.Second).UnixNano()) {
			references[sample.Reference] = sample.Realtime + int64(clockOffset) - sample.Monotonic - sample.Offset
		}
	}
	return references
}
