package infer

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"

	"reprise/internal/base/spill"
)

type valueKey struct {
	value Digest
	index int32
}

// valueIndex finds the writes of a value. They are sorted by a hash bucket, then by value and index.
type valueIndex struct {
	writes []valueKey
	// Bucket b is writes[starts[b]:starts[b+1]].
	starts []int32
	shift  uint

	added, sorted spill.Buffer[valueKey]
	offsets       spill.Buffer[int32]
}

func (v *valueIndex) findBucket(value Digest) uint64 { return uint64(value) * goldenRatio >> v.shift }

// setWrites takes the writes by ascending index.
func (v *valueIndex) setWrites(writes []valueKey) {
	bitCount := bits.Len(uint(len(writes) / 2))
	v.shift, v.writes, v.starts = uint(64-bitCount), v.sorted.Resize(len(writes)), v.offsets.Resize(1<<bitCount+2)
	clear(v.starts)
	for _, write := range writes {
		v.starts[v.findBucket(write.value)+2]++
	}
	for bucket := 2; bucket < len(v.starts); bucket++ {
		v.starts[bucket] += v.starts[bucket-1]
	}
	for _, write := range writes {
		end := &v.starts[v.findBucket(write.value)+1]
		v.writes[*end] = write
		*end++
	}
	for bucket := range 1 << bitCount {
		if keys := v.writes[v.starts[bucket]:v.starts[bucket+1]]; len(keys) > 1 {
			sortValueKeys(keys)
		}
	}
}

func sortValueKeys(keys []valueKey) {
	if len(keys) > maxInsertionCount {
		slices.SortFunc(keys, func(first, second valueKey) int {
			return cmp.Or(cmp.Compare(first.value, second.value), cmp.Compare(first.index, second.index))
		})
		return
	}
	for end := 1; end < len(keys); end++ {
		for index := end; index > 0 && keys[index].value < keys[index-1].value; index-- {
			keys[index], keys[index-1] = keys[index-1], keys[index]
		}
	}
}

// listWrites returns the mutations that installed value, by Start.
func (v *valueIndex) listWrites(value Digest) []valueKey {
	bucket := v.findBucket(value)
	keys := v.writes[v.starts[bucket]:v.starts[bucket+1]]
	if len(keys) > maxInsertionCount {
		keys = keys[sort.Search(len(keys), func(position int) bool { return keys[position].value >= value }):]
		return keys[:sort.Search(len(keys), func(position int) bool { return keys[position].value > value })]
	}
	start, end := 0, 0
	for _, key := range keys {
		if key.value < value {
			start++
		}
		if key.value <= value {
			end++
		}
	}
	return keys[start:end]
}
