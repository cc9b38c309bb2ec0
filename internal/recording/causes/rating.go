package causes

// This file rates the rows of one lookup. Rows are sorted by their start, latest first.

import (
	"cmp"
	"slices"
	"time"

	"reprise/internal/recording/activity"
)

const (
	// clockMargin is the usual difference between the clocks of two hosts. laterRowCount rows allow for up to
	// activity.LaterMargin.
	clockMargin   = 20 * time.Millisecond
	laterRowCount = 2
	// nearestCount is the number of a busy peer's users that are selected only for their nearness.
	nearestCount = 3
)

type rating struct {
	*activity.Row
	// value is in (0, 1].
	value float64
	// isConcurrent says that the row overlapped the window of the rater, or the wait of its use.
	isConcurrent bool
}

func (r rating) isFailedSession() bool {
	return r.HasFlag(activity.FlagSession) && r.HasFlag(activity.FlagRefused)
}

// rater rates what other starts did to the resource of one use.
type rater struct {
	use *activity.Use
	// interval is that of the use. window also has, for a failure, the earlier part of its lifetime.
	interval, window activity.Interval
	tokens           []uint32
	isFailure        bool
}

// decay is 1 for the rank 0, and a half for halfRank.
func decay(rank, halfRank int) float64 { return float64(halfRank) / float64(halfRank+rank) }

// splitByTime returns the rows that began after the window, nearest first, those that overlapped it, and those that
// ended before it.
func (r *rater) splitByTime(rows []activity.Row) (later, concurrent, earlier []*activity.Row) {
	for index := range rows {
		switch row := &rows[index]; {
		case row.Overlaps(r.window.Widen(clockMargin)):
			concurrent = append(concurrent, row)
		case row.Start > r.window.End:
			later = append(later, row)
		default:
			earlier = append(earlier, row)
		}
	}
	slices.Reverse(later)
	slices.SortStableFunc(earlier, func(a, b *activity.Row) int {
		return cmp.Compare(cmp.Or(b.WriteTime, b.End), cmp.Or(a.WriteTime, a.End))
	})
	return removeRepeatedStarts(later), removeRepeatedStarts(concurrent), removeRepeatedStarts(earlier)
}

func removeRepeatedStarts(rows []*activity.Row) []*activity.Row {
	isSeen := map[activity.StartID]bool{}
	return slices.DeleteFunc(rows, func(row *activity.Row) bool {
		wasSeen := isSeen[row.ID]
		isSeen[row.ID] = true
		return wasSeen
	})
}

func rateByRank(rows []*activity.Row, first float64, halfRank int, isConcurrent bool) (ratings []rating) {
	for rank, row := range rows {
		ratings = append(ratings, rating{row, first * decay(rank, halfRank), isConcurrent})
	}
	return ratings
}

// getHistoryFactor makes the chain of one key's writers end sooner than that of a value through several keys.
func (r *rater) getHistoryFactor() float64 {
	switch {
	// Such as a lock file, whose last holder left nothing in it.
	case r.use.ReadTime == 0 && r.use.Kind != activity.KindPeer:
		return 0.2
	case r.isFailure || r.use.WriteTime == 0 && r.use.Kind == activity.KindKey:
		return 1
	default:
		return 0.5
	}
}

func (r *rater) rateWriters(rows []activity.Row) []rating {
	const lastWriterCount = 3
	later, concurrent, earlier := r.splitByTime(rows)
	ratings := slices.Concat(
		rateByRank(concurrent, 1, nearestCount, true), r.rateByTokens(rows),
		rateByRank(earlier[:min(len(earlier), lastWriterCount)], 0.9*r.getHistoryFactor(), 1, false))
	if !r.isFailure || r.use.ReadTime == 0 {
		return ratings
	}
	return slices.Concat(ratings, rateByRank(later, 0.2, 1, false), rateInterleavedPairs(rows))
}

// IsInterleaved reports whether other wrote a key between a read of it by owner and owner's write, so that owner may
// have overwritten that.
func IsInterleaved(owner, other *activity.Row) bool {
	isSameKey := owner.Peer == other.Peer && owner.Target == other.Target && owner.Fields&other.WrittenFields != 0
	isBetween := other.WriteTime > owner.ReadTime && other.Start < owner.WriteTime
	return isSameKey && isBetween && owner.ID != other.ID && owner.ReadTime != 0 && owner.ReadTime < owner.WriteTime
}

