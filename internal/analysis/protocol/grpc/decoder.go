// Package grpc splits an HTTP/2 connection into gRPC messages and pairs them. A Service gives
// them meaning. On each stream, a response answers the oldest open request message that the
// Service accepts for it. If there is none, it is a notification.
package grpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"reprise/internal/analysis/protocol"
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
	// InterpretCall sets Operations and Summarize, and may set IsBlocking and IsOpaque.
	InterpretCall(exchange Exchange, request *protocol.Request)
}

const (
	messageHeaderSize = 5 // compression flag and big-endian length
	// itemOverhead is charged against protocol.MaxBufferedSize for each open stream and request.
	itemOverhead = 256
)

// message is a gRPC message, or the start of one.
type message struct {
	content  []byte // with its header
	position protocol.Message
	// errorText is set instead of content for the frame that ended a call.
	errorText string
}

func (m *message) getPayload() []byte {
	if len(m.content) < messageHeaderSize || m.content[0] != 0 {
		return nil
	}
	return m.content[messageHeaderSize:]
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
	method                          string
	partialRequest, partialResponse message
	openRequests                    []message
	firstSend                       protocol.Message // its Tags are those of notifications
}

type decoder struct {
	conversation                 *protocol.Conversation
	service                      Service
	sentHeaders, receivedHeaders *headerDecoder
	calls                        map[uint32]*call
	lastStreamID                 uint32
	heldSize                     int
}

// NewDecoder returns a decoder for a conversation that starts with the Preface.
func NewDecoder(conversation *protocol.Conversation, service Service) protocol.Decoder {
	return &decoder{conversation: conversation, service: service, calls: map[uint32]*call{},
		sentHeaders: newHeaderDecoder(), receivedHeaders: newHeaderDecoder()}
}

