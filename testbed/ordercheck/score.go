package ordercheck

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"reprise/testbed/driver"
)

// An edge of staleReadRule says that a read missed a write. One of cachedCopyRule says that two requests got one response.
const staleReadRule, cachedCopyRule = "stale_read", "cached_copy"

// An edge of unseenConflictRule guesses only that its requests conflict. Counting it among the guesses would hide their error rate.
const unseenConflictRule = "unseen_conflict"

// An edge of peerOrderRule orders two sends, and says nothing of their effects. It counts with those of unseenConflictRule, and is no part of a path.
const peerOrderRule = "peer_order"

var grades = []string{"proven", "likely", "guess"}

// edge is a line of `edges --json`.
type edge struct {
	driver.Edge
	Evidence string `json:"evidence"`
}

// claim identifies an edge for counting, so that one pair of requests counts once however many keys it shares.
type claim struct{ from, to, grade int }

// EdgeCounts counts the inferred edges of one grade.
type EdgeCounts struct {
	Total, Wrong, Unknown int
	WrongConflicting      int // the wrong edges whose requests do not commute
}

// OrderingCounts counts the true orderings of one type.
type OrderingCounts struct{ Total, Found, FoundWithoutGuesses int }

// Counts are the figures of all requests or of one kind.
type Counts struct {
	Edges     [4]EdgeCounts // in the order of grades, and then those of unseenConflictRule and peerOrderRule
	Orderings [orderingTypeCount]OrderingCounts
}

// Score accumulates the results of recordings of one workload and load.
type Score struct {
	Counts
	Workload, Load                  string
	RecordingCount, RequestCount    int
	CheckCount                      int
	RejectedCount, UnknownPairCount int
	Kinds                           map[string]*Counts
	LiveResults                     map[string]int
	Examples                        map[string][]string // by category
	exampleLimit                    int
}

// NewScore returns an empty score that keeps exampleLimit examples of each category.
func NewScore(workload, load string, exampleLimit int) *Score {
	return &Score{
		Workload: workload, Load: load, exampleLimit: exampleLimit,
		Kinds: map[string]*Counts{}, LiveResults: map[string]int{}, Examples: map[string][]string{},
	}
}

// listCounts returns the totals and the counts of each distinct kind.
func (s *Score) listCounts(kinds ...string) []*Counts {
	counts := []*Counts{&s.Counts}
	for _, kind := range slices.Compact(kinds) {
		if s.Kinds[kind] == nil {
			s.Kinds[kind] = &Counts{}
		}
		counts = append(counts, s.Kinds[kind])
	}
	return counts
}

func (s *Score) addExample(category, detail string, truth *Truth, requests ...int) {
	if len(s.Examples[category]) >= s.exampleLimit {
		return
	}
	text := fmt.Sprintf("seed %d: %s", truth.Seed, detail)
	for _, index := range requests {
		request := truth.Requests[index]
		text += fmt.Sprintf("\n      %s:%d, ticks %d-%d, %s: %s",
			request.Sends[0].Process, request.Sends[0].Number, request.First, request.Last, request.Kind, request.Text)
	}
	s.Examples[category] = append(s.Examples[category], text)
}

func parseAccess(name string) (Access, error) {
	separator := strings.LastIndexByte(name, ':')
	number, err := strconv.Atoi(name[separator+1:])
	if err != nil || separator < 0 {
		return Access{}, fmt.Errorf("access %q is not PROCESS:NUMBER", name)
	}
	return Access{name[:separator], number}, nil
}

// addRecording scores the edges of one recording.
func (s *Score) addRecording(truth *Truth, edges []edge) error {
	s.RecordingCount++
	s.CheckCount += truth.CheckCount
	s.RequestCount += len(truth.Requests)
	sent := map[Access][]int{}
	for index, request := range truth.Requests {
		for _, send := range request.Sends {
			sent[send] = append(sent[send], index)
		}
	}
	order := newGraph(truth)
	counted := map[claim]bool{}
	for _, edge := range edges {
		from, fromError := parseAccess(edge.From)
		to, toError := parseAccess(edge.To)
		if err := cmp.Or(fromError, toError); err != nil {
			return err
		}
		if edge.Rule == peerOrderRule {
			s.addPeerOrderEdge(truth, edge, from, to)
			continue
		}
		sources, targets := filterByKey(truth, sent[from], edge.Key), filterByKey(truth, sent[to], edge.Key)
		if edge.Origin == "recorded" {
			order.addArc(order.getNode(from), order.getNode(to), false)
			continue
		}
		if len(sources)+len(targets) == 0 { // of another channel, such as a file
			continue
		}
		if err := s.addEdge(truth, edge, sources, targets, counted); err != nil {
			return err
		}
		if edge.Rule == staleReadRule || edge.Rule == cachedCopyRule {
			order.addStaleRead(edge.Rule, sources, targets)
		}
		if edge.IsRejected {
			s.RejectedCount += countIf(edge.Rule != staleReadRule)
			continue
		}
		order.addInferredEdge(from, to, sources, targets, edge.Confidence == "guess")
	}
	order.addProcessOrder()
	s.addOrderings(truth, order)
	return nil
}

