package infer

import (
	"slices"
	"sort"

	"reprise/internal/analysis/protocol"
)

// orderKeyEvents orders the notifications which say that a key changed but not to what, such as those of a Redis
// keyspace. Each follows the latest mutation that was sent before it arrived. That is a guess, because it can lag.
func (o *Orderer) orderKeyEvents(current *region) {
	g := &o.group
	for index := current.start; index < current.end; index++ {
		event := &g.operations[index]
		if event.Kind == protocol.KindDeliver && o.context.getAddress(event).HasDerivedState {
			o.orderTriggeredMessage(current, event)
		}
		if event.Kind == protocol.KindDeliver && event.Observed == digestAbsent && !event.hasOperand(operandLength) {
			o.orderDeletionEvent(current, event)
		}
		if event.Kind != protocol.KindDeliver || event.Observed != digestUnknown || event.getVersion() != 0 {
			continue
		}
		cause := o.findLastWrite(current, event)
		for _, setIndex := range current.sets {
			indexes := g.regionSets[setIndex^1].mutations.direct.indexes
			end := sort.Search(len(indexes), func(position int) bool { return g.operations[indexes[position]].Start > event.End })
			if end > 0 && (cause == nil || g.operations[indexes[end-1]].Start > cause.Start) {
				cause = &g.operations[indexes[end-1]]
			}
		}
		if cause != nil {
			o.addEdge(cause, event, grade{RuleMessage, Guess, BasisEstimate, getDistance(cause.Start, event.End)})
		}
	}
}

// orderDeletionEvent links the watch event of a deletion to the range delete that has its revision. If no delete has it, the event
// is guessed to follow the latest request that may have deleted the key, such as the revocation of a lease.
func (o *Orderer) orderDeletionEvent(current *region, event *Operation) {
	g := &o.group
	if g.deletes == nil {
		g.deletes = map[int64][]*Operation{}
		for index := range g.operations {
			if mutation := &g.operations[index]; mutation.Kind == protocol.KindDelete && mutation.getVersion() != 0 {
				g.deletes[mutation.getVersion()] = append(g.deletes[mutation.getVersion()], mutation)
			}
		}
	}
	if deletes := g.deletes[event.getVersion()]; len(deletes) > 0 {
		if index := slices.IndexFunc(deletes, func(mutation *Operation) bool { return mutation.hasFlag(flagWide) }); index >= 0 {
			o.addEdge(deletes[index], event, grade{RuleRevision, Proven, BasisRevision, event.getVersion()})
		}
		return
	}
	for _, setIndex := range current.writtenSets {
		o.hasMutationBetween(&g.regionSets[setIndex^1].mutations.direct, nil, event, func(mutation *Operation) bool {
			isCause := mutation.getVersion() == 0 && mutation.Installed == digestAbsent
			if isCause {
				o.addEdge(mutation, event, grade{RuleMessage, Guess, BasisEstimate, getDistance(mutation.Start, event.End)})
			}
			return isCause
		})
	}
}

// orderTriggeredMessage guesses that a message which no script published comes from a trigger of the latest write.
func (o *Orderer) orderTriggeredMessage(channel *region, delivery *Operation) {
	g := &o.group
	if delivery.getVersion() != 0 && !delivery.hasOperand(operandLength) ||
		slices.ContainsFunc(o.listEarlier(channel, delivery), func(other Operation) bool { return other.Kind == protocol.KindPublish }) {
		return
	}
	end := sort.Search(len(g.operations), func(rank int) bool { return g.operations[g.getIndex(rank)].Start > delivery.End })
	for rank := end - 1; rank >= max(end-maxScanCount, 0); rank-- {
		if write := &g.operations[g.getIndex(rank)]; write.changesValue() && write.Kind != protocol.KindLock &&
			write.Kind != protocol.KindUnlock {
			o.addEdge(write, delivery, grade{RuleMessage, Guess, BasisUnknownSource, 0})
			return
		}
	}
}
