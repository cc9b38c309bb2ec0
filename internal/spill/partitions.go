package spill

import "iter"

// Partitions distributes the records of several writers over numbered partitions.
type Partitions[T any] struct {
	store *Store
	lists [][]List[T] // by writer and partition
	count int
}

// NewPartitions returns partitionCount empty partitions.
func NewPartitions[T any](store *Store, writerCount, partitionCount int) *Partitions[T] {
	return &Partitions[T]{store: store, lists: make([][]List[T], writerCount), count: partitionCount}
}

// GetPartitionCount returns the number of partitions.
func (p *Partitions[T]) GetPartitionCount() int { return p.count }

// Append adds a record to the partition key modulo their number. Each writer is one goroutine.
func (p *Partitions[T]) Append(writer int, key uint32, record *T) {
	*p.AddRecord(writer, key) = *record
}

// AddRecord is Append for a record that the caller then fills in; see List.AddRecord.
func (p *Partitions[T]) AddRecord(writer int, key uint32) *T {
	if p.lists[writer] == nil {
		p.lists[writer] = make([]List[T], p.count)
	}
	return p.lists[writer][key%uint32(p.count)].AddRecord(p.store)
}

// Flush frees the write buffers of a writer.
func (p *Partitions[T]) Flush(writer int) {
	for partition := range p.lists[writer] {
		p.lists[writer][partition].Flush(p.store)
	}
}

// GetCount returns the number of records in a partition.
func (p *Partitions[T]) GetCount(partition int) int {
	count := 0
	for _, lists := range p.lists {
		if lists != nil {
			count += lists[partition].GetCount()
		}
	}
	return count
}

// AllBatches iterates over the records that the writers first, first+stride and so on have added
// to a partition. Each batch is valid until the next iteration.
func (p *Partitions[T]) AllBatches(partition, first, stride int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		var cursor Cursor[T]
		for writer := first; writer < len(p.lists); writer += stride {
			if p.lists[writer] == nil {
				continue
			}
			list := &p.lists[writer][partition]
			cursor.SetRange(p.store, list, 0, list.GetCount())
			for batch := cursor.ReadBatch(); len(batch) > 0; batch = cursor.ReadBatch() {
				if !yield(batch) {
					return
				}
			}
		}
	}
}

// CopyPartition fills records, of which there are GetCount. It returns those that it could read.
func (p *Partitions[T]) CopyPartition(partition int, records []T) []T {
	count := 0
	for _, lists := range p.lists {
		if lists != nil && lists[partition].CopyRecords(p.store, records[count:][:lists[partition].GetCount()], 0) {
			count += lists[partition].GetCount()
		}
	}
	return records[:count]
}

// Discard frees the memory of a partition, which becomes empty.
func (p *Partitions[T]) Discard(partition int) {
	for _, lists := range p.lists {
		if lists != nil {
			lists[partition] = List[T]{}
		}
	}
}
