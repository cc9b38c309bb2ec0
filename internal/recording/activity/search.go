package activity

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"reprise/internal/storage/lsm"
)

// The limits of one query. They keep its answer below the size of a message, and its time near a second.
const (
	maxResultRowCount = 40_000
	// maxReadRowCount bounds the rows of one list that are searched for tokens, and maxTotalReadRowCount those of all
	// lists.
	maxReadRowCount, maxTotalReadRowCount = 200_000, 1_000_000
	// maxMismatchCount bounds the rows of one list that are decoded and do not match.
	maxMismatchCount     = 4000
	maxScannedStartCount = 200_000
)

// search is the state of one query.
type search struct {
	source                       reader
	resultRowCount, readRowCount int
	err                          error
}

// RunQuery implements Source.
func (i Index) RunQuery(ctx context.Context, query *Query) (*Result, error) {
	snapshot := i.Tree.NewSnapshot()
	defer snapshot.Release()
	s := &search{source: snapshot}
	result := &Result{Summaries: map[StartID]*Summary{}}
	if query.filter != nil {
		s.source = &filteredReader{ctx, snapshot, query.filter, map[StartID]bool{}}
		result.Omissions.Add(OmissionHidden)
	}
	for index := 0; index < len(query.Lookups) && ctx.Err() == nil; index++ {
		result.Matches = append(result.Matches, s.runLookup(&query.Lookups[index]))
	}
	for index := 0; index < len(query.Fetches) && ctx.Err() == nil; index++ {
		if summary := s.fetchSummary(&query.Fetches[index]); summary != nil {
			result.Summaries[summary.ID] = summary
		}
	}
	if s.resultRowCount >= maxResultRowCount {
		result.Omissions.Add(OmissionLimit)
	}
	if query.Scan != nil {
		result.ScannedRows, result.ScanEnd = s.runScan(query.Scan)
	}
	return result, cmp.Or(s.err, ctx.Err())
}

func (s *search) noteError(err error) { s.err = cmp.Or(s.err, err) }

func (s *search) fetchSummary(fetch *Fetch) *Summary {
	summary, err := readSummary(s.source, fetch.ID)
	s.noteError(err)
	if summary == nil || err != nil {
		return nil
	}
	uses := slices.DeleteFunc(summary.Uses, func(use Use) bool { return use.Start > fetch.Until })
	slices.SortStableFunc(uses, func(a, b Use) int { return cmp.Compare(a.End, b.End) })
	keptCount := max(min(len(uses), fetch.MaxUseCount, maxResultRowCount-s.resultRowCount), 0)
	summary.Uses = slices.Clone(uses[len(uses)-keptCount:])
	s.resultRowCount += keptCount
	return summary
}

// findNextList returns the term and the length class of the first row from the key start on.
func (s *search) findNextList(start, end string) (term Term, class byte, isFound bool) {
	s.noteError(s.source.Scan(start, end, func(key, _ string) bool {
		termEnd := len(key) - rowSuffixSize
		term, class, isFound = Term(strings.Clone(key[len(rowPrefix):termEnd])), key[termEnd+1], true
		return false
	}))
	return term, class, isFound
}

func (s *search) runLookup(lookup *Lookup) (matches Matches) {
	start := rowPrefix + string(lookup.Term)
	if lookup.MaxTermCount == 0 {
		start += "\x00"
	}
	end, termCount, lastTerm := lsm.GetPrefixEnd(start), 0, Term("")
	for s.err == nil {
		term, class, isFound := s.findNextList(start, end)
		if !isFound {
			break
		}
		start = getListPrefix(term, class+1)
		if term == lookup.ExcludedTerm {
			continue
		}
		if term != lastTerm {
			termCount, lastTerm = termCount+1, term
		}
		if termCount > max(lookup.MaxTermCount, 1) {
			matches.HasMoreTerms = true
			break
		}
		s.readList(lookup, term, class, &matches)
	}
	matches.Rows = sortRows(matches.Rows)
	return matches
}

func (l *Lookup) matchesUse(use *Use) bool {
	switch {
	case use.End < l.Start, l.Fields != 0 && l.Fields&use.WrittenFields == 0:
		return false
	case l.Target == "" || use.HasFlag(FlagCoarse):
		return true
	case use.Kind == KindRange:
		return strings.HasPrefix(l.Target, use.Target) || l.IsRange && strings.HasPrefix(use.Target, l.Target)
	default:
		return !l.IsRange || strings.HasPrefix(use.Target, l.Target)
	}
}

