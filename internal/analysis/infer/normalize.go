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

// excludeRolledBackWrites treats the writes of a request that have traitMayBeRolledBack like those without a reply,
// if the next read of one of them still found the state before it.
func (o *Orderer) excludeRolledBackWrites() {
	isRolledBack := map[[2]uint32]bool{} // by Process and Request
	for index := range o.group.regions {
		operations := o.group.getOperations(&o.group.regions[index])
		for position := range operations {
			write := &operations[position]
			if !write.hasTrait(traitMayBeRolledBack) || write.hasFlag(flagWide|flagUncertain) {
				continue
			}
			later := operations[position+1 : min(position+maxScanCount, len(operations))]
			next := slices.IndexFunc(later, func(other Operation) bool {
				return other.IsMutation() || other.Observed != digestUnknown && !other.hasFlag(flagMayBeStale) && isBefore(write, &other)
			})
			if next >= 0 && !later[next].IsMutation() && !matchDigests(write.Installed, later[next].Observed) &&
				(position == 0 || matchDigests(operations[position-1].getState(), later[next].Observed)) {
				isRolledBack[[2]uint32{write.Process, write.Request}] = true
			}
		}
	}
	for index := 0; len(isRolledBack) > 0 && index < len(o.group.operations); index++ {
		write := &o.group.operations[index]
		if write.hasTrait(traitMayBeRolledBack) && !write.hasFlag(flagWide) && isRolledBack[[2]uint32{write.Process, write.Request}] {
			write.End = NoEnd
		}
	}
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
