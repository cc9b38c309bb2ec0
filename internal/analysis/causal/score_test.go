package causal_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
)

// trueRequest is one line of a service's own order, which inference never sees.
type trueRequest struct {
	client  string // the local address of the connection
	ordinal int    // within the connection, from 1
	key     string
	isWrite bool
}

// scoredRequest is a request of the recording at its true position.
type scoredRequest struct {
	trueRequest
	id             traffic.RequestID
	wallTime       int64
	isAcknowledged bool
}

type ratio struct {
	count, total int
}

func (r *ratio) addSample(isCounted bool) {
	if r.total++; isCounted {
		r.count++
	}
}

func (r ratio) getPercent() float64 { return 100 * float64(r.count) / float64(r.total) }

func (r ratio) String() string { return fmt.Sprintf("%.2f%% of %d", r.getPercent(), r.total) }

// recall is the share of true orderings between scripts that each method finds.
type recall struct {
	all, withoutGuesses, timestamps ratio
}

type score struct {
	precision                  map[infer.Confidence]*ratio
	readsAndWrites, writesOnly recall
	rejectedCount              int
	// wrongEdges describes the wrong edges that are not guesses. wrongTimingCount of them rest on disjoint times.
	wrongEdges       []string
	wrongTimingCount int
}

func (s *score) String() string {
	var text strings.Builder
	for _, confidence := range []infer.Confidence{infer.Proven, infer.Likely, infer.Guess} {
		fmt.Fprintf(&text, "\n  %-6s right: %v", confidence, s.precision[confidence])
	}
	for index, found := range []recall{s.readsAndWrites, s.writesOnly} {
		fmt.Fprintf(&text, "\n  %s found: %v; without guesses %.2f%%; by timestamp %.2f%%",
			[]string{"write-read and read-write", "write-write"}[index], found.all, found.withoutGuesses.getPercent(), found.timestamps.getPercent())
	}
	return fmt.Sprintf("%s\n  rejected: %d", &text, s.rejectedCount)
}

// requirePrecision checks the promises about grades.
func (s *score) requirePrecision(t *testing.T) {
	t.Helper()
	t.Log(s)
	for _, description := range s.wrongEdges {
		t.Log("wrong edge:", description)
	}
	if proven := s.precision[infer.Proven]; proven.count != proven.total {
		t.Errorf("%d proven edges are wrong", proven.total-proven.count)
	}
	if likely := s.precision[infer.Likely]; likely.getPercent() < 99.9 {
		t.Errorf("likely edges are right in %v, expected 99.9%%", likely)
	}
	if s.precision[infer.Proven].total+s.precision[infer.Likely].total == 0 {
		t.Error("no edge is proven or likely")
	}
}

func (s *score) requireRecall(t *testing.T, minPercent float64) {
	t.Helper()
	if found := s.readsAndWrites.all; found.total == 0 || found.getPercent() < minPercent {
		t.Errorf("found %v write-read and read-write orderings, expected %v%%", found, minPercent)
	}
}

