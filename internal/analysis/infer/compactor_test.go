package infer

import (
	"math"
	"testing"

	"reprise/internal/analysis/protocol"
)

// CompactKey sets KeyPast.HasDropped for a queue above maxWholeCount although it keeps every unmatched push,
// so PrepareKey reads a DroppedValues to which no mutation was added.
func TestQueueWithOnlyUnmatchedPushesIsPreparedAfterCompaction(t *testing.T) {
	const pushCount = 2 * maxWholeCount
	operations := make([]Operation, pushCount)
	for index := range operations {
		element, start := contentBit|Digest(index+1), int64(index)*1000
		operations[index] = Operation{Key: 1, Kind: protocol.KindPush, Installed: element, Start: start, End: start + 10}
	}
	clock, dropped, past := &ClockCursor{HostClock: NewLocalClock()}, &DroppedValues{}, &KeyPast{}
	compactor := Compactor{
		GetClock: func(uint32) *ClockCursor { return clock }, SettledTime: pushCount * 1000,
		MayLag: []bool{false}, Dropped: dropped,
	}
	if operations = compactor.CompactKey(operations, past); len(operations) != pushCount {
		t.Fatalf("CompactKey kept %d pushes, expected %d", len(operations), pushCount)
	}
	element, start := operations[0].Installed, compactor.SettledTime+1000
	operations = append(operations,
		Operation{Key: 1, Kind: protocol.KindPop, Observed: element, Installed: element, Start: start, End: start + 10})

	preparer := KeyPreparer{CrossTimes: []int64{math.MinInt64}, Dropped: dropped}
	preparer.PrepareKey(operations, past, past.Time)

	if pop := &operations[pushCount]; pop.Observed != element {
		t.Errorf("the pop has Observed %#x, expected %#x", pop.Observed, element)
	}
}

func TestDroppedValuesMarksOnlyAddedValuesAsRepeated(t *testing.T) {
	const value = contentBit | 1
	var dropped DroppedValues
	reads := []Operation{{Key: 1, Kind: protocol.KindRead, Observed: value}}
	if dropped.MarkRepeated(reads); reads[0].hasFinding(findingRepeated) {
		t.Error("the zero DroppedValues set findingRepeated, expected an empty filter")
	}
	dropped.addMutation(&Operation{Key: 1, Kind: protocol.KindWrite, Installed: value})
	if dropped.MarkRepeated(reads); !reads[0].hasFinding(findingRepeated) {
		t.Error("findingRepeated is not set after addMutation of the observed value")
	}
}
