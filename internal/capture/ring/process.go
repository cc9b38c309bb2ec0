package ring

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// Process reads the events of one process of a ring.
type Process struct {
	Number uint32
	// Parent, PID and InitPID are copies from the ring, which ReadEvent updates. PID is 0 before the fork.
	Parent, PID, InitPID uint32
	// StartTime is the Time of the KindStart event, also if an earlier Reader released it, or 0 until it is read.
	StartTime int64
	// ReadSize is the size of the records that ReadEvent has parsed.
	ReadSize int64
	// AliveTime is the latest Event.Time at which the caller has found the process running, or 0.
	AliveTime int64

	reader *Reader
	stream
	parsed    Position // of the next record; meaningless while the stream is seeking
	delivered Position // of the next event that ReadEvent returns
	event     event.Event
	// isUnrecorded says that the latest record is a CallUnrecordedExec or a CallRelayedOutput.
	isUnrecorded bool

	damage           string // why the ring is no longer read
	isDamageReported bool
	isExitReported   bool
	hasExited        bool  // and no relay continues its events
	exitNoticeTime   int64 // when hasExited was set; reading the remaining events may take long
	observedStatus   int64
	hasEnded         bool
	isReleased       bool
}

func newProcess(reader *Reader, key chunkKey, chunk int) *Process {
	p := &Process{Number: key.process, reader: reader, stream: stream{chunk: chunk, sequence: key.sequence, isSeeking: true}}
	reader.mapping.catchFault(func() {
		header := reader.mapping.GetChunkHeader(chunk)
		p.Parent, p.PID, p.StartTime = header.ParentProcess, header.PID, *reader.mapping.getStartTime(chunk)
		p.InitPID = header.InitPID
		if checkpoint := *reader.mapping.getCheckpoint(chunk); checkpoint.EventCount != 0 {
			p.delivered = checkpoint
		} else if key.sequence != 0 && header.FirstRecordOffset != NoRecord {
			p.delivered = Position{header.FirstEventIndex, header.FirstAccessCount}
		}
	})
	if p.delivered.EventCount > maxEventIndex {
		p.delivered = Position{}
		p.markDamaged("the checkpoint is out of range")
	}
	return p
}

// GetPosition returns the position after the events that ReadEvent has returned.
func (p *Process) GetPosition() Position { return p.delivered }

// GetWatchedPID returns the ID, in the reader's PID namespace, of a process that ends no earlier than p. It is 0 before the fork.
func (p *Process) GetWatchedPID() uint32 {
	if p.PID != 0 && p.InitPID != 0 {
		return p.InitPID
	}
	return p.PID
}

// HasEnded reports whether ReadEvent has returned its last event.
func (p *Process) HasEnded() bool { return p.hasEnded }

// IsReleased reports whether the process has ended and all its events are released.
func (p *Process) IsReleased() bool { return p.isReleased }

// MarkExited says that the process no longer runs. waitStatus is event.UnknownStatus if the
// kernel did not tell. After the remaining records ReadEvent adds what they lack: a gap for
// the events dropped last, and KindEnd.
func (p *Process) MarkExited(waitStatus int64) {
	if p.GetWatchedPID() != p.PID && p.PID != 1 && p.Number != event.RootProcess { // the status is that of another process
		waitStatus = event.UnknownStatus
	}
	p.isExitReported, p.observedStatus = true, waitStatus
}

// ReadEvent returns the next event, normalized, or nil if there is none at present. The
// event is private memory that the caller may modify, and is valid until the next call.
func (p *Process) ReadEvent() *event.Event {
	if p.isExitReported && !p.hasExited {
		p.hasExited, p.exitNoticeTime = !p.reader.mapping.isRelayRunning(p.PID), GetMonotonicTime()
	}
	for !p.hasEnded {
		if p.damage != "" {
			return p.readDamagedTail()
		}
		size, err := p.parseRecord(&p.event)
		switch {
		case err == nil && p.parsed.EventCount > p.delivered.EventCount:
			return p.deliverOverflow(p.parsed) // the record is parsed again by the next call
		case err == nil:
			if p.acceptRecord(size) {
				return &p.event
			}
		case !errors.Is(err, ErrIncomplete):
			p.markDamaged(err.Error())
		case !p.copyCommitted() && p.damage == "":
			return p.readTail()
		}
	}
	return nil
}

