// Package http1 decodes HTTP/1.0 and HTTP/1.1, with keep-alive, pipelining and chunked bodies.
// An API gives meaning to the requests that it recognizes; the others are read as REST.
package http1

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"

	"reprise/internal/analysis/protocol"
)

// Exchange is a request and its response. A body is nil if it is incomplete or in an unknown encoding.
type Exchange struct {
	Request                   *http.Request
	Response                  *http.Response // nil if there is none
	RequestBody, ResponseBody []byte
}

// API interprets the exchanges of one kind of service.
type API interface {
	// MatchRequest reports whether the request belongs to the API, and whether its response
	// is a stream of lines. The first line is then the reply, and the others are notifications.
	MatchRequest(request *http.Request) (isMatch, isStreaming bool)
	// InterpretExchange sets Operations, and may change Outcome, IsBlocking, IsOpaque and Summarize.
	InterpretExchange(exchange *Exchange, request *protocol.Request)
	// NormalizeBody removes from a response body what differs between equivalent servers.
	NormalizeBody(body []byte) []byte
}

// NewProtocol returns HTTP with one API besides REST.
func NewProtocol(api API) protocol.Protocol {
	return protocol.Protocol{
		Name:   "http",
		Detect: detectProtocol,
		NewDecoder: func(conversation *protocol.Conversation) protocol.Decoder {
			return &decoder{conversation: conversation, api: api}
		},
		CompareReplies: func(request, recorded, actual []byte) bool {
			return formatForComparison(api, request, recorded) == formatForComparison(api, request, actual)
		},
	}
}

func detectProtocol(conversation *protocol.Conversation) protocol.Match {
	sent := conversation.Sent.GetBytes()
	if conversation.IsDatagram || len(sent) == 0 || sent[0] < 'A' || sent[0] > 'Z' {
		return protocol.MatchNo
	}
	line, _, isComplete := bytes.Cut(sent, []byte("\n"))
	if !isComplete {
		return protocol.MatchUndecided
	}
	if words := bytes.Fields(line); len(words) == 3 && bytes.HasPrefix(words[2], []byte("HTTP/1.")) {
		return protocol.MatchYes
	}
	return protocol.MatchNo
}

func selectAPI(api API, request *http.Request) (selected API, isStreaming bool) {
	if isMatch, isStreaming := api.MatchRequest(request); isMatch {
		return api, isStreaming
	}
	return restAPI{}, false
}

// formatForComparison keeps the status and the body. Headers hold dates and server names.
func formatForComparison(api API, request, response []byte) string {
	var exchange Exchange
	var requestScanner, responseScanner messageScanner
	if requestScanner.scanRequest(request, &exchange.Request) != nil || exchange.Request == nil ||
		responseScanner.scanResponse(response, &exchange) != nil || exchange.Response == nil {
		return string(response)
	}
	body := responseScanner.decodeBody(exchange.Response.Header)
	if body == nil {
		body = responseScanner.body
	}
	api, _ = selectAPI(api, exchange.Request)
	return fmt.Sprintf("%d %s", exchange.Response.StatusCode, api.NormalizeBody(body))
}

type decoder struct {
	conversation *protocol.Conversation
	api          API
	progress
}

// progress is the state of the oldest open exchange.
type progress struct {
	requestScanner, responseScanner messageScanner
	exchange                        Exchange
	// streamingSend has the Tags of a request whose first response line has been emitted.
	streamingSend *protocol.Message
}

func (d *decoder) Decode() error {
	for d.conversation.Received.GetSize() > 0 {
		if isComplete, err := d.scanRequest(); !isComplete {
			return err
		}
		if err := d.responseScanner.scanResponse(d.conversation.Received.GetBytes(), &d.exchange); err != nil {
			return err
		}
		if d.responseScanner.state != stateChunkData { // the end of a chunk belongs with its lines
			d.emitLines()
		}
		if len(d.responseScanner.body) > protocol.MaxBufferedSize {
			return fmt.Errorf("an HTTP body exceeds %d bytes", protocol.MaxBufferedSize)
		}
		if d.responseScanner.state != stateComplete {
			return nil
		}
		d.finishExchange()
	}
	return nil
}

