package edit

import (
	"maps"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// Tolerance says how a call may differ between the recording and the edited script.
type Tolerance uint8

// The tolerances.
const (
	// Required calls must be made exactly as recorded.
	Required Tolerance = iota
	// Optional calls get the recorded answer where both sides make them, and may be added or left out.
	Optional
	// Replaced calls never get the recorded answer.
	Replaced
)

// Answer is the outcome of a call that the recording does not answer.
type Answer struct {
	Result  int64
	Buffers event.Buffers
	// Output is what the call wrote to Stream.
	Output []byte
	Stream descriptor.Stream
}

func newFailure(errno unix.Errno) Answer { return Answer{Result: -int64(errno)} }

// firstAddedDescriptor lies above any recorded descriptor.
const firstAddedDescriptor = 1 << 20

// editedFileOwner is the descriptor.ID.Process of a source file that only the edit has opened.
const editedFileOwner = -1

// Process is the state of one process of an edited script.
type Process struct {
	sources *Sources
	pid     uint32
	// added overrides the recorded descriptor table where the edited script opened or duplicated a descriptor.
	added           map[int]*descriptor.Description
	addedCount      int
	files           *scriptFiles
	recordedAnswers map[query]Answer
	// links has the absolute target of each known symbolic link. The content of uneditedPaths has been read as recorded, so no later link may change it.
	links         map[string]string
	uneditedPaths map[string]bool
	statuses      map[statusKey]recordedStatus
	// linkedDirectories are the keys of links that were working directories.
	linkedDirectories []string
	// takenLinkCount is how many links of the script the process has taken.
	takenLinkCount int
	// callTime is the recorded time of the call that is being applied or checked. Later renames of other scripts do not concern it.
	callTime int64
	// appliedAccesses are those between ApplyNameChange and their Exit.
	appliedAccesses []uint64
	// examinedStems has the paths of noteExaminedFile without their extensions.
	examinedStems map[string]bool
	// copiedCaches has the caches of served modules that the process reads as data.
	copiedCaches map[string]bool
	// bytecodeDirectory is that of the last cache that was not found.
	bytecodeDirectory string
}

// NewProcess returns the state of a script's first process.
func (s *Sources) NewProcess(pid uint32, bootID string) *Process {
	return &Process{sources: s, pid: pid, added: map[int]*descriptor.Description{}, files: &scriptFiles{bootID: bootID}, recordedAnswers: map[query]Answer{},
		links: map[string]string{}, uneditedPaths: map[string]bool{}, statuses: map[statusKey]recordedStatus{},
		examinedStems: map[string]bool{}, copiedCaches: map[string]bool{}}
}

// Fork returns the state of a child.
func (p *Process) Fork(pid uint32) *Process {
	child := *p
	child.pid, child.appliedAccesses = pid, nil
	child.added, child.recordedAnswers, child.links = maps.Clone(p.added), maps.Clone(p.recordedAnswers), maps.Clone(p.links)
	child.uneditedPaths, child.statuses = maps.Clone(p.uneditedPaths), maps.Clone(p.statuses)
	child.examinedStems, child.copiedCaches = maps.Clone(p.examinedStems), map[string]bool{}
	return &child
}

// target is what a call operates on.
type target struct {
	path        string
	description *descriptor.Description // nil if the call names a path
}

var streamNumbers = map[string]int{"/dev/stdout": unix.Stdout, "/dev/stderr": unix.Stderr}

func hasDescriptor(call *event.Event) bool {
	return strings.HasPrefix(call.GetSpec().Arguments, string(event.ArgumentDescriptor))
}

func (p *Process) findTarget(call *event.Event, table *descriptor.Table) target {
	number := unix.AT_FDCWD
	if hasDescriptor(call) {
		number = int(call.Arguments[0])
	}
	if name := call.Buffers.Find(event.RolePath); len(name) > 0 {
		streamNumber, isStream := streamNumbers[string(name)]
		if !isStream || call.Call != unix.SYS_OPENAT {
			return target{path: table.ResolvePath(number, string(name))}
		}
		number = streamNumber
	}
	description := p.added[number]
	if description == nil {
		description = table.Get(number)
	}
	if description == nil {
		return target{}
	}
	return target{description.Path, description}
}

// Classify returns the tolerance of an Entry or input, recorded or not. table is the recorded descriptor table.
func (p *Process) Classify(call *event.Event, table *descriptor.Table) Tolerance {
	if IsQuery(call) {
		return Optional
	}
	target := p.findTarget(call, table)
	switch {
	case target.description != nil && int(call.Arguments[0]) >= firstAddedDescriptor:
		return Replaced
	case isLockCall(call) || replacesOtherFile(call, table):
		return Required
	case target.description.GetOutput() != descriptor.NoStream:
		return classifyStreamCall(call)
	case target.description != nil && (target.description.Kind == descriptor.KindPipe || int(call.Arguments[0]) == unix.Stdout) && (call.Call == unix.SYS_FSTAT || call.Call == unix.SYS_NEWFSTATAT):
		return Optional // stdio sizes its buffer at the first output, which an added line moves
	case target.path == "":
		return Required
	case p.isReplacedBytecodeCall(call, target):
		return Replaced
	case p.isBytecodeDirectory(target.path) && call.Call.GetEffects().Paths[0] == event.FileCreate:
		return Optional
	case (p.isBytecodeDirectory(target.path) || isTimeZoneFile(target.path)) && !isWritable(call, target) && isReadingCall(call):
		return Optional
	case !isWritable(call, target) && p.isServed(target) && !isFailedStatusCall(call):
		return classifyFileCall(call)
	case call.Call == unix.SYS_READ:
		p.uneditedPaths[target.path] = true
	}
	return Required
}

// isReadingCall reports whether a call changes no file, provided that its descriptor is not writable.
func isReadingCall(call *event.Event) bool {
	effects := call.Call.GetEffects()
	return classifyFileCall(call) != Required || effects.Paths[0] == event.FileCheck || effects.Paths[0] == event.FileReadLink || effects.File == event.FileList
}

func isLockCall(call *event.Event) bool {
	command := call.Arguments[1]
	return call.Call == unix.SYS_FCNTL && (command == unix.F_SETLK || command == unix.F_SETLKW || command == unix.F_OFD_SETLK || command == unix.F_OFD_SETLKW)
}

// replacesOtherFile reports whether a dup2 closes a descriptor that is no standard stream, such as the pipe of a command substitution.
func replacesOtherFile(call *event.Event, table *descriptor.Table) bool {
	if call.Call != unix.SYS_DUP2 {
		return false
	}
	replaced := table.Get(int(call.Arguments[1]))
	return replaced != nil && replaced.GetOutput() == descriptor.NoStream
}

// Formatting a local time for a log line makes libc look for these.
func isTimeZoneFile(path string) bool {
	return path == "/etc/localtime" || strings.HasPrefix(path, "/usr/share/zoneinfo/")
}

// Emulate answers a call of the script that is not Required.
func (p *Process) Emulate(call *event.Event, table *descriptor.Table, now Instant) Answer {
	if IsQuery(call) {
		return p.answerQuery(call, now)
	}
	target := p.findTarget(call, table)
	if call.Call == unix.SYS_CLOSE {
		delete(p.added, int(call.Arguments[0]))
		return Answer{}
	}
	if target.description.GetOutput() != descriptor.NoStream {
		return p.emulateStreamCall(call, target, table)
	}
	if answer, isEmulated := p.emulateBytecodeCall(call, target); isEmulated {
		return answer
	}
	if content, source := p.findServedSource(target); content != nil {
		if call.Call == unix.SYS_READ || call.Call == unix.SYS_PREAD64 {
			source.isUsed.Store(true)
		}
		return p.emulateFileCall(call, target, content)
	}
	return newFailure(unix.ENOENT)
}

// emulateControl answers an fcntl.
func (p *Process) emulateControl(call *event.Event, target target) Answer {
	if command := call.Arguments[1]; command == unix.F_DUPFD || command == unix.F_DUPFD_CLOEXEC {
		return p.addDescriptor(target.description)
	}
	return Answer{}
}

func (p *Process) addDescriptor(description *descriptor.Description) Answer {
	number := firstAddedDescriptor + p.addedCount
	p.added[number] = description
	p.addedCount++
	return Answer{Result: int64(number)}
}
