package crossrun

// This file selects the starts that may have raced during a period.

import (
	"cmp"
	"context"
	"slices"

	"reprise/internal/debug/inspect"
	"reprise/internal/recording/activity"
	"reprise/internal/recording/causes"
)

// maxKeyConflictCount bounds the pairs of starts that are opened for one key. The summaries do not show which of them
// a lock has ordered.
const maxKeyConflictCount = 16

// omissionConflicts says that a key had more.
const omissionConflicts activity.Omission = "a key has more overlapping starts than were examined"

// conflict is two uses of a key by different starts that overlapped, of which one wrote it.
type conflict struct {
	rows [2]activity.Row
	// isInterleaved says that an update may have been lost.
	isInterleaved bool
}

func (c *conflict) getPair() [2]activity.StartID {
	return [2]activity.StartID{min(c.rows[0].ID, c.rows[1].ID), max(c.rows[0].ID, c.rows[1].ID)}
}

func compareConflicts(a, b conflict) int {
	getRank := func(c *conflict) int {
		switch {
		case c.isInterleaved:
			return 0
		case !c.rows[0].HasFlag(activity.FlagLocal):
			return 1
		default:
			return 2
		}
	}
	return cmp.Or(cmp.Compare(getRank(&a), getRank(&b)), cmp.Compare(b.rows[0].End, a.rows[0].End),
		cmp.Compare(a.rows[0].Target, b.rows[0].Target))
}

// keyConflicts are the best conflicts of one key, the best first.
type keyConflicts struct {
	conflicts []conflict
	hasMore   bool
}

// findBestConflicts takes the rows of one key, sorted by End, latest first. It returns one conflict for each pair of
// starts.
func findBestConflicts(rows []*activity.Row) (found keyConflicts) {
	const maxComparisonCount = 256
	var interleaved, others []conflict
	isListed := map[[2]activity.StartID]bool{}
	for index := 0; index < len(rows) && len(interleaved) <= maxKeyConflictCount; index++ {
		row := rows[index]
		for distance, other := range rows[index+1:] {
			if other.End < row.Start {
				break
			} else if distance == maxComparisonCount {
				found.hasMore = true
				break
			}
			pair := [2]activity.StartID{min(row.ID, other.ID), max(row.ID, other.ID)}
			if other.ID == row.ID || row.Fields&other.WrittenFields|other.Fields&row.WrittenFields == 0 || isListed[pair] {
				continue
			}
			if causes.IsInterleaved(row, other) || causes.IsInterleaved(other, row) {
				interleaved, isListed[pair] = append(interleaved, conflict{[2]activity.Row{*row, *other}, true}), true
			} else if len(others) <= maxKeyConflictCount &&
				!slices.ContainsFunc(others, func(known conflict) bool { return known.getPair() == pair }) {
				others = append(others, conflict{rows: [2]activity.Row{*row, *other}})
			}
		}
	}
	others = slices.DeleteFunc(others, func(other conflict) bool { return isListed[other.getPair()] })
	all := slices.Concat(interleaved, others)
	return keyConflicts{all[:min(len(all), maxKeyConflictCount)], found.hasMore || len(all) > maxKeyConflictCount}
}

// listConflicts returns the conflicts of each key that has some, the key with the best first.
func listConflicts(rows []activity.Row) (keys []keyConflicts) {
	rowsByKey := map[[2]string][]*activity.Row{}
	for index := range rows {
		key := [2]string{rows[index].Peer, rows[index].Target}
		rowsByKey[key] = append(rowsByKey[key], &rows[index])
	}
	for _, rows := range rowsByKey {
		if found := findBestConflicts(rows); len(found.conflicts) > 0 {
			keys = append(keys, found)
		}
	}
	slices.SortFunc(keys, func(a, b keyConflicts) int { return compareConflicts(a.conflicts[0], b.conflicts[0]) })
	return keys
}

// selectConflictRows returns the rows of the best conflict of each of keys, then those of the second best, and so on.
func (f *Finder) selectConflictRows(keys []keyConflicts) (rows []activity.Row) {
	for rank := range maxKeyConflictCount {
		for _, key := range keys {
			if key.hasMore || rank < len(key.conflicts) && len(rows) >= maxFleetStartCount {
				f.addOmissions(omissionConflicts)
			}
			if rank < len(key.conflicts) && len(rows) < maxFleetStartCount {
				rows = append(rows, key.conflicts[rank].rows[:]...)
			}
		}
	}
	return rows
}

// OpenConflicts opens, for up to maxKeyCount keys, the starts whose uses of the key overlapped during interval. It
// returns nil if there are none, and the number of further keys with such a pair.
func (f *Finder) OpenConflicts(ctx context.Context, interval activity.Interval, maxKeyCount int) (_ *inspect.Analyzer,
	remainingCount int, _ error) {
	source, err := f.newSource(ctx, interval.Start.GetWallTime())
	if err != nil {
		return nil, 0, err
	}
	f.noteExpiry(ctx, interval.Start)
	f.noteUnknownActivity(ctx, source, interval)
	matchesAll := func(*activity.Use) bool { return true }
	rows, err := f.listExactRows(ctx, source, useFilter{Interval: interval, isNeeded: matchesAll},
		func() ([]activity.Row, error) {
			return f.scanRows(ctx, source, activity.Scan{Interval: interval}, matchesAll, maxScannedRowCount)
		})
	if err != nil {
		return nil, 0, err
	}
	conflicts := listConflicts(rows)
	keyCount := min(len(conflicts), cmp.Or(maxKeyCount, maxFleetStartCount), maxFleetStartCount/2)
	analyzer, err := f.openRows(ctx, source, f.selectConflictRows(conflicts[:keyCount]))
	return analyzer, len(conflicts) - keyCount, err
}
