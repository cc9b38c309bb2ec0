package spill_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"reprise/internal/base/spill"
)

func TestPartitionsKeepTheirRecordsInOrder(t *testing.T) {
	const recordCount, partitionCount = 6_000_000, 3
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
			for batch := range partitions.AllBatches(partition, 0, 1) {
				for _, record := range batch {
					if record != expected {
						t.Fatalf("budget %d: read %d, expected %d", memoryBudget, record, expected)
					}
					expected += partitionCount
				}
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

// Each column has another range, some of which wrap around zero.
func TestRecordsOfEveryWidthAndRange(t *testing.T) {
	type record [35]uint32
	random, store := rand.New(rand.NewPCG(1, 0)), spill.NewStore(t.TempDir(), 1<<20)
	var list spill.List[record]
	expected := make([]record, 120_000)
	for index := range expected {
		for column := range expected[index] {
			expected[index][column] = uint32(uint64(random.Uint32())>>column) - uint32(column%3)<<(column%2*30)
		}
		if list.Append(store, expected[index]); random.IntN(1000) == 0 {
			list.Flush(store)
		}
	}
	var cursor spill.Cursor[record]
	for range 1000 {
		first := len(expected) - 1 - random.IntN(len(expected)>>random.IntN(12))
		part := expected[first:min(first+random.IntN(500), len(expected))]
		copied, read := make([]record, len(part)), []record(nil)
		for cursor.SetRange(store, &list, first, first+len(part)); cursor.Peek() != nil; cursor.Advance() {
			read = append(read, *cursor.Peek())
		}
		if !list.CopyRecords(store, copied, first) || !slices.Equal(copied, part) || !slices.Equal(read, part) {
			t.Fatalf("the %d records from %d on differ", len(part), first)
		}
	}
	if err := store.Close(); err != nil {
		t.Error(err)
	}
}

func TestErrorIsSticky(t *testing.T) {
	store := spill.NewStore(filepath.Join("/dev/null", "missing"), 0)
	var list spill.List[uint64]
	for range 2 << 20 {
		list.Append(store, rand.Uint64())
	}
	if list.CopyRecords(store, make([]uint64, 1), 0) || store.Close() == nil {
		t.Error("a list that could not be written reads without an error")
	}
}

func BenchmarkAppendAndRead(b *testing.B) {
	type record [12]uint32
	records := make([]record, 100_000)
	b.SetBytes(int64(len(records) * spill.GetRecordSize[record]()))
	for b.Loop() {
		var list spill.List[record]
		store := spill.NewStore("", 1<<30)
		for index := range uint32(len(records)) {
			list.Append(store, record{index, 1, index * 77, index * 1000, index * 2654435761, index, index, index, 0, index * 99999, index})
		}
		list.CopyRecords(store, records, 0)
	}
}

func TestPackedRecordsAreRestored(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, count := range []int{0, 1, 1365, 1366, 5000} {
		records := make([][3]uint32, count)
		for index := range records {
			records[index] = [3]uint32{7, random.Uint32N(1 << 12), random.Uint32()}
		}
		packed := spill.AppendPacked([]byte("prefix"), records)[len("prefix"):]
		if actual := spill.UnpackRecords(make([][3]uint32, 2), packed); !slices.Equal(actual, records) || len(packed) > 6*count+100 {
			t.Errorf("%d records take %d bytes, and %d are restored or differ", count, len(packed), len(actual))
		}
	}
}
