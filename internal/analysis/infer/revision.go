package infer

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"reprise/internal/analysis/protocol"
)

// maxWallClockError is the assumed difference between the wall clocks of hosts that were not measured. Only guesses depend on it.
const maxWallClockError = int64(time.Second)

// orderByRevision orders a key whose acknowledged mutations all carry distinct revisions,
// or that only grows and whose mutations carry lengths. It reports whether it applied.
func (o *Orderer) orderByRevision() bool {
	mutations, isLength, hasRevisions := o.listRevisions()
	if !hasRevisions {
		return false
	}
	o.history.hasRevisions = true
	for index := range o.history.entries {
		o.history.entries[index].source = sourceIgnored
	}
	rule, basis, confidence := RuleRevision, BasisRevision, Proven
	if isLength {
		// A mutation of a wider footprint may have shortened the key.
		if rule, basis = RuleChain, BasisLength; o.hasOverlapMutation() {
			confidence = Likely
		}
	}
	growth := o.gradeGrowth(mutations)
	if isLength && o.mayBeShortened() {
		growth = Guess
	}
	for index := 1; index < len(mutations); index++ {
		previous, current := &o.operations[mutations[index-1].index], &o.operations[mutations[index].index]
		o.addEdge(previous, current, grade{rule, min(confidence, max(growth, gradeChange(previous, current))), basis,
			mutations[index].time})
	}
	// nextMutations holds, by read, the position in mutations of the first that follows it.
	nextMutations := make([]int32, len(o.operations))
	o.startPass()
	for index := range o.operations {
		operation := &o.operations[index]
		nextMutations[index] = -1
		switch hasRevision := operation.hasOperand(operandLength) == isLength && (operation.getVersion() != 0 || isLength); {
		case operation.IsMutation() && operation.getVersion() != 0:
		case operation.IsMutation() || !hasRevision:
			o.orderWithoutRevision(operation, mutations)
		default:
			next := sort.Search(len(mutations), func(position int) bool { return mutations[position].time > operation.getVersion() })
			if next > 0 {
				source, graded := mutations[next-1].index, grade{rule, confidence, basis, mutations[next-1].time}
				if isLength {
					graded.confidence = min(confidence, gradeChange(&o.operations[source], operation))
				}
				o.addEdgeTo(source, int32(index), graded)
			}
			// orderUnanswered guesses that a read follows the unanswered writes that it may show.
			for !isLength && next < len(mutations) && o.mayShowRecovered(operation, mutations[next].index) &&
				o.operations[mutations[next].index].Start < operation.estimateEffect() {
				next++
			}
			if next < len(mutations) && operation.Kind == protocol.KindRead {
				nextMutations[index] = int32(next)
			}
		}
	}
	o.startPass()
	for index, next := range slices.Backward(nextMutations) {
		if next < 0 {
			continue
		}
		read, graded := &o.operations[index], grade{RuleReadWrite, Likely, basis, mutations[next].time}
		if mutation := mutations[next].index; read.hasFlag(flagMayBeStale) ||
			(growth == Guess || o.mayShowRecovered(read, mutation)) && !isBefore(read, &o.operations[mutation]) {
			graded.confidence = Guess
		} else if read.hasOperand(operandStoreRevision) {
			graded.rule, graded.confidence = RuleRevision, Proven
		}
		o.addEdgeFrom(int32(index), mutations[next].index, graded)
	}
	return true
}

// mayBeShortened reports whether a mutation of a wider footprint may lie between two operations of the current region.
func (o *Orderer) mayBeShortened() bool {
	last := slices.MaxFunc(o.operations, func(first, second Operation) int { return cmp.Compare(first.End, second.End) })
	last.Observed = digestUnknown
	return o.hasOverlapBetween(o.history.region, &o.operations[0], &last)
}

// mayShowRecovered reports whether a read of a lower revision may follow a write of recoverRevisions, whose revision is only an upper bound.
func (o *Orderer) mayShowRecovered(read *Operation, write int32) bool {
	return o.operations[write].End == NoEnd && matchDigests(read.Observed, o.operations[write].Installed)
}

