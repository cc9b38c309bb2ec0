package retention

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"reprise/internal/recording"
	"reprise/internal/storage/lsm"
)

// indexedRun is a run with its recording.GetSortTime.
type indexedRun struct {
	start uint64
	name  string
}

// termPage is all the selected runs that began at floor or later.
type termPage struct {
	runs  []indexedRun
	floor uint64
}

func (p termPage) listNames() (names []string) {
	for _, run := range p.runs {
		names = append(names, run.name)
	}
	return names
}

// truncate keeps the newest limit runs, and those that began together with the last. 0 is no limit.
func (p *termPage) truncate(limit int) {
	slices.SortFunc(p.runs, func(a, b indexedRun) int {
		return cmp.Or(cmp.Compare(b.start, a.start), strings.Compare(a.name, b.name))
	})
	p.runs = slices.Compact(p.runs)
	if limit > 0 && len(p.runs) > limit {
		p.floor = p.runs[limit-1].start
		p.runs = slices.DeleteFunc(p.runs, func(run indexedRun) bool { return run.start < p.floor })
	}
}

// termScanner collects a termPage from the keys of one kind.
type termScanner struct {
	termQuery
	termPage
	search        *recording.Search
	since, before uint64
	// truncatedCount is the length of runs after the last truncation.
	truncatedCount int
}

// scanTerms returns the newest search.Limit runs with a term of query that began before search.Before, and that match the
// filter's name and times.
func scanTerms(source sortedKeys, query termQuery, search *recording.Search) (termPage, error) {
	s := termScanner{termQuery: query, search: search, since: recording.GetSortTime(search.Filter.Since),
		before: cmp.Or(search.Before, math.MaxUint64)}
	if until := search.Filter.Until; !until.IsZero() {
		s.before = min(s.before, recording.GetSortTime(until)+1)
	}
	if query.starts == nil {
		query.starts = []string{""}
	}
	for _, start := range query.starts {
		for from := query.prefix + start; from != ""; {
			var err error
			if from, err = s.scanFrom(source, from, lsm.GetPrefixEnd(query.prefix+start)); err != nil {
				return termPage{}, err
			}
		}
	}
	s.truncate(search.Limit)
	return s.termPage, nil
}

// scanFrom reads keys in order until a seek is cheaper, and returns the key at which to go on, or "".
func (s *termScanner) scanFrom(source sortedKeys, from, end string) (next string, _ error) {
	const maxSkippedCount = 256
	lastTerm, isMatch, skippedCount, termFloor := "\x00", false, 0, uint64(0)
	err := source.Scan(from, end, func(key, value string) bool {
		nameOffset := len(key) - int(value[timeSize])
		term, start := key[len(s.prefix):nameOffset-timeSize-1], ^decodeNumber(key[nameOffset-timeSize:])
		if term != lastTerm {
			lastTerm, isMatch, skippedCount, termFloor = term, s.matches == nil || s.matches(term), 0, s.getTermFloor(term)
		}
		isPast := !isMatch || start < max(s.floor, termFloor)
		if !isPast && start < s.before {
			s.addRun(indexedRun{start, key[nameOffset:]}, decodeNumber(value))
			return true
		}
		switch skippedCount++; {
		case skippedCount <= maxSkippedCount || strings.Contains(term, "\x00"):
		case isPast:
			next = s.prefix + term + "\x01"
		default:
			next = s.prefix + term + "\x00" + encodeNumber(^(s.before - 1))
		}
		return next == ""
	})
	return next, err
}

// getTermFloor returns the start before which no run with term lasts until the filter's Since.
func (s *termScanner) getTermFloor(term string) uint64 {
	if s.prefix != durationPrefix {
		return 0
	}
	return s.since - min(s.since, getMaxDuration(term))
}

func (s *termScanner) addRun(run indexedRun, end uint64) {
	if end < s.since || !s.search.Filter.MatchesName(run.name) {
		return
	}
	run.name = strings.Clone(run.name)
	s.runs = append(s.runs, run)
	if limit := s.search.Limit; limit > 0 && len(s.runs) > max(limit, 2*s.truncatedCount) {
		s.truncate(limit)
		s.truncatedCount = len(s.runs)
	}
}
