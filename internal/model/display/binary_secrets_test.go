package display

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestSecretsBesideBinaryDataAreFound(t *testing.T) {
	const binary = "\x01\xff\n\x00\x02\n\x03\n"
	for _, parts := range [][3]string{
		{"token=", "Value4711", " " + binary},
		{binary + "token=", "Value4711", " " + binary},
		{"token" + binary + "password: |\n  ", "Value4711", "\n"},
		{"\x21\x00\x00\x00\x03password: |\n  ", "Value4711", "\n" + binary},
		{"*3\r\n$3\r\nSET\r\n$5\r\ntoken\r\n$9\r\n", binary + "x", "\r\n"},
		{"*3\r\n$4\r\nAUTH\r\n$2\r\n\x01\x02\r\n$9\r\n", "Value4711", "\r\n"},
	} {
		expected := [2]int{len(parts[0]), len(parts[0]) + len(parts[1])}
		if spans := matchSecretPatterns([]byte(strings.Join(parts[:], ""))); !slices.Contains(spans, expected) {
			t.Errorf("%q has the spans %v, expected %v", parts, spans, expected)
		}
	}
}

func BenchmarkSecretBeforeBinaryData(b *testing.B) {
	content := make([]byte, 30_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	copy(content, "token=Value4711 ")
	for b.Loop() {
		matchSecretPatterns(content)
	}
}
