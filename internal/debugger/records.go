package debugger

import (
	"container/heap"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"reprise/internal/access"
	"reprise/internal/descriptor"
	"reprise/internal/event"
)

// Record is one step of a process as it is displayed: an access, an input, a gap or its end.
type Record struct {
	Process int
	// AccessNumber is the number of the access, or else of the last access that was entered.
	AccessNumber uint64
	// Access is nil unless the record is an access.
	Access *access.Access
	// Event is the input, gap or end if the record is not an access.
	Event *event.Event
	// Gap is the gap that Event stands for or implies, or nil.
	Gap *event.Gap
	// Description is what the access or input operated on, or nil.
	Description *descriptor.Description

	// answered is the last payload in the opposite direction of the description.
	answered  []byte
	monotonic int64
	reader    *recordReader
}

// GetTime returns when the record could first affect others or was affected by them: the
// entry of a send and the exit of any other access.
func (r *Record) GetTime() time.Time {
	if r.monotonic == 0 { // a gap before any event
		return r.reader.script.StartTime
	}
	return r.reader.clock.GetWallTime(r.monotonic)
}

// GetPlaintext returns the payload of a TLS read or write, and nil for other records.
func (r *Record) GetPlaintext() []byte {
	if r.Event != nil && r.Event.Kind == event.KindInput && (r.Event.Call == event.CallTLSRead || r.Event.Call == event.CallTLSWrite) {
		return r.Event.Buffers.Find(event.RolePayload)
	}
	return nil
}

// recordReader yields each access when it exits, so it never buffers behind a blocked thread.
type recordReader struct {
	reader       *access.Reader
	processIndex int
	script       *event.Script
	clock        *access.Clock
	monotonic    int64
	pending      []*access.Access
	queue        []Record
	queueOffset  int
	exchanges    exchangeTable
}

func (e *Engine) openRecords(ctx context.Context, processIndex int) (*recordReader, error) {
	reader, err := e.source.Open(ctx, processIndex)
	if err != nil {
		return nil, err
	}
	script := e.processes[processIndex].Script
	return &recordReader{reader: reader, processIndex: processIndex, script: script, clock: access.NewClock(e.log, script), exchanges: exchangeTable{}}, nil
}

// readRecord returns the next record, which is valid until the next call, or io.EOF.
func (r *recordReader) readRecord() (*Record, error) {
	for r.queueOffset == len(r.queue) {
		r.queue, r.queueOffset = r.queue[:0], 0
		current, currentAccess, err := r.reader.ReadEvent()
		switch {
		case errors.Is(err, io.EOF) && len(r.pending) > 0:
			r.enqueuePending(func(*access.Access) bool { return true })
		case err != nil:
			return nil, err
		default:
			r.applyEvent(current, currentAccess)
		}
	}
	r.queueOffset++
	record := &r.queue[r.queueOffset-1]
	r.exchanges.addRecord(record)
	return record, nil
}

func (r *recordReader) applyEvent(current *event.Event, currentAccess *access.Access) {
	switch current.Kind {
	case event.KindEntry:
		r.enqueuePending(func(pending *access.Access) bool { return pending.Entry.Thread == current.Thread })
		r.pending = append(r.pending, currentAccess)
	case event.KindExit:
		r.enqueuePending(func(pending *access.Access) bool { return pending == currentAccess })
	case event.KindGap, event.KindEnd:
		r.enqueuePending(func(pending *access.Access) bool {
			return current.Kind == event.KindEnd || current.GetNextIndex() == current.Index
		})
		r.enqueueEvent(current)
	case event.KindInput:
		r.enqueueEvent(current)
	case event.KindStart:
		r.monotonic = current.Time
	}
}

func (r *recordReader) enqueuePending(isComplete func(*access.Access) bool) {
	r.pending = slices.DeleteFunc(r.pending, func(pending *access.Access) bool {
		if !isComplete(pending) {
			return false
		}
		r.monotonic = pending.Entry.Time
		if pending.Exit != nil && !pending.IsSend() {
			r.monotonic = pending.Exit.Time
		}
		r.queue = append(r.queue, Record{Process: r.processIndex, AccessNumber: pending.GetNumber(), Access: pending,
			Description: pending.Description, monotonic: r.monotonic, reader: r})
		return true
	})
}

