package tomlfile

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// keyIndex maps the dotted path of every key and array element to its byte offset.
type keyIndex struct {
	offsets map[string]uint32
	// elementCounts holds the length so far of each array of tables.
	elementCounts map[string]int
	// expressions lists the table headers and top-level key-value pairs in order.
	expressions []expressionPosition
	// duplicate is the first key that has two values. In valid TOML they differ in letter case.
	duplicate       string
	duplicateOffset uint32
	// arrayNames has the first spelling of each array of tables.
	arrayNames map[string][]byte
	// unifiedText has that spelling in all headers, since the decoder starts an array again at each new one.
	unifiedText []byte
}

type expressionPosition struct {
	key        string
	lineOffset uint32
}

func convertOffsetToLine(text []byte, offset uint32) int {
	return 1 + bytes.Count(text[:offset], []byte("\n"))
}

// findLine returns the line of key, or of its nearest ancestor, or 0.
func (d *Document) findLine(key string) int {
	for path := "." + strings.ToLower(key); path != ""; path = path[:strings.LastIndexByte(path, '.')] {
		if offset, isPresent := d.index.offsets[path]; isPresent {
			return convertOffsetToLine(d.text, offset)
		}
	}
	return 0
}

func buildKeyIndex(text []byte) *keyIndex {
	index := &keyIndex{offsets: map[string]uint32{}, elementCounts: map[string]int{}, arrayNames: map[string][]byte{}, unifiedText: slices.Clone(text)}
	var parser unstable.Parser
	parser.Reset(text)
	table := ""
	for parser.NextExpression() {
		expression := parser.Expression()
		var path string
		if expression.Kind == unstable.KeyValue {
			path = index.addKey(table, expression)
			index.addValue(path, expression.Value())
		} else {
			path = index.addKey("", expression)
			table = path
		}
		parts := expression.Key()
		parts.Next()
		lineOffset := bytes.LastIndexByte(text[:parts.Node().Raw.Offset], '\n') + 1
		index.expressions = append(index.expressions, expressionPosition{path[1:], uint32(lineOffset)})
	}
	return index
}

// addKey indexes the key of a table header or a key-value pair and returns its path.
func (index *keyIndex) addKey(path string, node *unstable.Node) string {
	for parts := node.Key(); parts.Next(); {
		path += "." + strings.ToLower(string(parts.Node().Data))
		isDefinition := node.Kind == unstable.KeyValue || node.Kind == unstable.ArrayTable && index.elementCounts[path] == 0
		if _, isPresent := index.offsets[path]; isPresent && isDefinition && parts.IsLast() && index.duplicate == "" {
			index.duplicate, index.duplicateOffset = path[1:], parts.Node().Raw.Offset
		}
		index.addOffset(path, parts.Node())
		if node.Kind == unstable.ArrayTable && parts.IsLast() {
			index.elementCounts[path]++
		}
		if count := index.elementCounts[path]; count > 0 {
			index.unifyArrayName(path, parts.Node())
			path += "." + strconv.Itoa(count-1)
			index.addOffset(path, parts.Node())
		}
	}
	return path
}

func (index *keyIndex) unifyArrayName(path string, key *unstable.Node) {
	if index.arrayNames[path] == nil {
		index.arrayNames[path] = slices.Clone(key.Data)
	}
	raw := index.unifiedText[key.Raw.Offset:][:key.Raw.Length] // it may have quotes
	if offset := bytes.Index(raw, key.Data); offset >= 0 && len(key.Data) == len(index.arrayNames[path]) {
		copy(raw[offset:], index.arrayNames[path])
	}
}

func (index *keyIndex) addValue(path string, value *unstable.Node) {
	for position, children := 0, value.Children(); children.Next(); position++ {
		child := children.Node()
		if value.Kind == unstable.InlineTable {
			index.addValue(index.addKey(path, child), child.Value())
			continue
		}
		elementPath := path + "." + strconv.Itoa(position)
		index.addOffset(elementPath, child)
		index.addValue(elementPath, child)
	}
}

func (index *keyIndex) addOffset(path string, node *unstable.Node) {
	if _, isPresent := index.offsets[path]; !isPresent && node.Raw.Length > 0 {
		index.offsets[path] = node.Raw.Offset
	}
}

// removeIndexes turns "groups.0.name" into "groups.name".
func removeIndexes(key string) string {
	return strings.Join(slices.DeleteFunc(strings.Split(key, "."), func(part string) bool {
		_, err := strconv.Atoi(part)
		return err == nil
	}), ".")
}
