package detect

import "testing"

func TestChangeIsAppliedToAnotherValue(t *testing.T) {
	for _, test := range [][4]string{
		{"7", "2", "5", "10"},
		{"7\n", "", "1\n", "8\n"},
		{`["a","c"]`, `["a"]`, `["a","b"]`, `["a","c","b"]`},
		{`["a","b","c"]`, `["a","b"]`, `["a"]`, `["a","c"]`},
		{`["a","b"]`, `["a"]`, `["a","b"]`, `["a","b"]`},
		{`{"n":3,"x":{"k":1}}`, `{"n":1,"x":{}}`, `{"n":2,"x":{"m":"v"}}`, `{"n":4,"x":{"k":1,"m":"v"}}`},
		{"a\nc\n", "a\n", "a\nb\n", "a\nc\nb\n"},
		{"up", "down", "drained", ""},
	} {
		if actual := applyChange([]byte(test[0]), []byte(test[1]), []byte(test[2])); string(actual) != test[3] {
			t.Errorf("applyChange(%q) is %q, expected %q", test[:3], actual, test[3])
		}
	}
}

func FuzzApplyChange(f *testing.F) {
	f.Add([]byte(`{"a":[1]}`), []byte(`{"a":2}`), []byte("a,b"))
	f.Fuzz(func(t *testing.T, target, before, after []byte) {
		if once := applyChange(target, before, before); once != nil && len(once) > 8*len(target) {
			t.Errorf("no change makes %q of %q", once, target)
		}
		applyChange(target, before, after)
	})
}
