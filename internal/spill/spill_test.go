package spill_test

import (
	"os"
	"path/filepath"
	"testing"

	"reprise/internal/spill"
)

func TestPartitionsKeepTheirRecordsInOrder(t *testing.T) {
	const recordCount, partitionCount = 100_000, 3
	for _, memoryBudget := range []int64{0, 100 << 10, 1 << 30} {
		directory := t.TempDir()
		store := spill.NewStore(directory, memoryBudget)
		partitions := spill.NewPartitions[uint32](store, 2, partitionCount)
		for record := range uint32(recordCount) {
			partitions.Append(int(2*record/recordCount), record, &record)
		}
		partitions.Flush(0)
		for partition := range partitionCount {
			expected := uint32(partition)
			for record := range partitions.All(partition) {
				if *record != expected {
					t.Fatalf("budget %d: read %d, expected %d", memoryBudget, *record, expected)
				}
				expected += partitionCount
			}
			if count := partitions.GetCount(partition); expected < recordCount || count != int(expected)/partitionCount {
				t.Errorf("budget %d: partition %d ends before %d and counts %d", memoryBudget, partition, expected, count)
			}
		}
		if entries, _ := os.ReadDir(directory); len(entries) > 0 || store.Close() != nil {
			t.Errorf("budget %d: the directory has %v and the error is %v", memoryBudget, entries, store.GetError())
		}
	}
}

func TestErrorIsSticky(t *testing.T) {
	store := spill.NewStore(filepath.Join(t.TempDir(), "missing"), 0)
	var list spill.List[uint64]
	list.AppendAll(store, make([]uint64, 1<<20))
	if cursor := list.NewCursor(store); cursor.Peek() != nil || store.Close() == nil {
		t.Error("a list that could not be written reads without an error")
	}
}
