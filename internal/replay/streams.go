package replay

import (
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
	// HasLostOutput is true if the recording answers for the process, and lacks some of its events or of its output.
	HasLostOutput bool
	// HasPassedStream is true if the process sent a stream of the script over a Unix socket.
	HasPassedStream bool
	// HasUnfinishedWrite is true if SIGKILL or another thread ended the process inside a write to a stream, whose result is unknown.
	HasUnfinishedWrite bool
	// HasChangedSource is true if the source of a kernel transfer or a vmsplice may have changed before the stream's reader took it.
	HasChangedSource bool
	// HasRewrittenFile is true if a stream is a regular file, and the process did something to it other than write at its position.
	HasRewrittenFile bool
}

// Add returns the limits of a process that has had l in one part of its replay, and other in another.
func (l OutputLimits) Add(other OutputLimits) OutputLimits {
	return OutputLimits{
		OverlapCount:        l.OverlapCount + other.OverlapCount,
		HasUnrecordedStdout: l.HasUnrecordedStdout || other.HasUnrecordedStdout,
		HasUnrecordedStderr: l.HasUnrecordedStderr || other.HasUnrecordedStderr,
		HasLostOutput:       l.HasLostOutput || other.HasLostOutput,
		HasPassedStream:     l.HasPassedStream || other.HasPassedStream,
		HasUnfinishedWrite:  l.HasUnfinishedWrite || other.HasUnfinishedWrite,
		HasChangedSource:    l.HasChangedSource || other.HasChangedSource,
		HasRewrittenFile:    l.HasRewrittenFile || other.HasRewrittenFile,
	}
}

func (p *process) getOutputLimits() OutputLimits {
	limits := p.outputLimits
	limits.HasUnfinishedWrite = p.state == StateEnded && len(p.streamWrites) > 0
	if p.summary.Parent == event.NoParent {
		p.output.mutex.Lock()
		limits.OverlapCount = p.output.overlapCount
		p.output.mutex.Unlock()
	}
	if p.state == StateEnded && !p.summary.Recorded && p.table != nil {
		p.noteUnrecordedStreams(&limits)
	}
	return limits
}

func (p *process) noteUnrecordedStreams(limits *OutputLimits) {
	isUnrecorded := func(stream descriptor.Stream) bool {
		return p.table.IsStreamInherited(stream) && !p.isOutputRelayed[stream]
	}
	limits.HasUnrecordedStdout = isUnrecorded(descriptor.Stdout)
	limits.HasUnrecordedStderr = isUnrecorded(descriptor.Stderr)
}

// noteTracing takes an input. The shim records nothing after a PTRACE_TRACEME, such as that of a debugger's child.
func (p *process) noteTracing(e *event.Event) {
	if e.Call == event.CallUnsupported && e.Arguments[0] == unix.SYS_PTRACE &&
		e.Arguments[1] == unix.PTRACE_TRACEME && e.Result == 0 {
		p.noteUnrecordedStreams(&p.outputLimits)
	}
}

// streamWrite is a write to a standard stream whose Exit has not been verified.
type streamWrite struct {
	access uint64
	time   int64
	stream descriptor.Stream
}

// findOutputGap reports an access that wrote to a standard stream and whose bytes are not all recorded.
func findOutputGap(table *descriptor.Table, entry, exit *event.Event) (event.Gap, bool) {
	lacksPayload := entry.Call == unix.SYS_SENDMMSG || entry.Call.IsKernelTransfer() && exit.Buffers.Find(event.RolePayloadRest) == nil
	if !lacksPayload || exit.Result <= 0 || table.Get(entry.GetTargetDescriptor()).GetOutput() == descriptor.NoStream {
		return event.Gap{}, false
	}
	detail := fmt.Sprintf("%v wrote output that is not recorded", entry.Call)
	return event.Gap{Kind: event.GapUnsupportedCall, EventIndex: exit.Index, FirstAccess: exit.Access, Detail: detail}, true
}

