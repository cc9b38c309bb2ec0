package etcd

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/protocol"
)

// Namespaces beside the default one, which holds the keys.
const (
	leaseNamespace  = "lease"
	lockNamespace   = "lock"
	serverNamespace = "server"
)

// maxTransactionDepth bounds the nesting of transactions. Deeper ones are opaque.
const maxTransactionDepth = 16

// interpreter collects the operations of one call. A nil response message means that there is none.
type interpreter struct {
	operations []protocol.Operation
	// possibleOperations are those of protocol.Request.
	possibleOperations []protocol.Operation
	revision           int64 // of the response header; every write of the call has it
	depth              int
	isOpaque           bool
}

// interpretCall takes several responses only for the lines of a watch.
func interpretCall(method string, sent message, responses []message, errorText string, request *protocol.Request) {
	var call interpreter
	switch {
	case method == methodWatch:
		call.interpretWatch(sent, responses, request.IsNotification)
	case len(responses) > 0:
		call.revision, request.Server = getRevision(responses[0]), findServer(responses[0])
		call.interpretMethod(method, sent, responses[0])
	default:
		call.interpretMethod(method, sent, nil)
	}
	request.Operations, request.IsOpaque, request.IsBlocking = call.operations, call.isOpaque, method == methodLock
	request.Action = classifyMethod(method, call.operations)
	if request.PossibleOperations = call.possibleOperations; request.Outcome == protocol.OutcomeFailed {
		request.PossibleOperations = convertToReads(slices.Concat(call.operations, call.possibleOperations))
		if request.Operations, request.IsOpaque = nil, false; len(call.operations) > 0 {
			method += " " + call.operations[0].FormatTarget()
		}
	}
	request.Summarize = func(request *protocol.Request) protocol.Summary {
		return summarizeCall(method, call.revision, errorText, request)
	}
}

// classifyMethod takes the operations that the call attempts. Those of a transaction are of the branch that the server took.
func classifyMethod(method string, operations []protocol.Operation) protocol.Action {
	switch method {
	case methodDeleteRange, methodLeaseRevoke, methodCompact:
		return protocol.ActionDelete
	case methodLeaseGrant:
		return protocol.ActionInsert
	case methodLeaseKeepAlive:
		return protocol.ActionUpdate
	case methodWatch:
		return protocol.ActionSubscribe
	case methodStatus, methodMemberList:
		return protocol.ActionStatus
	case methodLeaseTimeToLive: // it can list the keys of the lease
		return protocol.DeriveAction(operations) | protocol.ActionStatus
	case methodAuthenticate:
		return protocol.ActionLogin
	}
	action := protocol.DeriveAction(operations)
	if slices.ContainsFunc(operations, func(read protocol.Operation) bool { return read.Rejection != protocol.RejectionNone }) {
		action |= protocol.ActionUpdate
	}
	return action
}

// convertToReads returns reads of the footprints of a refused call, whose state may have caused that.
func convertToReads(operations []protocol.Operation) []protocol.Operation {
	for index, refused := range operations {
		operations[index] = protocol.Operation{Kind: protocol.KindRead, Namespace: refused.Namespace, Key: refused.Key, KeyEnd: refused.KeyEnd, Extent: refused.Extent, MayBeStale: refused.MayBeStale}
	}
	return operations
}

// addCompactionOperation takes a compaction, or a read of the revision up to which the history is gone.
func (c *interpreter) addCompactionOperation(kind protocol.Kind) {
	c.possibleOperations = append(c.possibleOperations, protocol.Operation{Kind: kind, Namespace: []byte(serverNamespace), Key: []byte("compaction")})
}

func summarizeCall(method string, revision int64, errorText string, request *protocol.Request) protocol.Summary {
	var steps []string
	for index := range min(len(request.Operations), protocol.MaxSummaryPartSize) {
		operation := &request.Operations[index]
		step := operation.Kind.String() + " " + operation.FormatTarget()
		if operation.Value.State != protocol.StateUnknown {
			step += " " + operation.Value.String()
		}
		steps = append(steps, step)
	}
	sent, received := strings.TrimSuffix(method+": "+strings.Join(steps, ", "), ": "), cmp.Or(errorText, request.Outcome.String())
	if request.IsNotification {
		received = sent
	} else if revision > 0 {
		received = fmt.Sprint("revision ", revision)
	}
	return protocol.NewSummary(request, sent, received)
}

