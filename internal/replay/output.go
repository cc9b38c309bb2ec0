package replay

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise/internal/descriptor"
	"reprise/internal/event"
)

// scriptOutput merges what the processes of one script write to its standard streams.
// No gate orders those writes, so they are released by their recorded entry times.
type scriptOutput struct {
	scriptIndex int
	write       func(scriptIndex int, stream descriptor.Stream, content []byte) error
	hasPending  atomic.Bool

	mutex     sync.Mutex
	processes []*process
	pending   []outputChunk // by time
	err       error
}

type outputChunk struct {
	time    int64
	stream  descriptor.Stream
	content []byte
}

func (o *scriptOutput) addProcess(added *process, startTime int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	added.outputTime.Store(startTime)
	o.processes = append(o.processes, added)
}

func (o *scriptOutput) removeProcess(removed *process) error {
	o.mutex.Lock()
	o.processes = slices.DeleteFunc(o.processes, func(other *process) bool { return other == removed })
	o.mutex.Unlock()
	return o.flush()
}

func (o *scriptOutput) addChunk(chunk outputChunk) error {
	if o.write == nil {
		return nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(o.pending, chunk.time+1, func(other outputChunk, time int64) int { return cmp.Compare(other.time, time) })
	o.pending = slices.Insert(o.pending, index, chunk)
	o.hasPending.Store(true)
	return o.err
}

// flush writes the chunks that no process can still precede. It returns the first error of any write.
func (o *scriptOutput) flush() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	horizon := int64(math.MaxInt64)
	for _, live := range o.processes {
		horizon = min(horizon, live.outputTime.Load())
	}
	for ; len(o.pending) > 0 && o.pending[0].time <= horizon && o.err == nil; o.pending = o.pending[1:] {
		o.err = o.write(o.scriptIndex, o.pending[0].stream, o.pending[0].content)
	}
	o.hasPending.Store(len(o.pending) > 0)
	return o.err
}

func (o *scriptOutput) flushAll() error {
	o.mutex.Lock()
	o.processes = nil
	o.mutex.Unlock()
	return o.flush()
}

// streamWrite is a write to a standard stream whose Exit has not been verified.
type streamWrite struct {
	entry  *event.Event
	stream descriptor.Stream
}

// findStream returns the standard output or error that a call writes to, or descriptor.NoStream.
func (p *process) findStream(call *event.Event) descriptor.Stream {
	if call.Call.GetSpec().Flags&event.FlagSend != 0 {
		if description := p.table.Get(int(call.Arguments[0])); description != nil && description.Stream != descriptor.Stdin {
			return description.Stream
		}
	}
	return descriptor.NoStream
}

// findOutputGap reports an access that moved bytes to a standard stream within the kernel, unrecorded.
func (p *process) findOutputGap(entry, exit *event.Event) (event.Gap, bool) {
	if exit.Result <= 0 || entry.Call != unix.SYS_SENDFILE && entry.Call != unix.SYS_SPLICE {
		return event.Gap{}, false
	}
	write := event.Event{Call: unix.SYS_WRITE, Arguments: entry.Arguments}
	if entry.Call == unix.SYS_SPLICE {
		write.Arguments[0] = entry.Arguments[2]
	}
	detail := fmt.Sprintf("%v wrote %d bytes of output that are not recorded", entry.Call, exit.Result)
	return event.Gap{Kind: event.GapUnsupportedCall, EventIndex: exit.Index, FirstAccess: exit.Access, Detail: detail}, p.findStream(&write) != descriptor.NoStream
}

func (p *process) beginOutput(entry *event.Event, isReplaced bool) {
	if stream := p.findStream(entry); stream != descriptor.NoStream && !isReplaced {
		p.streamWrites = append(p.streamWrites, streamWrite{entry, stream})
	}
}

// endOutput releases the recorded payload, which has been verified to be what the script wrote.
func (p *process) endOutput(entry, exit *event.Event) error {
	index := slices.IndexFunc(p.streamWrites, func(write streamWrite) bool { return write.entry == entry })
	if index < 0 {
		return nil
	}
	stream := p.streamWrites[index].stream
	p.streamWrites = slices.Delete(p.streamWrites, index, index+1)
	if exit.Result <= 0 {
		return nil
	}
	content := slices.Concat(entry.Buffers.Find(event.RolePayload), exit.Buffers.Find(event.RolePayloadRest))
	return p.output.addChunk(outputChunk{entry.Time, stream, content[:min(int64(len(content)), exit.Result)]})
}

// advanceOutputTime says that the process enters no further write before time.
func (p *process) advanceOutputTime(time int64) {
	if len(p.streamWrites) > 0 {
		time = min(time, p.streamWrites[0].entry.Time)
	}
	if time > p.outputTime.Load() {
		p.outputTime.Store(time)
		if p.output.hasPending.Load() {
			_ = p.output.flush() // addChunk and removeProcess return the error
		}
	}
}
