package infer

import (
	"cmp"
	"math"
	"slices"
)

// Sorter sorts operations by Start, as the rules need them. A caller may sort the parts of a
// large group in parallel beforehand. The zero Sorter is ready for use.
type Sorter struct {
	keys    []sortKey
	offsets []int32
	times   []int64
}

// maxInsertionCount is the length up to which insertion is the fastest sort.
const maxInsertionCount = 12

// SortOperations breaks ties by node, so that the result does not depend on the order of input.
func (s *Sorter) SortOperations(operations []Operation) {
	const maxDirectCount = 4
	if len(operations) <= maxDirectCount {
		for end := 1; end < len(operations); end++ {
			for index := end; index > 0 && compareStarts(&operations[index], &operations[index-1]) < 0; index-- {
				operations[index], operations[index-1] = operations[index-1], operations[index]
			}
		}
		return
	}
	s.distributeKeys(len(operations), func(index int) int64 { return operations[index].Start })
	start := int32(0)
	for _, end := range s.offsets {
		if end-start > 1 {
			sortByTime(s.keys[start:end], operations)
		}
		start = end
	}
	// Apply the permutation one cycle at a time, so that a large group is not copied.
	for start := range s.keys {
		if s.keys[start].index == int32(start) {
			continue
		}
		displaced, index := operations[start], int32(start)
		for source := s.keys[index].index; source != int32(start); source = s.keys[index].index {
			operations[index], s.keys[index].index = operations[source], index
			index = source
		}
		operations[index], s.keys[index].index = displaced, index
	}
}

// distributeKeys is a counting sort into one range of time for each element. It leaves the end of each range in s.offsets.
func (s *Sorter) distributeKeys(count int, getTime func(index int) int64) {
	s.keys, s.offsets, s.times = slices.Grow(s.keys[:0], count)[:count], slices.Grow(s.offsets[:0], count)[:count],
		slices.Grow(s.times[:0], count)[:count]
	first, last := int64(math.MaxInt64), int64(math.MinInt64)
	for index := range s.times {
		s.times[index] = getTime(index)
		first, last = min(first, s.times[index]), max(last, s.times[index])
	}
	rangesPerNanosecond := float64(count-1) / (float64(uint64(last-first)) + 1)
	findRange := func(time int64) int { return int(float64(uint64(time-first)) * rangesPerNanosecond) }
	clear(s.offsets)
	for _, time := range s.times {
		s.offsets[findRange(time)]++
	}
	total := int32(0)
	for index, count := range s.offsets {
		s.offsets[index], total = total, total+count
	}
	for index, time := range s.times {
		offset := &s.offsets[findRange(time)]
		s.keys[*offset] = sortKey{time, int32(index)}
		*offset++
	}
}

// sortKey is a time, or another rank, of the operation at index.
type sortKey struct {
	time  int64
	index int32
}

func isKeyLess(first, second sortKey, operations []Operation) bool {
	return first.time < second.time || first.time == second.time && compareNodes(&operations[first.index], &operations[second.index]) < 0
}

// sortByTime breaks ties by node.
func sortByTime(keys []sortKey, operations []Operation) {
	if len(keys) > maxInsertionCount {
		slices.SortFunc(keys, func(first, second sortKey) int {
			if first.time != second.time {
				return cmp.Compare(first.time, second.time)
			}
			return compareNodes(&operations[first.index], &operations[second.index])
		})
		return
	}
	for end := 1; end < len(keys); end++ {
		inserted, index := keys[end], end
		for ; index > 0 && isKeyLess(inserted, keys[index-1], operations); index-- {
			keys[index] = keys[index-1]
		}
		keys[index] = inserted
	}
}

func compareStarts(first, second *Operation) int {
	if first.Start != second.Start {
		return cmp.Compare(first.Start, second.Start)
	}
	return compareNodes(first, second)
}

// compareNodes also orders the reads of a snapshot, which share one node.
func compareNodes(first, second *Operation) int {
	if first.Node == second.Node {
		return cmp.Or(cmp.Compare(first.Key, second.Key), cmp.Compare(first.Field, second.Field),
			cmp.Compare(first.Observed, second.Observed))
	}
	return cmp.Or(cmp.Compare(first.Process, second.Process), cmp.Compare(first.Request, second.Request),
		cmp.Compare(first.Effect, second.Effect))
}

// sortNearlySorted is sortByTime for keys that are mostly close to their final position.
func sortNearlySorted(keys []sortKey, operations []Operation) {
	const movesPerKey = 32
	moveCount := 0
	for end := 1; end < len(keys); end++ {
		inserted, index := keys[end], end
		for ; index > 0 && isKeyLess(inserted, keys[index-1], operations); index-- {
			keys[index] = keys[index-1]
		}
		if keys[index], moveCount = inserted, moveCount+end-index; moveCount > movesPerKey*len(keys) {
			sortByTime(keys, operations)
			return
		}
	}
}
