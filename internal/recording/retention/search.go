package retention

import (
	"context"
	"encoding/json"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"time"

	"reprise/internal/recording"
)

const (
	// An index of fewer than defaultMinIndexedCount runs stays in memory, since it is built again within a pass.
	defaultMinIndexedCount = 2000
	// maxMatchCount keeps an answer within the size of a message.
	maxMatchCount = 50_000
	// maxSearchDuration is the time after which a search returns a page that is not full.
	maxSearchDuration = 300 * time.Millisecond
)

var errIndexIncomplete = errors.New("the store is still building its index of the runs")

// SearchRuns answers a recording.Search, with everything that was saved before the call. It is the store.Options.SearchRuns.
func (m *Maintainer) SearchRuns(ctx context.Context, query []byte) ([]byte, error) {
	var search recording.Search
	if err := json.Unmarshal(query, &search); err != nil {
		return nil, err
	}
	current := m.index.Load()
	// A client of release 0.2.0 sends no limit, and would take the runs of this group for all.
	if search.Limit <= 0 {
		return json.Marshal(recording.SearchResult{})
	} else if !current.getState().isComplete() {
		return nil, errIndexIncomplete
	}
	if err := current.readChanges(ctx, m.client, 0); err != nil {
		return nil, err
	}
	search.Limit = min(search.Limit, maxMatchCount)
	result, err := current.searchRuns(&search)
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}

func (s indexState) isComplete() bool { return !s.NeedsScan && !s.IsScanning }

func (i *index) searchRuns(search *recording.Search) (recording.SearchResult, error) {
	i.mutex.Lock()
	snapshot, isComplete := i.tree.NewSnapshot(), i.state.isComplete()
	i.mutex.Unlock()
	defer snapshot.Release()
	if !isComplete {
		return recording.SearchResult{}, errIndexIncomplete
	}
	result := recording.SearchResult{IsIndexed: true}
	if search.Before == 0 {
		i.noteError(scanPrefix(snapshot, queuePrefix, func(name, _ string) bool {
			if search.Filter.MatchesName(name) {
				result.Unindexed = append(result.Unindexed, name)
			}
			return true
		}))
		aliases, err := scanTerms(snapshot, termQuery{prefix: aliasPrefix}, &recording.Search{})
		i.noteError(err)
		result.Names = append(aliases.listNames(), result.Unindexed...)
	}
	for matchCount, deadline := 0, time.Now().Add(maxSearchDuration); !search.OnlyAliases; search.Before = result.Next {
		page := i.findPage(snapshot, search)
		result.Names, result.Next, matchCount = append(result.Names, page.listNames()...), page.floor, matchCount+len(page.runs)
		if page.floor == 0 || 2*matchCount >= search.Limit || time.Now().After(deadline) {
			break
		}
	}
	slices.Sort(result.Names)
	result.Names = slices.Compact(result.Names)
	return result, i.getError()
}

// findPage returns the next runs that match. It reads a page for each criterion, and takes the one that reaches back
// furthest, which is the most selective. A pattern may cover many terms, so those are read only if the others match little.
func (i *index) findPage(source sortedKeys, search *recording.Search) termPage {
	const minMatchShare = 8
	var best termPage
	for index, query := range listTermQueries(search) {
		if index > 0 && (best.floor == 0 || minMatchShare*len(best.runs) >= search.Limit) {
			break
		}
		page, err := scanTerms(source, query, search)
		i.noteError(err)
		if index == 0 || page.floor < best.floor {
			best = i.filterPage(page, &search.Filter)
		}
	}
	return best
}

// filterPage applies the criteria that scanTerms does not. It keeps a run that has changed since the snapshot.
func (i *index) filterPage(page termPage, filter *recording.Filter) termPage {
	if filter.OnlyFailed || filter.HostPattern != "" || len(filter.Labels)+len(filter.Peers) > 0 {
		page.runs = slices.DeleteFunc(page.runs, func(run indexedRun) bool {
			known := i.findEntry(run.name)
			return known != nil && !filter.MatchesRun(&known.Status)
		})
	}
	return page
}

// termQuery selects the terms of one kind that start with one of starts, or with anything, and that match, unless that is nil.
type termQuery struct {
	prefix  string
	starts  []string
	matches func(term string) bool
}

func getLiteralPrefix(pattern string) string { return pattern[:strings.IndexAny(pattern+"*", `*?[\`)] }

// getPeerPrefix returns what each peer starts with that matches an element of Filter.Peers.
func getPeerPrefix(pattern string) string {
	_, prefixErr := netip.ParsePrefix(pattern)
	if address, err := netip.ParseAddr(pattern); err == nil {
		return strings.TrimSuffix(netip.AddrPortFrom(address, 0).String(), "0")
	} else if prefixErr == nil || strings.HasPrefix(pattern, ":") {
		return ""
	}
	return pattern
}

// listTermQueries returns queries of which each selects every match of search, the cheapest first.
func listTermQueries(search *recording.Search) (queries []termQuery) {
	filter := &search.Filter
	if search.IDPrefix != "" {
		return []termQuery{{prefix: idPrefix, starts: []string{search.IDPrefix[:min(len(search.IDPrefix), indexedIDLength)]}}}
	}
	if filter.OnlyFailed {
		queries = append(queries, termQuery{prefix: failurePrefix})
	}
	if len(filter.Peers) > 0 {
		query := termQuery{prefix: peerPrefix, matches: filter.MatchesPeer}
		for _, pattern := range filter.Peers {
			query.starts = append(query.starts, getPeerPrefix(pattern))
		}
		queries = append(queries, query)
	}
	for _, label := range filter.Labels {
		queries = append(queries, termQuery{labelPrefix, []string{label}, func(term string) bool {
			return recording.MatchLabel(label, term)
		}})
	}
	if filter.HostPattern != "" {
		queries = append(queries, termQuery{hostPrefix,
			[]string{getLiteralPrefix(strings.ToLower(filter.HostPattern))}, filter.MatchesHost})
	}
	if literal := getLiteralPrefix(filter.RunPattern); literal != "" {
		queries = append(queries, termQuery{prefix: namePrefix, starts: []string{literal}})
	}
	var narrow, wide []termQuery
	for _, query := range queries {
		if slices.Contains(query.starts, "") {
			wide = append(wide, query)
		} else {
			narrow = append(narrow, query)
		}
	}
	return slices.Concat(narrow, []termQuery{{prefix: durationPrefix}}, wide)
}

func getLater(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

func getEarlier(a, b time.Time) time.Time {
	return slices.MinFunc([]time.Time{a, b}, time.Time.Compare)
}
