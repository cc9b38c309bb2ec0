package inspect

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

const (
	// minBlockDuration separates a wait from a call that was merely slow.
	minBlockDuration = int64(50 * time.Millisecond)
	// MaxLoopWork is the longest time that a loop spends outside its calls and sleeps.
	MaxLoopWork = 250 * time.Millisecond
)

// BlockKind says what a thread waited for.
type BlockKind uint8

// The kinds of block.
const (
	BlockOnDescriptors BlockKind = iota // input, buffer space or a connection
	BlockOnChild                        // also a signal, by which timeout(1) and shells learn of a child's end
	BlockOnFileLock
	BlockOnThread // a futex
	BlockInSleep
	BlockInCall // any other call, such as the open of a FIFO
	// BlockWithoutCall means that the thread made no call until its process ended. A futex wait that never returns is not recorded.
	BlockWithoutCall
)

// Block is an interval in which a thread made no progress: one call, or a loop of calls for the same thing with sleeps between them.
type Block struct {
	Kind       BlockKind
	Thread     uint32
	Start, End time.Time
	// Record is the last call, or one of the sleeps. It is nil for BlockOnThread and BlockWithoutCall.
	Record    *Record
	CallCount int
	Awaited   []Awaited
	// IsSatisfied means that the last call got what it waited for, and IsUnfinished that it never returned.
	IsSatisfied, IsUnfinished bool
	// IsExpired marks a BlockOnThread that ended by its own timeout, unless a wait on another futex was interrupted and not resumed.
	IsExpired bool
}

// Awaited is the state of a handle during a block.
type Awaited struct {
	*Handle
	IsOutput, IsConnecting bool
	// LastPayload is the raw end of what had arrived since the last send.
	LastPayload []byte
}

type threadState struct {
	// lastTime is that of the last timed event, and lastSleepEnd that of the last sleep.
	lastTime, lastSleepEnd int64
	// futexWait is the untimed wait that came after lastTime, or nil.
	futexWait *Block
	// interruptedFutex is the address of the futex whose wait a signal ended and that the thread has not waited on since, or 0.
	interruptedFutex uint64
	// loop is the unsatisfied block that a further call may extend. It began at loopStart and ended at loopEnd.
	loop               *Block
	loopStart, loopEnd int64
	isLoopKept         bool
	// sleeps stands for the sleeps since the last other access, or is nil. The first began at sleepStart.
	sleeps        *Block
	sleepStart    int64
	areSleepsKept bool
}

func (b *timelineBuilder) updateBlocks(record *Record) {
	const commandMask, futexWait, futexWaitBitset = 0x7f, 0, 9
	current := record.Event
	if record.Access != nil {
		current = record.Access.Entry
	} else if record.Gap != nil || current.Kind != event.KindInput {
		if record.Gap != nil {
			clear(b.threads)
		}
		return
	}
	thread := b.threads[current.Thread]
	if thread == nil {
		thread = &threadState{lastTime: record.monotonic}
		b.threads[current.Thread] = thread
	}
	command := current.Arguments[1] & commandMask
	isFutexWait := current.Call == unix.SYS_FUTEX && (command == futexWait || command == futexWaitBitset)
	if isFutexWait && current.GetErrno() == unix.EINTR {
		thread.interruptedFutex = current.Arguments[0]
	} else if isFutexWait && current.Arguments[0] == thread.interruptedFutex {
		thread.interruptedFutex = 0
	}
	switch {
	case record.Access != nil:
		b.advanceThread(thread, current.Time)
		b.addAccess(thread, record)
	case current.Call == unix.SYS_EXIT:
		b.advanceThread(thread, record.monotonic)
		delete(b.threads, current.Thread)
	case isFutexWait && thread.futexWait == nil:
		thread.futexWait = &Block{Kind: BlockOnThread, Thread: current.Thread, CallCount: 1, IsSatisfied: current.GetErrno() != unix.ETIMEDOUT && current.GetErrno() != unix.EINTR}
		thread.futexWait.IsExpired = current.GetErrno() == unix.ETIMEDOUT && thread.interruptedFutex == 0
	case current.ParseMonotonicReading() != 0:
		b.advanceThread(thread, cmp.Or(current.Time, current.ParseMonotonicReading()))
	}
}

