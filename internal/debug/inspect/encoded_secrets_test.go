package inspect_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func formatChunks(chunks ...string) (formatted []string) {
	for _, chunk := range chunks {
		formatted = append(formatted, fmt.Sprintf("%x\r\n%s\r\n", len(chunk), chunk))
	}
	return formatted
}

func formatHTTP2Request(t *testing.T, name, value string) string {
	t.Helper()
	var block, frames bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for field := range slices.Chunk([]string{":method", "GET", ":scheme", "http", ":authority", "a", ":path", "/", name, value}, 2) {
		if err := encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}); err != nil {
			t.Fatal(err)
		}
	}
	header := http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}
	if err := http2.NewFramer(&frames, nil).WriteHeaders(header); err != nil {
		t.Fatal(err)
	}
	return http2.ClientPreface + frames.String()
}

func TestSecretOfAnEncodedMessageIsMasked(t *testing.T) {
	const secret, chunkedHeader = "SECRET-7-SECRET", "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	inspecttest.RequireValue(writer.Write([]byte(strings.Repeat("interface Gi0/1\n", 50) + "wpa-passphrase " + secret + "\n")))
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	compressedHeader := fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\nContent-Length: %d\r\n\r\n", compressed.Len())
	chunks := formatChunks(`{"pass`, `word"`, `: "SECRET-7`, `-SECRET"}`, "")
	for name, payloads := range map[string][]string{
		"gzip":             {compressedHeader, compressed.String()},
		"gzip until close": {"HTTP/1.0 200 OK\r\nContent-Encoding: gzip\r\n\r\n" + compressed.String()},
		"separate chunks":  append([]string{chunkedHeader}, chunks...),
		"joined chunks":    {chunkedHeader + strings.Join(chunks, "")},
		"form": {"POST / HTTP/1.1\r\nHost: a\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: 28\r\n\r\n",
			"c=passphrase+" + secret},
		"query":  {"GET /?element=%3Cpassword%3E" + secret + "%3C%2Fpassword%3E HTTP/1.1\r\nHost: a\r\n\r\n"},
		"HTTP/2": {formatHTTP2Request(t, "x-auth-token", secret)},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			script := log.AddScript("a", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.0.0.9:80")
			for _, payload := range payloads {
				script.SendPayload(3, payload)
			}
			script.WritePayload(1, "got "+secret+"\n").ExitProcess(0)
			requireMaskedEcho(t, log, 0, "got ***")
		})
	}
}

func TestTLSSessionWithoutDescriptorKeepsItsContext(t *testing.T) {
	log := eventtest.NewLog()
	script := log.AddScript("a", "10.0.0.1")
	for _, payload := range []string{"Content-Disposition: form-data; name=\"password\"\r\n\r\n", "SECRET-7"} {
		script.AddInput(event.CallTLSWrite, 0, eventtest.NewBuffers(event.RolePayload, payload), 4096, event.NoTLSDescriptor)
	}
	requireMaskedEcho(t, log, 0, `"***"`)
}

func TestSOCKSPasswordIsMasked(t *testing.T) {
	log := eventtest.NewLog()
	log.AddScript("a", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.0.0.9:1080").
		SendPayload(3, "\x05\x01\x02").ReceivePayload(3, "\x05\x02").SendPayload(3, "\x01\x03bob\x08SECRET-7")
	requireMaskedEcho(t, log, 0, `bob\x08***`)
}

func TestSecretIsLearnedWhereverItsMessageIsSplit(t *testing.T) {
	for _, message := range []string{`{"pass_phrase": "SECRET-7"}`, `{"value": "SECRET-7", "name": "DB_PASSWORD"}`} {
		for offset := 1; offset < len(message); offset++ {
			log := eventtest.NewLog()
			log.AddScript("a", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.0.0.9:80").
				ReceivePayload(3, message[:offset]).ReceivePayload(3, message[offset:])
			if formatter := inspecttest.NewAnalyzer(t, log).Formatter; formatter.FormatText("SECRET-7") != "***" {
				t.Errorf("the secret is not known after %q and %q", message[:offset], message[offset:])
			}
		}
	}
}