func (c *interpreter) addOperation(operation protocol.Operation) {
	c.operations = append(c.operations, operation)
}

func (c *interpreter) addLeaseOperation(kind protocol.Kind, leaseID int64, exists bool) {
	c.addOperation(protocol.Operation{Kind: kind, Namespace: []byte(leaseNamespace), Key: fmt.Appendf(nil, "%x", leaseID),
		Value: protocol.NewExistence(exists), Expires: kind == protocol.KindWrite})
}

// setTimeToLive gives the last operation the lifetime that a grant or a keep-alive returned.
func (c *interpreter) setTimeToLive(response message) {
	c.operations[len(c.operations)-1].TimeToLive = time.Duration(max(response.getInteger(leaseGrantedLifetime), 0)) * time.Second
}

func (c *interpreter) interpretMethod(method string, sent, response message) {
	switch method {
	case methodRange:
		c.interpretRange(sent, response)
	case methodPut:
		c.interpretPut(sent, response)
	case methodDeleteRange:
		c.interpretDelete(sent, response)
	case methodTransaction:
		c.interpretTransaction(sent, response)
	case methodLeaseGrant:
		if response != nil {
			c.addLeaseOperation(protocol.KindWrite, response.getInteger(leaseGrantedID), true)
			c.setTimeToLive(response)
		}
	case methodLeaseRevoke: // the request does not name the keys that it deletes
		c.addLeaseOperation(protocol.KindDelete, sent.getInteger(leaseRequestID), false)
		c.addOperation(protocol.Operation{Kind: protocol.KindDelete, Value: protocol.NewExistence(false), StoreRevision: c.revision, IsUncertain: true})
	case methodLock:
		c.addOperation(protocol.Operation{Kind: protocol.KindLock, Namespace: []byte(lockNamespace), Key: sent.getBytes(lockName), Expires: true})
	case methodUnlock: // the key is the lock's name, a slash and the lease
		key := sent.getBytes(commonKey)
		c.addOperation(protocol.Operation{Kind: protocol.KindUnlock, Namespace: []byte(lockNamespace), Key: key[:max(bytes.LastIndexByte(key, '/'), 0)]})
	case methodLeaseKeepAlive, methodLeaseTimeToLive:
		c.addOperation(protocol.Operation{Kind: protocol.KindRead, Namespace: []byte(leaseNamespace), Key: fmt.Appendf(nil, "%x", sent.getInteger(leaseRequestID))})
		if method == methodLeaseKeepAlive && response != nil {
			c.setTimeToLive(response)
		}
	case methodCompact:
		c.addCompactionOperation(protocol.KindWrite)
	case methodAuthenticate, methodStatus, methodMemberList:
	default:
		c.isOpaque = true
	}
}

// newOperation returns an operation on the key of a request, or on its range.
func newOperation(kind protocol.Kind, sent message, key, rangeEnd field) protocol.Operation {
	const noBound = "\x00"
	operation, end := protocol.Operation{Kind: kind, Key: sent.getBytes(key)}, sent.getBytes(rangeEnd)
	switch last := len(end) - 1; {
	case len(end) == 0:
	case string(end) == noBound && string(operation.Key) == noBound:
		operation.Key = nil
	case string(end) == noBound:
		operation.Extent = protocol.ExtentRange
	case len(operation.Key) == len(end) && bytes.HasPrefix(operation.Key, end[:last]) && int(operation.Key[last])+1 == int(end[last]):
		operation.Extent = protocol.ExtentPrefix
	default:
		operation.Extent, operation.KeyEnd = protocol.ExtentRange, end
	}
	return operation
}

// narrowOperation returns operation for one key of its footprint.
func narrowOperation(operation protocol.Operation, keyValue message) protocol.Operation {
	operation.Extent, operation.Key, operation.KeyEnd = protocol.ExtentKey, keyValue.getBytes(commonKey), nil
	return operation
}

