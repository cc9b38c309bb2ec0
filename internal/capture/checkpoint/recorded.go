package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// After a gap no replay can reach a process, so the agent saves the process itself. The process, or a fork of it, sends a
// RecordedProcess with its own smaps, pagemap, mem and clear_refs, and if it can a userfaultfd.
// A fork ends when the agent closes the connection.
// All of that comes from the script, and is not trusted. client/record_checkpoint.c is the other end.
const (
	// FileCount is the number of descriptors, from 0, that the shim identifies.
	FileCount = 1024
	// Timeout is how long the fork waits for the agent.
	Timeout = time.Minute

	// The agent holds a checkpoint in memory.
	maxRecordedSize        = 512 << 20
	maxRecordedThreadCount = 1 << 16
	maxMappingListSize     = 64 << 20
	// stackSize is free below the first thread's stack, whatever its limit.
	stackSize = 64 << 20
)

// RecordedProcess is the shim's message.
type RecordedProcess struct {
	Token uint64
	// These are the addresses of a pointer to the ring's open chunk, of a RecordedThread, of a pointer to a list of more,
	// of the ThreadCounts, of the number of stubs, and of FileCount FileIdentities.
	Chunk, FirstThread, OtherThreads, ThreadCounts, StubCount, Files uint64 `c:"void *"`
	EventCount, AccessCount                                          uint64
	Time                                                             int64
	Features, ProgramBreak, PseudoCall                               uint64
	StubArea                                                         uint64 `c:"void *"`
	// IsRunning is 0 if a fork has sent the message.
	IsRunning uint64
}

// ThreadCounts are those of a recorded process.
type ThreadCounts struct{ LiveCount, LastNumber uint32 }

// FileIdentity is zero for a closed descriptor.
type FileIdentity struct{ Device, Inode uint64 }

// RecordedThread starts the shim's state of a thread. The list also has the threads of the process's ancestors, and those that have exited.
type RecordedThread struct {
	Base shm.Thread
	// Context has the floating-point registers as of the last release of the run lock. Its Frame is not used.
	Context               shm.Context
	Next                  uint64 `c:"struct record_thread *"`
	Access                uint64 // the number of the access in progress
	ExitFutex             uint64 `c:"uint32_t *"` // cleared when the thread exits
	ProcessNumber, Number uint32
	// While IsSending, a fatal signal is deferred, so that the Exit says what was sent.
	IsSending, IsInScriptCall uint8 `c:"volatile _Bool"`
	IsParallel                uint8 `c:"_Bool"` // it executes the script without the run lock
	_                         [5]byte
}

// Source is a recorded process, or a fork of one that waits to be saved.
type Source struct {
	RecordedProcess
	Mappings, PageMap, Memory io.ReaderAt
	// Tracker may be nil.
	Tracker WriteTracker
	// OwnDirectory has the files that the shim maps, which a checkpoint leaves out.
	OwnDirectory string
}

// readValue takes a type without pointers.
func readValue[T any](memory io.ReaderAt, address uint64, value *T) error {
	_, err := memory.ReadAt(unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value)), int64(address&math.MaxInt64))
	return err
}

// SaveProcess returns the checkpoint of the process of script that has the number. ctx ends the wait for a running one to be idle.
func (s *Source) SaveProcess(ctx context.Context, script *event.Script, number uint32) (*Process, error) {
	if s.IsRunning != 0 {
		return s.saveWhenIdle(ctx, script, number)
	}
	saved, stateErr := s.saveState(script, number, s.Memory)
	mappings, err := s.listMappings(s.Memory)
	if err := errors.Join(stateErr, err); err != nil {
		return nil, err
	}
	saveMutex.Lock()
	defer saveMutex.Unlock()
	return saved, s.saveMemory(saved, mappings, s.Memory, s.PageMap)
}

// saveState returns the process without its memory.
func (s *Source) saveState(script *event.Script, number uint32, frozen io.ReaderAt) (*Process, error) {
	saved := &Process{
		Number: number, NextIndex: s.EventCount, EnteredCount: s.AccessCount, Time: s.Time, Streams: map[int]descriptor.Stream{},
		Layout:     Layout{Features: event.Features(s.Features), ProgramBreak: s.ProgramBreak},
		RecordShim: &RecordShim{PseudoCallAddress: s.PseudoCall, StubArea: s.StubArea},
	}
	var files [FileCount]FileIdentity
	err := errors.Join(readValue(frozen, s.Files, &files), readValue(frozen, s.StubCount, &saved.RecordShim.StubCount))
	if err := errors.Join(err, s.saveThreads(saved, frozen)); err != nil {
		return nil, err
	}
	table := descriptor.NewTable(0, script)
	for index, file := range files {
		if stream := table.FindStream(index, file.Device, file.Inode); file.Inode != 0 && stream != descriptor.NoStream {
			saved.Streams[index] = stream
		}
	}
	return saved, nil
}

func (s *Source) listThreads(memory io.ReaderAt) (threads []RecordedThread, err error) {
	for address := s.FirstThread; address != 0 && len(threads) < maxRecordedThreadCount; {
		var listed RecordedThread
		err := readValue(memory, address, &listed)
		if err == nil && threads == nil {
			err = readValue(memory, s.OtherThreads, &listed.Next)
		}
		if err != nil {
			return nil, fmt.Errorf("read a thread at %#x: %w", address, err)
		}
		threads, address = append(threads, listed), listed.Next
	}
	return threads, nil
}

