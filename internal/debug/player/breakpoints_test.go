package player

import "testing"

func FuzzParseConditions(f *testing.F) {
	f.Add("write vlan/* in a and b:12 && errno EPIPE")
	f.Fuzz(func(t *testing.T, text string) {
		conditions, err := parseConditions(text)
		if (err == nil) == (len(conditions) == 0) {
			t.Errorf("parseConditions(%q) = %v, %v", text, conditions, err)
		}
	})
}
