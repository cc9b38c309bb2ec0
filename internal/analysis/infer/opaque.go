package infer

import (
	"cmp"
	"slices"
)

// maxTimingEdgeCount bounds the timing edges into one request. The chain of estimated
// effects implies the others.
const maxTimingEdgeCount = 16

// From minBusyCount requests on, each gets one timing edge besides that of the chain, which keeps most of the order if
// a cycle rejects a guess. Otherwise the edges of a request grow with the number that overlap it.
const minBusyCount = 16 << 10

// OrderOpaque orders the undecoded requests of one component, any two of which may conflict.
// Every call of OrderToken with hints has returned.
func (o *Orderer) OrderOpaque(operations []Operation, hints *Hints) {
	o.setGroup(operations)
	isBusy := len(operations) >= minBusyCount
	latestSources := o.orderDisjoint(isBusy)
	o.orderUnansweredOpaque()
	o.learnEffectModel()
	estimates := make([]int64, len(operations))
	for index := range operations {
		estimates[index] = cmp.Or(hints.effects[operations[index].Node], operations[index].estimateEffect())
		if minEffect, isBounded := hints.minEffects[operations[index].Node]; isBounded {
			estimates[index] = min(max(estimates[index], minEffect+1), operations[index].End)
		}
	}
	o.alignEstimates(estimates, hints.mirroredReads[operations[0].Address])
	keys := o.sortKeys[:0]
	for index, estimate := range estimates {
		if operations[index].End != NoEnd {
			keys = append(keys, sortKey{estimate, int32(index)})
		}
	}
	sortByTime(keys, o.operations)
	for position := 1; position < len(keys); position++ {
		from, to := &operations[keys[position-1].index], &operations[keys[position].index]
		if graded := gradeByTime(RuleOverlap, from, to); graded.confidence == Guess {
			if from.estimateEffect() > to.estimateEffect() {
				graded.basis, graded.detail = BasisReadBack, 0
			}
			o.addEdge(from, to, graded)
		} else if isBusy && latestSources[keys[position].index] != from {
			o.addEdge(from, to, gradeByTime(RuleTiming, from, to))
		}
	}
}

// orderDisjoint emits the transitive reduction of isBefore. If isBusy, it emits only the edge from the predecessor
// of each request that started last, and returns those.
func (o *Orderer) orderDisjoint(isBusy bool) (latestSources []*Operation) {
	var recent []*Operation // the requests that may directly precede a later one, by Start
	for index := range o.operations {
		operation := &o.operations[index]
		var latest *Operation // the predecessor that started last
		edgeCount := 0
		for _, other := range slices.Backward(recent) {
			if !isBefore(other, operation) || latest != nil && isBefore(other, latest) {
				continue
			}
			if latest == nil {
				latest = other
			}
			o.addEdge(other, operation, gradeByTime(RuleTiming, other, operation))
			if edgeCount++; edgeCount == maxTimingEdgeCount || isBusy {
				break
			}
		}
		if isBusy {
			latestSources = append(latestSources, latest)
		}
		recent = o.dropSettled(recent, operation.Start)
		if operation.End != NoEnd {
			recent = append(recent[max(len(recent)-maxWindowSize, 0):], operation)
		}
	}
	return latestSources
}

// dropSettled removes the requests that precede one which certainly ended before now on every host.
func (o *Orderer) dropSettled(recent []*Operation, now int64) []*Operation {
	for _, settled := range slices.Backward(recent) {
		if settled.End+o.slack < now {
			return slices.DeleteFunc(recent, func(other *Operation) bool { return isBefore(other, settled) })
		}
	}
	return recent
}