func (d *decoder) Decode() error {
	if sent := &d.conversation.Sent; sent.GetOffset() == 0 {
		switch protocol.MatchPrefix(sent.GetBytes(), Preface) {
		case protocol.MatchNo:
			return errors.New("the connection does not start with the HTTP/2 preface")
		case protocol.MatchUndecided:
			return nil
		case protocol.MatchYes:
			sent.Consume(len(Preface), new(protocol.Message))
		}
	}
	// Frames are handled in the order in which they were completed, since a reset ends a call.
	for d.heldSize <= protocol.MaxBufferedSize {
		sentFrame, sentErr := parseFrame(d.conversation.Sent.GetBytes())
		receivedFrame, receivedErr := parseFrame(d.conversation.Received.GetBytes())
		err := errors.Join(sentErr, receivedErr)
		switch {
		case err != nil:
		case receivedFrame.size > 0 && !d.precedesRequest(&receivedFrame) && (sentFrame.size == 0 || d.isReceivedFirst()):
			err = d.handleReceivedFrame(&receivedFrame)
		case sentFrame.size > 0:
			err = d.handleSentFrame(&sentFrame)
		default:
			return nil
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("open gRPC calls exceed %d bytes", protocol.MaxBufferedSize)
}

func (d *decoder) isReceivedFirst() bool {
	return d.conversation.Received.GetChunks()[0].Sequence < d.conversation.Sent.GetChunks()[0].Sequence
}

// precedesRequest reports whether a received frame was recorded before the exit of the send that it answers.
func (d *decoder) precedesRequest(received *frame) bool {
	if received.kind != frameData && received.kind != frameHeaders && received.kind != frameResetStream {
		return false // a PRIORITY or unknown frame may name a stream that is never opened
	}
	current := d.calls[received.streamID]
	return received.streamID > d.lastStreamID || current != nil && received.kind == frameData && !current.firstSend.IsPresent()
}

func (d *decoder) Finish() { d.endCallsAfter(0, message{}, protocol.OutcomeUnknown) }

func (d *decoder) endCallsAfter(lastStreamID uint32, end message, outcome protocol.Outcome) {
	for _, streamID := range slices.Sorted(maps.Keys(d.calls)) {
		if streamID > lastStreamID {
			d.endCall(streamID, end, outcome)
		}
	}
}

func (d *decoder) handleSentFrame(next *frame) error {
	block, err := d.sentHeaders.addFrame(next)
	if err != nil {
		return err
	}
	var position protocol.Message
	d.conversation.Sent.Consume(next.size, &position)
	current := d.calls[next.streamID]
	switch {
	case block != nil && next.streamID > d.lastStreamID:
		d.calls[next.streamID], d.lastStreamID = &call{method: block.path}, next.streamID
		d.heldSize += itemOverhead + len(block.path)
	case current == nil:
	case next.kind == frameResetStream:
		d.endCall(next.streamID, message{}, protocol.OutcomeUnknown)
	case next.kind == frameData:
		d.heldSize += len(next.payload)
		current.partialRequest.addData(next.payload, &position, func(request message) {
			if !current.firstSend.IsPresent() {
				current.firstSend = request.position
			}
			current.openRequests = append(current.openRequests, request)
			d.heldSize += itemOverhead
		})
	}
	return nil
}

func (d *decoder) handleReceivedFrame(next *frame) error {
	block, err := d.receivedHeaders.addFrame(next)
	if err != nil {
		return err
	}
	var frameMessage, position protocol.Message
	d.conversation.Received.Consume(next.size, &frameMessage)
	position.Extend(&frameMessage)
	switch current := d.calls[next.streamID]; {
	case next.kind == frameGoAway:
		d.endCallsAfter(next.getFirstWord()&streamIDMask, message{position: position, errorText: "GOAWAY"}, protocol.OutcomeFailed)
	case current == nil:
	case block != nil && block.endsStream:
		d.endCall(next.streamID, message{position: position, errorText: block.errorText}, getErrorOutcome(block.status))
	case next.kind == frameResetStream && next.getFirstWord() == codeRefusedStream:
		d.endCall(next.streamID, message{position: position, errorText: "REFUSED_STREAM"}, protocol.OutcomeFailed)
	case next.kind == frameResetStream:
		d.endCall(next.streamID, message{position: position, errorText: fmt.Sprint("RST_STREAM ", next.getFirstWord())}, protocol.OutcomeUnknown)
	case next.kind == frameData:
		d.heldSize += len(next.payload)
		current.partialResponse.addData(next.payload, &position, func(response message) {
			d.heldSize -= len(response.content)
			d.emitRequest(current, slices.IndexFunc(current.openRequests, func(request message) bool {
				return d.service.IsAnswer(Exchange{Method: current.method, Request: request.getPayload(), Response: response.getPayload()})
			}), response, protocol.OutcomeAcknowledged)
		})
		if next.flags&flagEndStream != 0 { // such as the error page of a proxy
			d.endCall(next.streamID, message{position: position, errorText: "a response without a gRPC status"}, protocol.OutcomeUnknown)
		}
	}
	return nil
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

func (d *decoder) endCall(streamID uint32, end message, outcome protocol.Outcome) {
	current := d.calls[streamID]
	for len(current.openRequests) > 0 {
		d.emitRequest(current, 0, end, outcome)
	}
	partialSize := len(current.partialRequest.content) + len(current.partialResponse.content)
	d.conversation.UndecodedSize += int64(partialSize)
	d.heldSize -= itemOverhead + len(current.method) + partialSize
	delete(d.calls, streamID)
}

// emitRequest takes an index into openRequests, or -1 for a notification.
func (d *decoder) emitRequest(current *call, requestIndex int, response message, outcome protocol.Outcome) {
	sent := message{position: protocol.Message{First: current.firstSend.First, Last: current.firstSend.Last}}
	if requestIndex >= 0 {
		sent = current.openRequests[requestIndex]
		copy(current.openRequests[1:], current.openRequests[:requestIndex]) // the index is usually 0
		current.openRequests = current.openRequests[1:]
		d.heldSize -= itemOverhead + len(sent.content)
	}
	request := protocol.Request{Send: sent.position, Reply: response.position, Outcome: outcome, IsNotification: requestIndex < 0}
	d.service.InterpretCall(Exchange{current.method, sent.getPayload(), response.getPayload(), response.errorText}, &request)
	isCompressed := sent.content != nil && sent.getPayload() == nil || response.content != nil && response.getPayload() == nil
	if request.IsOpaque || isCompressed {
		d.conversation.UndecodedSize += int64(len(sent.content) + len(response.content))
		d.conversation.EmitOpaque(&request)
		return
	}
	d.conversation.Emit(&request)
}
