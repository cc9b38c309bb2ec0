// Package grpc splits an HTTP/2 stream into gRPC messages and pairs them. A Service gives
// them meaning. A response answers the oldest open request message that the
// Service accepts for it. If there is none, it is a notification.
package grpc

import (
	"cmp"
	"encoding/binary"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/http2"
	"reprise/internal/analysis/protocol/rest"
)

// Exchange is a pair of encoded messages. Either is nil if it is missing or compressed.
type Exchange struct {
	Method            string // the HTTP/2 path
	Request, Response []byte
	// Error says what ended the call before the response. It is empty if the server did not say.
	Error string
}

// Service interprets the calls of one kind of server.
type Service interface {
	// IsAnswer reports whether the response can answer the request.
	IsAnswer(exchange Exchange) bool
	// InterpretCall sets Operations, Action and Summarize, and may set IsBlocking and IsOpaque.
	InterpretCall(exchange Exchange, request *protocol.Request)
}

const (
	messageHeaderSize = 5 // compression flag and big-endian length
	// requestOverhead is charged for each open request besides its content.
	requestOverhead = 256
)

// message is a gRPC message, or the start of one.
type message struct {
	content  []byte // with its header
	position protocol.Message
	// errorText is set instead of content for the frame that ended a call.
	errorText string
}

func (m *message) getPayload() []byte { return GetPayload(m.content) }

// GetPayload removes the header of one message. It returns nil for a missing or compressed one.
func GetPayload(content []byte) []byte {
	if len(content) < messageHeaderSize || content[0] != 0 {
		return nil
	}
	return content[messageHeaderSize:]
}

// FormatMessage adds the header of an uncompressed message.
func FormatMessage(payload []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(payload))), payload...)
}

// NewErrorResponse stands for a call that ended without a message, in protocol.Request.FormatStandalone.
func NewErrorResponse(status, errorText string) http.Response {
	return http.Response{StatusCode: http.StatusBadRequest, Header: http.Header{"Grpc-Status": {status}, "Grpc-Message": {errorText}}}
}

// addData calls handle for each message that a DATA frame completes.
func (m *message) addData(data []byte, position *protocol.Message, handle func(message)) {
	if len(data) == 0 {
		return
	}
	m.content = append(m.content, data...)
	m.position.Extend(position)
	for len(m.content) >= messageHeaderSize {
		size := messageHeaderSize + int(binary.BigEndian.Uint32(m.content[1:]))
		if len(m.content) < size {
			return
		}
		handle(message{content: m.content[:size], position: m.position})
		if *m = (message{content: m.content[size:]}); len(m.content) > 0 {
			m.position.Extend(position)
		}
	}
}

// call is one HTTP/2 stream.
type call struct {
	conversation                    *protocol.Conversation
	service                         Service
	header                          http.Header
	partialRequest, partialResponse message
	openRequests                    []message
	openSize                        int
	firstSend                       protocol.Message // its Tags are those of notifications
	// earlyEnd is the server's end of a call that has no request yet, and earlyOutcome what it means.
	// With threads, it can be recorded before the exit of the send that it answers.
	earlyEnd     message
	earlyOutcome protocol.Outcome
	status       string // the grpc-status that ended the call
	sentCount    int    // of messages
	// hasSentEnd means that the client has ended its side of the stream.
	hasSentEnd, isDone bool
}

// IsCall reports whether the header of an HTTP/2 request starts a gRPC call.
func IsCall(header http.Header) bool {
	contentType := header.Get("Content-Type")
	return strings.HasPrefix(contentType, "application/grpc") && !strings.HasPrefix(contentType, "application/grpc-web")
}

// NewCall returns the stream of a request for which IsCall holds.
func NewCall(conversation *protocol.Conversation, service Service, header http.Header) http2.Stream {
	return &call{conversation: conversation, service: service, header: header}
}

func (c *call) GetHeldSize() int {
	return c.openSize + len(c.partialRequest.content) + len(c.partialResponse.content)
}

func (c *call) IsDone() bool { return c.isDone }

func (c *call) AwaitsRequest() bool { return !c.firstSend.IsPresent() }

func (c *call) AddSent(part *http2.Part) {
	c.partialRequest.addData(part.Data, &part.Position, func(request message) {
		if c.sentCount++; !c.firstSend.IsPresent() {
			c.firstSend = request.position
		}
		c.openRequests, c.openSize = append(c.openRequests, request), c.openSize+requestOverhead+len(request.content)
	})
	if c.hasSentEnd = part.EndsStream; c.earlyEnd.position.IsPresent() && (!c.AwaitsRequest() || c.hasSentEnd) {
		if c.firstSend.First.Time > c.earlyEnd.position.Last.Time { // the server had refused the call by its header
			c.openRequests = nil
		}
		c.endRequests(c.earlyEnd, c.earlyOutcome)
	}
}

func (c *call) AddReceived(part *http2.Part) {
	c.partialResponse.addData(part.Data, &part.Position, func(response message) {
		c.emitRequest(slices.IndexFunc(c.openRequests, func(request message) bool {
			return c.service.IsAnswer(Exchange{Method: c.header.Get(":path"), Request: request.getPayload(), Response: response.getPayload()})
		}), response, protocol.OutcomeAcknowledged)
	})
	switch {
	case !part.EndsStream:
	case part.Header == nil: // such as the error page of a proxy
		c.End(part.Position, "a response without a gRPC status", protocol.OutcomeUnknown)
	default:
		c.status = part.Header.Get("Grpc-Status")
		c.End(part.Position, GetErrorText(part.Header), getErrorOutcome(part.Header.Get("Grpc-Status")))
	}
}

