package infer_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
)

var seedCount = flag.Int("seeds", 1, "number of histories of each simulated workload")

// workload describes closed-loop clients of a linearizable store whose keys start with the value v0.
type workload struct {
	processCount, sendCount, keyCount, valueCount int
	// A send has up to pipelineSize requests, which the store executes in batches of batchSize.
	pipelineSize, batchSize int
	// kinds are drawn uniformly: get, set, mget, mset, cas, scan, clear and script.
	kinds []string
	// queueTime and replyTime are the mean delays before and after an effect, in nanoseconds.
	queueTime, replyTime float64
}

// simulatedRequest has its position in the true order, and the keys that it really used.
type simulatedRequest struct {
	request
	kind                  string
	keys                  []int
	value                 string
	effect                int64
	position              int
	readKeys, writtenKeys []int
	result                string
}

func formatKey(key int) string { return fmt.Sprintf("k%04d", key) }

// execute applies the request to values, and sets what it returned and what a decoder would emit.
func (r *simulatedRequest) execute(values []string) {
	r.operations, r.readKeys, r.writtenKeys, r.result = nil, nil, nil, ""
	first, last := slices.Min(r.keys), min(slices.Min(r.keys)+4, len(values))
	read := func(key int, isEmitted bool) {
		if r.readKeys, r.result = append(r.readKeys, key), r.result+values[key]; isEmitted {
			r.operations = append(r.operations, newRead(formatKey(key), values[key]))
		}
	}
	write := func(key int, value string) { r.writtenKeys, values[key] = append(r.writtenKeys, key), value }
	switch r.kind {
	case "get", "mget":
		for _, key := range r.keys {
			read(key, true)
		}
	case "set", "mset":
		for _, key := range r.keys {
			write(key, r.value)
			r.operations = append(r.operations, newWrite(formatKey(key), r.value))
		}
	case "cas":
		if read(first, false); values[first] != "v1" {
			r.result, r.operations = "rejected", []protocol.Operation{{Kind: protocol.KindRead, Key: []byte(formatKey(first)), Previous: protocol.NewValue([]byte("v1")), Rejection: protocol.RejectionCondition}}
			return
		}
		write(first, r.value)
		r.operations = []protocol.Operation{modifyOperation(newOperation(protocol.KindCompareAndSet, formatKey(first), r.value), func(o *protocol.Operation) { o.Previous = protocol.NewValue([]byte("v1")) })}
	case "scan":
		r.operations = []protocol.Operation{newRange(protocol.KindRead, formatKey(first), formatKey(last))}
		for key := first; key < last; key++ {
			read(key, values[key] != absent)
		}
	case "clear":
		r.operations = []protocol.Operation{newRange(protocol.KindDelete, formatKey(first), formatKey(last))}
		for key := first; key < last; key++ {
			write(key, absent)
		}
	case "script":
		write(first, r.value)
		r.isOpaque = true
	}
}

func (w workload) newValues() []string { return slices.Repeat([]string{"v0"}, w.keyCount) }

// simulate returns the recording, and its requests in their true order.
func (w workload) simulate(seed uint64) (*recording, []*simulatedRequest) {
	random := rand.New(rand.NewPCG(seed, 0))
	keys := rand.NewZipf(random, 1.01, 1, uint64(w.keyCount-1))
	drawDelay := func(mean float64) int64 { return 1000 + int64(random.ExpFloat64()*mean) }
	var requests []*simulatedRequest
	for process := range w.processCount {
		now := int64(0)
		for range w.sendCount {
			start, first := now+drawDelay(10_000), len(requests)
			now = start
			for index := range 1 + random.IntN(w.pipelineSize) {
				added := &simulatedRequest{request: request{process: process, start: start}, kind: w.kinds[random.IntN(len(w.kinds))], value: fmt.Sprint("v", random.IntN(w.valueCount))}
				if added.keys = []int{int(keys.Uint64())}; added.kind[0] == 'm' {
					added.keys = slices.Compact(slices.Sorted(slices.Values(append(added.keys, int(keys.Uint64()), int(keys.Uint64())))))
				}
				if index%w.batchSize == 0 {
					now += drawDelay(w.queueTime)
				}
				added.effect, requests = now, append(requests, added)
			}
			now += drawDelay(w.replyTime)
			for _, sent := range requests[first:] {
				sent.end = now
			}
		}
	}
	ordered, values, recorded := slices.Clone(requests), w.newValues(), newRecording()
	slices.SortStableFunc(ordered, func(first, second *simulatedRequest) int { return cmp.Compare(first.effect, second.effect) })
	for position, executed := range ordered {
		executed.position, executed.name = position, fmt.Sprint(position)
		executed.execute(values)
	}
	recorded.context.Addresses[0].HasManyBatches = w.pipelineSize > 1
	for _, sent := range requests {
		recorded.addRequest(&sent.request)
	}
	return recorded, ordered
}