// rateInterleavedPairs finds the last updates that may have been lost, however many writes have followed them.
func rateInterleavedPairs(rows []activity.Row) (ratings []rating) {
	const maxPairCount = 4
	for index := range rows {
		for otherIndex := index + 1; otherIndex < len(rows); otherIndex++ {
			row, other := &rows[index], &rows[otherIndex]
			if other.End < row.Start || !IsInterleaved(row, other) && !IsInterleaved(other, row) {
				continue
			}
			value := 0.6 * decay(len(ratings)/2, 1)
			if ratings = append(ratings, rating{row, value, false},
				rating{other, value, false}); len(ratings) == 2*maxPairCount {
				return ratings
			}
		}
	}
	return ratings
}

// rateByTokens finds the few rows that have a word of the use or of the failure's message.
func (r *rater) rateByTokens(rows []activity.Row) (ratings []rating) {
	for _, token := range r.tokens {
		var matching []*activity.Row
		for index := range rows {
			if rows[index].Start <= r.window.End.Add(clockMargin) && slices.Contains(rows[index].Tokens, token) {
				matching = append(matching, &rows[index])
			}
		}
		if len(matching) < activity.MaxTokenRowCount {
			matching = removeRepeatedStarts(matching)
			ratings = append(ratings, rateByRank(matching, decay(len(matching)-1, 2), activity.MaxTokenRowCount, false)...)
		}
	}
	return ratings
}

// rateGroup prefers a small group, such as the users of one device, to the members of a large one, except for the
// nearest of those.
func rateGroup(rows []*activity.Row, value float64) (ratings []rating) {
	for rank, row := range rows {
		if rank < nearestCount {
			ratings = append(ratings, rating{row, value, true})
		} else {
			ratings = append(ratings, rating{row, value * decay(len(rows), MaxMemberCount/4), true})
		}
	}
	return ratings
}

// rateOpaqueUsers takes requests of which any may have changed any state of the peer.
func (r *rater) rateOpaqueUsers(rows []activity.Row) []rating {
	later, concurrent, earlier := r.splitByTime(rows)
	ratings := slices.Concat(rateGroup(concurrent, 0.8), r.rateByTokens(rows))
	if !r.isFailure {
		return ratings
	}
	return slices.Concat(ratings, rateByRank(later, 0.2, 1, false),
		rateByRank(earlier[:min(len(earlier), 1)], 0.6, 1, false),
		rateByRank(earlier, 0.25, 20, false))
}

// rateUsersDuringWait prefers the starts that can have blocked the peer: those with a request or a connection that
// preceded the wait and spanned most of it.
func (r *rater) rateUsersDuringWait(rows []activity.Row) []rating {
	wait := r.use.Wait
	spansWait := func(interval activity.Interval) bool {
		return interval.Start <= wait.Start.Add(clockMargin) && interval.End >= wait.Start.Add(wait.GetLength()/2)
	}
	var requesting, connected, others []*activity.Row
	for index := range slices.Backward(rows) { // the first in a queue blocks the others
		switch row := &rows[index]; {
		case spansWait(row.Wait):
			requesting = append(requesting, row)
		case spansWait(row.Interval):
			connected = append(connected, row)
		default:
			others = append(others, row)
		}
	}
	slices.Reverse(connected) // the oldest connections are those of pools
	value := 1.0
	if wait.GetLength() < minWait {
		value = 0.3
	} else if !r.use.HasFlag(activity.FlagRefused) {
		value = 0.6
	}
	return slices.Concat(rateGroup(removeRepeatedStarts(requesting), value),
		rateGroup(removeRepeatedStarts(connected), 0.8*value),
		rateGroup(removeRepeatedStarts(others), 0.5*value))
}

// rateCoarse rates each run once.
func (r *rater) rateCoarse(rows []activity.Row) []rating {
	_, concurrent, earlier := r.splitByTime(rows)
	isSeen := map[string]bool{}
	removeRepeatedRuns := func(rows []*activity.Row) []*activity.Row {
		return slices.DeleteFunc(rows, func(row *activity.Row) bool {
			wasSeen := isSeen[row.Target]
			isSeen[row.Target] = true
			return wasSeen
		})
	}
	concurrent, earlier = removeRepeatedRuns(concurrent), removeRepeatedRuns(earlier)
	return slices.Concat(rateByRank(concurrent, 0.9, 16, true),
		rateByRank(earlier[:min(len(earlier), 2)], 0.3*r.getHistoryFactor(), 1, false))
}

// rateSessions selects the other end of an SSH connection. Several starts on one server's side are not related by it.
func (r *rater) rateSessions(rows []activity.Row) (ratings []rating) {
	for index := range rows {
		if row := &rows[index]; row.HasFlag(activity.FlagImplied) != r.use.HasFlag(activity.FlagImplied) {
			ratings = append(ratings, rating{row, 0.9, false})
		}
	}
	return ratings
}
