package infer

import "slices"

// In a group of many regions, the read that shows a wrong order of two writes can come thousands
// of steps later, too late to undo them. So the search does not replace a value while an operation
// must observe it and no remaining write can restore it in time.

// valueQueue holds the operations of one region that wrote one value, by Start, and those that must observe it, by End.
type valueQueue struct {
	writes, observers pendingList
}

// pendingList is a list of operations, of which those before first are taken.
type pendingList struct {
	keys  []sortKey
	first int
}

// indexValues fills in search.values. One region needs none, since its steps are all related.
func (o *Orderer) indexValues() {
	s, g := &o.search, &o.group
	s.values = s.values[:0]
	numbers := map[Digest]int32{}
	getQueue := func(value Digest) (int32, *valueQueue) {
		if numbers[value] == 0 {
			s.values = append(s.values, valueQueue{})
			numbers[value] = int32(len(s.values))
		}
		return numbers[value], &s.values[numbers[value]-1]
	}
	for regionIndex := 0; regionIndex < len(g.regions) && len(g.regions) > 1; regionIndex++ {
		current, firstNumber := &g.regions[regionIndex], len(s.values)
		if !current.hasMutation || current.isQueue {
			continue
		}
		if len(numbers) > maxScanCount {
			numbers = map[Digest]int32{}
		}
		clear(numbers)
		var queue *valueQueue
		for index := current.start; index < current.end; index++ {
			operation, analysis := &g.operations[index], &g.entries[index]
			if analysis.source == sourceAmbiguous && operation.Observed.isDefinite() && !analysis.hasOtherFootprint() &&
				!analysis.isExcluded && !operation.hasFlag(flagMayBeStale) {
				analysis.observedValue, queue = getQueue(operation.Observed)
				queue.observers.keys = append(queue.observers.keys, sortKey{operation.End, index})
			}
		}
		for index := current.start; index < current.end && len(s.values) > firstNumber; index++ {
			operation, analysis := &g.operations[index], &g.entries[index]
			value := operation.Installed
			if !value.isDefinite() {
				value = digestUnknown
			}
			if operation.IsMutation() && !analysis.isExcluded && (value == digestUnknown || numbers[value] != 0) {
				analysis.installedValue, queue = getQueue(value)
				queue.writes.keys = append(queue.writes.keys, sortKey{operation.Start, index})
			}
		}
		current.initialValue, current.unknownValue = numbers[current.initial], numbers[digestUnknown]
		for index := range s.values[firstNumber:] {
			sortNearlySorted(s.values[firstNumber+index].observers.keys, g.operations)
		}
	}
}

// findPending returns the first operation of a list that is not taken and is not skipped, or nil.
func (g *group) findPending(list *pendingList, skipped int32) *Operation {
	for list.first < len(list.keys) && g.entries[list.keys[list.first].index].isTaken {
		list.first++
	}
	for _, key := range list.keys[list.first:] {
		if key.index != skipped && !g.entries[key.index].isTaken {
			return &g.operations[key.index]
		}
	}
	return nil
}

// isValueNeeded reports whether the mutation at index would replace a value for good that a pending operation must observe.
func (o *Orderer) isValueNeeded(current *region, state *register, index int32) bool {
	s, g, number := &o.search, &o.group, current.initialValue
	if state.owner >= 0 {
		number = g.entries[current.start+state.owner].installedValue
	}
	if number == 0 || number == current.unknownValue || state.owner == sourceUnknown || !g.operations[index].IsMutation() ||
		matchDigests(g.operations[index].Installed, state.state) {
		return false
	}
	observer := g.findPending(&s.values[number-1].observers, index)
	return observer != nil && !slices.ContainsFunc([]int32{number, current.unknownValue}, func(number int32) bool {
		if number == 0 {
			return false
		}
		write := g.findPending(&s.values[number-1].writes, index)
		return write != nil && write.Start <= observer.End+o.getSearchSlack()
	})
}

// restoreValues makes an operation pending again.
func (o *Orderer) restoreValues(index int32) {
	s, operation, analysis := &o.search, &o.group.operations[index], &o.group.entries[index]
	restore := func(list *pendingList, time int64) {
		for list.first > 0 && !isKeyLess(list.keys[list.first-1], sortKey{time, index}, o.group.operations) {
			list.first--
		}
	}
	if analysis.installedValue != 0 {
		restore(&s.values[analysis.installedValue-1].writes, operation.Start)
	}
	if analysis.observedValue != 0 {
		restore(&s.values[analysis.observedValue-1].observers, operation.End)
	}
}
