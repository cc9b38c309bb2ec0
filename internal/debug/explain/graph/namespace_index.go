package graph

import (
	"maps"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
)

// namespaceIndex holds the operations of one namespace. Keys are comparable only under equal KeyColumns.
type namespaceIndex struct {
	// prefixes has the wide operations that cover only keys which start with their own, and wide has the others.
	wide     []*Operation
	prefixes keyIndex
	byKey    map[string]*keyIndex // by KeyColumns
}

// keyIndex holds operations by Key. sortedKeys and byField are derived from them when a search needs them.
type keyIndex struct {
	operations map[string][]*Operation
	sortedKeys []string
	byField    map[string]map[protocol.FieldType]map[string][]*Operation
}

func newNamespaceIndex() *namespaceIndex { return &namespaceIndex{byKey: map[string]*keyIndex{}} }

// isBelowKey reports whether every key of the footprint starts with Key, which is not empty.
func (o *Operation) isBelowKey() bool {
	return len(o.Key) > 0 && o.Extent != protocol.ExtentRange && o.Extent != protocol.ExtentComponent
}

func (n *namespaceIndex) addOperation(added *Operation) {
	switch {
	case !added.IsWide() && !added.IsGuessed:
		if n.byKey[added.KeyColumns] == nil {
			n.byKey[added.KeyColumns] = &keyIndex{}
		}
		n.byKey[added.KeyColumns].addOperation(added)
	case added.isBelowKey() && !added.IsGuessed && added.KeyColumns == "":
		n.prefixes.addOperation(added)
	default:
		n.wide = append(n.wide, added)
	}
}

func (k *keyIndex) addOperation(added *Operation) {
	if k.operations == nil {
		k.operations = map[string][]*Operation{}
	}
	k.operations[string(added.Key)], k.sortedKeys, k.byField = append(k.operations[string(added.Key)], added), nil, nil
}

// maxWideCount bounds the elements of namespaceIndex.wide that all calls of listWideCandidates return in full.
const maxWideCount = 20_000_000

// listWideCandidates returns index.wide or, for a subject with Constraints once the graph has used up maxWideCount, the nearest of them.
func (g *Graph) listWideCandidates(index *namespaceIndex, subject *Operation) []*Operation {
	if len(subject.Constraints) == 0 || len(index.wide) <= 2*MaxObservationCount {
		return index.wide
	} else if g.wideCount += len(index.wide); g.wideCount <= maxWideCount {
		return index.wide
	}
	g.AddSearchLimit(LimitOperations)
	middle, _ := slices.BinarySearchFunc(index.wide, subject.Position, func(own *Operation, position int) int { return own.Position - position })
	return index.wide[max(middle-MaxObservationCount, 0):min(middle+MaxObservationCount, len(index.wide))]
}

// appendCandidates appends a superset of the operations outside wide that overlap subject.
func (n *namespaceIndex) appendCandidates(candidates []*Operation, subject *Operation) []*Operation {
	getPrefix := func(keyColumns string) string {
		if keyColumns == subject.KeyColumns && subject.isBelowKey() {
			return string(subject.Key)
		}
		return ""
	}
	prefix := getPrefix("")
	for size := 1; size < len(prefix) && n.prefixes.operations != nil; size++ {
		candidates = append(candidates, n.prefixes.operations[prefix[:size]]...)
	}
	candidates = n.prefixes.appendBelow(candidates, prefix)
	for _, keyColumns := range slices.Sorted(maps.Keys(n.byKey)) {
		if index := n.byKey[keyColumns]; keyColumns == subject.KeyColumns && !subject.IsWide() {
			candidates = index.appendOfKey(candidates, subject)
		} else {
			candidates = index.appendBelow(candidates, getPrefix(keyColumns))
		}
	}
	return candidates
}

// appendBelow appends the operations whose keys start with prefix.
func (k *keyIndex) appendBelow(candidates []*Operation, prefix string) []*Operation {
	if k.sortedKeys == nil {
		k.sortedKeys = slices.Sorted(maps.Keys(k.operations))
	}
	index, _ := slices.BinarySearch(k.sortedKeys, prefix)
	for ; index < len(k.sortedKeys) && strings.HasPrefix(k.sortedKeys[index], prefix); index++ {
		candidates = append(candidates, k.operations[k.sortedKeys[index]]...)
	}
	return candidates
}

// appendOfKey appends the operations on the key of subject. Of many, it omits those on its sibling fields.
func (k *keyIndex) appendOfKey(candidates []*Operation, subject *Operation) []*Operation {
	key := string(subject.Key)
	if len(subject.Field) == 0 || len(k.operations[key]) < minIndexedCount {
		return append(candidates, k.operations[key]...)
	}
	byType := k.indexFields(key)
	for _, fieldType := range slices.Sorted(maps.Keys(byType)) {
		if fieldType == subject.FieldType {
			candidates = append(append(candidates, byType[fieldType][""]...), byType[fieldType][string(subject.Field)]...)
			continue
		}
		for _, operations := range byType[fieldType] {
			candidates = append(candidates, operations...)
		}
	}
	return candidates
}

func (k *keyIndex) indexFields(key string) map[protocol.FieldType]map[string][]*Operation {
	if k.byField[key] != nil {
		return k.byField[key]
	}
	byType := map[protocol.FieldType]map[string][]*Operation{}
	for _, own := range k.operations[key] {
		if byType[own.FieldType] == nil {
			byType[own.FieldType] = map[string][]*Operation{}
		}
		byType[own.FieldType][string(own.Field)] = append(byType[own.FieldType][string(own.Field)], own)
	}
	if k.byField == nil {
		k.byField = map[string]map[protocol.FieldType]map[string][]*Operation{}
	}
	k.byField[key] = byType
	return byType
}
