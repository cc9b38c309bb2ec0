// Package ordercheck scores the inferred edges of a recording against the true order.
//
// Seeded Python scripts (scripts/) use real client libraries against a real server. A proxy in
// front of the server gives each request ticks of one logical clock, and serializes just enough for
// those ticks to be exact. The scripts receive only the server's ordinary replies. Each logs which
// rows its requests selected, and the proxy or the script says which rows changed.
//
// The recorded sends are matched with the proxy's requests by the hash of each connection and by
// byte offset (recording.go). That yields a Truth, from which order.go derives the true orderings,
// and score.go compares them with the output of `reprise edges`. The package shares no code with
// the product. docs/internals/order-check.md has the method and its limits.
package ordercheck

import "slices"

// Every service is modeled as tables of rows. A key-value store is one table with only idColumn.
const (
	idColumn   = "id"
	allColumns = "*"
)

// Row maps column names to values. An absent row is empty.
type Row map[string]string

// Interval is a closed range of ticks.
type Interval struct{ First, Last int64 }

// Selector names the rows and columns on which a reply depends.
type Selector struct {
	Table   string
	Where   map[string][]string // a row matches if each column has one of its values
	Columns []string            // empty if only the set of matching rows counts
}

// Read observed every write before its interval and none after it. One inside is unknown.
type Read struct {
	Selector
	Interval
	Kind string
	// IsLock means that the request held an exclusive lock on the row throughout the interval.
	IsLock bool
	// IsFromSnapshot means that an earlier request took the snapshot, and has a copy of this read.
	IsFromSnapshot bool
}

// Write is a committed change of one row.
type Write struct {
	Table, ID     string
	Before, After Row
	Columns       []string // assigned or changed
	Tick          int64
	Kind          string
}

// Access is a numbered call of a recorded process.
type Access struct {
	Process string
	Number  int
}

// Request is one request of a recorded script.
type Request struct {
	Interval     // contains all of its effects
	Actor        int
	Kind, Text   string
	Sends        []Access
	Completion   Access // entered after the reply was received
	Reads        []Read
	Writes       []Write
	Observations []Observation
	IsFromCopy   bool // answered by a replica or a cache
}

// Truth holds the requests of a recording. Those of one actor, which is a thread or a script with
// its children, are in program order.
type Truth struct {
	Workload, Load string
	Seed           int
	Addresses      []string
	ActorCount     int
	Requests       []Request
	CheckCount     int // of verifyTruth
}

func (s Selector) matchesRow(row Row) bool {
	for column, values := range s.Where {
		if !slices.Contains(values, row[column]) {
			return false
		}
	}
	return len(row) > 0
}

// conflictsWith reports whether write adds or removes a selected row, or assigns a column that is read.
func (s Selector) conflictsWith(write *Write) bool {
	if s.Table != write.Table {
		return false
	}
	matchesBefore, matchesAfter := s.matchesRow(write.Before), s.matchesRow(write.After)
	if !matchesBefore || !matchesAfter {
		return matchesBefore != matchesAfter
	}
	return slices.Contains(s.Columns, allColumns) ||
		slices.ContainsFunc(write.Columns, func(column string) bool { return slices.Contains(s.Columns, column) })
}

// newSequenceWrite is the generation of an ID. No read selects it, so the ID can serve as its tick.
func newSequenceWrite(id int) Write { return Write{Table: "sequence", Tick: int64(id)} }

func selectRow(table, id string) Selector {
	return Selector{Table: table, Where: map[string][]string{idColumn: {id}}, Columns: []string{allColumns}}
}
