package infer

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"reprise/internal/analysis/protocol"
)

// An overlap is two sets of regions such that each region of one may overlap each region
// of the other: a key and its fields, a range and its keys, rows that are selected by different
// columns. Overlaps are stored this way because there can be quadratically many.

// regionSet is one half of an overlap.
type regionSet struct {
	// mutations are those of the set's regions.
	mutations mutationList
	// isCertain means that a mutation without flagUncertain changes every region of the other set.
	isCertain bool
	// isPassive means that the set's mutations do not affect the other set.
	isPassive   bool
	hasMutation bool
	setProgress
}

// addOverlap adds an overlap unless nothing in it can conflict. It returns the first set, or nil.
func (g *group) addOverlap(first, second []int32, isPassive bool) *regionSet {
	hasMutation := func(index int32) bool { return g.regions[index].hasMutation }
	if len(first) == 0 || len(second) == 0 || !slices.ContainsFunc(second, hasMutation) &&
		(isPassive || !slices.ContainsFunc(first, hasMutation)) {
		return nil
	}
	for position, regions := range [][]int32{first, second} {
		added := regionSet{isPassive: isPassive && position == 0}
		added.hasMutation = !added.isPassive && slices.ContainsFunc(regions, hasMutation)
		g.regionSets = append(g.regionSets, added)
	}
	for position, regions := range [][]int32{first, second} {
		setIndex := int32(len(g.regionSets) - 2 + position)
		for _, index := range regions {
			current := &g.regions[index]
			if current.sets = append(current.sets, setIndex); g.regionSets[setIndex^1].hasMutation {
				current.writtenSets = append(current.writtenSets, setIndex)
			}
		}
	}
	return &g.regionSets[len(g.regionSets)-2]
}

// getSets returns the sides that concern an operation of the region.
func (r *region) getSets(operation *Operation) []int32 {
	if operation.IsMutation() {
		return r.sets
	}
	return r.writtenSets
}

// listMutations fills in regionSet.mutations for the overlaps that were added since its last call.
func (g *group) listMutations() {
	if g.listedSetCount == len(g.regionSets) {
		return
	}
	// The lists share two arrays, since growing each would take several times the memory.
	counts, total := make([][2]int, len(g.regionSets)), 0
	isAdded := func(setIndex int32) bool {
		return int(setIndex) >= g.listedSetCount && !g.regionSets[setIndex].isPassive
	}
	for index := range g.regions {
		current, regionCounts := &g.regions[index], [2]int{}
		if !current.hasMutation || !slices.ContainsFunc(current.sets, isAdded) {
			continue
		}
		for position := current.start; position < current.end; position++ {
			if operation := &g.operations[position]; operation.changesValue() {
				regionCounts[operation.getListIndex()]++
			}
		}
		for _, setIndex := range current.sets {
			if isAdded(setIndex) {
				counts[setIndex], total = [2]int{counts[setIndex][0] + regionCounts[0], counts[setIndex][1] + regionCounts[1]},
					total+regionCounts[0]+regionCounts[1]
			}
		}
	}
	indexes, ends := make([]int32, total), make([]int64, total)
	for setIndex := g.listedSetCount; setIndex < len(g.regionSets); setIndex++ {
		for listIndex, list := range [...]*intervalList{&g.regionSets[setIndex].mutations.direct,
			&g.regionSets[setIndex].mutations.indirect} {
			count := counts[setIndex][listIndex]
			*list, indexes, ends = intervalList{indexes[:0:count], ends[:0:count]}, indexes[count:], ends[count:]
		}
	}
	for rank := 0; total > 0 && rank < len(g.operations); rank++ {
		index := g.getIndex(rank)
		if operation := &g.operations[index]; operation.changesValue() {
			for _, setIndex := range g.regions[g.regionsByStart[rank]].sets {
				if isAdded(setIndex) {
					g.regionSets[setIndex].mutations.addMutation(index, operation)
				}
			}
		}
	}
	g.listedSetCount = len(g.regionSets)
}

func (g *group) getFirst(regionIndex int32) *Operation {
	return &g.operations[g.regions[regionIndex].start]
}

// listRegions returns the regions whose first operation is selected.
func (g *group) listRegions(isSelected func(*Operation) bool) (regions []int32) {
	for index := range int32(len(g.regions)) {
		if isSelected(g.getFirst(index)) {
			regions = append(regions, index)
		}
	}
	return regions
}

