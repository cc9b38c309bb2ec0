package recording

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sort"

	"reprise/internal/storage/quorum"
)

// The first page of a listing is short, so that it appears at once. Later ones grow, so that round trips do not matter.
const firstPageLength, maxPageLength = 256, 8192

// ListRuns returns all pages of ScanRuns.
func (c *Catalog) ListRuns(ctx context.Context, filter Filter) (statuses []RunStatus, err error) {
	err = c.ScanRuns(ctx, filter, func(page []RunStatus) error {
		statuses = append(statuses, page...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return statuses, nil
}

// ScanRuns visits the runs in the stores and the imported recordings that match filter, newest first and in
// pages that are not empty. Runs that have ended and that nobody has sealed are sealed on the way.
func (c *Catalog) ScanRuns(ctx context.Context, filter Filter, visit func(page []RunStatus) error) error {
	imports, err := c.listImports()
	if err != nil {
		return err
	}
	scan := runScan{catalog: c, search: Search{Filter: filter, Limit: firstPageLength}, isListed: map[string]bool{}}
	stored, err := scan.listNext(ctx)
	if err != nil && (len(imports) == 0 || ctx.Err() != nil) {
		return err
	} else if err != nil && c.client != nil {
		c.notify("only imported recordings are listed: %v", err)
	}
	for added := append(stored, imports...); ; {
		page, err := scan.takePage(ctx, added)
		if err == nil && len(page) > 0 {
			err = visit(page)
		}
		if err != nil || scan.search.Before == 0 {
			return err
		}
		if added, err = scan.listNext(ctx); err != nil {
			return err
		}
	}
}

// runScan is the state of ScanRuns.
type runScan struct {
	catalog  *Catalog
	search   Search // for the next page; Before is 0 after the last
	isListed map[string]bool
	// pending are the listed runs that a later page may precede, in order.
	pending []RunStatus
}

// listNext describes the runs of the next answer of the indexes.
func (s *runScan) listNext(ctx context.Context) ([]RunStatus, error) {
	c := s.catalog
	if c.client == nil {
		return nil, c.options.ClientError
	}
	if s.search.Before == 0 {
		c.flushAgent(ctx, "*")
	}
	result, err := c.searchPage(ctx, s.search)
	if err != nil {
		return nil, err
	}
	result.Names = slices.DeleteFunc(result.Names, func(name string) bool { return s.isListed[name] })
	statuses, err := c.listResult(ctx, result, &s.search.Filter)
	if err != nil {
		return nil, err
	}
	statuses = slices.DeleteFunc(statuses, func(status RunStatus) bool { return s.isListed[status.Name] }) // if an index has gone
	for _, name := range result.Names {
		s.isListed[name] = true
	}
	s.search.Before, s.search.Limit = result.Next, min(4*s.search.Limit, maxPageLength)
	return statuses, nil
}

// takePage adds the matching ones of added to the pending runs, and returns those that no later one can precede.
func (s *runScan) takePage(ctx context.Context, added []RunStatus) ([]RunStatus, error) {
	matches, err := s.catalog.FilterRuns(ctx, added, s.search.Filter)
	if err != nil {
		return nil, err
	}
	if len(s.pending) > 0 {
		matches = append(matches, s.pending...)
		sortNewestFirst(matches)
	}
	count := sort.Search(len(matches), func(index int) bool { return GetSortTime(matches[index].StartTime) < s.search.Before })
	s.pending = matches[count:]
	return matches[:count:count], nil
}

func sortNewestFirst(statuses []RunStatus) {
	sort.Slice(statuses, func(a, b int) bool {
		return cmp.Or(statuses[b].StartTime.Compare(statuses[a].StartTime), cmp.Compare(statuses[a].Name, statuses[b].Name)) < 0
	})
}

// ListDecidingRuns returns the runs, besides those of page, that are combined with an expirable one or own one of its holds.
func (c *Catalog) ListDecidingRuns(ctx context.Context, page []RunStatus, isExpirable func(*RunStatus) bool) ([]RunStatus, error) {
	isNeeded, isSeen := map[string]bool{}, map[Hash]bool{}
	for index := range page {
		run := &page[index]
		if !isExpirable(run) {
			continue
		}
		for _, hold := range run.Holds {
			isNeeded[hold.GetOwnerName()] = true
		}
		for _, combination := range run.Combinations {
			names := combination.Runs
			if combination.OmittedRunCount > 0 && !isSeen[combination.Recording] {
				omitted, err := c.FindMemberNames(ctx, &combination)
				if err != nil && !errors.Is(err, quorum.ErrNoQuorum) { // the listing has warned of that
					return nil, err
				}
				names, isSeen[combination.Recording] = slices.Concat(names, omitted), true
			}
			for _, name := range names {
				isNeeded[name] = true
			}
		}
	}
	for index := range page {
		if run := &page[index]; !run.IsAlias && !run.IsImported {
			delete(isNeeded, run.Name)
		}
	}
	if len(isNeeded) == 0 {
		return nil, nil
	}
	return c.listResult(ctx, SearchResult{IsIndexed: true, Names: slices.Sorted(maps.Keys(isNeeded))}, &Filter{})
}
