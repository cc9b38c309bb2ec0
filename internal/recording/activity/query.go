package activity

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"slices"
	"strings"
	"time"
)

// Query is several questions that are answered from one state of an Index.
type Query struct {
	Lookups []Lookup
	Fetches []Fetch
	Scan    *Scan
	// Runs asks a store for Result.RunStates, and for the summaries of those runs.
	Runs []string
	// IndexVersion is that of the asking store's index. A store with another one answers nothing for Runs.
	IndexVersion int
	// NeedsGrowingRuns also counts the changes of large runs that are still running, except those of KnownRuns, for
	// MaxWait and OmissionUnindexed. The index otherwise has only the peers that such a run had up to a minute ago.
	NeedsGrowingRuns bool
	KnownRuns        []string
	// MaxWait is how long a store may wait for the summaries of what was saved at least MinAge before the query.
	MaxWait, MinAge time.Duration
	// Until is the time after which starts do not matter for Result.Omissions, or 0.
	Until Time
	// HoldWait is how long a store may wait for the holds of the saved failures. It then answers nothing else.
	HoldWait time.Duration

	filter Filter // see WithFilter
}

// Lookup selects the rows of a term that overlap Interval.
type Lookup struct {
	Term Term
	// MaxTermCount, unless it is 0, makes Term a prefix, and bounds the terms that are read. ExcludedTerm is none of them.
	MaxTermCount int
	ExcludedTerm Term
	Interval
	// Limit bounds the rows of each term. Those that started last are returned.
	Limit int
	// LaterLimit bounds the rows, besides those, that started within LaterMargin after Interval. The earliest are
	// returned.
	LaterLimit int
	// Fields, unless it is 0, selects the rows that wrote one of its fields.
	Fields uint32
	// Target, if it is not empty, selects the ranges that may contain it. If IsRange is set, it also selects keys by their
	// prefix.
	Target  string
	IsRange bool
	// Tokens selects, beyond Limit, the last MaxTokenRowCount rows that have each of its elements.
	Tokens []uint32
	// NeedsCount asks for Matches.Count.
	NeedsCount bool
}

const (
	// LaterMargin allows for the difference between the clocks of two hosts.
	LaterMargin = 2 * time.Second
	// MaxTokenRowCount is the number of rows from which a token counts as common.
	MaxTokenRowCount = 6
)

// Fetch selects the summary of a start, with the last MaxUseCount of its uses that started until some time.
type Fetch struct {
	ID          StartID
	Until       Time
	MaxUseCount int
}

// Scan selects the uses of keys during Interval, whichever keys those are, and the coarse uses of peers.
type Scan struct {
	Interval
	// Substrings must all occur in the target of a key.
	Substrings []string
	// Before, unless it is empty, is the Result.ScanEnd of the previous page.
	Before StartID
}

// Row is a use and its start.
type Row struct {
	ID StartID
	Use
}

// Matches is the answer to a Lookup.
type Matches struct {
	// Rows are sorted by Start, latest first.
	Rows []Row
	// Count is the number of rows that the lookup would select without limits, if it has NeedsCount.
	// It omits those with FlagDuplicate, so that the counts of all groups add up.
	Count int
	// HasMoreRows and HasMoreTerms say that Limit or MaxTermCount was reached.
	HasMoreRows, HasMoreTerms bool
}

// Omission is a reason for which a result may lack a start, or some of its requests. Its text is a clause for a
// message.
type Omission string

// The omissions.
const (
	OmissionNoStores   Omission = "this host has no access to the stores"
	OmissionNoAnswer   Omission = "a group of stores has not answered"
	OmissionUnindexed  Omission = "the stores have not indexed every run yet"
	OmissionLagging    Omission = "a store is still building its index"
	OmissionExpired    Omission = "runs of that time may have expired"
	OmissionUnrecorded Omission = "another start has calls that are not recorded"
	OmissionUnreadable Omission = "another run could not be read"
	OmissionLimit      Omission = "the other starts were too many or too large"
	OmissionHidden     Omission = "the certificate is limited to some hosts or labels, so other starts are hidden"
)

// Omissions is a set, in the order of addition.
type Omissions []Omission

// Add adds those of added that the set lacks.
func (o *Omissions) Add(added ...Omission) {
	for _, omission := range added {
		if !slices.Contains(*o, omission) {
			*o = append(*o, omission)
		}
	}
}

