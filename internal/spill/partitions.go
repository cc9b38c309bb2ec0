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
	if p.lists[writer] == nil {
		p.lists[writer] = make([]List[T], p.count)
	}
	p.lists[writer][key%uint32(p.count)].Append(p.store, *record)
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

// All iterates over a partition. Each pointer is valid until the next iteration.
func (p *Partitions[T]) All(partition int) iter.Seq[*T] { return p.AllOfWriters(partition, 0, 1) }

// AllOfWriters is All for the records of the writers first, first+stride and so on.
func (p *Partitions[T]) AllOfWriters(partition, first, stride int) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		var cursor Cursor[T]
		for writer := first; writer < len(p.lists); writer += stride {
			lists := p.lists[writer]
			if lists == nil {
				continue
			}
			cursor.SetRange(p.store, &lists[partition], 0, lists[partition].GetCount())
			if !cursor.yieldRecords(yield) {
				return
			}
		}
	}
}

// Discard frees the memory of a partition, which becomes empty.
func (p *Partitions[T]) Discard(partition int) {
	for _, lists := range p.lists {
		if lists != nil {
			lists[partition] = List[T]{}
		}
	}
}
