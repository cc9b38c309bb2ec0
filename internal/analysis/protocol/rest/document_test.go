package rest

import (
	"bytes"
	"encoding/json"
	"testing"
)

// The canonical form of a body is that of json.Marshal.
func FuzzParseDocument(f *testing.F) {
	for _, body := range []string{`{"b":[1e3,{},[],null,true],"a":"x,"}`, `["<é\n\u2028", "\\", ","]`, " 7\r\n", `{} {}`, `{"a":1}x`, "\"\xff\"", ""} {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		expected := bytes.TrimSpace(body)
		if json.Valid(body) {
			var parsed any
			decoder := json.NewDecoder(bytes.NewReader(body))
			if decoder.UseNumber(); decoder.Decode(&parsed) != nil {
				t.Fatalf("body %q is valid, but cannot be decoded", body)
			}
			expected, _ = json.Marshal(parsed)
		}
		if actual := parseDocument(body).value.Bytes; !bytes.Equal(actual, expected) {
			t.Errorf("body %q gives %q, expected %q", body, actual, expected)
		}
	})
}
