package redis

import (
	"bytes"
	"fmt"

	"reprise/internal/analysis/protocol"
)

// maxLineSize bounds a line without a length prefix, as the server bounds inline commands.
const maxLineSize = 64 << 10

// frameScanner finds the end of a RESP2 or RESP3 value. It resumes where it stopped, so
// a large value that arrives in many chunks is scanned once.
type frameScanner struct {
	offset         int // of the next element
	remainingCount int // elements that are still missing
}

// scan returns the size of the value at the start of content, or 0 if it is incomplete.
func (s *frameScanner) scan(content []byte) (int, error) {
	if s.offset == 0 {
		s.remainingCount = 1
	}
	for s.remainingCount > 0 {
		rest := content[s.offset:]
		lineEnd := findLineEnd(rest)
		switch {
		case lineEnd < 0 && len(rest) <= maxLineSize:
			return 0, nil
		case lineEnd < 2 || rest[lineEnd-1] != '\r':
			return 0, fmt.Errorf("RESP line %.20q does not end with CRLF within %d bytes", rest, maxLineSize)
		}
		size, childCount := lineEnd+1, 0
		switch marker := rest[0]; marker {
		case '+', '-', ':', ',', '(', '#', '_':
		case '$', '!', '=', '*', '~', '>', '%', '|':
			length, isValid := parseInteger(rest[1 : lineEnd-1])
			if !isValid || length < -1 || length > protocol.MaxBufferedSize {
				return 0, fmt.Errorf("RESP length %.20q is not between -1 and %d", rest[:lineEnd-1], protocol.MaxBufferedSize)
			}
			if isBulk(marker) && length >= 0 {
				size += int(length) + len("\r\n")
			}
			childCount = countChildren(marker, length)
		default:
			return 0, fmt.Errorf("unknown RESP type in %.20q", rest[:lineEnd-1])
		}
		if size > len(rest) {
			return 0, nil
		}
		s.offset += size
		s.remainingCount += childCount - 1
	}
	return s.offset, nil
}

// findLineEnd returns the index of the first line feed, or -1. Most lines are shorter
// than the setup cost of bytes.IndexByte.
func findLineEnd(content []byte) int {
	const shortLineSize = 8
	for index, character := range content[:min(len(content), shortLineSize)] {
		if character == '\n' {
			return index
		}
	}
	return bytes.IndexByte(content[:min(len(content), maxLineSize+1)], '\n')
}

func isBulk(marker byte) bool { return marker == '$' || marker == '!' || marker == '=' }

// countChildren returns the number of values that follow the header of an aggregate.
func countChildren(marker byte, length int64) int {
	count := int(max(length, 0))
	switch marker {
	case '*', '~', '>':
		return count
	case '%':
		return 2 * count
	case '|': // attributes are followed by the value that they describe
		return 2*count + 1
	default:
		return 0
	}
}

// parseInteger parses a decimal of at most 18 digits without allocating.
func parseInteger(text []byte) (int64, bool) {
	const maxDigitCount = 18
	digits, sign := text, int64(1)
	if len(text) > 0 && text[0] == '-' {
		digits, sign = text[1:], -1
	}
	if len(digits) == 0 || len(digits) > maxDigitCount {
		return 0, false
	}
	var number int64
	for _, digit := range digits {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		number = number*10 + int64(digit-'0')
	}
	return sign * number, true
}

// Markers that parseValue gives to values other than by their first byte.
const (
	markerMissing = 0   // there is no reply
	markerNull    = '_' // also the null bulk string and null array of RESP2
)

// value is one RESP value inside a frame that frameScanner accepted. The zero value is a missing reply.
type value struct {
	content    []byte // the text of a scalar; for an aggregate, the frame from its first child on
	childCount int
	marker     byte
}

// parseHeader parses a scalar, or the header of an aggregate, and returns the bytes after it.
func parseHeader(frame []byte) (value, []byte) {
	lineEnd := findLineEnd(frame)
	marker, line, rest := frame[0], frame[1:lineEnd-1], frame[lineEnd+1:]
	switch marker {
	case '+', '-', ':', ',', '(', '#', '_':
		return value{content: line, marker: marker}, rest
	}
	length, _ := parseInteger(line)
	switch {
	case length < 0 && marker != '|':
		return value{marker: markerNull}, rest
	case isBulk(marker):
		return value{content: rest[:length], marker: marker}, rest[length+2:]
	default:
		return value{content: rest, childCount: countChildren(marker, length), marker: marker}, rest
	}
}

func skipValues(frame []byte, count int) []byte {
	for ; count > 0; count-- {
		var skipped value
		skipped, frame = parseHeader(frame)
		count += skipped.childCount
	}
	return frame
}

// parseValue is parseHeader without attributes.
func parseValue(frame []byte) (value, []byte) {
	parsed, rest := parseHeader(frame)
	for parsed.marker == '|' {
		parsed, rest = parseHeader(skipValues(rest, parsed.childCount-1))
	}
	return parsed, rest
}

// takeChild removes and returns the first child of an aggregate, or a missing value.
func (v *value) takeChild() value {
	if v.childCount == 0 {
		return value{}
	}
	child, rest := parseValue(v.content)
	v.content = skipValues(rest, child.childCount)
	v.childCount--
	return child
}

// getOwnContent returns content without what follows the last child of an aggregate.
func (v *value) getOwnContent() []byte {
	if !v.isAggregate() {
		return v.content
	}
	return v.content[:len(v.content)-len(skipValues(v.content, v.childCount))]
}

func (v *value) isError() bool { return v.marker == '-' || v.marker == '!' }

func (v *value) isAggregate() bool {
	return v.marker == '*' || v.marker == '~' || v.marker == '%' || v.marker == '>'
}

// getInteger returns the number in an integer reply, or -1 for any other value.
func (v *value) getInteger() int64 {
	if number, isValid := parseInteger(v.content); isValid && v.marker == ':' {
		return number
	}
	return -1
}

// getKeyValue returns what a reply that is a string or null says about a key.
func (v *value) getKeyValue() protocol.Value {
	switch v.marker {
	case '$', '+':
		return protocol.NewValue(v.content)
	case markerNull:
		return protocol.NewExistence(false)
	default:
		return protocol.Value{}
	}
}
