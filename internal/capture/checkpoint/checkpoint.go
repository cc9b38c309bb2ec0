// Package checkpoint is the saved state of a process, from which a replay can start instead of from its first event.
//
// A checkpoint has the process's memory (memory.go) and the registers of its threads, each of which is about
// to make a call or is inside one. It has no kernel state, since a replay answers every call from the recording.
// There are two sources. Package replay saves the processes of a replay, and the agent saves a fork of a
// recorded process after a gap (recorded.go). See journal/checkpoints.md.
//
// A checkpoint is as secret, and as untrusted, as the recording that it belongs to.
package checkpoint

import (
	"bytes"
	"encoding/gob"
	"fmt"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// Process is the checkpoint of one process. The names of its fields are stored in recordings.
type Process struct {
	// Number is the event.ProcessKey.Number of the process.
	Number uint32
	// NextIndex is the first event after the checkpoint, and EnteredCount the last access before it.
	NextIndex, EnteredCount uint64
	// Time is on the clock of event.Event.Time.
	Time int64

	// ThreadCount includes the threads that have exited, which Threads lacks.
	ThreadCount uint32
	Threads     []Thread
	// HasCompetingThreads says that threads took turns before the checkpoint, and HasParallelThreads that they were recorded in parallel.
	HasCompetingThreads, HasParallelThreads bool
	// Streams has the descriptors that lead to the script's standard output or error.
	Streams map[int]descriptor.Stream

	// The content of Mappings is that of Chunks, else that of Files, and else zero.
	Mappings []Mapping
	Files    []FileRange
	Chunks   []Chunk
	Layout   Layout
	// PassedGaps are those of the current program past which the process was replayed approximately.
	PassedGaps []event.Gap
	// RecordShim is nil unless the memory is that of the recorded process itself.
	RecordShim *RecordShim

	// base is the process to whose memory the chunks with IsDelta refer.
	base *Process
}

// Thread is a thread whose frame has a pending call.
type Thread struct {
	Number  uint32
	Context shm.Context
	// Access is the last access that the thread entered, and IsSending says that it is a send that has not returned.
	Access    uint64
	IsSending bool
	// IsInAccess says that the Exit of Access follows the checkpoint. An agent does not set it.
	IsInAccess bool
	ExitFutex  uint64
}

// Layout is what a replay has to know of the memory, beyond its mappings.
type Layout struct {
	Features                           event.Features
	ProgramBreak, StackStart, StackEnd uint64
	// Special has the shared mappings, and those of files whose content the recording holds inline.
	Special, Locked, Patched, Generated []Region
	HasGeneratedCode, HasDiscardedCode  bool
	// Objects has the Start and the Hash of the program and of each library.
	Objects []FileRange
}

// Region is a range of addresses. Content is what a private mapping reverts to, or nil.
type Region struct {
	Mapping
	Content []byte
}

// RecordShim describes the recording shim, which stays in the memory because the script's libraries point to its hooks.
type RecordShim struct {
	// PseudoCallAddress is the function through which the hooks enter that shim.
	PseudoCallAddress, StubArea, StubCount uint64
}

// Script is the checkpoint of a script's live processes at one recorded time.
type Script struct {
	Processes []*Process
	// EndedNumbers are the processes that had ended.
	EndedNumbers []uint32
	// BaseID, unless it is 0, is the Entry.ID of the checkpoint that SetBase needs.
	BaseID uint64
	// Verifiers has a line for each of those who compared the calls before the checkpoint. FollowsGap says that they skipped a gap.
	Verifiers  string
	FollowsGap bool
	// Processor is the encoded processor.Identity of the machine that saved the checkpoint.
	Processor string
}

// FindProcess returns the process with the number, or nil. s may be nil.
func (s *Script) FindProcess(number uint32) *Process {
	if s == nil {
		return nil
	}
	for _, process := range s.Processes {
		if process.Number == number {
			return process
		}
	}
	return nil
}

// SetBase supplies the checkpoint of BaseID.
func (s *Script) SetBase(base *Script) {
	for _, process := range s.Processes {
		process.base = base.FindProcess(process.Number)
	}
}

// Encode returns the stored form.
func (s *Script) Encode() []byte {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(s); err != nil {
		panic(err) // gob supports the type, and no process is nil
	}
	return encoded.Bytes()
}

// MaxThreadCount bounds Process.ThreadCount.
const MaxThreadCount = 1<<22 - 1

// Decode parses the result of Encode. It checks all that is used outside the sandbox.
func Decode(encoded []byte) (*Script, error) {
	decoded := &Script{}
	err := checkDecodedSize(encoded)
	if err == nil {
		err = decodeValue(encoded, decoded)
	}
	if err != nil {
		return nil, fmt.Errorf("the checkpoint is invalid: %w", err)
	}
	for _, process := range decoded.Processes {
		if err := process.validate(); err != nil {
			return nil, fmt.Errorf("the checkpoint of process %d is invalid: %w", process.Number, err)
		}
	}
	return decoded, nil
}

func decodeValue(encoded []byte, value any) error {
	return gob.NewDecoder(bytes.NewReader(encoded)).Decode(value)
}

func (p *Process) validate() error {
	if len(p.Threads) == 0 || p.ThreadCount > MaxThreadCount {
		return fmt.Errorf("it has %d of %d threads", len(p.Threads), p.ThreadCount)
	}
	for _, thread := range p.Threads {
		if thread.Number >= p.ThreadCount {
			return fmt.Errorf("it has the thread %d of %d", thread.Number, p.ThreadCount)
		}
	}
	size, maxSize := uint64(0), uint64(MaxMemorySize)
	if p.RecordShim != nil {
		maxSize = maxRecordedSize
	}
	for _, chunk := range p.Chunks {
		if size += uint64(chunk.Size); chunk.Size > maxChunkSize || size > maxSize {
			return fmt.Errorf("a chunk of %d bytes brings its memory to %d bytes, expected at most %d and %d", chunk.Size, size, maxChunkSize, maxSize)
		}
	}
	for _, file := range p.Files {
		if file.End <= file.Start {
			return fmt.Errorf("the file range %#x-%#x is empty", file.Start, file.End)
		}
	}
	for _, regions := range [][]Region{p.Layout.Special, p.Layout.Locked, p.Layout.Patched, p.Layout.Generated} {
		var end uint64
		for _, region := range regions {
			if region.Start < end || region.End < region.Start {
				return fmt.Errorf("the region %#x-%#x is out of order", region.Start, region.End)
			}
			end = region.End
		}
	}
	return nil
}
