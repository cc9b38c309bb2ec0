package crossrun

// This file answers the questions that name a period and no run.

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"reprise/internal/debug/inspect"
	"reprise/internal/recording/activity"
)

const (
	// maxFleetStartCount and maxFleetEventCount bound what one question opens.
	maxFleetStartCount, maxFleetEventCount = 4096, 12_000_000
	// maxTermCount bounds the keys that are looked up for a glob. More are found by a scan of the period.
	maxTermCount = 512
	// A scan reads at most maxPageCount pages of each group, and keeps about maxScannedRowCount rows.
	maxPageCount, maxScannedRowCount = 20, 500_000
)

// HistoryQuery selects requests by a glob of keys, by patterns of peers, or by both.
type HistoryQuery struct {
	Key   string
	Peers []string
	activity.Interval
	// Limit is the number of requests that are needed, or 0 for all. They are the last.
	Limit int
}

func (q *HistoryQuery) matchesPeer(peer string) bool {
	return len(q.Peers) == 0 || slices.ContainsFunc(q.Peers, func(pattern string) bool {
		return inspect.MatchPeer(pattern, peer)
	})
}

// getKeyPattern returns Key without a field, which no target has.
func (q *HistoryQuery) getKeyPattern() string {
	if index := strings.LastIndexByte(q.Key, '['); index > 0 && strings.HasSuffix(q.Key, "]") {
		return q.Key[:index]
	}
	return q.Key
}

func (q *HistoryQuery) matchesUse(use *activity.Use) bool {
	switch pattern := q.getKeyPattern(); {
	case use.HasFlag(activity.FlagCoarse):
		return true
	case !q.matchesPeer(use.Peer) || use.HasFlag(activity.FlagImplied|activity.FlagSession):
		return false
	default:
		return q.Key == "" || inspect.MatchKey(pattern, use.Target) || inspect.MatchKey(q.Key, use.Target) ||
			use.Target == activity.ShortenTarget(pattern)
	}
}

