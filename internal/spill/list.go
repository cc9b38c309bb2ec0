package spill

import (
	"iter"
	"slices"
	"sort"
	"unsafe"
)

// blockSize is the size of the write buffer of a list, and of the read buffer of a cursor.
const blockSize = 16 << 10

// block is a run of records, in memory or in a file.
type block[T any] struct {
	records []T
	file    *temporaryFile
	offset  int64
	// The block has the records [first, first+count).
	first, count int
}

// List is a sequence of records. T must not contain pointers. A List has one writer,
// and may be read concurrently once that has finished. The zero List is empty.
type List[T any] struct {
	blocks      []block[T]
	tail        []T
	sealedCount int
}

func viewBytes[T any](records []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(records))), len(records)*GetRecordSize[T]())
}

// GetRecordSize returns the size of T in bytes.
func GetRecordSize[T any]() int {
	var record T
	return int(unsafe.Sizeof(record))
}

// Append adds a record.
func (l *List[T]) Append(store *Store, record T) {
	l.tail = append(l.tail, record)
	if (len(l.tail)+1)*GetRecordSize[T]() > blockSize {
		l.sealTail(store)
	}
}

// AppendAll adds records, and spills those beyond the memory budget with one write.
func (l *List[T]) AppendAll(store *Store, records []T) {
	l.Flush(store)
	var stored block[T]
	if store.reserveMemory(len(records) * GetRecordSize[T]()) {
		stored.records = slices.Clone(records)
	} else {
		stored.file, stored.offset = store.writeBlock(viewBytes(records))
	}
	if stored.first, stored.count = l.sealedCount, len(records); len(records) > 0 {
		l.blocks, l.sealedCount = append(l.blocks, stored), l.sealedCount+len(records)
	}
}

// Flush frees the write buffer. Call it when a list will not grow for a long time.
func (l *List[T]) Flush(store *Store) {
	if len(l.tail) > 0 {
		l.sealTail(store)
	}
	l.tail = nil
}

func (l *List[T]) sealTail(store *Store) {
	sealed := block[T]{first: l.sealedCount, count: len(l.tail)}
	if store.reserveMemory(cap(l.tail) * GetRecordSize[T]()) {
		sealed.records, l.tail = l.tail, make([]T, 0, len(l.tail))
	} else {
		sealed.file, sealed.offset = store.writeBlock(viewBytes(l.tail))
		l.tail = l.tail[:0]
	}
	l.blocks = append(l.blocks, sealed)
	l.sealedCount += sealed.count
}

// GetCount returns the number of records.
func (l *List[T]) GetCount() int { return l.sealedCount + len(l.tail) }

// NewCursor returns a cursor at the first record.
func (l *List[T]) NewCursor(store *Store) Cursor[T] {
	return Cursor[T]{store: store, list: l, end: l.GetCount()}
}

// All iterates over the records. Each pointer is valid until the next iteration.
func (l *List[T]) All(store *Store) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		cursor := l.NewCursor(store)
		cursor.yieldRecords(yield)
	}
}

// Cursor reads a List sequentially.
type Cursor[T any] struct {
	store      *Store
	list       *List[T]
	blockIndex int
	// The records [next, end) follow unread.
	next, end int
	unread    []T
	buffer    []T
}

// SetRange makes the cursor read the records [first, end) of list, as far as it has them.
func (c *Cursor[T]) SetRange(store *Store, list *List[T], first, end int) {
	blockIndex := sort.Search(len(list.blocks), func(index int) bool { return list.blocks[index].first+list.blocks[index].count > first })
	*c = Cursor[T]{store: store, list: list, blockIndex: blockIndex, next: first, end: min(end, list.GetCount()), buffer: c.buffer}
}

// Peek returns the current record, which is valid until Advance, or nil at the end.
func (c *Cursor[T]) Peek() *T {
	if len(c.unread) > 0 {
		return &c.unread[0]
	}
	return c.readBlock()
}

// Advance moves past the record that Peek returned.
func (c *Cursor[T]) Advance() { c.unread = c.unread[1:] }

func (c *Cursor[T]) yieldRecords(yield func(*T) bool) bool {
	for c.readBlock() != nil {
		for index := range c.unread {
			if !yield(&c.unread[index]) {
				return false
			}
		}
	}
	return true
}

// readBlock reads up to blockSize bytes of the block that has the record next.
func (c *Cursor[T]) readBlock() *T {
	if c.unread = nil; c.next >= c.end {
		return nil
	}
	source := &block[T]{records: c.list.tail, first: c.list.sealedCount, count: len(c.list.tail)}
	if c.blockIndex < len(c.list.blocks) {
		source = &c.list.blocks[c.blockIndex]
	}
	skippedCount := c.next - source.first
	count := min(source.count-skippedCount, c.end-c.next, blockSize/GetRecordSize[T]())
	if source.records != nil {
		c.unread = source.records[skippedCount:][:count]
	} else {
		c.buffer = slices.Grow(c.buffer[:0], count)[:count]
		if err := source.file.readAt(viewBytes(c.buffer), source.offset+int64(skippedCount*GetRecordSize[T]())); err != nil {
			c.store.setError(err)
			c.next = c.end
			return nil
		}
		c.unread = c.buffer
	}
	if c.next += count; skippedCount+count == source.count {
		c.blockIndex++
	}
	return &c.unread[0]
}
