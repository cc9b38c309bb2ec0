package redis

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"
)

// scanCommand returns the size of the command at the start of content, or 0 if it is incomplete.
func scanCommand(scanner *frameScanner, content []byte) (int, error) {
	if len(content) == 0 || content[0] == '*' {
		return scanner.scan(content)
	}
	lineEnd := findLineEnd(content)
	if lineEnd < 0 && len(content) > maxLineSize {
		return 0, fmt.Errorf("inline command %.20q exceeds %d bytes", content, maxLineSize)
	}
	return lineEnd + 1, nil
}

// argumentParser splits commands into arguments, reusing its memory.
type argumentParser struct {
	arguments [][]byte
	// storage holds the unquoted arguments of inline commands until its owner resets it.
	storage []byte
}

// parse splits a command that scanCommand accepted. The server ignores a command without arguments.
func (p *argumentParser) parse(command []byte) ([][]byte, error) {
	p.arguments = p.arguments[:0]
	if command[0] != '*' {
		p.parseInline(command)
		return p.arguments, nil
	}
	array, rest := parseHeader(command)
	for range array.childCount {
		var argument value
		if argument, rest = parseHeader(rest); argument.marker != '$' {
			return nil, fmt.Errorf("command %.20q has an argument that is not a bulk string", command)
		}
		p.arguments = append(p.arguments, argument.content)
	}
	return p.arguments, nil
}

// parseComplete is scanCommand and parse in one pass, for an array of bulk strings that is
// complete and well-formed, as nearly all commands are. Otherwise it returns a size of 0.
func (p *argumentParser) parseComplete(content []byte) (size int) {
	count, offset := parseLengthLine(content, 0, '*')
	if count < 1 {
		return 0
	}
	arguments := p.arguments[:0]
	for range count {
		length, start := parseLengthLine(content, offset, '$')
		if offset = start + length + len("\r\n"); length < 0 || offset > len(content) {
			return 0
		}
		arguments = append(arguments, content[start:start+length])
	}
	p.arguments = arguments
	return offset
}

// parseLengthLine parses a marker, up to 7 digits and CRLF at offset. Otherwise its length is -1.
func parseLengthLine(content []byte, offset int, marker byte) (length, end int) {
	const maxDigitCount = 7
	if offset >= len(content) || content[offset] != marker {
		return -1, 0
	}
	for end = offset + 1; end < min(len(content), offset+1+maxDigitCount) && content[end]-'0' <= 9; end++ {
		length = 10*length + int(content[end]-'0')
	}
	if end == offset+1 || end+2 > len(content) || content[end] != '\r' || content[end+1] != '\n' {
		return -1, 0
	}
	return length, end + 2
}

const whitespace = " \t\r\n\v\f"

// parseInline follows sdssplitargs of the server. The server refuses unbalanced quotes,
// so the result for them does not matter.
func (p *argumentParser) parseInline(line []byte) {
	for line = bytes.TrimLeft(line, whitespace); len(line) > 0; line = bytes.TrimLeft(line, whitespace) {
		start := len(p.storage)
		var quote byte
		for len(line) > 0 && (quote != 0 || strings.IndexByte(" \t\r\n", line[0]) < 0) {
			character, size := line[0], 1
			switch {
			case quote == 0 && (character == '"' || character == '\''), quote != 0 && character == quote:
				quote ^= character
				line = line[1:]
				continue
			case character == '\\' && len(line) > 1 && (quote == '"' || quote == '\'' && line[1] == '\''):
				character, size = parseEscape(line)
			}
			p.storage = append(p.storage, character)
			line = line[size:]
		}
		p.arguments = append(p.arguments, p.storage[start:])
	}
}

// parseEscape returns the byte that a backslash sequence stands for, and the size of the sequence.
func parseEscape(text []byte) (byte, int) {
	const hexSequenceSize = len(`\x00`)
	if text[1] == 'x' && len(text) >= hexSequenceSize {
		var decoded [1]byte
		if _, err := hex.Decode(decoded[:], text[2:hexSequenceSize]); err == nil {
			return decoded[0], hexSequenceSize
		}
	}
	if index := strings.IndexByte("nrtba", text[1]); index >= 0 {
		return "\n\r\t\b\a"[index], 2
	}
	return text[1], 2
}

// nameBuffer holds a command or option name in upper case.
type nameBuffer [24]byte

// convert returns name in upper case, or nil if it is longer than any known name.
func (b *nameBuffer) convert(name []byte) []byte {
	if len(name) > len(b) {
		return nil
	}
	for index, character := range name {
		if character >= 'a' && character <= 'z' {
			character -= 'a' - 'A'
		}
		b[index] = character
	}
	return b[:len(name)]
}
