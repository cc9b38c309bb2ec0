package glob

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// Translator converts globs to regular expressions in which each byte of the text is one character.
type Translator struct {
	// Separators are the ASCII characters that no wildcard matches.
	Separators string
	// Literals has the expressions of the ASCII characters that match more than themselves.
	Literals map[byte]string
}

// Translate takes a valid pattern. A class that has a character outside ASCII matches all such characters.
func (t Translator) Translate(pattern string) string {
	var expression strings.Builder
	for pattern != "" {
		size := 1
		switch pattern[0] {
		case '*':
			size = len(pattern) - len(strings.TrimLeft(pattern, "*"))
			expression.WriteString(`[^\x{100}-\x{10ffff}` + quoteBytes(t.Separators) + "]*")
		case '?':
			expression.WriteString(t.translateClass("?"))
		case '[':
			size = measureClass(pattern)
			expression.WriteString(t.translateClass(pattern[:size]))
		case '\\':
			size = 2
			fallthrough
		default:
			literal, isSpecial := t.Literals[pattern[size-1]]
			if !isSpecial {
				literal = quoteBytes(pattern[size-1 : size])
			}
			expression.WriteString(literal)
		}
		pattern = pattern[size:]
	}
	return expression.String()
}

func measureClass(pattern string) (size int) {
	for size < len(pattern)-1 && pattern[size] != ']' {
		if pattern[size] == '\\' {
			size++
		}
		size++
	}
	return size + 1
}

// translateClass takes a pattern for one character.
func (t Translator) translateClass(class string) string {
	var members []byte
	for value := range byte(utf8.RuneSelf) {
		isMatch, _ := MatchPath(class, string(rune(value)))
		if (isMatch || class == "?") && strings.IndexByte(t.Separators, value) < 0 {
			members = append(members, value)
		}
	}
	leadingBytes := `\x{10ffff}` // keeps the class from being empty
	matchesOthers, _ := MatchPath(class, string(utf8.MaxRune))
	if matchesOthers || utf8.RuneCountInString(class) < len(class) {
		leadingBytes = `\xc0-\xff`
	}
	return "[" + quoteBytes(string(members)) + leadingBytes + `][\x80-\xbf]*`
}

func quoteBytes(text string) string {
	var quoted []byte
	for _, value := range []byte(text) {
		quoted = fmt.Appendf(quoted, `\x%02x`, value)
	}
	return string(quoted)
}
