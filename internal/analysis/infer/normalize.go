package infer

import (
	"slices"
	"sort"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/device"
)

// A decoder sees one connection. This file corrects the values that the requests of the others show to be misleading.

// forgetUntypedAbsence keeps the absence that a read with traitOnlyStrings found only if its key is used as a string and as nothing else.
// If the type is unknown, the absence still makes a guess of the order with an overlapping delete.
func forgetUntypedAbsence(operations []Operation) {
	type keyUse struct{ isString, isOther bool }
	uses, deletes := map[uint64]keyUse{}, map[uint64]*Operation{}
	for index := range operations {
		if operations[index].hasTrait(traitOnlyStrings) {
			uses[operations[index].Key] = keyUse{}
		}
	}
	for index := 0; len(uses) > 0 && index < len(operations); index++ {
		operation := &operations[index]
		if use, isRead := uses[operation.Key]; isRead {
			isOther := operation.Field != 0 || operation.Kind == protocol.KindPush || operation.Kind == protocol.KindPop
			isString := operation.Installed.isContent() || operation.Observed.isContent() || operation.Kind == protocol.KindAppend
			uses[operation.Key] = keyUse{use.isString || isString, use.isOther || isOther}
			if operation.Kind == protocol.KindDelete {
				deletes[operation.Key] = operation
			}
		}
	}
	for index := 0; len(uses) > 0 && index < len(operations); index++ {
		if read := &operations[index]; read.hasTrait(traitOnlyStrings) && uses[read.Key] != (keyUse{isString: true}) {
			if removal := deletes[read.Key]; removal != nil && !uses[read.Key].isOther && !isBefore(removal, read) &&
				!isBefore(read, removal) {
				read.setFinding(findingWeakObservation, true)
			} else {
				read.ForgetObservation()
			}
		}
	}
}

func (o *Operation) mayBeRolledBack() bool {
	return o.hasTrait(traitMayBeRolledBack) || o.hasTrait(traitPresumedRolledBack)
}

// excludeRolledBackWrites lets the reads decide which writes a transaction has kept. It needs the overlaps, and invalidates the regions.
func (o *Orderer) excludeRolledBackWrites() {
	visitWrites := func(selected trait, visit func(current *region, write *Operation, position int)) {
		for index := range o.group.regions {
			current := &o.group.regions[index]
			operations := o.group.getOperations(current)
			for position := range operations {
				if write := &operations[position]; write.hasTrait(selected) && !write.hasFlag(flagWide) && write.End != NoEnd {
					visit(current, write, position)
				}
			}
		}
	}
	o.group.listMutations()
	isRolledBack, isKept := map[requestName]bool{}, map[requestName]bool{}
	visitWrites(traitMayBeRolledBack, func(current *region, write *Operation, position int) {
		earlier, later := splitRegion(o.group.getOperations(current), position)
		next := slices.IndexFunc(later, func(other Operation) bool {
			return other.IsMutation() || other.hasFreshValue() && isBefore(write, &other)
		})
		if write.hasFlag(flagUncertain) || next < 0 || later[next].IsMutation() || o.hasOverlapBetween(current, write, &later[next]) {
			return
		}
		name, observed := requestName{write.Process, write.Request}, later[next].Observed
		switch isNew, isOld := matchDigests(write.Installed, observed), earlier == nil || matchDigests(earlier.getState(), observed); {
		case isOld && !isNew:
			isRolledBack[name] = true
		case isNew && !isOld:
			isKept[name] = true
		}
	})
	visitWrites(traitMayBeRolledBack, func(_ *region, write *Operation, _ int) {
		name := requestName{write.Process, write.Request}
		write.setTrait(traitPresumedRolledBack, isRolledBack[name] && !isKept[name])
	})
	visitWrites(traitPresumedRolledBack, o.decidePresumedRollback)
}

func (o *Operation) hasFreshValue() bool {
	return o.Observed != digestUnknown && !o.hasFlag(flagMayBeStale)
}

// splitRegion returns the last operation before position that changed or showed the state, or nil, and up to maxScanCount after position.
func splitRegion(operations []Operation, position int) (earlier *Operation, later []Operation) {
	for index := position - 1; index >= max(position-maxScanCount, 0) && earlier == nil; index-- {
		if other := &operations[index]; other.End != NoEnd && !other.isSpeculative() && (other.IsMutation() || other.hasFreshValue()) {
			earlier = other
		}
	}
	return earlier, operations[position+1 : min(position+maxScanCount, len(operations))]
}

