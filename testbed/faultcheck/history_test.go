package faultcheck

import (
	"slices"
	"testing"

	"reprise/testbed/driver"
)

// newLostUpdate returns the log and the rows of two concurrent writers that read one value and then both overwrite it.
// Each request is two accesses, so those of concurrent writer a start at 1, 3 and 5, and those of concurrent writer b at 1 and 3.
func newLostUpdate() (requests []request, rows []Row) {
	var hidden service
	counts := map[string]int{}
	for _, next := range []request{
		{ConcurrentWriter: "a", Command: "SET", Value: "a:1"}, {ConcurrentWriter: "b", Command: "GET"}, {ConcurrentWriter: "a", Command: "GET"},
		{ConcurrentWriter: "b", Command: "SET", Value: "b:1"}, {ConcurrentWriter: "a", Command: "SET", Value: "a:2"},
	} {
		next.Key = "key"
		next = hidden.applyRequest(next)
		for index, payload := range []string{next.encode(), next.encodeReply()} {
			counts[next.ConcurrentWriter]++
			row := driver.DumpRow{Process: next.ConcurrentWriter, Access: counts[next.ConcurrentWriter], Call: []string{"sendto", "recvfrom"}[index], Payload: []byte(payload)}
			rows = append(rows, Row{DumpRow: row, Result: new(int64(len(payload)))})
		}
	}
	return hidden.requests, rows
}

func TestOrderingsOfALostUpdate(t *testing.T) {
	requests, rows := newLostUpdate()
	expected := []ordering{
		{accessID{"a", 1}, accessID{"b", 1}, accessID{"b", 2}, originInferred},
		{accessID{"a", 3}, accessID{"b", 3}, accessID{"b", 4}, ""},
		{accessID{"b", 1}, accessID{"a", 5}, accessID{"a", 6}, ""},
	}
	if actual := newHistory(newVerdict(), requests, rows).listOrderings(); !slices.Equal(actual, expected) {
		t.Errorf("orderings are %v, expected %v", actual, expected)
	}
}

func TestHistoryFindsEachDefect(t *testing.T) {
	newEdge := func(from, to, origin, confidence string) driver.Edge {
		return driver.Edge{From: from, To: to, Origin: origin, Confidence: confidence}
	}
	writeRead := newEdge("a:1", "b:1", originInferred, "proven")
	rejected := writeRead
	rejected.IsRejected = true
	for name, test := range map[string]struct {
		isDefect bool
		rowCount int
		edges    []driver.Edge
	}{
		"faithful":          {false, 10, []driver.Edge{writeRead}},
		"wrong guess":       {false, 10, []driver.Edge{writeRead, newEdge("a:5", "b:3", originInferred, "guess")}},
		"wrong likely edge": {true, 10, []driver.Edge{writeRead, newEdge("a:5", "b:3", originInferred, "likely")}},
		"unlabeled edge":    {true, 10, []driver.Edge{writeRead, newEdge("b:3", "a:5", originRecorded, "recorded")}},
		"missing edge":      {true, 10, []driver.Edge{newEdge("a:1", "b:3", originInferred, "likely")}},
		"rejected edge":     {true, 10, []driver.Edge{rejected}},
		"missing request":   {true, 8, []driver.Edge{writeRead}},
	} {
		requests, rows := newLostUpdate()
		verdict := newVerdict()
		history := newHistory(verdict, requests, rows[:test.rowCount])
		checkListing(verdict, history.listOrderings(), test.edges)
		history.checkLabels(verdict, test.edges)
		if (len(verdict.Violations) > 0) != test.isDefect {
			t.Errorf("%s: violations are %v, expected any: %t", name, verdict.Violations, test.isDefect)
		}
	}
}
