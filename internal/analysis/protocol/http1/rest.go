package http1

import (
	"bytes"
	"encoding/json"
	"maps"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
)

// restAPI reads a URL as a key, its body as the value and the members of a JSON object as
// fields. An ETag is the value of the same key in a namespace of its own, so that the rules
// match versions even if the server rewrites bodies.
type restAPI struct{}

const (
	entityTagNamespace = "etag"
	// maxMemberCount is the largest JSON object whose members become fields.
	maxMemberCount = 64
)

func (restAPI) MatchRequest(*http.Request) (isMatch, isStreaming bool) { return true, false }

func (restAPI) NormalizeBody(body []byte) []byte {
	normalized, _ := parseBody(body)
	return normalized
}

// parseBody returns JSON in a canonical form, with its members if it is an object, and
// anything else without surrounding white space.
func parseBody(body []byte) ([]byte, map[string]any) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	var parsed any
	if !json.Valid(body) || decoder.Decode(&parsed) != nil {
		return bytes.TrimSpace(body), nil
	}
	members, _ := parsed.(map[string]any)
	return formatJSON(parsed), members
}

func formatJSON(parsed any) []byte {
	text, _ := json.Marshal(parsed) // it was decoded from JSON
	return text
}

// resource collects the operations on one URL.
type resource struct {
	namespace, key string
	request        *protocol.Request
	mayBeStale     bool
}

// getNamespace separates the servers behind a proxy, which gets absolute URLs, and virtual hosts.
// In Host, an address or localhost names the server itself.
func getNamespace(request *http.Request) string {
	if request.URL.IsAbs() {
		return strings.TrimSuffix(strings.ToLower(request.URL.Host), ":80")
	}
	name := strings.ToLower((&url.URL{Host: request.Host}).Hostname())
	if _, err := netip.ParseAddr(name); err == nil || name == "localhost" {
		return ""
	}
	return name
}

func (r *resource) addOperation(operation protocol.Operation) {
	operation.Namespace, operation.Key = append(operation.Namespace, r.namespace...), []byte(r.key)
	operation.MayBeStale = r.mayBeStale && operation.Kind == protocol.KindRead
	r.request.Operations = append(r.request.Operations, operation)
}

// addBodyOperations adds the operation on the whole body, then those on its members.
func (r *resource) addBodyOperations(operation protocol.Operation, body []byte) {
	normalized, members := parseBody(body)
	if operation.Value = protocol.NewValue(normalized); body == nil {
		operation.Value = protocol.NewExistence(true)
	}
	r.addOperation(operation)
	if operation.Kind != protocol.KindRead {
		operation = protocol.Operation{Kind: protocol.KindWrite, IsUncertain: operation.IsUncertain}
	}
	r.addMemberOperations(operation, members, false)
}

// addMemberOperations reports whether it added any. In a patch, an object may be merged into the
// member and null may remove it (RFC 7396), so neither is the member's value.
func (r *resource) addMemberOperations(operation protocol.Operation, members map[string]any, isPatch bool) bool {
	if _, hasEmptyName := members[""]; hasEmptyName || len(members) > maxMemberCount {
		return false
	}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		operation.Field, operation.Value = []byte(name), protocol.NewValue(formatJSON(members[name]))
		if _, isObject := members[name].(map[string]any); isPatch && (isObject || members[name] == nil) {
			operation.Value = protocol.Value{}
		}
		r.addOperation(operation)
	}
	return len(members) > 0
}

// parseEntityTag returns an unknown value unless header holds exactly one tag.
func parseEntityTag(header string) protocol.Value {
	if header == "" || header == "*" || strings.Contains(header, ",") {
		return protocol.Value{}
	}
	return protocol.NewValue([]byte(strings.Trim(strings.TrimPrefix(header, "W/"), `"`)))
}

func (r *resource) addEntityTagOperation(kind protocol.Kind, current, previous protocol.Value) {
	if kind == protocol.KindWrite && previous.State == protocol.StateKnown {
		kind = protocol.KindCompareAndSet
	}
	namespace := entityTagNamespace
	if r.namespace != "" {
		namespace += "@"
	}
	r.addOperation(protocol.Operation{Kind: kind, Namespace: []byte(namespace), Value: current, Previous: previous})
}

