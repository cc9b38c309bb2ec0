package display

import (
	"bytes"
	"encoding/base64"
	"slices"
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

// findWrappedLines returns the lines of base64 that start or end inside a value. s may be nil.
func (s *secretSet) findWrappedLines(content []byte) (spans [][2]int) {
	if s == nil {
		return nil
	}
	offset := 0
	var buffer [base64LineLength]byte
	for line := range bytes.Lines(content) {
		start, encoded := offset+len(line)-len(bytes.TrimLeft(line, " \t")), bytes.Trim(line, " \t\r\n")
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
