package pieces

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/replay"
)

// rankedNotice is a write that follows entries, which is only its own Entry unless it completes a line.
type rankedNotice struct {
	replay.WriteNotice
	entries []causal.AccessID
	// rank has the period in its upper half, and the level in its lower.
	rank uint64
}

// sortByLevel puts notices in an order that honors every edge. A path leads to a later period or to a higher level.
func sortByLevel(index *causal.Index, notices []rankedNotice) error {
	isOfOtherScript := func(other rankedNotice) bool { return other.Script != notices[0].Script }
	if !slices.ContainsFunc(notices, isOfOtherScript) {
		return nil
	}
	type locatedEntry struct {
		notice *rankedNotice
		row    causal.PeriodProcess
		access uint64
	}
	byPeriod, rows, period := map[int][]locatedEntry{}, map[int]causal.PeriodProcess{}, -1
	for position := range notices {
		notice := &notices[position]
		if len(notice.entries) == 0 {
			notice.rank = math.MaxUint64
		}
		for _, entry := range notice.entries {
			if row := rows[entry.Process]; entry.Number <= uint64(row.StartCount) || entry.Number > uint64(row.EndCount) {
				clear(rows) // most are of one period
				if period, _ = index.LocateEntry(entry); period < 0 {
					notice.rank = math.MaxUint64
					continue
				}
				for _, row := range index.ListPeriods()[period].ListProcesses() {
					rows[row.Index] = row
				}
			}
			byPeriod[period] = append(byPeriod[period], locatedEntry{notice, rows[entry.Process], entry.Number})
		}
	}
	for period, entries := range byPeriod {
		var writers []causal.PeriodProcess
		for _, entry := range entries {
			writers = append(writers, entry.row)
		}
		slices.SortFunc(writers, func(first, second causal.PeriodProcess) int { return first.Position - second.Position })
		steps, err := index.ListPeriods()[period].ReadLevels(slices.Compact(writers))
		if err != nil {
			return err
		}
		for _, entry := range entries {
			level := findLevel(steps[entry.row.Position], int64(entry.access)-int64(entry.row.StartCount))
			entry.notice.rank = max(entry.notice.rank, uint64(period)<<32|uint64(level))
		}
	}
	slices.SortStableFunc(notices, func(first, second rankedNotice) int { return cmp.Compare(first.rank, second.rank) })
	return nil
}

// findLevel returns the level of the Entry of an access, which is counted from the start of the period.
func findLevel(steps []indexfile.LevelStep, access int64) uint32 {
	count := sort.Search(len(steps), func(position int) bool {
		step := &steps[position]
		if step.Phase == causal.PhaseEntry {
			return int64(int32(step.Access)) > access
		}
		// an access of an earlier period is negative
		return int64(max(int32(step.Access), int32(step.EnteredCount))) >= access
	})
	if count == 0 {
		return 0
	}
	return steps[count-1].Level
}
