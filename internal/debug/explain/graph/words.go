package graph

import (
	"bytes"
	"regexp"
	"strings"
	"sync"
	"unicode"
)

// CompileLazily defers the compilation to the first use, since every command pays for the initialization of this package.
func CompileLazily(expression string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expression) })
}

// IsWordByte reports whether character is an ASCII letter, a digit or an underscore.
func IsWordByte(character byte) bool {
	return character >= '0' && character <= '9' || character|0x20 >= 'a' && character|0x20 <= 'z' || character == '_'
}

// ContainsWord reports whether text has word, with no letter or digit on either side.
func ContainsWord(text, word string) bool {
	for offset := 0; word != ""; offset++ {
		index := strings.Index(text[offset:], word)
		if index < 0 {
			break
		}
		offset += index
		if end := offset + len(word); (offset == 0 || !IsWordByte(text[offset-1])) && (end == len(text) || !IsWordByte(text[end])) {
			return true
		}
	}
	return false
}

var getTokenPattern = CompileLazily(`[[:alnum:]_](?:[[:alnum:]_./:@-]*[[:alnum:]_])?`)

// ListTokens returns the words, numbers, addresses and paths of a text.
func ListTokens(text []byte) (tokens []string) {
	const maxTokenCount = 512
	for _, token := range getTokenPattern().FindAll(text, maxTokenCount) {
		tokens = append(tokens, string(token))
	}
	return tokens
}

// SplitLetterWords returns the runs of letters of text, in lower case.
func SplitLetterWords(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(character rune) bool { return !unicode.IsLetter(character) })
}

// RemoveDigits gives the requests of a loop over numbered items one text.
func RemoveDigits(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsDigit), "")
}

// GetBody returns a message without the header fields of HTTP, which every request shares.
func GetBody(message []byte) []byte {
	if line, _, _ := bytes.Cut(message, []byte("\r\n")); bytes.Contains(line, []byte("HTTP/1.")) {
		_, body, _ := bytes.Cut(message, []byte("\r\n\r\n"))
		return body
	}
	return message
}
