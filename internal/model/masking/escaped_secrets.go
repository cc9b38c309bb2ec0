package masking

import (
	"bytes"
	"encoding/base64"
	"html"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// A secret with punctuation recurs in many spellings: in JSON, a repr, a URL, XML or a shell's trace, and in one
// of these inside another. Instead of listing them, the search reduces both the secret and the text to what
// they all have in common, by decoding every escape and dropping backslashes and quotes.

// mayBeEscaped reports whether value has a character that some syntax escapes.
func mayBeEscaped(value string) bool {
	return strings.Trim(value, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_.-") != ""
}

// removeEscapes also returns, for each byte of the result, the span of content that it stands for.
func removeEscapes(content []byte) (reduced []byte, sources [][2]int) {
	reduced, sources = make([]byte, 0, len(content)), make([][2]int, 0, len(content))
	for offset := 0; offset < len(content); {
		start, size := len(reduced), 1
		if character := content[offset]; character == '%' || character == '\\' || character == '&' {
			reduced, size = appendUnescaped(reduced, viewString(content[offset:]))
		} else {
			reduced = append(reduced, character)
		}
		if len(reduced) == start+1 {
			switch reduced[start] {
			case '\\', '\'', '"':
				reduced = reduced[:start]
			case '+':
				reduced[start] = ' '
			}
		}
		for len(sources) < len(reduced) {
			sources = append(sources, [2]int{offset, offset + size})
		}
		offset += size
	}
	return reduced, sources
}

// appendUnescaped appends what the escape at the start of text stands for, or else its first byte, and returns the size of that.
func appendUnescaped(output []byte, text string) (_ []byte, size int) {
	const maxEntitySize, unicodeEscapeSize = 10, len(`\u0000`)
	switch text[0] {
	case '%':
		size = 1
		for strings.HasPrefix(text[size:], "25") { // a URL inside a URL
			size += 2
		}
		if value, err := strconv.ParseUint(text[size:min(size+2, len(text))], 16, 8); err == nil && size+2 <= len(text) {
			return append(output, byte(value)), size + 2
		}
		return append(output, '%'), size
	case '&':
		size = strings.IndexByte(text[:min(len(text), maxEntitySize)], ';') + 1
		if decoded := html.UnescapeString(text[:size]); utf8.RuneCountInString(decoded) == 1 {
			return append(output, decoded...), size
		}
	default:
		if high, isUnit := parseUnicodeEscape(text); isUnit && utf16.IsSurrogate(high) {
			rest := text[unicodeEscapeSize:]
			rest = rest[max(len(rest)-len(strings.TrimLeft(rest, `\`))-1, 0):]
			if low, isUnit := parseUnicodeEscape(rest); isUnit {
				return utf8.AppendRune(output, utf16.DecodeRune(high, low)), len(text) - len(rest) + unicodeEscapeSize
			}
		}
		// Only numeric escapes are decoded, since the n of \n may be a letter of the secret after a backslash of it.
		if len(text) > 1 && strings.IndexByte("xuU0123", text[1]) >= 0 {
			if value, isMultibyte, rest, err := strconv.UnquoteChar(text, 0); err == nil && isMultibyte {
				return utf8.AppendRune(output, value), len(text) - len(rest)
			} else if err == nil {
				return append(output, byte(value)), len(text) - len(rest)
			}
		}
	}
	return append(output, text[0]), 1
}

func parseUnicodeEscape(text string) (unit rune, isValid bool) {
	digits, hasPrefix := strings.CutPrefix(text, `\u`)
	if !hasPrefix || len(digits) < 4 {
		return 0, false
	}
	value, err := strconv.ParseUint(digits[:4], 16, 16)
	return rune(value), err == nil
}

// findEscapedSpans is findSpans for a set of results of removeEscapes. s may be nil.
func (s *secretSet) findEscapedSpans(content []byte) [][2]int {
	if s == nil || !bytes.ContainsAny(content, `%\&'"+`) {
		return nil
	}
	reduced, sources := removeEscapes(content)
	spans := s.findSpans(reduced)
	for index, span := range spans {
		spans[index] = [2]int{sources[span[0]][0], sources[span[1]-1][1]}
	}
	return spans
}

// appendBase64Forms adds the characters that value alone determines, for each of its three alignments in an encoded text.
func appendBase64Forms(forms []string, value string) []string {
	for shift := 0; shift < 3 && len(value) >= minEmbeddedLength; shift++ {
		encoded := base64.RawStdEncoding.EncodeToString(append(make([]byte, shift), value...))
		forms = append(forms, encoded[(8*shift+5)/6:8*(shift+len(value))/6])
	}
	return forms
}