// result scores the edges of one history.
type result struct {
	requestCount, edgeCount, guessCount, wrongGuessCount int
	orderingCount, foundCount, partCount                 int
	// isReproduced is true if the edges have no cycle, and a random order that they allow gives every reply.
	isReproduced bool
}

func (w workload) scoreHistory(t *testing.T, seed uint64, partSize int) (scored result) {
	t.Helper()
	recorded, requests := w.simulate(seed)
	recorded.partSize = partSize
	positions, predecessors, last := map[*request]int{}, make([][]int, len(requests)), map[int]int{}
	for position, current := range requests {
		if previous, hasPrevious := last[current.process]; hasPrevious {
			predecessors[position] = []int{previous}
		}
		positions[&current.request], last[current.process] = position, position
	}
	for _, edge := range recorded.inferEdges() {
		from, to := positions[recorded.getRequest(edge.From)], positions[recorded.getRequest(edge.To)]
		predecessors[to] = append(predecessors[to], from)
		if scored.edgeCount++; edge.Confidence == infer.Guess {
			if scored.guessCount++; from > to {
				scored.wrongGuessCount++
			}
		} else if from > to {
			t.Errorf("seed %d: wrong edge %+v from %s to %s", seed, edge, requests[from].kind, requests[to].kind)
		}
	}
	// clocks has, by request, the latest position of each process that precedes it.
	clocks, isVisited, values := make([][]int, len(requests)), make([]bool, len(requests)), w.newValues()
	scored.requestCount, scored.partCount, scored.isReproduced = len(requests), recorded.partCount, true
	var visit func(position int)
	visit = func(position int) {
		if isVisited[position] {
			scored.isReproduced = scored.isReproduced && clocks[position] != nil
			return
		}
		isVisited[position] = true
		clock := slices.Repeat([]int{-1}, w.processCount)
		for _, predecessor := range predecessors[position] {
			visit(predecessor)
			for process, latest := range clocks[predecessor] {
				clock[process] = max(clock[process], latest)
			}
		}
		replayed := *requests[position]
		replayed.execute(values)
		clock[replayed.process], clocks[position], scored.isReproduced = position, clock, scored.isReproduced && replayed.result == requests[position].result
	}
	for _, position := range rand.New(rand.NewPCG(seed, 1)).Perm(len(requests)) {
		visit(position)
	}
	lastWrites, reads := map[int][]int{}, map[int][]int{}
	for position, current := range requests {
		var earlier []int
		for _, key := range current.readKeys {
			earlier, reads[key] = append(earlier, lastWrites[key]...), append(reads[key], position)
		}
		for _, key := range current.writtenKeys {
			earlier, lastWrites[key], reads[key] = slices.Concat(earlier, lastWrites[key], reads[key]), []int{position}, nil
		}
		for _, from := range earlier {
			if process := requests[from].process; process != current.process {
				if scored.orderingCount++; clocks[position][process] >= from {
					scored.foundCount++
				}
			}
		}
	}
	return scored
}

