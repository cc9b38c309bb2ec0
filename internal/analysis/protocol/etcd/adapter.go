package etcd

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/grpc"
	"reprise/internal/analysis/protocol/http1"
	"reprise/internal/analysis/protocol/rest"
)

// postponedLifetime is the time to live, in seconds, that keeps the scratch service from ending a lease by its own clock.
const postponedLifetime = 365 * 24 * 3600

// Fields that only a live replay needs.
var (
	rangeMinRevisions = [...]field{{10, "min_mod_revision"}, {12, "min_create_revision"}}
	rangeMaxRevisions = [...]field{{11, "max_mod_revision"}, {13, "max_create_revision"}}
	lockLease         = field{2, "lease"}
	electionLeader    = field{2, "leader"}
)

// call is a recorded exchange with etcd, in either encoding.
type call struct {
	exchange       rest.Exchange
	method         string
	sent, response message // response is nil if there is none
}

// parseCall takes HTTP/1.1 messages, and reports whether the request is one to etcd.
func parseCall(request, reply []byte) (parsed call, isValid bool) {
	if parsed.exchange, _ = http1.ParseExchange(request, reply); parsed.exchange.Request == nil {
		return parsed, false
	}
	exchange := &parsed.exchange
	isAnswered := exchange.Response != nil && exchange.Response.StatusCode == http.StatusOK
	if grpc.IsCall(exchange.Request.Header) {
		parsed.method, parsed.sent = getMethodName(exchange.Request.URL.Path), binaryMessage(grpc.GetPayload(exchange.RequestBody))
		if payload := grpc.GetPayload(exchange.ResponseBody); isAnswered && payload != nil {
			parsed.response = binaryMessage(payload)
		}
		return parsed, IsMethod(exchange.Request.URL.Path)
	}
	if parsed.method = findGatewayMethod(exchange.Request); parsed.method == "" {
		return parsed, false
	}
	if responses := parseJSONMessages(exchange.ResponseBody); isAnswered && len(responses) > 0 {
		parsed.response = responses[0]
	}
	requests := parseJSONMessages(exchange.RequestBody)
	if len(requests) > 0 {
		parsed.sent = requests[0]
	}
	return parsed, len(requests) > 0
}

func (c *call) interpretCall() (result interpreter) {
	if c.response != nil {
		result.revision = getRevision(c.response)
	}
	result.interpretMethod(c.method, c.sent, c.response)
	return result
}

func (c *call) listOperations() []protocol.Operation { return c.interpretCall().operations }

// describeUnmodeledResponse returns a response without its header, and without the revisions of an election's leader.
func (c *call) describeUnmodeledResponse() []byte {
	// These describe the server itself. Leases are listed by their deadlines, which the adapter changes.
	if path := c.exchange.Request.URL.Path; strings.HasPrefix(path, "/etcdserverpb.Maintenance/") || strings.HasPrefix(path, "/etcdserverpb.Cluster/") || strings.HasSuffix(path, "/LeaseLeases") {
		return []byte(".")
	}
	if leader, isFound := findMessage(c.response, electionLeader); isFound && strings.HasPrefix(c.exchange.Request.URL.Path, "/v3electionpb.") {
		return fmt.Appendf(nil, "%q %q.", leader.getBytes(commonKey), leader.getBytes(keyValueValue))
	}
	return fmt.Appendf(nil, "%x.", c.response.mapMessages(responseHeader, func(message) message { return binaryMessage(nil) }))
}

// formatRequest returns a request like that of the call, with another path and message.
func (c call) formatRequest(gatewayPath, methodPath string, sent message) []byte {
	request := *c.exchange.Request
	if encoded, isBinary := sent.(binaryMessage); isBinary {
		request.RequestURI, c.exchange.RequestBody = methodPath, grpc.FormatMessage(encoded)
	} else {
		request.RequestURI = gatewayPath
		c.exchange.RequestBody, _ = json.Marshal(sent) // it was decoded from JSON
	}
	c.exchange.Request = &request
	return c.exchange.FormatRequest()
}

