package segment

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

// isCallPlain lists the calls that scripts make in their loops. None is multiplexed, adds to the
// summary of a range, or opens, closes or maps a file.
var isCallPlain = [...]bool{
	unix.SYS_READ: true, unix.SYS_READV: true, unix.SYS_RECVFROM: true, unix.SYS_RECVMSG: true,
	unix.SYS_WRITE: true, unix.SYS_WRITEV: true, unix.SYS_SENDTO: true, unix.SYS_SENDMSG: true,
	unix.SYS_POLL: true, unix.SYS_PPOLL: true, unix.SYS_SELECT: true, unix.SYS_PSELECT6: true, unix.SYS_EPOLL_WAIT: true, unix.SYS_EPOLL_PWAIT: true,
	unix.SYS_NANOSLEEP: true, unix.SYS_CLOCK_NANOSLEEP: true, unix.SYS_CLOCK_GETTIME: true, unix.SYS_GETTIMEOFDAY: true,
	unix.SYS_GETPID: true, unix.SYS_LSEEK: true, unix.SYS_FSTAT: true, unix.SYS_NEWFSTATAT: true,
}

// maxWindowSize bounds the records of one call of AppendPlainRecords. No column of an event is longer than its record.
const maxWindowSize = 1<<16 - 1

// columnBuffer is indexed by uint16, so the compiler checks no bounds.
type columnBuffer [maxWindowSize + 1 + 8]byte

func (b *columnBuffer) putUvarint(offset uint16, value uint64) (end uint16) {
	for ; value >= 0x80; value >>= 7 {
		b[offset] = byte(value) | 0x80
		offset++
	}
	b[offset] = byte(value)
	return offset + 1
}

// putShortUvarint is putUvarint for a value below 1<<28, without a branch on its size, which is unpredictable for times.
func (b *columnBuffer) putShortUvarint(offset uint16, value uint64) (end uint16) {
	size := uint(bits.Len64(value|1)+6) * 37 >> 8 // divided by 7
	groups := value&0x7f | value<<1&0x7f00 | value<<2&0x7f0000 | value<<3&0x7f000000
	*(*uint32)(unsafe.Pointer(&b[offset])) = uint32(groups) | 0x808080>>((32-8*size)&31)
	return offset + uint16(size)
}

func encodeZigzag(value int64) uint64 { return uint64(value<<1) ^ uint64(value>>63) }

// fixedRecord is the longest fixed part of a record.
type fixedRecord struct {
	ring.RecordHeader
	arguments [event.MaxArgumentCount]uint64
}

// Transcoder encodes the most frequent records of a ring without making events of them, which takes
// half the time; see journal/agent-fast-path.md. It is not safe for concurrent use.
type Transcoder struct {
	// EntryTimes has the Time of each Entry that the latest call of AppendPlainRecords appended.
	EntryTimes []int64

	columns [columnCount]columnBuffer
	sizes   [columnCount]uint16
}

// AppendPlainRecords appends the longest prefix of records that consists of plain ones, and returns its size.
// The result is that of ring.ParseRecord, event.Normalize and RangeEncoder.Append. r must hold the preceding event.
//
// A plain record is a complete Entry, Exit or Input of a call in isCallPlain. It has the predicted thread and
// access number, no peer address, no path, no reference, and no error other than EAGAIN.
func (t *Transcoder) AppendPlainRecords(r *RangeEncoder, records []byte) (size int) {
	t.EntryTimes, t.sizes = t.EntryTimes[:0], [columnCount]uint16{}
	if r.predictor.lastEntry != r.summary.NextAccessCount {
		return 0 // a gap has accesses, so the next Entry is irregular
	}
	records = records[:min(len(records), maxWindowSize)]
	firstIndex := r.predictor.index
	// The bytes between the length and the capacity are read, and have no effect.
	for size+ring.RecordHeaderSize < len(records) && size+int(unsafe.Sizeof(fixedRecord{})) <= cap(records) {
		recordSize := t.putRecord(&r.predictor, records[size:])
		if recordSize == 0 {
			break
		}
		size += recordSize
	}
	if size == 0 {
		return 0
	}
	for column, columnSize := range t.sizes {
		r.columns[column] = append(r.columns[column], t.columns[column][:columnSize]...)
	}
	r.summary.EventCount += int(r.predictor.index - firstIndex)
	r.summary.NextIndex, r.summary.NextAccessCount = r.predictor.index, r.predictor.lastEntry
	return size
}

