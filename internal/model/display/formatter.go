package display

import (
	"strings"

	"reprise/internal/model/masking"
)

// Formatter formats recorded data. The zero value masks secrets and truncates nothing.
type Formatter struct {
	// Reveal turns masking off.
	Reveal bool
	// PayloadLimit, if positive, is the number of bytes shown of each payload.
	PayloadLimit int

	masker masking.Masker
}

// AddSecrets masks the values wherever they appear. It must not run concurrently with formatting.
func (f *Formatter) AddSecrets(values []string) { f.masker.AddSecrets(values) }

// ShareSecrets makes each of two formatters also mask the values that the other knows.
func (f *Formatter) ShareSecrets(other *Formatter) { f.masker.ShareSecrets(&other.masker) }

// HasKnownSecret reports whether content holds a value that AddSecrets has received.
func (f *Formatter) HasKnownSecret(content []byte) bool { return f.masker.HasKnownSecret(content) }

// MaskBytes is masking.Masker.MaskBytes unless Reveal is set.
func (f *Formatter) MaskBytes(content []byte) []byte {
	if f.Reveal {
		return content
	}
	return f.masker.MaskBytes(content)
}

// MaskPart is masking.Masker.MaskPart unless Reveal is set.
func (f *Formatter) MaskPart(preceding, content []byte) []byte {
	if f.Reveal {
		return content
	}
	return f.masker.MaskPart(preceding, content)
}

// MaskText is masking.Masker.MaskText unless Reveal is set.
func (f *Formatter) MaskText(text string) string {
	if f.Reveal {
		return text
	}
	return f.masker.MaskText(text)
}

// MaskSummaries is masking.Masker.MaskSummaries unless Reveal is set.
func (f *Formatter) MaskSummaries(text string) string {
	if f.Reveal {
		return text
	}
	return f.masker.MaskSummaries(text)
}

// MaskArgv is masking.Masker.MaskArgv unless Reveal is set.
func (f *Formatter) MaskArgv(argv []string) []string {
	if f.Reveal {
		return append([]string{}, argv...)
	}
	return f.masker.MaskArgv(argv)
}

// FormatText masks and escapes text.
func (f *Formatter) FormatText(text string) string { return Escape(f.MaskText(text)) }

// FormatSummary is FormatText for a text that a decoder may have cut short with "...", possibly inside a secret, or
// that joins such texts.
func (f *Formatter) FormatSummary(text string) string {
	if kept, isCut := strings.CutSuffix(text, masking.Ellipsis); isCut && !f.Reveal {
		if start, isCertain := f.masker.FindTruncatedSecret(kept); isCertain {
			return Escape(f.MaskSummaries(kept[:start])) + masking.Mask + masking.Ellipsis
		} else if start < len(kept) { // it may match by chance
			return strings.TrimSuffix(Escape(f.MaskSummaries(kept)), Escape(kept[start:])) + masking.Ellipsis
		}
	}
	return Escape(f.MaskSummaries(text))
}

// FormatLines is FormatSummary, except that it keeps line feeds and turns tabs into spaces.
func (f *Formatter) FormatLines(text string) string {
	lines := strings.Split(strings.ReplaceAll(f.MaskSummaries(text), "\t", "    "), "\n")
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

// FormatArgv returns argv as a masked and escaped shell command.
func (f *Formatter) FormatArgv(argv []string) string {
	words := f.MaskArgv(argv)
	for index, word := range words {
		words[index] = QuoteShellWord(word)
	}
	return strings.Join(words, " ")
}
