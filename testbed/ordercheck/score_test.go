package ordercheck

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"reprise/testbed/driver"
)

// history builds a truth. Request i is sent in access 2i, and completed in 2i+1, of its actor's process.
type history struct{ Truth }

func (h *history) addRequest(actor int, request Request) int {
	index, process := len(h.Requests), "script"+strconv.Itoa(actor)
	request.Actor, request.Sends, request.Completion = actor, []Access{{process, 2 * index}}, Access{process, 2*index + 1}
	h.Requests, h.ActorCount = append(h.Requests, request), max(h.ActorCount, actor+1)
	return index
}

func (h *history) addWrite(actor int, tick int64, before, after Row, columns ...string) int {
	write := Write{Table: keyTable, ID: after[idColumn], Before: before, After: after, Columns: columns, Tick: tick}
	return h.addRequest(actor, Request{Interval: Interval{tick, tick}, Writes: []Write{write}})
}

func (h *history) addRead(actor int, view Interval, selector Selector) int {
	return h.addRequest(actor, Request{Interval: view, Reads: []Read{{Selector: selector, Interval: view}}})
}

func (h *history) newEdge(from, to int, grade string) edge {
	getName := func(index int) string {
		return fmt.Sprintf("%s:%d", h.Requests[index].Sends[0].Process, h.Requests[index].Sends[0].Number)
	}
	return edge{Edge: driver.Edge{From: getName(from), To: getName(to), Origin: "inferred", Confidence: grade}}
}

func (h *history) scoreEdges(t *testing.T, edges ...edge) *Score {
	t.Helper()
	score := NewScore("test", "idle", 1)
	if err := score.addRecording(&h.Truth, edges); err != nil {
		t.Fatal(err)
	}
	return score
}

func sumOrderings(score *Score) (sum OrderingCounts) {
	for _, count := range score.Orderings {
		sum = OrderingCounts{sum.Total + count.Total, sum.Found + count.Found, sum.FoundWithoutGuesses + count.FoundWithoutGuesses}
	}
	return sum
}

// generateHistory returns a serial history of a key-value store, and its direct conflicts between actors.
func generateHistory(seed uint64) (h history, conflicts [][2]int) {
	random := rand.New(rand.NewPCG(seed, 0))
	lastWrites, readers := map[string][]int{}, map[string][]int{}
	for tick := int64(1); tick <= 400; tick++ {
		actor, key := random.IntN(4), strconv.Itoa(random.IntN(6))
		predecessors, index := lastWrites[key], len(h.Requests)
		if row := (Row{idColumn: key}); random.IntN(3) == 0 {
			h.addWrite(actor, tick, row, row)
			predecessors = append(predecessors, readers[key]...)
			lastWrites[key], readers[key] = []int{index}, nil
		} else {
			h.addRead(actor, Interval{tick, tick}, selectRow(keyTable, key))
			readers[key] = append(readers[key], index)
		}
		for _, predecessor := range predecessors {
			if h.Requests[predecessor].Actor != actor {
				conflicts = append(conflicts, [2]int{predecessor, index})
			}
		}
	}
	return h, conflicts
}

func TestStaleReadIsFoundOnlyByTrueStatement(t *testing.T) {
	var h history
	row := Row{idColumn: "1"}
	original := h.addRead(0, Interval{1, 1}, selectRow(keyTable, "1"))
	other := h.addRead(3, Interval{2, 2}, selectRow(keyTable, "1"))
	write := h.addWrite(1, 3, row, row)
	stale := h.addRead(2, Interval{1, 1}, selectRow(keyTable, "1"))
	h.Requests[stale].Last, h.Requests[stale].IsFromCopy = 4, true
	newRuleEdge := func(from, to int, rule string) edge {
		added := h.newEdge(from, to, "guess")
		added.Rule, added.IsRejected = rule, rule == staleReadRule
		return added
	}
	for _, test := range []struct {
		stated                 edge
		foundCount, wrongCount int
	}{
		{newRuleEdge(stale, write, staleReadRule), 1, 0},
		{newRuleEdge(original, stale, cachedCopyRule), 1, 0},
		{newRuleEdge(other, stale, cachedCopyRule), 0, 1},
		{newRuleEdge(write, stale, "write_read"), 0, 1},
	} {
		score := h.scoreEdges(t, h.newEdge(original, write, "likely"), h.newEdge(other, write, "likely"), test.stated)
		if count := score.Orderings[staleReadWrite]; count.Total != 1 || count.Found != test.foundCount || score.Edges[2].Wrong != test.wrongCount {
			t.Errorf("%+v gives %+v and %d wrong guesses, expected %d found and %d wrong", test.stated, count, score.Edges[2].Wrong, test.foundCount, test.wrongCount)
		}
	}
}