// gradeGrowth returns the confidence that nothing removed elements between pushes, which are sorted by length. A queue usually has
// a consumer. If the lengths are consecutive, a removal requires the push of the greatest length to have preceded that of the least.
func (o *Orderer) gradeGrowth(mutations []sortKey) Confidence {
	first, last := &o.operations[mutations[0].index], &o.operations[mutations[len(mutations)-1].index]
	switch {
	case first.Kind != protocol.KindPush || isSameRequest(first, last):
		return Proven
	case last.getVersion()-first.getVersion() != int64(len(mutations)-1):
		return Guess
	case !o.hasOverlapMutation() && isBeforeOnHost(o.findEmptyQueues()[last.Host], last):
		return Proven
	default:
		return gradeChange(first, last)
	}
}

// gradeChange returns the confidence that read followed mutation, from their times. An equal length
// shows nothing, since the initial value or that of an unrecorded writer may have it too.
func gradeChange(mutation, read *Operation) Confidence {
	switch {
	case !isBefore(mutation, read) || read.hasFlag(flagMayBeStale):
		return Guess
	case mutation.Host == read.Host:
		return Proven
	default:
		return Likely
	}
}

// listRevisions returns the mutations in order of revision, which is in sortKey.time.
func (o *Orderer) listRevisions() (mutations []sortKey, isLength, hasRevisions bool) {
	mutations, hasUnanswered, mayShrink := o.sortKeys[:0], false, false
	for index := range o.operations {
		operation := &o.operations[index]
		mayShrink = mayShrink || operation.hasFlag(flagExpires)
		switch {
		case !operation.IsMutation() || operation.isSubscription():
		case operation.getVersion() == 0 && operation.hasFlag(flagUncertain):
			hasUnanswered = true
			mayShrink = mayShrink || operation.Kind != protocol.KindPush && operation.Kind != protocol.KindAppend
		case operation.getVersion() == 0 || operation.Kind == protocol.KindPop ||
			len(mutations) > 0 && operation.hasOperand(operandLength) != isLength:
			return nil, false, false
		default:
			mutations, isLength = append(mutations, sortKey{operation.getVersion(), int32(index)}), operation.hasOperand(operandLength)
		}
	}
	if len(mutations) == 0 || isLength && mayShrink {
		return nil, false, false
	}
	if hasUnanswered && !isLength {
		mutations = o.recoverRevisions(mutations)
	}
	sortByTime(mutations, o.operations)
	for index := 1; index < len(mutations); index++ {
		previous, current := &o.operations[mutations[index-1].index], &o.operations[mutations[index].index]
		if !isSameRequest(previous, current) && (previous.getVersion() == current.getVersion() || isBefore(current, previous)) {
			return nil, false, false // the component was reset, or the key has several sequences
		}
		if current.Kind == protocol.KindPush && !isMeasured(previous, current) && current.End < previous.Start-maxWallClockError {
			return nil, false, false // an unrecorded consumer is more probable than such an error of a wall clock
		}
		if current.Kind == protocol.KindAppend && !hasUnanswered && !o.hasOverlapMutation() &&
			uint16(current.getVersion()-previous.getVersion()) != current.appendedSize {
			return nil, false, false // an unrecorded writer changed the length, and may have shortened the key
		}
	}
	return mutations, isLength, true
}

