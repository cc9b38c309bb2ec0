package decode

import (
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/http2"
)

// decodeWithSnapshots is decodeCapture with a copy of the connection after each transfer. It also lists the values of columns.
func decodeWithSnapshots(t *testing.T, input capture, usesCopies bool) string {
	var text strings.Builder
	handler := func(request *protocol.Request) { text.WriteString(formatRequest(request)) }
	input.options.OnColumnValue = func(column, value string) bool {
		text.WriteString(column + "=" + value + "\n")
		return true
	}
	connection, codec, isHTTP2 := NewConnection(input.options, handler), GetCodec(), false
	for index, next := range input.transfers {
		addTransfer(connection, next, index+1)
		isHTTP2 = isHTTP2 || strings.Contains(string(next.content), http2.Preface) || strings.HasPrefix(string(next.content), "HTTP/1.1 101")
		if !usesCopies || isHTTP2 { // its header tables are library state
			continue
		}
		connection.Compact()
		content, err := codec.Encode(connection)
		if connection = (&Connection{}); err == nil {
			err = codec.Decode(content, connection)
		}
		if err != nil {
			t.Fatalf("the snapshot after transfer %d: %v", index+1, err)
		}
		connection.Attach(input.options, handler)
	}
	connection.MarkEndOfStream()
	text.WriteString(connection.Close().Protocol)
	return text.String()
}

func TestEachDecoderContinuesFromASnapshot(t *testing.T) {
	for path, captures := range readCaptures(t, "*") {
		t.Run(path, func(t *testing.T) {
			for _, input := range captures {
				if actual, expected := decodeWithSnapshots(t, input, true), decodeWithSnapshots(t, input, false); actual != expected {
					t.Errorf("the requests with snapshots are\n%s\nexpected\n%s", actual, expected)
				}
			}
		})
	}
}

func TestEachNewDecoderCanBeSaved(t *testing.T) {
	for _, listed := range protocols {
		if NewConnection(Options{Protocol: listed}, nil).Clone(nil) == nil {
			t.Errorf("the decoder of %s is no plain data", listed.Name)
		}
	}
}
