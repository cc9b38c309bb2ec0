package netconf

import (
	"bytes"
	"encoding/xml"
	"io"
	"slices"
	"strings"
)

// maxDepth bounds the nesting of elements.
const maxDepth = 128

// element is an XML element without its namespace.
type element struct {
	name, text string
	// operation is the attribute of that name. Junos also has delete="delete", replace="replace" and the action of a load.
	operation string
	children  []*element
}

// parseMessage returns the root of a document, or nil if it is malformed or too deep.
func parseMessage(message []byte) *element {
	parser, open := xml.NewDecoder(bytes.NewReader(message)), []*element{{}}
	parser.CharsetReader = func(_ string, input io.Reader) (io.Reader, error) { return input, nil } // Junos declares us-ascii
	var text []byte
	for len(open) <= maxDepth {
		token, err := parser.RawToken()
		if err != nil {
			return nil
		}
		switch current := open[len(open)-1]; token := token.(type) {
		case xml.StartElement:
			child := &element{name: token.Name.Local}
			for _, attribute := range token.Attr {
				if name := attribute.Name.Local; name == "operation" || name == "delete" || name == "replace" {
					child.operation = attribute.Value
				} else if name == "action" && child.name == "load-configuration" && (attribute.Value == "override" || attribute.Value == "update") {
					child.operation = "replace"
				}
			}
			current.children, open, text = append(current.children, child), append(open, child), text[:0]
		case xml.CharData:
			text = append(text, token...)
		case xml.EndElement:
			if current.name != token.Name.Local {
				return nil
			}
			if len(current.children) == 0 {
				current.text = string(bytes.TrimSpace(text))
			}
			if open = open[:len(open)-1]; len(open) == 1 {
				return current
			}
		}
	}
	return nil
}

// findChild returns the first child of that name, or the first of all if name is empty. It returns an empty element if there is none.
func (e *element) findChild(name string) *element {
	for _, child := range e.children {
		if child.name == name || name == "" {
			return child
		}
	}
	return &element{}
}

func (e *element) isLeaf() bool { return len(e.children) == 0 }

func (e *element) isEqual(other *element) bool {
	return e.name == other.name && (e.text == other.text || e.name == "session-id") && slices.EqualFunc(e.children, other.children, (*element).isEqual)
}

// appendLeaves appends NAME=TEXT for the first leaves that have a text.
func (e *element) appendLeaves(leaves []string) []string {
	const maxLeafCount = 16
	if e.text != "" {
		return append(leaves, e.name+"="+e.text)
	}
	for _, child := range e.children {
		if len(leaves) < maxLeafCount {
			leaves = child.appendLeaves(leaves)
		}
	}
	return leaves
}

func (e *element) formatLeaves() string { return strings.Join(e.appendLeaves(nil), " ") }