func TestSimulatedWorkloads(t *testing.T) {
	t.Parallel()
	const unique = 1 << 40
	singles, atomics := []string{"get", "get", "set"}, []string{"get", "get", "set", "mget", "mset", "cas"}
	for _, test := range []struct {
		name string
		workload
		minRecall float64
		// isReproducible is false if the recording lacks some effects, or if values repeat so often that the search can exhaust its budget.
		isReproducible bool
	}{
		{"single keys", workload{8, 500, 20, 4, 1, 1, singles, 1e5, 1e5}, 97, true},
		{"late effects", workload{8, 500, 20, 4, 1, 1, singles, 2e5, 1e4}, 98.5, true},
		{"early effects", workload{8, 500, 20, 4, 1, 1, singles, 1e4, 2e5}, 99, true},
		{"many clients", workload{100, 60, 1000, 4, 1, 1, atomics, 1e5, 1e5}, 86, false},
		{"atomic requests", workload{8, 500, 20, 4, 1, 1, atomics, 1e5, 1e5}, 95, true},
		{"atomic requests with unique values", workload{8, 500, 20, unique, 1, 1, atomics, 1e5, 1e5}, 97, true},
		{"ranges", workload{8, 500, 20, 4, 1, 1, append(slices.Repeat(singles, 3), "scan", "scan", "clear"), 1e5, 1e5}, 95, false},
		{"opaque requests", workload{8, 500, 20, 4, 1, 1, append(slices.Repeat(singles, 3), "script"), 1e5, 1e5}, 94, false},
		{"short pipelines", workload{30, 20, 1000, 4, 32, 32, singles, 1e5, 1e5}, 78, false},
		{"long pipelines", workload{6, 10, 20, 4, 700, 350, singles, 1e5, 1e5}, 60, false},
		{"long pipelines on many keys", workload{6, 10, 600, 4, 700, 350, singles, 1e5, 1e5}, 90, false},
		{"long pipelines with unique values", workload{6, 10, 20, unique, 700, 350, singles, 1e5, 1e5}, 99, true},
		{"interleaved pipelines", workload{6, 100, 20, 4, 20, 1, singles, 1e4, 1e5}, 85, false},
		{"interleaved pipelines with unique values", workload{6, 100, 20, unique, 20, 1, singles, 1e4, 1e5}, 97, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var total result
			reproducedCount := 0
			for seed := range uint64(*seedCount) {
				scored := test.scoreHistory(t, seed, 0)
				total.requestCount, total.edgeCount = total.requestCount+scored.requestCount, total.edgeCount+scored.edgeCount
				total.guessCount, total.wrongGuessCount = total.guessCount+scored.guessCount, total.wrongGuessCount+scored.wrongGuessCount
				total.orderingCount, total.foundCount = total.orderingCount+scored.orderingCount, total.foundCount+scored.foundCount
				if scored.isReproduced {
					reproducedCount++
				}
			}
			recall, edgeRate := 100*float64(total.foundCount)/float64(total.orderingCount), float64(total.edgeCount)/float64(total.requestCount)
			t.Logf("%.2f%% found, %d of %d guesses wrong, %.2f edges per request, %d of %d reproduced", recall, total.wrongGuessCount, total.guessCount, edgeRate, reproducedCount, *seedCount)
			if recall < test.minRecall || test.isReproducible && reproducedCount < *seedCount {
				t.Errorf("expected %.1f%% found, and every history reproduced", test.minRecall)
			}
		})
	}
}

// Dividing a component makes no wrong grade, and loses almost no ordering.
func TestDividedComponents(t *testing.T) {
	t.Parallel()
	const partSize, maxLostShare = 1500, 0.002
	singles := []string{"get", "get", "set"}
	for name, current := range map[string]workload{
		"windows":                    {8, 1200, 300, 4, 1, 1, append(slices.Repeat(singles, 3), "scan", "scan", "clear"), 1e5, 1e5},
		"windows with unique values": {8, 1500, 3000, 1 << 40, 1, 1, append(slices.Repeat(singles, 3), "scan", "mset"), 1e5, 1e5},
		"windows of opaque requests": {8, 1600, 300, 1 << 40, 1, 1, append(slices.Repeat(singles, 9), "script"), 1e5, 1e5},
		"windows of pipelines":       {8, 500, 300, 1 << 40, 6, 1, singles, 2e4, 1e5},
		"shards":                     {8, 1600, 300, 4, 1, 1, append(slices.Repeat(singles, 1000), "scan", "clear", "script"), 1e5, 1e5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= uint64(*seedCount); seed++ {
				whole, divided := current.scoreHistory(t, seed, 0), current.scoreHistory(t, seed, partSize)
				t.Logf("of %d orderings, one search found %d and %d parts found %d", whole.orderingCount, whole.foundCount, divided.partCount, divided.foundCount)
				if divided.partCount < 2 || float64(whole.foundCount-divided.foundCount) > maxLostShare*float64(whole.orderingCount) {
					t.Errorf("seed %d: expected several parts that lose at most %g of the orderings", seed, maxLostShare)
				}
			}
		})
	}
}

