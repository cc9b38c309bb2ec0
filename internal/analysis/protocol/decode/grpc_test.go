package decode

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"reprise/internal/analysis/protocol"
)

// http2Endpoint writes one direction of a connection.
type http2Endpoint struct {
	capture  *capture
	isClient bool
	block    bytes.Buffer
	encoder  *hpack.Encoder
}

func newHTTP2Endpoint(input *capture, isClient bool) *http2Endpoint {
	endpoint := &http2Endpoint{capture: input, isClient: isClient}
	endpoint.encoder = hpack.NewEncoder(&endpoint.block)
	return endpoint
}

func (e *http2Endpoint) writeFrame(kind http2.FrameType, flags http2.Flags, streamID uint32, payload ...byte) {
	var frame bytes.Buffer
	_ = http2.NewFramer(&frame, nil).WriteRawFrame(kind, flags, streamID, payload) // a Buffer has no errors
	e.capture.transfers = append(e.capture.transfers, transfer{e.isClient, frame.Bytes()})
}

func (e *http2Endpoint) encodeFields(namesAndValues ...string) []byte {
	e.block.Reset()
	for field := range slices.Chunk(namesAndValues, 2) {
		_ = e.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	return e.block.Bytes()
}

func (e *http2Endpoint) writeMessage(streamID uint32, message string) {
	e.writeFrame(http2.FrameData, 0, streamID, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)...)
}

func (e *http2Endpoint) startCall(streamID uint32, method, request string) {
	e.writeFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, streamID, e.encodeFields(":path", method, "content-type", "application/grpc")...)
	e.writeMessage(streamID, request)
}

// With threads, the receipt of a reply can be recorded before the exit of its send.
func TestErrorThatIsRecordedBeforeItsCall(t *testing.T) {
	const expected = "failed: Put k -> not found"
	for name, test := range map[string]struct {
		order      []int // of the client's header and message, and the server's trailers and reset
		sendTime   int64
		isExpected bool
	}{
		"before the header":       {[]int{2, 0, 1}, 1, true},
		"before the message":      {[]int{0, 2, 1}, 1, true},
		"with a reset":            {[]int{2, 3, 0, 1}, 1, true},
		"message after its error": {[]int{0, 2, 1}, 3, false},
	} {
		var input capture
		client, server := newHTTP2Endpoint(&input, true), newHTTP2Endpoint(&input, false)
		client.startCall(1, "/etcdserverpb.KV/Put", "\x0a\x01k")
		server.writeFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders|http2.FlagHeadersEndStream, 1, server.encodeFields("grpc-status", "5", "grpc-message", "not found")...)
		server.writeFrame(http2.FrameRSTStream, 0, 1, 0, 0, 0, 0)
		var requests []string
		connection := NewConnection(input.options, func(request *protocol.Request) {
			requests = append(requests, request.Outcome.String()+": "+request.GetSummary())
		})
		connection.AddSent([]byte(http2.ClientPreface), protocol.Tag{Access: 1})
		for _, index := range test.order {
			if next := input.transfers[index]; next.isSent {
				connection.AddSent(next.content, protocol.Tag{Access: uint64(index + 2), Time: test.sendTime})
			} else {
				connection.AddReceived(next.content, protocol.Tag{Access: uint64(index + 2), Time: 2})
			}
		}
		if connection.Close(); slices.Equal(requests, []string{expected}) != test.isExpected || !test.isExpected && len(requests) > 0 {
			t.Errorf("%s: requests are %q; expected %q: %t", name, requests, expected, test.isExpected)
		}
	}
}

