package segment

import (
	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

const (
	siteBits       = 9
	recentCallBits = 8
	// callBits covers the numbers of all system calls, and of the shim's own.
	callBits = 10
)

// eventModel predicts the events of a chain. A script repeats a few series of calls, so the last four
// calls of a process identify a site in its code. The site predicts the event's fields, its
// duration, its buffers and the next call. A wrong prediction, or a collision in a table, costs only bits.
//
// Every detail of it and of byteModel is part of the stored format.
type eventModel struct {
	coder
	bytes     byteModel
	processes map[event.ProcessKey]*processModel
	sites     [1 << siteBits]site
	// recentFields are those of the latest event, by the hash of its process, kind and call.
	recentFields [1 << recentCallBits]eventFields

	kinds              [8]probability
	calls              [1 << callBits]probability
	isFieldChanged     [fieldCount][8]probability
	fieldDifferences   [fieldCount]numberModel
	outliers, timeouts numberModel
	largeCalls         numberModel
}

type processModel struct {
	number uint64
	// calls has 16 bits for each of the last four events.
	calls uint64
	// now is the latest known value of CLOCK_MONOTONIC. Each other clock is predicted to keep its offset from it.
	now          int64
	clockOffsets [clockCount]int64
	// payloadHash identifies the latest buffers that differed from those of their site.
	payloadHash uint64
}

type site struct {
	fields                             eventFields
	timeout                            int64
	nextCall                           uint32
	isNextCall, isRecent, isSameFields probability
	isSameTimeout                      probability
	time, clockReading                 durationModel
	buffers                            bufferSite
}

// eventFields is what usually repeats of an event. The elements that follow the arguments are:
type eventFields [fieldCount]uint64

const (
	fieldResult = event.MaxArgumentCount + iota
	fieldThread
	fieldIndex  // the difference from the prediction
	fieldAccess // likewise
	fieldFlags
	fieldCount
)

// The bits of fieldFlags.
const (
	flagTime = 1 << iota
	flagBuffers
	flagTimespec       // the buffers are one timespec
	flagCountIsLength  // countArgument is the length of the latest buffer, and 0 in the fields
	flagResultIsLength // likewise
)

func hashKey(key uint64, bitCount int) uint64 { return key * hashMultiplier >> (64 - bitCount) }

// getFirstLength returns the length of the first buffer, or else previous.
func getFirstLength(buffers event.Buffers, previous int64) int64 {
	if _, content, _, ok := buffers.Cut(); ok {
		return int64(len(content))
	}
	return previous
}

// codeRanges codes the events of all ranges. When decoding they are zero, and their buffers come from
// m.bytes.output. It reports whether they agree with ranges.
func (m *eventModel) codeRanges(ranges []Range, events []event.Event) bool {
	for index := range ranges {
		summary := &ranges[index]
		if !m.codeRange(summary, events[:summary.EventCount]) {
			return false
		}
		events = events[summary.EventCount:]
	}
	return true
}

func (m *eventModel) codeRange(summary *Range, events []event.Event) bool {
	process := m.processes[summary.Key]
	if process == nil {
		process = &processModel{number: uint64(len(m.processes))}
		m.processes[summary.Key] = process
	}
	state := predictor{index: summary.FirstIndex, lastEntry: summary.FirstAccessCount}
	for index := range events {
		e := &events[index]
		if !m.codeEvent(process, &state, e) {
			return false
		}
		state.advance(e)
	}
	return events[0].Index == summary.FirstIndex && state.index == summary.NextIndex
}

func (m *eventModel) codeEvent(process *processModel, state *predictor, e *event.Event) bool {
	call := m.codeCall(&m.sites[hashKey(process.calls, siteBits)], uint32(e.Call)<<3|uint32(e.Kind))
	e.Call, e.Kind = event.Call(call>>3), event.Kind(call&tagKindMask)
	process.calls = process.calls<<16 | uint64(uint16(call))
	current := &m.sites[hashKey(process.calls, siteBits)]
	fields := &m.recentFields[hashKey(process.number<<32|uint64(call), recentCallBits)]
	m.codeFields(current, fields, state, e)
	flags := fields[fieldFlags]
	if m.isDecoding {
		e.Arguments, e.Result, e.Thread = [event.MaxArgumentCount]uint64(fields[:]), int64(fields[fieldResult]), uint32(fields[fieldThread])
		e.Index, e.Access = state.index+fields[fieldIndex], state.predictAccess(e.Kind)+fields[fieldAccess]
	}
	isValid, now := true, process.now
	if flags&flagTime != 0 {
		e.Time = now + m.codeDuration(&current.time, &m.outliers, e.Time-now)
		process.now = e.Time
	}
	switch {
	case flags&flagTimespec != 0:
		isValid = m.codeTimespec(process, current, now, e)
	case flags&flagBuffers != 0:
		e.Buffers, isValid = m.bytes.codeBuffers(&m.coder, &current.buffers, &process.payloadHash, e.Buffers)
		state.length = getFirstLength(e.Buffers, state.length)
	}
	if flags&flagCountIsLength != 0 {
		e.Arguments[countArgument] = uint64(state.length)
	}
	if flags&flagResultIsLength != 0 {
		e.Result = state.length
	}
	return isValid && e.Kind >= event.KindStart && e.Kind <= event.KindEnd
}

// codeCall codes a call, shifted left by 3 bits, and a kind.
func (m *eventModel) codeCall(previous *site, call uint32) uint32 {
	if !m.codeFlag(&previous.isNextCall, call == previous.nextCall) {
		const largeCall = 1<<callBits - 1
		kind, number := m.codeSymbol(m.kinds[:], uint64(call&tagKindMask)), m.codeSymbol(m.calls[:], uint64(min(call>>3, largeCall)))
		if number == largeCall {
			number = uint64(uint16(m.codeNumber(&m.largeCalls, uint64(call>>3))))
		}
		previous.nextCall = uint32(number<<3 | kind)
	}
	return previous.nextCall
}

func extractFields(state *predictor, e *event.Event) (fields eventFields) {
	copy(fields[:], e.Arguments[:])
	fields[fieldResult], fields[fieldThread] = uint64(e.Result), uint64(e.Thread)
	fields[fieldIndex], fields[fieldAccess] = e.Index-state.index, e.Access-state.predictAccess(e.Kind)
	flags, length := uint64(0), state.length
	if e.Time != 0 {
		flags |= flagTime
	}
	if _, isTimespec := parseTimespec(e.Buffers); isTimespec && e.Call != unix.SYS_POLL { // two pollfds can pass for one
		flags |= flagTimespec
	} else if len(e.Buffers) != 0 {
		flags, length = flags|flagBuffers, getFirstLength(e.Buffers, length)
	}
	if length != 0 && e.Arguments[countArgument] == uint64(length) {
		flags, fields[countArgument] = flags|flagCountIsLength, 0
	}
	if length != 0 && e.Result == length {
		flags, fields[fieldResult] = flags|flagResultIsLength, 0
	}
	fields[fieldFlags] = flags
	return fields
}

// codeFields leaves the fields of e in recent and in current.
func (m *eventModel) codeFields(current *site, recent *eventFields, state *predictor, e *event.Event) {
	var fields eventFields
	if !m.isDecoding {
		fields = extractFields(state, e)
	}
	switch {
	case m.codeFlag(&current.isRecent, !m.isDecoding && fields == *recent):
	case m.codeFlag(&current.isSameFields, !m.isDecoding && fields == current.fields):
		*recent = current.fields
	default:
		for index, value := range fields {
			if m.codeFlag(&m.isFieldChanged[index][e.Kind&tagKindMask], value != recent[index]) {
				recent[index] += uint64(m.codeSigned(&m.fieldDifferences[index], int64(value-recent[index])))
			}
		}
	}
	current.fields = *recent
}

// codeTimespec codes a clock reading, or a timeout that may be relative to earlier, the time before the event.
func (m *eventModel) codeTimespec(process *processModel, current *site, earlier int64, e *event.Event) bool {
	value, _ := parseTimespec(e.Buffers)
	clock := e.Arguments[0] % clockCount
	if offset := &process.clockOffsets[clock]; e.Call == unix.SYS_CLOCK_GETTIME {
		predicted := process.now + *offset
		if value = predicted + m.codeDuration(&current.clockReading, &m.outliers, value-predicted); clock == unix.CLOCK_MONOTONIC {
			process.now = value
		}
		*offset = value - process.now
	} else {
		var origin int64
		if e.Call == unix.SYS_CLOCK_NANOSLEEP && e.Arguments[1] == unix.TIMER_ABSTIME {
			origin = earlier + *offset
		}
		if !m.codeFlag(&current.isSameTimeout, value-origin == current.timeout) {
			current.timeout = m.codeSigned(&m.timeouts, value-origin)
		}
		if value = origin + current.timeout; e.Kind == event.KindEntry && (e.Call == unix.SYS_CLOCK_NANOSLEEP || e.Call == unix.SYS_NANOSLEEP) {
			process.now = earlier + current.timeout // the exit follows closely
		}
	}
	if !m.isDecoding {
		return true
	}
	buffers, hasRoom := m.bytes.allocate(clockBuffersSize)
	e.Buffers = appendClockReading(buffers[:0], value)
	return hasRoom
}
