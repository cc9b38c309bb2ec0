package tomlfile

import (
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
}

// findLine returns the line of key, or of its nearest ancestor, in valid TOML text, or 0.
func findLine(text []byte, key string) int {
	offsets := buildKeyIndex(text).offsets
	for path := "." + strings.ToLower(key); path != ""; path = path[:strings.LastIndexByte(path, '.')] {
		if offset, isPresent := offsets[path]; isPresent {
			return 1 + strings.Count(string(text[:offset]), "\n")
		}
	}
	return 0
}

func buildKeyIndex(text []byte) keyIndex {
	index := keyIndex{offsets: map[string]uint32{}, elementCounts: map[string]int{}}
	var parser unstable.Parser
	parser.Reset(text)
	table := ""
	for parser.NextExpression() {
		expression := parser.Expression()
		if expression.Kind == unstable.KeyValue {
			index.addValue(index.addKey(table, expression), expression.Value())
		} else {
			table = index.addKey("", expression)
		}
	}
	return index
}

// addKey indexes the key of a table header or a key-value pair and returns its path.
func (index keyIndex) addKey(path string, node *unstable.Node) string {
	for parts := node.Key(); parts.Next(); {
		path += "." + strings.ToLower(string(parts.Node().Data))
		index.addOffset(path, parts.Node())
		if node.Kind == unstable.ArrayTable && parts.IsLast() {
			index.elementCounts[path]++
		}
		if count := index.elementCounts[path]; count > 0 {
			path += "." + strconv.Itoa(count-1)
			index.addOffset(path, parts.Node())
		}
	}
	return path
}

func (index keyIndex) addValue(path string, value *unstable.Node) {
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

func (index keyIndex) addOffset(path string, node *unstable.Node) {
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