// addPeerOrderEdge counts an edge as wrong if a request that was sent at or after to took effect before one that was complete at from.
func (s *Score) addPeerOrderEdge(truth *Truth, edge edge, from, to Access) {
	completed, sent := -1, -1
	for index := range truth.Requests {
		request := &truth.Requests[index]
		if end := request.Completion; end.Process == from.Process && end.Number <= from.Number && (completed < 0 || request.First > truth.Requests[completed].First) {
			completed = index
		}
		if start := request.Sends[0]; start.Process == to.Process && start.Number >= to.Number && (sent < 0 || request.Last < truth.Requests[sent].Last) {
			sent = index
		}
	}
	s.RejectedCount += countIf(edge.IsRejected)
	s.Edges[len(grades)].Total++
	if completed >= 0 && sent >= 0 && compareIntervals(truth.Requests[completed].Interval, truth.Requests[sent].Interval) == wrong {
		s.Edges[len(grades)].Wrong++
		s.addExample("wrong "+peerOrderRule, fmt.Sprintf("%s -> %s: %s", edge.From, edge.To, edge.Evidence), truth, completed, sent)
	}
}

// filterByKey returns those requests of one send that use key, or all if none does.
func filterByKey(truth *Truth, requests []int, key string) []int {
	matches := slices.DeleteFunc(slices.Clone(requests), func(index int) bool {
		request := &truth.Requests[index]
		return !slices.ContainsFunc(request.Writes, func(write Write) bool { return key != "" && write.ID == key }) &&
			!slices.ContainsFunc(request.Reads, func(read Read) bool { return slices.Contains(read.Where[idColumn], key) })
	})
	if len(matches) == 0 {
		return requests
	}
	return matches
}

// addEdge judges an edge by the conflicts between its requests or, if they commute, by their ticks.
func (s *Score) addEdge(truth *Truth, edge edge, sources, targets []int, counted map[claim]bool) error {
	grade := slices.Index(grades, edge.Confidence)
	if grade < 0 {
		return fmt.Errorf("edge %s -> %s has confidence %q, expected one of %v", edge.From, edge.To, edge.Confidence, grades)
	}
	if edge.Rule == unseenConflictRule {
		grade = len(grades)
	}
	if len(sources) > 0 && len(targets) > 0 {
		stated := claim{sources[0], targets[0], grade}
		if counted[stated] {
			return nil
		}
		counted[stated] = true
	}
	byConflict, byTicks := noConflict, noConflict
	var kinds []string
	for _, source := range sources {
		for _, target := range targets {
			from, to := &truth.Requests[source], &truth.Requests[target]
			byConflict, byTicks = max(byConflict, compareConflicts(from, to)), max(byTicks, compareIntervals(from.Interval, to.Interval))
			kinds = []string{from.Kind, to.Kind}
		}
	}
	result := cmp.Or(byConflict, byTicks, unknown)
	if edge.Rule == cachedCopyRule && len(sources) > 0 && len(targets) > 0 {
		if result = wrong; isCopy(&truth.Requests[sources[0]], &truth.Requests[targets[0]]) {
			result = right
		}
	}
	for _, counts := range s.listCounts(kinds...) {
		count := &counts.Edges[grade]
		count.Total++
		count.Wrong += countIf(result == wrong)
		count.WrongConflicting += countIf(byConflict == wrong)
		count.Unknown += countIf(result == unknown)
	}
	if result == wrong {
		category := "wrong " + edge.Confidence
		if byConflict == noConflict {
			category += " between requests that commute"
		}
		s.addExample(category, fmt.Sprintf("%s on %q: %s", edge.Rule, edge.Key, edge.Evidence), truth, slices.Concat(sources, targets)...)
	}
	return nil
}

// isCopy reports whether a cache answered second with the response that first got.
func isCopy(first, second *Request) bool { return second.IsFromCopy && first.First == second.First }

func (s *Score) addOrderings(truth *Truth, order *graph) {
	set := findOrderings(truth)
	s.UnknownPairCount += len(set.unknownPairs)
	withGuesses, withoutGuesses := order.computePaths(true), order.computePaths(false)
	for _, pair := range slices.SortedFunc(maps.Keys(set.kinds), func(a, b ordering) int {
		return cmp.Or(a.from-b.from, a.to-b.to, int(a.class-b.class))
	}) {
		isFound := withGuesses.isBefore(pair.from, pair.to) || pair.class == staleReadWrite && order.statesMissedWrite(withGuesses, pair.from, pair.to)
		for _, counts := range s.listCounts(set.kinds[pair]) {
			count := &counts.Orderings[pair.class]
			count.Total++
			count.Found += countIf(isFound)
			count.FoundWithoutGuesses += countIf(withoutGuesses.isBefore(pair.from, pair.to))
		}
		if !isFound {
			s.addExample("missed "+set.kinds[pair], orderingNames[pair.class], truth, pair.from, pair.to)
		}
	}
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