// PeekRecords returns the bytes that directly follow the event that ReadEvent returned last, as far as
// they were copied. They are private memory, unvalidated, and valid until the next call of ReadEvent.
func (p *Process) PeekRecords() []byte {
	if p.hasEnded || p.parsed != p.delivered {
		return nil
	}
	return p.getUnparsed()
}

// SkipRecords consumes size bytes of PeekRecords, which the caller has found to be valid entries, exits
// and inputs that end at next. None may be a pseudo-call.
func (p *Process) SkipRecords(size int, next Position) {
	p.consume(size)
	p.ReadSize += int64(size)
	p.parsed, p.delivered, p.isUnrecorded = next, next, false
}

// acceptRecord consumes the parsed record and reports whether it is to be delivered.
func (p *Process) acceptRecord(size int) bool {
	e := &p.event
	p.consume(size)
	p.ReadSize += int64(size)
	e.Index = p.parsed.EventCount
	next := Position{e.Index + 1, p.parsed.AccessCount}
	p.isUnrecorded = e.Call == event.CallUnrecordedExec || e.Call == event.CallRelayedOutput
	switch e.Kind {
	case event.KindEntry:
		if next.AccessCount++; e.Access != next.AccessCount {
			p.markDamaged(fmt.Sprintf("event %d has access number %d, expected %d", e.Index, e.Access, next.AccessCount))
			return false
		}
	case event.KindStart:
		p.StartTime = e.Time
	case event.KindGap:
		p.markDamaged(fmt.Sprintf("event %d is a gap, which the shim never writes", e.Index))
		return false
	default:
	}
	if p.parsed = next; e.Index < p.delivered.EventCount { // an earlier Reader released it
		if e.Kind == event.KindEnd {
			p.discard()
		}
		return false
	}
	p.hasEnded = e.Kind == event.KindEnd
	p.delivered = next
	event.Normalize(e)
	return true
}

func (p *Process) markDamaged(detail string) {
	p.damage = "the ring is damaged: " + detail
	p.discardBuffer()
	p.reader.StopRecording()
}

// discard removes a process that has no event to deliver or release.
func (p *Process) discard() {
	p.hasEnded = true
	p.Release(p.delivered)
}

// deliverOverflow returns the gap that ends at next.
func (p *Process) deliverOverflow(next Position) *event.Event {
	gap := event.Gap{Kind: event.GapOverflow, EventIndex: p.delivered.EventCount,
		FirstAccess: p.delivered.AccessCount + 1, AccessCount: int64(next.AccessCount - p.delivered.AccessCount)}
	eventCount := next.EventCount - p.delivered.EventCount
	if next.EventCount > maxEventIndex || uint64(gap.AccessCount) > eventCount {
		p.markDamaged(fmt.Sprintf("a gap of %d events has %d accesses", eventCount, gap.AccessCount))
		return p.readDamagedTail()
	}
	p.event, p.delivered = event.NewGapEvent(gap, eventCount), next
	return &p.event
}

// readTail returns the event, if any, that follows the last complete record.
func (p *Process) readTail() *event.Event {
	switch {
	case p.hasExited:
		return p.readExitedTail()
	case p.live.state == ChunkClosed && p.sequence == 0 && p.live.committed == 0 && p.PID == 0:
		p.discard() // the fork failed
	case p.live.droppedCount != 0 && p.isRecordHoldingChunks():
		// The abandoned record may occupy the whole ring. Its gap releases the chunks,
		// without which the process could never leave the overflow.
		next := Position{p.parsed.EventCount + 1, p.parsed.AccessCount}
		if event.Kind(p.getUnparsed()[0]) == event.KindEntry {
			next.AccessCount++
		}
		p.discardBuffer()
		if next.EventCount > p.delivered.EventCount {
			return p.deliverOverflow(next)
		}
	}
	return nil
}

