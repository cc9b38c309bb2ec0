package retention

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/related"
)

const (
	// Listing all runs is as fast as a search below defaultMinIndexedCount runs, and if more than a share of them match.
	defaultMinIndexedCount = 2000
	maxMatchShare          = 4
	maxMatchCount          = 200_000
	// maxRankingDuration bounds the time for which a page waits for the neighbors of failures, in an index of
	// defaultMinIndexedCount runs or more. Each ranks all runs of two minutes, and is then cached.
	maxRankingDuration = 200 * time.Millisecond
)

var errIndexIncomplete = errors.New("the store's index of the runs is not complete yet")

// SearchRuns answers a recording.Search, with everything that was saved before the call. It is the store.Options.SearchRuns.
func (m *Maintainer) SearchRuns(ctx context.Context, query []byte) ([]byte, error) {
	var search recording.Search
	if err := json.Unmarshal(query, &search); err != nil {
		return nil, err
	}
	current := m.index.Load()
	state := current.getState()
	if state.NeedsScan || state.IsScanning {
		return nil, errIndexIncomplete
	} else if state.RunCount < m.minIndexedCount {
		return json.Marshal(recording.SearchResult{})
	}
	if err := current.readChanges(ctx, m.client, 0); err != nil {
		return nil, err
	}
	result, err := current.searchRuns(&search, max(min(state.RunCount/maxMatchShare, maxMatchCount), defaultMinIndexedCount))
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}

func (i *index) searchRuns(search *recording.Search, limit int) (result recording.SearchResult, err error) {
	i.mutex.Lock()
	snapshot, isScanning := i.tree.NewSnapshot(), i.state.NeedsScan || i.state.IsScanning
	i.mutex.Unlock()
	defer snapshot.Release()
	if isScanning {
		return result, errIndexIncomplete
	}
	matches, isSelective, matchErr := findMatches(snapshot, search, limit)
	page := search.Page
	if page.Size > 0 && (!isSelective || len(matches) > pageGrowthFactor*page.Size || page.FirstKey != nil) {
		if isSelective && matches == nil {
			matches = []string{}
		}
		var pageErr error
		matches, result.NextKey, pageErr = selectPage(snapshot, search, matches)
		result.Paged, result.IsPaged, isSelective, limit = matches, true, true, maxMatchCount
		matchErr = cmp.Or(matchErr, pageErr)
	}
	addName := func(names *[]string) func(string) {
		return func(name string) { *names = append(*names, strings.Clone(name)) }
	}
	queueErr := scanPrefix(snapshot, queuePrefix, func(name, mark string) bool {
		if mark != dueMark {
			addName(&result.Unindexed)(name)
		}
		return len(result.Unindexed) <= limit
	})
	var aliasErr error
	if search.Page.FirstKey == nil {
		aliasErr = scanTerms(snapshot, aliasPrefix, "", matchesAll, getInterval(&recording.Filter{}), addName(&result.Names))
	}
	if i.noteError(cmp.Or(matchErr, queueErr, aliasErr)); !isSelective || len(result.Unindexed) > limit {
		return recording.SearchResult{}, i.getError()
	}
	if search.NeedsRelations {
		deadline := time.Now().Add(maxRankingDuration)
		isBounded := page.Size > 0 && i.getState().RunCount >= defaultMinIndexedCount
		result.Relations = i.listRelations(matches, func() bool {
			result.LacksRelations = isBounded && time.Now().After(deadline)
			return result.LacksRelations
		})
		result.Names = append(result.Names, i.listFailuresNearChanges(result.Unindexed)...)
	}
	result.IsIndexed, result.Names = true, slices.Compact(slices.Sorted(slices.Values(slices.Concat(result.Names, result.Unindexed, matches))))
	return result, i.getError()
}

func matchesAll(string) bool { return true }

func getInterval(filter *recording.Filter) recording.Interval {
	return recording.Interval{Start: filter.Since, End: cmp.Or(filter.Until, time.Unix(related.MaxSeconds, 0))}
}