// decidePresumedRollback keeps a write, with the interval of its request, if it is needed to explain the next value that was read.
// If no read has its value, it counts as a write without a reply, which a listing may show. Otherwise it has no effect.
func (o *Orderer) decidePresumedRollback(current *region, write *Operation, position int) {
	operations := o.group.getOperations(current)
	earlier, later := splitRegion(operations, position)
	next := slices.IndexFunc(later, func(other Operation) bool {
		return other.Observed != digestUnknown && !isSameRequest(write, &other) && matchDigests(write.Installed, other.Observed)
	})
	if next < 0 && position+1+len(later) == len(operations) {
		write.End = NoEnd
		return
	}
	if next < 0 || !o.needsWrite(current, earlier, write, later[:next+1]) {
		field := write.Field
		write.resetContent(write.Key, protocol.KindRead, 0)
		write.Field, write.End = field, NoEnd
		return
	}
	write.setFinding(findingRecovered, true)
	write.setFinding(findingAssumed, earlier == nil || !earlier.getState().isDefinite() || !write.Installed.isDefinite() ||
		o.hasOverlapBetween(current, earlier, &later[next]))
}

// needsWrite reports whether the last operation of later shows write, and not the state of earlier or that of another write.
func (o *Orderer) needsWrite(current *region, earlier, write *Operation, later []Operation) bool {
	observer := &later[len(later)-1]
	if earlier != nil && earlier.getState() != digestUnknown && matchDigests(earlier.getState(), observer.Observed) {
		return false
	}
	return !o.hasOverlapBetween(current, write, observer) && !slices.ContainsFunc(later[:len(later)-1], func(other Operation) bool {
		replacesValue := other.IsMutation() && !other.isSpeculative() && !other.mayBeRolledBack() || other.hasFreshValue()
		return replacesValue && isBefore(write, &other) && isBefore(&other, observer)
	})
}

// forgetSharedKeys ignores the values of a key under which a row was inserted while another had it, as with one column of a composite key.
func (o *Orderer) forgetSharedKeys() {
	g := &o.group
	var removals mutationList
	existing := map[uint64]*Operation{} // by the Key of an inserted row, the latest operation that showed one
	for rank := range g.operations {
		switch operation := &g.operations[g.getIndex(rank)]; {
		case operation.hasTrait(traitInserts):
			existing[operation.Key] = nil
		case operation.Kind == protocol.KindDelete, operation.Kind == protocol.KindWrite && operation.hasFlag(flagWide):
			removals.addMutation(g.getIndex(rank), operation)
		}
	}
	isShared, acceptAll := map[uint64]bool{}, func(*Operation) bool { return true }
	for rank := 0; len(existing) > 0 && rank < len(g.operations); rank++ {
		operation := &g.operations[g.getIndex(rank)]
		earlier, isInserted := existing[operation.Key]
		if state := operation.getState(); !isInserted || state != digestExists && !state.isContent() ||
			operation.hasFlag(flagMayBeStale) || operation.hasOperand(operandPlacementIndex) {
			continue
		}
		if earlier != nil && operation.hasTrait(traitInserts) && isBefore(earlier, operation) &&
			!o.hasMutationBetween(&removals.direct, earlier, operation, acceptAll) &&
			!o.hasMutationBetween(&removals.indirect, earlier, operation, acceptAll) {
			isShared[operation.Key] = true
		}
		existing[operation.Key] = operation
	}
	for index := 0; len(isShared) > 0 && index < len(g.operations); index++ {
		if isShared[g.operations[index].Key] {
			g.operations[index].ForgetObservation()
		}
	}
}

