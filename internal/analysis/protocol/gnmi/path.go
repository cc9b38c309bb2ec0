package gnmi

import (
	"cmp"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/device"
	"reprise/internal/analysis/protocol/grpc"
)

// The fields of Path, PathElem and an entry of its keys.
const (
	pathNames, pathOrigin, pathElements, pathTarget = 1, 2, 3, 4
	elementName, elementKeys                        = 1, 2
	entryKey, entryValue                            = 1, 2
)

// maxPathSize bounds the text of a path, which each leaf below it repeats. A longer one is cut, and stands for all that follows.
const maxPathSize = 1024

const anyLevels = "..."

// element is one level of a path. Its keys are sorted, and have the form [name=value].
type element struct {
	name string
	keys []string
}

func (e element) isWildcard() bool {
	return e.name == "*" || e.name == anyLevels || slices.ContainsFunc(e.keys, func(key string) bool { return strings.HasSuffix(key, "=*]") })
}

type path struct {
	target, origin string
	elements       []element
	size           int
}

// appendElement returns a longer path. It removes the name of a YANG module, which is optional in most places.
func (p path) appendElement(name string, keys []string) path {
	if p.size > maxPathSize {
		return p
	}
	added := element{name[strings.IndexByte(name, ':')+1:], keys}
	p.size += 1 + len(name) + len(strings.Join(keys, ""))
	if p.size > maxPathSize {
		added = element{name: anyLevels}
	}
	p.elements = append(slices.Clip(p.elements), added)
	return p
}

// appendPath returns p, which is a prefix, continued by an encoded Path.
func (p path) appendPath(encoded grpc.Message) path {
	p.target, p.origin = cmp.Or(p.target, string(encoded.GetBytes(pathTarget))), cmp.Or(p.origin, string(encoded.GetBytes(pathOrigin)))
	elements := encoded.ListMessages(pathElements)
	for _, next := range elements {
		var keys []string
		for _, entry := range next.ListMessages(elementKeys) {
			keys = append(keys, "["+string(entry.GetBytes(entryKey))+"="+string(entry.GetBytes(entryValue))+"]")
		}
		slices.Sort(keys)
		p = p.appendElement(string(next.GetBytes(elementName)), keys)
	}
	if len(elements) == 0 && encoded.GetBytes(pathNames) != nil { // the form before version 0.4 has no rule for keys
		p = p.appendElement(anyLevels, nil)
	}
	return p
}

func (p path) String() string {
	texts := make([]string, len(p.elements))
	for index, next := range p.elements {
		texts[index] = next.name + strings.Join(next.keys, "")
	}
	return strings.Join(texts, "/")
}

// isExact reports whether p names one node of a schema.
func (p path) isExact() bool {
	return len(p.elements) > 0 && !p.isCommandLine() && !slices.ContainsFunc(p.elements, element.isWildcard)
}

func (p path) isCommandLine() bool { return strings.HasSuffix(p.origin, "cli") }

// isOperational reports whether p is in OpenConfig's data that the device computes.
func (p path) isOperational() bool {
	return slices.ContainsFunc(p.elements, func(next element) bool { return next.name == "state" })
}

// isListWithoutKey recognizes a list by the stem that it shares with its container, as in interfaces/interface and
// acl-entries/acl-entry. An omitted key is a wildcard.
func (p path) isListWithoutKey(index int) bool {
	name := p.elements[index].name
	return index > 0 && name != "" && len(p.elements[index].keys) == 0 && len(p.elements[index-1].name) > len(name) &&
		strings.HasPrefix(p.elements[index-1].name, name[:len(name)-1])
}

// cutAtPossibleList shortens a path that has matched nothing to the first element after its last key. Without the
// schema, any from there on may be a list with an omitted key, except in OpenConfig's container of settings.
func (p path) cutAtPossibleList() path {
	index := len(p.elements)
	for index > 0 && len(p.elements[index-1].keys) == 0 {
		index--
	}
	if index < len(p.elements) && p.elements[index].name != "config" {
		p.elements = p.elements[:index+1]
	}
	return p
}

func (p path) getRoot() path { return path{target: p.target} }

func (p path) newLeaf(kind protocol.Kind, value protocol.Value) protocol.Operation {
	namespace := cmp.Or(p.target[:min(len(p.target), maxPathSize)], device.RunningNamespace)
	return protocol.Operation{Kind: kind, Namespace: []byte(namespace), Key: []byte(p.String()), Value: value}
}

// newSubtree covers all that p may select.
func (p path) newSubtree(kind protocol.Kind) protocol.Operation {
	covered := p.getRoot()
	for index, next := range p.elements {
		if next.name == "*" || next.name == anyLevels || p.isCommandLine() {
			break
		}
		if next.isWildcard() || p.isListWithoutKey(index) {
			covered.elements = append(covered.elements, element{name: next.name})
			break
		}
		covered.elements = append(covered.elements, next)
	}
	operation := covered.newLeaf(kind, protocol.Value{})
	if len(operation.Key) > 0 {
		operation.Extent = protocol.ExtentPrefix
	}
	operation.IsUncertain = kind.IsMutation()
	return operation
}

// cutAtOmittedKey shortens a requested path to the first list for which returned has more keys.
func (p path) cutAtOmittedKey(returned path) path {
	for index := range min(len(p.elements), len(returned.elements)) {
		own, other := p.elements[index], returned.elements[index]
		if own.name != other.name {
			break
		}
		if len(own.keys) < len(other.keys) {
			p.elements = append(slices.Clone(p.elements[:index]), element{name: own.name})
			break
		}
	}
	return p
}
