package segment

import (
	"encoding/binary"
	"math/bits"

	"reprise/internal/model/event"
)

// bodyDecoder is the inverse of RangeEncoder.Append.
type bodyDecoder struct {
	control, times, buffers scanner
	predictor               predictor
	clockArena              []byte // the unused memory for the buffers of clock readings
	bytes                   *arena[byte]
}

func newBodyDecoder(header *Header, body []byte, bytes *arena[byte]) bodyDecoder {
	columns := scanner{data: body}
	return bodyDecoder{
		control: scanner{data: columns.readBytes(header.columnSizes[columnControl])},
		times:   scanner{data: columns.readBytes(header.columnSizes[columnTimes])},
		buffers: scanner{data: columns.readBytes(header.columnSizes[columnBuffers])},
		bytes:   bytes,
	}
}

func (d *bodyDecoder) isComplete() bool {
	return d.control.isComplete() && d.times.isComplete() && d.buffers.isComplete()
}

// decodeRange fills events, which are zero, and reports whether they agree with summary.
func (d *bodyDecoder) decodeRange(summary *Range, events []event.Event) bool {
	d.startRange(summary)
	return d.decodeEvents(events, len(events)) && events[0].Index == summary.FirstIndex && d.predictor.index == summary.NextIndex
}

func (d *bodyDecoder) startRange(summary *Range) {
	d.predictor = predictor{index: summary.FirstIndex, lastEntry: summary.FirstAccessCount}
}

// decodeEvents fills events, which are zero, with the first of the remainingCount events of a range. It reports whether their kinds are valid.
func (d *bodyDecoder) decodeEvents(events []event.Event, remainingCount int) bool {
	for index := range events {
		e := &events[index]
		d.decodeEvent(e, remainingCount-index)
		if e.Kind < event.KindStart || e.Kind > event.KindEnd {
			return false
		}
	}
	return true
}

func (d *bodyDecoder) decodeEvent(e *event.Event, remainingCount int) {
	state := &d.predictor
	tag := d.control.readByte()
	e.Kind, e.Call = event.Kind(tag&tagKindMask), event.Call(d.control.readUvarint())
	e.Index, e.Access = state.index, state.predictAccess(e.Kind)
	if tag&tagIrregular != 0 {
		d.decodeIrregularities(e)
	}
	e.Thread = state.thread
	if tag&tagTime != 0 {
		state.time += d.times.readVarint()
		e.Time = state.time
	}
	isClockReading := false
	if tag&tagBuffers != 0 {
		bufferCount := d.control.readUvarint()
		if isClockReading = bufferCount == 0; !isClockReading {
			e.Buffers = d.readBuffers(bufferCount)
		}
	}
	if tag&tagArguments != 0 {
		d.decodeArguments(&e.Arguments)
	}
	if isClockReading {
		d.decodeClockReading(e, remainingCount)
	}
	if tag&tagResult != 0 {
		if e.Result = d.control.readVarint(); e.Result == 0 {
			e.Result = state.length
		}
	}
	state.advance(e)
}

func (d *bodyDecoder) decodeIrregularities(e *event.Event) {
	mask := d.control.readByte()
	if mask&irregularIndex != 0 {
		e.Index += uint64(d.control.readVarint())
	}
	if mask&irregularAccess != 0 {
		e.Access += uint64(d.control.readVarint())
	}
	if mask&irregularThread != 0 {
		d.predictor.thread = uint32(d.control.readUvarint())
	}
}

func (d *bodyDecoder) decodeArguments(arguments *[event.MaxArgumentCount]uint64) {
	mask := d.control.readByte()
	if mask&maskCountIsLength != 0 {
		arguments[countArgument] = uint64(d.predictor.length)
	}
	for mask &= maskCountIsLength - 1; mask != 0; mask &= mask - 1 {
		arguments[bits.TrailingZeros8(mask)] = uint64(d.control.readVarint())
	}
}

func (d *bodyDecoder) readBuffers(bufferCount uint64) event.Buffers {
	remaining, size := d.buffers.data[d.buffers.offset:], 0
	for index := range bufferCount {
		if size+event.BufferHeaderSize > len(remaining) {
			d.buffers.fail()
			return nil
		}
		length := int(binary.LittleEndian.Uint32(remaining[size+1:]))
		if index == 0 {
			d.predictor.length = int64(length)
		}
		size += event.BufferHeaderSize + length
	}
	return d.buffers.readBytes(size)
}

func (d *bodyDecoder) decodeClockReading(e *event.Event, remainingCount int) {
	const readingsPerArena = 256
	if len(d.clockArena) == 0 {
		d.clockArena = d.bytes.allocate(min(remainingCount, readingsPerArena) * clockBuffersSize)
	}
	reading := d.predictor.getClock(e.Arguments[0])
	*reading += d.times.readVarint()
	e.Buffers = appendClockReading(d.clockArena[:0:clockBuffersSize], *reading)
	d.clockArena = d.clockArena[clockBuffersSize:]
}