func (r *recordReader) enqueueEvent(current *event.Event) {
	r.monotonic = max(r.monotonic, current.Time)
	record := Record{Process: r.processIndex, AccessNumber: r.reader.GetEnteredCount(), Event: current, monotonic: r.monotonic, reader: r}
	if gap, isGap := event.FindGap(current, record.AccessNumber); isGap {
		record.Gap = new(gap)
	}
	if current.Kind == event.KindInput {
		if index := slices.Index([]byte(current.GetSpec().Arguments), byte(event.ArgumentDescriptor)); index >= 0 {
			record.Description = r.reader.GetTable().Get(int(current.Arguments[index]))
		}
	}
	r.queue = append(r.queue, record)
}

// Visitor receives a record that is valid during the call, and returns false to stop.
type Visitor func(*Record) (bool, error)

// visitRecords visits the records of one process.
func (e *Engine) visitRecords(ctx context.Context, processIndex int, visit Visitor) error {
	records, err := e.openRecords(ctx, processIndex)
	if err != nil {
		return err
	}
	defer records.reader.Close()
	for {
		record, err := records.readRecord()
		if errors.Is(err, io.EOF) {
			return ctx.Err()
		}
		if err != nil {
			return fmt.Errorf("read process %s: %w", e.GetProcessName(processIndex), err)
		}
		if isContinued, err := visit(record); err != nil || !isContinued {
			return err
		}
	}
}

// recordFilter selects and may rewrite the records of one process. It returns false to
// drop the record, and io.EOF when it will select no more.
type recordFilter func(*Record) (bool, error)

// mergeCursor is the next selected record of one process.
type mergeCursor struct {
	records *recordReader
	filter  recordFilter
	record  *Record
	time    time.Time
}

func (c *mergeCursor) advanceCursor() (err error) {
	for isSelected := false; !isSelected && err == nil; {
		if c.record, err = c.records.readRecord(); err == nil {
			isSelected, err = c.filter(c.record)
		}
	}
	if err == nil {
		c.time = c.record.GetTime()
	}
	return err
}

type mergeHeap []*mergeCursor

func (h mergeHeap) Len() int           { return len(h) }
func (h mergeHeap) Less(i, j int) bool { return h[i].time.Before(h[j].time) }
func (h mergeHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *mergeHeap) Push(cursor any)   { *h = append(*h, cursor.(*mergeCursor)) }
func (h *mergeHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// mergeRecords visits the selected records of several processes in order of wall-clock time.
func (e *Engine) mergeRecords(ctx context.Context, processIndexes []int, newFilter func(*recordReader) recordFilter, visit Visitor) error {
	cursors, err := mapProcesses(ctx, processIndexes, func(_ context.Context, processIndex int) (*mergeCursor, error) {
		records, err := e.openRecords(ctx, processIndex)
		if err != nil {
			return nil, err
		}
		cursor := &mergeCursor{records: records, filter: newFilter(records)}
		if err := cursor.advanceCursor(); err != nil {
			return nil, errors.Join(ignoreEOF(err), records.reader.Close())
		}
		return cursor, nil
	})
	open := mergeHeap(slices.DeleteFunc(cursors, func(cursor *mergeCursor) bool { return cursor == nil }))
	defer func() {
		for _, cursor := range open {
			_ = cursor.records.reader.Close()
		}
	}()
	for heap.Init(&open); err == nil && len(open) > 0; {
		cursor := open[0]
		if isContinued, err := visit(cursor.record); err != nil || !isContinued {
			return err
		}
		if err = cursor.advanceCursor(); errors.Is(err, io.EOF) {
			heap.Pop(&open)
			err = cursor.records.reader.Close()
		} else {
			heap.Fix(&open, 0)
		}
	}
	return err
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
