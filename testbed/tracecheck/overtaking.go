package tracecheck

import (
	"cmp"
	"slices"
	"sort"
)

// An inferred edge orders two effects, and a request can take effect before one that was sent earlier. The other edges then show
// that the send of its source followed the exit of the send of its target, so no replay can have them the other way round.
// Only such an edge may end at its gate. Between two processes, the list of accesses must also show that the gate is the reply.
//
// The path that shows this has three kinds of arcs: the order within a process, a gate, and a chain of edges between
// requests, which leads from the entry of its first send to the exit of the reply to its last request.

// maxOvertakingDistance is the number of accesses of each process that a pathSearch examines at once.
const maxOvertakingDistance = 4096

// accessRules order two accesses, and say nothing of the effects of their requests.
var accessRules = []string{"send_order", "send_delivery", "peer_order", "request_reply", "configured"}

// incomingEdges are all edges that end in one process.
type incomingEdges struct {
	// byGate has lists in the order of getGatePosition.
	byGate [3][]edge
	// late has the edges of byGate[2] with their original targets, in the order of those.
	late []edge
	// bySend has the edges between requests in the order of their targets. It is nil before listRequestEdges.
	bySend []edge
}

// listRequestEdges returns those whose target was sent at an access from firstAccess to lastAccess.
func (i *incomingEdges) listRequestEdges(firstAccess, lastAccess uint32) []edge {
	if i.bySend == nil {
		i.bySend = slices.DeleteFunc(slices.Concat(i.byGate[0], i.byGate[1], i.late), func(listed edge) bool { return !listed.ordersEffects })
		slices.SortFunc(i.bySend, func(first, second edge) int { return cmp.Compare(first.toAccess, second.toAccess) })
	}
	edges := i.bySend[sort.Search(len(i.bySend), func(index int) bool { return i.bySend[index].toAccess >= firstAccess }):]
	return edges[:sort.Search(len(edges), func(index int) bool { return edges[index].toAccess > lastAccess })]
}

func (c *checker) addLateEdges() {
	slices.SortStableFunc(c.lateEdges, func(first, second gatedEdge) int {
		return cmp.Or(cmp.Compare(first.toProcess, second.toProcess), cmp.Compare(first.toAccess, second.toAccess))
	})
	incoming := make([]incomingEdges, len(c.processes))
	for _, late := range c.lateEdges {
		own := &incoming[late.toProcess]
		own.byGate[2], own.late = append(own.byGate[2], late.moveToGate().edge), append(own.late, late.edge)
	}
	for index, current := range c.processes {
		incoming[index].byGate[0], incoming[index].byGate[1] = current.edges, current.directEdges
		for _, edges := range incoming[index].byGate {
			slices.SortStableFunc(edges, func(first, second edge) int {
				return cmp.Compare(current.getGatePosition(first), current.getGatePosition(second))
			})
		}
	}
	for _, late := range c.lateEdges {
		isAtReply := late.fromProcess == late.toProcess || c.findReply(accessID{late.toProcess, late.toAccess}, late.gateAccess) == late.gateAccess
		if late.spansBoundary && c.isPartOfReply(accessID{late.toProcess, late.toAccess}, late.gateAccess) {
			if late = late.moveToGate(); c.BoundaryCounts == nil {
				c.BoundaryCounts = map[string]int{}
			}
			c.BoundaryCounts[c.labels[late.label]]++
		} else if isAtReply && (c.followsTarget(late, incoming, false) || c.followsTarget(late, incoming, true)) {
			late = late.moveToGate() // most paths have only gates, and those need no list of accesses
		}
		if c.isOutsideOrder(late) { // the trace may end before the reply
			c.OutsideCount++
		} else {
			c.checkEdge(late)
		}
	}
}

func (e gatedEdge) moveToGate() gatedEdge {
	e.toAccess, e.holdsEntry = e.gateAccess, !e.isExitGate
	return e
}

func (p *process) getGatePosition(incoming edge) uint32 {
	return p.getPosition(incoming.toAccess, !incoming.holdsEntry)
}

// pathSearch goes backward from one entry.
type pathSearch struct {
	*checker
	incoming []incomingEdges
	// reached has the last entry of each process from which a path is known.
	reached map[uint32]uint32
	queue   []uint32
	// isChained has the sends whose edges followChain has followed.
	isChained map[accessID]bool
}

func (s *pathSearch) addSource(followed edge) {
	if followed.fromAccess > s.reached[followed.fromProcess] {
		s.reached[followed.fromProcess], s.queue = followed.fromAccess, append(s.queue, followed.fromProcess)
	}
}

// followsTarget reports whether a path leads to the source of late from an entry after the exit of its target.
func (c *checker) followsTarget(late gatedEdge, incoming []incomingEdges, usesChains bool) bool {
	s := pathSearch{checker: c, incoming: incoming, reached: map[uint32]uint32{}, isChained: map[accessID]bool{}}
	target, examined := c.processes[late.toProcess], map[uint32]uint32{}
	for s.addSource(late.edge); len(s.queue) > 0; s.queue = s.queue[1:] {
		if last := s.reached[late.toProcess]; last != 0 && target.getPosition(last, false) > target.getPosition(late.toAccess, true) {
			return true
		}
		index := s.queue[0]
		current, last := c.processes[index], s.reached[index]
		if examined[index] == last {
			continue
		}
		first := max(last-min(last, maxOvertakingDistance), 1)
		start, end := current.getPosition(max(examined[index], first), false), current.getPosition(last, false)
		if examined[index] = last; end == missingLine {
			continue
		}
		for _, edges := range incoming[index].byGate {
			edges = edges[sort.Search(len(edges), func(index int) bool { return current.getGatePosition(edges[index]) >= start }):]
			for ; len(edges) > 0 && current.getGatePosition(edges[0]) <= end; edges = edges[1:] {
				s.addSource(edges[0])
			}
		}
		if !usesChains {
			continue
		}
		for _, chained := range incoming[index].listRequestEdges(first, last) {
			if reply := c.findReply(accessID{index, chained.toAccess}, last); reply != 0 && current.getPosition(reply, true) < end {
				s.followChain(accessID{index, chained.toAccess})
			}
		}
	}
	return false
}

// followChain adds the sends of the requests that took effect before that of send.
func (s *pathSearch) followChain(send accessID) {
	if s.isChained[send] || send.access+maxOvertakingDistance < s.reached[send.process] {
		return
	}
	s.isChained[send] = true
	for _, chained := range s.incoming[send.process].listRequestEdges(send.access, send.access) {
		s.addSource(chained)
		s.followChain(accessID{chained.fromProcess, chained.fromAccess})
	}
}