func (c *interpreter) interpretRange(sent, response message) {
	read := newOperation(protocol.KindRead, sent, commonKey, commonRangeEnd)
	read.StoreRevision, read.MayBeStale = c.revision, sent.getInteger(rangeSerializable) != 0
	if sent.getInteger(rangeRevision) > 0 {
		read.MayBeStale, read.StoreRevision = true, 0
		c.addCompactionOperation(protocol.KindRead)
	}
	if response == nil {
		c.addOperation(read)
		return
	}
	keyValues := response.listMessages(rangeKeyValues)
	if read.IsWide() {
		c.addOperation(read) // stands for the keys that were absent
	} else if len(keyValues) == 0 {
		read.Value = protocol.NewExistence(response.getInteger(rangeCount) > 0)
		c.addOperation(read)
	}
	hasValues := sent.getInteger(rangeKeysOnly) == 0
	for _, keyValue := range keyValues {
		read = narrowOperation(read, keyValue)
		read.Revision = keyValue.getInteger(keyValueRevision)
		read.Value, read.Expires = protocol.NewExistence(true), keyValue.getInteger(keyValueLease) != 0
		if hasValues {
			read.Value = protocol.NewValue(keyValue.getBytes(keyValueValue))
		}
		c.addOperation(read)
	}
}

func setPrevious(operation *protocol.Operation, keyValue message) {
	operation.Previous, operation.PreviousRevision = protocol.NewValue(keyValue.getBytes(keyValueValue)), keyValue.getInteger(keyValueRevision)
}

func (c *interpreter) interpretPut(sent, response message) {
	leaseID := sent.getInteger(putLease)
	write := protocol.Operation{Kind: protocol.KindWrite, Key: sent.getBytes(commonKey), Value: protocol.NewValue(sent.getBytes(putValue)),
		Revision: c.revision, StoreRevision: c.revision, Expires: leaseID != 0 || sent.getInteger(putIgnoreLease) != 0}
	if sent.getInteger(putIgnoreValue) != 0 {
		write.Value = protocol.NewExistence(true)
	}
	if response != nil {
		if replaced, isFound := findMessage(response, putReplaced); isFound {
			setPrevious(&write, replaced)
		} else if sent.getInteger(putPrevious) != 0 {
			write.Previous = protocol.NewExistence(false)
		}
		if leaseID != 0 {
			c.addLeaseOperation(protocol.KindRead, leaseID, true)
		}
	} else if leaseID != 0 {
		c.possibleOperations = append(c.possibleOperations, protocol.Operation{Kind: protocol.KindRead, Namespace: []byte(leaseNamespace), Key: fmt.Appendf(nil, "%x", leaseID)})
	}
	c.addOperation(write)
}

func (c *interpreter) interpretDelete(sent, response message) {
	read := newOperation(protocol.KindRead, sent, commonKey, commonRangeEnd)
	read.StoreRevision = c.revision
	deletion := read
	deletion.Kind, deletion.Value, deletion.Revision = protocol.KindDelete, protocol.NewExistence(false), c.revision
	if response == nil {
		c.addOperation(deletion)
		return
	}
	removed := response.listMessages(deleteRemoved)
	switch isWide := read.IsWide(); {
	case response.getInteger(deleteCount) == 0 && !isWide:
		read.Value = deletion.Value
		c.addOperation(read)
	case response.getInteger(deleteCount) == 0, len(removed) > 0 && isWide:
		c.addOperation(read) // stands for the keys that were absent
	case len(removed) == 0:
		if !isWide {
			deletion.Previous = protocol.NewExistence(true)
		}
		c.addOperation(deletion)
	}
	for _, keyValue := range removed {
		deletion = narrowOperation(deletion, keyValue)
		setPrevious(&deletion, keyValue)
		c.addOperation(deletion)
	}
}

func (c *interpreter) interpretWatch(sent message, responses []message, isNotification bool) {
	if creation, isFound := findMessage(sent, watchCreateRequest); isFound && !isNotification {
		c.addOperation(newOperation(protocol.KindSubscribe, creation, commonKey, commonRangeEnd))
	}
	for _, response := range responses {
		for _, watchEvent := range response.listMessages(watchEvents) {
			keyValue, _ := findMessage(watchEvent, eventKeyValue)
			delivery := protocol.Operation{Kind: protocol.KindDeliver, Key: keyValue.getBytes(commonKey),
				Value: protocol.NewValue(keyValue.getBytes(keyValueValue)), Revision: keyValue.getInteger(keyValueRevision)}
			if watchEvent.getInteger(eventType, "PUT", "DELETE") == eventDelete {
				delivery.Value = protocol.NewExistence(false)
			}
			c.addOperation(delivery)
		}
	}
}