// One stale read, in the first window, shows a cache. No edge into a read of a later window may rest on times.
func TestStaleReadWithdrawsGradesInAllWindows(t *testing.T) {
	t.Parallel()
	r := newRecording(infer.Address{Protocol: "store", HasDerivedState: true})
	r.partSize = 100
	for round := range int64(500) {
		written, observed := fmt.Sprint("v", round%4), fmt.Sprint("v", round%4)
		if round == 2 {
			observed = "v1"
		}
		r.add("write", 0, 100*round, 100*round+10, newWrite("key", written))
		r.add("read", 1, 100*round+50, 100*round+60, newRead("key", observed))
	}
	edges := slices.DeleteFunc(r.inferEdges(), func(edge infer.Edge) bool { return r.getRequest(edge.To).name != "read" })
	if r.partCount < 2 || len(edges) < 400 {
		t.Fatalf("%d parts have %d edges into reads, expected several parts and at least 400 edges", r.partCount, len(edges))
	}
	for _, edge := range edges {
		if edge.Confidence != infer.Guess {
			t.Fatalf("edge %+v is not a guess", edge)
		}
	}
}

// drawOperation returns an operation of any kind and footprint, whatever the state.
func drawOperation(random *rand.Rand) protocol.Operation {
	values := []string{absent, unknown, "0", "1", "long-value"}
	targets := []string{"a", "b", "a.x", "a.y", "", "t:id=1.x", "t:name=n.x", "t:", "/p/1", "/p?q"}
	operation := newOperation(protocol.Kind(1+random.IntN(int(protocol.KindUnsubscribe))), targets[random.IntN(len(targets))], values[random.IntN(len(values))])
	if random.IntN(2) == 0 {
		operation.Kind = protocol.KindRead + protocol.Kind(random.IntN(2))
	}
	isRare := func() bool { return random.IntN(12) == 0 }
	if isRare() {
		operation.Extent = protocol.Extent(random.IntN(int(protocol.ExtentDescendants) + 1))
	}
	if isRare() {
		operation.Revision, operation.StoreRevision, operation.Length = random.Int64N(9), random.Int64N(9), random.Int64N(3)
	}
	operation.IsUncertain, operation.IsIndirect, operation.MayBeStale, operation.Expires = isRare(), isRare(), isRare(), isRare()
	return operation
}

// No order explains these histories. The search must still end, and contradict no times.
func TestContradictoryHistories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40 * *seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRecording(infer.Address{Protocol: "store", HasDerivedState: seed%2 == 0}, infer.Address{Protocol: "store"})
		for process := range 4 {
			var start, end int64
			for range 8 {
				if end == infer.NoEnd {
					break
				} else if random.IntN(3) > 0 { // otherwise it continues a pipeline
					start = end + 1 + random.Int64N(20)
				}
				if end = max(start, end) + random.Int64N(50); random.IntN(30) == 0 {
					end = infer.NoEnd
				}
				added := &request{process: process, start: start, end: end, address: random.IntN(8) / 7, isOpaque: random.IntN(20) == 0}
				for count := random.IntN(3); count >= 0 && !added.isOpaque; count-- {
					added.operations = append(added.operations, drawOperation(random))
				}
				r.addRequest(added)
			}
		}
		for _, edge := range r.inferEdges() {
			if from, to := r.getRequest(edge.From), r.getRequest(edge.To); to.end < from.start && edge.Rule != infer.RuleStaleRead || from == to {
				t.Fatalf("seed %d: edge %+v runs backward", seed, edge)
			}
		}
	}
}
