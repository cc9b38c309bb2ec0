package glob

import "testing"

func TestMatchText(t *testing.T) {
	for _, test := range []struct{ pattern, matching, other string }{
		{"[!k]*", "push", "keys"},
		{"[!k]*", "!", "k"},
		{"[^k]*", "push", "keys"},
		{"sw[!1-3][!a]", "sw4b", "sw2b"},
		{`\[!k]`, "[!k]", "[^k]"},
		{"[a[!]", "!", "^"},
		{"*.py", "/opt/push.py", "/opt/push.sh"},
	} {
		if !MatchText(test.pattern, test.matching) || MatchText(test.pattern, test.other) {
			t.Errorf("expected pattern %q to match %q and not %q", test.pattern, test.matching, test.other)
		}
	}
}
