package related

import (
	"slices"
	"time"

	"reprise/internal/model/resource"
	"reprise/internal/recording"
	"reprise/internal/storage/object"
)

// MaxClockError is the difference between a host's clock and the stores' beyond which the host's is doubted.
const MaxClockError = time.Minute

// Entry is one row of an Index.
type Entry struct {
	*recording.RunStatus
	// ClockOffset is by how much the stores' clocks were ahead of the host's when the run ended, or 0 if that is unknown.
	ClockOffset time.Duration
	// SavedLifetime is the result of ComputeSavedLifetime.
	SavedLifetime recording.Interval
	// SkewedFailures are, by the stores' clocks, the lifetimes of the failed starts for which ClockOffset does not hold. Encode omits them.
	SkewedFailures []recording.Interval

	keys *summaryKeys // nil except in a result of WithKeys
}

// WithKeys returns the entry with its keys computed, so that many queries can match it. Its summary must not change.
func (e Entry) WithKeys() Entry {
	if e.keys == nil {
		e.keys = newSummaryKeys(&e.Summary)
	}
	return e
}

// ListLifetimes returns the time in which the entry was active, by each clock that may be right.
func (e Entry) ListLifetimes() []recording.Interval {
	return ListLifetimes(&e.Summary, e.ClockOffset, e.SavedLifetime)
}

// ListLifetimes returns the result of ListClockReadings for the lifetime of summary, and then savedLifetime unless that is zero.
func ListLifetimes(summary *recording.Summary, clockOffset time.Duration, savedLifetime recording.Interval) []recording.Interval {
	lifetimes := ListClockReadings(recording.Interval{Start: summary.StartTime, End: summary.EndTime}, clockOffset)
	if savedLifetime.End.IsZero() {
		return lifetimes
	}
	return append(lifetimes, savedLifetime)
}

// ComputeSavedLifetime returns the period in which the stores got the streams of summary, which have streamAges at now. It is zero
// unless it exceeds the recorded duration by more than margin, as it does if a host's clock was set back meanwhile.
func ComputeSavedLifetime(summary *recording.Summary, streamAges []time.Duration, now time.Time, margin time.Duration) recording.Interval {
	const maxSaveDelay = 2 * time.Second
	saved := recording.Interval{Start: now.Add(-slices.Max(streamAges)).UTC(), End: now.Add(-slices.Min(streamAges)).UTC()}
	if saved.End.Sub(saved.Start)-summary.EndTime.Sub(summary.StartTime) <= max(margin, maxSaveDelay) {
		return recording.Interval{}
	}
	return saved
}

// ListClockReadings returns interval, and then the same as the stores' clocks would have shown it if that differs.
// Either may be the true one, since events also arrive late after an outage.
func ListClockReadings(interval recording.Interval, clockOffset time.Duration) []recording.Interval {
	if clockOffset.Abs() <= MaxClockError {
		return []recording.Interval{interval}
	}
	return []recording.Interval{interval, {Start: interval.Start.Add(clockOffset), End: interval.End.Add(clockOffset)}}
}

// HasOverlap reports whether an interval of first and one of second are at most margin apart.
func HasOverlap(first, second []recording.Interval, margin time.Duration) bool {
	return slices.ContainsFunc(first, func(a recording.Interval) bool {
		return slices.ContainsFunc(second, func(b recording.Interval) bool {
			return a.Start.Sub(b.End) <= margin && b.Start.Sub(a.End) <= margin
		})
	})
}

// Encode returns the fields of the entry that a query reads. A caller of a TreeIndex gets only those.
func (e Entry) Encode() string {
	var encoder object.Encoder
	encoder.PutString(e.Name)
	for _, moment := range []time.Time{e.StartTime, e.EndTime, e.SavedLifetime.Start, e.SavedLifetime.End} {
		encoder.PutUint(uint64(moment.Unix()))
		encoder.PutUint(uint64(moment.Nanosecond()))
	}
	encoder.PutUint(uint64(e.ClockOffset))
	for _, flag := range []bool{e.IsClean(), e.IsRunning, e.HasRepeatedScript} {
		encoder.PutBool(flag)
	}
	encoder.PutUint(uint64(len(e.Peers)))
	for _, peer := range e.Peers {
		encoder.PutString(peer)
	}
	for _, use := range e.Resources {
		encoder.PutUint(uint64(use))
	}
	return string(encoder.Buffer)
}

func decodeEntry(value string) Entry {
	decoder := object.Decoder{Buffer: []byte(value)}
	getTime := func() time.Time { return time.Unix(int64(decoder.GetUint()), int64(decoder.GetUint())) }
	entry := Entry{RunStatus: &recording.RunStatus{Name: decoder.GetString()}}
	entry.StartTime, entry.EndTime = getTime(), getTime()
	entry.SavedLifetime, entry.ClockOffset = recording.Interval{Start: getTime(), End: getTime()}, time.Duration(decoder.GetUint())
	entry.HasSucceeded, entry.IsRunning, entry.HasRepeatedScript = decoder.GetBool(), decoder.GetBool(), decoder.GetBool()
	for range decoder.GetUint() {
		entry.Peers = append(entry.Peers, decoder.GetString())
	}
	for len(decoder.Buffer) > 0 {
		entry.Resources = append(entry.Resources, resource.Use(decoder.GetUint()))
	}
	return entry
}
