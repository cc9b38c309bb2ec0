package build

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"

	"reprise/internal/analysis/infer"
)

// The period that has the send of a spanning request lists no guess about it. It enforces provisional edges instead,
// which keep the send before every request that the reply may show to have followed it. The period of the reply lists
// the true edges, and names one of those gates for each that ends in an earlier period.

// maxProvisionalCount bounds the edges that each function of this file adds to a period. A late edge without a gate is
// listed as rejected.
const maxProvisionalCount = 1 << 20

// sendGates are the events that wait for the Entry of one spanning send.
type sendGates struct {
	// firstEntries has, by the number of a process, an access whose Entry waits.
	firstEntries map[uint32]uint32
	// replies has, by the send of a request that overlaps the spanning one, the reply whose Exit waits.
	replies map[followedAccess]provisionalGate
}

// provisionalGate is an element of sendGates or of undecidedWrite. reply is 0 for the Entry of target.
type provisionalGate struct {
	send, target followedAccess
	reply        uint32
	// isCertain means that the recorded times have that order.
	isCertain bool
}

// noteProvisionalGate takes a provisional edge between accesses, which the period enforces or a boundary implies.
func (p *period) noteProvisionalGate(w *worker, edge *infer.Edge) {
	gate := provisionalGate{p.getFollowedAccess(&edge.From), p.getFollowedAccess(&edge.To), 0, edge.IsTimeOrdered}
	if edge.Detail != 0 {
		gate.target.access, gate.reply = uint32(edge.Detail), edge.To.Access
	}
	switch {
	case edge.Rule == infer.RuleWriteWrite:
		w.rivals = append(w.rivals, gate)
	case p.isSpanningNode(&edge.From) && (gate.reply != 0 || edge.IsTimeOrdered && edge.HoldsEntry()):
		w.provisionalGates = append(w.provisionalGates, gate)
	}
}

// listSendGates returns those of the requests that are still spanning.
func (p *period) listSendGates() map[followedAccess]sendGates {
	gates := map[followedAccess]sendGates{}
	for send := range p.isSpanning {
		own := sendGates{map[uint32]uint32{}, map[followedAccess]provisionalGate{}}
		maps.Copy(own.firstEntries, p.owner.history.spanning.gates[send].firstEntries)
		maps.Copy(own.replies, p.owner.history.spanning.gates[send].replies)
		gates[send] = own
	}
	for index := range p.workers {
		for _, gate := range p.workers[index].provisionalGates {
			own, number := gates[gate.send], gate.target.number
			if gate.reply != 0 {
				gate.reply = max(gate.reply, own.replies[gate.target].reply) // of the requests of a pipeline
				gate.isCertain = gate.isCertain || own.replies[gate.target].isCertain
				own.replies[gate.target] = gate
			} else {
				own.firstEntries[number] = min(cmp.Or(own.firstEntries[number], gate.target.access), gate.target.access)
			}
		}
	}
	return gates
}

// findEarlierGate takes an edge between requests of earlier periods. reply is 0 if the Entry of the target waits.
func (p *period) findEarlierGate(edge *infer.Edge) (reply uint32, isGated bool) {
	gates, target := p.owner.history.spanning.gates[p.getFollowedAccess(&edge.From)], p.getFollowedAccess(&edge.To)
	if first, isKnown := gates.firstEntries[target.number]; isKnown && first <= target.access {
		return 0, true
	}
	// A guess yields to the evidence that may have rejected a provisional edge.
	if gate, isKnown := gates.replies[target]; isKnown && (gate.isCertain || edge.Confidence > infer.Guess) {
		return gate.reply, true
	}
	return p.findDecidedWrite(edge)
}

// sendGroup has the spanning operations that may conflict with the same others, by Start.
type sendGroup struct {
	sends []infer.Operation
	// maxError is their largest clock error.
	maxError int64
}

// laterRequests names the operations of a process that follow sendCount sends of a group, and no more.
type laterRequests struct {
	group     *sendGroup
	process   uint32
	sendCount int
}

// gateSpanningSends adds the provisional edges from each spanning send to the requests that do not precede it.
func (i *inference) gateSpanningSends(ctx context.Context, isCoupled func(componentID uint64) bool) error {
	isWhole := make([]bool, len(i.context.Addresses))
	for index, address := range i.context.Addresses {
		isWhole[index] = isCoupled(address.ComponentID)
	}
	hashGroup := func(operation *infer.Operation) uint64 {
		if isWhole[operation.Address] {
			return i.context.Addresses[operation.Address].ComponentID
		}
		return operation.Key
	}
	groups := i.period.groupSpanningSends(hashGroup)
	if len(groups) == 0 {
		return nil
	}
	firstAccesses, overlaps := make([]map[laterRequests]uint32, len(i.workers)), make([][]infer.Edge, len(i.workers))
	for index := range firstAccesses {
		firstAccesses[index] = map[laterRequests]uint32{}
	}
	err := i.visitOperations(ctx, func(w *worker, operation *infer.Operation) {
		group, slack := groups[hashGroup(operation)], int64(0)
		if group == nil || operation.Effect == 0 {
			return
		} else if len(i.clocks) > 1 {
			slack = group.maxError + int64(operation.ClockError)
		}
		count := sort.Search(len(group.sends),
			func(index int) bool { return group.sends[index].Start+slack >= operation.Start })
		if key := (laterRequests{group, operation.Process, count}); count > 0 {
			firstAccesses[w.index][key] = min(cmp.Or(firstAccesses[w.index][key], operation.Access), operation.Access)
		}
		for ; operation.End != infer.NoEnd && count < len(group.sends) &&
			group.sends[count].Start <= operation.End+slack; count++ {
			if send := &group.sends[count]; send.Process != operation.Process && (send.IsMutation() || operation.IsMutation()) {
				if edge, hasReply := i.newReplyEdge(send, operation, infer.RuleOverlap); hasReply {
					overlaps[w.index] = append(overlaps[w.index], edge)
				}
			}
		}
	}, &i.loadedKeys)
	i.addBatches(append(overlaps, i.listLaterEdges(firstAccesses)))
	return err
}

