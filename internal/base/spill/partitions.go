package spill

import "iter"

const cacheLineSize = 64

// Partitions distributes the records of several writers over numbered partitions.
type Partitions[T any] struct {
	store   *Store
	writers []partitionWriter[T]
	count   int
}

type partitionWriter[T any] struct {
	lists []List[T] // by partition
	// buffers has the write buffers of all lists, once one of them has needed its full size.
	// In huge pages, they take no page faults or TLB misses.
	buffers Buffer[T]
}

// NewPartitions returns partitionCount empty partitions. The caller flushes each writer, or calls Free.
func NewPartitions[T any](store *Store, writerCount, partitionCount int) *Partitions[T] {
	return &Partitions[T]{store: store, writers: make([]partitionWriter[T], writerCount), count: partitionCount}
}

// GetPartitionCount returns the number of partitions.
func (p *Partitions[T]) GetPartitionCount() int { return p.count }

// Append adds a record to the partition key modulo their number. Each writer is one goroutine.
func (p *Partitions[T]) Append(writer int, key uint32, record *T) {
	*p.AddRecord(writer, key) = *record
}

// AddRecord is Append for a record that the caller then fills in; see List.AddRecord.
func (p *Partitions[T]) AddRecord(writer int, key uint32) *T {
	owner, partition := &p.writers[writer], int(key%uint32(p.count))
	if owner.lists == nil {
		owner.lists = make([]List[T], p.count)
	}
	list := &owner.lists[partition]
	if len(list.tail) == cap(list.tail) {
		p.growBuffer(owner, partition)
	}
	list.tail = list.tail[:len(list.tail)+1]
	if ahead := len(list.tail) + cacheLineSize/GetRecordSize[T](); ahead < cap(list.tail) {
		Prefetch(&list.tail[:ahead+1][ahead])
	}
	return &list.tail[len(list.tail)-1]
}

func (p *Partitions[T]) growBuffer(owner *partitionWriter[T], partition int) {
	list, size := &owner.lists[partition], getBlockRecordCount[T]()
	if len(list.tail) == size {
		list.sealTail(p.store)
	} else if owner.buffers.records == nil {
		list.growTail(p.store)
		return
	}
	list.tail = append(owner.buffers.Resize(p.count * size)[partition*size:][:0:size], list.tail...)
}

// Flush frees the write buffers of a writer.
func (p *Partitions[T]) Flush(writer int) {
	owner := &p.writers[writer]
	for partition := range owner.lists {
		owner.lists[partition].Flush(p.store)
	}
	owner.buffers.Free()
}

// Free discards every record.
func (p *Partitions[T]) Free() {
	for writer := range p.writers {
		p.writers[writer].lists = nil
		p.writers[writer].buffers.Free()
	}
}

// GetCount returns the number of records in a partition.
func (p *Partitions[T]) GetCount(partition int) int {
	count := 0
	for writer := range p.writers {
		if lists := p.writers[writer].lists; lists != nil {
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
		for writer := first; writer < len(p.writers); writer += stride {
			if p.writers[writer].lists == nil {
				continue
			}
			list := &p.writers[writer].lists[partition]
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
	for writer := range p.writers {
		if lists := p.writers[writer].lists; lists != nil && lists[partition].CopyRecords(p.store, records[count:][:lists[partition].GetCount()], 0) {
			count += lists[partition].GetCount()
		}
	}
	return records[:count]
}

// Discard frees the memory of a partition, which becomes empty.
func (p *Partitions[T]) Discard(partition int) {
	for writer := range p.writers {
		if lists := p.writers[writer].lists; lists != nil {
			lists[partition] = List[T]{}
		}
	}
}
