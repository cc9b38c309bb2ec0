package infer

import (
	"cmp"
	"math/bits"
	"slices"

	"reprise/internal/analysis/protocol"
)

// The traffic of a database, an API or a device does not show its schema. Through a view, a trigger, a collation, a table
// without transactions or settings that depend on each other, any write may conflict with any other request, and no value need
// reveal it. So the decoded footprints only add to what an opaque server would get: a write and another actor's request that
// do not overlap in time are always ordered. The direction of such an edge is certain, and the conflict is the guess.

// HasHiddenSchema reports whether the address is such a server. In Redis and etcd, a request names all the keys that it uses.
func (a *Address) HasHiddenSchema() bool {
	return a.HasDerivedState || a.Traits.HasAny(protocol.TraitDevice)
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

// reachCache has, for most pairs of actors, the Start of the latest request of the first that precedes the current one of the second.
// A miss only costs a redundant edge.
type reachCache []reachEntry

type reachEntry struct {
	pair  uint64
	start int64
}

func newReachCache(operationCount int) reachCache {
	const minShift, maxShift = 12, 15
	return make(reachCache, 1<<min(max(bits.Len(uint(operationCount)), minShift), maxShift))
}

// addEdge reports whether no earlier edge implies the given one.
func (c reachCache) addEdge(from actorName, fromStart int64, to actorName) bool {
	pair := mixBits(CombineHashes(uint64(from)+1, uint64(to)))
	known := &c[pair&uint64(len(c)-1)]
	if known.pair == pair && known.start >= fromStart {
		return false
	}
	*known = reachEntry{pair, fromStart}
	return true
}

// listTimedRequests returns the requests of the group by Start. One that locks rows may already have written them.
func (g *group) listTimedRequests(staleRequests map[requestName]bool, hasLag bool) (requests []timedRequest) {
	for rank := range g.operations {
		operation := &g.operations[g.getIndex(rank)]
		if operation.Effect == 0 && operation.Kind != protocol.KindRead || operation.hasFlag(flagOpaque|flagRelayed) ||
			operation.hasTrait(traitLogin) ||
			operation.hasFlag(flagMayBeStale) && (hasLag || staleRequests[getRequestName(operation)]) {
			continue
		}
		if len(requests) == 0 || !isSameRequest(requests[len(requests)-1].first, operation) || operation.Effect == 0 ||
			requests[len(requests)-1].first.End == NoEnd != (operation.End == NoEnd) {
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

// emitUnseenConflicts orders the requests of a server that has a hidden schema or an unknown session.
func (o *Orderer) emitUnseenConflicts(own *Address, found *review) {
	if own.HasUnknownSession { // a value of another database only looks stale
		o.emitTimeOrder(nil, false, grade{RuleTiming, Guess, BasisUnknownSession, 0})
		return
	}
	hasLag := found.hasLag() || slices.ContainsFunc(o.context.Addresses, func(address *Address) bool {
		return address.mayBeStale && address.ComponentID == own.ComponentID
	})
	o.emitTimeOrder(found.staleRequests, hasLag, grade{RuleUnseenConflict, Guess, BasisHiddenSchema, 0})
}

// emitTimeOrder emits about the transitive reduction of that order. If hasLag, the component is known to serve
// stale reads, and the times do not say where those belong. Otherwise it leaves out only staleRequests.
func (o *Orderer) emitTimeOrder(staleRequests map[requestName]bool, hasLag bool, graded grade) {
	reached, sources := newReachCache(len(o.group.operations)), o.group.edgeSources
	var writes, reads []timedRequest // those that may directly precede a later request
	for _, current := range o.group.listTimedRequests(staleRequests, hasLag) {
		to := current.first
		for ; len(sources) > 0 && cmp.Or(cmp.Compare(sources[0].toStart, to.Start),
			cmp.Compare(sources[0].toRequest, to.getRequestKey())) <= 0; sources = sources[1:] {
			if sources[0].toRequest == to.getRequestKey() {
				reached.addEdge(sources[0].fromActor, sources[0].fromStart, to.getActor())
			}
		}
		var latestWrite *Operation // the preceding write that started last
		linkRequests := func(candidates []timedRequest) {
			for _, earlier := range slices.Backward(candidates) {
				from := earlier.last
				if !isBefore(from, to) || latestWrite != nil && isBefore(from, latestWrite) {
					continue
				}
				if latestWrite == nil && earlier.mayWrite {
					latestWrite = earlier.first
				}
				if reached.addEdge(from.getActor(), from.Start, to.getActor()) {
					o.addEdge(from, to, graded)
				}
			}
		}
		if linkRequests(writes); to.Effect == 0 {
			o.linkOverlappingWrites(writes, to)
			continue
		}
		if !current.mayWrite {
			if to.End != NoEnd {
				reads = append(reads, current)
			}
			continue
		}
		if linkRequests(reads); to.End == NoEnd { // it precedes nothing by time
			continue
		}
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

// linkOverlappingWrites takes an event of a stream, which can arrive before the reply to the write that caused it.
func (o *Orderer) linkOverlappingWrites(writes []timedRequest, event *Operation) {
	for _, write := range writes {
		if !isBefore(write.last, event) && isEarlier(write.first, write.first.Start, event, event.End) && !isSameActor(write.first, event) {
			o.addEdge(write.first, event, grade{RuleOverlap, Guess, BasisEstimate, getDistance(write.first.estimateEffect(), event.End)})
		}
	}
}
