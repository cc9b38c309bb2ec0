package infer

import (
	"slices"
	"sort"

	"reprise/internal/analysis/protocol"
)

// A time to live makes operations conflict whose footprints do not: the request that sets it
// causes a later deletion, and it ends with the last field of its key.

// listExpiries fills in region.expiries.
func (g *group) listExpiries() {
	for regionIndex := range g.regions {
		current := &g.regions[regionIndex]
		for index := current.start; index < current.end; index++ {
			if g.operations[index].hasFlag(flagExpires) {
				current.expiries = append(current.expiries, index)
			}
		}
	}
}

// orderExpiries makes an operation of the current region that found its key gone, without a delete, follow the latest
// request that set a time to live. One that also wrote the key is ordered as a write.
func (o *Orderer) orderExpiries() {
	h, operations := &o.history, o.group.operations
	for _, current := range [...]*region{h.region, h.whole} {
		var lastExpiry *Operation
		for index := 0; current != nil && len(current.expiries) > 0 && index < len(o.operations); index++ {
			observer := &o.operations[index]
			if !observer.mayBeAbsent(observer.Observed) && observer.Kind != protocol.KindCounter ||
				h.entries[index].source != sourceUnknown {
				continue
			}
			end := sort.Search(len(current.expiries), func(position int) bool {
				return operations[current.expiries[position]].Start > observer.Start
			})
			expiry := &operations[current.expiries[max(end-1, 0)]]
			if expiry.IsMutation() || !isBefore(expiry, observer) {
				continue
			}
			o.addEdge(expiry, observer, gradeByTime(RuleWriteRead, expiry, observer))
			if expiry != lastExpiry {
				o.orderReadsBeforeExpiry(expiry)
			}
			lastExpiry = expiry
		}
	}
}

// orderReadsBeforeExpiry links each actor's last read of the value that expiry removed.
func (o *Orderer) orderReadsBeforeExpiry(expiry *Operation) {
	var linked []actorName
	earlier := o.listEarlier(o.history.region, expiry)
	for position := range slices.Backward(earlier) {
		read := &earlier[position]
		if !read.IsMutation() && !read.mayBeAbsent(read.Observed) && isBefore(read, expiry) && !slices.Contains(linked, read.getActor()) {
			o.addLabeledEdge(read, expiry, read, gradeByTime(RuleReadWrite, read, expiry))
			linked = append(linked, read.getActor())
		}
	}
}

// emitLifetimeCrossings orders the deletions of the fields of a key that may expire against the writes of its other fields.
// If the deletion comes first, it may remove the key together with its time to live.
func (e *crossingEmitter) emitLifetimeCrossings(order []int32) {
	g, crossings := &e.group, map[*region]*crossing{}
	for _, index := range order {
		operation, whole := &g.operations[index], g.regions[g.entries[index].region].whole
		if whole == nil || len(whole.expiries) == 0 || !operation.IsMutation() || operation.Field&fieldTypeMask == 0 {
			continue
		}
		if crossings[whole] == nil {
			crossings[whole] = &crossing{}
		}
		side := int32(0)
		if operation.Kind == protocol.KindDelete {
			side = 1
		}
		e.addOperation(crossings[whole], side, index)
	}
}
