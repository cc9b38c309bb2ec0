package build

import (
	"maps"
	"math"
	"slices"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
)

// A request is spanning if a period has its send, but not its reply by the frontier. That period emits what it can know of it. The history
// of its keys is then kept, and the period of the reply adds the edges that the reply shows, also between accesses of earlier periods.

// followedAccess is an access of the process with that number in the log.
type followedAccess struct{ number, access uint32 }

// accessPair has the ends of an edge in ascending order, and so is equal for both directions.
type accessPair [2]followedAccess

// spanningRequests is what a period passes on about its spanning requests.
type spanningRequests struct {
	// isSpanning is indexed by infer.Node.Access.
	isSpanning map[followedAccess]bool
	// isOrdered has the ends of the edges of those requests that have been listed.
	isOrdered map[accessPair]bool
	gates     map[followedAccess]sendGates
}

func (p *period) getFollowedAccess(node *infer.Node) followedAccess {
	return followedAccess{p.numbers[node.Process], node.Access}
}

func (p *period) getAccessPair(edge *infer.Edge) accessPair {
	from, to := p.getFollowedAccess(&edge.From), p.getFollowedAccess(&edge.To)
	if from.number < to.number || from.number == to.number && from.access < to.access {
		return accessPair{from, to}
	}
	return accessPair{to, from}
}

// addExpectedReads gives an unanswered read of a subtree, such as an HTTP GET, the read of its root, whose value the reply will have.
func addExpectedReads(open *protocol.Request) {
	for _, operation := range open.Operations {
		if operation.Kind == protocol.KindRead && operation.Extent == protocol.ExtentSubtree && !open.Reply.IsPresent() {
			operation.Extent = protocol.ExtentKey
			open.Operations = append(slices.Clip(open.Operations), operation)
		}
	}
}

// isSlowAtBoundary reports whether an answered operation has been in flight for long at the end of the period. It
// counts as spanning, so that one period decides all guesses about it.
func (p *period) isSlowAtBoundary(operation *infer.Operation) bool {
	earliest, latest := p.endTime-p.getMaxShift(), p.endTime+p.getMaxShift()+p.reach
	return operation.Start < earliest-p.owner.schedule.margin/8 && operation.End > latest && operation.End != infer.NoEnd
}

// markSpanning takes the spanning operations that the loaders have found.
func (p *period) markSpanning(loaders []historyLoader) {
	p.isSpanning = map[followedAccess]bool{}
	for index := range loaders {
		for _, operation := range loaders[index].spanning {
			p.isSpanning[p.getFollowedAccess(&operation.Node)], p.extents[operation.Process].hasSpanning = true, true
		}
		p.spanningOperations = append(p.spanningOperations, loaders[index].spanning...)
	}
}

func (p *period) isSpanningNode(node *infer.Node) bool {
	return p.extents[node.Process].hasSpanning && p.isSpanning[p.getFollowedAccess(node)]
}

// isPremature reports whether an edge is a guess about a spanning request, which its reply may refute.
func (p *period) isPremature(edge *infer.Edge) bool {
	return edge.Confidence == infer.Guess && (!edge.IsTimeOrdered || edge.Rule.OrdersTransfers()) &&
		(p.isSpanningNode(&edge.From) || p.isSpanningNode(&edge.To))
}

// wasSpanning reports whether an end of an edge was spanning in the previous period.
func (p *period) wasSpanning(edge *infer.Edge) bool {
	earlier := p.owner.history.spanning.isSpanning
	return earlier[p.getFollowedAccess(&edge.From)] || earlier[p.getFollowedAccess(&edge.To)]
}

// noteSpanningEdge takes each edge that the period lists.
func (p *period) noteSpanningEdge(w *worker, edge *infer.Edge) {
	if (p.isSpanningNode(&edge.From) || p.isSpanningNode(&edge.To)) && isDataEdge(edge) {
		w.spanningPairs = append(w.spanningPairs, p.getAccessPair(edge))
	}
}

// isDataEdge reports whether an edge orders two effects.
func isDataEdge(edge *infer.Edge) bool { return edge.From.Effect != 0 && edge.To.Effect != 0 }

// keepSpanning follows the writing of a period other than the last.
func (p *period) keepSpanning() {
	isOrdered := map[accessPair]bool{}
	maps.Copy(isOrdered, p.owner.history.spanning.isOrdered)
	maps.DeleteFunc(isOrdered, func(pair accessPair, _ bool) bool { return !p.isSpanning[pair[0]] && !p.isSpanning[pair[1]] })
	for index := range p.workers {
		for _, pair := range p.workers[index].spanningPairs {
			isOrdered[pair] = true
		}
	}
	p.owner.history.spanning = spanningRequests{p.isSpanning, isOrdered, p.listSendGates()}
}

// findSpanStart returns the common time from which the spanning operations of a key need its history, or math.MaxInt64.
// The limits bound the cost of a request that hangs on a busy key.
func (c *historyCompactor) findSpanStart(scanned, openOperations []infer.Operation, clocks hostClocks) int64 {
	const maxOperationCount, maxOldOperationCount, maxMarginCount = 1 << 16, 1 << 12, 16
	spanStart, minStart := int64(math.MaxInt64), int64(math.MinInt64)
	if len(scanned) > maxOperationCount {
		return spanStart
	}
	if len(scanned) > maxOldOperationCount {
		minStart = c.settledTime - maxMarginCount*int64(c.owner.limits.Margin)
	}
	for _, operations := range [][]infer.Operation{scanned, openOperations} {
		for index := range operations {
			operation := &operations[index]
			// The next period still adds edges into a request whose reply follows the boundary.
			settledTime := c.owner.processes[operation.Process].host.settledTime
			isInFlight := operation.Start < settledTime && operation.End != infer.NoEnd &&
				operation.End >= settledTime+c.owner.schedule.settleDuration/2
			if !isInFlight && (!c.extents[c.indexes[operation.Process]].hasSpanning ||
				!c.isSpanning[followedAccess{operation.Process, operation.Access}]) {
				continue
			}
			if start, _ := clocks.getClock(operation.Process).ConvertTime(operation.Start); start >= minStart {
				spanStart = min(spanStart, start-int64(c.owner.limits.Margin/4))
			}
		}
	}
	return spanStart
}