// groupSpanningSends leaves out the requests that take effect when they end their wait, just before the reply.
func (p *period) groupSpanningSends(hashGroup func(*infer.Operation) uint64) map[uint64]*sendGroup {
	groups := map[uint64]*sendGroup{}
	for _, send := range p.spanningOperations {
		if hash := hashGroup(&send); !send.IsWaiting() {
			group := cmp.Or(groups[hash], &sendGroup{})
			group.sends, group.maxError = append(group.sends, send), max(group.maxError, int64(send.ClockError))
			groups[hash] = group
		}
	}
	for _, group := range groups {
		slices.SortFunc(group.sends, func(first, second infer.Operation) int {
			return cmp.Or(cmp.Compare(first.Start, second.Start), cmp.Compare(first.Process, second.Process),
				cmp.Compare(first.Access, second.Access), cmp.Compare(second.Kind, first.Kind))
		})
	}
	return groups
}

func (i *inference) newProvisionalEdge(send *infer.Operation, target infer.Node, rule infer.Rule) infer.Edge {
	return infer.Edge{
		From: infer.Node{Process: send.Process, Access: send.Access}, To: target,
		Label: i.context.Addresses[send.Address].ChannelID,
		Rule:  rule, Confidence: infer.Guess, Basis: infer.BasisProvisional, IsTimeOrdered: true,
	}
}

// newReplyEdge returns a provisional edge from send to the Exit of the reply of target, with the send of that as its
// detail. hasReply is false if that is unknown, or precedes the period.
func (i *inference) newReplyEdge(send, target *infer.Operation, rule infer.Rule) (edge infer.Edge, hasReply bool) {
	own := &i.period.extents[target.Process]
	if target.Effect <= own.effectBase {
		return edge, false
	}
	reply := own.effects[target.Effect-own.effectBase-1].replyAccess
	edge = i.newProvisionalEdge(send, infer.Node{Process: target.Process, Access: reply}, rule)
	edge.Detail, edge.IsTimeOrdered = uint64(target.Access), send.IsSentBeforeReply(target)
	return edge, reply != 0 && !own.start.hasExited(reply)
}

// listLaterEdges links each send to the first later request of each process. It takes the first access of each
// laterRequests, by worker.
func (i *inference) listLaterEdges(byWorker []map[laterRequests]uint32) (edges []infer.Edge) {
	firstAccesses := map[laterRequests]uint32{}
	for _, found := range byWorker {
		for key, access := range found {
			firstAccesses[key] = min(cmp.Or(firstAccesses[key], access), access)
		}
	}
	keys := slices.SortedFunc(maps.Keys(firstAccesses), func(first, second laterRequests) int {
		a, b := &first.group.sends[0], &second.group.sends[0]
		return cmp.Or(cmp.Compare(first.process, second.process), cmp.Compare(firstAccesses[first], firstAccesses[second]),
			cmp.Compare(a.Key, b.Key), cmp.Compare(a.Address, b.Address), cmp.Compare(first.sendCount, second.sendCount))
	})
	linkedCounts := map[laterRequests]int{} // without sendCount
	for _, key := range keys {
		linked := laterRequests{key.group, key.process, 0}
		target := infer.Node{Process: key.process, Access: firstAccesses[key]}
		for ; linkedCounts[linked] < key.sendCount && len(edges) < maxProvisionalCount; linkedCounts[linked]++ {
			if send := &key.group.sends[linkedCounts[linked]]; send.Process != key.process {
				edges = append(edges, i.newProvisionalEdge(send, target, infer.RuleSendOrder))
			}
		}
	}
	return edges
}

// addBypassEdges follows the placement of all other edges. The graph of a period has no effect of a request that was
// sent earlier, so each path through one becomes an edge.
func (p *period) addBypassEdges() {
	incoming, outgoing := map[[2]uint32][]infer.Edge{}, []infer.Edge(nil)
	for index := range p.workers {
		for _, edge := range p.workers[index].bypassedEdges {
			if p.extents[edge.To.Process].locateEntry(edge.To.Access) == beforePeriod {
				key := [2]uint32{edge.To.Process, edge.To.Effect}
				incoming[key] = append(incoming[key], edge)
			} else {
				outgoing = append(outgoing, edge)
			}
		}
		p.workers[index].bypassedEdges = nil
	}
	edgeCount := 0
	for _, second := range outgoing {
		edgeCount += len(incoming[[2]uint32{second.From.Process, second.From.Effect}])
	}
	for _, second := range outgoing {
		firsts := incoming[[2]uint32{second.From.Process, second.From.Effect}]
		for _, first := range firsts {
			// The limit spares the edges of a request with few predecessors.
			if first.From.Process != second.To.Process && (edgeCount <= maxProvisionalCount || len(firsts) == 1) {
				p.addEdge(&p.workers[0], &infer.Edge{
					From: first.From, To: second.To, Label: second.Label, ChannelID: second.ChannelID, Rule: second.Rule,
					Confidence: min(first.Confidence, second.Confidence), Basis: infer.BasisBypass, IsToCheck: second.IsToCheck,
				})
			}
		}
	}
}
