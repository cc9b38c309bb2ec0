// Package ringtest writes rings as the shim does, for tests and load generators.
package ringtest

import (
	"sync/atomic"

	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

// Writer is one process of a ring.
type Writer struct {
	ring.Writer
	number     uint32 // the agent may zero the header once the process has ended
	childCount uint64
}

// NewRootWriter returns the first process of a new ring. Its first event must be a KindStart.
func NewRootWriter(mapping ring.Mapping) *Writer {
	return &Writer{Writer: *ring.NewWriter(mapping, 0), number: event.RootProcess}
}

// GetNumber returns the event.ProcessKey.Number of the process.
func (w *Writer) GetNumber() uint32 { return w.number }

// PrepareFork claims the first chunk of a child, or counts a lost process and returns nil.
// The caller continues with the child's Start or FailFork.
func (w *Writer) PrepareFork() *Writer {
	control, child := w.Mapping.GetHeader(), &Writer{Writer: ring.Writer{Mapping: w.Mapping}}
	child.number = atomic.AddUint32(&control.ProcessCount, 1)
	if !child.OpenChunk(ring.ChunkHeader{Process: child.number, ParentProcess: w.GetNumber(), ExitStatus: event.UnknownStatus}) {
		atomic.AddUint32(&control.LostProcessCount, 1)
		return nil
	}
	return child
}

// FailFork gives up the chunk of a child that was not created.
func (w *Writer) FailFork() { atomic.StoreUint32(&w.Header.State, ring.ChunkClosed) }

// Start writes and returns the KindStart event. parent is nil for the root.
func (w *Writer) Start(parent *Writer, pid int) event.Event {
	atomic.StoreUint32(&w.Header.PID, uint32(pid))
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
