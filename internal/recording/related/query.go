package related

import (
	"math"
	"time"
	"unique"

	"reprise/internal/recording"
)

// Origin says what the distance of an entry from the period of a query is.
type Origin uint8

// The origins.
const (
	OriginEnd          Origin = iota // between the entry's end and the period's end
	OriginStart                      // between the entry's end and the period's start
	OriginLastActivity               // like OriginEnd, but 0 for an entry that was still active, which may have held a lock
)

// Query selects the entries that share a key with Footprint and were active within Margin of one of Intervals.
type Query struct {
	Footprint
	// Intervals are the result of ListClockReadings for one period.
	Intervals []recording.Interval
	Margin    time.Duration
	// IgnoresClockOffsets says that only the times which the entries' hosts have recorded count.
	IgnoresClockOffsets bool
	Origin              Origin
}

func (q *Query) listLifetimes(entry Entry) []recording.Interval {
	if q.IgnoresClockOffsets {
		entry.ClockOffset, entry.SavedLifetime = 0, recording.Interval{}
	}
	return entry.ListLifetimes()
}

// MatchEntry returns the keys through which the query selects entry, or nil.
func (q *Query) MatchEntry(entry Entry) []string {
	if !HasOverlap(q.listLifetimes(entry), q.Intervals, q.Margin) {
		return nil
	}
	return q.selectSharedKeys(entry.WithKeys().keys)
}

// NewMatcher returns a function that is Query.MatchEntry for entry. It compares each distinct footprint once, since the
// failures of an outage have few. The caller must not change the keys.
func NewMatcher(entry Entry) func(*Query) []string {
	entry, keysByFootprint := entry.WithKeys(), map[unique.Handle[string]][]string{}
	return func(q *Query) []string {
		keys, isCompared := keysByFootprint[q.identity]
		if !isCompared {
			keys = q.selectSharedKeys(entry.keys)
			keysByFootprint[q.identity] = keys
		}
		if len(keys) == 0 || !HasOverlap(q.listLifetimes(entry), q.Intervals, q.Margin) {
			return nil
		}
		return keys
	}
}

// VisitMatches visits once each entry of index that the query selects and that is within Margin of one of intervals.
// It may visit other matches.
func (q *Query) VisitMatches(index Index, intervals []recording.Interval, visit func(entry Entry, keys []string)) error {
	isVisited := map[string]bool{}
	for _, interval := range intervals {
		err := index.ScanInterval(interval.Widen(q.Margin), func(entry Entry) {
			keys := q.MatchEntry(entry)
			if len(keys) == 0 || isVisited[entry.Name] {
				return
			}
			visit(entry, keys)
			if len(intervals) > 1 || len(entry.ListLifetimes()) > 1 { // no other entry is scanned twice, and a long query has millions
				isVisited[entry.Name] = true
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// GetDistance returns the distance of entry from the query's Origin, by the clocks that make it least.
func (q *Query) GetDistance(entry Entry) time.Duration {
	distance := time.Duration(math.MaxInt64)
	for _, lifetime := range q.listLifetimes(entry) {
		for _, interval := range q.Intervals {
			offset := lifetime.End.Sub(interval.End)
			switch q.Origin {
			case OriginStart:
				offset = lifetime.End.Sub(interval.Start)
			case OriginLastActivity:
				offset = min(offset, 0)
			}
			distance = min(distance, offset.Abs())
		}
	}
	return distance
}