// listLookups returns last that of all coarse uses, which is the only one if the key has no literal prefix.
func (q *HistoryQuery) listLookups() (lookups []activity.Lookup) {
	terms := []activity.Term{activity.NewPeerTerm("")}
	pattern := q.getKeyPattern()
	switch wildcard := strings.IndexAny(pattern, `*?\`); {
	case wildcard == 0:
		terms = nil
	case wildcard > 0:
		terms = activity.ListKeyPrefixTerms(pattern[:wildcard])
	case pattern != "":
		terms = nil
		for _, target := range slices.Compact([]string{activity.ShortenTarget(pattern), activity.ShortenTarget(q.Key)}) {
			terms = append(terms, activity.NewWriteTerm(target, ""), activity.NewReadTerm(target, ""))
		}
	}
	for _, term := range append(terms, activity.CoarseStartsTerm) {
		lookup := activity.Lookup{Term: term, MaxTermCount: maxTermCount, Interval: q.Interval,
			Limit: cmp.Or(q.Limit, maxFleetStartCount)}
		lookups = append(lookups, lookup)
	}
	lookups[len(lookups)-1].MaxTermCount, lookups[len(lookups)-1].Limit = 0, maxFleetStartCount
	return lookups
}

// lookUpPeers replaces the lookup of all peers by one for each that matches.
func (q *HistoryQuery) lookUpPeers(
	ctx context.Context, source activity.Source, all activity.Lookup,
) (lookups []activity.Lookup, _ error) {
	const maxPeerCount = 30_000
	latest := all
	latest.MaxTermCount, latest.Limit = maxPeerCount, 1
	result, err := source.RunQuery(ctx, &activity.Query{Lookups: []activity.Lookup{latest}})
	if err != nil {
		return nil, err
	}
	isMatch := map[string]bool{}
	for _, row := range result.Matches[0].Rows {
		if q.matchesPeer(row.Peer) && !isMatch[row.Peer] {
			all.Term, all.MaxTermCount, isMatch[row.Peer] = activity.NewPeerTerm(row.Peer), 0, true
			lookups = append(lookups, all)
		}
	}
	return lookups, nil
}

// listHistoryRows returns a superset of the rows that the query needs.
func (f *Finder) listHistoryRows(
	ctx context.Context, source activity.Source, q *HistoryQuery,
) (rows []activity.Row, err error) {
	lookups := q.listLookups()
	if q.Key == "" {
		ofPeers, err := q.lookUpPeers(ctx, source, lookups[0])
		if err != nil {
			return nil, err
		}
		lookups = append(ofPeers, lookups[1:]...)
	}
	result, err := source.RunQuery(ctx, &activity.Query{Lookups: lookups, Until: q.End})
	if err != nil {
		return nil, err
	}
	needsScan := false
	for index, matches := range result.Matches {
		rows = append(rows, matches.Rows...)
		needsScan = needsScan || q.Key != "" && index+1 < len(lookups) && matches.HasMoreTerms
	}
	// A key that no start has used may be the end of one, such as a path without its host.
	isAbsent := !slices.ContainsFunc(rows, func(row activity.Row) bool { return !row.HasFlag(activity.FlagCoarse) })
	if !needsScan && (q.Key == "" || !isAbsent && !slices.Contains(result.Omissions, activity.OmissionLimit)) {
		f.addOmissions(result.Omissions...)
		return rows, nil
	}
	f.addOmissions(result.Omissions.Without(activity.OmissionLimit)...)
	substrings := strings.FieldsFunc(q.getKeyPattern(), func(character rune) bool {
		return strings.ContainsRune(`*?\`, character)
	})
	for index, substring := range substrings { // the end of a long target is a hash
		substrings[index] = activity.ShortenPrefix(substring)
	}
	isMatch := func(use *activity.Use) bool { return !use.HasFlag(activity.FlagCoarse) && q.matchesUse(use) }
	rows, err = f.scanRows(ctx, source, activity.Scan{Interval: q.Interval, Substrings: substrings}, isMatch,
		cmp.Or(q.Limit, maxScannedRowCount))
	return append(rows, result.Matches[len(lookups)-1].Rows...), err
}

// scanRows reads the period backward, until isMatch has accepted neededCount rows.
func (f *Finder) scanRows(
	ctx context.Context, source activity.Source, scan activity.Scan, isMatch func(*activity.Use) bool, neededCount int,
) (rows []activity.Row, _ error) {
	for range maxPageCount {
		result, err := source.RunQuery(ctx, &activity.Query{Scan: &scan, Until: scan.End})
		if err != nil {
			return nil, err
		}
		rows = append(rows, slices.DeleteFunc(result.ScannedRows,
			func(row activity.Row) bool { return !isMatch(&row.Use) })...)
		if scan.Before = result.ScanEnd; scan.Before == "" || len(rows) >= neededCount && neededCount < maxScannedRowCount {
			return rows, nil
		} else if len(rows) >= maxScannedRowCount {
			break
		}
	}
	endTime := scan.Before.GetStartTime().GetWallTime().Format(time.RFC3339)
	f.addOmissions(activity.Omission("the starts before " + endTime + " were too many to read"))
	return rows, nil
}

// decodeCoarseRows adds the runs of the coarse rows to the local index, and reports whether there are any.
func (f *Finder) decodeCoarseRows(
	ctx context.Context, source activity.Source, rows []activity.Row, filter useFilter,
) (bool, error) {
	idsByRun := map[string]activity.StartID{}
	for _, row := range rows {
		if row.HasFlag(activity.FlagCoarse) {
			idsByRun[row.Target] = max(idsByRun[row.Target], row.ID)
		}
	}
	ids := slices.Sorted(maps.Values(idsByRun))
	if len(ids) == 0 {
		return false, nil
	} else if len(ids) > maxDecodedRunCount {
		f.addOmissions(activity.OmissionLimit)
	}
	starts, err := f.fetchStarts(ctx, source, ids[max(len(ids)-maxDecodedRunCount, 0):])
	for index := 0; index < len(starts) && err == nil; index++ {
		f.addSummaries(f.summarizeLargeRun(ctx, &starts[index], filter))
		err = ctx.Err()
	}
	return true, err
}

// listExactRows calls listRows, and again if that finds large runs, after decoding those. The rows are sorted by End,
// latest first.
func (f *Finder) listExactRows(
	ctx context.Context, source activity.Source, filter useFilter, listRows func() ([]activity.Row, error),
) ([]activity.Row, error) {
	isOmitted := func(row activity.Row) bool { return !filter.isNeeded(&row.Use) }
	rows, err := listRows()
	hasCoarseRows := false
	if err == nil {
		rows = slices.DeleteFunc(rows, isOmitted)
		hasCoarseRows, err = f.decodeCoarseRows(ctx, source, rows, filter)
	}
	if err == nil && hasCoarseRows {
		rows, err = listRows()
		rows = slices.DeleteFunc(rows, func(row activity.Row) bool {
			return row.HasFlag(activity.FlagCoarse) || isOmitted(row)
		})
	}
	slices.SortStableFunc(rows, func(a, b activity.Row) int { return cmp.Compare(b.End, a.End) })
	return rows, err
}

// OpenHistory opens the starts with the last requests that query selects, each as NAME@RUN. It returns nil if there are
// none. Requests before completeTime may be missing.
func (f *Finder) OpenHistory(
	ctx context.Context, query HistoryQuery,
) (_ *inspect.Analyzer, completeTime activity.Time, _ error) {
	source, err := f.newSource(ctx, query.Start.GetWallTime())
	if err != nil {
		return nil, 0, err
	}
	rows, err := f.listExactRows(ctx, source, useFilter{Interval: query.Interval, isNeeded: query.matchesUse},
		func() ([]activity.Row, error) {
			return f.listHistoryRows(ctx, source, &query)
		})
	if err != nil {
		return nil, 0, err
	}
	if limit := min(cmp.Or(query.Limit, maxFleetStartCount), maxFleetStartCount); len(rows) >= limit {
		rows, completeTime = rows[:limit], rows[limit-1].Start
		if limit != query.Limit {
			f.addOmissions(activity.OmissionLimit)
		}
	}
	f.noteExpiry(ctx, max(query.Start, completeTime))
	f.noteUnknownActivity(ctx, source, activity.Interval{Start: max(query.Start, completeTime), End: query.End})
	rangeRows, err := f.listIndirectWrites(ctx, source, rows,
		activity.Interval{Start: max(query.Start, completeTime), End: query.End})
	if err != nil {
		return nil, 0, err
	}
	analyzer, err := f.openRows(ctx, source, append(rows, rangeRows...))
	return analyzer, max(query.Start, completeTime), err
}

// listIndirectLookups returns those of the writes that may change the key of row without naming it.
func listIndirectLookups(row *activity.Row) (lookups []activity.Lookup) {
	if row.HasFlag(activity.FlagLocal) { // the renaming or the removal of a directory
		for directory := path.Dir(row.Target); len(directory) > 1; directory = path.Dir(directory) {
			lookups = append(lookups, activity.Lookup{Term: activity.NewWriteTerm(directory, row.Peer)})
		}
		return lookups
	}
	const maxClassCount = 16
	return []activity.Lookup{
		{Term: activity.NewClassTerm(row.Namespace, activity.RangeClass), Target: row.Target},
		{Term: activity.NewOpaqueTerm(row.Peer)},
		{ // a row of SQL has a name for each unique column
			Term: activity.NewNamespacePrefix(row.Namespace), MaxTermCount: maxClassCount, Target: row.Target,
			ExcludedTerm: activity.NewClassTerm(row.Namespace, row.Class),
		},
	}
}

// listIndirectWrites returns the last writes during interval that may have changed the key of one of rows under
// another name.
func (f *Finder) listIndirectWrites(
	ctx context.Context, source activity.Source, rows []activity.Row, interval activity.Interval,
) ([]activity.Row, error) {
	const maxLookupCount, maxWriteCount = 1024, 128
	query, isListed := activity.Query{Until: interval.End}, map[[3]string]bool{}
	for index := range rows {
		if rows[index].Kind != activity.KindKey {
			continue
		}
		for _, lookup := range listIndirectLookups(&rows[index]) {
			key := [3]string{string(lookup.Term), string(lookup.ExcludedTerm), lookup.Target}
			if lookup.Interval, lookup.Limit = interval, maxWriteCount; !isListed[key] {
				query.Lookups, isListed[key] = append(query.Lookups, lookup), true
			}
		}
	}
	isIncomplete := len(query.Lookups) > maxLookupCount
	query.Lookups = query.Lookups[:min(len(query.Lookups), maxLookupCount)]
	result, err := source.RunQuery(ctx, &query)
	if err != nil {
		return nil, err
	}
	var writes []activity.Row
	for _, matches := range result.Matches {
		writes, isIncomplete = append(writes, matches.Rows...), isIncomplete || matches.HasMoreRows || matches.HasMoreTerms
	}
	if isIncomplete {
		f.addOmissions("the writes that may have changed a key under another name were too many to read")
	}
	return slices.DeleteFunc(writes, func(row activity.Row) bool { return row.HasFlag(activity.FlagCoarse) }), nil
}

func (f *Finder) openRows(ctx context.Context, source activity.Source, rows []activity.Row) (*inspect.Analyzer, error) {
	var ids []activity.StartID
	isListed := map[activity.StartID]bool{}
	for _, row := range rows {
		if !isListed[row.ID] {
			ids, isListed[row.ID] = append(ids, row.ID), true
		}
	}
	starts, err := f.fetchStarts(ctx, source, ids)
	if err != nil {
		return nil, err
	}
	parts, err := f.openParts(ctx, starts)
	parts, skippedRuns := f.limitParts(parts, maxFleetEventCount)
	for _, run := range skippedRuns[:min(len(skippedRuns), maxDecodedRunCount)] {
		f.omitLargeRun(run)
	}
	if err != nil || len(parts) == 0 {
		return nil, err
	}
	sortByStartTime(parts)
	return f.analyzeParts(ctx, parts, 0)
}
