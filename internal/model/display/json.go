package display

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// JSONWriter writes JSON Lines. It buffers, so callers end with Flush.
type JSONWriter struct {
	buffer  *bufio.Writer
	line    bytes.Buffer
	encoder *json.Encoder
}

// NewJSONWriter returns a writer of JSON Lines to output.
func NewJSONWriter(output io.Writer) *JSONWriter {
	writer := &JSONWriter{buffer: bufio.NewWriter(output)}
	writer.encoder = json.NewEncoder(&writer.line)
	writer.encoder.SetEscapeHTML(false)
	return writer
}

// WriteLine writes value as one line. A []byte becomes base64 and a time.Time RFC 3339.
func (w *JSONWriter) WriteLine(value any) error {
	w.line.Reset()
	if err := w.encoder.Encode(value); err != nil {
		return err
	}
	// JSON allows DEL, C1 controls and bidirectional overrides in a string, and a terminal obeys them.
	line, start := w.line.Bytes(), 0
	for offset := 0; offset < len(line); offset++ {
		if line[offset] <= '~' {
			continue
		}
		character, size := utf8.DecodeRune(line[offset:])
		if !unicode.IsPrint(character) {
			_, _ = w.buffer.Write(line[start:offset]) // the last Write repeats any error
			for _, unit := range utf16.AppendRune(nil, character) {
				fmt.Fprintf(w.buffer, `\u%04x`, unit)
			}
			start = offset + size
		}
		offset += size - 1
	}
	_, err := w.buffer.Write(line[start:])
	return err
}

// Flush writes the buffered lines.
func (w *JSONWriter) Flush() error { return w.buffer.Flush() }

// WriteJSONLines writes each value as one line of JSON.
func WriteJSONLines[T any](output io.Writer, values ...T) error {
	writer := NewJSONWriter(output)
	for _, value := range values {
		if err := writer.WriteLine(value); err != nil {
			return err
		}
	}
	return writer.Flush()
}
