package infer

import (
	"iter"
	"slices"

	"reprise/internal/analysis/protocol"
)

// This file checks the assumption of the rules that a value changes only through a recorded write.

// hasPlainValues reports whether the operation finds or leaves a state that can be compared with a read.
func (o *Operation) hasPlainValues() bool {
	const otherKinds = 1<<protocol.KindPush | 1<<protocol.KindPop | 1<<protocol.KindPublish | 1<<protocol.KindDeliver | 1<<protocol.KindCounter
	return otherKinds&(1<<o.Kind) == 0 && !o.hasFlag(flagWide) && !o.hasOperand(operandStoreRevision)
}

// listChanges iterates over the operations that observed another state than the latest operation
// before them had left, where no mutation among operations explains that. It yields both.
func (o *Orderer) listChanges(operations []Operation, indexes []int32) iter.Seq2[*Operation, *Operation] {
	return func(yield func(earlier, observer *Operation) bool) {
		var writes mutationList
		isIndexed := false
		for position, index := range indexes {
			observer := &operations[index]
			if !observer.Observed.isDefinite() || !observer.hasPlainValues() {
				continue
			}
			var earlier *Operation
			for _, other := range slices.Backward(indexes[max(position-maxScanCount, 0):position]) {
				if candidate := &operations[other]; isBefore(candidate, observer) &&
					(candidate.IsMutation() || candidate.Observed.isDefinite()) {
					earlier = candidate
					break
				}
			}
			if earlier == nil || !earlier.hasPlainValues() || matchDigests(earlier.getState(), observer.Observed) {
				continue
			}
			for position := 0; !isIndexed && position < len(indexes); position++ {
				if write := &operations[indexes[position]]; write.changesValue() {
					writes.addMutation(indexes[position], write)
				}
			}
			isIndexed = true
			mayExplain := func(write *Operation) bool {
				return !write.hasPlainValues() || matchDigests(write.Installed, observer.Observed)
			}
			if !o.hasMutationBetween(&writes.direct, earlier, observer, mayExplain) &&
				!o.hasMutationBetween(&writes.indirect, earlier, observer, mayExplain) &&
				!yield(earlier, observer) {
				return
			}
		}
	}
}

// change is a read of content that no write of its component explains.
type change struct {
	Interval
	value   Digest
	address *Address
	isToken bool
	// feeders are the other components that received the value during the Interval.
	feeders []uint64
}

// review is what contradicts the assumption in one group.
type review struct {
	changes []*change
	// stale are the addresses that served an overwritten value.
	stale []*Address
	// staleRequests are the requests that returned one. deviatingRequests returned any other value than the latest write had left.
	staleRequests, deviatingRequests map[requestName]bool
	staleKeys                        map[uint64]bool
	// hasCaughtUp means that a stale value was replaced without a write, and lacksReversion that no recorded write can have restored one.
	hasCaughtUp, lacksReversion bool
	// foreignCount counts the contents that nothing recorded wrote, and that no view or trigger is likely to have derived.
	foreignCount int
	// derived are the regions whose value changed although nothing that covers them was written.
	derived []int32
	// changed are those, and the regions of which an indirect write or the server explains a change.
	changed []int32
}

// reviewChanges also sets region.acceptsIndirect.
func (o *Orderer) reviewChanges() review {
	found := o.classifyChanges(true)
	if len(found.stale) > 0 && !found.hasLag() && !found.lacksReversion {
		found = o.classifyChanges(false)
	}
	if len(found.stale) > 0 && o.slack > 0 {
		found.stale = o.listCertainlyStale()
	}
	return found
}

// undetectedErrorFactor is by how much a clock can exceed its bound: a correction below the errors of two samples is
// not detected.
const undetectedErrorFactor = 3

// listCertainlyStale returns the addresses with a stale read that no such correction explains. Any other read concerns
// only its own key.
func (o *Orderer) listCertainlyStale() []*Address {
	operations, slack := o.group.operations, o.slack
	clockErrors := make([]uint32, len(operations))
	for index := range operations {
		clockErrors[index] = operations[index].ClockError
		operations[index].ClockError = uint32(min(undetectedErrorFactor*int64(clockErrors[index]), UnknownError))
	}
	o.slack *= undetectedErrorFactor
	stale := o.classifyChanges(true).stale
	for index := range operations {
		operations[index].ClockError = clockErrors[index]
	}
	o.slack = slack
	return stale
}

