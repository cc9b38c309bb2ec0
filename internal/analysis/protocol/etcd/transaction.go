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
	for _, comparison := range sent.listMessages(transactionCompare) {
		read := protocol.Operation{Kind: protocol.KindRead, Key: getTarget(comparison, compareKey, compareRangeEnd), StoreRevision: c.revision, MayBeStale: mayBeStale}
		if hasSucceeded && read.Key != nil && setObservedState(&read, comparison) {
			readIndexes[string(read.Key)] = len(c.operations)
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

// setObservedState sets what a comparison that held says about its key, and reports whether it says anything.
func setObservedState(read *protocol.Operation, comparison message) bool {
	if comparison.getInteger(compareResult, "EQUAL", "GREATER", "LESS", "NOT_EQUAL") != resultEqual {
		return false
	}
	switch comparison.getInteger(compareTarget, "VERSION", "CREATE", "MOD", "VALUE", "LEASE") {
	case targetVersion:
		read.Value = protocol.NewExistence(comparison.getInteger(compareVersion) != 0)
	case targetCreate:
		read.Value = protocol.NewExistence(comparison.getInteger(compareCreateRevision) != 0)
	case targetRevision:
		read.Revision = comparison.getInteger(compareRevision)
		read.Value = protocol.NewExistence(read.Revision != 0)
	case targetValue:
		read.Value = protocol.NewValue(comparison.getBytes(compareValue))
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
