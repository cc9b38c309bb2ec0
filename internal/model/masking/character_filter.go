package masking

import (
	"regexp/syntax"
	"slices"
	"unicode"
)

// characterSet has the ASCII characters of a text. Most hints occur in a text that lacks the punctuation of most of
// their patterns, and finding that out costs much less than running an expression.
type characterSet struct {
	has         [unicode.MaxASCII + 1]bool
	hasNonASCII bool
}

func collectCharacters(content []byte) (set characterSet) {
	for _, character := range content {
		if character > unicode.MaxASCII {
			return characterSet{hasNonASCII: true}
		}
		set.has[character] = true
	}
	return set
}

// lacksCharacters reports whether every match of expression has a character outside the set.
func (s *characterSet) lacksCharacters(expression *syntax.Regexp) bool {
	if s.hasNonASCII {
		return false
	}
	switch expression.Op {
	case syntax.OpLiteral:
		return slices.ContainsFunc(expression.Rune, func(character rune) bool {
			return character > unicode.MaxASCII || !s.has[unicode.ToLower(character)] && !s.has[unicode.ToUpper(character)]
		})
	case syntax.OpCharClass:
		for bounds := range slices.Chunk(expression.Rune, 2) {
			if bounds[0] <= unicode.MaxASCII && slices.Contains(s.has[bounds[0]:min(bounds[1], unicode.MaxASCII)+1], true) {
				return false
			}
		}
		return true
	case syntax.OpConcat, syntax.OpCapture, syntax.OpPlus:
		return slices.ContainsFunc(expression.Sub, s.lacksCharacters)
	case syntax.OpAlternate:
		return !slices.ContainsFunc(expression.Sub, func(alternative *syntax.Regexp) bool { return !s.lacksCharacters(alternative) })
	default:
		return false
	}
}