// isWaiting reports whether the thread is inside a call that changes no mapping.
func (t *RecordedThread) isWaiting() bool {
	call := event.Event{Call: event.Call(t.Base.Frame.Accumulator), Arguments: t.Base.Frame.Arguments}
	return t.IsInScriptCall != 0 && call.GetSpec().Flags&event.FlagBlocking != 0
}

// saveThreads fails if a thread is in a state that a later attempt is unlikely to meet again.
func (s *Source) saveThreads(saved *Process, frozen io.ReaderAt) error {
	const pseudoCall = 1 << shm.PseudoCallBit
	var counts ThreadCounts
	threads, err := s.listThreads(frozen)
	if err := errors.Join(err, readValue(frozen, s.ThreadCounts, &counts)); err != nil {
		return err
	}
	for _, listed := range threads {
		listed.Context.Frame = listed.Base.Frame
		switch frame := &listed.Context.Frame; {
		case listed.ProcessNumber != saved.Number || frame.Accumulator == unix.SYS_EXIT:
			continue
		case s.IsRunning != 0 && !listed.isWaiting():
			return ErrBusy
		case listed.IsParallel != 0:
			return fmt.Errorf("thread %d was running in parallel", listed.Number)
		case frame.Accumulator == unix.SYS_VFORK || frame.Accumulator == unix.SYS_CLONE && frame.Arguments[0]&unix.CLONE_VFORK != 0:
			return fmt.Errorf("thread %d was in a vfork", listed.Number)
		case frame.State&shm.FramePending == 0: // a new thread, whose first event finishes this call with 0
			frame.Accumulator, frame.State = unix.SYS_GETPID, shm.FramePending
		case frame.Accumulator == pseudoCall|uint64(event.CallResume): // in a replay it stays inside its preemption
			frame.Accumulator = pseudoCall | uint64(event.CallPreempt)
		}
		saved.Threads = append(saved.Threads, Thread{
			Number: listed.Number, Context: listed.Context, Access: listed.Access, IsSending: listed.IsSending != 0, ExitFutex: listed.ExitFutex,
		})
	}
	saved.ThreadCount = counts.LastNumber + 1
	if len(saved.Threads) != int(counts.LiveCount) {
		return fmt.Errorf("%w: %d of %d threads were not about to exit", ErrBusy, len(saved.Threads), counts.LiveCount)
	}
	return nil
}

// listMappings omits those of the kernel and the shim's files.
func (s *Source) listMappings(frozen io.ReaderAt) ([]ListedMapping, error) {
	var chunk uint64
	listing, err := io.ReadAll(io.NewSectionReader(s.Mappings, 0, maxMappingListSize))
	if err := errors.Join(err, readValue(frozen, s.Chunk, &chunk)); err != nil {
		return nil, fmt.Errorf("list the mappings: %w", err)
	}
	mappings := slices.DeleteFunc(ParseMappings(string(listing)), func(mapping ListedMapping) bool {
		isRing, isKernels := mapping.Start <= chunk && chunk < mapping.End, strings.HasPrefix(mapping.Path, "[v") // [vdso], [vvar], [vsyscall]
		return isRing || isKernels || strings.HasPrefix(mapping.Path, s.OwnDirectory+"/")
	})
	for _, mapping := range mappings {
		if mapping.IsWiped && s.IsRunning == 0 || slices.Contains(mapping.Flags, "io") || slices.Contains(mapping.Flags, "pf") {
			return nil, fmt.Errorf("the mapping at %#x is of a device, or a fork clears it", mapping.Start)
		}
	}
	return mappings, nil
}

// isConstant also takes a large shared mapping, such as the JVM's modules, whose changes no recording follows either.
func isConstant(mapping *ListedMapping) bool {
	const maxComparedSize = 16 << 20
	return mapping.IsFile && mapping.Protection&unix.PROT_WRITE == 0 && (!mapping.IsShared || mapping.End-mapping.Start > maxComparedSize)
}

// saveMemory takes the mappings that are not constant from memory and pageMap.
func (s *Source) saveMemory(saved *Process, mappings []ListedMapping, memory, pageMap io.ReaderAt) error {
	reader := &MemoryReader{MaxSize: maxRecordedSize}
	for _, mapping := range mappings {
		reader.Memory, reader.PageMap = memory, pageMap
		if isConstant(&mapping) {
			reader.Memory, reader.PageMap = s.Memory, s.PageMap
		}
		chunks, err := reader.ReadChunks(&mapping)
		if err != nil {
			return err
		}
		saved.Chunks = append(saved.Chunks, chunks...)
		saved.addRecordedMapping(mapping)
	}
	return saved.validate()
}

// addRecordedMapping takes the mappings in the order of their addresses.
func (p *Process) addRecordedMapping(mapping ListedMapping) {
	layout := &p.Layout
	switch mapping.Path {
	case "[stack]":
		mapping.Start = min(mapping.Start, mapping.End-stackSize)
		if len(p.Mappings) > 0 {
			mapping.Start = max(mapping.Start, p.Mappings[len(p.Mappings)-1].End)
		}
		layout.StackStart, layout.StackEnd = mapping.Start, mapping.End
	case "[heap]": // a running process may have moved the break since its message
		if mapping.End-layout.ProgramBreak >= pageSize {
			layout.ProgramBreak = mapping.End
		}
	}
	if mapping.IsShared || mapping.IsFile && mapping.Protection&unix.PROT_EXEC == 0 {
		layout.Special = append(layout.Special, Region{Mapping: mapping.Mapping})
	}
	p.Mappings = append(p.Mappings, mapping.Mapping)
}
