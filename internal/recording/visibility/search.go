package visibility

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
)

// maxPageSize keeps the decisions about one page of a search within the timeout of a request.
const maxPageSize = 1024

// SearchRuns implements store.Visibility. The index gets no pattern of the caller, who could otherwise test guesses of
// names and peers by the size of pages. A client applies its filter to the listed runs in any case.
func (c *Checker) SearchRuns(ctx context.Context, scope pki.Scope, query []byte) ([]byte, error) {
	var requested recording.Search
	if err := json.Unmarshal(query, &requested); err != nil {
		return nil, err
	}
	timeKeySize := len(recording.GetOrderKey(time.Time{}, ""))
	search := recording.Search{
		Filter: recording.Filter{
			Since: requested.Filter.Since, Until: requested.Filter.Until, OnlyFailed: requested.Filter.OnlyFailed,
			Labels: scope.ListLabels(),
		},
		IDPrefix: requested.IDPrefix, OnlyAliases: requested.OnlyAliases,
		Page: recording.Page{FirstKey: truncateKey(requested.Page.FirstKey, timeKeySize)},
	}
	search.Page.Size = min(requested.Page.Size, maxPageSize)
	if patterns := scope.ListHostPatterns(); len(patterns) == 1 {
		search.Filter.HostPattern = patterns[0]
	}
	var result recording.SearchResult
	encoded, err := json.Marshal(search)
	if err == nil {
		encoded, err = c.searchRuns(ctx, encoded)
	}
	if err == nil {
		err = json.Unmarshal(encoded, &result)
	}
	if err != nil {
		return nil, err
	}
	decisions, err := c.judgeRuns(ctx, scope, result.Names)
	if err != nil {
		return nil, err
	}
	selectVisible := func(names []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			index, isFound := slices.BinarySearch(result.Names, name)
			return !isFound || decisions[index].verdict != verdictVisible
		})
	}
	return json.Marshal(recording.SearchResult{
		IsIndexed: result.IsIndexed, Names: selectVisible(result.Names), Unindexed: selectVisible(result.Unindexed),
		IsPaged: result.IsPaged, Paged: selectVisible(result.Paged), NextKey: truncateKey(result.NextKey, timeKeySize),
	})
}

// truncateKey removes the name of a run from a recording.GetOrderKey.
func truncateKey(key []byte, size int) []byte { return key[:min(len(key), size)] }

// SearchStarts implements store.Visibility. The summary of a start has only what that script did, unless it is coarse:
// it then has the uses of the scripts that share its streams, which ran on its host but may have other labels.
func (c *Checker) SearchStarts(ctx context.Context, scope pki.Scope, query []byte) ([]byte, error) {
	needsLabels, isRunVisible := len(scope.ListLabels()) > 0, map[string]bool{}
	return c.searchStarts(ctx, query, func(start *activity.Start) (bool, error) {
		if isIncluded := scope.Includes(start.Host, start.Labels); !isIncluded || !start.IsCoarse || !needsLabels {
			return isIncluded, nil
		}
		if _, isKnown := isRunVisible[start.Run]; !isKnown {
			// The index would take an error for its own damage, and the result says that starts are hidden.
			isRunVisible[start.Run], _ = c.IsRunVisible(ctx, scope, start.Run)
		}
		return isRunVisible[start.Run], nil
	})
}
