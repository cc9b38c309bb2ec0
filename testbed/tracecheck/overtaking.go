package tracecheck

import (
	"cmp"
	"slices"
	"sort"
)

// An inferred edge orders two effects, and a request can take effect before one that was sent earlier. The edges then show
// that the send of its source followed the exit of the send of its target, so no replay can have them the other way round.
// Only such an edge may end at the reply, or nowhere if there is none.

// maxOvertakingDistance is the number of accesses of each process that followsTarget examines.
const maxOvertakingDistance = 4096

func (c *checker) addLateEdges() {
	lateByProcess := make([][]edge, len(c.processes))
	for _, late := range c.lateEdges {
		lateByProcess[late.toProcess] = append(lateByProcess[late.toProcess], late.edge)
	}
	incoming := make([][3][]edge, len(c.processes))
	for index, current := range c.processes {
		incoming[index] = [3][]edge{current.edges, current.directEdges, lateByProcess[index]}
		for _, edges := range incoming[index] {
			slices.SortStableFunc(edges, func(first, second edge) int { return cmp.Compare(first.toAccess, second.toAccess) })
		}
	}
	for _, late := range c.lateEdges {
		if c.followsTarget(late, incoming) {
			late.toAccess = late.gateAccess
		}
		if late.toAccess != 0 {
			c.checkEdge(late)
		}
	}
}

// followsTarget reports whether a path of edges leads to the source of late from an entry after the exit of its target.
func (c *checker) followsTarget(late gatedEdge, incoming [][3][]edge) bool {
	target := c.processes[late.toProcess]
	reached, examined := map[uint32]uint32{late.fromProcess: late.fromAccess}, map[uint32]uint32{}
	for queue := []uint32{late.fromProcess}; len(queue) > 0; queue = queue[1:] {
		if last := reached[late.toProcess]; last != 0 && target.getPosition(last, false) > target.getPosition(late.toAccess, true) {
			return true
		}
		last := reached[queue[0]]
		first := max(examined[queue[0]], last-min(last, maxOvertakingDistance)) + 1
		examined[queue[0]] = last
		for _, edges := range incoming[queue[0]] {
			edges = edges[sort.Search(len(edges), func(index int) bool { return edges[index].toAccess >= first }):]
			for ; len(edges) > 0 && edges[0].toAccess <= last; edges = edges[1:] {
				if source := edges[0]; source.fromAccess > reached[source.fromProcess] {
					reached[source.fromProcess], queue = source.fromAccess, append(queue, source.fromProcess)
				}
			}
		}
	}
	return false
}
