package segment

import (
	"encoding/binary"
	"fmt"

	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

// RangeEncoder accumulates consecutive events of one process. Call Reset before the first Append.
type RangeEncoder struct {
	summarizer
	predictor predictor
	columns   [columnCount][]byte
}

// Reset starts an empty range and keeps the allocated memory. accessCount is the number
// of accesses that the process entered before the range's first event.
func (r *RangeEncoder) Reset(key event.ProcessKey, accessCount uint64) {
	r.summarizer = summarizer{summary: Range{Key: key, FirstAccessCount: accessCount, NextAccessCount: accessCount}}
	r.predictor = predictor{lastEntry: accessCount}
	for index := range r.columns {
		r.columns[index] = r.columns[index][:0]
	}
}

// GetSummary returns the summary of the events so far. It is valid until the next Reset.
func (r *RangeEncoder) GetSummary() *Range { return &r.summary }

// GetEnd returns the position after the events so far.
func (r *RangeEncoder) GetEnd() ring.Position {
	return ring.Position{EventCount: r.summary.NextIndex, AccessCount: r.summary.NextAccessCount}
}

// GetSize returns about how many bytes the range takes before compression.
func (r *RangeEncoder) GetSize() int {
	return r.summarySize + len(r.columns[columnControl]) + len(r.columns[columnTimes]) + len(r.columns[columnBuffers])
}

// Append copies e into the range. It panics if e.Buffers is truncated, which no parser permits.
func (r *RangeEncoder) Append(e *event.Event) {
	state := &r.predictor
	if r.summary.EventCount == 0 {
		r.summary.FirstIndex, state.index = e.Index, e.Index
	}
	tagOffset := len(r.columns[columnControl])
	tag := byte(e.Kind) & tagKindMask
	control := binary.AppendUvarint(append(r.columns[columnControl], 0), uint64(e.Call))
	if e.Index != state.index || e.Access != state.predictAccess(e.Kind) || e.Thread != state.thread {
		tag |= tagIrregular
		control = r.appendIrregularities(control, e)
	}
	if e.Time != 0 {
		tag |= tagTime
		r.columns[columnTimes] = binary.AppendVarint(r.columns[columnTimes], e.Time-state.time)
		state.time = e.Time
	}
	if len(e.Buffers) != 0 {
		tag |= tagBuffers
		control = binary.AppendUvarint(control, r.appendBuffers(e))
	}
	if a := &e.Arguments; a[0]|a[1]|a[2]|a[3]|a[4]|a[5] != 0 {
		tag |= tagArguments
		control = r.appendArguments(control, a)
	}
	if e.Result != 0 {
		tag |= tagResult
		if e.Result == state.length {
			control = append(control, 0)
		} else {
			control = binary.AppendVarint(control, e.Result)
		}
	}
	control[tagOffset] = tag
	r.columns[columnControl] = control
	state.advance(e)
	r.summary.NextIndex = state.index
	r.addEvent(e)
}

func (r *RangeEncoder) appendIrregularities(control []byte, e *event.Event) []byte {
	state, maskOffset := &r.predictor, len(control)
	control = append(control, 0)
	if e.Index != state.index {
		control[maskOffset] |= irregularIndex
		control = binary.AppendVarint(control, int64(e.Index-state.index))
	}
	if predicted := state.predictAccess(e.Kind); e.Access != predicted {
		control[maskOffset] |= irregularAccess
		control = binary.AppendVarint(control, int64(e.Access-predicted))
	}
	if e.Thread != state.thread {
		control[maskOffset] |= irregularThread
		control = binary.AppendUvarint(control, uint64(e.Thread))
		state.thread = e.Thread
	}
	return control
}

func (r *RangeEncoder) appendArguments(control []byte, arguments *[event.MaxArgumentCount]uint64) []byte {
	mask, maskOffset := byte(0), len(control)
	control = append(control, 0)
	for index, argument := range arguments {
		switch {
		case argument == 0:
		case index == countArgument && argument == uint64(r.predictor.length):
			mask |= maskCountIsLength
		default:
			mask |= 1 << index
			control = binary.AppendVarint(control, int64(argument))
		}
	}
	control[maskOffset] = mask
	return control
}

// appendBuffers stores e.Buffers and returns the buffer count for the control column.
func (r *RangeEncoder) appendBuffers(e *event.Event) (bufferCount uint64) {
	if reading, isClockReading := parseClockReading(e.Call, e.Buffers); isClockReading {
		previous := r.predictor.getClock(e.Arguments[0])
		r.columns[columnTimes] = binary.AppendVarint(r.columns[columnTimes], reading-*previous)
		*previous = reading
		return 0
	}
	for remaining := e.Buffers; len(remaining) != 0; bufferCount++ {
		role, content, rest, ok := remaining.Cut()
		if !ok {
			panic(fmt.Sprintf("segment: buffer %d of event %d is truncated", bufferCount, e.Index))
		}
		if bufferCount == 0 {
			r.predictor.length = int64(len(content))
		}
		if role&event.RoleReference != 0 {
			r.addBlobs(content)
		}
		remaining = rest
	}
	r.columns[columnBuffers] = append(r.columns[columnBuffers], e.Buffers...)
	return bufferCount
}
