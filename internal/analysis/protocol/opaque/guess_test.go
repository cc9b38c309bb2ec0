package opaque

import (
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
)

func FuzzGuessOperation(f *testing.F) {
	f.Add([]byte("set mtu 9000\r\n"))
	f.Fuzz(func(t *testing.T, sent []byte) {
		var operation protocol.Operation
		if GuessOperation(&protocol.Request{Send: protocol.Message{Bytes: sent}}, &operation) && !strings.Contains(string(sent), " "+string(operation.Key)) {
			t.Errorf("key %q is not a word of %q", operation.Key, sent)
		}
	})
}
