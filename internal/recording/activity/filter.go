package activity

import (
	"cmp"
	"context"
	"strings"
)

// Filter reports whether the caller of a query may know of a start.
type Filter func(start *Start) (bool, error)

// WithFilter returns a query that an Index answers as if it had only the starts that filter accepts, and always with
// OmissionHidden. No count or limit depends on the other starts, since that would confirm guesses of keys and values.
// The result omits Runs, which is for stores.
func (q *Query) WithFilter(filter Filter) *Query {
	return &Query{
		Lookups: q.Lookups, Fetches: q.Fetches, Scan: q.Scan, MaxWait: q.MaxWait, MinAge: q.MinAge, Until: q.Until,
		HoldWait: q.HoldWait, filter: filter,
	}
}

// filteredReader omits the entries of the starts that filter rejects, and those that belong to no start.
type filteredReader struct {
	ctx       context.Context
	source    reader
	filter    Filter
	isVisible map[StartID]bool
}

// parseStartID returns the start that the key of an entry belongs to, or "".
func parseStartID(key string) StartID {
	const useIndexSize = 2
	switch {
	case len(key) == 1+startIDSize && (strings.HasPrefix(key, summaryPrefix) || strings.HasPrefix(key, impliedPrefix)):
		return StartID(key[1:])
	case len(key) > rowSuffixSize && strings.HasPrefix(key, rowPrefix):
		return StartID(key[len(key)-useIndexSize-startIDSize : len(key)-useIndexSize])
	default:
		return ""
	}
}

func (r *filteredReader) isKeyVisible(key string) (bool, error) {
	id := parseStartID(key)
	if isVisible, isKnown := r.isVisible[id]; isKnown || id == "" {
		return isVisible, nil
	}
	id = StartID(strings.Clone(string(id)))
	value, err := r.source.Get(summaryPrefix + string(id))
	if err = cmp.Or(err, r.ctx.Err()); value == "" || err != nil {
		return false, err
	}
	summary, err := DecodeSummary(id, value)
	if err == nil {
		r.isVisible[id], err = r.filter(&summary.Start)
	}
	return r.isVisible[id] && err == nil, err
}

func (r *filteredReader) Get(key string) (string, error) {
	if isVisible, err := r.isKeyVisible(key); !isVisible {
		return "", err
	}
	return r.source.Get(key)
}

func (r *filteredReader) Scan(start, end string, visit func(key, value string) bool) (filterErr error) {
	err := r.source.Scan(start, end, func(key, value string) bool {
		var isVisible bool
		isVisible, filterErr = r.isKeyVisible(key)
		return filterErr == nil && (!isVisible || visit(key, value))
	})
	return cmp.Or(err, filterErr)
}
