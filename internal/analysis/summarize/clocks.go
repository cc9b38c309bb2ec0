package summarize

import (
	"slices"
	"sort"
	"time"

	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/recording/activity"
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

// computeOffset returns what must be added to the wall clock at sample. It is rounded, so that all stores agree on it.
// measured is a sample with one of the references, or zero.
func (r References) computeOffset(sample, measured *event.ClockSample) time.Duration {
	offset := time.Duration(r[measured.Reference] + sample.Monotonic + measured.Offset - sample.Realtime)
	if measured.Reference == "" || offset.Abs() < minClockOffset+time.Duration(measured.ErrorBound) {
		return 0
	}
	return offset.Round(time.Second)
}

// scriptClock gives the times of a script by its host's wall clock, without the steps of that after the script's start.
// startOffset therefore corrects all of them.
type scriptClock struct {
	wallClock   *access.Clock
	startOffset time.Duration
	// steps are sorted by monotonic.
	steps []clockStep
}

// clockStep has what must be added to the wall clock from the sample at monotonic on, besides startOffset.
type clockStep struct {
	monotonic  int64
	correction time.Duration
}

func (s *Summarizer) newScriptClock(script *event.Script, references References) *scriptClock {
	clock := &scriptClock{wallClock: access.NewClock(s.log, script)}
	measured := s.findNearestSample(script, references)
	clock.startOffset = references.computeOffset(&measured, &measured)
	first, previous := measured.Monotonic, measured
	for _, sample := range s.log.ListClockSamples(script.BootID) {
		if measured.Reference == "" || sample.Monotonic <= first {
			continue
		} else if _, isKnown := references[sample.Reference]; isKnown {
			measured = sample
		}
		// The rounding of an offset that drifts is no step.
		step := time.Duration(sample.Realtime - previous.Realtime - (sample.Monotonic - previous.Monotonic))
		if step.Abs() >= minClockOffset {
			correction := references.computeOffset(&sample, &measured) - clock.startOffset
			clock.steps, previous = append(clock.steps, clockStep{sample.Monotonic, correction}), sample
		}
	}
	return clock
}

func (c *scriptClock) convertTime(monotonic int64) activity.Time {
	moment := c.wallClock.GetWallTime(monotonic)
	count := sort.Search(len(c.steps), func(index int) bool { return c.steps[index].monotonic > monotonic })
	if count > 0 {
		moment = moment.Add(c.steps[count-1].correction)
	}
	return activity.NewTime(moment)
}

// convertWallTime is convertTime for a reading of the wall clock. Of two such instants it takes the later.
func (c *scriptClock) convertWallTime(moment activity.Time) activity.Time {
	for _, step := range slices.Backward(c.steps) {
		if moment >= activity.NewTime(c.wallClock.GetWallTime(step.monotonic)) {
			return moment.Add(step.correction)
		}
	}
	return moment
}

// CorrectTime returns the time in the summary of a script for a reading of its host's wall clock.
func (s *Summarizer) CorrectTime(rootIndex int, moment activity.Time, references References) activity.Time {
	clock := s.newScriptClock(s.processes[rootIndex].Script, references)
	return clock.convertWallTime(moment).Add(clock.startOffset)
}

// DeriveReferences returns the references that a script's host has measured, given what must be added to its wall
// clock.
func (s *Summarizer) DeriveReferences(rootIndex int, clockOffset time.Duration) References {
	references, script := References{}, s.processes[rootIndex].Script
	samples := s.log.ListClockSamples(script.BootID)
	for _, sample := range samples {
		if sample.Reference != "" {
			references[sample.Reference] = 0
		}
	}
	// The wall clock may have been stepped at any other sample.
	start := s.findNearestSample(script, references)
	for _, sample := range slices.Backward(samples) {
		if sample.Reference != "" && (references[sample.Reference] == 0 || sample.Monotonic >= start.Monotonic) {
			references[sample.Reference] = start.Realtime + int64(clockOffset) - start.Monotonic - sample.Offset
		}
	}
	return references
}