// CompareCalls reports whether the gRPC replies to a request show the same keys, values and results.
// isEtcd is false if the request is not one to etcd.
func CompareCalls(request, recorded, actual []byte) (isEqual, isEtcd bool) {
	describeReply := func(reply []byte) (description []byte) {
		var parsed call
		switch parsed, isEtcd = parseCall(request, reply); {
		case !isEtcd || parsed.exchange.Response == nil:
			return nil
		case parsed.response == nil:
			return []byte(parsed.exchange.Response.Header.Get("Grpc-Message"))
		case parsed.interpretCall().isOpaque:
			return parsed.describeUnmodeledResponse()
		}
		description = fmt.Append(nil, listCounts(parsed.method, parsed.response, 0))
		for _, operation := range parsed.listOperations() {
			operation.Revision, operation.PreviousRevision, operation.StoreRevision = 0, 0, 0
			description = fmt.Appendln(description, &operation)
		}
		return append(description, '.')
	}
	isEqual = bytes.Equal(describeReply(recorded), describeReply(actual))
	return isEqual, isEtcd
}

// listCounts returns the numbers of found and deleted keys in a response, also inside its transactions.
func listCounts(method string, response message, depth int) (counts []int64) {
	switch {
	case method == methodRange:
		return []int64{response.getInteger(rangeCount)}
	case method == methodDeleteRange:
		return []int64{response.getInteger(deleteCount)}
	case method != methodTransaction || depth > maxTransactionDepth:
		return nil
	}
	for _, step := range response.listMessages(transactionResponses) {
		for _, alternative := range transactionSteps {
			if nested, isFound := findMessage(step, alternative.response); isFound {
				counts = append(counts, listCounts(alternative.method, nested, depth+1)...)
			}
		}
	}
	return counts
}

type lease struct {
	lifetime time.Duration
	deadline time.Time // in the recorded run
}

// adapter translates revisions, grants the recorded lease IDs, and deletes a key when its lease had ended.
type adapter struct {
	mutex sync.Mutex
	// revisions maps those of the recorded service to those of the scratch service.
	revisions map[int64]int64
	leases    map[int64]lease
	keyLeases map[string]int64
}

// NewAdapter returns the protocol.Adapter of HTTP. It changes only the requests to etcd.
func NewAdapter(func(string) []byte) protocol.Adapter {
	return &adapter{revisions: map[int64]int64{}, leases: map[int64]lease{}, keyLeases: map[string]int64{}}
}

