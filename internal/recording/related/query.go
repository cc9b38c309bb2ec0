package related

import (
	"math"
	"time"

	"reprise/internal/recording"
)

// Query selects the entries that share a key with Footprint and were active within Margin of one of Intervals.
type Query struct {
	Footprint
	// Intervals are the result of ListClockReadings for one period.
	Intervals []recording.Interval
	Margin    time.Duration
	// IgnoresClockOffsets says that only the times which the entries' hosts have recorded count.
	IgnoresClockOffsets bool
	// RanksByStart says that distances count from the start of the period, not from its end.
	RanksByStart bool
}

func (q *Query) listLifetimes(entry Entry) []recording.Interval {
	if q.IgnoresClockOffsets {
		entry.ClockOffset = 0
	}
	return entry.ListLifetimes()
}

// MatchEntry returns the keys through which the query selects entry, or nil.
func (q *Query) MatchEntry(entry Entry) []string {
	if !HasOverlap(q.listLifetimes(entry), q.Intervals, q.Margin) {
		return nil
	}
	return q.ListSharedKeys(&entry.Summary)
}

// VisitMatches visits once each entry of index that the query selects and that is within Margin of one of intervals. It may visit other matches.
func (q *Query) VisitMatches(index Index, intervals []recording.Interval, visit func(entry Entry, keys []string)) error {
	isVisited := map[string]bool{}
	for _, interval := range intervals {
		err := index.ScanInterval(interval.Widen(q.Margin), func(entry Entry) {
			keys := q.MatchEntry(entry)
			if len(keys) == 0 || isVisited[entry.Name] {
				return
			}
			visit(entry, keys)
			if len(intervals) > 1 || entry.ClockOffset != 0 { // no other entry is scanned twice, and a long query has millions
				isVisited[entry.Name] = true
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// GetDistance returns the time between the end of entry and the end of the query's period, or its start if RanksByStart is set.
func (q *Query) GetDistance(entry Entry) time.Duration {
	distance := time.Duration(math.MaxInt64)
	for _, lifetime := range q.listLifetimes(entry) {
		for _, interval := range q.Intervals {
			origin := interval.End
			if q.RanksByStart {
				origin = interval.Start
			}
			distance = min(distance, lifetime.End.Sub(origin).Abs())
		}
	}
	return distance
}
