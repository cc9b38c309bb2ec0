package shim

import (
	"slices"
	"strings"
	"testing"
)

func FuzzParseShebang(f *testing.F) {
	f.Add([]byte("#!/usr/bin/env -S python3 -u\r\n"))
	f.Fuzz(func(t *testing.T, header []byte) {
		isInvalid := func(word string) bool { return word == "" || !strings.Contains(string(header), word) }
		if words, err := parseShebang(header); err == nil && (len(words) == 0 || slices.ContainsFunc(words, isInvalid)) {
			t.Fatalf("%q has the command %q", header, words)
		}
	})
}
