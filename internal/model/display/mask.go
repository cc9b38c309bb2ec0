package display

import (
	"cmp"
	"slices"
	"strings"
	"unsafe"
)

// Mask replaces a secret. Its length does not depend on the secret.
const Mask = "***"

const ellipsis = "..."

// Formatter formats recorded data. The zero value masks secrets and truncates nothing.
type Formatter struct {
	// Reveal turns masking off.
	Reveal bool
	// PayloadLimit, if positive, is the number of bytes shown of each payload.
	PayloadLimit int

	// escaped has the results of removeEscapes for the known secrets that may be escaped.
	known, escaped *secretSet
}

// MaskBytes returns content with each secret replaced by Mask. It does not modify content.
func (f *Formatter) MaskBytes(content []byte) []byte { return f.maskSpans(content, nil) }

// MaskPart is MaskBytes for a part of a stream that follows the bytes preceding. It also masks the pieces of known secrets at its two ends.
func (f *Formatter) MaskPart(preceding, content []byte) []byte {
	if f.Reveal || f.known == nil || len(content) == 0 {
		return f.MaskBytes(content)
	}
	joined := slices.Concat(preceding, content)
	spans := f.known.findSpans(joined[:min(len(joined), 2*len(preceding)+tailSize)])
	if start := f.known.findCutValue(viewString(joined)); len(joined)-start >= minSecretLength {
		spans = append(spans, [2]int{start, len(joined)})
	}
	var pieces [][2]int
	for _, span := range spans {
		if span[1] > len(preceding) {
			pieces = append(pieces, [2]int{max(span[0]-len(preceding), 0), span[1] - len(preceding)})
		}
	}
	return f.maskSpans(content, pieces)
}

// maskSpans is MaskBytes with further spans to mask.
func (f *Formatter) maskSpans(content []byte, spans [][2]int) []byte {
	if f.Reveal {
		return content
	}
	spans = slices.Concat(spans, f.known.findSpans(content), f.known.findWrappedLines(content), f.known.findWrappedValues(content),
		f.escaped.findEscapedSpans(content), matchSecretPatterns(content))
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

// FormatText masks and escapes text.
func (f *Formatter) FormatText(text string) string { return Escape(f.MaskText(text)) }

// FormatSummary is FormatText for a text that a decoder may have cut short with "...", possibly inside a secret.
func (f *Formatter) FormatSummary(text string) string {
	if kept, isCut := strings.CutSuffix(text, ellipsis); isCut && !f.Reveal {
		if start := f.known.findCutValue(kept); len(kept)-start >= minSecretLength {
			return f.FormatText(kept[:start]) + Mask + ellipsis
		} else if start < len(kept) { // it may match by chance
			return strings.TrimSuffix(f.FormatText(kept), Escape(kept[start:])) + ellipsis
		}
	}
	return f.FormatText(text)
}

// MaskSummaries is MaskBytes for a sentence that quotes summaries, each of which may be cut short with "..." inside a secret.
func (f *Formatter) MaskSummaries(text string) string {
	var spans [][2]int
	end := 0
	for part := range strings.SplitAfterSeq(text, ellipsis) {
		if end += len(part); strings.HasSuffix(part, ellipsis) {
			kept := text[:end-len(ellipsis)]
			if start := f.known.findCutValue(kept); len(kept)-start >= minSecretLength {
				spans = append(spans, [2]int{start, len(kept)})
			}
		}
	}
	return string(f.maskSpans([]byte(text), spans))
}

// MaskText is MaskBytes for a string. It copies only a text that has a secret.
func (f *Formatter) MaskText(text string) string {
	content := viewBytes(text)
	if masked := f.MaskBytes(content); unsafe.SliceData(masked) != unsafe.SliceData(content) {
		return string(masked)
	}
	return text
}

// viewBytes returns the bytes of text, which must not be modified.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// viewString returns content as a string, which must not outlive a change of content.
func viewString(content []byte) string { return unsafe.String(unsafe.SliceData(content), len(content)) }

// FormatLines is FormatText, except that it keeps line feeds and turns tabs into spaces.
func (f *Formatter) FormatLines(text string) string {
	lines := strings.Split(strings.ReplaceAll(f.MaskText(text), "\t", "    "), "\n")
	for index, line := range lines {
		lines[index] = Escape(strings.TrimSuffix(line, "\r"))
	}
	return strings.Join(lines, "\n")
}

// FormatPayload masks payload, truncates it to PayloadLimit and quotes it.
func (f *Formatter) FormatPayload(payload []byte) string { return f.FormatPart(nil, payload) }

// FormatPart is FormatPayload with the argument preceding of MaskPart.
func (f *Formatter) FormatPart(preceding, payload []byte) string {
	// A secret that starts inside the limit is still recognized from this much context.
	const contextSize = 4096
	if f.PayloadLimit > 0 && len(payload) > f.PayloadLimit+contextSize {
		masked := f.MaskPart(preceding, payload[:f.PayloadLimit+contextSize])
		return Quote(masked[:min(len(masked), f.PayloadLimit)], 0) + "..."
	}
	return Quote(f.MaskPart(preceding, payload), f.PayloadLimit)
}
