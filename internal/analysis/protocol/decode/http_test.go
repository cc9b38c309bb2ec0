package decode

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2"
)

func TestHTTP1Framing(t *testing.T) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write([]byte("up")) // a Buffer has no errors
	writer.Close()
	const (
		get, upload = ">GET /a HTTP/1.1\r\n\r\n", ">PUT /a HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n"
		refusal     = "<HTTP/1.1 412 No\r\nContent-Length: 0\r\n\r\n"
		rejection   = "1-1 2-2 failed: PUT /a -> 412\n    read /a rejected=condition\n"
	)
	for name, test := range map[string]struct {
		input    capture
		expected string
	}{
		"coding in upper case":   {newCapture(get, fmt.Sprintf("<HTTP/1.1 200 OK\r\nContent-Encoding: GZIP\r\nContent-Length: %d\r\n\r\n%s", compressed.Len(), &compressed)), `read /a "up"`},
		"transfer coding":        {newCapture(get, fmt.Sprintf("<HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip, chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", compressed.Len(), &compressed)), `read /a "up"`},
		"refusal, then the end":  {newCapture(upload, refusal), rejection + "{Protocol:http DecodedSize:98 UndecodedSize:0"},
		"refusal, then the body": {newCapture(upload, refusal, ">body", get, "<"+noContent), rejection + "4-4 5-5 acknowledged: GET /a"},
		"refusal, then the next": {newCapture(upload, refusal, get, "<"+noContent), rejection + "3-3 4-4 acknowledged: GET /a"},
		"unfinished upload":      {newCapture(upload, ">ab"), "unknown: PUT /a -> (no reply)\n    write /a exists\n"},
	} {
		if actual := decodeCapture(test.input, keepWhole); !strings.Contains(actual, test.expected) {
			t.Errorf("%s:\n%s\nexpected it to contain:\n%s", name, actual, test.expected)
		}
		checkSplitPoints(t, test.input)
		checkInvariants(t, test.input)
	}
}

func (e *http2Endpoint) writeHeader(streamID uint32, flags http2.Flags, namesAndValues ...string) {
	e.writeFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders|flags, streamID, e.encodeFields(namesAndValues...)...)
}

// Each case continues a connection on whose stream 1 the client has sent the header of a PUT.
func TestHTTP2Framing(t *testing.T) {
	const end = http2.FlagHeadersEndStream
	for name, test := range map[string]struct {
		exchange func(client, server *http2Endpoint)
		expected string
	}{
		"interleaved streams": {func(client, server *http2Endpoint) {
			client.writeHeader(3, end, ":method", "GET", ":path", "/b", ":authority", "api.test")
			client.writeFrame(http2.FrameData, end, 1, 'x')
			server.writeHeader(3, 0, ":status", "103")
			server.writeHeader(3, 0, ":status", "200")
			server.writeHeader(1, end, ":status", "204")
			server.writeFrame(http2.FrameData, 0, 3, 'y')
			server.writeHeader(3, end, "trailer", "1")
		}, "2-4 7-7 acknowledged: PUT /a x -> 204\n    write /a \"x\"\n    write /a/* uncertain\n3-3 6-9 acknowledged: GET /b -> 200 y\n    read api.test:/b \"y\"\n"},
		"refusal before the body": {func(_, server *http2Endpoint) {
			server.writeHeader(1, end, ":status", "412")
		}, "failed: PUT /a -> 412\n"},
		"reply recorded before the exit of its send": {func(client, server *http2Endpoint) {
			server.writeHeader(1, end, ":status", "204")
			client.writeFrame(http2.FrameData, end, 1, 'x')
		}, `write /a "x"`},
		"refused stream": {func(_, server *http2Endpoint) {
			server.writeFrame(http2.FrameRSTStream, 0, 1, 0, 0, 0, byte(http2.ErrCodeRefusedStream))
		}, "failed: PUT /a -> REFUSED_STREAM\n{"},
		"canceled stream": {func(client, _ *http2Endpoint) {
			client.writeFrame(http2.FrameData, end, 1, 'x')
			client.writeFrame(http2.FrameRSTStream, 0, 1, 0, 0, 0, byte(http2.ErrCodeCancel))
		}, "unknown: PUT /a x -> (no reply)\n    write /a \"x\""},
		"server push": {func(client, server *http2Endpoint) {
			client.writeFrame(http2.FrameData, end, 1, 'x')
			server.writeFrame(http2.FramePushPromise, http2.FlagPushPromiseEndHeaders, 1, slices.Concat([]byte{0, 0, 0, 2}, server.encodeFields("etag", "5"))...)
			server.writeHeader(2, end, ":status", "200")
			server.writeHeader(1, end, ":status", "204", "etag", "5")
		}, `write /a[(etag)] "5"`},
		"etcd watch through the gateway": {func(client, server *http2Endpoint) {
			client.writeHeader(3, 0, ":method", "POST", ":path", "/v3/watch")
			client.writeFrame(http2.FrameData, end, 3, []byte(`{"create_request":{"key":"aw=="}}`)...)
			server.writeHeader(3, 0, ":status", "200")
			server.writeFrame(http2.FrameData, 0, 3, []byte(`{"result":{"created":true}}`+"\n")...)
			server.writeFrame(http2.FrameData, 0, 3, []byte(`{"result":{"events":[{"kv":{"key":"aw==","mod_revision":"2"}}]}}`+"\n")...)
		}, `deliver k "" revision=2`},
	} {
		input := newCapture(">" + http2.ClientPreface)
		client, server := newHTTP2Endpoint(&input, true), newHTTP2Endpoint(&input, false)
		client.writeHeader(1, 0, ":method", "PUT", ":path", "/a")
		test.exchange(client, server)
		if actual := decodeCapture(input, keepWhole); !strings.Contains(actual, test.expected) {
			t.Errorf("%s:\n%s\nexpected it to contain:\n%s", name, actual, test.expected)
		}
		checkInvariants(t, input)
	}
}

func TestHTTP1UpgradesToHTTP2(t *testing.T) {
	input := newCapture(">PUT /a HTTP/1.1\r\nUpgrade: h2c\r\nContent-Length: 1\r\n\r\nx", "<HTTP/1.1 101 Switching\r\nUpgrade: h2c\r\n\r\n")
	client, server := newHTTP2Endpoint(&input, true), newHTTP2Endpoint(&input, false)
	server.writeHeader(1, http2.FlagHeadersEndStream, ":status", "204")
	input.transfers = append(input.transfers, transfer{true, []byte(http2.ClientPreface)})
	client.writeHeader(3, http2.FlagHeadersEndStream, ":method", "GET", ":path", "/b")
	server.writeHeader(3, http2.FlagHeadersEndStream, ":status", "404")
	const expected = "1-1 3-3 acknowledged: PUT /a x -> 204\n    write /a \"x\"\n    write /a/* uncertain\n5-5 6-6 acknowledged: GET /b -> 404\n"
	if actual := decodeCapture(input, keepWhole); !strings.HasPrefix(actual, expected) {
		t.Errorf("%s\nexpected:\n%s", actual, expected)
	}
	checkSplitPoints(t, input)
	checkInvariants(t, input)
}
