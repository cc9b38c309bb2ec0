package infer

import (
	"cmp"
	"slices"
)

// The fields of a key and the footprints that cover it repeat one another's edges. So the edges of a
// group with overlaps are held, and only the strongest for each pair of requests and key is emitted.

// heldEdge is what releaseEdges needs beside the Edge at the same index.
type heldEdge struct {
	key                uint64
	fromStart, toStart int64
	fromThread         uint16
	// isCertain means that the times or the values give the direction.
	isCertain bool
}

// holdEdges starts isHoldingEdges, and returns the current batch.
func (o *Orderer) holdEdges() (batch []Edge) {
	const edgesPerOperation = 3 // more move to the heap
	g, capacity := &o.group, edgesPerOperation*len(o.group.operations)
	batch, o.edges, g.held, g.isHoldingEdges = o.edges, g.edgeBuffer.Resize(capacity)[:0], g.heldBuffer.Resize(capacity)[:0], true
	return batch
}

// sortHeldEdges returns their indexes by the Start of their target, then by both requests and the key.
func (o *Orderer) sortHeldEdges() []sortKey {
	edges, held := o.edges, o.group.held
	compareEdges := func(first, second sortKey) int {
		if first.time != second.time {
			return cmp.Compare(first.time, second.time)
		}
		firstEdge, secondEdge := &edges[first.index], &edges[second.index]
		if order := cmp.Compare(firstEdge.To.getRequestKey(), secondEdge.To.getRequestKey()); order != 0 {
			return order
		}
		if order := cmp.Compare(firstEdge.From.getRequestKey(), secondEdge.From.getRequestKey()); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(held[first.index].key, held[second.index].key), cmp.Compare(first.index, second.index))
	}
	o.sorter.distributeKeys(len(held), func(index int) int64 { return held[index].toStart })
	start := int32(0)
	for _, end := range o.sorter.offsets {
		if end-start > 1 {
			slices.SortFunc(o.sorter.keys[start:end], compareEdges)
		}
		start = end
	}
	return o.sorter.keys
}

func (n *Node) getRequestKey() uint64 { return uint64(n.Process)<<32 | uint64(n.Request) }

// releaseEdges ends isHoldingEdges, and continues batch. It lists the sources for emitUnseenConflicts.
func (o *Orderer) releaseEdges(batch []Edge) {
	g := &o.group
	var previous *Edge
	var previousKey uint64
	for _, sorted := range o.sortHeldEdges() {
		edge, held := &o.edges[sorted.index], &g.held[sorted.index]
		if g.hasHiddenSchema && held.isCertain {
			g.edgeSources = append(g.edgeSources, edgeSource{newActorName(edge.From.Process, held.fromThread), edge.To.getRequestKey(),
				held.fromStart, held.toStart})
		}
		if previous == nil || edge.To.getRequestKey() != previous.To.getRequestKey() ||
			edge.From.getRequestKey() != previous.From.getRequestKey() || held.key != previousKey {
			if len(batch) >= edgeBatchSize {
				batch = o.EmitEdges(batch)[:0]
			}
			batch = append(batch, *edge)
		} else if last := &batch[len(batch)-1]; isStronger(edge, last) {
			*last = *edge
		}
		previous, previousKey = edge, held.key
	}
	o.edges, g.isHoldingEdges, g.held = batch, false, nil
}

// isStronger prefers, at equal confidence, the later edge. That is the one of a field, or of a region rather than an overlap.
func isStronger(later, earlier *Edge) bool {
	restsOnTime := func(edge *Edge) bool { return edge.Basis == BasisDisjoint || edge.Basis == BasisEstimate }
	return later.Confidence > earlier.Confidence || later.Confidence == earlier.Confidence && (restsOnTime(earlier) || !restsOnTime(later))
}
