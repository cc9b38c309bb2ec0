package retention

import (
	"context"
	"slices"
	"strings"

	"reprise/internal/recording"
	"reprise/internal/recording/related"
	"reprise/internal/storage/lsm"
)

const (
	// The first page of a listing fills a terminal. Each later one has pageGrowthFactor times the runs, up to maxPageSize.
	firstPageSize, pageGrowthFactor, maxPageSize = 128, 4, 8192
	// maxPageKeyCount bounds the keys that a store reads for one page, which may then have fewer runs.
	maxPageKeyCount = 1 << 18
)

// VisitRuns calls visit with the result of ListRuns in pages, of which some may be empty.
// A run whose start changes during the listing may come later than its position.
func VisitRuns(
	ctx context.Context, catalog *recording.Catalog, filter recording.Filter, visit func([]Status) error,
) error {
	return visitPages(ctx, catalog, filter, firstPageSize, visit)
}

func visitPages(
	ctx context.Context, catalog *recording.Catalog, filter recording.Filter, size int, visit func([]Status) error,
) error {
	isListed, hasWarned := map[string]bool{}, false
	var postponed []Status // the runs that the index lacks, until their page
	for page := (recording.Page{Size: size}); ; {
		statuses, search, err := listPage(ctx, catalog, filter, page, isListed)
		if err != nil {
			return err
		}
		if notify := catalog.GetOptions().Notify; search.LacksRelations && !hasWarned && notify != nil {
			notify("runs that overlapped a failure may stay longer than is shown: the stores have not ranked them all yet")
			hasWarned = true
		}
		statuses = append(postponed, statuses...)
		slices.SortStableFunc(statuses, func(a, b Status) int { return recording.CompareRuns(&a.RunStatus, &b.RunStatus) })
		count := slices.IndexFunc(statuses, func(status Status) bool {
			return search.NextKey != nil && recording.GetOrderKey(status.StartTime, status.Name) >= string(search.NextKey)
		})
		if count < 0 {
			count = len(statuses)
		}
		if err := visit(statuses[:count]); err != nil || search.NextKey == nil {
			return err
		}
		postponed = slices.Clone(statuses[count:])
		page = recording.Page{FirstKey: search.NextKey, Size: min(pageGrowthFactor*page.Size, maxPageSize)}
		if search.IsPreview {
			page.FirstKey = []byte{0}
			postponed = slices.DeleteFunc(postponed, func(status Status) bool { // an omitted failure may keep it
				isRepeated := !status.IsAlias && !status.IsImported
				if isRepeated {
					delete(isListed, getListingKey(&status.RunStatus))
				}
				return isRepeated
			})
		}
	}
}

// addOrderKeys adds the keys by which pages find the run. After its oldest starts have expired, a listing may already
// have passed its new position, so it also keeps the previous one.
func (e *entry) addOrderKeys(keys map[string]string) {
	if !e.HasSummary {
		return
	}
	value := related.EncodeSeconds(related.GetSeconds(e.Status.EndTime)) + e.Status.Name
	if keys[orderPrefix+recording.GetOrderKey(e.Status.StartTime, e.Status.Name)] = value; !e.PreviousStartTime.IsZero() {
		keys[orderPrefix+recording.GetOrderKey(e.PreviousStartTime, e.Status.Name)] = value
	}
}

// selectPage returns the sorted runs of search.Page, and the key of the next page or nil. matches, which is sorted,
// is nil for all runs.
func selectPage(
	source related.Tree, search *recording.Search, matches []string,
) (names []string, nextKey []byte, _ error) {
	filter, firstKey, keyCount := &search.Filter, string(search.Page.FirstKey), 0
	if !filter.Until.IsZero() {
		firstKey = max(firstKey, recording.GetOrderKey(filter.Until, ""))
	}
	since, size := related.GetSeconds(filter.Since), min(max(search.Page.Size, 1), maxPageSize)
	err := source.Scan(orderPrefix+firstKey, lsm.GetPrefixEnd(orderPrefix), func(key, value string) bool {
		if keyCount++; len(names) == size || keyCount > maxPageKeyCount {
			nextKey = []byte(key[len(orderPrefix):])
			return false
		}
		name := value[related.SecondsSize:]
		_, isMatch := slices.BinarySearch(matches, name)
		if (isMatch || matches == nil) && related.DecodeSeconds(value) >= since && filter.MatchesName(name) {
			names = append(names, strings.Clone(name))
		}
		return true
	})
	slices.Sort(names)
	return slices.Compact(names), nextKey, err
}

// stoppableTree ends each scan once isStopped holds.
type stoppableTree struct {
	source    related.Tree
	isStopped func() bool
}

// Scan implements related.Tree.
func (t stoppableTree) Scan(start, end string, visit func(key, value string) bool) error {
	return t.source.Scan(start, end, func(key, value string) bool { return !t.isStopped() && visit(key, value) })
}
