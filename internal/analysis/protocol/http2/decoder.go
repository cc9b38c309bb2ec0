// Package http2 splits an HTTP/2 connection into streams. A Stream turns its parts into requests:
// exchange.go does so for plain HTTP, whose meaning is in package rest, and package grpc for calls.
//
// Header compression has state, so decoding cannot resume after a gap.
package http2

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"reprise/internal/analysis/protocol"
)

// streamOverhead is charged against protocol.MaxBufferedSize for each open stream.
const streamOverhead = 256

// Part is a header block or the payload of a DATA frame. It is valid during the call that receives it.
type Part struct {
	Header     http.Header // nil for data; it includes the pseudo-header fields, and may be retained
	Data       []byte
	Position   protocol.Message
	EndsStream bool
}

// Stream decodes one stream that the client opened.
type Stream interface {
	// AddSent receives the parts of the request, from its header on.
	AddSent(part *Part)
	AddReceived(part *Part)
	// AwaitsRequest reports whether received data must answer something that has not been added yet.
	AwaitsRequest() bool
	// End emits the open requests of a stream that was reset or whose connection ended. position
	// and reason are empty unless the server ended it.
	End(position protocol.Message, reason string, outcome protocol.Outcome)
	// IsDone reports whether the stream needs no further call.
	IsDone() bool
	// GetHeldSize returns the number of payload bytes that the stream holds.
	GetHeldSize() int
}

// openStream is a Stream with the size that is charged for it.
type openStream struct {
	Stream
	headerSize, heldSize int
}

// Decoder decodes a connection from the client's Preface on.
type Decoder struct {
	conversation                 *protocol.Conversation
	newStream                    func(header http.Header) Stream
	sentHeaders, receivedHeaders *headerDecoder
	streams                      map[uint32]*openStream
	lastStreamID                 uint32
	heldSize                     int
	hasPreface                   bool
}

// NewDecoder returns a Decoder that calls newStream with the header of each request. upgraded is
// nil, or the request with which an HTTP/1.1 connection switched to HTTP/2.
func NewDecoder(conversation *protocol.Conversation, newStream func(header http.Header) Stream, upgraded Stream) *Decoder {
	d := &Decoder{conversation: conversation, newStream: newStream, streams: map[uint32]*openStream{},
		sentHeaders: newHeaderDecoder(), receivedHeaders: newHeaderDecoder()}
	if upgraded != nil {
		d.streams[1], d.lastStreamID = &openStream{Stream: upgraded}, 1
	}
	return d
}

// Decode implements protocol.Decoder.
func (d *Decoder) Decode() error {
	if sent := &d.conversation.Sent; !d.hasPreface {
		switch protocol.MatchPrefix(sent.GetBytes(), Preface) {
		case protocol.MatchNo:
			return errors.New("the connection does not start with the HTTP/2 preface")
		case protocol.MatchUndecided:
		case protocol.MatchYes:
			sent.Consume(len(Preface), new(protocol.Message))
			d.hasPreface = true
		}
	}
	// Frames are handled in the order in which they were completed, since a reset ends a stream.
	for d.heldSize <= protocol.MaxBufferedSize {
		var sentFrame frame
		var sentErr error
		if d.hasPreface {
			sentFrame, sentErr = parseFrame(d.conversation.Sent.GetBytes())
		}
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
	return fmt.Errorf("open HTTP/2 streams exceed %d bytes", protocol.MaxBufferedSize)
}

// Finish implements protocol.Decoder.
func (d *Decoder) Finish() { d.endStreamsAfter(0, protocol.Message{}, "", protocol.OutcomeUnknown) }

func (d *Decoder) isReceivedFirst() bool {
	return d.conversation.Received.GetChunks()[0].Sequence < d.conversation.Sent.GetChunks()[0].Sequence
}

// precedesRequest reports whether a received frame was recorded before the exit of the send that it answers.
func (d *Decoder) precedesRequest(received *frame) bool {
	// A PRIORITY or unknown frame may name a stream that is never opened, and the server opens the even ones.
	if received.kind != frameData && received.kind != frameHeaders && received.kind != frameResetStream || received.streamID%2 == 0 {
		return false
	}
	current := d.streams[received.streamID]
	return received.streamID > d.lastStreamID || current != nil && received.kind == frameData && current.AwaitsRequest()
}

// consumeFrame returns the Part that a frame completes, or nil.
func consumeFrame(next *frame, stream *protocol.Stream, headers *headerDecoder) (part *Part, position protocol.Message, err error) {
	block, err := headers.addFrame(next)
	if err != nil {
		return nil, position, err
	}
	var consumed protocol.Message
	stream.Consume(next.size, &consumed)
	switch position.Extend(&consumed); {
	case block != nil && !block.isPushPromise:
		part = &Part{Header: block.fields, Position: position, EndsStream: block.endsStream}
	case next.kind == frameData:
		part = &Part{Data: next.payload, Position: position, EndsStream: next.flags&flagEndStream != 0}
	}
	return part, position, nil
}

func (d *Decoder) handleSentFrame(next *frame) error {
	part, _, err := consumeFrame(next, &d.conversation.Sent, d.sentHeaders)
	if part != nil && part.Header != nil && next.streamID > d.lastStreamID {
		d.streams[next.streamID] = &openStream{Stream: d.newStream(part.Header), headerSize: d.sentHeaders.block.size}
		d.lastStreamID = next.streamID
	}
	switch current := d.streams[next.streamID]; {
	case current == nil:
	case next.kind == frameResetStream:
		d.endStream(next.streamID, protocol.Message{}, "", protocol.OutcomeUnknown)
	case part != nil:
		current.AddSent(part)
		d.updateStream(next.streamID)
	}
	return err
}

func (d *Decoder) handleReceivedFrame(next *frame) error {
	part, position, err := consumeFrame(next, &d.conversation.Received, d.receivedHeaders)
	switch current := d.streams[next.streamID]; {
	case next.kind == frameGoAway:
		d.endStreamsAfter(next.getFirstWord()&streamIDMask, position, "GOAWAY", protocol.OutcomeFailed)
	case current == nil:
	case next.kind == frameResetStream && next.getFirstWord() == codeRefusedStream:
		d.endStream(next.streamID, position, "REFUSED_STREAM", protocol.OutcomeFailed)
	case next.kind == frameResetStream:
		d.endStream(next.streamID, position, fmt.Sprint("RST_STREAM ", next.getFirstWord()), protocol.OutcomeUnknown)
	case part != nil:
		if part.Header != nil {
			current.headerSize += d.receivedHeaders.block.size
		}
		current.AddReceived(part)
		d.updateStream(next.streamID)
	}
	return err
}

// updateStream charges for what a stream holds, and removes it if it is done.
func (d *Decoder) updateStream(streamID uint32) {
	current := d.streams[streamID]
	d.heldSize -= current.heldSize
	if current.IsDone() {
		delete(d.streams, streamID)
		return
	}
	current.heldSize = streamOverhead + current.headerSize + current.GetHeldSize()
	d.heldSize += current.heldSize
}

func (d *Decoder) endStream(streamID uint32, position protocol.Message, reason string, outcome protocol.Outcome) {
	d.streams[streamID].End(position, reason, outcome)
	d.updateStream(streamID)
}

func (d *Decoder) endStreamsAfter(lastStreamID uint32, position protocol.Message, reason string, outcome protocol.Outcome) {
	for _, streamID := range slices.Sorted(maps.Keys(d.streams)) {
		if streamID > lastStreamID {
			d.endStream(streamID, position, reason, outcome)
		}
	}
}
