package infer

import (
	"cmp"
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

// actorName is a process and a thread.
type actorName uint64

func newActorName(process uint32, thread uint16) actorName {
	return actorName(process)<<16 | actorName(thread)
}

func (o *Operation) getActor() actorName { return newActorName(o.Process, o.Thread) }

// edgeSource describes an edge whose direction is certain, so that emitUnseenConflicts does not repeat it.
type edgeSource struct {
	fromActor          actorName
	toRequest          uint64
	fromStart, toStart int64
}

// listTimedRequests returns the answered requests of the group by Start. One that locks rows may already have written them.
func (g *group) listTimedRequests() (requests []timedRequest) {
	for rank := range g.operations {
		operation := &g.operations[g.getIndex(rank)]
		if operation.End == NoEnd || operation.Effect == 0 || operation.hasFlag(flagOpaque|flagRelayed|flagMayBeStale) {
			continue
		}
		if len(requests) == 0 || !isSameRequest(requests[len(requests)-1].first, operation) {
			requests = append(requests, timedRequest{first: operation, last: operation})
		}
		current := &requests[len(requests)-1]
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
	reached, sources := map[uint64]int64{}, o.group.edgeSources
	var writes, reads []timedRequest // those that may directly precede a later request
	for _, current := range o.group.listTimedRequests() {
		to := current.first
		getPair := func(from actorName) uint64 { return CombineHashes(uint64(from), uint64(to.getActor())) }
		for ; len(sources) > 0 && cmp.Or(cmp.Compare(sources[0].toStart, to.Start), cmp.Compare(sources[0].toRequest, to.getRequestKey())) <= 0; sources = sources[1:] {
			pair := getPair(sources[0].fromActor)
			if start, isKnown := reached[pair]; sources[0].toRequest == to.getRequestKey() && (!isKnown || start < sources[0].fromStart) {
				reached[pair] = sources[0].fromStart
			}
		}
		var latestWrite *Operation // the preceding write that started last
		linkRequests := func(candidates []timedRequest) {
			for _, earlier := range slices.Backward(candidates) {
				from, pair := earlier.last, getPair(earlier.last.getActor())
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
