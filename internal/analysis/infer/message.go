package infer

import (
	"slices"
	"sort"

	"reprise/internal/analysis/protocol"
)

// matchMessages links each pop or delivery to the push, publish or write of its content.
// It then rewrites the operations of a queue so that the state of the key is its length.
func (o *Orderer) matchMessages() {
	producers := map[Digest][]int32{}
	// An undecoded request, or a mutation of unknown content, may have produced any element.
	hasUnknownProducer := o.hasForeignWriter()
	for index := range o.operations {
		switch operation := &o.operations[index]; {
		case !operation.IsMutation() || operation.Kind == protocol.KindPop || operation.isSubscription():
		case operation.Installed.isContent():
			producers[operation.Installed] = append(producers[operation.Installed], int32(index))
		case operation.Installed != digestAbsent:
			hasUnknownProducer = true
		}
	}
	// The n-th pop of an element, or its n-th delivery to one process, follows at least n producers.
	type consumer struct {
		content Digest
		process int64
	}
	consumedCounts, emptyQueues := map[consumer]int{}, o.findEmptyQueues()
	for _, index := range o.listConsumers() {
		operation := &o.operations[index]
		key, candidates := consumer{operation.Observed, -1}, producers[operation.Observed]
		if operation.Kind == protocol.KindDeliver {
			key.process = int64(operation.Process)
		}
		position := consumedCounts[key]
		if operation.Kind == protocol.KindDeliver && len(candidates) > 1 {
			position = o.selectPublish(operation, candidates, position)
		}
		if position >= len(candidates) || isBefore(operation, &o.operations[candidates[position]]) {
			o.emitValueToken(operation, operation.Observed, false)
			continue
		}
		consumedCounts[key] = position + 1
		producer, graded := &o.operations[candidates[position]], grade{RuleMessage, Proven, BasisUniqueValue, 0}
		switch {
		case len(candidates) > 1 && isBefore(producer, operation):
			graded = gradeByTime(RuleMessage, producer, operation)
		case len(candidates) > 1 && operation.Kind == protocol.KindPop:
			continue // the linearization decides
		case len(candidates) > 1:
			graded = grade{RuleMessage, Guess, BasisRepeatedValue, 0}
		case operation.Kind == protocol.KindPop && !isBeforeOnHost(producer, operation) &&
			!isBeforeOnHost(emptyQueues[operation.Host], operation):
			// The queue may have held an equal element from the start.
			if graded.confidence = Likely; !isBefore(producer, operation) && !isAnyBefore(emptyQueues, operation) {
				if graded = (grade{RuleMessage, Guess, BasisRepeatedValue, 0}); o.hasWaitedFor(operation, candidates[position]) {
					graded.basis = BasisBlockedPop
				}
			}
		case hasUnknownProducer && !isBefore(producer, operation) && o.mayHaveEarlierProducer(operation):
			graded = grade{RuleMessage, Guess, BasisRepeatedValue, 0}
		case hasUnknownProducer || operation.hasFinding(findingContested|findingRepeated):
			graded.confidence = Likely
		}
		o.addEdge(producer, operation, graded)
		if len(candidates) == 1 {
			o.history.entries[index].producer = candidates[0]
			limitPublishEnd(producer, operation)
		}
	}
	for index := range o.operations {
		o.replaceMessageByLength(int32(index))
	}
}

// hasWaitedFor reports whether a blocking pop was outstanding for most of its time before a push that found the queue empty.
// That is no proof, since the pop may have emptied the queue at once, and got its reply late.
func (o *Orderer) hasWaitedFor(pop *Operation, pushIndex int32) bool {
	for pushIndex > 0 && isSameRequest(&o.operations[pushIndex-1], &o.operations[pushIndex]) &&
		o.operations[pushIndex-1].Kind == protocol.KindPush {
		pushIndex--
	}
	push := &o.operations[pushIndex]
	return pop.hasFlag(flagBlocking) && push.getVersion() <= 1 && isEarlier(pop, pop.Start+(pop.End-pop.Start)/2, push, push.Start)
}

// subscriber is a process and the Key of a channel, or 0 for its patterns.
type subscriber struct {
	process uint32
	key     uint64
}

// findSubscription returns the latest subscribe that may have caused a delivery, or nil.
func (g *group) findSubscription(delivery *Operation) (latest *Operation) {
	if g.subscriptions == nil {
		g.subscriptions = map[subscriber][]*Operation{}
		for rank := range g.operations {
			if operation := &g.operations[g.getIndex(rank)]; operation.Kind == protocol.KindSubscribe {
				key := subscriber{operation.Process, operation.Key}
				if operation.hasFlag(flagWide) {
					key.key = 0
				}
				g.subscriptions[key] = append(g.subscriptions[key], operation)
			}
		}
	}
	for _, key := range [...]uint64{delivery.Key, 0} {
		subscribes := g.subscriptions[subscriber{delivery.Process, key}]
		end := sort.Search(len(subscribes), func(position int) bool { return subscribes[position].Start > delivery.End })
		if end > 0 && (latest == nil || subscribes[end-1].Start > latest.Start) {
			latest = subscribes[end-1]
		}
	}
	return latest
}

