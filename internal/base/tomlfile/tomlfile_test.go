package tomlfile

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

type sampleFile struct {
	Title  string `toml:"title"`
	Groups []struct {
		Count   int `toml:"count"`
		Members []struct {
			Name string `toml:"name"`
		} `toml:"members"`
	} `toml:"groups"`
}

const sampleText = `title = "t"
[[groups]]
count = 1
members = [
  {name = "a"},
  {name = "b"},
]
[[groups]]
count = 2
[[groups.members]]
name = "c"
[[groups.members]]
name = "d"
`

func TestEncodingsDecodeAlike(t *testing.T) {
	var expected sampleFile
	if _, err := Decode("f", []byte(sampleText), &expected); err != nil || len(expected.Groups) != 2 {
		t.Fatalf("decoded %+v, error %v", expected, err)
	}
	utf16Text, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sampleText)
	for name, text := range map[string]string{
		"CRLF":              strings.ReplaceAll(sampleText, "\n", "\r\n"),
		"byte order mark":   "\ufeff" + sampleText,
		"mixed letter case": strings.Replace(strings.Replace(sampleText, "[[groups]]", `[["Groups"]]`, 1), "groups.members", "GROUPS.Members", 1),
		"UTF-16":            utf16Text,
		"letter case":       strings.NewReplacer("title", "Title", "count", "COUNT", "groups", "Groups").Replace(sampleText),
	} {
		var actual sampleFile
		if _, err := Decode("f", []byte(text), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: decoded %+v, error %v", name, actual, err)
		}
	}
}

func TestErrorsNameFileLineAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"\ntitel = 'x'":                    `f:2: unknown key "titel"`,
		"[[groups]]\ncount = 'x'":          "f:2: groups.count: expected an integer, found a TOML string",
		"title = 'a'\ntitle = 'b'":         "f:2: ",
		"title = 'a'\n\nTITLE = 'b'":       `f:3: key "title" is already defined in another letter case`,
		"\n\ntitle = 'x":                   "f:3: ",
		strings.Repeat("#", MaxFileSize+1): "f: the file exceeds the limit",
	} {
		if _, err := Decode("f", []byte(text), new(sampleFile)); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%.40q: error %v, expected the prefix %q", text, err, expected)
		}
	}
}

func TestNewErrorLocatesKeys(t *testing.T) {
	document, err := Decode("f", []byte(sampleText), new(sampleFile))
	if err != nil {
		t.Fatal(err)
	}
	for key, expectedLine := range map[string]int{
		"title": 1, "groups.0.members.1.name": 6, "groups.1.count": 9, "groups.1.members.1.name": 13, "groups.1.absent": 8, "absent": 0,
	} {
		if located, _ := errors.AsType[*Error](document.NewError(key, "invalid")); located.Line != expectedLine {
			t.Errorf("%s: line %d, expected %d", key, located.Line, expectedLine)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(sampleText))
	f.Fuzz(func(t *testing.T, content []byte) {
		document, err := Decode("f", content, new(sampleFile))
		if err == nil {
			err = document.NewError("groups.0.members.0.name", "invalid")
		}
		if located, isLocated := errors.AsType[*Error](err); !isLocated || located.Line > len(content)+1 {
			t.Errorf("error %v does not locate a line of the input", err)
		}
	})
}

func TestInlineArrayIsNotReplacedByTablesInAnotherLetterCase(t *testing.T) {
	_, err := Decode("f", []byte("Groups = [{count = 1}]\n[[groups]]\ncount = 2\n"), new(sampleFile))
	if err == nil || !strings.Contains(err.Error(), "f:2: key \"groups\" is already defined") {
		t.Errorf("the error is %v, expected a duplicate key in line 2", err)
	}
}