// findMatches returns a superset of the indexed runs that search selects. isSelective is false if no criterion has narrowed them to limit.
func findMatches(source related.Tree, search *recording.Search, limit int) (matches []string, isSelective bool, err error) {
	var selected, next map[string]bool // nil stands for all runs
	source = stoppableTree{source, func() bool { return len(next) > limit }}
	narrow := func(scan func(visit func(name string)) error) {
		next = map[string]bool{}
		err = cmp.Or(err, scan(func(name string) {
			if len(next) <= limit && (selected == nil || selected[name]) && search.Filter.MatchesName(name) {
				next[name] = true
			}
		}))
		if len(next) <= limit {
			selected = next
		}
	}
	filter, interval := &search.Filter, getInterval(&search.Filter)
	narrowByTerm := func(prefix, termPrefix string, matches func(string) bool) {
		narrow(func(visit func(string)) error { return scanTerms(source, prefix, termPrefix, matches, interval, visit) })
	}
	narrowByTime := func(prefix string) {
		narrow(func(visit func(string)) error {
			return related.TreeIndex{Tree: source, Prefix: prefix}.ScanInterval(interval, func(run related.Entry) {
				if related.HasOverlap(run.ListLifetimes(), []recording.Interval{interval}, time.Second) {
					visit(run.Name)
				}
			})
		})
	}
	isNarrow := func() bool { return selected != nil && len(selected) <= defaultMinIndexedCount }
	switch {
	case search.OnlyAliases:
		return nil, true, nil
	case search.IDPrefix == "" && filter.IsEmpty():
		return nil, false, nil
	case search.IDPrefix != "":
		narrowByTerm(idPrefix, search.IDPrefix[:min(len(search.IDPrefix), indexedIDLength)], matchesAll)
	case filter.OnlyFailed:
		narrowByTime(failurePrefix)
	case len(filter.RunPattern) > 0 && strings.IndexAny(filter.RunPattern, `*?[\`) != 0:
		literal := filter.RunPattern[:strings.IndexAny(filter.RunPattern+"*", `*?[\`)]
		narrow(func(visit func(string)) error {
			return scanPrefix(source, entryPrefix+literal, func(rest, _ string) bool {
				visit(literal + rest)
				return true
			})
		})
	}
	hasWindow := !filter.Since.IsZero() || !filter.Until.IsZero()
	if hasWindow && !isNarrow() { // the keys of a term are not ordered by time
		narrowByTime(timePrefix)
	}
	for _, label := range filter.Labels {
		if !isNarrow() {
			narrowByTerm(labelPrefix, label, func(term string) bool { return recording.MatchLabel(label, term) })
		}
	}
	if len(filter.Peers) > 0 && !isNarrow() {
		narrowByTerm(peerPrefix, "", func(term string) bool {
			return slices.ContainsFunc(filter.Peers, func(pattern string) bool { return recording.MatchPeer(pattern, term) })
		})
	}
	if filter.HostPattern != "" && !isNarrow() {
		narrowByTerm(hostPrefix, "", filter.MatchesHost)
	}
	if selected == nil && !hasWindow && search.Page.Size == 0 {
		narrowByTime(timePrefix)
	}
	return slices.Sorted(maps.Keys(selected)), selected != nil, err
}

// listRelations returns recording.SearchResult.Relations. It omits the remaining failures once isLate holds.
func (i *index) listRelations(names []string, isLate func() bool) map[string]recording.Relations {
	var runs []related.Entry
	var hull recording.Interval
	var subjectTime time.Time
	for _, name := range names {
		if known := i.findEntry(name); known != nil && known.HasSummary && known.Status.IsClean() {
			runs, subjectTime = append(runs, known.getSubject()), getLater(subjectTime, known.SubjectTime)
			for _, lifetime := range known.getSubject().ListLifetimes() {
				if hull.End = getLater(hull.End, lifetime.End); hull.Start.IsZero() || lifetime.Start.Before(hull.Start) {
					hull.Start = lifetime.Start
				}
			}
		}
	}
	if len(runs) == 0 {
		return nil
	}
	relations, matches := map[string]recording.Relations{}, related.NewMemoryIndex(runs)
	for _, name := range i.listOverlappingFailures(hull) {
		if isLate() {
			break
		}
		for _, f := range i.loadFailures(name, subjectTime) {
			f.addRelations(relations, matches)
		}
	}
	return relations
}

func getLater(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// listFailuresNearChanges returns the failed runs that may overlap what the named runs have done since
// they were indexed.
func (i *index) listFailuresNearChanges(names []string) []string {
	if len(names) == 0 {
		return nil
	}
	since := i.getCompleteTime()
	for _, name := range names {
		if known := i.findEntry(name); known != nil && known.HasStreams {
			if start := cmp.Or(known.Status.StartTime, known.SummaryTime); start.Before(since) {
				since = start
			}
		}
	}
	return i.listOverlappingFailures(getInterval(&recording.Filter{Since: since.Add(-related.MaxClockError)}))
}
