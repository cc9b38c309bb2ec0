package masking

import (
	"encoding/base64"
	"strings"
	"testing"
)

func TestSecretIsMaskedInEverySpelling(t *testing.T) {
	var masker Masker
	masker.AddSecrets([]string{`LEAK "é<&'\ /😀%leak`, "P@ssw0rd!", "plain-token-1"})
	for spelling, expected := range map[string]string{
		`{"a": "LEAK \"\u00e9<&'\\ /\ud83d\ude00%leak"}`:                   `{"a": "***"}`,
		`"LEAK \"é\u003c\u0026'\\ \/😀%leak"`:                               `"***"`,
		`b'LEAK "\xc3\xa9<&\'\\ /\xf0\x9f\x98\x80%leak'`:                   `b'***'`,
		`b'"LEAK \\"\\u00e9<&\'\\\\ /\\ud83d\\ude00%leak"'`:                `b'"***"'`,
		`/LEAK%20%22%C3%A9%3C%26%27%5C%20%2F%F0%9F%98%80%25leak/`:          `/***/`,
		`x=LEAK+%22%c3%a9%3c%26%27%5c+%2f%f0%9f%98%80%25leak`:              `x=***`,
		`'LEAK "é<&'"'"'\ /😀%leak'`:                                        `'***'`,
		`+ x=$'LEAK "\303\251<&\'\\ /\360\237\230\200%leak'`:               `+ x=$'***'`,
		`<a>LEAK &quot;é&lt;&amp;&#x27;\ /&#128512;%leak</a>`:              `<a>***</a>`,
		`'LEAK "é<&''\ /😀%leak'`:                                           `'***'`,
		`?next=%3Fx%3DP%2540ssw0rd%2521&y`:                                 `?next=%3Fx%3D***&y`,
		`echo P\@ssw0rd\!`:                                                 `echo ***`,
		`100% of "P@ssw0rd" &c; \x`:                                        `100% of "P@ssw0rd" &c; \x`,
		base64.StdEncoding.EncodeToString([]byte("plain-token-1ab")):       "***WFi",
		base64.StdEncoding.EncodeToString([]byte("ops:plain-token-1a")):    "b3BzOn***Fh",
		base64.StdEncoding.EncodeToString([]byte("user:plain-token-1abc")): "dXNlcjp***YWJj",
	} {
		if actual := string(masker.MaskBytes([]byte(spelling))); actual != expected {
			t.Errorf("%s is masked as %s, expected %s", spelling, actual, expected)
		}
	}
}

func FuzzRemoveEscapes(f *testing.F) {
	f.Add(`a%2541\u00e9\ud83d\\ude00&amp;\x4`)
	f.Fuzz(func(t *testing.T, text string) {
		reduced, sources := removeEscapes([]byte(text))
		if len(sources) != len(reduced) || strings.ContainsAny(string(reduced), `\'"`) {
			t.Fatalf("%q is reduced to %q with %d sources", text, reduced, len(sources))
		}
		for _, source := range sources {
			if source[0] >= source[1] || source[1] > len(text) {
				t.Fatalf("%q has the source %v", text, source)
			}
		}
	})
}