// GetErrorText returns the message of the headers or trailers that end a call.
func GetErrorText(header http.Header) string {
	decoded, _ := url.PathUnescape(header.Get("Grpc-Message")) // an invalid value stays encoded
	return cmp.Or(decoded, header.Get("Grpc-Message"))
}

// getErrorOutcome takes the grpc-status that ended a call before a request was answered.
func getErrorOutcome(status string) protocol.Outcome {
	const (
		invalidArgument, notFound, alreadyExists, permissionDenied     = "3", "5", "6", "7"
		failedPrecondition, outOfRange, unimplemented, unauthenticated = "9", "11", "12", "16"
	)
	switch status {
	case invalidArgument, notFound, alreadyExists, permissionDenied, failedPrecondition, outOfRange, unimplemented, unauthenticated:
		return protocol.OutcomeFailed
	default:
		return protocol.OutcomeUnknown
	}
}

// errorClasses is indexed by grpc-status.
var errorClasses = [...]protocol.ErrorClass{
	1: protocol.ErrorCanceled, 3: protocol.ErrorInvalidRequest, 4: protocol.ErrorTimeout, 5: protocol.ErrorNotFound,
	6: protocol.ErrorDuplicate, 7: protocol.ErrorPermission, 8: protocol.ErrorResources, 9: protocol.ErrorConflict,
	10: protocol.ErrorConflict, 12: protocol.ErrorInvalidRequest, 13: protocol.ErrorInternal, 14: protocol.ErrorUnavailable,
	15: protocol.ErrorInternal, 16: protocol.ErrorAuthentication,
}

// classifyStatus returns ErrorNone for a grpc-status that errorClasses lacks.
func classifyStatus(status string) protocol.ErrorClass {
	code, err := strconv.Atoi(status)
	if err != nil || code < 0 || code >= len(errorClasses) {
		return protocol.ErrorNone
	}
	return errorClasses[code]
}

func (c *call) End(position protocol.Message, reason string, outcome protocol.Outcome) {
	if !position.IsPresent() || !c.AwaitsRequest() || c.hasSentEnd {
		c.endRequests(message{position: position, errorText: reason}, outcome)
	} else if !c.earlyEnd.position.IsPresent() {
		c.earlyEnd.position.Extend(&position)
		c.earlyEnd.errorText, c.earlyOutcome = reason, outcome
	}
}

func (c *call) endRequests(end message, outcome protocol.Outcome) {
	for len(c.openRequests) > 0 {
		c.emitRequest(0, end, outcome)
	}
	c.conversation.UndecodedSize += int64(len(c.partialRequest.content) + len(c.partialResponse.content))
	c.isDone = true
}

// emitRequest takes an index into openRequests, or -1 for a notification.
func (c *call) emitRequest(requestIndex int, response message, outcome protocol.Outcome) {
	sent := message{position: protocol.Message{First: c.firstSend.First, Last: c.firstSend.Last}}
	if requestIndex >= 0 {
		sent = c.openRequests[requestIndex]
		copy(c.openRequests[1:], c.openRequests[:requestIndex]) // the index is usually 0
		c.openRequests, c.openSize = c.openRequests[1:], c.openSize-requestOverhead-len(sent.content)
	}
	request := protocol.Request{Send: sent.position, Reply: response.position, Outcome: outcome, IsNotification: requestIndex < 0}
	request.IsAborted = outcome == protocol.OutcomeFailed && c.status == ""
	if response.content == nil && response.position.IsPresent() {
		request.ErrorClass = cmp.Or(classifyStatus(c.status), protocol.ErrorOther)
	}
	request.FormatStandalone = func() (formattedRequest, formattedReply []byte) {
		exchange := rest.Exchange{Request: &http.Request{Method: http.MethodPost, RequestURI: c.header.Get(":path"), Host: c.header.Get(":authority"), Header: c.header},
			RequestBody: sent.content, ResponseBody: response.content}
		if response.content != nil {
			exchange.Response = &http.Response{StatusCode: http.StatusOK}
		} else if outcome == protocol.OutcomeFailed || c.status == "0" && request.IsOpaque {
			exchange.Response = new(NewErrorResponse(c.status, response.errorText))
		}
		return exchange.FormatRequest(), exchange.FormatResponse()
	}
	c.service.InterpretCall(Exchange{c.header.Get(":path"), sent.getPayload(), response.getPayload(), response.errorText}, &request)
	request.IsFragment = request.IsOpaque && (c.sentCount > 1 && response.content == nil || request.IsNotification)
	isCompressed := sent.content != nil && sent.getPayload() == nil || response.content != nil && response.getPayload() == nil
	if request.IsOpaque || isCompressed {
		c.conversation.UndecodedSize += int64(len(sent.content) + len(response.content))
		c.conversation.EmitOpaque(&request)
		return
	}
	c.conversation.Emit(&request)
}