// listReader selects rows from one length class of one term.
type listReader struct {
	*Lookup
	limit            int
	rows, laterRows  []Row
	matchCount       int
	duplicateCount   int
	tokenRowCounts   map[uint32]int
	hasUnmatchedRows bool
}

// hasSearchedToken takes an encoded use.
func (r *listReader) hasSearchedToken(value string) (isFound bool) {
	visitEncodedTokens(value, func(token uint32) {
		count, isSearched := r.tokenRowCounts[token]
		isFound = isFound || isSearched && count < MaxTokenRowCount
	})
	return isFound
}

// countsAllRows reports whether a row beyond the limit that starts during the interval can be counted without decoding
// it.
func (l *Lookup) countsAllRows() bool {
	return l.NeedsCount && l.Fields == 0 && l.Target == "" && len(l.Tokens) == 0
}

func (r *listReader) countRow(flags Flags) {
	r.matchCount++
	if flags&FlagDuplicate != 0 {
		r.duplicateCount++
	}
}

// addRow takes the next row that the lookup matches, and reports whether an earlier one can still be needed.
func (r *listReader) addRow(row *Row) bool {
	if row.Start > r.End {
		r.laterRows = append(r.laterRows, *row)
		r.laterRows = r.laterRows[max(len(r.laterRows)-r.LaterLimit, 0):]
		return true
	}
	r.countRow(row.Flags)
	isSelected := r.matchCount <= r.limit
	for _, token := range row.Tokens {
		if count, isSearched := r.tokenRowCounts[token]; isSearched && count < MaxTokenRowCount {
			r.tokenRowCounts[token], isSelected = count+1, true
		}
	}
	if isSelected {
		r.rows = append(r.rows, *row)
	}
	return r.matchCount <= r.limit || r.NeedsCount || len(r.Tokens) > 0
}

func (s *search) readList(lookup *Lookup, term Term, class byte, matches *Matches) {
	prefix, earliestStart := getListPrefix(term, class), getEarliestStart(class, lookup.Start)
	peer, target := term.splitKey()
	list := listReader{Lookup: lookup, limit: min(lookup.Limit, maxResultRowCount-s.resultRowCount),
		tokenRowCounts: map[uint32]int{}}
	for _, token := range lookup.Tokens {
		list.tokenRowCounts[token] = 0
	}
	latestStart := lookup.End
	if lookup.LaterLimit > 0 {
		latestStart = latestStart.Add(LaterMargin)
	}
	remainingCount, mismatchCount := min(maxReadRowCount, maxTotalReadRowCount-s.readRowCount), 0
	isOnlyCounted := lookup.countsAllRows()
	end := lsm.GetPrefixEnd(prefix + encodeTime(MaxTime-earliestStart))
	s.noteError(s.source.Scan(prefix+encodeTime(MaxTime-latestStart), end, func(key, value string) bool {
		if list.matchCount > list.limit && !lookup.NeedsCount && !list.hasSearchedToken(value) {
			s.readRowCount, remainingCount = s.readRowCount+1, remainingCount-1
			return remainingCount > 0
		}
		if isOnlyCounted && list.matchCount > list.limit && MaxTime-decodeTime(key[len(prefix):]) >= lookup.Start {
			list.countRow(getEncodedFlags(value))
			return true
		}
		row, decoding := Row{ID: StartID(strings.Clone(key[len(prefix)+timeSize:][:startIDSize]))}, newDecodingCodec(value)
		decoding.codeUse(&row.Use, row.ID.GetStartTime(), peer, target)
		s.noteError(decoding.getError())
		if lookup.matchesUse(&row.Use) {
			return list.addRow(&row) && s.err == nil
		}
		mismatchCount++
		list.hasUnmatchedRows = mismatchCount >= maxMismatchCount && !lookup.NeedsCount
		return !list.hasUnmatchedRows && s.err == nil
	}))
	s.resultRowCount += len(list.rows) + len(list.laterRows)
	matches.Rows = slices.Concat(matches.Rows, list.laterRows, list.rows)
	matches.Count += list.matchCount - list.duplicateCount
	matches.HasMoreRows = matches.HasMoreRows || list.hasUnmatchedRows || list.matchCount > len(list.rows)
}

