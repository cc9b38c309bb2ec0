package inspect

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
)

// maxTimelineLength is the number of blocks, closed handles and lock calls that a timeline keeps at least.
const maxTimelineLength = 4096

// Timeline holds what a process had open, and when its threads made no progress.
type Timeline struct {
	// Blocks are in order of their first calls' ends.
	Blocks  []*Block
	Handles []*Handle
	// LockCalls are the successful calls that took or released a file lock.
	LockCalls []*Record
}

// Handle is the time for which a process had a description open.
type Handle struct {
	Process     int
	Description *descriptor.Description
	// End is that of the process if it never closed the description.
	Start, End time.Time
	// Setup is the last connect, bind or listen, or nil. Peer is the address that it connected or last sent to.
	Setup *Record
	Peer  descriptor.Address
	// FirstReceive is when the first byte arrived, and Disconnect when the peer closed or refused the connection. Each may be zero.
	FirstReceive, Disconnect time.Time

	thread                   uint32
	isConnecting, isFinished bool
	lastPayload              []byte
}

// GetThread returns the thread that last sent on the description.
func (h *Handle) GetThread() uint32 { return h.thread }

// IsOpenAt reports whether the process had the description open at instant.
func (h *Handle) IsOpenAt(instant time.Time) bool {
	return !h.Start.After(instant) && !h.End.Before(instant)
}

// FileLock is what one call of flock or fcntl asked for.
type FileLock struct {
	Path string
	// Mode is LOCK_SH, LOCK_EX or LOCK_UN.
	Mode int
	// IsInherited means that the lock belongs to the description, and not to the process.
	IsInherited bool

	start, end uint64
	isFlock    bool
}

// ParseFileLock returns the lock that the record took, released or asked for.
func (r *Record) ParseFileLock() (lock FileLock, isLock bool) {
	if r.Access == nil || r.Description == nil {
		return lock, false
	}
	request, isLock := r.Access.Entry.GetLockRequest()
	if !isLock {
		return lock, false
	}
	lock = FileLock{
		Path: r.Description.Path, Mode: request.Operation, IsInherited: !request.IsOwnedByProcess,
		start: uint64(request.Start), end: math.MaxUint64, isFlock: r.Access.Entry.Call == unix.SYS_FLOCK,
	}
	if request.Length > 0 {
		lock.end = lock.start + uint64(request.Length)
	}
	return lock, true
}

// Overlaps reports whether two locks are of one type and share a byte of one file.
func (l FileLock) Overlaps(other FileLock) bool {
	return l.Path == other.Path && l.isFlock == other.isFlock && l.start < other.end && other.start < l.end
}

// timelineBuilder reads one process. Its integer times are of CLOCK_MONOTONIC.
type timelineBuilder struct {
	Timeline
	records *recordReader
	// until is the last time of interest, and end that of the process.
	until, end time.Time
	open       map[descriptor.ID]*Handle
	// byNumber outlasts the descriptor table, which is empty when the unfinished calls are read.
	byNumber map[int]*Handle
	// registered holds the handles that were added to an epoll instance.
	registered []*Handle
	released   []descriptor.ID
	threads    map[uint32]*threadState
}

// ReadTimeline returns the last blocks and handles of a process that began before until, and each listener.
func (a *Analyzer) ReadTimeline(ctx context.Context, processIndex int, until time.Time) (*Timeline, error) {
	records, err := a.openRecords(ctx, processIndex)
	if err != nil {
		return nil, err
	}
	defer records.reader.Close()
	start, end := a.GetTimeSpan(processIndex)
	builder := &timelineBuilder{records: records, until: until, end: end, open: map[descriptor.ID]*Handle{}, byNumber: map[int]*Handle{}, threads: map[uint32]*threadState{}}
	records.reader.GetTable().OnRelease = func(description *descriptor.Description) {
		records.releaseDescription(description)
		builder.released = append(builder.released, description.ID)
	}
	builder.addOpenDescriptions(start)
	for {
		record, err := records.readRecord(ctx)
		if errors.Is(err, io.EOF) {
			builder.finishThreads(a.Index.GetSpan(processIndex).LastTime, a.Processes[processIndex].Recorded)
			return &builder.Timeline, ctx.Err()
		} else if err != nil {
			return nil, fmt.Errorf("read process %s: %w", a.GetProcessName(processIndex), err)
		}
		// A block has the state of its handles before its own call.
		builder.updateDescriptors(record)
		builder.updateBlocks(record)
		if record.Description != nil && record.Description.Kind != descriptor.KindFile && builder.open[record.Description.ID] != nil {
			if err := builder.open[record.Description.ID].applyRecord(ctx, record); err != nil {
				return nil, err
			}
		}
		if record.Access == nil || record.Access.Exit != nil { // an unfinished call has the time of its entry
			builder.closeReleasedHandles(record)
		}
	}
}

func (b *timelineBuilder) addOpenDescriptions(now time.Time) {
	for number, description := range b.records.reader.GetTable().All() {
		b.addHandle(description, now)
		b.byNumber[number] = b.open[description.ID]
	}
}

