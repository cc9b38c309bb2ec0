package recording

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// Search asks the index that each store keeps of the runs in its group. The answer only selects the runs to list, so what a
// reader shows comes from a quorum.
type Search struct {
	Filter Filter
	// IDPrefix, unless it is empty, selects the runs that have a recording with that prefix instead.
	IDPrefix string
	// OnlyAliases selects the names of combinations instead.
	OnlyAliases bool
	// Limit is about the number of matches in one answer. Before is 0, or the Next of the previous answer.
	Limit  int
	Before uint64
}

// SearchResult is the answer to a Search.
type SearchResult struct {
	// IsIndexed is false if all runs are to be listed. The other fields are then empty.
	IsIndexed bool
	// Names are sorted. They include every run that matches and whose GetSortTime is from Next up to Before.
	// Those of the first answer also include all combinations and all of Unindexed.
	Names runNames
	Next  uint64
	// Unindexed are the runs that have changed since they were indexed, sorted.
	Unindexed runNames
}

// runNames is a list of names in JSON. One that is not UTF-8, which JSON would alter, is an object with its bytes.
type runNames []string

type rawName struct{ Bytes []byte }

// MarshalJSON implements json.Marshaler.
func (n runNames) MarshalJSON() ([]byte, error) {
	values := make([]any, len(n))
	for index, name := range n {
		values[index] = name
		if !utf8.ValidString(name) {
			values[index] = rawName{[]byte(name)}
		}
	}
	return json.Marshal(values)
}

// UnmarshalJSON implements json.Unmarshaler.
func (n *runNames) UnmarshalJSON(encoded []byte) error {
	var values []json.RawMessage
	err := json.Unmarshal(encoded, &values)
	*n = make([]string, len(values))
	for index := 0; index < len(values) && err == nil; index++ {
		if json.Unmarshal(values[index], &(*n)[index]) != nil {
			var raw rawName
			err = json.Unmarshal(values[index], &raw)
			(*n)[index] = string(raw.Bytes)
		}
	}
	return err
}

// GetSortTime returns the microseconds since the epoch, or 0 for an earlier time.
func GetSortTime(moment time.Time) uint64 { return uint64(max(moment.UnixMicro(), 0)) }

// IsRunIndexed reports whether the result reflects the present state of the run name.
func (r *SearchResult) IsRunIndexed(name string) bool {
	_, isUnindexed := slices.BinarySearch(r.Unindexed, name)
	return r.IsIndexed && !isUnindexed
}

func (r *SearchResult) addNames(other *SearchResult) {
	r.Names = slices.Compact(slices.Sorted(slices.Values(append(r.Names, other.Names...))))
	r.Unindexed = slices.Compact(slices.Sorted(slices.Values(append(r.Unindexed, other.Unindexed...))))
}

// searchPage merges the answers of one store of each group. It omits a group that is absent, which the listing that follows reports.
func (c *Catalog) searchPage(ctx context.Context, search Search) (SearchResult, error) {
	query, err := json.Marshal(search)
	if err != nil || search.Filter.IgnoresIndex || c.client.GetScope() != "" || !utf8.ValidString(search.Filter.RunPattern) {
		return SearchResult{}, nil //nolint:nilerr // JSON has no form for a time beyond the year 9999, and a listing needs none
	}
	answers, failures := c.client.AskEachGroup(ctx, storerpc.Request{Method: storerpc.MethodSearchRuns, Payload: [][]byte{query}})
	merged := SearchResult{IsIndexed: true}
	for _, answer := range answers {
		var result SearchResult
		if err := json.Unmarshal(answer, &result); err != nil || !result.IsIndexed {
			return SearchResult{}, err
		}
		merged.addNames(&result)
		merged.Next = max(merged.Next, result.Next)
	}
	if len(failures) == 0 {
		return merged, nil
	}
	// A search needs a quorum of its group. A listing shows what even one store has, and says that it is incomplete.
	const maxScannedObjectCount = 100_000
	objectCount, hasQuorum := c.client.MeasureGroups(ctx, failures)
	switch {
	case objectCount > maxScannedObjectCount && (hasQuorum || len(answers) == 0):
		return SearchResult{}, fmt.Errorf("search the runs of group %q: %w; 'reprise ls --no-index' reads all runs instead",
			failures[0].Name, failures[0].Cause)
	case objectCount > maxScannedObjectCount:
		return merged, nil
	default:
		return SearchResult{}, nil
	}
}

