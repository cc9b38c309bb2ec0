package ring

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"

	"reprise/internal/model/event"
)

// RecordHeaderSize is the encoded size of a RecordHeader.
const RecordHeaderSize = int(unsafe.Sizeof(RecordHeader{}))

const argumentSize = 8

// ErrIncomplete says that the data ends before the record does.
var ErrIncomplete = errors.New("incomplete record")

// ParseRecord parses the record at the start of data into e and returns its size.
// e.Buffers aliases data, e.Index is unchanged, and the arguments are not normalized.
// With ErrIncomplete, size is a lower bound on the record's size that exceeds len(data).
func ParseRecord(data []byte, e *event.Event) (size int, err error) {
	if len(data) < RecordHeaderSize {
		return RecordHeaderSize + 1, ErrIncomplete
	}
	header := (*RecordHeader)(unsafe.Pointer(unsafe.SliceData(data))) // x86-64 permits unaligned loads
	kind, argumentCount := event.Kind(header.Kind), int(header.ArgumentCount)
	if kind < event.KindStart || kind > event.KindEnd || argumentCount > event.MaxArgumentCount {
		return 0, newInvalidRecordError(kind, argumentCount)
	}
	buffersOffset := RecordHeaderSize + argumentSize*argumentCount
	end := findTerminator(data, buffersOffset)
	if !isTerminator(data, end) {
		return max(end, len(data)) + 1, ErrIncomplete
	}
	e.Kind, e.Call, e.Thread = kind, event.Call(header.Call), header.Thread
	e.Time, e.Access, e.Result = header.Time, header.Access, header.Result
	e.Arguments = [event.MaxArgumentCount]uint64{}
	for index := range argumentCount {
		e.Arguments[index] = binary.LittleEndian.Uint64(data[RecordHeaderSize+argumentSize*index:])
	}
	e.Buffers = nil
	if end != buffersOffset {
		e.Buffers = data[buffersOffset:end:end]
	}
	return end + 1, nil
}

func newInvalidRecordError(kind event.Kind, argumentCount int) error {
	return fmt.Errorf("invalid record of kind %d with %d arguments", kind, argumentCount)
}

// findTerminator skips the buffers from offset on. It returns the offset of the zero byte
// that ends them or, if data ends first, the offset at which to resume.
func findTerminator(data []byte, offset int) int {
	for offset+event.BufferHeaderSize <= len(data) && data[offset] != 0 {
		offset += event.BufferHeaderSize + int(binary.LittleEndian.Uint32(data[offset+1:]))
	}
	return offset
}

func isTerminator(data []byte, offset int) bool { return offset < len(data) && data[offset] == 0 }

// AppendRecord appends the record of e, without its trailing zero arguments.
func AppendRecord(destination []byte, e *event.Event) []byte {
	argumentCount := event.MaxArgumentCount
	for argumentCount > 0 && e.Arguments[argumentCount-1] == 0 {
		argumentCount--
	}
	header := RecordHeader{Kind: uint8(e.Kind), ArgumentCount: uint8(argumentCount), Call: uint16(e.Call),
		Thread: e.Thread, Time: e.Time, Access: e.Access, Result: e.Result}
	destination = append(destination, unsafe.Slice((*byte)(unsafe.Pointer(&header)), RecordHeaderSize)...)
	for _, argument := range e.Arguments[:argumentCount] {
		destination = binary.LittleEndian.AppendUint64(destination, argument)
	}
	return append(append(destination, e.Buffers...), 0)
}
