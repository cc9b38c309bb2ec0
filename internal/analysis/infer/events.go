package infer

import (
	"sort"

	"reprise/internal/analysis/protocol"
)

// orderKeyEvents orders the notifications which say that a key changed but not to what, such as those of a Redis
// keyspace. Each follows the latest mutation that was sent before it arrived. That is a guess, because it can lag.
func (o *Orderer) orderKeyEvents(current *region) {
	g := &o.group
	for index := current.start; index < current.end; index++ {
		event := &g.operations[index]
		if event.Kind != protocol.KindDeliver || event.Observed != digestUnknown || event.Revision != 0 {
			continue
		}
		cause := o.findLastWrite(current, event)
		for _, sideIndex := range current.sides {
			indexes := g.sides[sideIndex^1].mutations.direct.indexes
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
