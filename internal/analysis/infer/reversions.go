package infer

import (
	"slices"

	"reprise/internal/analysis/protocol"
)

// A server with a hidden schema can restore an earlier value without a write of it: a delete leaves a default, and a rollback
// or a view changes what its request does not name. Such a value shows neither a cache nor another write of it.

func (a *Address) isDevice() bool { return a.Traits.HasAny(protocol.TraitConfiguration) }

// weakenDefaultValues takes a key that no request found absent to have a default. A read after its deletion may show
// that, unless it returns the deleted value.
func (o *Orderer) weakenDefaultValues() {
	g := &o.group
	g.listMutations()
	isAbsent := func(operation Operation) bool { return operation.Observed == digestAbsent }
	wasAbsent := map[*region]bool{}
	for regionIndex := range g.regions {
		if current := &g.regions[regionIndex]; slices.ContainsFunc(g.getOperations(current), isAbsent) {
			wasAbsent[current] = true
		}
	}
	for regionIndex := range g.regions {
		if current := &g.regions[regionIndex]; !wasAbsent[current] && !wasAbsent[current.whole] {
			o.weakenReadsAfterDeletes(current)
		}
	}
}

func (o *Orderer) weakenReadsAfterDeletes(current *region) {
	g := &o.group
	var own mutationList
	for index := current.start; index < current.end; index++ {
		if g.operations[index].changesValue() {
			own.addMutation(index, &g.operations[index])
		}
	}
	var known *Operation // the last write, or else the first read
	wasHeld := map[Digest]bool{}
	isDelete := func(mutation *Operation) bool { return mutation.Kind == protocol.KindDelete }
	for index := current.start; index < current.end; index++ {
		read := &g.operations[index]
		value := read.getState()
		if read.Kind == protocol.KindRead && value.isContent() && !read.hasFlag(flagMayBeStale) {
			earlier := g.operations[max(current.start, index-maxScanCount):index]
			for position := range slices.Backward(earlier) {
				if write := &earlier[position]; write.changesValue() && !isDelete(write) && isBefore(write, read) {
					known = write
					break
				}
			}
			if known == nil {
				known = read
			}
			if known.getState() != value && (o.hasMutationBetween(&own.direct, known, read, isDelete) ||
				current.hasMutation && slices.ContainsFunc(current.writtenSets, func(setIndex int32) bool {
					return o.hasMutationBetween(&g.regionSets[setIndex^1].mutations.direct, known, read, isDelete)
				})) {
				if o.hasMutationBetween(&own.direct, known, read, func(write *Operation) bool { return write.Installed == value }) {
					read.setFinding(findingWeakObservation, true)
				} else if wasHeld[value] {
					read.ForgetObservation()
				}
			}
		}
		wasHeld[value] = true
	}
}

// mayBeReverted reports whether a write of another key, and no cache or replica, may have made observer
// return an overwritten value. writes is empty or has the group's writes.
func (o *Orderer) mayBeReverted(earlier, observer *Operation, writes *mutationList) bool {
	g, address := &o.group, o.context.getAddress(observer)
	if !address.HasHiddenSchema() || !address.HasWrites || observer.hasFlag(flagMayBeStale) ||
		address.hasResourcePaths() && !observer.hasTrait(traitUncacheable) {
		return false
	}
	if address.Traits.HasAny(protocol.TraitDevice) && !address.isDevice() { // in SNMP, the SET of an action leaves the value as it was
		return true
	}
	for rank, isEmpty := 0, len(writes.direct.indexes) == 0; isEmpty && rank < len(g.operations); rank++ {
		if write := &g.operations[g.getIndex(rank)]; write.changesValue() && write.Kind != protocol.KindLock &&
			write.Kind != protocol.KindUnlock && !write.hasFlag(flagIndirect|flagDescendants) &&
			(write.Field == 0 || !write.hasFlag(flagUncertain) || !address.hasResourcePaths()) { // a PUT may write a member of its parent
			writes.addMutation(g.getIndex(rank), write)
		}
	}
	findFamily := func(operation *Operation) family {
		return getFamily(o.context.getFootprint(operation))
	}
	return o.hasMutationBetween(&writes.direct, earlier, observer, func(write *Operation) bool {
		isSibling := !write.hasFlag(flagWide) && !address.isDevice() && findFamily(write) == findFamily(observer)
		return write.Key != observer.Key && !isSameRequest(write, earlier) && !isSibling
	})
}

// mayBeInsertedDefault reports whether an upsert that does not name the column of observer may have inserted its row after earlier.
func (o *Orderer) mayBeInsertedDefault(current *region, earlier, observer *Operation) bool {
	return observer.Field != 0 && slices.ContainsFunc(current.writtenSets, func(setIndex int32) bool {
		return o.hasMutationBetween(&o.group.regionSets[setIndex^1].mutations.indirect, earlier, observer, func(upsert *Operation) bool {
			return upsert.Installed == digestExists && upsert.Field == 0 && !o.group.isStatedBy(current, upsert)
		})
	})
}

// hasLag reports whether the stale values are more than one unrecorded write can explain.
func (r *review) hasLag() bool { return len(r.staleKeys) > 1 || r.hasCaughtUp }
