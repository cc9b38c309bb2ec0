package recording

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"
	"strings"
	"time"

	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// Search asks the index that each store keeps of the runs. The answer only selects the runs to list, so what a reader shows comes from a quorum.
type Search struct {
	Filter Filter
	// IDPrefix, unless it is empty, selects the runs that have a recording with that prefix instead.
	IDPrefix string
	// OnlyAliases selects the names of combinations instead.
	OnlyAliases bool
	// NeedsRelations asks for SearchResult.Relations.
	NeedsRelations bool
	// Page, unless it is zero, lets the store answer with only some of the runs. Release 0.4.0 ignores it.
	Page Page `json:",omitzero"`
}

// Page selects about Size runs, from the one with the GetOrderKey FirstKey on.
type Page struct {
	FirstKey []byte
	Size     int
}

// CompareRuns orders a listing, which has the newest run first.
func CompareRuns(a, b *RunStatus) int {
	return cmp.Or(b.StartTime.Compare(a.StartTime), cmp.Compare(a.Name, b.Name))
}

// GetOrderKey returns a text that sorts as CompareRuns does.
func GetOrderKey(startTime time.Time, name string) string {
	key := binary.BigEndian.AppendUint64(nil, uint64(math.MaxInt64)-uint64(startTime.Unix()))
	return string(binary.BigEndian.AppendUint32(key, ^uint32(startTime.Nanosecond()))) + name
}

// SearchResult is the answer to a Search.
type SearchResult struct {
	// IsIndexed is false if listing all runs is as good. The other fields are then empty.
	IsIndexed bool
	// Names are sorted. They include every run that matches, all of Unindexed, and the failed runs that may keep one of those.
	Names []string
	// Unindexed are the runs that have changed since they were indexed, sorted.
	Unindexed []string
	// Relations has an element for each other run that matches and is related to a failed or running one.
	Relations map[string]Relations `json:",omitempty"`
	// LacksRelations says that the store has had no time for some failures. Their neighbors then seem to expire.
	LacksRelations bool `json:",omitempty"`
	// IsPaged says that of the indexed runs that match, Names and Relations cover only Paged, which is sorted.
	IsPaged bool     `json:",omitempty"`
	Paged   []string `json:",omitempty"`
	// NextKey is the FirstKey of the next Page, or nil.
	NextKey []byte `json:",omitempty"`
	// IsPreview says that the runs from NextKey on may be incomplete, and that the next Page starts at the top again.
	IsPreview bool `json:"-"`

	// onlyFailed is Filter.OnlyFailed of the search.
	onlyFailed bool
}

// omitOlderStarts keeps about count of the unindexed runs whose names tell their start. A busy fleet has thousands,
// each of which may have to be read. A name with a wrong time only moves its run to a later row.
func (r *SearchResult) omitOlderStarts(count int) {
	var times []time.Time
	for _, name := range r.Unindexed {
		if startTime, isGenerated := storerpc.ParseGeneratedRunName(name); isGenerated {
			times = append(times, startTime)
		}
	}
	if !r.IsPaged || len(times) <= 2*count {
		return
	}
	slices.SortFunc(times, time.Time.Compare)
	firstTime := times[len(times)-count]
	r.Names = slices.DeleteFunc(r.Names, func(name string) bool {
		startTime, isGenerated := storerpc.ParseGeneratedRunName(name)
		return isGenerated && startTime.Before(firstTime) && !r.IsRunIndexed(name)
	})
	if key := GetOrderKey(firstTime, ""); r.NextKey == nil || key < string(r.NextKey) {
		r.NextKey = []byte(key)
	}
	r.IsPreview = true
}

// isInPage reports whether a run that matches belongs to this result, and not to that of another Page.
func (r *SearchResult) isInPage(status *RunStatus) bool {
	_, isPaged := slices.BinarySearch(r.Paged, status.Name)
	return isPaged || !r.IsPaged || !r.IsRunIndexed(status.Name) || status.IsAlias || status.IsImported
}

// Relations is what the failed and running runs that are related to one run mean for it.
type Relations struct {
	// Holds are those of the failures that select the run. They need not be saved yet.
	Holds []Hold `json:",omitempty"`
	// Failures are the names of all related runs that have failed.
	Failures []string `json:",omitempty"`
}

// IsRunIndexed reports whether the result reflects the present state of the run name.
func (r *SearchResult) IsRunIndexed(name string) bool {
	_, isUnindexed := slices.BinarySearch(r.Unindexed, name)
	return r.IsIndexed && !isUnindexed
}

