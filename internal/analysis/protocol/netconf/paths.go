package netconf

import (
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/device"
)

// YANG puts the keys of a list entry first (RFC 7950, section 7.8.5). An element whose first child has one
// of keyNames is therefore taken for an entry. One that starts with another unknown leaf may be an entry
// too, so its leaves are uncertain. Only the leaves that device.IsScalar knows get a value.
var keyNames = strings.Fields("name id index identifier key ip prefix ip-prefix sequence-id sequence seq number neighbor-address interface-name if-name ifname")

// node is an element at its path.
type node struct {
	*element
	path string
	// keyCount is the number of children that identify a list entry.
	keyCount int
	// isAmbiguous is true if other elements may have the same path.
	isAmbiguous bool
}

func (n *node) newChild(child *element) *node {
	created := &node{element: child, path: strings.TrimPrefix(n.path+"/"+child.name, "/"), isAmbiguous: n.isAmbiguous}
	switch first := child.findChild(""); {
	case first.text == "" || child.name == "config" || child.name == "state": // OpenConfig repeats the keys in these two
	case slices.Contains(keyNames, first.name) || first.name == child.name+"-id":
		created.keyCount, created.path = 1, created.path+"["+first.text+"]"
		if first.name == "identifier" && len(child.children) > 1 && child.children[1].name == "name" {
			created.keyCount, created.path = 2, created.path+"["+child.children[1].text+"]"
		}
	default:
		hasCompoundKey := len(child.children) > 1 && slices.Contains(keyNames, child.children[1].name) // as in "type name"
		created.isAmbiguous = created.isAmbiguous || !device.IsScalar(first.name) || hasCompoundKey
	}
	return created
}

func (n *node) listChildren() (children []*node) {
	for _, child := range n.children[n.keyCount:] {
		children = append(children, n.newChild(child))
	}
	return children
}

func (n *node) isScalar() bool {
	return n.isLeaf() && !n.isAmbiguous && (device.IsScalar(n.name) || n.name == "name" || strings.HasSuffix(n.path, "config/"+n.name))
}

// newSubtree covers the element and its descendants. Without a key it covers every entry of a list of that name.
func (n *node) newSubtree(kind protocol.Kind) protocol.Operation {
	operation := protocol.Operation{Kind: kind, Key: []byte(n.path), Extent: protocol.ExtentSubtree, IsUncertain: kind == protocol.KindWrite}
	if n.path == "" {
		operation.Extent = protocol.ExtentKey
	} else if n.keyCount == 0 {
		operation.Extent = protocol.ExtentPrefix
	}
	return operation
}

func (n *node) newValue(kind protocol.Kind) protocol.Operation {
	if n.keyCount > 0 { // an edit creates the entries on its path
		return protocol.Operation{Kind: kind, Key: []byte(n.path), Value: protocol.NewExistence(true), IsIndirect: kind.IsMutation()}
	}
	return protocol.Operation{Kind: kind, Key: []byte(n.path), Value: protocol.NewValue([]byte(n.text))}
}

// appendChanges appends the operations of one element of an edit-config. inherited is the operation of its parent.
func (n *node) appendChanges(changes []protocol.Operation, inherited string) []protocol.Operation {
	operation := n.operation
	if operation == "" {
		operation = inherited
	}
	isRemoval := operation == "delete" || operation == "remove"
	switch {
	case isRemoval && n.isScalar():
		return append(changes, protocol.Operation{Kind: protocol.KindDelete, Key: []byte(n.path), Value: protocol.NewExistence(false)})
	case isRemoval && n.keyCount > 0 && !n.isAmbiguous:
		removal := n.newSubtree(protocol.KindDelete)
		removal.Value = protocol.NewExistence(false)
		return append(changes, removal)
	case operation == "none":
	case n.isScalar():
		return append(changes, n.newValue(protocol.KindWrite))
	case isRemoval || n.isLeaf():
		return append(changes, n.newSubtree(protocol.KindWrite))
	case operation == "replace":
		changes, operation = append(changes, n.newSubtree(protocol.KindWrite)), "merge"
	}
	if n.keyCount > 0 && !n.isAmbiguous && operation != "none" {
		entry := n.newValue(protocol.KindWrite)
		entry.IsIndirect = operation != "create"
		changes = append(changes, entry)
	}
	for _, child := range n.listChildren() {
		changes = child.appendChanges(changes, operation)
	}
	return changes
}

// appendValues appends a read of each entry and scalar in the data of a reply.
func (n *node) appendValues(reads []protocol.Operation) []protocol.Operation {
	if n.isScalar() || n.keyCount > 0 && !n.isAmbiguous {
		reads = append(reads, n.newValue(protocol.KindRead))
	}
	for _, child := range n.listChildren() {
		if child.name != "state" { // OpenConfig's operational data
			reads = child.appendValues(reads)
		}
	}
	return reads
}

// appendSelections appends the footprints of a subtree filter (RFC 6241, section 6). It descends only
// towards a key: any other element may be a list whose entries all match.
func (n *node) appendSelections(reads []protocol.Operation) []protocol.Operation {
	children := n.listChildren()
	isSelected := n.path != "" && (n.keyCount > 0 && !n.hasDeeperKey() || n.keyCount == 0 && (!n.hasDeeperKey() || n.isListWithoutKey()))
	if isSelected || len(children) == 0 || slices.ContainsFunc(children, func(child *node) bool { return child.text != "" }) {
		return append(reads, n.newSubtree(protocol.KindRead))
	}
	for _, child := range children {
		reads = child.appendSelections(reads)
	}
	return reads
}

func (n *node) hasDeeperKey() bool {
	return slices.ContainsFunc(n.listChildren(), func(child *node) bool { return child.keyCount > 0 || child.hasDeeperKey() })
}

// isListWithoutKey recognizes a list by its container, as in interfaces/interface.
func (n *node) isListWithoutKey() bool {
	return strings.HasSuffix(n.path, n.name+"s/"+n.name) || strings.HasSuffix(n.path, n.name+"es/"+n.name)
}
