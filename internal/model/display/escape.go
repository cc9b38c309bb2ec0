// Package display turns recorded data into text that is safe to display.
//
// Recorded bytes are untrusted and confidential. Every function here that accepts them
// returns printable text without control characters, and a Formatter masks secrets
// before it truncates or escapes, so that neither step can split a secret from the
// context that identifies it.
package display

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// Escape replaces control characters, invisible format characters (such as bidirectional
// overrides) and invalid UTF-8 by C escapes. It is idempotent.
func Escape(text string) string {
	for index := range len(text) {
		if text[index] < ' ' || text[index] > '~' {
			return escapeCharacters(text, "")
		}
	}
	return text
}

// Quote returns content as an escaped C string literal. If limit is positive and content
// is longer, only the first limit bytes are shown and "..." follows the literal.
func Quote(content []byte, limit int) string {
	if limit > 0 && len(content) > limit {
		return Quote(content[:limit], 0) + "..."
	}
	return `"` + escapeCharacters(string(content), `"\`) + `"`
}

// Truncate shortens escaped text to at most limit characters, ending it with "...".
func Truncate(text string, limit int) string {
	const ellipsis = "..."
	if utf8.RuneCountInString(text) <= limit {
		return text
	}
	return string([]rune(text)[:max(limit-len(ellipsis), 0)]) + ellipsis
}

// QuoteShellWord returns word in a form that a POSIX shell reads as one literal word.
func QuoteShellWord(word string) string {
	isSpecial := func(character rune) bool {
		return !unicode.IsLetter(character) && !unicode.IsDigit(character) && !strings.ContainsRune("-_./:=@%+,", character)
	}
	if word != "" && !strings.ContainsFunc(word, isSpecial) {
		return word
	}
	return "'" + strings.ReplaceAll(Escape(word), "'", `'\''`) + "'"
}

func escapeCharacters(text, backslashedCharacters string) string {
	var output strings.Builder
	output.Grow(len(text))
	for len(text) > 0 {
		plainSize := 0
		for plainSize < len(text) && text[plainSize] >= ' ' && text[plainSize] <= '~' && text[plainSize] != '"' && text[plainSize] != '\\' {
			plainSize++
		}
		output.WriteString(text[:plainSize])
		if text = text[plainSize:]; text == "" {
			break
		}
		character, size := utf8.DecodeRuneInString(text)
		switch {
		case character == '\n':
			output.WriteString(`\n`)
		case character == '\r':
			output.WriteString(`\r`)
		case character == '\t':
			output.WriteString(`\t`)
		case character == utf8.RuneError || !unicode.IsPrint(character):
			for _, value := range []byte(text[:size]) {
				const digits = "0123456789abcdef"
				output.Write([]byte{'\\', 'x', digits[value>>4], digits[value&0xf]})
			}
		case strings.ContainsRune(backslashedCharacters, character):
			output.WriteByte('\\')
			fallthrough
		default:
			output.WriteString(text[:size])
		}
		text = text[size:]
	}
	return output.String()
}