// putRecord returns the size of the record at the start of data, or 0 and without an effect if it is not plain.
func (t *Transcoder) putRecord(state *predictor, data []byte) (size int) {
	record := (*fixedRecord)(unsafe.Pointer(unsafe.SliceData(data))) // x86-64 permits unaligned loads
	kind, call, argumentCount := event.Kind(record.Kind), record.Call, int(record.ArgumentCount)
	if int(call) >= len(isCallPlain) || !isCallPlain[call] || kind < event.KindEntry || kind > event.KindInput ||
		argumentCount > event.MaxArgumentCount || kind == event.KindExit && argumentCount != 0 || call == unix.SYS_CLOCK_GETTIME && argumentCount == 0 ||
		record.Thread != state.thread || record.Access != state.predictAccess(kind) || record.Result < 0 && record.Result != -int64(unix.EAGAIN) {
		return 0
	}
	start := ring.RecordHeaderSize + 8*argumentCount
	end, bufferCount := start, 0
	for ; end+event.BufferHeaderSize <= len(data) && data[end] != 0; bufferCount++ {
		role, length := event.Role(data[end]), int(binary.LittleEndian.Uint32(data[end+1:]))
		if role == event.RolePeerAddress || role == event.RolePath && length > 0 || role >= event.RoleFileRange { // or a reference
			return 0
		}
		end += event.BufferHeaderSize + length
	}
	if end >= len(data) || data[end] != 0 {
		return 0
	}

	control, tagOffset := &t.columns[columnControl], t.sizes[columnControl]
	tag, offset := byte(kind), control.putUvarint(tagOffset+1, uint64(call))
	if record.Time != 0 {
		tag |= tagTime
		t.putTime(&state.time, record.Time)
	}
	if bufferCount != 0 {
		tag |= tagBuffers
		if reading, isClockReading := parseClockReading(event.Call(call), data[start:end]); isClockReading {
			t.putTime(state.getClock(record.arguments[0]), reading)
			bufferCount = 0
		} else {
			state.length = int64(binary.LittleEndian.Uint32(data[start+1:]))
			t.sizes[columnBuffers] += uint16(copy(t.columns[columnBuffers][t.sizes[columnBuffers]:], data[start:end]))
		}
		offset = control.putUvarint(offset, uint64(bufferCount))
	}
	if argumentCount != 0 {
		types, mask, argumentsEnd := event.Call(call).GetSpec().Arguments, byte(0), offset+1
		for index := range min(argumentCount, len(types), event.MaxArgumentCount) {
			switch argument := event.ArgumentType(types[index]).Normalize(record.arguments[index]); {
			case argument == 0:
			case index == countArgument && argument == uint64(state.length):
				mask |= maskCountIsLength
			default:
				mask |= 1 << index
				argumentsEnd = control.putUvarint(argumentsEnd, encodeZigzag(int64(argument)))
			}
		}
		if mask != 0 {
			tag, control[offset], offset = tag|tagArguments, mask, argumentsEnd
		}
	}
	if record.Result != 0 {
		result := encodeZigzag(record.Result)
		if record.Result == state.length {
			result = 0
		}
		tag, offset = tag|tagResult, control.putUvarint(offset, result)
	}
	control[tagOffset], t.sizes[columnControl] = tag, offset
	if state.index++; kind == event.KindEntry {
		state.lastEntry, t.EntryTimes = record.Access, append(t.EntryTimes, record.Time)
	}
	return end + 1
}

// putTime writes the difference between time and *previous, which it replaces.
func (t *Transcoder) putTime(previous *int64, time int64) {
	value := encodeZigzag(time - *previous)
	if *previous = time; value < 1<<28 {
		t.sizes[columnTimes] = t.columns[columnTimes].putShortUvarint(t.sizes[columnTimes], value)
	} else {
		t.sizes[columnTimes] = t.columns[columnTimes].putUvarint(t.sizes[columnTimes], value)
	}
}
