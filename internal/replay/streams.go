package replay

import (
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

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

// findOutputGap reports an access that wrote to a standard stream and whose bytes are not all recorded.
func (p *process) findOutputGap(entry, exit *event.Event) (event.Gap, bool) {
	target := entry.Arguments[0]
	switch {
	case entry.Call == unix.SYS_SPLICE:
		target = entry.Arguments[2]
	case entry.Call == unix.SYS_SENDFILE && exit.Buffers.Find(event.RolePayloadRest) == nil, entry.Call == unix.SYS_SENDMMSG:
	default:
		return event.Gap{}, false
	}
	if exit.Result <= 0 || p.table.Get(int(target)).GetOutput() == descriptor.NoStream {
		return event.Gap{}, false
	}
	detail := fmt.Sprintf("%v wrote output that is not recorded", entry.Call)
	return event.Gap{Kind: event.GapUnsupportedCall, EventIndex: exit.Index, FirstAccess: exit.Access, Detail: detail}, true
}

func (p *process) beginOutput(entry *event.Event, isReplaced bool) {
	if entry.Call.GetSpec().Flags&event.FlagSend == 0 && entry.Call != unix.SYS_SENDFILE {
		return
	}
	if entry.Call == unix.SYS_SENDMSG && slices.ContainsFunc(descriptor.ListPassed(entry), func(number int) bool { return p.table.Get(number).GetOutput() != descriptor.NoStream }) {
		p.hasPassedStream = true
	}
	if stream := p.table.Get(int(entry.Arguments[0])).GetOutput(); stream != descriptor.NoStream && !isReplaced {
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
