package masking

import (
	"encoding/binary"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
)

const (
	// minSecretLength keeps short values, such as TOKEN_TTL=60, from masking unrelated text.
	minSecretLength = 4
	// A secret that is shorter than minEmbeddedLength is masked only as a whole word, so that
	// the password "root" leaves "chroot" readable.
	minEmbeddedLength = 8
	prefixFilterBits  = 16
)

// secretSet has values that are masked wherever they appear. It is immutable. A search costs one filter probe per byte, however many values there are.
type secretSet struct {
	values []string // sorted
	// hasPrefix is indexed by hashSecretPrefix.
	hasPrefix [1 << prefixFilterBits]bool
	// getReversedSet returns the newReversedSet of values, which few commands need.
	getReversedSet func() *secretSet
}

func hashSecretPrefix(content []byte) uint32 {
	const multiplier = 0x9e3779b1
	return binary.LittleEndian.Uint32(content) * multiplier >> (32 - prefixFilterBits)
}

// AddSecrets masks the values wherever they appear, also escaped or in base64. It must not run concurrently with formatting.
func (m *Masker) AddSecrets(values []string) {
	var added, reduced []string
	for _, value := range slices.Compact(slices.Sorted(slices.Values(values))) {
		if len(value) < minSecretLength {
			continue
		}
		added = appendBase64Forms(append(added, value), value)
		// MaskPart sees only tailSize bytes of a stream, so a long value is also known by overlapping pieces.
		const pieceSize = tailSize / 2
		for end := pieceSize; len(value) > tailSize && end < len(value)+pieceSize/2; end += pieceSize / 2 {
			added = append(added, value[min(end, len(value))-pieceSize:min(end, len(value))])
		}
		for line := range strings.Lines(value) { // output is masked line by line
			if line = strings.TrimSpace(line); len(line) >= minEmbeddedLength && !strings.HasPrefix(line, "-----") {
				added = append(added, line)
			}
		}
		if mayBeEscaped(value) {
			quoted := strconv.Quote(value) // as in a decoder's summary, which may be cut inside it
			added = append(added, quoted[1:len(quoted)-1], url.QueryEscape(value))
			for _, form := range []string{value, quoted} { // they differ in a line feed, for example
				content, _ := removeEscapes([]byte(form))
				reduced = append(reduced, string(content))
			}
		}
	}
	m.known, m.escaped = m.known.addValues(added), m.escaped.addValues(reduced)
}

// ShareSecrets makes each of two maskers also mask the values that the other knows.
func (m *Masker) ShareSecrets(other *Masker) {
	m.known = m.known.addValues(slices.Clone(other.known.listValues()))
	m.escaped = m.escaped.addValues(slices.Clone(other.escaped.listValues()))
	other.known, other.escaped = m.known, m.escaped
}

// HasKnownSecret reports whether content holds a value that AddSecrets has received.
func (m *Masker) HasKnownSecret(content []byte) bool {
	return len(m.known.findSpans(content))+len(m.escaped.findEscapedSpans(content)) > 0
}

// addValues returns a new set, or nil if that is empty. s may be nil.
func (s *secretSet) addValues(values []string) *secretSet {
	values = slices.DeleteFunc(append(values, s.listValues()...), func(value string) bool { return len(value) < minSecretLength })
	if len(values) == 0 {
		return nil
	}
	slices.Sort(values)
	next := &secretSet{values: slices.Compact(values)}
	next.getReversedSet = sync.OnceValue(func() *secretSet { return newReversedSet(next.values) })
	for _, value := range next.values {
		next.hasPrefix[hashSecretPrefix(viewBytes(value))] = true
	}
	return next
}

func (s *secretSet) listValues() []string {
	if s == nil {
		return nil
	}
	return s.values
}

// findSpans returns the longest value at each offset of content. s may be nil.
func (s *secretSet) findSpans(content []byte) (spans [][2]int) {
	if s == nil {
		return nil
	}
	text := viewString(content)
	for offset := 0; offset+minSecretLength <= len(text); offset++ {
		if !s.hasPrefix[hashSecretPrefix(content[offset:])] {
			continue
		}
		length := s.findLongestPrefix(text[offset:])
		if length >= minEmbeddedLength || length > 0 && isWholeWord(text, offset, offset+length) {
			spans = append(spans, [2]int{offset, offset + length})
		}
	}
	return spans
}

// findCutValue returns the offset of the longest end of text with which a value starts, or len(text). s may be nil.
func (s *secretSet) findCutValue(text string) int {
	values := s.listValues()
	for start := max(len(text)-tailSize, 0); start < len(text); start++ {
		if index, _ := slices.BinarySearch(values, text[start:]); index < len(values) && strings.HasPrefix(values[index], text[start:]) {
			return start
		}
	}
	return len(text)
}

// findLongestPrefix returns the length of the longest value that text starts with, or 0.
func (s *secretSet) findLongestPrefix(text string) int {
	for len(text) >= minSecretLength {
		index, isPresent := slices.BinarySearch(s.values, text)
		if isPresent {
			return len(text)
		}
		if index == 0 {
			break
		}
		// Every value that text starts with is also a prefix of the value that precedes text.
		commonLength := 0
		for preceding := s.values[index-1]; commonLength < len(preceding) && preceding[commonLength] == text[commonLength]; {
			commonLength++
		}
		text = text[:commonLength]
	}
	return 0
}

// isWholeWord also accepts a word that follows an escape, as in `\nroot`, or a length byte.
func isWholeWord(text string, start, end int) bool {
	const letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	isLetter := func(index int) bool {
		return index >= 0 && index < len(text) && strings.IndexByte(letters, text[index]) >= 0
	}
	return !isLetter(end) && (!isLetter(start-1) || strings.ContainsAny(text[max(start-4, 0):start], "\\%\x00"))
}
