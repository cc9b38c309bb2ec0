package glob

import (
	"regexp"
	"testing"
)

func TestExpressionAgreesWithMatchPath(t *testing.T) {
	for _, pattern := range []string{"a*", "**b", "?", "a?b", "[!a]", "[a-c]b", `\*`, `[\]]`, "é*", "a.b", "*/b"} {
		expression := regexp.MustCompile("^" + Translator{Separators: "/"}.Translate(pattern) + "$")
		for _, text := range []string{"", "a", "b", "ab", "a/b", "a.b", "a\nb", "é", "aéb", "éé", "*", "]"} {
			var characters []rune
			for _, value := range []byte(text) {
				characters = append(characters, rune(value))
			}
			expected, _ := MatchPath(pattern, text)
			if actual := expression.MatchString(string(characters)); actual != expected {
				t.Errorf("%q matches %q: %t, expected %t", pattern, text, actual, expected)
			}
		}
	}
}