// advanceThread dates a futex wait by the timed events of its thread on either side.
func (b *timelineBuilder) advanceThread(thread *threadState, now int64) {
	if thread.futexWait != nil && now-thread.lastTime >= minBlockDuration {
		b.addBlock(thread.futexWait, thread.lastTime, now)
	}
	thread.futexWait, thread.lastTime = nil, max(thread.lastTime, now)
}

func (b *timelineBuilder) finishThreads(end int64, isRecorded bool) {
	for _, number := range slices.Sorted(maps.Keys(b.threads)) {
		if thread := b.threads[number]; isRecorded && end-thread.lastTime >= minBlockDuration {
			b.addBlock(&Block{Kind: BlockWithoutCall, Thread: number, IsUnfinished: true}, thread.lastTime, end)
		}
	}
	for _, block := range b.Blocks {
		if block.IsUnfinished {
			block.End = b.end
		}
	}
}

func (b *timelineBuilder) addBlock(block *Block, start, end int64) {
	if block.Start, block.End = b.records.clock.GetWallTime(start), b.records.clock.GetWallTime(end); !block.Start.After(b.until) {
		b.Blocks = appendLatest(b.Blocks, block)
	}
}

// classifyCall returns what an access can wait for, and whether it got that.
func classifyCall(record *Record) (kind BlockKind, isSatisfied bool) {
	entry, exit := record.Access.Entry, record.Access.Exit
	errno := record.GetErrno()
	isSatisfied = exit != nil && errno != unix.EAGAIN && errno != unix.EINTR && errno != unix.ETIMEDOUT && errno != event.ErrnoRestart
	switch call, wait := entry.Call, entry.GetWaitKind(); {
	case wait == event.WaitSleep:
		return BlockInSleep, isSatisfied
	case wait.IsForDescriptors():
		return BlockOnDescriptors, isSatisfied && exit.Result != 0
	case call == unix.SYS_WAIT4:
		return BlockOnChild, isSatisfied && exit.Result != 0
	case wait == event.WaitChild, call == unix.SYS_RT_SIGTIMEDWAIT:
		return BlockOnChild, isSatisfied
	case wait == event.WaitSignal: // it always fails with EINTR
		return BlockOnChild, exit != nil
	case wait == event.WaitFileLock:
		return BlockOnFileLock, isSatisfied && errno == 0
	case call == unix.SYS_CONNECT:
		return BlockOnDescriptors, isSatisfied && (errno != unix.EINPROGRESS || exit.Time-entry.Time < minBlockDuration)
	case record.Description != nil && record.Description.Kind != descriptor.KindFile && (record.Access.IsReceive() || record.Access.IsSend() || call.IsAccept()):
		return BlockOnDescriptors, isSatisfied
	default:
		return BlockInCall, isSatisfied || exit == nil && !record.IsUnfinished()
	}
}

func (b *timelineBuilder) addAccess(thread *threadState, record *Record) {
	made := record.Access
	start, end := made.Entry.Time, int64(1<<62)
	if made.Exit != nil {
		end = made.Exit.Time
	}
	thread.lastTime = end
	kind, isSatisfied := classifyCall(record)
	isLong, loop := made.Exit != nil && end-start >= minBlockDuration && !record.isReadinessTest(), thread.loop
	if kind == BlockInSleep {
		b.addSleep(thread, record, start, isSatisfied)
		return
	}
	if thread.sleeps = nil; made.IsSend() && isSatisfied && loop != nil && slices.ContainsFunc(loop.Awaited, func(awaited Awaited) bool { return !awaited.IsOutput && awaited.Description == record.Description }) {
		thread.loop, loop = nil, nil // the next call waits for the reply to this one
	}
	if isSatisfied && !isLong && (loop == nil || loop.Kind != kind) {
		return
	}
	if made.Exit == nil {
		end = start
	}
	block := &Block{Kind: kind, Thread: made.Entry.Thread, Record: record, CallCount: 1, Awaited: b.listAwaited(record), IsSatisfied: isSatisfied, IsUnfinished: !isSatisfied && made.Exit == nil}
	isKept := isLong || block.IsUnfinished || !isSatisfied && (kind == BlockOnFileLock || record.isTimeout())
	if loop != nil && loop.hasSameTarget(block) && start-max(thread.loopEnd, thread.lastSleepEnd) < int64(MaxLoopWork) {
		block.CallCount, block.Start = loop.CallCount+1, loop.Start
		*loop, block, start = *block, loop, thread.loopStart
		isKept = isKept || block.CallCount > 2 && end-start >= minBlockDuration
	} else if !isSatisfied {
		thread.loop, thread.loopStart, thread.isLoopKept = block, start, false
	}
	if isKept || block == thread.loop {
		block.Record = record.CloneRecord()
	}
	if block == thread.loop && thread.isLoopKept {
		block.End = b.records.clock.GetWallTime(end)
	} else if isKept {
		b.addBlock(block, start, end)
	}
	if block == thread.loop {
		if thread.loopEnd, thread.isLoopKept = end, thread.isLoopKept || isKept; isSatisfied {
			thread.loop = nil
		}
	}
}