// selectPublish takes the publishes of a delivery's content, of which the process has not received those from position on. It returns the
// position of the first that did not precede the subscription. A later one may be the cause instead, so the delivery also follows the last.
func (o *Orderer) selectPublish(delivery *Operation, publishes []int32, position int) int {
	last := sort.Search(len(publishes), func(index int) bool { return o.operations[publishes[index]].Start > delivery.End }) - 1
	subscription, isFirstDelivery := o.group.findSubscription(delivery), position == 0
	for subscription != nil && position < last && isBefore(&o.operations[publishes[position]], subscription) {
		position++
	}
	if subscription != nil && position < last && isFirstDelivery { // the path through the other publishes may consist of guesses
		if first := &o.operations[publishes[position]]; isBefore(subscription, first) {
			o.addEdge(subscription, first, gradeByTime(RuleWriteWrite, subscription, first))
		}
	}
	if position == last && subscription != nil && !isBefore(&o.operations[publishes[last]], subscription) {
		limitPublishEnd(&o.operations[publishes[last]], delivery)
	} else if position < last {
		publish := &o.operations[publishes[last]]
		o.addEdge(publish, delivery, gradeByTime(RuleTiming, publish, delivery))
	}
	return position
}

// mayHaveEarlierProducer reports whether a mutation of unknown content, such as a rename, may precede a consumer.
func (o *Orderer) mayHaveEarlierProducer(consumer *Operation) bool {
	earlier := o.listEarlier(o.history.region, consumer)
	return o.hasOverlapBetween(o.history.region, nil, consumer) || slices.ContainsFunc(earlier, func(write Operation) bool {
		return write.changesValue() && write.Kind != protocol.KindPop && !write.Installed.isDefinite() && !isBefore(consumer, &write)
	})
}

// findEmptyQueues returns, for each host, the operation that first ended after it had found the queue empty or deleted it.
func (o *Orderer) findEmptyQueues() map[uint16]*Operation {
	firsts := map[uint16]*Operation{}
	for index := range o.operations {
		operation := &o.operations[index]
		wasEmpty := operation.getState() == digestAbsent || operation.Kind == protocol.KindPush && operation.getVersion() == 1
		if wasEmpty && !operation.hasFlag(flagMayBeStale) && (firsts[operation.Host] == nil || operation.End < firsts[operation.Host].End) {
			firsts[operation.Host] = operation
		}
	}
	return firsts
}

// isBeforeOnHost is isBefore without a comparison of two clocks. first may be nil.
func isBeforeOnHost(first, second *Operation) bool {
	return first != nil && first.Host == second.Host && isBefore(first, second)
}

func isAnyBefore(earlier map[uint16]*Operation, later *Operation) bool {
	for _, operation := range earlier {
		if isBefore(operation, later) {
			return true
		}
	}
	return false
}

// limitPublishEnd ends a publish at its delivery, which can long precede the receive of its reply.
// Otherwise an unsubscribe that followed the delivery could be ordered before the publish.
func limitPublishEnd(publish, delivery *Operation) {
	if publish.Kind != protocol.KindPublish || publish.End == NoEnd || !isMeasured(publish, delivery) {
		return
	}
	end := delivery.End
	if publish.Host != delivery.Host {
		end += int64(publish.ClockError) + int64(delivery.ClockError)
	}
	publish.End = min(publish.End, max(end, publish.Start))
}

// listConsumers returns the pops and deliveries in order of their End.
func (o *Orderer) listConsumers() []int32 {
	keys := o.sortKeys[:0]
	for index := range o.operations {
		if operation := &o.operations[index]; operation.Kind == protocol.KindPop || operation.Kind == protocol.KindDeliver {
			keys = append(keys, sortKey{operation.End, int32(index)})
		}
	}
	sortByTime(keys, o.operations)
	indexes := slices.Grow([]int32(nil), len(keys))
	for _, key := range keys {
		indexes = append(indexes, key.index)
	}
	return indexes
}

// replaceMessageByLength makes the element of a push or pop its operand.
func (o *Orderer) replaceMessageByLength(index int32) {
	operation := &o.operations[index]
	element := operation.Installed
	switch operation.Kind {
	case protocol.KindPush:
		o.history.isQueue = true
		operation.Observed, operation.Installed = digestUnknown, digestExists
		if operation.getVersion() > 0 {
			operation.Observed, operation.Installed = digestLength(operation.getVersion()-1), digestLength(operation.getVersion())
		}
		operation.setOperand(operandElement, int64(element))
	case protocol.KindPop:
		o.history.isQueue = true
		operation.Observed, operation.Installed = digestExists, digestUnknown
		operation.setOperand(operandElement, int64(element))
	case protocol.KindPublish:
		operation.Installed = digestUnknown
	default:
	}
}

func digestLength(length int64) Digest {
	if length <= 0 {
		return digestAbsent
	}
	return (digestLengthBase + Digest(length)) &^ contentBit
}

// getStateAfterPush returns the state of a queue that gained one element.
func getStateAfterPush(state Digest) Digest {
	switch {
	case state == digestAbsent:
		return digestLength(1)
	case state <= digestLengthBase || state&(contentBit|negationBit) != 0:
		return digestExists
	default:
		return state + 1
	}
}

// getStateAfterPop returns the state of a queue that lost one element.
func getStateAfterPop(state Digest) Digest {
	if state <= digestLengthBase || state.isContent() {
		return digestUnknown
	}
	return digestLength(int64(state-digestLengthBase) - 1)
}