func (b *timelineBuilder) addHandle(description *descriptor.Description, now time.Time) {
	if b.open[description.ID] == nil {
		b.open[description.ID] = &Handle{Process: b.records.processIndex, Description: description, Start: now, End: b.end, Peer: description.Remote}
		b.Handles = append(b.Handles, b.open[description.ID])
	}
}

func (b *timelineBuilder) closeReleasedHandles(record *Record) {
	for _, id := range b.released {
		if closed := b.open[id]; closed != nil {
			b.closeHandle(closed, record.GetTime())
		}
	}
	b.released = b.released[:0]
}

func (b *timelineBuilder) unregisterHandle(removed *Handle) {
	b.registered = slices.DeleteFunc(b.registered, func(other *Handle) bool { return other == removed })
}

// closeHandle keeps a file only if it was open long enough to hold a lock that another process waited for.
func (b *timelineBuilder) closeHandle(closed *Handle, now time.Time) {
	const minFileDuration = 10 * time.Millisecond
	delete(b.open, closed.Description.ID)
	b.unregisterHandle(closed)
	closed.End, closed.isFinished = now, closed.Setup == nil || closed.Setup.GetCall() != unix.SYS_LISTEN
	isBrief := (closed.Description.Kind == descriptor.KindFile || closed.Description.Kind == descriptor.KindDirectory) && now.Sub(closed.Start) < minFileDuration
	if last := len(b.Handles) - 1; b.Handles[last] == closed && closed.isFinished && isBrief {
		b.Handles = b.Handles[:last]
	} else if excessCount := len(b.Handles) - len(b.open) - maxTimelineLength; excessCount > maxTimelineLength {
		b.Handles = slices.DeleteFunc(b.Handles, func(old *Handle) bool {
			excessCount--
			return old.isFinished && (excessCount >= 0 && now.Before(b.until) || old.Start.After(b.until))
		})
	}
}

func (b *timelineBuilder) updateDescriptors(record *Record) {
	call, made := record.GetCall(), record.Access
	if call == unix.SYS_PIPE || call == unix.SYS_PIPE2 || call == unix.SYS_SOCKETPAIR || call == unix.SYS_DUP || call == unix.SYS_DUP2 || call == unix.SYS_DUP3 {
		b.addOpenDescriptions(record.GetTime())
	} else if call == unix.SYS_EPOLL_CTL && made != nil {
		target := b.byNumber[int(made.Entry.Arguments[2])]
		if b.unregisterHandle(target); target != nil && made.Entry.Arguments[1] != unix.EPOLL_CTL_DEL {
			b.registered = append(b.registered, target)
		}
	}
	if record.Description == nil {
		return
	}
	if id := record.Description.ID; made != nil && made.Exit != nil && id.Access == record.AccessNumber && int(id.Process) == record.Process {
		b.addHandle(record.Description, record.GetTime())
		b.byNumber[int(made.Exit.Result)] = b.open[id]
	}
	if _, isLock := record.ParseFileLock(); isLock && made.Exit != nil && record.GetErrno() == 0 && (len(b.LockCalls) < 2*maxTimelineLength || record.GetTime().Before(b.until)) {
		b.LockCalls = appendLatest(b.LockCalls, record.CloneRecord())
	}
}

func (h *Handle) applyRecord(ctx context.Context, record *Record) error {
	h.Description = record.Description
	call, made, errno := record.GetCall(), record.Access, record.GetErrno()
	if (errno == unix.ECONNRESET || errno == unix.ECONNREFUSED) && h.Disconnect.IsZero() {
		h.Disconnect = record.GetTime()
	}
	switch {
	case made == nil:
		// A program reads SO_ERROR once a connect has completed.
		h.isConnecting = h.isConnecting && (call != unix.SYS_GETSOCKOPT || record.Event.Arguments[2] != unix.SO_ERROR)
	case call == unix.SYS_CONNECT && errno != unix.EALREADY && errno != unix.EISCONN:
		h.Setup, h.Peer, h.thread, h.isConnecting = record.CloneRecord(), made.GetPeer(), made.Entry.Thread, errno != 0 || made.Exit == nil
	case (call == unix.SYS_BIND || call == unix.SYS_LISTEN) && errno == 0:
		h.Setup = record.CloneRecord()
	case made.IsSend():
		h.Peer, h.thread, h.isConnecting, h.lastPayload = made.GetPeer(), made.Entry.Thread, false, h.lastPayload[:0]
	case !made.IsReceive() || made.Exit == nil || errno != 0:
	case made.Exit.Result > 0:
		if h.isConnecting = false; h.FirstReceive.IsZero() {
			h.FirstReceive = record.GetTime()
		}
		payload, err := made.ReadPayload(ctx)
		if len(h.lastPayload) > MaxValueSize {
			h.lastPayload = h.lastPayload[:0]
		}
		h.lastPayload = append(h.lastPayload, payload[max(len(payload)-MaxValueSize, 0):]...)
		return err
	case !made.IsEmptyReceive() && h.Disconnect.IsZero():
		h.Disconnect = record.GetTime()
	}
	return nil
}

func appendLatest[T any](elements []T, added T) []T {
	if len(elements) == 2*maxTimelineLength {
		elements = slices.Delete(elements, 0, maxTimelineLength)
	}
	return append(elements, added)
}
