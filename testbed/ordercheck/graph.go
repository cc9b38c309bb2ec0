package ordercheck

import "slices"

// graph is the happens-before relation that a recording and its edges state. Node i is the effect of
// request i, which lies between its send and its completion. The further nodes are accesses.
type graph struct {
	truth      *Truth
	accesses   map[Access]int32
	successors [][]arc
}

type arc struct {
	target  int32
	isGuess bool
}

func newGraph(truth *Truth) *graph {
	g := &graph{truth: truth, accesses: map[Access]int32{}, successors: make([][]arc, len(truth.Requests))}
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

// findLatestAncestors returns for each node the last request of actor that has a path to it, or -1.
// It visits each node once, and tolerates the cycles that interleaved pipelines form.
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