// classifyChanges takes an overwritten value for a stale one if assumesLag.
func (o *Orderer) classifyChanges(assumesLag bool) (found review) {
	g := &o.group
	var writes mutationList
	g.listMutations()
	indexes := g.regionOperations
	defer func() { g.regionOperations = indexes }()
	for regionIndex := range int32(len(g.regions)) {
		current := &g.regions[regionIndex]
		isDerived, isChanged := o.context.changedRegions[o.context.hashRegion(g.getFirst(regionIndex))]
		current.acceptsIndirect = current.acceptsIndirect || isChanged
		current.hasUnknownWriter = isDerived && !o.context.getAddress(g.getFirst(regionIndex)).HasDerivedState
		if indexes = indexes[:0]; current.end-current.start < 2 && !isChanged {
			continue
		}
		for index := current.start; index < current.end; index++ {
			indexes = append(indexes, index)
			// A value that a request only reported may have been stored by an earlier one that did not.
			current.acceptsIndirect = current.acceptsIndirect ||
				g.operations[index].hasFlag(flagIndirect) && !g.operations[index].isSpeculative()
		}
		var uses valueUses
		staleValue := digestUnknown
		for earlier, observer := range o.listChanges(g.operations, indexes) {
			if found.staleKeys == nil {
				found.staleRequests, found.deviatingRequests = map[requestName]bool{}, map[requestName]bool{}
				found.staleKeys = map[uint64]bool{}
			}
			if current.hasMutation && o.isCacheable(observer) {
				found.deviatingRequests[getRequestName(observer)] = true
			}
			if observer.hasFlag(flagListed) && !current.hasMutation ||
				observer.hasFinding(findingContested) && o.context.getAddress(observer).isDevice() ||
				o.hasOverlapBetween(current, earlier, observer) {
				continue
			}
			if !earlier.IsMutation() && earlier.Observed == staleValue && uses.isWritten[observer.Observed] { // the copy has caught up
				found.hasCaughtUp = true
				continue
			}
			if o.mayBeInsertedDefault(current, earlier, observer) {
				current.acceptsIndirect, isChanged = true, true
				continue
			}
			address := o.context.getAddress(observer)
			if observer.Observed.isContent() {
				found.changes = append(found.changes, &change{
					Interval: Interval{earlier.Start, observer.End}, value: observer.Observed, address: address,
					isToken: observer.hasFlag(flagToken) && !observer.hasFlag(flagShortNumber),
				})
			}
			if uses.first == nil {
				uses = findValueUses(g.getOperations(current))
			}
			isOverwritten := uses.isOverwritten(earlier, observer) ||
				uses.isWritten[earlier.getState()] && o.context.readsDroppedValue(observer)
			if isOverwritten && !address.isFed && assumesLag {
				found.lacksReversion, found.staleKeys[observer.Key] = found.lacksReversion ||
					!o.mayBeReverted(earlier, observer, &writes), true
				if staleValue, found.staleRequests[getRequestName(observer)] = observer.Observed,
					true; !slices.Contains(found.stale, address) {
					found.stale = append(found.stale, address)
				}
				continue
			}
			current.acceptsIndirect, isChanged = true, true
			// A server may store a written value in another form, as when it adds members to a document.
			isTransformed := earlier.IsMutation() && observer.Observed.isContent() && observer.Field == 0
			if !isTransformed && !o.hasOverlapBetween(current, earlier, observer) {
				if isDerived = true; observer.Observed.isContent() && (current.hasMutation || !address.HasDerivedState) {
					found.foreignCount++
				}
			}
		}
		if isChanged {
			found.changed = append(found.changed, regionIndex)
		}
		if isDerived {
			found.derived = append(found.derived, regionIndex)
		}
	}
	return found
}

// valueUses describes the states of a region.
type valueUses struct {
	// first has the first operation that found or left each state.
	first     map[Digest]*Operation
	isWritten map[Digest]bool
	// isReadBack is true if some read returned what a write had sent.
	isReadBack bool
}

func findValueUses(operations []Operation) valueUses {
	uses := valueUses{first: map[Digest]*Operation{}, isWritten: map[Digest]bool{}}
	for index := range slices.Backward(operations) {
		operation := &operations[index]
		if uses.first[operation.Observed], uses.first[operation.Installed] = operation, operation; operation.IsMutation() {
			uses.isWritten[operation.Installed] = true
		}
	}
	uses.isReadBack = slices.ContainsFunc(operations, func(operation Operation) bool {
		return operation.Observed.isContent() && uses.isWritten[operation.Observed]
	})
	return uses
}

// isOverwritten reports whether a read returned content that the region had before a write replaced it with the state of earlier.
func (u *valueUses) isOverwritten(earlier, observer *Operation) bool {
	return !observer.IsMutation() && observer.Observed.isContent() && isBefore(u.first[observer.Observed], observer) &&
		u.isWritten[earlier.getState()] && (u.isReadBack || isBefore(u.first[observer.Observed], u.first[earlier.getState()]))
}
