package infer

import (
	"bytes"
	"cmp"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"reprise/internal/analysis/protocol"
)

// Two tables or collections can hold the same rows: a view and its base table, a partition and its
// parent, or two URLs of one resource. If scripts write to both, neither looks derived. They are aliases if
// their names say so, or if the first read of a row in one finds what was last written to that row in the other.

// family is a table, or the paths that have one parent.
type family struct{ namespace, parent string }

func getFamily(footprint *protocol.Operation) family {
	if isPath(footprint) {
		return family{string(footprint.Namespace), path.Dir(string(footprint.Key))}
	}
	return family{namespace: string(footprint.Namespace)}
}

// hasData reports whether the family holds values rather than locks or messages.
func (f family) hasData() bool {
	kind, _, _ := strings.Cut(f.namespace, ":")
	return kind != protocol.LockNamespace && kind != protocol.ChannelNamespace
}

// cellName names a field of a row or resource within its family.
type cellName struct {
	row   string
	field uint64
}

// familyMember is a region of the current group.
type familyMember struct {
	cellName
	family, region int32
}

// maxAliasCount is the number of families that write one cellName, past which they are parallel collections and no aliases.
const maxAliasCount = 8

// getAliasPattern matches the usual name of a view or a partition, and captures the database and the base table.
var getAliasPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^([^.]*\.)(?:(?:v|vw|view)_(.+)|(.+)_(?:v|vw|view|default)|(.+?)(?:_[a-z]*)?\d[a-z\d_]*)$`)
})

// familyTable divides the regions of a group that hold data into families.
type familyTable struct {
	families []family
	numbers  map[family]int32
	// regions and written are indexed like families.
	regions, written [][]int32
	members          []familyMember
}

// familyPair is in the order of compareFamilies.
type familyPair [2]family

func compareFamilies(first, second family) int {
	return cmp.Or(cmp.Compare(first.namespace, second.namespace), cmp.Compare(first.parent, second.parent))
}

func newFamilyPair(first, second family) familyPair {
	if compareFamilies(first, second) > 0 {
		return familyPair{second, first}
	}
	return familyPair{first, second}
}

func (o *Orderer) listFamilies() *familyTable {
	g, table := &o.group, &familyTable{numbers: map[family]int32{}, members: make([]familyMember, 0, len(o.group.regions))}
	for index := range int32(len(g.regions)) {
		first := g.getFirst(index)
		footprint := o.getFootprint(index)
		own := getFamily(footprint)
		if !own.hasData() || first.hasFlag(flagDescendants|flagOpaque) || footprint.Extent == protocol.ExtentComponent ||
			strings.HasPrefix(own.namespace, protocol.SequenceNamespace+":") {
			continue
		}
		number, isKnown := table.numbers[own]
		if !isKnown {
			number = int32(len(table.families))
			table.numbers[own], table.families, table.regions, table.written = number, append(table.families, own),
				append(table.regions, nil), append(table.written, nil)
		}
		if table.regions[number] = append(table.regions[number], index); g.regions[index].hasMutation {
			table.written[number] = append(table.written[number], index)
		}
		if row := string(footprint.Key); !footprint.IsWide() &&
			!bytes.HasPrefix(footprint.Field, []byte("(")) { // an ETag or a counter is equal by chance
			if isPath(footprint) {
				row = strings.TrimSuffix(path.Base(row), ".json")
			}
			table.members = append(table.members, familyMember{cellName{row, first.Field}, number, index})
		}
	}
	return table
}

// addAliasOverlaps makes each mutation of a family a possible write of its aliases.
func (o *Orderer) addAliasOverlaps(own *Address) {
	table := o.listFamilies()
	scores, isDivided := o.context.aliasScores[own.ComponentID]
	if scores = maps.Clone(scores); !isDivided {
		scores = o.scoreAliases(table)
	}
	for _, current := range table.families {
		if parts := getAliasPattern().FindStringSubmatch(current.namespace); parts != nil && current.parent == "" {
			scores[newFamilyPair(current, family{namespace: strings.Join(parts[1:], "")})]++
		}
	}
	for _, pair := range slices.SortedFunc(maps.Keys(scores), func(first, second familyPair) int {
		return cmp.Or(compareFamilies(first[0], second[0]), compareFamilies(first[1], second[1]))
	}) {
		first, hasFirst := table.numbers[pair[0]]
		second, hasSecond := table.numbers[pair[1]]
		// A family that nothing writes is derived from all the others already.
		if scores[pair] > 0 && hasFirst && hasSecond && len(table.written[first]) > 0 && len(table.written[second]) > 0 {
			o.group.addOverlap(table.regions[first], table.written[second], true)
			o.group.addOverlap(table.regions[second], table.written[first], true)
		}
	}
}

// scoreAliases compares the early reads of each cell with the writes of that cell in other families. A first read
// that finds the other's value speaks for an alias. Values can be equal by chance, so a read that misses one weighs more.
func (o *Orderer) scoreAliases(table *familyTable) map[familyPair]int {
	const differenceWeight, maxComparedCount = 4, 16
	g, scores, written, members := &o.group, map[familyPair]int{}, map[cellName][]familyMember{}, table.members
	if len(table.families) < 2 {
		return scores
	}
	for _, member := range members {
		if g.regions[member.region].hasMutation {
			written[member.cellName] = append(written[member.cellName], member)
		}
	}
	for _, member := range members {
		others, own := written[member.cellName], &g.regions[member.region]
		for _, other := range others {
			for index := own.start; other.family != member.family && len(others) <= maxAliasCount &&
				index < min(own.end, own.start+maxComparedCount); index++ {
				read := &g.operations[index]
				write := o.findLastWrite(&g.regions[other.region], read)
				if !read.Observed.isContent() || write == nil || !write.Installed.isContent() || member.isRowName(read.Observed) {
					continue
				}
				// A whole document may have other members under another URL.
				if ownWrite := o.findLastWrite(own, read); write.Installed == read.Observed && index == own.start {
					scores[newFamilyPair(table.families[member.family], table.families[other.family])]++
				} else if write.Installed != read.Observed && read.Field != 0 && isBefore(write, read) &&
					(ownWrite == nil || isBefore(ownWrite, write)) {
					scores[newFamilyPair(table.families[member.family], table.families[other.family])] -= differenceWeight
				}
			}
		}
	}
	return scores
}

// isRowName reports whether a value is the ID of the row, which equal rows of any two collections share.
func (c cellName) isRowName(value Digest) bool {
	return value == digestContent([]byte(c.row)) || value == digestContent([]byte(`"`+c.row+`"`))
}

// findLastWrite returns the latest write of a region that was sent before read ended, or nil.
func (o *Orderer) findLastWrite(current *region, read *Operation) *Operation {
	earlier := o.listEarlier(current, read)
	for position := range slices.Backward(earlier) {
		if earlier[position].changesValue() {
			return &earlier[position]
		}
	}
	return nil
}

// fieldValue is a value of one field, in any key.
type fieldValue struct {
	field uint64
	value Digest
}

// hasEarlierDuplicate reports whether another request may have stored the value of write in the same field of
// another key before observer. A server with derived state may have copied it from there.
func (o *Orderer) hasEarlierDuplicate(write, observer *Operation) bool {
	g := &o.group
	if isBefore(write, observer) || !o.context.getAddress(write).HasDerivedState {
		return false
	}
	if g.firstWrites == nil {
		g.firstWrites = map[fieldValue]*Operation{}
		for rank := len(g.operations) - 1; rank >= 0; rank-- {
			if other := &g.operations[g.getIndex(rank)]; other.changesValue() && other.Kind != protocol.KindCounter &&
				other.Installed.isContent() {
				g.firstWrites[fieldValue{other.Field, other.Installed}] = other
			}
		}
	}
	duplicate := g.firstWrites[fieldValue{write.Field, write.Installed}]
	return duplicate != nil && write.Kind != protocol.KindCounter && !isSameRequest(duplicate, write) && !isBefore(observer, duplicate)
}