// GetIndexedRelations returns the Relations of the run name that no unindexed run is a part of.
func (r *SearchResult) GetIndexedRelations(name string) Relations {
	if !r.IsRunIndexed(name) {
		return Relations{}
	}
	found := r.Relations[name]
	isUnusable := func(hold Hold) bool { return !r.IsRunIndexed(hold.GetOwnerName()) || !hold.isValid() }
	return Relations{
		Holds:    slices.DeleteFunc(slices.Clone(found.Holds), isUnusable),
		Failures: slices.DeleteFunc(slices.Clone(found.Failures), func(name string) bool { return !r.IsRunIndexed(name) }),
	}
}

// searchRuns returns the zero result if no store has an index, as during an upgrade.
func (c *Catalog) searchRuns(ctx context.Context, search Search) (result SearchResult) {
	query, err := json.Marshal(search)
	if err != nil || search.IDPrefix == "" && !search.OnlyAliases && search.Page.Size == 0 && search.Filter.IsEmpty() {
		return SearchResult{}
	}
	answer, err := c.client.SearchRuns(ctx, query)
	if err != nil || json.Unmarshal(answer, &result) != nil || !slices.IsSorted(result.Names) {
		return SearchResult{}
	}
	result.onlyFailed = search.Filter.OnlyFailed
	return result
}

// IsEmpty reports whether the filter selects all runs.
func (f *Filter) IsEmpty() bool {
	return f.RunPattern == "" && f.Since.IsZero() && f.Until.IsZero() && f.HostPattern == "" && len(f.Peers)+len(f.Labels) == 0 && !f.OnlyFailed
}

// scanResult is quorum.Client.ScanRuns for the runs of a search.
func (c *Catalog) scanResult(ctx context.Context, result SearchResult, recordPrefixes []string, visit func(runs []*quorum.Run, isVerified bool)) error {
	c.noteScope()
	defer func() {
		for _, name := range c.client.GetFormerGroupNames() {
			c.notify("the listing omits group %q, which the stores knew before they lost their disks: see 'reprise doctor'", name)
		}
	}()
	if !result.IsIndexed {
		return c.client.ScanRuns(ctx, recordPrefixes, visit)
	}
	return c.client.ScanNamedRuns(ctx, result.Names, recordPrefixes, visit)
}

// ListRunsWithContext returns the result of ListRuns, and all runs that decide whether those expire unless result.Relations does.
// It returns the runs of page and the unindexed ones, or else all. Only the first page has the imported recordings.
func (c *Catalog) ListRunsWithContext(
	ctx context.Context, filter Filter, page Page,
) (listed, all []RunStatus, result SearchResult, err error) {
	listStored := func() ([]RunStatus, error) {
		result = c.searchRuns(ctx, Search{Filter: filter, NeedsRelations: !filter.OnlyFailed, Page: page})
		if page.FirstKey == nil && page.Size > 0 {
			result.omitOlderStarts(page.Size)
		}
		statuses, err := c.listResult(ctx, result, &Filter{})
		if err != nil || !result.IsIndexed {
			return statuses, err
		}
		names, isComplete := c.listOtherMembers(ctx, statuses, result.Names)
		if !isComplete {
			result = SearchResult{}
			return c.listResult(ctx, result, &Filter{})
		}
		members, err := c.listResult(ctx, SearchResult{IsIndexed: true, Names: names}, &Filter{})
		return append(statuses, members...), err
	}
	if page.FirstKey != nil {
		all, err = listStored()
	} else {
		all, err = c.listWithImports(ctx, func() ([]RunStatus, error) {
			c.flushAgent(ctx, "*")
			statuses, err := listStored()
			if err != nil { // the imported recordings are then the last page
				result = SearchResult{}
			}
			return statuses, err
		})
	}
	if err == nil {
		listed = slices.DeleteFunc(slices.Clone(all), func(status RunStatus) bool { return !result.isInPage(&status) })
		listed, err = c.FilterRuns(ctx, listed, filter)
	}
	return listed, all, result, err
}

// listOtherMembers returns the sorted runs, besides names, that are combined with one of statuses or own one of its holds.
// isComplete is false if only a listing of all runs can find them.
func (c *Catalog) listOtherMembers(ctx context.Context, statuses []RunStatus, names []string) (others []string, isComplete bool) {
	isSeen := map[Hash]bool{}
	for index := range statuses {
		for _, hold := range statuses[index].Holds {
			others = append(others, hold.GetOwnerName())
		}
		for _, combination := range statuses[index].Combinations {
			if isSeen[combination.Recording] || statuses[index].IsKept() {
				continue
			}
			if isSeen[combination.Recording], others = true, append(others, combination.Runs...); combination.OmittedRunCount > 0 {
				members := c.searchRuns(ctx, Search{IDPrefix: combination.Recording.String()})
				if others = append(others, members.Names...); !members.IsIndexed {
					return nil, false
				}
			}
		}
	}
	slices.Sort(others)
	return slices.DeleteFunc(slices.Compact(others), func(name string) bool {
		_, isListed := slices.BinarySearch(names, name)
		return isListed
	}), true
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
