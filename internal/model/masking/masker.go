// Package masking recognizes secrets in recorded data, and replaces them.
//
// A secret is recognized by its context, such as the name of its field, or by its value. The List functions return
// the values that their context identifies, which a Masker then masks wherever they recur.
package masking

import (
	"cmp"
	"slices"
	"strings"
	"unsafe"
)

// Mask replaces a secret. Its length does not depend on the secret.
const Mask = "***"

// Ellipsis ends a text that a decoder has truncated.
const Ellipsis = "..."

// Masker masks secrets. The zero value recognizes them only by their context.
type Masker struct {
	// escaped has the results of removeEscapes for the known secrets that may be escaped.
	known, escaped *secretSet
}

// MaskBytes returns content with each secret replaced by Mask. It does not modify content.
func (m *Masker) MaskBytes(content []byte) []byte { return m.maskSpans(content, nil) }

// MaskPart is MaskBytes for a part of a stream that follows the bytes preceding. It also masks the pieces of known
// secrets at its two ends.
func (m *Masker) MaskPart(preceding, content []byte) []byte {
	if m.known == nil || len(content) == 0 {
		return m.MaskBytes(content)
	}
	joined := slices.Concat(preceding, content)
	spans := m.known.findSpans(joined[:min(len(joined), 2*len(preceding)+tailSize)])
	if start := m.known.findCutValue(viewString(joined)); len(joined)-start >= minSecretLength {
		spans = append(spans, [2]int{start, len(joined)})
	}
	var pieces [][2]int
	for _, span := range spans {
		if span[1] > len(preceding) {
			pieces = append(pieces, [2]int{max(span[0]-len(preceding), 0), span[1] - len(preceding)})
		}
	}
	return m.maskSpans(content, pieces)
}

// maskSpans is MaskBytes with further spans to mask.
func (m *Masker) maskSpans(content []byte, spans [][2]int) []byte {
	spans = slices.Concat(spans, m.known.findSpans(content), m.known.findWrappedLines(content),
		m.known.findWrappedValues(content), m.escaped.findEscapedSpans(content), matchSecretPatterns(content))
	if len(spans) == 0 {
		return content
	}
	slices.SortFunc(spans, func(a, b [2]int) int { return cmp.Compare(a[0], b[0]) })
	var masked []byte
	offset := 0
	for index, span := range spans {
		if index == 0 || span[0] > offset {
			masked = append(append(masked, content[offset:span[0]]...), Mask...)
		}
		offset = max(offset, span[1])
	}
	return append(masked, content[offset:]...)
}

// MaskSummaries is MaskBytes for a sentence that quotes summaries, each of which may be cut short with "..."
// inside a secret.
func (m *Masker) MaskSummaries(text string) string {
	var spans [][2]int
	end := 0
	for part := range strings.SplitAfterSeq(text, Ellipsis) {
		if end += len(part); strings.HasSuffix(part, Ellipsis) {
			kept := text[:end-len(Ellipsis)]
			if start := m.known.findCutValue(kept); len(kept)-start >= minSecretLength {
				spans = append(spans, [2]int{start, len(kept)})
			}
		}
	}
	return string(m.maskSpans([]byte(text), spans))
}

// MaskText is MaskBytes for a string. It copies only a text that has a secret.
func (m *Masker) MaskText(text string) string {
	content := viewBytes(text)
	if masked := m.MaskBytes(content); unsafe.SliceData(masked) != unsafe.SliceData(content) {
		return string(masked)
	}
	return text
}

// viewBytes returns the bytes of text, which must not be modified.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// viewString returns content as a string, which must not outlive a change of content.
func viewString(content []byte) string { return unsafe.String(unsafe.SliceData(content), len(content)) }

// FindTruncatedSecret returns the offset of the longest suffix of text with which a known secret starts, or len(text).
// isCertain is false if that suffix is so short that it may match by chance.
func (m *Masker) FindTruncatedSecret(text string) (offset int, isCertain bool) {
	offset = m.known.findCutValue(text)
	return offset, len(text)-offset >= minSecretLength
}