// searchRuns returns all pages of a search as one.
func (c *Catalog) searchRuns(ctx context.Context, search Search) (SearchResult, error) {
	merged := SearchResult{IsIndexed: true}
	for search.Limit = maxPageLength; ; {
		page, err := c.searchPage(ctx, search)
		if err != nil || !page.IsIndexed {
			return page, err
		}
		merged.addNames(&page)
		if page.Next == 0 {
			return merged, nil
		}
		search.Before = page.Next
	}
}

// scanMatches is scanResult for all pages of a search.
func (c *Catalog) scanMatches(ctx context.Context, search Search, recordPrefixes []string,
	visit func(runs []*quorum.Run, isVerified bool)) error {
	result, err := c.searchRuns(ctx, search)
	if err != nil {
		return err
	}
	return c.scanResult(ctx, result, recordPrefixes, visit)
}

// scanResult is quorum.Client.ScanRuns for the runs of a search.
func (c *Catalog) scanResult(ctx context.Context, result SearchResult, recordPrefixes []string, visit func(runs []*quorum.Run, isVerified bool)) error {
	defer func() {
		for _, name := range c.client.GetFormerGroupNames() {
			c.notify("the listing omits group %q, which the stores knew before they lost their disks: see 'reprise doctor'", name)
		}
	}()
	if !result.IsIndexed {
		return c.client.ScanRuns(ctx, recordPrefixes, visit)
	}
	if len(result.Names) == 0 { // the caller has to learn of an absent group all the same
		visit(nil, c.client.HasAllGroups(ctx))
	}
	return c.client.ScanNamedRuns(ctx, result.Names, recordPrefixes, visit)
}

// FindMemberNames returns the sorted runs of a combination whose summary omits some: all of them, or if its first run is
// gone, those that still have it.
func (c *Catalog) FindMemberNames(ctx context.Context, combination *Summary) ([]string, error) {
	prefix := summaryPrefix + combination.Recording.String()
	first, err := c.client.GetRun(ctx, combination.Runs[0])
	if err != nil {
		return nil, err
	}
	if summaries := listSummaries(first, prefix); len(summaries) > 0 && summaries[0].OmittedRunCount == 0 {
		return summaries[0].Runs, nil
	}
	names, isComplete := slices.Clone(combination.Runs), true
	err = c.scanMatches(ctx, Search{IDPrefix: combination.Recording.String()}, nil, func(runs []*quorum.Run, isVerified bool) {
		isComplete = isComplete && isVerified
		for _, run := range runs {
			if hasRecord(run, prefix) {
				names = append(names, run.Name)
			}
		}
	})
	if err != nil || !isComplete {
		return nil, cmp.Or(err, quorum.ErrNoQuorum)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// MatchesRun reports whether the filter selects a run whose status has all its peers.
func (f *Filter) MatchesRun(status *RunStatus) bool {
	return f.matchesSummary(status) && (len(f.Peers) == 0 || slices.ContainsFunc(status.Peers, f.MatchesPeer))
}

// MatchesPeer reports whether one of the filter's Peers selects a peer.
func (f *Filter) MatchesPeer(peer string) bool {
	return slices.ContainsFunc(f.Peers, func(pattern string) bool { return MatchPeer(pattern, peer) })
}

// MatchesName reports whether the filter's RunPattern selects a run.
func (f *Filter) MatchesName(name string) bool { return matchesGlob(f.RunPattern, name) }

// MatchesHost reports whether the filter's HostPattern selects a host.
func (f *Filter) MatchesHost(host string) bool {
	pattern, host := strings.ToLower(f.HostPattern), strings.ToLower(host)
	shortName, _, _ := strings.Cut(host, ".")
	return matchesGlob(pattern, host) || matchesGlob(pattern, shortName)
}

// MatchLabel reports whether a label KEY=VALUE matches an element of Filter.Labels.
func MatchLabel(pattern, label string) bool {
	key, _, _ := strings.Cut(label, "=")
	return label == pattern || key == pattern
}

// ListRecordingIDs returns the recordings of which run has a summary.
func ListRecordingIDs(run *quorum.Run) (ids []Hash) {
	for _, record := range run.Records {
		if id, isFound := getRecordingID(record); isFound && strings.HasPrefix(record.Name, summaryPrefix) {
			ids = append(ids, id)
		}
	}
	return slices.Compact(ids)
}
