package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// After a gap no replay can reach a process, so the agent saves a fork of the process itself. The fork sends
// a RecordedProcess with its own smaps, pagemap and mem, and ends when the agent closes the connection.
// All of that comes from the script, and is not trusted. client/record_checkpoint.c is the other end.
const (
	// FileCount is the number of descriptors, from 0, of which the shim saves the status.
	FileCount = 64
	// Timeout is how long the fork waits for the agent.
	Timeout = time.Minute

	// The agent holds a checkpoint in memory.
	maxRecordedSize        = 512 << 20
	maxRecordedThreadCount = 1 << 16
	maxMappingListSize     = 64 << 20
	// stackSize is free below the first thread's stack, whatever its limit.
	stackSize = 64 << 20
)

// RecordedProcess is the fork's message. Chunk, Threads and Files are the addresses of the ring's open
// chunk, of the first RecordedThread, and of FileCount struct statx.
type RecordedProcess struct {
	Token                           uint64
	Chunk, Threads, Files           uint64
	EventCount, AccessCount         uint64
	Time                            int64
	Features, ProgramBreak          uint64
	PseudoCall, StubArea, StubCount uint64
	ThreadCount, LastThreadNumber   uint32
}

// RecordedThread is an element of a list that also has the threads of the process's ancestors, and those that have exited.
type RecordedThread struct {
	Context                 shm.Context
	Next, Access, ExitFutex uint64
	Process, Number         uint32
	IsSending, IsParallel   uint32
}

// Fork is a recorded process's copy, which waits to be saved.
type Fork struct {
	RecordedProcess
	Mappings        io.Reader
	PageMap, Memory io.ReaderAt
}

func (f *Fork) readValue(address uint64, value any) error {
	return binary.Read(io.NewSectionReader(f.Memory, int64(address&math.MaxInt64), int64(binary.Size(value))), binary.LittleEndian, value)
}

// SaveProcess returns the checkpoint of the process of script that has the number. It leaves out the files below ownDirectory.
func (f *Fork) SaveProcess(script *event.Script, number uint32, ownDirectory string) (*Process, error) {
	saved := &Process{
		Number: number, NextIndex: f.EventCount, EnteredCount: f.AccessCount, Time: f.Time, ThreadCount: f.LastThreadNumber + 1, Streams: map[int]descriptor.Stream{},
		Layout:     Layout{Features: event.Features(f.Features), ProgramBreak: f.ProgramBreak},
		RecordShim: &RecordShim{PseudoCallAddress: f.PseudoCall, StubArea: f.StubArea, StubCount: f.StubCount},
	}
	var files [FileCount]unix.Statx_t
	if err := errors.Join(f.readValue(f.Files, &files), f.saveThreads(saved)); err != nil {
		return nil, err
	}
	table := descriptor.NewTable(0, script)
	for index, file := range files {
		if stream := table.FindStream(index, unix.Mkdev(file.Dev_major, file.Dev_minor), file.Ino); file.Mask != 0 && stream != descriptor.NoStream {
			saved.Streams[index] = stream
		}
	}
	if err := f.saveMemory(saved, ownDirectory); err != nil {
		return nil, err
	}
	return saved, saved.validate()
}

// saveThreads fails if a thread is in a state that a later attempt is unlikely to meet again.
func (f *Fork) saveThreads(saved *Process) error {
	const pseudoCall = 1 << shm.PseudoCallBit
	var listed RecordedThread
	for address, count := f.Threads, 0; address != 0 && count < maxRecordedThreadCount; address, count = listed.Next, count+1 {
		if err := f.readValue(address, &listed); err != nil {
			return fmt.Errorf("read a thread at %#x: %w", address, err)
		}
		switch frame := &listed.Context.Frame; {
		case listed.Process != saved.Number || frame.Accumulator == unix.SYS_EXIT:
			continue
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
	if len(saved.Threads) != int(f.ThreadCount) {
		return fmt.Errorf("%d of %d threads were not about to exit", len(saved.Threads), f.ThreadCount)
	}
	return nil
}

func (f *Fork) saveMemory(saved *Process, ownDirectory string) error {
	listing, err := io.ReadAll(io.LimitReader(f.Mappings, maxMappingListSize))
	if err != nil {
		return fmt.Errorf("list the mappings: %w", err)
	}
	reader, layout, previousEnd := &MemoryReader{Memory: f.Memory, PageMap: f.PageMap, MaxSize: maxRecordedSize}, &saved.Layout, uint64(0)
	for _, mapping := range ParseMappings(string(listing)) {
		isRing := mapping.Start <= f.Chunk && f.Chunk < mapping.End
		if isRing || strings.HasPrefix(mapping.Path, "[v") || strings.HasPrefix(mapping.Path, ownDirectory+"/") { // [vdso], [vvar], [vsyscall]
			continue
		}
		if mapping.IsWiped || slices.Contains(mapping.Flags, "io") || slices.Contains(mapping.Flags, "pf") {
			return fmt.Errorf("the mapping at %#x is of a device, or a fork clears it", mapping.Start)
		}
		chunks, err := reader.ReadChunks(&mapping)
		if err != nil {
			return err
		}
		if mapping.Path == "[stack]" {
			mapping.Start = max(previousEnd, min(mapping.Start, mapping.End-stackSize))
			layout.StackStart, layout.StackEnd = mapping.Start, mapping.End
		}
		if mapping.IsShared || mapping.IsFile && mapping.Protection&unix.PROT_EXEC == 0 {
			layout.Special = append(layout.Special, Region{Mapping: mapping.Mapping})
		}
		saved.Mappings, saved.Chunks, previousEnd = append(saved.Mappings, mapping.Mapping), append(saved.Chunks, chunks...), mapping.End
	}
	return nil
}