func (d *decoder) Finish() {
	for {
		if isComplete, _ := d.scanRequest(); !isComplete {
			return
		}
		if d.exchange.Response == nil {
			d.responseScanner = messageScanner{} // leave a partial or invalid header to the opaque decoder
		}
		d.emitLines()
		d.finishExchange()
	}
}

func (d *decoder) scanRequest() (isComplete bool, err error) {
	if d.requestScanner.state != stateComplete {
		if err = d.requestScanner.scanRequest(d.conversation.Sent.GetBytes(), &d.exchange.Request); err != nil {
			d.requestScanner = messageScanner{}
		}
	}
	return d.requestScanner.state == stateComplete, err
}

// emitLines emits the complete lines of a streamed response as one reply or notification.
func (d *decoder) emitLines() {
	scanner := &d.responseScanner
	if _, isStreaming := selectAPI(d.api, d.exchange.Request); !isStreaming {
		return
	}
	if size := bytes.LastIndexByte(scanner.body, '\n') + 1; size > 0 && scanner.state != stateComplete {
		d.exchange.ResponseBody, scanner.body = scanner.body[:size], scanner.body[size:]
		d.emitRequest()
	}
}

func (d *decoder) finishExchange() {
	// A body without a length is only a prefix if a timeout, an error or the client ended the exchange.
	d.exchange.ResponseBody = nil
	if d.exchange.Response != nil && (d.responseScanner.state != stateBodyUntilClose || d.conversation.HasServerClosed) {
		d.exchange.ResponseBody = d.responseScanner.decodeBody(d.exchange.Response.Header)
	}
	if d.streamingSend == nil || len(d.exchange.ResponseBody) > 0 {
		d.emitRequest()
	} else {
		d.conversation.Received.Consume(d.responseScanner.offset, new(protocol.Message))
	}
	d.progress = progress{}
}

func (d *decoder) emitRequest() {
	request := protocol.Request{Outcome: getOutcome(d.exchange.Response), Summarize: d.summarizeRequest}
	if d.streamingSend != nil {
		request.Send, request.IsNotification = *d.streamingSend, true
	} else {
		d.conversation.Sent.Consume(d.requestScanner.offset, &request.Send)
		d.streamingSend = &protocol.Message{First: request.Send.First, Last: request.Send.Last}
		d.exchange.RequestBody = d.requestScanner.decodeBody(d.exchange.Request.Header)
	}
	d.conversation.Received.Consume(d.responseScanner.offset, &request.Reply)
	d.responseScanner.offset = 0
	api, _ := selectAPI(d.api, d.exchange.Request)
	if api.InterpretExchange(&d.exchange, &request); request.IsOpaque {
		d.conversation.EmitOpaque(&request)
	} else {
		d.conversation.Emit(&request)
	}
}

func getOutcome(response *http.Response) protocol.Outcome {
	switch {
	case response == nil, response.StatusCode == http.StatusAccepted, response.StatusCode >= http.StatusInternalServerError:
		return protocol.OutcomeUnknown
	case response.StatusCode < http.StatusMultipleChoices, response.StatusCode == http.StatusSeeOther, response.StatusCode == http.StatusNotModified:
		return protocol.OutcomeAcknowledged
	case response.StatusCode == http.StatusFound && response.Request.Method == http.MethodPost: // forms use it in the sense of 303
		return protocol.OutcomeAcknowledged
	default:
		return protocol.OutcomeFailed
	}
}

func (d *decoder) summarizeRequest(request *protocol.Request) string {
	exchange := &d.exchange
	sent := fmt.Sprintf("%s %s %.*s", exchange.Request.Method, exchange.Request.RequestURI, protocol.MaxSummaryPartSize, exchange.RequestBody)
	var received string
	if exchange.Response != nil {
		received = fmt.Sprintf("%d %.*s", exchange.Response.StatusCode, protocol.MaxSummaryPartSize, exchange.ResponseBody)
	}
	return protocol.FormatSummary(request, strings.TrimSpace(sent), strings.TrimSpace(received))
}