// groupBy divides elements into those with equal keys, in order of first appearance.
func groupBy[T any, K comparable](elements []T, getKey func(T) K) (groups [][]T) {
	indexes := map[K]int{}
	for _, element := range elements {
		key := getKey(element)
		if _, isKnown := indexes[key]; !isKnown {
			indexes[key], groups = len(groups), append(groups, nil)
		}
		groups[indexes[key]] = append(groups[indexes[key]], element)
	}
	return groups
}

// addFieldOverlaps covers the fields of each key with the region of the whole key, and with its fields of other types.
func (o *Orderer) addFieldOverlaps() {
	g := &o.group
	if len(g.regions) == 1 {
		return
	}
	g.addTypeOverlaps()
	fields := map[uint64][]int32{} // of the keys that have a whole region
	for index := range int32(len(g.regions)) {
		if first := g.getFirst(index); first.Field == 0 {
			fields[first.Key] = nil
		}
	}
	for index := range int32(len(g.regions)) {
		first := g.getFirst(index)
		if known, hasWhole := fields[first.Key]; hasWhole && first.Field != 0 && !first.hasFlag(flagWide) {
			fields[first.Key] = append(known, index)
		}
	}
	for index := range int32(len(g.regions)) {
		first := g.getFirst(index)
		if first.Field != 0 {
			continue
		}
		for _, field := range fields[first.Key] {
			g.regions[field].whole = &g.regions[index]
		}
		if g.addOverlap([]int32{index}, fields[first.Key], false) != nil {
			g.regionSets[len(g.regionSets)-2].isCertain, g.regionSets[len(g.regionSets)-1].isCertain = true, true
		}
	}
}

// addTypeOverlaps adds an overlap for each pair of types that one key is used with.
func (g *group) addTypeOverlaps() {
	isTyped := func(first *Operation) bool { return first.Field&fieldTypeMask != 0 && !first.hasFlag(flagWide) }
	if !slices.ContainsFunc(g.regions, func(current region) bool { return isTyped(&g.operations[current.start]) }) {
		return
	}
	fields := g.listRegions(func(first *Operation) bool { return first.Field != 0 && !first.hasFlag(flagWide) })
	for _, ofKey := range groupBy(fields, func(index int32) uint64 { return g.getFirst(index).Key }) {
		byType := groupBy(ofKey, func(index int32) uint64 { return g.getFirst(index).Field & fieldTypeMask })
		for position, regions := range byType {
			for _, others := range byType[:position] {
				g.addOverlap(others, regions, false)
			}
		}
	}
}

// target is a region with its footprint.
type target struct {
	*protocol.Operation
	region int32
}

// addFootprintOverlaps adds the overlaps of wide footprints, and of rows that may have several keys.
func (o *Orderer) addFootprintOverlaps(hasDerivedState bool) {
	g := &o.group
	var targets []*target
	var others []int32
	if !hasDerivedState && len(g.listRegions(func(first *Operation) bool { return first.hasFlag(flagWide) })) == 0 {
		return
	}
	var global []int32
	isWritten := map[uint64]bool{} // by Key
	for index := range int32(len(g.regions)) {
		if g.regions[index].hasMutation {
			isWritten[g.getFirst(index).Key] = true
		}
	}
	for index := range int32(len(g.regions)) {
		footprint := o.getFootprint(index)
		if hasDerivedState && isPath(footprint) && !footprint.IsWide() &&
			(!isWritten[g.getFirst(index).Key] || bytes.ContainsRune(footprint.Key, '?')) {
			// It may list or select the paths below.
			footprint = new(*footprint)
			footprint.Key, _, _ = bytes.Cut(footprint.Key, []byte("?"))
			footprint.Extent, footprint.Field = protocol.ExtentSubtree, nil
		}
		if footprint.Extent == protocol.ExtentComponent || g.getFirst(index).hasFlag(flagOpaque) {
			global = append(global, index)
		} else {
			targets, others = append(targets, &target{footprint, index}), append(others, index)
		}
	}
	slices.SortStableFunc(global, func(first, second int32) int {
		return cmp.Compare(g.getFirst(second).Key,
			g.getFirst(first).Key)
	}) // opaque requests last
	for _, index := range global {
		if added := g.addOverlap([]int32{index}, others, false); added != nil {
			added.isCertain = true
		}
		if !g.getFirst(index).hasFlag(flagOpaque) {
			others = append(others, index)
		}
	}
	for _, namespace := range groupBy(targets, func(current *target) string { return string(current.Namespace) }) {
		g.addNamespaceOverlaps(namespace)
	}
}

func isPath(footprint *protocol.Operation) bool { return bytes.HasPrefix(footprint.Key, []byte("/")) }

