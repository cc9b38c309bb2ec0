package infer

import (
	"slices"

	"reprise/internal/analysis/protocol"
)

// The traffic of a database, an API or a device does not show its schema. Through a view, a trigger, a collation, a table
// without transactions or settings that depend on each other, any write may conflict with any other request, and no value need
// reveal it. So the decoded footprints only add to what an opaque server would get: a write and another actor's request that
// do not overlap in time are always ordered. The direction of such an edge is certain, and the conflict is the guess.

// HasHiddenSchema reports whether the address is such a server. In Redis and etcd, a request names all the keys that it uses.
func (a *Address) HasHiddenSchema() bool {
	return a.HasDerivedState || a.Protocol == "device" || a.Protocol == "netconf" || a.Protocol == "snmp"
}

// timedRequest is the first and the last operation of a request.
type timedRequest struct {
	first, last *Operation
	mayWrite    bool
}

type actorName struct {
	process uint32
	thread  uint16
}

func (o *Operation) getActor() actorName { return actorName{o.Process, o.Thread} }

// edgeSource is the actor and the Start of the source of an edge.
type edgeSource struct {
	actorName
	start int64
}

// noteEdge keeps an edge that OrderComponent emits, so that emitUnseenConflicts does not repeat it.
func (g *group) noteEdge(from, to *Operation, graded grade) {
	if g.edgeSources != nil && (graded.confidence > Guess || isBefore(from, to)) && graded.rule != RuleUnseenConflict && graded.rule != RuleStaleRead {
		name := requestName{to.Process, to.Request}
		g.edgeSources[name] = append(g.edgeSources[name], edgeSource{from.getActor(), from.Start})
	}
}

// listTimedRequests returns the answered requests of the group by Start. One that locks rows may already have written them.
func (g *group) listTimedRequests() (requests []timedRequest) {
	indexes := map[requestName]int{}
	for rank := range g.operations {
		operation := &g.operations[g.getIndex(rank)]
		if operation.End == NoEnd || operation.Effect == 0 || operation.hasFlag(flagOpaque|flagRelayed|flagMayBeStale) {
			continue
		}
		name := requestName{operation.Process, operation.Request}
		index, isKnown := indexes[name]
		if !isKnown {
			index, indexes[name], requests = len(requests), len(requests), append(requests, timedRequest{first: operation, last: operation})
		}
		current := &requests[index]
		if operation.Effect < current.first.Effect {
			current.first = operation
		} else if operation.Effect > current.last.Effect {
			current.last = operation
		}
		current.mayWrite = current.mayWrite || operation.changesValue() && operation.Kind != protocol.KindUnlock
	}
	return requests
}

// emitUnseenConflicts emits about the transitive reduction of that order.
func (o *Orderer) emitUnseenConflicts() {
	// reached has, for two actors, the Start of the latest request of the first that precedes the current one of the second.
	reached := map[[2]actorName]int64{}
	var writes, reads []timedRequest // those that may directly precede a later request
	for _, current := range o.group.listTimedRequests() {
		to := current.first
		for _, source := range o.group.edgeSources[requestName{to.Process, to.Request}] {
			if start, isKnown := reached[[2]actorName{source.actorName, to.getActor()}]; !isKnown || start < source.start {
				reached[[2]actorName{source.actorName, to.getActor()}] = source.start
			}
		}
		var latestWrite *Operation // the preceding write that started last
		linkRequests := func(candidates []timedRequest) {
			for _, earlier := range slices.Backward(candidates) {
				from, pair := earlier.last, [2]actorName{earlier.last.getActor(), to.getActor()}
				if !isBefore(from, to) || latestWrite != nil && isBefore(from, latestWrite) {
					continue
				}
				if latestWrite == nil && earlier.mayWrite {
					latestWrite = earlier.first
				}
				if start, isKnown := reached[pair]; !isKnown || start < from.Start {
					reached[pair] = from.Start
					o.addEdge(from, to, grade{RuleUnseenConflict, Guess, BasisDisjoint, max(to.Start-from.End, 0)})
				}
			}
		}
		if linkRequests(writes); !current.mayWrite {
			reads = append(reads, current)
			continue
		}
		linkRequests(reads)
		if latestWrite != nil && latestWrite.End+o.slack < to.Start { // it precedes every later request
			isImplied := func(earlier timedRequest) bool { return isBefore(earlier.last, latestWrite) }
			writes, reads = slices.DeleteFunc(writes, isImplied), slices.DeleteFunc(reads, isImplied)
		}
		// Only the requests of hosts whose clocks were not measured stay this long.
		if writes = append(writes, current); len(writes) > maxWindowSize {
			writes, reads = writes[1:], reads[max(len(reads)-maxWindowSize, 0):]
		}
	}
}
