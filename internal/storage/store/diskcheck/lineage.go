package diskcheck

import (
	"cmp"
	"slices"

	"reprise/internal/storage/storerpc"
)

// maxEntriesPerStore bounds a lineage. A disk that has missed that many starts of both peers counts as forked.
const maxEntriesPerStore = 1024

// MergeLineages returns the highest entry of each incarnation, for the latest maxEntriesPerStore of each store.
func MergeLineages(first, second []storerpc.LineageEntry) []storerpc.LineageEntry {
	merged := slices.Concat(first, second)
	slices.SortFunc(merged, func(a, b storerpc.LineageEntry) int {
		return cmp.Or(cmp.Compare(b.StartTime, a.StartTime), cmp.Compare(a.Incarnation, b.Incarnation), cmp.Compare(b.Sequence, a.Sequence))
	})
	merged = slices.CompactFunc(merged, func(a, b storerpc.LineageEntry) bool { return a.Incarnation == b.Incarnation })
	kept, counts := merged[:0], map[string]int{}
	for _, entry := range merged {
		if counts[entry.StoreName]++; counts[entry.StoreName] <= maxEntriesPerStore {
			kept = append(kept, entry)
		}
	}
	return kept
}

// isForked reports whether own proves that a disk has had data which the lineage included lacks.
// If that has dropped the entries of one store, which has started too often since, those of the other decide.
func isForked(own, included []storerpc.LineageEntry) bool {
	sequences := map[uint64]uint64{}
	for _, entry := range included {
		sequences[entry.Incarnation] = entry.Sequence
	}
	isIncluded := func(entry storerpc.LineageEntry) bool {
		sequence, isKnown := sequences[entry.Incarnation]
		return isKnown && sequence >= entry.Sequence
	}
	return len(own) > 0 && (!slices.ContainsFunc(own, isIncluded) || !slices.Equal(MergeLineages(included, own), included))
}
