package ring

import (
	"math/bits"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// Writer appends the records of one process as the shim does. It never stalls: a record that finds no free chunk is dropped at once.
type Writer struct {
	Mapping Mapping
	// Header is that of the open chunk.
	Header *ChunkHeader
	chunk  int
	record []byte
}

// NewWriter continues in an open chunk.
func NewWriter(mapping Mapping, chunk int) *Writer {
	return &Writer{Mapping: mapping, Header: mapping.GetChunkHeader(chunk), chunk: chunk}
}

// GetPosition returns the counts of the events so far, dropped ones included.
func (w *Writer) GetPosition() Position {
	return Position{EventCount: w.Header.EventCount, AccessCount: w.Header.AccessCount}
}

// WriteEvent sets e.Index and e.Access, appends the record and reports whether it fit.
func (w *Writer) WriteEvent(e *event.Event) bool {
	before, offset := w.GetPosition(), int(w.Header.Committed)
	e.Index = before.EventCount
	atomic.StoreUint64(&w.Header.EventCount, before.EventCount+1)
	switch e.Kind {
	case event.KindEntry:
		e.Access = atomic.AddUint64(&w.Header.AccessCount, 1)
	case event.KindExit:
		e.Access = before.AccessCount
	case event.KindEnd:
		atomic.StoreInt32(&w.Header.ExitStatus, int32(e.Result))
	default:
	}
	w.record = AppendRecord(w.record[:0], e)
	for remaining := w.record; len(remaining) != 0; {
		if offset == ChunkCapacity && !w.switchChunk() {
			atomic.AddUint64(&w.Header.DroppedCount, 1)
			return false
		}
		offset %= ChunkCapacity
		if len(remaining) == len(w.record) && w.Header.FirstRecordOffset == NoRecord {
			w.Header.FirstEventIndex, w.Header.FirstAccessCount = before.EventCount, before.AccessCount
			atomic.StoreUint32(&w.Header.FirstRecordOffset, uint32(offset))
		}
		copied := copy(w.Mapping.GetChunkData(w.chunk)[offset:], remaining)
		offset, remaining = offset+copied, remaining[copied:]
		atomic.StoreUint32(&w.Header.Committed, uint32(offset))
	}
	return true
}

func (w *Writer) switchChunk() bool {
	previous := w.Header
	next := *previous
	next.State, next.Committed, next.DroppedCount = ChunkFree, 0, 0
	next.Sequence, next.AfterOverflow = previous.Sequence+1, uint32(min(previous.DroppedCount, 1))
	if !w.OpenChunk(next) {
		return false
	}
	atomic.StoreUint32(&previous.State, ChunkClosed)
	return true
}

// OpenChunk claims a chunk and continues in it. It returns false if none is free.
func (w *Writer) OpenChunk(initial ChunkHeader) bool {
	control := w.Mapping.GetHeader()
	for word := 0; word < len(control.Claimed); {
		free := ^atomic.LoadUint64(&control.Claimed[word])
		chunk, bit := word*64+bits.TrailingZeros64(free), free&-free
		switch {
		case free == 0:
			word++
		case chunk >= int(atomic.LoadUint32(&control.ChunkLimit)):
			return false
		case atomic.OrUint64(&control.Claimed[word], bit)&bit != 0:
		case unix.Madvise(w.Mapping[HeaderSize+chunk*ChunkSize:][:ChunkSize], unix.MADV_POPULATE_WRITE) != nil:
			atomic.AndUint64(&control.Claimed[word], ^bit)
			return false
		default:
			w.chunk, w.Header = chunk, w.Mapping.GetChunkHeader(chunk)
			initial.FirstRecordOffset = NoRecord
			*w.Header = initial
			atomic.StoreUint32(&w.Header.State, ChunkOpen)
			return true
		}
	}
	return false
}
