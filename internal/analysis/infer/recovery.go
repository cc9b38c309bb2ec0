package infer

import (
	"slices"
	"sort"
)

// An unanswered write may take effect at any later time, or never. This file recovers its position from a value that only it explains.

// findUncertainWrite returns the latest unanswered write of value that the operation may
// have observed, or -1. If isUnused, it skips those that an earlier operation observed.
func (o *Orderer) findUncertainWrite(operation *Operation, value Digest, isUnused bool) int32 {
	uncertain := o.history.uncertainWrites
	end := sort.Search(len(uncertain), func(position int) bool { return o.operations[uncertain[position]].Start > operation.End+o.slack })
	for _, index := range slices.Backward(uncertain[max(end-maxScanCount, 0):end]) {
		write := &o.operations[index]
		isMatch := write.Installed == value || value == digestExists && write.Installed.isContent()
		if isMatch && write != operation && !isBefore(operation, write) && (!isUnused || o.history.entries[index].isExcluded) {
			return index
		}
	}
	return -1
}

// hasWriteSince reports whether a certain write was sent after an unanswered one, and precedes an operation.
func (o *Orderer) hasWriteSince(unanswered, index int32) bool {
	overwrite := o.getOverwrite(index)
	return overwrite != nil && overwrite.Start > o.operations[unanswered].Start
}

// isOverwritten reports whether a certain write lies between a write and an operation.
func (o *Orderer) isOverwritten(write, index int32) bool {
	end, _ := slices.BinarySearch(o.history.writes, index)
	return slices.ContainsFunc(o.history.writes[max(end-maxScanCount, 0):end], func(other int32) bool {
		return (isBefore(&o.operations[write], &o.operations[other]) || o.history.entries[other].source == write) &&
			isBefore(&o.operations[other], &o.operations[index])
	})
}

// hasUnansweredMatch reports whether a selected unanswered write, even of an unknown value, may have left the state that observer found.
func (o *Orderer) hasUnansweredMatch(observer *Operation, isSelected func(write int32) bool) bool {
	uncertain := o.history.uncertainWrites
	end := sort.Search(len(uncertain), func(position int) bool { return o.operations[uncertain[position]].Start > observer.End+o.slack })
	return slices.ContainsFunc(uncertain[max(end-maxScanCount, 0):end], func(index int32) bool {
		write := &o.operations[index]
		mayMatch := matchDigests(write.Installed, observer.Observed) || o.history.entries[index].hasGuessedValue
		return write != observer && write.changesValue() && mayMatch && !isBefore(observer, write) && isSelected(index)
	})
}

// attributeToUnansweredWrite makes an unanswered write the source, which shows that it took effect before the operation ended.
func (o *Orderer) attributeToUnansweredWrite(index int32, canBeInitial bool) bool {
	h, operation, current := &o.history, &o.operations[index], &o.history.entries[index]
	source := o.findUncertainWrite(operation, operation.Observed, false)
	if source >= 0 && !h.entries[source].isExcluded && o.isOverwritten(source, index) {
		source = o.findUncertainWrite(operation, operation.Observed, true)
	}
	if source < 0 && (!canBeInitial || h.isInitialObserved) {
		source = o.findUncertainWrite(operation, digestUnknown, true)
	}
	rivals := current.rivals | o.listCommonAlternatives(index)
	if source < 0 || rivals&(rivalOtherFootprint|rivalExpiry) != 0 && o.hasWriteSince(source, index) {
		return false
	}
	rivals.addIf(rivalAnyUnanswered, o.hasUnansweredMatch(operation, func(other int32) bool { return other != source }))
	if h.entries[source].isExcluded {
		o.recoverWrite(source, operation, rivals)
	}
	rivals.addIf(rivalAnyUnanswered, o.operations[source].hasFinding(findingAssumed))
	current.source, current.rivals = source, rivals
	return true
}

// recoverWrite ends an unanswered write with its first observer. That is more than a guess only if the
// request states the observed value, no other write does, and nothing else may have produced it.
func (o *Orderer) recoverWrite(index int32, observer *Operation, rivals rivalSet) {
	write, current, writes := &o.operations[index], &o.history.entries[index], o.history.values.listWrites(observer.Observed)
	write.setFinding(findingAssumed, rivals != 0 || len(writes) != 1 || writes[0].index != index)
	current.isExcluded, current.hasGuessedValue = false, current.hasGuessedValue || !write.Installed.isDefinite()
	if !write.Installed.isContent() {
		write.Installed = observer.Observed
	}
	write.Observed, write.End = digestUnknown, max(observer.End+o.slack, write.Start)
	write.flags |= flagWaits | flagUncertain
	write.findings |= findingRecovered
}
