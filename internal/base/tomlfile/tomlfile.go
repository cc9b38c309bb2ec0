// Package tomlfile loads TOML files that people edit. Unknown keys are errors, and
// every error names the file, the line and the cause. A byte order mark, CRLF line
// endings and the letter case of keys do not change the result.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"sort"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileSize is the size in bytes of the largest accepted file.
const MaxFileSize = 1 << 20

// Error is a mistake in a file. Line is 0 if the mistake has no position.
type Error struct {
	Path  string
	Line  int
	Cause string
}

func (e *Error) Error() string {
	if e.Line == 0 {
		return fmt.Sprintf("%s: %s", e.Path, e.Cause)
	}
	return fmt.Sprintf("%s:%d: %s", e.Path, e.Line, e.Cause)
}

// Document is a decoded file. It locates the errors that the caller's validation finds.
type Document struct {
	path  string
	text  []byte
	index *keyIndex
}

// Load decodes the file at path into the struct that target points to. Fields
// that the file omits keep their values.
func Load(path string, target any) (*Document, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, MaxFileSize+1))
	if err != nil {
		return nil, err
	}
	return Decode(path, content, target)
}

// Decode is Load for content in memory. Errors name path.
func Decode(path string, content []byte, target any) (*Document, error) {
	if len(content) > MaxFileSize {
		return nil, &Error{Path: path, Cause: fmt.Sprintf("the file exceeds the limit of %d bytes", MaxFileSize)}
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, &Error{Path: path, Cause: err.Error()}
	}
	document := &Document{path: path, text: text, index: buildKeyIndex(text)}
	if err := toml.NewDecoder(bytes.NewReader(document.index.unifiedText)).DisallowUnknownFields().Decode(target); err != nil {
		return nil, document.convertError(err, target)
	}
	if key := document.index.duplicate; key != "" {
		cause := fmt.Sprintf("key %q is already defined in another letter case", removeIndexes(key))
		return nil, &Error{Path: path, Line: convertOffsetToLine(text, document.index.duplicateOffset), Cause: cause}
	}
	return document, nil
}

// NewError reports an invalid value. key is a dotted path with array indexes, such as
// "groups.0.name". If the file omits key, the error has the line of its nearest ancestor.
func (d *Document) NewError(key, format string, arguments ...any) error {
	return &Error{Path: d.path, Line: d.findLine(key), Cause: removeIndexes(key) + ": " + fmt.Sprintf(format, arguments...)}
}

func (d *Document) convertError(err error, target any) error {
	decodeError, hasPosition := errors.AsType[*toml.DecodeError](err)
	if !hasPosition {
		return d.locateError(err, target)
	}
	line, _ := decodeError.Position()
	key := strings.Join(decodeError.Key(), ".")
	if _, isUnknownKey := errors.AsType[*toml.StrictMissingError](err); isUnknownKey {
		return &Error{Path: d.path, Line: line, Cause: fmt.Sprintf("unknown key %q", key)}
	}
	cause := removeGoNames(strings.TrimPrefix(decodeError.Error(), "toml: "))
	if key != "" {
		cause = key + ": " + cause
	}
	return &Error{Path: d.path, Line: line, Cause: cause}
}

// locateError finds the position that the decoder omits when UnmarshalText rejects an
// unquoted value: the first expression after which a prefix of the file fails to decode.
func (d *Document) locateError(err error, target any) error {
	cause, expressions := strings.TrimPrefix(err.Error(), "toml: "), d.index.expressions
	if len(expressions) == 0 {
		return &Error{Path: d.path, Cause: cause}
	}
	failingIndex := sort.Search(len(expressions)-1, func(index int) bool {
		return toml.Unmarshal(d.text[:expressions[index+1].lineOffset], target) != nil
	})
	return d.NewError(expressions[failingIndex].key, "%s", cause)
}

// removeGoNames rewrites the decoder's type mismatch message, which names a Go struct field.
func removeGoNames(message string) string {
	mismatch := regexp.MustCompile(`^cannot decode TOML (.+) into (?:struct field .+ of type|a Go value of type) (.+)$`)
	match := mismatch.FindStringSubmatch(message)
	if match == nil {
		return message
	}
	expected := "a value of another type"
	switch goType := match[2]; {
	case goType == "string":
		expected = "a quoted string"
	case goType == "bool":
		expected = "true or false"
	case strings.HasPrefix(goType, "[]"):
		expected = "an array"
	case strings.HasPrefix(goType, "int"), strings.HasPrefix(goType, "uint"):
		expected = "an integer"
	case strings.HasPrefix(goType, "float"):
		expected = "a number"
	}
	return fmt.Sprintf("expected %s, found a TOML %s", expected, match[1])
}