func TestRandomHistories(t *testing.T) {
	for seed := range uint64(20) {
		h, conflicts := generateHistory(seed)
		var exact, reversed, chain []edge
		for _, pair := range conflicts {
			exact, reversed = append(exact, h.newEdge(pair[0], pair[1], "proven")), append(reversed, h.newEdge(pair[1], pair[0], "likely"))
		}
		for index := 1; index < len(h.Requests); index++ {
			chain = append(chain, h.newEdge(index-1, index, "guess"))
		}
		count := len(conflicts)
		for _, test := range []struct {
			name              string
			edges             []edge
			expectedEdges     [4]EdgeCounts
			expectedOrderings OrderingCounts
		}{
			{"no edges", nil, [4]EdgeCounts{}, OrderingCounts{count, 0, 0}},
			{"each conflict twice", append(exact, exact...), [4]EdgeCounts{{Total: count}}, OrderingCounts{count, count, count}},
			{"a chain of guesses", chain, [4]EdgeCounts{2: {Total: len(chain)}}, OrderingCounts{count, count, 0}},
			{"reversed", reversed, [4]EdgeCounts{1: {Total: count, Wrong: count, WrongConflicting: count}}, OrderingCounts{count, 0, 0}},
		} {
			score := h.scoreEdges(t, test.edges...)
			if score.Edges != test.expectedEdges {
				t.Errorf("seed %d, %s: edge counts are %+v, expected %+v", seed, test.name, score.Edges, test.expectedEdges)
			}
			if actual := sumOrderings(score); actual != test.expectedOrderings {
				t.Errorf("seed %d, %s: ordering counts are %+v, expected %+v", seed, test.name, actual, test.expectedOrderings)
			}
		}
	}
}

func TestVerdicts(t *testing.T) {
	inVLAN := func(vlan string, columns ...string) Selector {
		return Selector{Table: keyTable, Where: map[string][]string{"vlan": {vlan}}, Columns: columns}
	}
	before, after := Row{idColumn: "1", "vlan": "10"}, Row{idColumn: "1", "vlan": "20"}
	for _, test := range []struct {
		name                  string
		view                  Interval // the write is at tick 10
		selector              Selector
		expected              EdgeCounts // of an edge from the write to the read
		expectedOrderingCount int
		expectedUnknownCount  int
	}{
		{"row leaves the predicate", Interval{12, 14}, inVLAN("10"), EdgeCounts{Total: 1}, 1, 0},
		{"older snapshot", Interval{4, 6}, inVLAN("20"), EdgeCounts{Total: 1, Wrong: 1, WrongConflicting: 1}, 1, 0},
		{"commit during the read", Interval{8, 12}, inVLAN("20"), EdgeCounts{Total: 1, Unknown: 1}, 0, 1},
		{"other rows, earlier", Interval{4, 6}, inVLAN("30", allColumns), EdgeCounts{Total: 1, Wrong: 1}, 0, 0},
		{"other column", Interval{12, 14}, Selector{keyTable, map[string][]string{idColumn: {"1"}}, []string{"name"}}, EdgeCounts{Total: 1}, 0, 0},
	} {
		var h history
		write, read := h.addWrite(0, 10, before, after, "vlan"), h.addRead(1, test.view, test.selector)
		score := h.scoreEdges(t, h.newEdge(write, read, "proven"))
		if score.Edges[0] != test.expected || sumOrderings(score).Total != test.expectedOrderingCount || score.UnknownPairCount != test.expectedUnknownCount {
			t.Errorf("%s: counts are %+v with %d unknown pairs, expected %+v", test.name, score.Counts, score.UnknownPairCount, test)
		}
	}
}

