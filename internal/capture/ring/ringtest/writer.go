// Package ringtest writes rings as the shim does, for tests and load generators. It never
// stalls: a record that finds no free chunk is dropped at once.
package ringtest

import (
	"math/bits"
	"sync/atomic"

	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

// Writer is one process of a ring.
type Writer struct {
	mapping    ring.Mapping
	number     uint32 // the agent may zero the header once the process has ended
	chunk      int
	header     *ring.ChunkHeader
	offset     int
	record     []byte
	childCount uint64
}

// NewRootWriter returns the first process of a new ring. Its first event must be a KindStart.
func NewRootWriter(mapping ring.Mapping) *Writer {
	return &Writer{mapping: mapping, number: event.RootProcess, header: mapping.GetChunkHeader(0)}
}

// GetNumber returns the event.ProcessKey.Number of the process.
func (w *Writer) GetNumber() uint32 { return w.number }

// GetPosition returns the counts of the events so far, dropped ones included.
func (w *Writer) GetPosition() ring.Position {
	return ring.Position{EventCount: w.header.EventCount, AccessCount: w.header.AccessCount}
}

// WriteEvent sets e.Index and e.Access, appends the record and reports whether it fit.
func (w *Writer) WriteEvent(e *event.Event) bool {
	before := w.GetPosition()
	e.Index = before.EventCount
	atomic.StoreUint64(&w.header.EventCount, before.EventCount+1)
	switch e.Kind {
	case event.KindEntry:
		e.Access = atomic.AddUint64(&w.header.AccessCount, 1)
	case event.KindExit:
		e.Access = before.AccessCount
	case event.KindEnd:
		atomic.StoreInt32(&w.header.ExitStatus, int32(e.Result))
	default:
	}
	w.record = ring.AppendRecord(w.record[:0], e)
	for remaining := w.record; len(remaining) != 0; {
		if w.offset == ring.ChunkCapacity && !w.switchChunk() {
			atomic.AddUint64(&w.header.DroppedCount, 1)
			return false
		}
		if len(remaining) == len(w.record) && w.header.FirstRecordOffset == ring.NoRecord {
			w.header.FirstEventIndex, w.header.FirstAccessCount = before.EventCount, before.AccessCount
			atomic.StoreUint32(&w.header.FirstRecordOffset, uint32(w.offset))
		}
		copied := copy(w.mapping.GetChunkData(w.chunk)[w.offset:], remaining)
		w.offset, remaining = w.offset+copied, remaining[copied:]
		atomic.StoreUint32(&w.header.Committed, uint32(w.offset))
	}
	return true
}

func (w *Writer) switchChunk() bool {
	previous := w.header
	next := ring.ChunkHeader{Process: previous.Process, Sequence: previous.Sequence + 1, PID: previous.PID,
		ParentProcess: previous.ParentProcess, AfterOverflow: uint32(min(previous.DroppedCount, 1)),
		EventCount: previous.EventCount, AccessCount: previous.AccessCount, ExitStatus: previous.ExitStatus}
	if !w.openChunk(next) {
		return false
	}
	atomic.StoreUint32(&previous.State, ring.ChunkClosed)
	return true
}

func (w *Writer) openChunk(initial ring.ChunkHeader) bool {
	control := w.mapping.GetHeader()
	for word := 0; word < len(control.Claimed); {
		free := ^atomic.LoadUint64(&control.Claimed[word])
		chunk, bit := word*64+bits.TrailingZeros64(free), free&-free
		switch {
		case free == 0:
			word++
		case chunk >= int(atomic.LoadUint32(&control.ChunkLimit)):
			return false
		case atomic.OrUint64(&control.Claimed[word], bit)&bit == 0:
			w.chunk, w.header, w.offset = chunk, w.mapping.GetChunkHeader(chunk), 0
			initial.FirstRecordOffset = ring.NoRecord
			*w.header = initial
			atomic.StoreUint32(&w.header.State, ring.ChunkOpen)
			return true
		}
	}
	return false
}

// PrepareFork claims the first chunk of a child, or counts a lost process and returns nil.
// The caller continues with the child's Start or FailFork.
func (w *Writer) PrepareFork() *Writer {
	control, child := w.mapping.GetHeader(), &Writer{mapping: w.mapping}
	child.number = atomic.AddUint32(&control.ProcessCount, 1)
	if !child.openChunk(ring.ChunkHeader{Process: child.number, ParentProcess: w.GetNumber(), ExitStatus: event.UnknownStatus}) {
		atomic.AddUint32(&control.LostProcessCount, 1)
		return nil
	}
	return child
}

// FailFork gives up the chunk of a child that was not created.
func (w *Writer) FailFork() { atomic.StoreUint32(&w.header.State, ring.ChunkClosed) }

// Start writes and returns the KindStart event. parent is nil for the root.
func (w *Writer) Start(parent *Writer, pid int) event.Event {
	atomic.StoreUint32(&w.header.PID, uint32(pid))
	start := event.Event{Kind: event.KindStart, Time: ring.GetMonotonicTime()}
	start.Arguments[event.StartPID] = uint64(pid)
	if parent != nil {
		parent.childCount++
		start.Arguments[event.StartParent], start.Arguments[event.StartOrdinal] = uint64(parent.GetNumber()), parent.childCount
		start.Arguments[event.StartForkAccess] = parent.GetPosition().AccessCount
	}
	w.WriteEvent(&start)
	return start
}