// applySharedCandidate gives each write of a commit the value that its key last got in the candidate, from whichever session.
func (o *Orderer) applySharedCandidate() {
	g := &o.group
	staged := map[string][]Operation{} // by key
	var discardIndexes []int32
	var allCommits []*Operation // one operation of each
	for rank := range g.operations {
		if operation := &g.operations[g.getIndex(rank)]; operation.hasTrait(traitSharedCommit) && operation.isSpeculative() &&
			operation.hasFlag(flagWide) {
			allCommits = append(allCommits, operation)
		}
	}
	for index := range int32(len(g.regions)) {
		if footprint := o.getFootprint(index); !footprint.IsWide() && string(footprint.Namespace) == device.CandidateNamespace {
			staged[string(footprint.Key)] = g.getOperations(&g.regions[index])
		} else if len(footprint.Key) == 0 && string(footprint.Namespace) == device.CandidateNamespace {
			for position := g.regions[index].start; position < g.regions[index].end; position++ {
				if g.operations[position].IsMutation() {
					discardIndexes = append(discardIndexes, position)
				}
			}
		}
	}
	slices.SortStableFunc(discardIndexes, func(first, second int32) int {
		return compareStarts(&g.operations[first], &g.operations[second])
	})
	var discards mutationList
	for _, index := range discardIndexes {
		discards.addMutation(index, &g.operations[index])
	}
	for index := int32(0); len(staged) > 0 && int(index) < len(g.regions); index++ {
		commits, edits := g.getOperations(&g.regions[index]), staged[string(o.getFootprint(index).Key)]
		if string(o.getFootprint(index).Namespace) != device.CandidateNamespace {
			contestStagedValues(commits, edits, allCommits)
		}
		for position := range commits {
			if commit := &commits[position]; commit.hasTrait(traitSharedCommit) {
				end, _ := slices.BinarySearchFunc(edits, commit.End, func(edit Operation, limit int64) int {
					return int(edit.Start - limit)
				})
				commit.Installed = findCommittedValue(commit, edits[max(end-maxScanCount, 0):end])
				commit.setFlag(flagUncertain, o.mayBeDiscarded(commit, edits[max(end-maxScanCount, 0):end], &discards))
			}
		}
	}
}

// mayBeDiscarded reports whether another session may have discarded the candidate between the last of edits and commit.
func (o *Orderer) mayBeDiscarded(commit *Operation, edits []Operation, discards *mutationList) bool {
	isForeign := func(discard *Operation) bool { return !isSameConnection(discard, commit) }
	for index := range slices.Backward(edits) {
		if edit := &edits[index]; edit.IsMutation() && isBefore(edit, commit) {
			return o.hasMutationBetween(&discards.direct, edit, commit, isForeign) ||
				o.hasMutationBetween(&discards.indirect, edit, commit, isForeign)
		}
	}
	return false
}

// contestStagedValues takes the operations of a setting and its edits in the candidate. It marks each read of
// a value that another session may have committed, because the author of the edit had not.
func contestStagedValues(operations, edits []Operation, allCommits []*Operation) {
	rivals := map[Digest]*Operation{} // by value, the first such commit
	for index := range edits {
		edit := &edits[index]
		if !edit.IsMutation() || !edit.Installed.isContent() || rivals[edit.Installed] != nil {
			continue
		}
		start := sort.Search(len(operations), func(position int) bool { return operations[position].Start > edit.Start })
		later := operations[start:min(start+maxScanCount, len(operations))]
		own := slices.IndexFunc(later, func(commit Operation) bool { return commit.IsMutation() && isSameConnection(&commit, edit) })
		next := sort.Search(len(allCommits), func(position int) bool { return allCommits[position].Start > edit.Start })
		for _, commit := range allCommits[max(next-maxNeighborCount, 0):min(next+maxNeighborCount, len(allCommits))] {
			if !isSameConnection(commit, edit) && !isBefore(commit, edit) &&
				(own < 0 || later[own].End == NoEnd || isBefore(commit, &later[own])) {
				rivals[edit.Installed] = commit
				break
			}
		}
	}
	for index := range operations {
		if read := &operations[index]; rivals[read.Observed] != nil {
			read.setFinding(findingContested, !isBefore(read, rivals[read.Observed]))
		}
	}
}

// findCommittedValue takes the operations on the candidate that start before commit ends. The value is unknown if their order is.
func findCommittedValue(commit *Operation, edits []Operation) Digest {
	var last *Operation // of the edits that precede commit
	var values []Digest
	for index := range slices.Backward(edits) {
		edit := &edits[index]
		if !edit.IsMutation() || isBefore(commit, edit) || last != nil && isBefore(edit, last) {
			continue
		}
		if values = append(values, edit.getState()); last == nil && isBefore(edit, commit) {
			last = edit
		}
	}
	switch values = slices.Compact(values); len(values) {
	case 0:
		return commit.Installed
	case 1:
		return values[0]
	default:
		return digestUnknown
	}
}
