package spill

import (
	"bytes"
	"iter"
	"slices"
	"sort"
	"unsafe"
)

const (
	// blockSize and maxBlockRecordCount bound the write buffer of a list, and the read buffer of a cursor.
	blockSize           = 16 << 10
	maxBlockRecordCount = 1024
)

// block is a run of packed records, in memory or in a file.
type block struct {
	content []byte
	file    *temporaryFile
	offset  int64
	// The block has the records [first, first+count).
	first       int
	count, size int32
}

// List is a sequence of records. T must not contain pointers. A List has one writer,
// and may be read concurrently once that has finished. The zero List is empty.
type List[T any] struct {
	tail        []T
	blocks      []block
	sealedCount int
}

// GetRecordSize returns the size of T in bytes.
func GetRecordSize[T any]() int {
	var record T
	return int(unsafe.Sizeof(record))
}

func getBlockRecordCount[T any]() int { return min(blockSize/GetRecordSize[T](), maxBlockRecordCount) }

// Append adds a record.
func (l *List[T]) Append(store *Store, record T) { *l.AddRecord(store) = record }

// AddRecord adds a record of arbitrary content, which the caller overwrites before the next call.
func (l *List[T]) AddRecord(store *Store) *T {
	if len(l.tail) == cap(l.tail) {
		l.growTail(store)
	}
	l.tail = l.tail[:len(l.tail)+1]
	return &l.tail[len(l.tail)-1]
}

func (l *List[T]) growTail(store *Store) {
	const growthFactor = 4
	if maxCount := getBlockRecordCount[T](); len(l.tail) < maxCount {
		l.tail = append(make([]T, 0, min(growthFactor*len(l.tail)+1, maxCount)), l.tail...)
	} else {
		l.sealTail(store)
	}
}

// Flush frees the write buffer. Call it when a list will not grow for a long time.
func (l *List[T]) Flush(store *Store) {
	const maxIdleSize = 512 // packing a smaller buffer would not save memory
	if cap(l.tail)*GetRecordSize[T]() <= maxIdleSize {
		return
	}
	if len(l.tail) > 0 {
		l.sealTail(store)
	}
	l.tail = nil
}

func (l *List[T]) sealTail(store *Store) {
	if store.isUnpacked {
		records := slices.Clone(l.tail)
		content := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(records))), len(records)*GetRecordSize[T]())
		l.blocks = append(l.blocks, block{content: content, first: l.sealedCount, count: int32(len(records))})
		l.sealedCount, l.tail = l.sealedCount+len(records), l.tail[:0]
		return
	}
	var buffer [maxPackedSize]byte
	words, columnCount := viewWords(l.tail)
	packed := packColumns(&buffer, words, columnCount)
	sealed := block{first: l.sealedCount, count: int32(len(l.tail)), size: int32(len(packed))}
	if store.reserveMemory(len(packed)) {
		sealed.content = bytes.Clone(packed)
	} else {
		sealed.file, sealed.offset = store.writeBlock(packed)
	}
	l.blocks, l.sealedCount, l.tail = append(l.blocks, sealed), l.sealedCount+len(l.tail), l.tail[:0]
}

// GetCount returns the number of records.
func (l *List[T]) GetCount() int { return l.sealedCount + len(l.tail) }

// CopyRecords fills records with those from first on, which the list must have. It returns
// false after an I/O error.
func (l *List[T]) CopyRecords(store *Store, records []T, first int) bool {
	blocks := l.blocks[l.findBlock(first):]
	for ; len(records) > 0 && len(blocks) > 0; blocks = blocks[1:] {
		count := min(len(records), blocks[0].first+int(blocks[0].count)-first)
		if !readRecords(store, &blocks[0], first, records[:count]) {
			return false
		}
		records, first = records[count:], first+count
	}
	if len(records) > 0 {
		copy(records, l.tail[first-l.sealedCount:])
	}
	return true
}

