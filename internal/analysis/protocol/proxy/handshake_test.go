package proxy

import (
	"bytes"
	"testing"
)

func FuzzHandshake(f *testing.F) {
	f.Add([]byte("CONNECT db:443 HTTP/1.1\r\n"), []byte("\r\n"), []byte("HTTP/1.0 200 OK\r\n\r\nhello"))
	f.Add([]byte("\x05\x01\x02"), []byte("\x01\x01a\x01b\x05\x01\x00\x03\x02db\x01\xbb"),
		[]byte("\x05\x02\x01\x00\x05\x00\x00\x01abcdefhello"))
	f.Fuzz(func(t *testing.T, first, sent, received []byte) {
		if !IsHandshakeStart(first) {
			return
		}
		var handshake Handshake
		handshake.AddBytes(first, true)
		handshake.AddBytes(sent, true)
		if handshake.AddBytes(received, false) == StateEstablished && !bytes.HasSuffix(received[1:], handshake.Remainder) {
			t.Errorf("Remainder is %q, expected a proper suffix of %q", handshake.Remainder, received)
		}
	})
}
