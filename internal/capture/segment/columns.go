package segment

import (
	"encoding/binary"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// The columns of a body. Whatever varies between iterations of a script's loop is kept
// out of the control column, which zstd then reduces to a few long matches.
const (
	columnControl = iota // per event: tag, call, and the fields that the tag announces
	columnTimes          // varint deltas of Event.Time and of clock readings
	columnBuffers        // event.Buffers, verbatim, so that decoding does not copy them
	columnCount
)

// The tag, the first control byte of an event. The fields follow in this order.
const (
	tagKindMask  = 0x07
	tagIrregular = 0x08 // an irregularity byte follows
	tagTime      = 0x10
	tagBuffers   = 0x20 // the number of buffers follows; 0 stands for one clock reading
	tagArguments = 0x40 // a mask of the nonzero arguments follows, and then their values
	tagResult    = 0x80 // the result follows: 0 if it equals predictor.length
)

// The irregularity byte lists the fields that differ from their prediction.
const (
	irregularIndex  = 1 << iota // a varint delta follows
	irregularAccess             // a varint delta follows
	irregularThread             // the thread follows
)

const (
	// countArgument is the length argument of write and sendto.
	countArgument = 2
	// maskCountIsLength in the argument mask says that countArgument equals predictor.length.
	maskCountIsLength = 1 << event.MaxArgumentCount

	clockCount           = 16
	clockBuffersSize     = event.BufferHeaderSize + 16 // one timespec
	clockBufferHeader    = string(rune(event.RoleStruct)) + "\x10\x00\x00\x00"
	nanosecondsPerSecond = 1_000_000_000
)

// predictor is the state from which encoder and decoder predict an event of a range.
type predictor struct {
	index     uint64
	lastEntry uint64 // the access number of the latest Entry
	thread    uint32
	time      int64
	length    int64 // the length of the first buffer of the latest event that had buffers
	clocks    [clockCount]int64
}

func (p *predictor) predictAccess(kind event.Kind) uint64 {
	switch kind {
	case event.KindEntry:
		return p.lastEntry + 1
	case event.KindExit:
		return p.lastEntry
	default:
		return 0
	}
}

func (p *predictor) advance(e *event.Event) {
	p.index = e.GetNextIndex()
	if e.Kind == event.KindEntry {
		p.lastEntry = e.Access
	}
}

// getClock returns the previous reading of a clock, which is the first argument of clock_gettime.
func (p *predictor) getClock(clockID uint64) *int64 { return &p.clocks[clockID%clockCount] }

// parseClockReading returns the nanoseconds of a clock_gettime event whose buffers
// appendClockReading reproduces exactly.
func parseClockReading(call event.Call, buffers event.Buffers) (nanoseconds int64, ok bool) {
	if call != unix.SYS_CLOCK_GETTIME {
		return 0, false
	}
	return parseTimespec(buffers)
}

func parseTimespec(buffers event.Buffers) (nanoseconds int64, ok bool) {
	const maxSeconds = 1 << 33
	if len(buffers) != clockBuffersSize {
		return 0, false
	}
	seconds, fraction := binary.LittleEndian.Uint64(buffers[event.BufferHeaderSize:]), binary.LittleEndian.Uint64(buffers[event.BufferHeaderSize+8:])
	return int64(seconds*nanosecondsPerSecond + fraction),
		string(buffers[:event.BufferHeaderSize]) == clockBufferHeader && seconds < maxSeconds && fraction < nanosecondsPerSecond
}

func appendClockReading(buffers []byte, nanoseconds int64) []byte {
	buffers = append(buffers, clockBufferHeader...)
	buffers = binary.LittleEndian.AppendUint64(buffers, uint64(nanoseconds)/nanosecondsPerSecond)
	return binary.LittleEndian.AppendUint64(buffers, uint64(nanoseconds)%nanosecondsPerSecond)
}
