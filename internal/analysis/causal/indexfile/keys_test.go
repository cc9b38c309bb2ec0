package indexfile

import (
	"maps"
	"slices"
	"testing"

	"reprise/internal/analysis/protocol"
)

func encodeExampleKeyIndex() (footprints, users []byte) {
	wide := &protocol.Operation{Namespace: []byte("ports"), Extent: protocol.ExtentPrefix}
	wide.Constraints = []protocol.Constraint{{Column: "vlan", Values: [][]byte{[]byte("10")}}}
	byPosition := make([][]byte, 301)
	for footprint, positions := range map[string][]uint32{
		string(AppendFootprint(nil, 1, &protocol.Operation{Key: []byte("a")})): {0, 300},
		string(AppendFootprint(nil, 2, wide)):                                  {1, 2, 2},
		string(AppendFootprint(nil, 3, nil)):                                   {2, 5},
	} {
		for _, position := range positions {
			byPosition[position] = appendText(byPosition[position], footprint)
		}
	}
	return EncodeKeyIndex(byPosition)
}

func TestKeyIndexListsTheUsersOfSelectedFootprints(t *testing.T) {
	footprints, users := encodeExampleKeyIndex()
	indexes := SelectFootprints(footprints, func(_ uint64, footprint *protocol.Operation) bool {
		return footprint == nil || len(footprint.Constraints) == 1 && string(footprint.Constraints[0].Values[0]) == "10"
	})
	if actual, expected := slices.Sorted(maps.Keys(ListUsers(users, indexes))), []uint32{1, 2, 5}; !slices.Equal(actual, expected) {
		t.Errorf("the users are %v, expected %v", actual, expected)
	}
}

func FuzzKeyIndex(f *testing.F) {
	footprints, users := encodeExampleKeyIndex()
	f.Add(footprints, users)
	f.Fuzz(func(_ *testing.T, footprints, users []byte) {
		SummarizeKeys(footprints)
		KeySummary(users).MayHaveText(string(footprints))
		ListUsers(users, SelectFootprints(footprints, func(uint64, *protocol.Operation) bool { return true }))
	})
}