// MoveRecords appends all records to records, and empties the list. The store keeps an error.
func (l *List[T]) MoveRecords(store *Store, records []T) []T {
	if count := l.GetCount(); count > 0 {
		records = slices.Grow(records, count)[:len(records)+count]
		l.CopyRecords(store, records[len(records)-count:], 0)
		*l = List[T]{}
	}
	return records
}

// findBlock returns the index of the block that has a record, or the number of blocks.
func (l *List[T]) findBlock(record int) int {
	return sort.Search(len(l.blocks), func(index int) bool { return l.blocks[index].first+int(l.blocks[index].count) > record })
}

// viewRecords returns the records from first on of a block of NewMemoryStore.
func viewRecords[T any](source *block, first int) []T {
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(source.content))), source.count)[first-source.first:]
}

// readRecords unpacks a part of one block.
func readRecords[T any](store *Store, source *block, first int, records []T) bool {
	if store.isUnpacked {
		copy(records, viewRecords[T](source, first))
		return true
	}
	words, columnCount := viewWords(records)
	if source.content != nil {
		unpackColumns(words, columnCount, source.content, first-source.first, int(source.count))
		return true
	}
	var buffer [maxPackedSize]byte
	if store.setError(source.file.readAt(buffer[:source.size], source.offset)); store.firstError.Load() != nil {
		return false
	}
	unpackColumns(words, columnCount, buffer[:source.size], first-source.first, int(source.count))
	return true
}

// All iterates over the records. Each pointer is valid until the next iteration.
func (l *List[T]) All(store *Store) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		var cursor Cursor[T]
		for cursor.SetRange(store, l, 0, l.GetCount()); cursor.Peek() != nil && yield(cursor.Peek()); {
			cursor.Advance()
		}
	}
}

// Cursor reads a List sequentially.
type Cursor[T any] struct {
	// The records unread[position:] are followed by [next, end).
	unread     []T
	position   int
	next, end  int
	store      *Store
	list       *List[T]
	blockIndex int
	records    []T
}

// SetRange makes the cursor read the records [first, end) of list, as far as it has them.
func (c *Cursor[T]) SetRange(store *Store, list *List[T], first, end int) {
	*c = Cursor[T]{store: store, list: list, blockIndex: list.findBlock(first), next: first, end: min(end, list.GetCount()), records: c.records}
}

// Peek returns the current record, which is valid until Advance, or nil at the end.
func (c *Cursor[T]) Peek() *T {
	if c.position < len(c.unread) || len(c.ReadBatch()) > 0 {
		return &c.unread[c.position]
	}
	return nil
}

// Advance moves past the record that Peek returned.
func (c *Cursor[T]) Advance() { c.position++ }

// ReadBatch skips to the next block and returns its records, which are valid until the next call.
// It returns none at the end, or after an I/O error.
func (c *Cursor[T]) ReadBatch() []T {
	switch c.unread, c.position = nil, 0; {
	case c.next >= c.end:
	case c.blockIndex == len(c.list.blocks):
		c.unread = c.list.tail[c.next-c.list.sealedCount : c.end-c.list.sealedCount]
	default:
		source := &c.list.blocks[c.blockIndex]
		count := min(source.first+int(source.count), c.end) - c.next
		if c.store.isUnpacked {
			c.unread, c.blockIndex = viewRecords[T](source, c.next)[:count], c.blockIndex+1
		} else if c.records = slices.Grow(c.records[:0], count)[:count]; readRecords(c.store, source, c.next, c.records) {
			c.unread, c.blockIndex = c.records, c.blockIndex+1
		} else {
			c.next = c.end
		}
	}
	c.next += len(c.unread)
	return c.unread
}

// Clone returns an independent cursor at the same record. It is valid until c reads another block.
func (c *Cursor[T]) Clone() Cursor[T] {
	cloned := *c
	cloned.records = nil
	return cloned
}