// Without returns a copy that lacks removed.
func (o Omissions) Without(removed ...Omission) Omissions {
	return slices.DeleteFunc(slices.Clone(o), func(omission Omission) bool { return slices.Contains(removed, omission) })
}

// ListClauses returns the text of each.
func (o Omissions) ListClauses() (clauses []string) {
	for _, omission := range o {
		clauses = append(clauses, string(omission))
	}
	return clauses
}

func (o Omissions) String() string { return strings.Join(o.ListClauses(), "; ") }

// Result is the answer to a Query.
type Result struct {
	// Matches has an element for each Lookup.
	Matches []Matches
	// Summaries has those of Fetches that exist.
	Summaries map[StartID]*Summary
	// ScannedRows are those of the starts from ScanEnd on. If that is empty, there is no further page.
	ScannedRows []Row
	ScanEnd     StartID
	Omissions   Omissions
	// RunStates has, by name, the runs of Query.Runs that the store has indexed, in its own encoding.
	RunStates map[string]string
	// IndexVersion is the version of that encoding and of those summaries. Release 0.5.0 sends none.
	IndexVersion int
	// IsQueued has those of Query.Runs that the store has yet to read. It knows of no change within the last ReadDelay.
	IsQueued  map[string]bool
	ReadDelay time.Duration
	// IsLagging says that a store is still building its index, or is minutes behind.
	IsLagging bool
	// HoldDelay is the age of the oldest saved failure that may lack the holds of its causal set.
	HoldDelay time.Duration
}

// Source answers queries.
type Source interface {
	RunQuery(ctx context.Context, query *Query) (*Result, error)
}

func compareRows(a, b Row) int {
	return cmp.Or(cmp.Compare(b.Start, a.Start), cmp.Compare(a.ID, b.ID), cmp.Compare(a.Target, b.Target),
		cmp.Compare(a.Peer, b.Peer))
}

func sortRows(rows []Row) []Row {
	slices.SortFunc(rows, compareRows)
	return slices.CompactFunc(rows, func(a, b Row) bool { return compareRows(a, b) == 0 })
}

// MergeResults returns the union of the answers of several indexes to query. It may exceed the limits of its lookups.
func MergeResults(query *Query, results []*Result) *Result {
	merged := &Result{Matches: make([]Matches, len(query.Lookups)), Summaries: map[StartID]*Summary{}}
	for _, result := range results {
		for index, matches := range result.Matches[:min(len(result.Matches), len(merged.Matches))] {
			union := &merged.Matches[index]
			union.Rows, union.Count = append(union.Rows, matches.Rows...), union.Count+matches.Count
			union.HasMoreRows, union.HasMoreTerms = union.HasMoreRows || matches.HasMoreRows, union.HasMoreTerms ||
				matches.HasMoreTerms
		}
		for id, summary := range result.Summaries {
			if known := merged.Summaries[id]; known == nil || known.IsCoarse {
				merged.Summaries[id] = summary
			}
		}
		merged.ScannedRows, merged.ScanEnd = append(merged.ScannedRows, result.ScannedRows...),
			max(merged.ScanEnd, result.ScanEnd)
		merged.IsLagging = merged.IsLagging || result.IsLagging
		merged.HoldDelay = max(merged.HoldDelay, result.HoldDelay)
		merged.Omissions.Add(result.Omissions...)
	}
	for index := range merged.Matches {
		merged.Matches[index].Rows = sortRows(merged.Matches[index].Rows)
	}
	merged.ScannedRows = sortRows(slices.DeleteFunc(merged.ScannedRows, func(row Row) bool {
		return row.ID < merged.ScanEnd
	}))
	return merged
}

// Sources is the union of its elements.
type Sources []Source

// RunQuery implements Source.
func (s Sources) RunQuery(ctx context.Context, query *Query) (*Result, error) {
	var results []*Result
	for _, source := range s {
		result, err := source.RunQuery(ctx, query)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return MergeResults(query, results), nil
}

// EncodeMessage returns the wire form of a Query, a Result or another message between the nodes that index starts.
func EncodeMessage(message any) ([]byte, error) {
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(message)
	return encoded.Bytes(), err
}

// DecodeMessage is the inverse of EncodeMessage.
func DecodeMessage[T any](encoded []byte) (*T, error) {
	message := new(T)
	return message, gob.NewDecoder(bytes.NewReader(encoded)).Decode(message)
}
