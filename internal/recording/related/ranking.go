package related

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"
)

// groupLimitFactor times the limit of a Ranking bounds its matches with equal keys. Beyond that, keys count as equally common.
const groupLimitFactor = 4

type match struct {
	entry    Entry
	keys     []string
	distance time.Duration
	// userCount is the number of matches that have the rarest of keys.
	userCount int
}

func compareMatches(a, b match) int {
	return cmp.Or(cmp.Compare(a.userCount, b.userCount), cmp.Compare(a.distance, b.distance), cmp.Compare(a.entry.Name, b.entry.Name))
}

// Ranking selects the best matches of a query, in memory that does not grow with the number of matches of one key. It prefers
// those that share a key which few of the others have, such as a device, and then those with the least Query.GetDistance.
//
// The result is not monotone: adding or removing any match may displace another. Whoever promises something about it must save it.
type Ranking struct {
	query  *Query
	limit  int
	groups map[string][]match // by their keys
}

// NewRanking returns an empty ranking that selects at most limit matches of query.
func NewRanking(query *Query, limit int) *Ranking {
	return &Ranking{query: query, limit: limit, groups: map[string][]match{}}
}

// AddMatch adds an entry and the keys that it shares with the query.
func (r *Ranking) AddMatch(entry Entry, keys []string) {
	signature := strings.Join(keys, "\x00")
	group := append(r.groups[signature], match{entry: entry, keys: keys, distance: r.query.GetDistance(entry)})
	if len(group) == 2*groupLimitFactor*r.limit {
		group = r.truncateGroup(group)
	}
	r.groups[signature] = group
}

func (r *Ranking) truncateGroup(group []match) []match {
	slices.SortFunc(group, compareMatches)
	return group[:min(len(group), groupLimitFactor*r.limit)]
}

// ListBest returns the selected entries, the best first.
func (r *Ranking) ListBest() (entries []Entry) {
	var matches []match
	for _, group := range r.groups {
		matches = append(matches, r.truncateGroup(group)...)
	}
	userCounts := map[string]int{}
	for _, next := range matches {
		for _, key := range next.keys {
			userCounts[key]++
		}
	}
	userCounts[weakKey], userCounts[guessKey] = math.MaxInt-1, math.MaxInt
	for index := range matches {
		next := &matches[index]
		next.userCount = math.MaxInt
		for _, key := range next.keys {
			next.userCount = min(next.userCount, userCounts[key])
		}
	}
	slices.SortFunc(matches, compareMatches)
	for _, next := range matches[:min(len(matches), r.limit)] {
		entries = append(entries, next.entry)
	}
	return entries
}