func TestRejectedEdgeOrdersNothing(t *testing.T) {
	var h history
	row := Row{idColumn: "1"}
	rejected := h.newEdge(h.addWrite(0, 2, row, row), h.addWrite(1, 4, row, row), "guess")
	rejected.IsRejected = true
	if actual, expected := sumOrderings(h.scoreEdges(t, rejected)), (OrderingCounts{Total: 1}); actual != expected {
		t.Errorf("ordering counts are %+v, expected %+v", actual, expected)
	}
}

func TestThreadsAreOrderedOnlyThroughReplies(t *testing.T) {
	for completion, expectedFoundCount := range map[int]int{2: 1, 4: 0} {
		var h history
		row := Row{idColumn: "1"}
		first, second := h.addWrite(0, 2, row, row), h.addWrite(1, 4, row, row)
		h.Requests[first].Sends, h.Requests[first].Completion = []Access{{"threads", 1}}, Access{"threads", completion}
		h.Requests[second].Sends, h.Requests[second].Completion = []Access{{"threads", 3}}, Access{"threads", 5}
		if actual := sumOrderings(h.scoreEdges(t)).Found; actual != expectedFoundCount {
			t.Errorf("completion at access %d: %d orderings found, expected %d", completion, actual, expectedFoundCount)
		}
	}
}

func TestVerifyTruthRejectsUnexplainedValue(t *testing.T) {
	for tick, isConsistent := range map[int64]bool{3: true, 5: false} {
		var h history
		h.addWrite(0, 2, nil, Row{idColumn: "1", "value": "old"})
		h.addWrite(0, 4, nil, Row{idColumn: "1", "value": "new"})
		h.addRequest(1, Request{Observations: []Observation{{keyTable, "1", "value", "old", Interval{tick, tick}}}})
		if _, err := verifyTruth(&h.Truth); (err == nil) != isConsistent {
			t.Errorf("read of the old value at tick %d: error is %v, expected consistency: %t", tick, err, isConsistent)
		}
	}
}

func TestExamplesShowBothRequests(t *testing.T) {
	var h history
	row := Row{idColumn: "1"}
	first, second := h.addWrite(0, 2, row, row), h.addWrite(1, 4, row, row)
	h.Requests[first].Text, h.Requests[second].Text = "SET 1 a", "SET 1 b"
	var output strings.Builder
	h.scoreEdges(t, h.newEdge(second, first, "likely")).PrintExamples(&output)
	for text, expectedCount := range map[string]int{"wrong likely": 1, "missed": 1, "SET 1 a": 2, "SET 1 b": 2} {
		if count := strings.Count(output.String(), text); count != expectedCount {
			t.Errorf("%q occurs %d times, expected %d:\n%s", text, count, expectedCount, &output)
		}
	}
}

func TestPeerOrderEdgeIsJudgedByTheOrderOfItsSends(t *testing.T) {
	var h history
	for tick, actor := range []int{0, 1, 1} {
		h.addRead(actor, Interval{int64(tick), int64(tick)}, selectRow(keyTable, "1"))
	}
	// Request 1 may have been sent before request 0, but request 2 was sent after the reply to request 1.
	for ends, expectedWrongCount := range map[[2]int]int{{0, 1}: 0, {1, 0}: 0, {2, 0}: 1} {
		stated := h.newEdge(ends[0], ends[1], "guess")
		stated.Rule = peerOrderRule
		if score := h.scoreEdges(t, stated); score.Edges[len(grades)].Total != 1 || score.Edges[len(grades)].Wrong != expectedWrongCount {
			t.Errorf("the edge %v gives %+v, expected %d wrong of 1", ends, score.Edges[len(grades)], expectedWrongCount)
		}
	}
}