// recoverRevisions gives an unanswered write the revision at which a read first saw its
// value, if no other write has that value and no answered one has that revision.
func (o *Orderer) recoverRevisions(mutations []sortKey) []sortKey {
	writeCounts, firstRevisions, isTaken := map[Digest]int{}, map[Digest]int64{}, map[int64]bool{}
	for index := range o.operations {
		operation := &o.operations[index]
		if operation.IsMutation() && operation.Installed == digestExists { // a put with ignore_value, after which a read shows an older write
			return mutations
		} else if operation.IsMutation() {
			writeCounts[operation.Installed]++
			isTaken[operation.getVersion()] = true
		} else if first := firstRevisions[operation.Observed]; !operation.hasOperand(operandLength) &&
			(first == 0 || operation.getVersion() < first) {
			firstRevisions[operation.Observed] = operation.getVersion()
		}
	}
	oldest := slices.MinFunc(mutations, func(first, second sortKey) int { return int(first.time - second.time) }).time
	for index := range o.operations {
		operation := &o.operations[index]
		revision := firstRevisions[operation.Installed]
		// A value that was read before the oldest known revision may be the initial one.
		if operation.IsMutation() && operation.getVersion() == 0 && operation.Installed.isContent() &&
			writeCounts[operation.Installed] == 1 &&
			revision > oldest && !isTaken[revision] {
			operation.setOperand(operandRevision, revision)
			isTaken[revision] = true
			mutations = append(mutations, sortKey{revision, int32(index)})
		}
	}
	return mutations
}

// orderWithoutRevision links an operation to the nearest mutations that it does not overlap.
func (o *Orderer) orderWithoutRevision(operation *Operation, mutations []sortKey) {
	if operation.IsMutation() && operation.End == NoEnd {
		return
	}
	middle := sort.Search(len(mutations), func(position int) bool {
		return o.operations[mutations[position].index].Start > operation.Start
	})
	for _, earlier := range slices.Backward(mutations[max(middle-maxScanCount, 0):middle]) {
		if mutation := &o.operations[earlier.index]; isBefore(mutation, operation) {
			o.addEdge(mutation, operation, gradeByTime(RuleTiming, mutation, operation))
			break
		}
	}
	for _, later := range mutations[middle:min(middle+maxScanCount, len(mutations))] {
		if mutation := &o.operations[later.index]; isBefore(operation, mutation) {
			o.addEdge(operation, mutation, gradeByTime(RuleTiming, operation, mutation))
			break
		}
	}
}

// getRevisionRank orders operations by version, and puts a read after the mutation that it observed.
func getRevisionRank(operation *Operation) int64 {
	if operation.IsMutation() {
		return 2 * operation.getVersion()
	}
	return 2*operation.getVersion() + 1
}

// estimateByRevision makes the search follow the revisions of each region, and those of the whole component.
func (o *Orderer) estimateByRevision() {
	g := &o.group
	if !slices.ContainsFunc(g.regions, func(current region) bool { return current.hasRevisions }) {
		return
	}
	for index := range g.operations {
		g.estimates = append(g.estimates, g.operations[index].estimateEffect())
	}
	fitRange := func(start, end int32, isSelected func(*Operation) bool) {
		keys := o.sortKeys[:0]
		for index := start; index < end; index++ {
			if operation := &g.operations[index]; isSelected(operation) && !g.entries[index].isExcluded &&
				!operation.hasFlag(flagMayBeStale) {
				keys = append(keys, sortKey{getRevisionRank(operation), index})
			}
		}
		slices.SortFunc(keys, func(first, second sortKey) int {
			return cmp.Or(cmp.Compare(first.time, second.time), compareStarts(&g.operations[first.index], &g.operations[second.index]))
		})
		fitEstimates(g.operations, keys, g.estimates)
	}
	for index := range g.regions {
		if current := &g.regions[index]; current.hasRevisions {
			fitRange(current.start, current.end, func(operation *Operation) bool {
				return operation.getVersion() != 0 && !operation.hasOperand(operandStoreRevision)
			})
		}
	}
	fitRange(0, int32(len(g.operations)), func(operation *Operation) bool { return operation.hasOperand(operandStoreRevision) })
}

// fitEstimates moves the estimated effects of operations, within their requests, into the given order.
func fitEstimates(operations []Operation, order []sortKey, estimates []int64) {
	for position := 1; position < len(order); position++ {
		estimates[order[position].index] = max(estimates[order[position].index], estimates[order[position-1].index]+1)
	}
	limit := int64(NoEnd)
	for _, key := range slices.Backward(order) {
		limit = min(limit-1, estimates[key.index], operations[key.index].End)
		estimates[key.index] = max(limit, operations[key.index].Start)
	}
}
