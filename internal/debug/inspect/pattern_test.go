package inspect

import "testing"

// The literal changes nothing but the speed.
func FuzzPattern(f *testing.F) {
	for _, seed := range [][2]string{
		{`(?i)chg-[0-9]+ done`, "CHG-1 Done"}, {`(?i)task`, "ta\u017f\u212a"}, {`a(bc){0,2}d|e`, "e"}, {`(?:vlan)+/1?2`, "vlan/2"}, {`(?i:caf\x{e9})X`, "CAF\u00c9X"}, {"\\x{fffd}a", "\xffa"},
	} {
		f.Add(seed[0], []byte(seed[1]))
	}
	f.Fuzz(func(t *testing.T, text string, content []byte) {
		if pattern, err := CompilePattern(text); err == nil && pattern.Match(content) != pattern.Regexp.Match(content) {
			t.Errorf("%q with the literal %q gives %t for %q", text, pattern.literal, pattern.Match(content), content)
		}
	})
}
