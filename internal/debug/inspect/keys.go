package inspect

import (
	"strings"

	"github.com/tidwall/match"

	"reprise/internal/recording"
)

// MatchKey reports whether a glob selects a key, one of its fields, the key of a field, or a copy under a prefix.
func MatchKey(pattern, key string) bool {
	return matchKeyOrField(pattern, key) || IsFieldOf(pattern, key) || len(key) > len(pattern) && IsRelatedKey(key, pattern)
}

// IsFieldOf reports whether target is key[FIELD].
func IsFieldOf(target, key string) bool {
	return key != "" && len(target) > len(key) && target[len(key)] == '[' && strings.HasPrefix(target, key)
}

// matchKeyOrField also takes the pattern literally, since a key may contain a backslash.
func matchKeyOrField(pattern, key string) bool {
	return key == pattern || IsFieldOf(key, pattern) || match.Match(key, pattern)
}

// ListKeyLiterals returns texts that every key has which MatchKey accepts for pattern.
func ListKeyLiterals(pattern string) []string {
	if index := strings.IndexAny(pattern, `\[`); index >= 0 {
		pattern = pattern[:index]
	}
	return strings.FieldsFunc(pattern, func(character rune) bool { return character == '*' || character == '?' })
}

// NewKeyMatcher returns MatchKey for one pattern. Most keys fail its quicker first test.
func NewKeyMatcher(pattern string) func(key string) bool {
	literals := ListKeyLiterals(pattern)
	return func(key string) bool {
		for _, literal := range literals {
			if !strings.Contains(key, literal) {
				return false
			}
		}
		return MatchKey(pattern, key)
	}
}

// MatchPeer reports whether a glob selects an address, with or without its port. It also takes the patterns of recording.Filter.Peers.
func MatchPeer(pattern, address string) bool {
	address, _, _ = strings.Cut(strings.TrimPrefix(address, "@"), "@")
	return recording.MatchPeer(pattern, address) || match.Match(address, strings.TrimPrefix(pattern, "@")) ||
		match.Match(address, pattern+":*") || match.Match(address, "["+pattern+"]:*")
}

// IsRelatedKey reports whether two keys are equal or one is the other under a prefix, as
// when a device agent copies its setting NAME to the database key device:NAME.
func IsRelatedKey(first, second string) bool {
	if len(first) < len(second) {
		first, second = second, first
	}
	prefix, hasSuffix := strings.CutSuffix(first, second)
	return hasSuffix && (prefix == "" || len(second) > 3 && (prefix[len(prefix)-1] == ':' || prefix[len(prefix)-1] == '/'))
}
