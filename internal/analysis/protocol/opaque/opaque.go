// Package opaque splits a conversation in an unknown protocol into requests: consecutive
// sends form a request, and the receives that follow, up to the next send, form its reply.
// Bytes that arrive before any send are a notification. pairing.go grades how far that rule can be trusted.
package opaque

import (
	"bytes"
	"math"
	"slices"

	"reprise/internal/analysis/protocol"
)

// Name is the name of the fallback decoder.
const Name = "opaque"

// maxMessageSize is the size at which a message ends without a change of direction.
const maxMessageSize = 64 << 10

// Protocol accepts every conversation.
var Protocol = protocol.Protocol{
	Name:   Name,
	Traits: protocol.TraitUndecoded,
	Detect: func(*protocol.Conversation) protocol.Match { return protocol.MatchYes },
	NewDecoder: func(conversation *protocol.Conversation) protocol.Decoder {
		return &decoder{conversation: conversation}
	},
	CompareReplies: func(_, recorded, actual []byte) bool { return bytes.Equal(recorded, actual) },
}

type decoder struct {
	conversation *protocol.Conversation
	request      protocol.Request
	pairing      pairingTracker
}

func (d *decoder) Decode() error {
	for d.hasCompleteRequest() {
		d.emitRequest()
	}
	return nil
}

func (d *decoder) Finish() {
	for d.conversation.Sent.GetSize()+d.conversation.Received.GetSize() > 0 {
		d.emitRequest()
	}
}

// hasCompleteRequest reports whether no further chunk can extend the first request.
func (d *decoder) hasCompleteRequest() bool {
	sent, received := &d.conversation.Sent, &d.conversation.Received
	if received.GetSize() >= maxMessageSize || sent.GetSize() > max(maxMessageSize, sent.GetChunkSize()) {
		return true
	}
	sentChunks := sent.GetChunks()
	return len(sentChunks) > 0 && sentChunks[len(sentChunks)-1].Sequence > getFirstSequence(received)
}

func getFirstSequence(stream *protocol.Stream) uint64 {
	if stream.GetSize() == 0 {
		return math.MaxUint64
	}
	return stream.GetChunks()[0].Sequence
}

// measureRun returns the size of the leading chunks of stream that precede endSequence.
func measureRun(stream *protocol.Stream, endSequence uint64) int {
	size := 0
	for _, chunk := range stream.GetChunks() {
		if chunk.Sequence > endSequence || size >= maxMessageSize {
			break
		}
		size = int(chunk.End - stream.GetOffset())
	}
	return size
}

func (d *decoder) emitRequest() {
	sent, received, request := &d.conversation.Sent, &d.conversation.Received, &d.request
	sent.Consume(measureRun(sent, getFirstSequence(received)), &request.Send)
	received.Consume(measureRun(received, getFirstSequence(sent)), &request.Reply)
	request.IsNotification = !request.Send.IsPresent()
	request.Outcome = protocol.OutcomeUnknown
	isLast := sent.GetSize()+received.GetSize() == 0
	endsStream := isLast && d.conversation.HasServerClosed
	request.ReplyEnd = protocol.EndFramed
	if endsStream {
		request.ReplyEnd = protocol.EndOfStream
	}
	// What arrived before a timeout may be a greeting, an echo or a part of the reply.
	isCutShort := isLast && d.conversation.HasTimedOut && !endsStream
	isInterrupted := endsStream || isLast && d.conversation.HasServerReset || slices.Contains(d.conversation.TimeoutOffsets, request.Reply.End)
	isEcho := isInterrupted && bytes.HasPrefix(bytes.TrimSpace(request.Send.Bytes), bytes.TrimSpace(request.Reply.Bytes))
	request.Pairing = d.pairing.gradePairing(request, d.conversation)
	if request.Reply.IsPresent() && !isCutShort && !isEcho && request.Pairing < protocol.PairingUnknown {
		request.Outcome = protocol.OutcomeAcknowledged
	}
	if isLast && d.conversation.HasIdled && !endsStream {
		request.Pairing = max(request.Pairing, protocol.PairingGreeting)
	}
	request.Summarize = SummarizeRequest
	d.conversation.EmitOpaque(request)
}

// SummarizeRequest is the protocol.Request.Summarize of opaque requests: the bytes themselves.
func SummarizeRequest(request *protocol.Request) protocol.Summary {
	return protocol.NewSummary(request, string(request.Send.Bytes), string(request.Reply.Bytes))
}