func (p *Process) readExitedTail() *event.Event {
	// Without an overflow, at most one event is counted and not written. The process was
	// killed while writing it, before it made the call or saw the result.
	hasOverflowed := p.live.droppedCount != 0 || p.isSeeking && p.live.isAfterOverflow
	eventCount := p.live.counts.EventCount
	if p.live.droppedCount == 0 && p.live.firstRecordOffset != NoRecord {
		p.live.counts = p.live.first // killed while writing the record that ended the overflow
	}
	switch {
	case p.delivered.EventCount == 0 && p.PID == 0:
		p.discard() // the parent was killed before the fork
		return nil
	case hasOverflowed && p.live.counts.EventCount > p.delivered.EventCount:
		return p.deliverOverflow(p.live.counts)
	case !hasOverflowed && p.parsed.EventCount > p.delivered.EventCount:
		return p.deliverOverflow(p.parsed) // the record that ended the overflow spans chunks and is incomplete
	case !hasOverflowed && eventCount > p.delivered.EventCount+1:
		p.markDamaged(fmt.Sprintf("event %d is incomplete, but the process counted %d events", p.delivered.EventCount, eventCount))
		return p.readDamagedTail()
	case p.delivered.EventCount == 0:
		start := event.Event{Kind: event.KindStart, Time: p.exitNoticeTime}
		start.Arguments[event.StartParent], start.Arguments[event.StartPID] = uint64(p.Parent), uint64(p.PID)
		return p.deliverSynthetic(start)
	case p.Number == event.RootProcess && p.delivered.EventCount == 1 && p.parsed.EventCount == 0 && !hasOverflowed:
		// Only a refusal could say that the script ran without the shim, and that may not have been written.
		return p.deliverSynthetic(event.NewGapEvent(event.Gap{Kind: event.GapRefused, FirstAccess: 1, AccessCount: event.UnknownCount,
			Detail: "the script was admitted, but its recording never started"}, 1))
	case p.live.exitStatus != event.UnknownStatus:
		return p.deliverEnd(int64(p.live.exitStatus))
	case p.observedStatus == event.UnknownStatus && !p.isUnrecorded && !p.live.hasDefaultActions && !hasOverflowed && p.parsed.EventCount != 0:
		return p.deliverEnd(int64(unix.SIGKILL)) // the shim records every other way to end
	default:
		return p.deliverEnd(p.observedStatus)
	}
}

func (p *Process) readDamagedTail() *event.Event {
	switch {
	case !p.isDamageReported:
		p.isDamageReported = true
		return p.deliverSynthetic(event.NewGapEvent(event.Gap{Kind: event.GapDataLoss,
			FirstAccess: p.delivered.AccessCount + 1, AccessCount: event.UnknownCount, Detail: p.damage}, 1))
	case p.hasExited:
		return p.deliverEnd(p.observedStatus)
	default:
		return nil
	}
}

func (p *Process) deliverEnd(waitStatus int64) *event.Event {
	p.hasEnded = true
	end := event.Event{Kind: event.KindEnd, Time: p.exitNoticeTime, Result: waitStatus}
	end.Arguments[event.EndEarliestTime] = uint64(max(p.AliveTime, 1))
	return p.deliverSynthetic(end)
}

func (p *Process) deliverSynthetic(synthetic event.Event) *event.Event {
	p.event = synthetic
	p.event.Index = p.delivered.EventCount
	p.delivered.EventCount++
	return &p.event
}

// GetMonotonicTime reads CLOCK_MONOTONIC, the clock of Event.Time.
func GetMonotonicTime() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // cannot fail for this clock
	return now.Nano()
}