func (p *process) beginOutput(entry *event.Event, isReplaced bool) *outcome {
	if entry.Call.GetSpec().Flags&event.FlagSend == 0 && !entry.Call.IsKernelTransfer() {
		return nil
	}
	if entry.Call == unix.SYS_SENDMSG && slices.ContainsFunc(descriptor.ListPassed(entry), func(number int) bool { return p.table.Get(number).GetOutput() != descriptor.NoStream }) {
		p.outputLimits.HasPassedStream = true
	}
	if stream := p.table.Get(entry.GetTargetDescriptor()).GetOutput(); stream != descriptor.NoStream && !isReplaced {
		p.streamWrites = append(p.streamWrites, streamWrite{entry.Access, entry.Time, stream})
		return writeEntryOutcome
	}
	return nil
}

// endOutput returns the recorded payload, which has been verified to be what the script wrote, or nil.
func (p *process) endOutput(entry, exit *event.Event) *outcome {
	index := slices.IndexFunc(p.streamWrites, func(write streamWrite) bool { return write.access == entry.Access })
	if index < 0 {
		return findReapOutcome(exit)
	}
	stream := p.streamWrites[index].stream
	p.streamWrites = slices.Delete(p.streamWrites, index, index+1)
	if exit.Result <= 0 {
		return failedWriteOutcome
	}
	if exit.HasChangedSource() || p.queuesSourcePages(entry) {
		p.outputLimits.HasChangedSource = true
	}
	content := slices.Concat(entry.Buffers.Find(event.RolePayload), exit.Buffers.Find(event.RolePayloadRest))
	chunk := outputChunk{time: entry.Time, endTime: exit.Time, stream: stream, content: content[:min(int64(len(content)), exit.Result)], process: p.index, access: exit.Access}
	chunk.enteredCount = p.enteredCount
	if start, end, hasInterval := exit.GetOutputInterval(); hasInterval {
		chunk.time, chunk.endTime, chunk.mayHaveTimedOut = start, end, exceedsOutputTimeout(start-entry.Time)
	}
	return &outcome{chunk: chunk}
}

// noteRewrittenFile sets HasRewrittenFile. The descriptor table must include the call. entry and exit are the same for an input.
func (p *process) noteRewrittenFile(entry, exit *event.Event) {
	arguments, target := &entry.Arguments, entry.Arguments[0]
	mayRewrite := entry.IsWritingOpen() // the new description has a position of its own
	if mayRewrite {
		target = uint64(exit.Result)
	}
	switch entry.Call {
	case unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_FTRUNCATE, unix.SYS_FALLOCATE:
		mayRewrite = true
	case unix.SYS_PWRITEV2:
		mayRewrite = int64(arguments[3]) != -1
	case unix.SYS_LSEEK:
		mayRewrite = arguments[1] != 0 || arguments[2] == unix.SEEK_SET
	case unix.SYS_MMAP:
		mayRewrite, target = arguments[3]&(unix.MAP_SHARED|unix.MAP_ANONYMOUS) == unix.MAP_SHARED, arguments[4]
	case unix.SYS_TRUNCATE:
		path := p.table.ResolvePath(unix.AT_FDCWD, string(entry.Buffers.Find(event.RolePath)))
		for _, target = range []uint64{1, 2} {
			if stream := p.table.Get(int(target)); stream != nil && stream.Path == path {
				mayRewrite = true
				break
			}
		}
	}
	if mayRewrite && exit.Result >= 0 {
		if description := p.table.Get(int(target)); description.GetOutput() != descriptor.NoStream && description.Kind == descriptor.KindFile {
			p.outputLimits.HasRewrittenFile = true
		}
	}
}

// limitOutputTime keeps time from passing a write that has not returned.
func (p *process) limitOutputTime(time int64) int64 {
	if len(p.streamWrites) > 0 {
		return min(time, p.streamWrites[0].time)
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

// queuesSourcePages reports whether the write of entry leaves a pipe or socket with references to its source's pages.
// Any process, also an unrecorded one, can change those until the reader takes them.
func (p *process) queuesSourcePages(entry *event.Event) bool {
	if !entry.Call.IsKernelTransfer() {
		return entry.Call == unix.SYS_VMSPLICE
	}
	source, target := p.table.Get(entry.GetSourceDescriptor()), p.table.Get(entry.GetTargetDescriptor())
	return source != nil && (source.Kind == descriptor.KindFile || source.Kind == descriptor.KindOther) &&
		target != nil && target.Kind != descriptor.KindFile
}