// class is a footprint, the regions that it stands for, and the targets that may overlap it.
type class struct {
	footprint  *protocol.Operation
	regions    []int32
	candidates []*target
	// cost is the number of operations of the candidates.
	cost int
}

// The overlaps of a namespace may hold each operation overlapsPerOperation times, and minOverlapBudget
// operations besides. The footprints that do not fit are widened to the namespace, never dropped.
const overlapsPerOperation, minOverlapBudget = 16, 1 << 18

func (g *group) addNamespaceOverlaps(targets []*target) {
	if !slices.ContainsFunc(targets, func(current *target) bool {
		return current.IsWide() ||
			current.KeyColumns != targets[0].KeyColumns
	}) {
		return
	}
	classes, operationCount := g.listClasses(targets)
	classes = g.mergeListings(classes)
	slices.SortStableFunc(classes, func(first, second class) int { return cmp.Compare(first.cost, second.cost) })
	budget := overlapsPerOperation*operationCount + minOverlapBudget
	for len(classes) > 0 && classes[0].cost <= budget {
		if added := g.addClassOverlap(classes[0]); added != nil {
			added.isCertain = classes[0].footprint.IsWide() && len(classes[0].footprint.Constraints) == 0 &&
				g.getFirst(classes[0].regions[0]).hasFlag(flagWide)
		}
		budget, classes = budget-classes[0].cost, classes[1:]
	}
	byField := groupBy(classes, func(current class) string { return string(current.footprint.Field) })
	if len(byField) > overlapsPerOperation {
		byField = [][]class{classes}
	}
	for _, merged := range byField {
		widened := class{footprint: &protocol.Operation{Namespace: targets[0].Namespace, Field: merged[0].footprint.Field},
			candidates: targets}
		for _, current := range merged {
			if widened.regions = append(widened.regions, current.regions...); !bytes.Equal(current.footprint.Field,
				widened.footprint.Field) {
				widened.footprint.Field = nil
			}
		}
		g.addClassOverlap(widened)
	}
}

func (g *group) addClassOverlap(current class) *regionSet {
	var overlapping []int32
	for _, candidate := range current.candidates {
		if protocol.MayOverlap(current.footprint, candidate.Operation) {
			overlapping = append(overlapping, candidate.region)
		}
	}
	return g.addOverlap(current.regions, overlapping, g.isListing(current))
}

// isListing reports whether a class holds URLs that may list or select the paths below them.
func (g *group) isListing(current class) bool {
	return current.footprint.Extent == protocol.ExtentSubtree && !g.getFirst(current.regions[0]).hasFlag(flagWide)
}

// mergeListings gives the queries of one path one overlap, if separate ones would be large. A query may then follow a write only through another query.
func (g *group) mergeListings(classes []class) (merged []class) {
	for _, same := range groupBy(classes, func(current class) string { return string(current.footprint.Key) }) {
		listings := slices.DeleteFunc(slices.Clone(same), func(current class) bool { return !g.isListing(current) })
		if len(listings) < 2 || len(listings)*listings[0].cost <= minOverlapBudget/overlapsPerOperation {
			merged = append(merged, same...)
			continue
		}
		for _, other := range listings[1:] {
			listings[0].regions = append(listings[0].regions, other.regions...)
		}
		merged = append(append(merged, listings[0]), slices.DeleteFunc(same, g.isListing)...)
	}
	return merged
}

