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
	rangeMinRevisions      = [...]field{{10, "min_mod_revision"}, {12, "min_create_revision"}}
	rangeMaxRevisions      = [...]field{{11, "max_mod_revision"}, {13, "max_create_revision"}}
	lockLease              = field{2, "lease"}
	electionLeader         = field{2, "leader"}
	loginToken             = field{2, "token"}
	keyValueCreateRevision = field{2, "create_revision"}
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
		description = fmt.Append(nil, parsed.listCounts())
		for _, operation := range parsed.listOperations() {
			operation.Revision, operation.PreviousRevision, operation.StoreRevision = 0, 0, 0
			description = fmt.Appendln(description, &operation)
		}
		return append(description, '.')
	}
	isEqual = bytes.Equal(describeReply(recorded), describeReply(actual))
	return isEqual, isEtcd
}

// visitResponses visits a response, and those inside its transactions.
func visitResponses(method string, response message, depth int, visit func(method string, response message)) {
	if visit(method, response); method != methodTransaction || depth > maxTransactionDepth {
		return
	}
	for _, step := range response.listMessages(transactionResponses) {
		for _, alternative := range transactionSteps {
			if nested, isFound := findMessage(step, alternative.response); isFound {
				visitResponses(alternative.method, nested, depth+1, visit)
			}
		}
	}
}

// listCounts returns the numbers of found and deleted keys in the response.
func (c *call) listCounts() (counts []int64) {
	visitResponses(c.method, c.response, 0, func(method string, response message) {
		if count, exists := map[string]field{methodRange: rangeCount, methodDeleteRange: deleteCount}[method]; exists {
			counts = append(counts, response.getInteger(count))
		}
	})
	return counts
}

// keyRevision is the create_revision of a key if isCreation is set, and otherwise its mod_revision.
type keyRevision struct {
	key        string
	revision   int64
	isCreation bool
}

// listKeyRevisions returns the revisions at which each key in the response was created and modified.
func (c *call) listKeyRevisions() (revisions []keyRevision) {
	visitResponses(c.method, c.response, 0, func(method string, response message) {
		if keyValues, exists := map[string]field{methodRange: rangeKeyValues, methodPut: putReplaced, methodDeleteRange: deleteRemoved}[method]; exists {
			for _, keyValue := range response.listMessages(keyValues) {
				key := string(keyValue.getBytes(commonKey))
				revisions = append(revisions, keyRevision{key, keyValue.getInteger(keyValueCreateRevision), true}, keyRevision{key, keyValue.getInteger(keyValueRevision), false})
			}
		}
	})
	return revisions
}

type lease struct {
	lifetime time.Duration
	deadline time.Time // in the recorded run
}

// adapter translates revisions and tokens, grants the recorded lease IDs, and deletes a key when its lease had ended.
type adapter struct {
	mutex sync.Mutex
	// revisions maps those of the recorded service to those of the scratch service.
	revisions map[int64]int64
	leases    map[int64]lease
	keyLeases map[string]int64
	// tokens maps those that the recorded service issued to those of the scratch service.
	tokens map[string]string
	// keyRevisions overrides revisions in a comparison: keys that share a recorded revision may have different ones in the scratch service.
	keyRevisions map[keyRevision]int64
	// isModRevision marks the entries of revisions that a create_revision must not replace.
	isModRevision map[int64]bool
}

// NewAdapter returns the protocol.Adapter of HTTP. It changes only the requests to etcd.
func NewAdapter(func(string) []byte) protocol.Adapter {
	return &adapter{
		revisions: map[int64]int64{}, leases: map[int64]lease{}, keyLeases: map[string]int64{}, tokens: map[string]string{},
		keyRevisions: map[keyRevision]int64{}, isModRevision: map[int64]bool{},
	}
}

func (a *adapter) AdaptRequest(recorded *protocol.Recorded) (requests [][]byte, comparedIndex int) {
	authorized := a.translateToken(recorded)
	parsed, isEtcd := parseCall(authorized, recorded.Reply)
	if !isEtcd {
		return [][]byte{authorized}, 0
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
		if held, isKnown := a.leases[a.keyLeases[expiration.Key]]; isKnown && expiration.Namespace == "" && !held.deadline.After(expiration.Limit) &&
			!held.deadline.Before(expiration.FoundTime) {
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

// translateToken returns the request with the scratch service's token. It leaves a token that the recorded service refused.
func (a *adapter) translateToken(recorded *protocol.Recorded) []byte {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.tokens) == 0 {
		return recorded.Sent
	}
	parsed, _ := parseCall(recorded.Sent, recorded.Reply)
	if parsed.exchange.Request == nil || parsed.response == nil && bytes.Contains(recorded.Reply, []byte("invalid auth token")) {
		return recorded.Sent
	}
	for _, name := range []string{"Token", "Authorization"} {
		if token := parsed.exchange.Request.Header.Get(name); a.tokens[token] != "" && token != "" {
			return bytes.Replace(recorded.Sent, []byte(token), []byte(a.tokens[token]), 1)
		}
	}
	return recorded.Sent
}

// getToken takes the response to a login. In JSON a string is not in base64, unlike bytes.
func getToken(response message) string {
	if object, isJSON := response.(jsonMessage); isJSON {
		token, _ := object.findValue(loginToken).(string)
		return token
	}
	return string(response.getBytes(loginToken))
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

// translateComparison prefers the revisions that a reply has shown for the compared key.
func (a *adapter) translateComparison(comparison message) message {
	key := string(comparison.getBytes(compareKey))
	for _, target := range []field{compareRevision, compareCreateRevision} {
		if translated, isKnown := a.keyRevisions[keyRevision{key, comparison.getInteger(target), target == compareCreateRevision}]; isKnown {
			comparison = comparison.setInteger(target, translated)
		} else {
			comparison = a.translateRevision(comparison, target)
		}
	}
	return comparison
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
	sent = sent.mapMessages(transactionCompare, a.translateComparison)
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
	revisions, scratchRevisions := expected.listKeyRevisions(), received.listKeyRevisions()
	for index, current := range revisions[:min(len(revisions), len(scratchRevisions))] {
		if current.revision == 0 {
			continue
		}
		a.keyRevisions[current] = scratchRevisions[index].revision
		if !current.isCreation || !a.isModRevision[current.revision] {
			a.revisions[current.revision], a.isModRevision[current.revision] = scratchRevisions[index].revision, !current.isCreation
		}
	}
	if delete(a.revisions, 0); expected.method == methodAuthenticate {
		a.tokens[getToken(expected.response)] = getToken(received.response)
	}
}