// matchRequests finds each true request in the recording.
func matchRequests(t *testing.T, log event.Log, index *causal.Index, truth []trueRequest) []scoredRequest {
	t.Helper()
	recorded := map[trueRequest]scoredRequest{}
	for processIndex, process := range log.ListProcesses() {
		clock := access.NewClock(log, process.Script)
		err := index.ReadRequests(t.Context(), processIndex, func(request *traffic.Request) {
			recorded[trueRequest{client: request.Connection.Local.String(), ordinal: int(request.Connection.RequestCount)}] = scoredRequest{
				id: request.ID, wallTime: clock.GetWallTime(request.Send.Last.Time).UnixNano(), isAcknowledged: request.Outcome != protocol.OutcomeUnknown,
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	requests := make([]scoredRequest, len(truth))
	for position, expected := range truth {
		request, isRecorded := recorded[trueRequest{client: expected.client, ordinal: expected.ordinal}]
		if !isRecorded {
			t.Fatalf("the recording lacks %+v", expected)
		}
		request.trueRequest = expected
		requests[position] = request
	}
	return requests
}

// listPredecessors returns, by true position, the requests that edges of minConfidence
// and the order of each single-threaded script put directly before a request.
func listPredecessors(requests []scoredRequest, edges []causal.Edge, minConfidence infer.Confidence) [][]int {
	positions, predecessors := map[traffic.RequestID]int{}, make([][]int, len(requests))
	byNumber := make([]int, len(requests))
	for position, request := range requests {
		positions[request.id], byNumber[position] = position, position
	}
	slices.SortFunc(byNumber, func(first, second int) int { return int(requests[first].id.Number) - int(requests[second].id.Number) })
	lastAcknowledged := map[int]int{}
	for _, position := range byNumber {
		process := requests[position].id.Process
		if previous, hasPrevious := lastAcknowledged[process]; hasPrevious {
			predecessors[position] = append(predecessors[position], previous)
		}
		if requests[position].isAcknowledged {
			lastAcknowledged[process] = position
		}
	}
	for _, edge := range edges {
		from, hasFrom := positions[edge.FromRequest]
		if to, hasTo := positions[edge.ToRequest]; hasFrom && hasTo && !edge.IsRejected && edge.Confidence >= minConfidence {
			predecessors[to] = append(predecessors[to], from)
		}
	}
	return predecessors
}

// newReachability returns a function that reports whether a path leads from one position to another.
func newReachability(t *testing.T, requests []scoredRequest, predecessors [][]int, processCount int) func(from, to int) bool {
	t.Helper()
	clocks := make([][]uint32, len(requests)) // the latest acknowledged request of each process
	isVisiting := make([]bool, len(requests))
	var computeClock func(position int) []uint32
	computeClock = func(position int) []uint32 {
		if clocks[position] != nil {
			return clocks[position]
		}
		if isVisiting[position] {
			t.Fatalf("the accepted edges have a cycle through %+v", requests[position])
		}
		isVisiting[position] = true
		clock := make([]uint32, processCount)
		for _, predecessor := range predecessors[position] {
			for process, number := range computeClock(predecessor) {
				clock[process] = max(clock[process], number)
			}
		}
		if request := requests[position]; request.isAcknowledged {
			clock[request.id.Process] = request.id.Number
		}
		clocks[position] = clock
		return clock
	}
	return func(from, to int) bool {
		id := requests[from].id
		return slices.Contains(predecessors[to], from) || requests[from].isAcknowledged && computeClock(to)[id.Process] >= id.Number
	}
}

// scoreIndex compares the inferred edges with the true order.
func scoreIndex(t *testing.T, log event.Log, truth []trueRequest) *score {
	t.Helper()
	return scoreConfiguredIndex(t, log, truth, infer.Config{})
}

func scoreConfiguredIndex(t *testing.T, log event.Log, truth []trueRequest, config infer.Config) *score {
	t.Helper()
	return scoreOpenIndex(t, log, truth, openIndex(t, log, config))
}

func scoreOpenIndex(t *testing.T, log event.Log, truth []trueRequest, index *causal.Index) *score {
	t.Helper()
	requests, edges := matchRequests(t, log, index, truth), listEdges(t, index)
	result := &score{precision: map[infer.Confidence]*ratio{infer.Proven: {}, infer.Likely: {}, infer.Guess: {}}}
	positions := map[traffic.RequestID]int{}
	for position, request := range requests {
		positions[request.id] = position
	}
	for _, edge := range edges {
		from, hasFrom := positions[edge.FromRequest]
		if to, hasTo := positions[edge.ToRequest]; hasFrom && hasTo {
			result.precision[edge.Confidence].addSample(from < to)
			if from > to && edge.Confidence > infer.Guess {
				result.wrongEdges = append(result.wrongEdges, fmt.Sprintf("%s %s %s %q: %+v, %+v", edge.Rule, edge.Confidence, edge.Key, edge.Evidence, requests[from], requests[to]))
				if edge.Evidence.Basis == infer.BasisDisjoint {
					result.wrongTimingCount++
				}
			}
		}
		if edge.IsRejected {
			result.rejectedCount++
		}
	}
	processCount := len(log.ListProcesses())
	isFound := newReachability(t, requests, listPredecessors(requests, edges, infer.Guess), processCount)
	isFoundWithoutGuesses := newReachability(t, requests, listPredecessors(requests, edges, infer.Likely), processCount)
	addOrdering := func(found *recall, from, to int) {
		if requests[from].id.Process != requests[to].id.Process {
			found.all.addSample(isFound(from, to))
			found.withoutGuesses.addSample(isFoundWithoutGuesses(from, to))
			found.timestamps.addSample(requests[from].wallTime < requests[to].wallTime)
		}
	}
	lastWrites, reads := map[string]int{}, map[string][]int{}
	for position, request := range requests {
		lastWrite, hasWrite := lastWrites[request.key]
		if !request.isWrite {
			if reads[request.key] = append(reads[request.key], position); hasWrite {
				addOrdering(&result.readsAndWrites, lastWrite, position)
			}
			continue
		}
		if hasWrite {
			addOrdering(&result.writesOnly, lastWrite, position)
		}
		for _, read := range reads[request.key] {
			addOrdering(&result.readsAndWrites, read, position)
		}
		lastWrites[request.key], reads[request.key] = position, nil
	}
	return result
}
