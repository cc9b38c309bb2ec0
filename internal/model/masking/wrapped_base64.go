package masking

import (
	"bytes"
	"encoding/base64"
	"regexp"
	"slices"
	"sort"
	"sync"
)

// base64LineLength is that of base64(1) and MIME. Each such line can be decoded alone.
const base64LineLength = 76

func reverseBytes(text string) string {
	reversed := []byte(text)
	slices.Reverse(reversed)
	return viewString(reversed)
}

// newReversedSet returns each value backwards, from its end and from enough inner offsets that any line within it has one.
func newReversedSet(values []string) *secretSet {
	const offsetInterval = 32
	var added []string
	for _, value := range values {
		if len(value) < minEmbeddedLength {
			continue
		}
		for reversed := reverseBytes(value); len(reversed) >= minSecretLength; reversed = reversed[min(offsetInterval, len(reversed)):] {
			added = append(added, reversed)
		}
	}
	return (*secretSet)(nil).addValues(added)
}

const base64Alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"

// getLineBreakPattern matches a line break, also one that a string escapes, with the indentation that follows it.
var getLineBreakPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`\A(?:[\r\n]|\\+[rn]|%0[ADad]|&#1[03];)+[ \t]*`)
})

// findWrappedValues returns the values whose base64 form the line breaks of content interrupt. s may be nil.
func (s *secretSet) findWrappedValues(content []byte) [][2]int {
	const minLineLength = 16
	var joined []byte
	var breaks [][2]int // the offset of each in joined, and the size of all up to it
	copiedSize := 0
	for offset := minLineLength; s != nil && offset < len(content); offset++ {
		if character := content[offset]; character != '\r' && character != '\n' && character != '\\' && character != '%' && character != '&' ||
			len(bytes.TrimRight(content[offset-minLineLength:offset], base64Alphabet)) > 0 {
			continue
		}
		if size := len(getLineBreakPattern().Find(content[offset:])); size > 0 {
			joined, copiedSize = append(joined, content[copiedSize:offset]...), offset+size
			breaks, offset = append(breaks, [2]int{len(joined), copiedSize - len(joined)}), copiedSize
		}
	}
	if len(breaks) == 0 {
		return nil
	}
	findSource := func(offset int) int {
		if index := sort.Search(len(breaks), func(index int) bool { return breaks[index][0] > offset }); index > 0 {
			return offset + breaks[index-1][1]
		}
		return offset
	}
	spans := s.findSpans(append(joined, content[copiedSize:]...))
	for index, span := range spans {
		spans[index] = [2]int{findSource(span[0]), findSource(span[1]-1) + 1}
	}
	return spans
}

// findWrappedLines returns the base64 at the end of each line, if that starts or ends inside a value. s may be nil.
func (s *secretSet) findWrappedLines(content []byte) (spans [][2]int) {
	if s == nil {
		return nil
	}
	offset := 0
	var buffer [base64LineLength]byte
	for line := range bytes.Lines(content) {
		text := bytes.TrimRight(line, " \t\r\n")
		prefixSize := len(bytes.TrimRight(bytes.TrimRight(text, "="), base64Alphabet))
		start, encoded := offset+prefixSize, text[prefixSize:]
		if offset += len(line); len(encoded) > base64LineLength || len(encoded)%4 != 0 {
			continue
		}
		size, err := base64.StdEncoding.Decode(buffer[:], encoded)
		if err != nil || size < minSecretLength {
			continue
		}
		decoded := string(buffer[:size])
		endsInValue := len(encoded) == base64LineLength && size-s.findCutValue(decoded) >= minSecretLength
		startsWithWholeValue := s.findLongestPrefix(viewString(encoded)) >= minEmbeddedLength // findSpans masks that
		if endsInValue || !startsWithWholeValue && size-s.getReversedSet().findCutValue(reverseBytes(decoded)) >= minSecretLength {
			spans = append(spans, [2]int{start, start + len(encoded)})
		}
	}
	return spans
}
