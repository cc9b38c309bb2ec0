package inspect

import (
	"bytes"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"
)

// Pattern is a regular expression with a literal that every match contains. Searching for the
// literal first is tens of times faster than package regexp, which does so only for a prefix
// in one letter case.
type Pattern struct {
	*regexp.Regexp
	// literal is ASCII. It is in lower case if ignoresCase.
	literal     []byte
	ignoresCase bool
}

// CompilePattern takes the syntax of package regexp. The anchors ^ and $ match at each line.
func CompilePattern(text string) (*Pattern, error) {
	parsed, err := syntax.Parse(text, syntax.Perl)
	if err != nil {
		return nil, err
	}
	compiled, err := regexp.Compile("(?m)" + text)
	if err != nil {
		return nil, err
	}
	pattern := &Pattern{Regexp: compiled}
	pattern.findLiteral(parsed)
	return pattern, nil
}

// findLiteral keeps the longest literal that every match of expression contains.
func (p *Pattern) findLiteral(expression *syntax.Regexp) {
	switch operator := expression.Op; {
	case operator == syntax.OpConcat, operator == syntax.OpCapture, operator == syntax.OpPlus, operator == syntax.OpRepeat && expression.Min > 0:
		for _, operand := range expression.Sub {
			p.findLiteral(operand)
		}
	case operator == syntax.OpLiteral:
		text, ignoresCase := []byte(string(expression.Rune)), expression.Flags&syntax.FoldCase != 0
		// K and S also match the Kelvin sign and the long s.
		for _, part := range bytes.FieldsFunc(text, func(character rune) bool {
			return character >= utf8.RuneSelf || ignoresCase && (character|caseBit == 'k' || character|caseBit == 's')
		}) {
			if len(part) <= len(p.literal) {
				continue
			}
			if p.literal, p.ignoresCase = part, ignoresCase; ignoresCase {
				p.literal = bytes.ToLower(part)
			}
		}
	}
}

// caseBit distinguishes the lower case of an ASCII letter from the upper case.
const caseBit = 0x20

// Match reports whether content contains a match.
func (p *Pattern) Match(content []byte) bool {
	return p.containsLiteral(content) && p.Regexp.Match(content)
}

// MatchLines is Match, except that $ also matches before CRLF, and that no empty line follows the last line feed.
func (p *Pattern) MatchLines(content []byte) bool {
	if !strings.ContainsAny(p.String(), "^$") || !p.containsLiteral(content) {
		return p.Match(content)
	}
	return slices.ContainsFunc([][]byte{content, bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n"))}, func(text []byte) bool {
		span := p.FindIndex(text)
		return span != nil && (span[0] < len(text) || !bytes.HasSuffix(text, []byte("\n")))
	})
}

func (p *Pattern) containsLiteral(content []byte) bool {
	if !p.ignoresCase {
		return bytes.Contains(content, p.literal)
	}
	size := len(p.literal)
	first, last := p.literal[0]|caseBit, p.literal[size-1]|caseBit
	for offset := 0; offset+size <= len(content); offset++ {
		if (content[offset]|caseBit)^first|((content[offset+size-1]|caseBit)^last) == 0 && bytes.EqualFold(content[offset:offset+size], p.literal) {
			return true
		}
	}
	return false
}