// addSleep joins consecutive sleeps, between which a thread polls memory that another thread changes.
func (b *timelineBuilder) addSleep(thread *threadState, record *Record, start int64, isSatisfied bool) {
	if thread.sleeps == nil {
		thread.sleeps, thread.sleepStart, thread.areSleepsKept = &Block{Kind: BlockInSleep, Thread: record.Access.Entry.Thread}, start, false
	}
	block, end := thread.sleeps, record.monotonic
	block.CallCount++
	block.IsSatisfied, block.IsUnfinished, thread.lastSleepEnd = isSatisfied, record.Access.Exit == nil, end
	if thread.areSleepsKept {
		block.End = record.GetTime()
	} else if thread.areSleepsKept = block.IsUnfinished || end-thread.sleepStart >= minBlockDuration; thread.areSleepsKept {
		block.Record = record.CloneRecord()
		b.addBlock(block, thread.sleepStart, end)
	}
}

func (b *Block) hasSameTarget(other *Block) bool {
	lock, _ := b.Record.ParseFileLock()
	otherLock, _ := other.Record.ParseFileLock()
	// The handles of some descriptors, such as an eventfd, are not known.
	hasTarget := b.Kind != BlockInCall && (b.Kind != BlockOnDescriptors || len(b.Awaited) > 0)
	return b.Kind == other.Kind && (hasTarget || b.Record.GetCall() == other.Record.GetCall()) && lock == otherLock && slices.EqualFunc(b.Awaited, other.Awaited, func(first, second Awaited) bool {
		return first.Handle == second.Handle && first.IsOutput == second.IsOutput
	})
}

// listAwaited returns the handles for which a call waited.
func (b *timelineBuilder) listAwaited(record *Record) (listed []Awaited) {
	const pollEntrySize, eventsOffset = 8, 4
	entry := record.Access.Entry
	add := func(handle *Handle, isOutput bool) {
		if handle != nil {
			listed = append(listed, Awaited{handle, isOutput, handle.isConnecting || entry.Call == unix.SYS_CONNECT, bytes.Clone(handle.lastPayload)})
		}
	}
	switch entry.GetWaitKind() {
	case event.WaitPoll:
		for entries := entry.Buffers.Find(event.RoleStruct); len(entries) >= pollEntrySize; entries = entries[pollEntrySize:] {
			add(b.byNumber[int(int32(binary.LittleEndian.Uint32(entries)))], entries[eventsOffset]&unix.POLLOUT != 0)
		}
	case event.WaitSelect:
		sets := entry.Buffers
		for argument := 1; argument <= 2; argument++ {
			var set []byte
			if entry.Arguments[argument] != 0 {
				_, set, sets, _ = sets.Cut()
			}
			for number := range min(int(entry.Arguments[0]), 8*len(set)) {
				if set[number/8]&(1<<(number%8)) != 0 {
					add(b.byNumber[number], argument == 2)
				}
			}
		}
	case event.WaitEpoll:
		for _, handle := range b.registered {
			add(handle, false)
		}
	default:
		if record.Description != nil && record.Description.Kind != descriptor.KindFile {
			add(b.open[record.Description.ID], record.Access.IsSend() || entry.Call == unix.SYS_CONNECT)
		}
	}
	return listed
}