func (a *adapter) AdaptRequest(recorded *protocol.Recorded) (requests [][]byte, comparedIndex int) {
	parsed, isEtcd := parseCall(recorded.Sent, recorded.Reply)
	if !isEtcd {
		return [][]byte{recorded.Sent}, 0
	}
	switch parsed.method {
	case methodWatch, methodCompact, methodStatus, methodMemberList, methodLeaseTimeToLive: // they change no key
		return nil, 0
	}
	if parsed.response == nil && bytes.Contains(recorded.Reply, []byte("required revision has been compacted")) { // the scratch service keeps its history
		return nil, 0
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, expiration := range recorded.Expirations {
		if held, isKnown := a.leases[a.keyLeases[expiration.Key]]; isKnown && expiration.Namespace == "" && !held.deadline.After(expiration.Limit) {
			requests = append(requests, parsed.formatRequest("/v3/kv/deleterange", "/etcdserverpb.KV/DeleteRange", parsed.sent.newKeyMessage([]byte(expiration.Key))))
		}
	}
	sent := parsed.sent
	if len(recorded.Reply) > 0 && (parsed.response == nil || parsed.method == methodLeaseKeepAlive && parsed.response.getInteger(leaseGrantedLifetime) <= 0) {
		const maxLatency = time.Second // from the send to the failure
		for _, id := range listLeaseIDs(parsed.method, sent) {
			if held, isKnown := a.leases[id]; isKnown && held.deadline.Before(recorded.SendTime.Add(maxLatency)) {
				requests = append(requests, parsed.formatRequest("/v3/kv/lease/revoke", "/etcdserverpb.Lease/LeaseRevoke", sent.newEmptyMessage().setInteger(leaseRequestID, id)))
			}
		}
	}
	if parsed.method == methodLeaseGrant && parsed.response != nil {
		id := parsed.response.getInteger(leaseGrantedID)
		lifetime := time.Duration(parsed.response.getInteger(leaseGrantedLifetime)) * time.Second
		a.leases[id], sent = lease{lifetime, recorded.SendTime.Add(lifetime)}, sent.setInteger(leaseGrantedID, id).setInteger(leaseLifetime, postponedLifetime)
	} else if held, isKnown := a.leases[sent.getInteger(leaseRequestID)]; isKnown && parsed.method == methodLeaseKeepAlive && parsed.response != nil && parsed.response.getInteger(leaseGrantedLifetime) > 0 {
		a.leases[sent.getInteger(leaseRequestID)] = lease{held.lifetime, recorded.SendTime.Add(held.lifetime)}
	}
	path := parsed.exchange.Request.RequestURI
	return append(requests, parsed.formatRequest(path, path, a.translateMessage(parsed.method, sent, 0))), len(requests)
}

// listLeaseIDs returns the leases that a request needs.
func listLeaseIDs(method string, sent message) (ids []int64) {
	switch method {
	case methodPut:
		ids = append(ids, sent.getInteger(putLease))
	case methodLock:
		ids = append(ids, sent.getInteger(lockLease))
	case methodLeaseKeepAlive, methodLeaseRevoke:
		ids = append(ids, sent.getInteger(leaseRequestID))
	case methodTransaction:
		for _, step := range append(sent.listMessages(transactionSuccess), sent.listMessages(transactionFailure)...) {
			for _, alternative := range transactionSteps {
				if request, isFound := findMessage(step, alternative.request); isFound && alternative.method == methodPut {
					ids = append(ids, request.getInteger(putLease))
				}
			}
		}
	}
	return ids
}

// translateRevision leaves a revision that no reply has shown.
func (a *adapter) translateRevision(sent message, f field) message {
	if translated, isKnown := a.revisions[sent.getInteger(f)]; isKnown {
		return sent.setInteger(f, translated)
	}
	return sent
}

// translateBound translates an inclusive bound. Clients derive one from the revision that it excludes, which is the bound plus step.
func (a *adapter) translateBound(sent message, f field, step int64) message {
	if excluded, isKnown := a.revisions[sent.getInteger(f)+step]; isKnown && sent.getInteger(f) != 0 {
		return sent.setInteger(f, excluded-step)
	}
	return a.translateRevision(sent, f)
}

func (a *adapter) translateMessage(method string, sent message, depth int) message {
	if method == methodRange {
		for index := range rangeMinRevisions {
			sent = a.translateBound(a.translateBound(sent, rangeMinRevisions[index], -1), rangeMaxRevisions[index], 1)
		}
		return a.translateRevision(sent, rangeRevision)
	}
	if method != methodTransaction || depth > maxTransactionDepth {
		return sent
	}
	sent = sent.mapMessages(transactionCompare, func(comparison message) message {
		return a.translateRevision(a.translateRevision(comparison, compareRevision), compareCreateRevision)
	})
	for _, branch := range []field{transactionSuccess, transactionFailure} {
		sent = sent.mapMessages(branch, func(step message) message {
			for _, alternative := range transactionSteps {
				step = step.mapMessages(alternative.request, func(request message) message { return a.translateMessage(alternative.method, request, depth+1) })
			}
			return step
		})
	}
	return sent
}

// AddReply pairs the revisions of the two replies, and notes which lease each key has.
func (a *adapter) AddReply(recorded *protocol.Recorded, actual []byte) {
	expected, isEtcd := parseCall(recorded.Sent, recorded.Reply)
	received, _ := parseCall(recorded.Sent, actual)
	if !isEtcd || expected.response == nil || received.response == nil {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	operations, counterparts := expected.listOperations(), received.listOperations()
	leaseID := int64(0)
	for index, operation := range operations[:min(len(operations), len(counterparts))] {
		// Any later reply shows the store's revision too, so that is only a first estimate. A comparison repeats the request.
		if _, isKnown := a.revisions[operation.StoreRevision]; !isKnown {
			a.revisions[operation.StoreRevision] = counterparts[index].StoreRevision
		}
		if operation.Revision != counterparts[index].Revision || operation.Kind.IsMutation() || expected.method == methodRange {
			a.revisions[operation.Revision] = counterparts[index].Revision
		}
		if string(operation.Namespace) == leaseNamespace { // precedes the put that names it
			id, _ := strconv.ParseInt(string(operation.Key), 16, 64)
			leaseID = id
		} else if operation.Kind.IsMutation() && len(operation.Namespace) == 0 && (leaseID != 0 || !operation.Expires) {
			a.keyLeases[string(operation.Key)], leaseID = leaseID, 0
		}
	}
	delete(a.revisions, 0)
}