// Each case continues a connection on whose stream 1 the client has sent a put of k.
func TestGRPCFraming(t *testing.T) {
	const (
		put, watch             = "/etcdserverpb.KV/Put", "/etcdserverpb.Watch/Watch"
		putRequest, putReply   = "\x0a\x01k", "\x0a\x02\x18\x09"
		createWatch, isCreated = "\x0a\x03\x0a\x01k", "\x18\x01"
		acknowledgedPut        = `acknowledged: Put: write k "" -> revision 9`
		endOfCall              = http2.FlagHeadersEndHeaders | http2.FlagHeadersEndStream
	)
	for name, test := range map[string]struct {
		exchange func(client, server *http2Endpoint)
		expected string
	}{
		"refused stream": {func(_, server *http2Endpoint) {
			server.writeFrame(http2.FrameRSTStream, 0, 1, 0, 0, 0, byte(http2.ErrCodeRefusedStream))
		}, "failed: Put k -> REFUSED_STREAM\n{"},
		"other reset": {func(_, server *http2Endpoint) {
			server.writeFrame(http2.FrameRSTStream, 0, 1, 0, 0, 0, byte(http2.ErrCodeCancel))
		}, "unknown: Put: write k"},
		"GOAWAY": {func(client, server *http2Endpoint) {
			client.startCall(3, put, "\x0a\x01j")
			server.writeFrame(http2.FrameGoAway, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0)
			server.writeMessage(1, putReply)
		}, "failed: Put j -> GOAWAY\n3-3 7-7 " + acknowledgedPut},
		"trailers only": {func(_, server *http2Endpoint) {
			server.writeFrame(http2.FrameHeaders, endOfCall, 1, server.encodeFields("grpc-status", "14", "grpc-message", "100%25 busy")...)
		}, `unknown: Put: write k "" -> 100% busy`},
		"error page of a proxy": {func(_, server *http2Endpoint) {
			server.writeFrame(http2.FrameData, http2.FlagDataEndStream, 1, []byte("<html>502")...)
		}, "3-3 4-4 unknown: Put"},
		"frames on an idle stream": {func(_, server *http2Endpoint) {
			server.writeFrame(http2.FramePriority, 0, 9, 0, 0, 0, 0, 0)
			server.writeFrame(0xf0, 0, 9)
			server.writeMessage(1, putReply)
		}, acknowledgedPut},
		"padding, priority and continuation": {func(client, server *http2Endpoint) {
			block := client.encodeFields(":path", put, "content-type", "application/grpc", "te", "trailers")
			client.writeFrame(http2.FrameHeaders, http2.FlagHeadersPadded|http2.FlagHeadersPriority, 3, slices.Concat([]byte{1, 0, 0, 0, 0, 0}, block[:3], []byte{0})...)
			client.writeFrame(http2.FrameContinuation, http2.FlagContinuationEndHeaders, 3, block[3:]...)
			client.writeFrame(http2.FrameData, http2.FlagDataPadded, 3, []byte("\x02\x00\x00\x00\x00\x03"+putRequest+"\x00\x00")...)
			server.writeMessage(3, putReply)
		}, acknowledgedPut},
		"two table size updates": {func(client, server *http2Endpoint) {
			client.encoder.SetMaxDynamicTableSize(1024)
			client.encoder.SetMaxDynamicTableSize(4096)
			client.startCall(3, put, putRequest)
			server.writeMessage(3, putReply)
		}, acknowledgedPut},
		"another service's Watch": {func(client, server *http2Endpoint) {
			client.startCall(3, "/grpc.health.v1.Health/Watch", "\x0a\x00")
			server.writeMessage(3, "\x08\x01")
		}, "acknowledged opaque: /grpc.health.v1.Health/Watch"},
		"watch after an unanswered request for progress": {func(client, server *http2Endpoint) {
			client.startCall(3, watch, "\x1a\x00")
			client.writeMessage(3, createWatch)
			server.writeMessage(3, isCreated)
		}, "6-6 7-7 acknowledged: Watch: subscribe k"},
		"watch while the server cancels another": {func(client, server *http2Endpoint) {
			client.startCall(3, watch, createWatch)
			server.writeMessage(3, "\x20\x01")
			server.writeMessage(3, isCreated)
		}, "5-5 7-7 acknowledged: Watch: subscribe k"},
	} {
		input := newCapture(">" + http2.ClientPreface)
		client, server := newHTTP2Endpoint(&input, true), newHTTP2Endpoint(&input, false)
		client.startCall(1, put, putRequest)
		test.exchange(client, server)
		if actual := decodeCapture(input, keepWhole); !strings.Contains(actual, test.expected) {
			t.Errorf("%s:\n%s\nexpected it to contain:\n%s", name, actual, test.expected)
		}
		checkInvariants(t, input)
	}
}
