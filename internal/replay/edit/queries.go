package edit

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// Instant is the recorded time that a process has reached.
type Instant struct {
	Monotonic int64
	Wall      time.Time
}

// query identifies the calls that have the same answer.
type query struct {
	call     event.Call
	argument uint64
}

// IsQuery reports whether a call affects nothing but the process's own bookkeeping.
func IsQuery(call *event.Event) bool {
	switch call.Call {
	case unix.SYS_CLOCK_GETTIME, unix.SYS_GETTIMEOFDAY, unix.SYS_TIME, unix.SYS_GETPID, unix.SYS_GETTID, unix.SYS_RT_SIGPROCMASK, unix.SYS_FUTEX:
		return true
	default:
		return false
	}
}

// Remember notes the answer of a recorded input, for added calls of the same kind.
func (p *Process) Remember(input *event.Event) {
	if IsQuery(input) && input.Call != unix.SYS_FUTEX && input.GetErrno() == 0 {
		p.recordedAnswers[query{input.Call, input.Arguments[0]}] = Answer{Result: input.Result, Buffers: input.Buffers}
	}
}

func (p *Process) answerQuery(call *event.Event, now Instant) Answer {
	recorded := p.recordedAnswers[query{call.Call, call.Arguments[0]}]
	switch call.Call {
	case unix.SYS_GETPID, unix.SYS_GETTID:
		return Answer{Result: int64(p.pid)}
	case unix.SYS_TIME:
		seconds := max(recorded.Result, now.Wall.Unix())
		return Answer{Result: seconds, Buffers: event.Buffers(nil).Append(event.RoleStruct, binary.LittleEndian.AppendUint64(nil, uint64(seconds)))}
	case unix.SYS_GETTIMEOFDAY:
		return newTimeAnswer(recorded, now.Wall.UnixNano(), time.Microsecond)
	case unix.SYS_CLOCK_GETTIME:
		clocks := map[uint64]int64{
			unix.CLOCK_REALTIME: now.Wall.UnixNano(), unix.CLOCK_REALTIME_COARSE: now.Wall.UnixNano(), unix.CLOCK_MONOTONIC: now.Monotonic,
		}
		return newTimeAnswer(recorded, clocks[call.Arguments[0]], time.Nanosecond)
	default:
		return recorded
	}
}

// newTimeAnswer returns the later of the recorded answer and nanoseconds, as seconds and a count of unit.
func newTimeAnswer(recorded Answer, nanoseconds int64, unit time.Duration) Answer {
	const timeSize = 16
	order := binary.LittleEndian
	if content := recorded.Buffers.Find(event.RoleStruct); len(content) == timeSize {
		nanoseconds = max(nanoseconds, int64(order.Uint64(content))*int64(time.Second)+int64(order.Uint64(content[8:]))*int64(unit))
	}
	content := order.AppendUint64(order.AppendUint64(nil, uint64(nanoseconds/int64(time.Second))), uint64(nanoseconds%int64(time.Second)/int64(unit)))
	return Answer{Buffers: event.Buffers(nil).Append(event.RoleStruct, content)}
}
