// Package etcd decodes the etcd v3 API over gRPC and over its JSON gateway. Both encodings
// are read through one message interface, so each method is interpreted once, and the generated
// etcd types, which link all of gRPC, are not needed.
package etcd

import (
	"bytes"
	"encoding/json"
	"net/http"
	"path"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/grpc"
	"reprise/internal/analysis/protocol/rest"
)

// Gateway interprets the JSON encoding, and Service the gRPC encoding.
var (
	Gateway rest.API     = gateway{}
	Service grpc.Service = service{}
)

// IsMethod reports whether the path of a gRPC call names one of etcd's methods.
func IsMethod(methodPath string) bool { return getMethodName(methodPath) != methodPath }

// MatchGatewayRequest reports whether content starts with an HTTP/1.1 request to the gateway.
func MatchGatewayRequest(content []byte) (match protocol.Match) {
	for _, service := range [...]string{"kv/", "watch ", "lease/", "lock/", "auth/"} {
		match = max(match, protocol.MatchPrefix(content, "POST /v3/"+service))
	}
	return match
}

// service is the gRPC encoding.
type service struct{}

// getMethodName returns the last part of the path of one of etcd's methods, and any other path whole.
// The same connection may carry /grpc.health.v1.Health/Watch.
func getMethodName(methodPath string) string {
	if strings.HasPrefix(methodPath, "/etcdserverpb.") || strings.HasPrefix(methodPath, "/v3lockpb.") || strings.HasPrefix(methodPath, "/v3electionpb.") {
		return path.Base(methodPath)
	}
	return methodPath
}

// IsAnswer tells the requests of a watch stream apart, since etcd may never answer one to cancel or for
// progress, and also cancels a watch by itself.
func (service) IsAnswer(exchange grpc.Exchange) bool {
	if getMethodName(exchange.Method) != methodWatch || exchange.Request == nil {
		return true
	}
	response, requestField := binaryMessage(exchange.Response), watchProgressRequest
	switch {
	case response.getInteger(watchCreated) != 0:
		requestField = watchCreateRequest
	case response.getInteger(watchCanceled) != 0:
		requestField = watchCancelRequest
	case response.getInteger(watchID) != allWatchesID:
		return false
	}
	_, isFound := findMessage(binaryMessage(exchange.Request), requestField)
	return isFound
}

func (service) InterpretCall(exchange grpc.Exchange, request *protocol.Request) {
	var responses []message
	if exchange.Response != nil {
		responses = append(responses, binaryMessage(exchange.Response))
	}
	interpretCall(getMethodName(exchange.Method), binaryMessage(exchange.Request), responses, exchange.Error, request)
}

// gateway is the JSON encoding.
type gateway struct{}

// findGatewayMethod returns the gRPC method for a path such as /v3/kv/put, or "".
func findGatewayMethod(request *http.Request) string {
	version, route, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	if request.Method != http.MethodPost || version != "v3" && version != "v3beta" && version != "v3alpha" {
		return ""
	}
	switch route {
	case "kv/range":
		return methodRange
	case "kv/put":
		return methodPut
	case "kv/deleterange":
		return methodDeleteRange
	case "kv/txn":
		return methodTransaction
	case "watch":
		return methodWatch
	case "lease/grant":
		return methodLeaseGrant
	case "lease/revoke", "kv/lease/revoke":
		return methodLeaseRevoke
	case "lease/keepalive":
		return methodLeaseKeepAlive
	case "lease/timetolive", "kv/lease/timetolive":
		return methodLeaseTimeToLive
	case "maintenance/status":
		return methodStatus
	case "cluster/member/list":
		return methodMemberList
	case "kv/compaction":
		return methodCompact
	case "lock/lock":
		return methodLock
	case "lock/unlock":
		return methodUnlock
	case "auth/authenticate":
		return methodAuthenticate
	default:
		return ""
	}
}

func (gateway) MatchRequest(request *http.Request) (isMatch, isStreaming bool) {
	method := findGatewayMethod(request)
	return method != "", method == methodWatch
}

// parseJSONMessages parses a sequence of objects. Streaming methods wrap each in {"result": ...}.
func parseJSONMessages(body []byte) (messages []message) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	for {
		var object jsonMessage
		if decoder.Decode(&object) != nil {
			return messages
		}
		if result, isWrapped := object["result"].(map[string]any); isWrapped {
			object = result
		}
		messages = append(messages, object)
	}
}

func (gateway) InterpretExchange(exchange *rest.Exchange, request *protocol.Request) {
	requests := parseJSONMessages(exchange.RequestBody)
	if request.IsOpaque = len(requests) == 0; request.IsOpaque {
		return
	}
	var responses []message
	if request.Outcome == protocol.OutcomeAcknowledged {
		responses = parseJSONMessages(exchange.ResponseBody)
	}
	if request.Outcome == protocol.OutcomeAcknowledged && len(responses) == 0 ||
		request.Outcome == protocol.OutcomeFailed && !isRefusal(exchange.Response.StatusCode) {
		request.Outcome = protocol.OutcomeUnknown
	}
	errorText := ""
	if exchange.Response != nil && exchange.Response.StatusCode != http.StatusOK {
		errorText = exchange.Response.Status
	}
	interpretCall(findGatewayMethod(exchange.Request), requests[0], responses, errorText, request)
}

// isRefusal reports whether a status shows that nothing was applied. A canceled write (408 or 499) may
// still apply, and one that exceeds the space quota (429) can be applied before it is reported.
func isRefusal(status int) bool {
	switch status {
	case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusPreconditionFailed:
		return true
	default:
		return false
	}
}

// NormalizeBody removes the response headers, which identify the server, a token, the revisions, which
// count the writes of all keys since the server was created, and the lifetimes that the adapter changes.
func (gateway) NormalizeBody(body []byte) []byte {
	messages := parseJSONMessages(body)
	for _, response := range messages {
		object, _ := response.(jsonMessage)
		delete(object, loginToken.name)
		removeRevisions(map[string]any(object))
	}
	normalized, _ := json.Marshal(messages) // they were decoded from JSON
	return normalized
}

func removeRevisions(decoded any) {
	switch decoded := decoded.(type) {
	case map[string]any:
		for name, member := range decoded {
			if name == responseHeader.name || name == keyValueRevision.name || name == compareCreateRevision.name || name == leaseLifetime.name {
				delete(decoded, name)
			} else {
				removeRevisions(member)
			}
		}
	case []any:
		for _, element := range decoded {
			removeRevisions(element)
		}
	}
}