func (c *Scan) matchesUse(use *Use) bool {
	lacksSubstring := func(substring string) bool { return !strings.Contains(use.Target, substring) }
	switch {
	case !use.Overlaps(c.Interval) || use.HasFlag(FlagImplied|FlagSession):
		return false
	case use.HasFlag(FlagCoarse):
		return true
	default:
		return use.Kind == KindKey && !slices.ContainsFunc(c.Substrings, lacksSubstring)
	}
}

// runScan returns one page, which has the latest starts. A tree is read only forward, so it reads windows of time from
// the last to the first.
func (s *search) runScan(scan *Scan) (rows []Row, end StartID) {
	firstTime, startCount := s.findFirstStartTime(scan.Start.Add(-shortLength)), 0
	addRows := func(id StartID, value string) {
		startCount++
		if slices.ContainsFunc(scan.Substrings, func(substring string) bool { return !strings.Contains(value, substring) }) {
			return
		}
		if summary, err := DecodeSummary(id, value); err != nil {
			s.noteError(err)
		} else {
			for _, use := range slices.DeleteFunc(summary.Uses, func(use Use) bool { return !scan.matchesUse(&use) }) {
				rows = append(rows, Row{id, use})
			}
		}
	}
	end = cmp.Or(scan.Before, StartID(encodeTime(s.findLastStartTime(firstTime, scan.End)+1)))
	for windowLength := Time(1); end.GetStartTime() > firstTime && s.err == nil; {
		if len(rows) > maxResultRowCount || startCount > maxScannedStartCount {
			return rows, end
		}
		first := StartID(encodeTime(max(end.GetStartTime()-windowLength, firstTime)))
		window, isComplete := s.readWindow(first, end, windowLength > 1)
		if !isComplete {
			windowLength = max(windowLength/8, 1)
			continue
		}
		for _, entry := range slices.Backward(window) {
			if len(rows) > maxResultRowCount {
				return rows, end
			}
			end = StartID(strings.Clone(entry[0]))
			addRows(end, entry[1])
		}
		if end = first; len(window) < maxWindowStartCount/4 {
			windowLength *= 2
		}
	}
	for _, row := range s.runLookup(&Lookup{Term: longStartsTerm, Interval: scan.Interval,
		Limit: maxResultRowCount}).Rows {
		if row.ID < end {
			if len(rows) > maxResultRowCount {
				return rows, end
			}
			value, err := s.source.Get(summaryPrefix + string(row.ID))
			if s.noteError(err); value != "" {
				end = row.ID
				addRows(row.ID, value)
			}
		}
	}
	return rows, ""
}

const maxWindowStartCount = 4096

// readWindow returns the ID and the encoded summary of each start in [first, end). If isLimited, it gives up beyond
// maxWindowStartCount.
func (s *search) readWindow(first, end StartID, isLimited bool) (entries [][2]string, isComplete bool) {
	isComplete = true
	s.noteError(s.source.Scan(summaryPrefix+string(first), summaryPrefix+string(end), func(key, value string) bool {
		entries = append(entries, [2]string{key[len(summaryPrefix):], value})
		isComplete = !isLimited || len(entries) <= maxWindowStartCount
		return isComplete
	}))
	return entries, isComplete
}

// findFirstStartTime returns the earliest start time from since on, or MaxTime.
func (s *search) findFirstStartTime(since Time) Time {
	firstTime := MaxTime
	s.noteError(s.source.Scan(summaryPrefix+encodeTime(since), lsm.GetPrefixEnd(summaryPrefix), func(key, _ string) bool {
		firstTime = decodeTime(key[len(summaryPrefix):])
		return false
	}))
	return firstTime
}

// findLastStartTime returns the latest start time in [since, until], or less than since.
func (s *search) findLastStartTime(since, until Time) Time {
	for until = min(until, MaxTime-1); since <= until; {
		middle := since + (until-since)/2
		if next := s.findFirstStartTime(middle); next <= until {
			since = next + 1
		} else {
			until = middle - 1
		}
	}
	return until
}
