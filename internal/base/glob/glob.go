// Package glob matches names against the patterns that users type.
package glob

import (
	"path"
	"strings"
)

// MatchPath is path.Match, except that a character class is also negated by "!", as in POSIX.
func MatchPath(pattern, name string) (bool, error) {
	if !strings.Contains(pattern, "[!") {
		return path.Match(pattern, name)
	}
	translated, isInClass := []byte(pattern), false
	for offset := 0; offset < len(pattern); offset++ {
		switch pattern[offset] {
		case '\\':
			offset++
		case ']':
			isInClass = false
		case '[':
			if !isInClass && strings.HasPrefix(pattern[offset:], "[!") {
				translated[offset+1] = '^'
			}
			isInClass = true
		}
	}
	return path.Match(string(translated), name)
}

// MatchText is MatchPath for a text without zero bytes, in which a wildcard also matches "/". A malformed pattern matches nothing.
func MatchText(pattern, text string) bool {
	isMatch, _ := MatchPath(strings.ReplaceAll(pattern, "/", "\x00"), strings.ReplaceAll(text, "/", "\x00"))
	return isMatch
}
