package etcd

import "reprise/internal/analysis/protocol"

func (c *interpreter) interpretTransaction(sent, response message) {
	if c.depth++; c.depth > maxTransactionDepth {
		c.isOpaque = true
		return
	}
	defer func() { c.depth-- }()
	start := len(c.operations)
	if response == nil { // either branch may have run
		for _, comparison := range sent.listMessages(transactionCompare) {
			c.addOperation(newOperation(protocol.KindRead, comparison, compareKey, compareRangeEnd))
		}
		c.interpretSteps(append(sent.listMessages(transactionSuccess), sent.listMessages(transactionFailure)...), nil)
		for index := start; index < len(c.operations); index++ {
			c.operations[index].IsUncertain = c.operations[index].Kind.IsMutation()
		}
		return
	}
	hasSucceeded, branch := response.getInteger(transactionSucceeded) != 0, transactionFailure
	if hasSucceeded {
		branch = transactionSuccess
	}
	readIndexes, mayBeStale := map[string]int{}, c.depth == 1 && isSerializable(sent)
	comparisons := sent.listMessages(transactionCompare)
	for _, comparison := range comparisons {
		read := newOperation(protocol.KindRead, comparison, compareKey, compareRangeEnd)
		read.StoreRevision, read.MayBeStale = c.revision, mayBeStale
		// Of several comparisons, the response does not say which failed.
		if !read.IsWide() && (hasSucceeded || len(comparisons) == 1) && setObservedState(&read, comparison, hasSucceeded) {
			readIndexes[string(read.Key)] = len(c.operations)
		}
		if !hasSucceeded {
			// If its only comparison failed, the key did not have the state that success would have shown.
			if expected := (protocol.Operation{}); len(comparisons) == 1 && !read.IsWide() && read.Value.State == protocol.StateUnknown && setObservedState(&expected, comparison, true) {
				if read.PreviousRevision = expected.Revision; expected.Value.State == protocol.StateKnown {
					read.Previous = expected.Value
				}
			}
			read.Rejection = protocol.RejectionCondition
		}
		c.addOperation(read)
	}
	start = len(c.operations)
	c.interpretSteps(sent.listMessages(branch), response.listMessages(transactionResponses))
	for index := start; index < len(c.operations); index++ {
		operation := &c.operations[index]
		if readIndex, isFound := readIndexes[string(operation.Key)]; isFound && operation.Kind == protocol.KindWrite && len(operation.Namespace) == 0 {
			applyCondition(operation, &c.operations[readIndex])
		}
	}
}

// isSerializable reports whether a member answers a transaction from its own copy: each step, if any, is a serializable range.
func isSerializable(sent message) bool {
	for _, step := range append(sent.listMessages(transactionSuccess), sent.listMessages(transactionFailure)...) {
		if read, _ := findMessage(step, transactionSteps[0].request); read.getInteger(rangeSerializable) == 0 {
			return false
		}
	}
	return true
}

// setObservedState sets what the result of a comparison says about its key, and reports whether it says anything.
func setObservedState(read *protocol.Operation, comparison message, hasHeld bool) bool {
	relation := comparison.getInteger(compareResult, "EQUAL", "GREATER", "LESS", "NOT_EQUAL")
	isEqual := hasHeld && relation == resultEqual || !hasHeld && relation == resultNotEqual
	target := comparison.getInteger(compareTarget, "VERSION", "CREATE", "MOD", "VALUE", "LEASE")
	if target == targetValue { // every comparison with the value of an absent key fails
		if hasHeld && isEqual {
			read.Value = protocol.NewValue(comparison.getBytes(compareValue))
		} else if hasHeld {
			read.Value = protocol.NewExistence(true)
		}
		return hasHeld
	}
	if target < targetVersion || target > targetRevision {
		return false
	}
	// The version and the revisions of an absent key are 0.
	switch operand := comparison.getInteger([...]field{compareVersion, compareCreateRevision, compareRevision}[target]); {
	case isEqual:
		if read.Value = protocol.NewExistence(operand != 0); target == targetRevision {
			read.Revision = operand
		}
	case operand != 0:
	case relation == resultGreater:
		read.Value = protocol.NewExistence(hasHeld)
	case relation == resultEqual || relation == resultNotEqual:
		read.Value = protocol.NewExistence(true)
	}
	return read.Value.State != protocol.StateUnknown
}

// applyCondition turns a write that a comparison of the same key guarded into a lock or a compare-and-set.
func applyCondition(write, read *protocol.Operation) {
	write.Kind = protocol.KindCompareAndSet
	if read.Value.State == protocol.StateAbsent {
		write.Kind = protocol.KindLock
	}
	if write.Previous.State == protocol.StateUnknown {
		write.Previous, write.PreviousRevision = read.Value, read.Revision
	}
}

func (c *interpreter) interpretSteps(steps, responses []message) {
	for index, step := range steps {
		for _, alternative := range transactionSteps {
			sent, isFound := findMessage(step, alternative.request)
			if !isFound {
				continue
			}
			var response message
			if index < len(responses) {
				response, _ = findMessage(responses[index], alternative.response)
			}
			c.interpretMethod(alternative.method, sent, response)
		}
	}
}