// listClasses sorts the targets of a namespace so that the candidates of each class follow it, which finds each overlap once.
func (g *group) listClasses(targets []*target) (classes []class, operationCount int) {
	costs := map[string]int{} // by KeyColumns
	for _, current := range targets {
		costs[current.KeyColumns] += len(g.getOperations(&g.regions[current.region]))
	}
	isNamespace := func(current *target) bool { return len(current.Key) == 0 && current.Extent == protocol.ExtentKey }
	compareBools := func(first, second bool) int {
		switch {
		case first == second:
			return 0
		case first:
			return -1
		default:
			return 1
		}
	}
	slices.SortFunc(targets, func(first, second *target) int {
		if first.KeyColumns != second.KeyColumns || isNamespace(first) != isNamespace(second) {
			return cmp.Or(compareBools(isNamespace(first), isNamespace(second)),
				cmp.Compare(costs[first.KeyColumns], costs[second.KeyColumns]), cmp.Compare(first.KeyColumns, second.KeyColumns))
		}
		if order := bytes.Compare(first.Key, second.Key); order != 0 {
			return order
		}
		return cmp.Or(compareBools(first.IsWide(), second.IsWide()), cmp.Compare(first.region, second.region))
	})
	totals := make([]int, len(targets)+1)
	for position, current := range targets {
		totals[position+1] = totals[position] + len(g.getOperations(&g.regions[current.region]))
	}
	addClass := func(footprint *protocol.Operation, regions []int32, start, end int) {
		if start < end {
			classes = append(classes, class{footprint, regions, targets[start:end], totals[end] - totals[start]})
		}
	}
	for start, end := 0, 0; start < len(targets); start = end {
		if end++; isNamespace(targets[start]) {
			addClass(targets[start].Operation, []int32{targets[start].region}, end, len(targets))
			continue
		}
		for end < len(targets) && targets[end].KeyColumns == targets[start].KeyColumns {
			end++
		}
		for position := start; position < end; position++ {
			if current := targets[position]; current.IsWide() {
				count := sort.Search(end-position-1, func(offset int) bool { return isPastEnd(current, targets[position+1+offset].Key) })
				addClass(current.Operation, []int32{current.region}, position+1, position+1+count)
			}
		}
		// Keys of different columns may name the same row.
		for _, field := range groupBy(targets[start:end], func(current *target) string { return string(current.Field) }) {
			regions := make([]int32, len(field))
			for position, current := range field {
				regions[position] = current.region
			}
			addClass(&protocol.Operation{Namespace: field[0].Namespace, Field: field[0].Field}, regions, end, len(targets))
		}
	}
	return classes, totals[len(targets)]
}

// isPastEnd reports whether key, which is not less than wide.Key, is greater than every key of wide.
func isPastEnd(wide *target, key []byte) bool {
	if wide.Extent == protocol.ExtentRange {
		return len(wide.KeyEnd) > 0 && bytes.Compare(key, wide.KeyEnd) >= 0
	}
	return !bytes.HasPrefix(key, wide.Key)
}

// addDerivedOverlaps makes every mutation of the component a possible write of the regions that
// changed without one, and of those that may be a view: no write touches their table or collection.
func (o *Orderer) addDerivedOverlaps(changed []int32) {
	g := &o.group
	families, isWritten := make([]family, len(g.regions)), map[family]bool{}
	for index := range g.regions {
		if families[index] = getFamily(o.getFootprint(int32(index))); g.regions[index].hasMutation {
			isWritten[families[index]] = true
		}
	}
	var derived, written []int32
	for index := range int32(len(g.regions)) {
		current := &g.regions[index]
		if first := g.getFirst(index); !families[index].hasData() || first.hasFlag(flagDescendants) ||
			!current.hasMutation && isReferenceCheck(g.getOperations(current)) {
			continue
		}
		if _, hasChanged := slices.BinarySearch(changed, index); hasChanged ||
			!isWritten[families[index]] && !o.hasDirectOverlap(current) && !g.getFirst(index).hasFlag(flagListed) {
			derived, current.acceptsIndirect = append(derived, index), true
		}
		if current.hasMutation {
			written = append(written, index)
		}
	}
	g.addOverlap(derived, written, true)
}

// addTriggerOverlaps makes every mutation of the component a possible write of the regions that a configured trigger writes.
func (o *Orderer) addTriggerOverlaps() {
	g := &o.group
	var targets, written []int32
	for index := range int32(len(g.regions)) {
		if !getFamily(o.getFootprint(index)).hasData() {
			continue
		}
		if o.context.listRefuted(g.getFirst(index))&NoTrigger != 0 {
			targets = append(targets, index)
		}
		if g.regions[index].hasMutation {
			written = append(written, index)
		}
	}
	g.addOverlap(targets, written, true)
}

// isReferenceCheck reports whether the operations only stand for checks that the server may have made. Their key need not exist.
func isReferenceCheck(operations []Operation) bool {
	return !slices.ContainsFunc(operations, func(read Operation) bool { return !read.hasFlag(flagIndirect) || read.hasFlag(flagWide) })
}

// hasDirectOverlap reports whether a decoded mutation of another region says that it may write this one.
// One of the whole component, such as the call of an unknown function, says nothing about which tables are views.
func (o *Orderer) hasDirectOverlap(current *region) bool {
	g := &o.group
	return slices.ContainsFunc(current.sets, func(setIndex int32) bool {
		mutations := g.regionSets[setIndex^1].mutations.direct.indexes
		return len(mutations) > 0 && !g.operations[mutations[0]].hasFlag(flagOpaque) &&
			o.context.getFootprint(&g.operations[mutations[0]]).Extent != protocol.ExtentComponent
	})
}