func (restAPI) InterpretExchange(exchange *Exchange, request *protocol.Request) {
	target := resource{namespace: getNamespace(exchange.Request), key: exchange.Request.URL.RequestURI(), request: request}
	status, responseHeader := 0, http.Header{}
	if exchange.Response != nil {
		status, responseHeader = exchange.Response.StatusCode, exchange.Response.Header
	}
	target.mayBeStale = responseHeader.Get("Age") != ""
	method, entityTag := exchange.Request.Method, parseEntityTag(responseHeader.Get("ETag"))
	switch {
	case !slices.Contains([]string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPatch, http.MethodPost, http.MethodDelete}, method):
		request.IsOpaque = true
	case (status == http.StatusNotFound || status == http.StatusGone) && method != http.MethodPost:
		request.Outcome = protocol.OutcomeAcknowledged
		target.addOperation(protocol.Operation{Kind: protocol.KindRead, Value: protocol.NewExistence(false)})
	case status == http.StatusPreconditionFailed, status == http.StatusConflict:
		target.addOperation(protocol.Operation{Kind: protocol.KindRead})
	case request.Outcome == protocol.OutcomeFailed:
	case method == http.MethodGet || method == http.MethodHead:
		target.interpretRead(exchange, entityTag)
	default:
		target.interpretMutation(exchange, entityTag)
		if status == http.StatusCreated && method == http.MethodPost {
			target.interpretCreation(exchange)
		}
	}
}

// interpretCreation adds the write of the resource that Location names, if it is on the same server.
func (r *resource) interpretCreation(exchange *Exchange) {
	location, err := url.Parse(exchange.Response.Header.Get("Location"))
	if err != nil || location.Path == "" || location.Host != "" && !strings.EqualFold(location.Host, exchange.Request.Host) {
		return
	}
	r.key = exchange.Request.URL.ResolveReference(location).RequestURI()
	r.addBodyOperations(protocol.Operation{Kind: protocol.KindWrite, Previous: protocol.NewExistence(false)}, exchange.RequestBody)
}

func (r *resource) interpretRead(exchange *Exchange, entityTag protocol.Value) {
	if r.request.Outcome == protocol.OutcomeUnknown {
		r.addOperation(protocol.Operation{Kind: protocol.KindRead})
		return
	}
	body := exchange.ResponseBody
	if exchange.Response.StatusCode != http.StatusOK || exchange.Request.Method == http.MethodHead {
		body = nil
	}
	r.addBodyOperations(protocol.Operation{Kind: protocol.KindRead}, body)
	if entityTag.State == protocol.StateKnown {
		r.addEntityTagOperation(protocol.KindRead, entityTag, protocol.Value{})
	}
}

func (r *resource) interpretMutation(exchange *Exchange, entityTag protocol.Value) {
	header, write := exchange.Request.Header, protocol.Operation{Kind: protocol.KindWrite}
	switch exchange.Request.Method {
	case http.MethodDelete:
		write = protocol.Operation{Kind: protocol.KindDelete, Value: protocol.NewExistence(false)}
		r.addOperation(write)
		entityTag = write.Value
	case http.MethodPut:
		operation := write
		if header.Get("If-None-Match") == "*" {
			operation = protocol.Operation{Kind: protocol.KindLock, Previous: protocol.NewExistence(false)}
		}
		if header.Get("Content-Range") != "" { // the body is only a part of the value
			r.addBodyOperations(operation, nil)
		} else {
			r.addBodyOperations(operation, exchange.RequestBody)
		}
	case http.MethodPatch:
		if _, members := parseBody(exchange.RequestBody); !r.addMemberOperations(write, members, true) {
			r.addBodyOperations(write, nil)
		}
	default: // POST may be a write, an action or a query
		r.addBodyOperations(protocol.Operation{Kind: protocol.KindWrite, IsUncertain: true}, exchange.RequestBody)
		return
	}
	// Without a response the server may have made a tag that nobody has seen.
	if previous := parseEntityTag(header.Get("If-Match")); previous.State == protocol.StateKnown ||
		entityTag.State == protocol.StateKnown || r.request.Outcome == protocol.OutcomeUnknown {
		r.addEntityTagOperation(write.Kind, entityTag, previous)
	}
}
