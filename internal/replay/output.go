package replay

import (
	"cmp"
	"encoding/binary"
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
// No gate orders those writes, so they are released by the times at which they began.
type scriptOutput struct {
	scriptIndex int
	write       func(scriptIndex int, stream descriptor.Stream, content []byte) error
	hasPending  atomic.Bool

	mutex     sync.Mutex
	processes []*process
	pending   []outputChunk // by time
	err       error
	// endTimes has the latest exit of the released writes to each stream.
	endTimes     [descriptor.Stderr + 1]int64
	overlapCount int
}

type outputChunk struct {
	time    int64
	endTime int64 // 0 for a write of an edited script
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
		chunk := &o.pending[0]
		if chunk.endTime != 0 && chunk.time < o.endTimes[chunk.stream] {
			o.overlapCount++
		}
		o.endTimes[chunk.stream] = max(o.endTimes[chunk.stream], chunk.endTime)
		o.err = o.write(o.scriptIndex, chunk.stream, chunk.content)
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

// OutputLimits says how the replayed output may differ from what the script's caller received.
type OutputLimits struct {
	// OverlapCount is, for a script's first process, the number of the script's writes that
	// began during another write to the same stream, because that one blocked for longer than
	// ring.Header.OutputTimeout. The kernel's order of those is not recorded.
	OverlapCount int
	// HasUnrecordedStdout and HasUnrecordedStderr are true if the process became an
	// unrecorded program that inherited that stream of the script.
	HasUnrecordedStdout, HasUnrecordedStderr bool
	// HasPassedStream is true if the process sent a stream of the script over a Unix socket.
	HasPassedStream bool
	// HasUnfinishedWrite is true if SIGKILL or another thread ended the process inside a write to a stream, whose result is unknown.
	HasUnfinishedWrite bool
}

func (p *process) getOutputLimits() OutputLimits {
	limits := OutputLimits{HasPassedStream: p.hasPassedStream, HasUnfinishedWrite: p.state == StateEnded && len(p.streamWrites) > 0}
	if p.summary.Parent == event.NoParent {
		p.output.mutex.Lock()
		limits.OverlapCount = p.output.overlapCount
		p.output.mutex.Unlock()
	}
	if p.state == StateEnded && !p.summary.Recorded {
		limits.HasUnrecordedStdout, limits.HasUnrecordedStderr = p.table.IsStreamInherited(descriptor.Stdout), p.table.IsStreamInherited(descriptor.Stderr)
	}
	return limits
}

// streamWrite is a write to a standard stream whose Exit has not been verified.
type streamWrite struct {
	entry  *event.Event
	stream descriptor.Stream
}

// getStream returns the standard output or error that a descriptor refers to, or descriptor.NoStream.
func (p *process) getStream(number int) descriptor.Stream {
	if description := p.table.Get(number); description != nil && description.Stream != descriptor.Stdin {
		return description.Stream
	}
	return descriptor.NoStream
}

// findOutputGap reports an access that moved bytes to a standard stream within the kernel, unrecorded.
func (p *process) findOutputGap(entry, exit *event.Event) (event.Gap, bool) {
	if exit.Result <= 0 || entry.Call != unix.SYS_SENDFILE && entry.Call != unix.SYS_SPLICE {
		return event.Gap{}, false
	}
	target := entry.Arguments[0]
	if entry.Call == unix.SYS_SPLICE {
		target = entry.Arguments[2]
	}
	detail := fmt.Sprintf("%v wrote %d bytes of output that are not recorded", entry.Call, exit.Result)
	return event.Gap{Kind: event.GapUnsupportedCall, EventIndex: exit.Index, FirstAccess: exit.Access, Detail: detail}, p.getStream(int(target)) != descriptor.NoStream
}

func (p *process) beginOutput(entry *event.Event, isReplaced bool) {
	if entry.Call.GetSpec().Flags&event.FlagSend == 0 {
		return
	}
	if entry.Call == unix.SYS_SENDMSG && slices.ContainsFunc(descriptor.ListPassed(entry), func(number int) bool { return p.getStream(number) != descriptor.NoStream }) {
		p.hasPassedStream = true
	}
	if stream := p.getStream(int(entry.Arguments[0])); stream != descriptor.NoStream && !isReplaced {
		p.streamWrites = append(p.streamWrites, streamWrite{entry, stream})
	}
}

// endOutput returns the recorded payload, which has been verified to be what the script wrote, or nil.
func (p *process) endOutput(entry, exit *event.Event) *outcome {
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
	chunk := outputChunk{entry.Time, exit.Time, stream, content[:min(int64(len(content)), exit.Result)]}
	if interval := exit.Buffers.Find(event.RoleOutputInterval); len(interval) == 16 {
		chunk.time, chunk.endTime = int64(binary.LittleEndian.Uint64(interval)), int64(binary.LittleEndian.Uint64(interval[8:]))
	}
	return &outcome{chunk: chunk}
}

// limitOutputTime keeps time from passing a write that has not returned.
func (p *process) limitOutputTime(time int64) int64 {
	if len(p.streamWrites) > 0 {
		return min(time, p.streamWrites[0].entry.Time)
	}
	return time
}

// advanceOutputTime says that the process enters no further write before time.
func (p *process) advanceOutputTime(time int64) { p.setOutputTime(p.limitOutputTime(time)) }

func (p *process) setOutputTime(time int64) {
	if time > p.outputTime.Load() {
		p.outputTime.Store(time)
	}
	if p.output.hasPending.Load() {
		_ = p.output.flush() // addChunk and removeProcess return the error
	}
}
