package ordercheck

import "slices"

// graph is the happens-before relation that a recording and its edges state. Node i is the effect of
// request i, which lies between its send and its completion. The further nodes are accesses.
type graph struct {
	truth      *Truth
	accesses   map[Access]int32
	successors [][]arc
	// missedWrites and originals have, by read, the requests that its edges of staleReadRule and cachedCopyRule name.
	missedWrites, originals map[int][]int
}

type arc struct {
	target  int32
	isGuess bool
}

func newGraph(truth *Truth) *graph {
	g := &graph{truth: truth, accesses: map[Access]int32{}, successors: make([][]arc, len(truth.Requests)), missedWrites: map[int][]int{}, originals: map[int][]int{}}
	previous := map[int]int32{}
	for index, request := range truth.Requests {
		node := int32(index)
		g.addArc(g.getNode(request.Sends[0]), node, false)
		g.addArc(node, g.getNode(request.Completion), false)
		if predecessor, hasPredecessor := previous[request.Actor]; hasPredecessor {
			g.addArc(predecessor, node, false)
		}
		previous[request.Actor] = node
	}
	return g
}

func (g *graph) getNode(access Access) int32 {
	node, exists := g.accesses[access]
	if !exists {
		node = int32(len(g.successors))
		g.accesses[access], g.successors = node, append(g.successors, nil)
	}
	return node
}

func (g *graph) addArc(from, to int32, isGuess bool) {
	g.successors[from] = append(g.successors[from], arc{to, isGuess})
}

// addInferredEdge orders the effects of sources before those of targets, which from and to sent. If a
// pipeline has several candidates, the edge does not say which it means. It then counts for every pair
// of which it is true, or else for the weakest.
func (g *graph) addInferredEdge(from, to Access, sources, targets []int, isGuess bool) {
	source, target := g.getNode(from), g.getNode(to)
	if len(sources) > 0 {
		source = int32(sources[0])
	}
	if len(targets) > 0 {
		target = int32(targets[len(targets)-1])
	}
	g.addArc(source, target, isGuess)
	for _, source := range sources {
		for _, target := range targets {
			if len(sources)+len(targets) > 2 && g.truth.Requests[source].Last < g.truth.Requests[target].First {
				g.addArc(int32(source), int32(target), isGuess)
			}
		}
	}
}

func (g *graph) addStaleRead(rule string, sources, targets []int) {
	for _, source := range sources {
		for _, target := range targets {
			if rule == staleReadRule {
				g.missedWrites[source] = append(g.missedWrites[source], target)
			} else if isCopy(&g.truth.Requests[source], &g.truth.Requests[target]) {
				g.originals[target] = append(g.originals[target], source)
			}
		}
	}
}

// statesMissedWrite reports whether an edge says that read missed write, or rightly names an original of its response that
// precedes write. No path can lead from such a read itself, since the program order of the two often runs the other way.
func (g *graph) statesMissedWrite(ordered paths, read, write int) bool {
	return slices.Contains(g.missedWrites[read], write) ||
		slices.ContainsFunc(g.originals[read], func(original int) bool { return ordered.isBefore(original, write) })
}

// addProcessOrder chains the accesses of each process. It follows the last call of getNode.
func (g *graph) addProcessOrder() {
	processes := map[string][]int{}
	for access := range g.accesses {
		processes[access.Process] = append(processes[access.Process], access.Number)
	}
	for process, numbers := range processes {
		slices.Sort(numbers)
		for index := 1; index < len(numbers); index++ {
			g.addArc(g.accesses[Access{process, numbers[index-1]}], g.accesses[Access{process, numbers[index]}], false)
		}
	}
}

// paths answers which requests the graph orders.
type paths struct {
	requests  []Request
	ancestors [][]int32 // by actor
}

func (g *graph) computePaths(includesGuesses bool) paths {
	result := paths{requests: g.truth.Requests}
	for actor := range g.truth.ActorCount {
		result.ancestors = append(result.ancestors, g.findLatestAncestors(actor, includesGuesses))
	}
	return result
}

// isBefore requires that there is no path back, because a cycle of wrong edges connects everything.
func (p paths) isBefore(from, to int) bool {
	return int(p.ancestors[p.requests[from].Actor][to]) >= from && int(p.ancestors[p.requests[to].Actor][from]) < to
}

// findLatestAncestors returns for each node the last request of actor that has a path to it, or -1.
// It visits each node once, and tolerates cycles.
func (g *graph) findLatestAncestors(actor int, includesGuesses bool) []int32 {
	ancestors := slices.Repeat([]int32{-1}, len(g.successors))
	var stack []int32
	for index := int32(len(g.truth.Requests)) - 1; index >= 0; index-- {
		if g.truth.Requests[index].Actor != actor || ancestors[index] >= 0 {
			continue
		}
		ancestors[index], stack = index, append(stack, index)
		for len(stack) > 0 {
			node := stack[len(stack)-1]
			stack = stack[:len(stack)-1]
			for _, next := range g.successors[node] {
				if ancestors[next.target] < 0 && (includesGuesses || !next.isGuess) {
					ancestors[next.target], stack = index, append(stack, next.target)
				}
			}
		}
	}
	return ancestors
}
