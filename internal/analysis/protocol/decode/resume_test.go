package decode

import (
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
)

// In the transfers, "!" stands for a gap.
func TestDecodingResumesAfterGap(t *testing.T) {
	const get, value, set, ok = ">" + getCommand, "<$1\r\nv\r\n", ">" + setCommand, "<+OK\r\n"
	for name, test := range map[string]struct {
		transfers []string
		// expected has the operations after the gap, with "?" for an opaque request or unknown effects.
		expected string
	}{
		"between requests":       {[]string{set, ok, "!", get, value}, `read k "v"`},
		"inside a request":       {[]string{set, ok, "!", ">xxxx\r\n", ok, get, value}, `?, read k "v"`},
		"inside a reply":         {[]string{get, "!", "<v\r\n", get, value}, `?, read k "v"`},
		"inside a pipeline":      {[]string{set, ok, "!", get, ok, value, set, ok}, `?, write k "v"`},
		"twice":                  {[]string{set, ok, "!", ">x", "!", get, value, "!", set, ok}, `write k "v"`},
		"database":               {[]string{">*2\r\n$6\r\nSELECT\r\n$1\r\n2\r\n", ok, "!", get, value}, `read db2:k "v"`},
		"inside a transaction":   {[]string{set, ok, "!", set, "<+QUEUED\r\n", ">EXEC\r\n", "<*2\r\n:1\r\n+OK\r\n", get, value}, `?, read k "v"`},
		"replies lag behind":     {[]string{set, ok, set, get, ok, set, value, "!", get, ok, set, value}, "?, ?"},
		"subscriber":             {[]string{">*2\r\n$9\r\nSUBSCRIBE\r\n$1\r\nc\r\n", "<*3\r\n+subscribe\r\n+c\r\n:1\r\n", "!", "<x\r\n", "<*3\r\n+message\r\n+c\r\n+up\r\n"}, `?, deliver channel:c "up"`},
		"HTTP":                   {[]string{">GET /a HTTP/1.1\r\n\r\n", "!", "<rest", ">GET /b HTTP/1.1\r\n\r\n", "<" + noContent}, "?, read /b exists, read /b/*"},
		"HTTP/2 has lost tables": {[]string{">PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "!", ">\x00\x00\x01\x01\x05\x00\x00\x00\x01\x82", "<\x00\x00\x01\x01\x05\x00\x00\x00\x01\x88"}, "?"},
	} {
		var actual []string
		connection := NewConnection(Options{}, func(request *protocol.Request) {
			for _, operation := range request.Operations {
				actual = append(actual, operation.String())
			}
			if request.IsOpaque || request.HasUnknownEffects {
				actual = append(actual, "?")
			}
		})
		for index, text := range test.transfers {
			if text == "!" {
				connection.MarkGap()
				actual = nil
			} else {
				addTransfer(connection, newCapture(text).transfers[0], index+1)
			}
		}
		if statistics := connection.Close(); strings.Join(actual, ", ") != test.expected || statistics.FallbackReason != errGap.Error() {
			t.Errorf("%s: %s, expected %s; %+v", name, strings.Join(actual, ", "), test.expected, statistics)
		}
	}
}
