package event

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// GapKind says why a recording is incomplete. The values are stored in recordings.
type GapKind uint8

// The kinds of gap.
const (
	GapOverflow          GapKind = iota + 1 // the ring was full
	GapLostTail                             // the host or its agent disappeared before the process ended
	GapStillRunning                         // the process had not ended when the run was sealed
	GapRefused                              // the script ran unrecorded
	GapUnsupportedCall                      // the effects of a call could not be captured
	GapConcurrentThreads                    // a thread was preempted between calls; replay still tries
	GapUnverified                           // too few caught-up stores confirmed that nothing else was saved
	GapDataLoss                             // no store has events that must have existed
)

var gapKindNames = []string{"", "overflow", "lost_tail", "still_running", "refused",
	"unsupported_call", "concurrent_threads", "unverified", "data_loss"}

// ListGapKinds returns every kind of gap.
func ListGapKinds() (kinds []GapKind) {
	for kind := GapOverflow; int(kind) < len(gapKindNames); kind++ {
		kinds = append(kinds, kind)
	}
	return kinds
}

func (k GapKind) String() string {
	if int(k) < len(gapKindNames) {
		return gapKindNames[k]
	}
	return fmt.Sprintf("gap_%d", uint8(k))
}

// MarshalText returns the name of the kind.
func (k GapKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText parses the name of a kind.
func (k *GapKind) UnmarshalText(text []byte) error {
	index := slices.Index(gapKindNames, string(text))
	if index <= 0 {
		return fmt.Errorf("unknown gap kind %q", text)
	}
	*k = GapKind(index)
	return nil
}

// UnknownCount is the Gap.AccessCount of a gap of unknown length.
const UnknownCount = -1

// Gap is an explicit record of what is missing from one process.
type Gap struct {
	Kind GapKind `json:"kind"`
	// EventIndex is the first missing event, or the event whose effects are missing.
	EventIndex uint64 `json:"event_index"`
	// FirstAccess is the first missing access or, if none is missing, the access that is
	// affected or comes next.
	FirstAccess uint64 `json:"first_access"`
	// AccessCount is the number of missing entries, or UnknownCount.
	AccessCount int64  `json:"access_count"`
	Detail      string `json:"detail,omitempty"`
}

// The ends of the Detail of some gaps. They are stored in recordings.
const (
	sharedMemoryDetail = "shared writable memory"
	probedCallDetail   = "may be incomplete"
)

// IsCaveat reports whether the gap lacks no event, and only says that the recording might lack a change of memory
// or the exact point of a preemption. Replay goes on past it, and compares every later call.
func (g Gap) IsCaveat() bool {
	return g.IsSharedMemory() || g.IsPreemption() ||
		g.Kind == GapUnsupportedCall && strings.HasSuffix(g.Detail, ") "+probedCallDetail)
}

const preemptionDetail = "was preempted between calls"

// IsPreemption reports whether the gap is that of a CallPreempt between steps. A program with threads may have many.
func (g Gap) IsPreemption() bool {
	return g.Kind == GapConcurrentThreads && strings.Contains(g.Detail, preemptionDetail)
}

// ListGapsExceptPreemptions returns a copy of Process.Gaps without those that satisfy Gap.IsPreemption.
func (p *Process) ListGapsExceptPreemptions() []Gap {
	return slices.DeleteFunc(slices.Clone(p.Gaps), Gap.IsPreemption)
}

// WasPreemptedBefore reports whether a gap that satisfies Gap.IsPreemption precedes the access. Replay finds that
// point by registers and sampled memory, which may also match earlier, so it cannot confirm the process's variables.
func (p *Process) WasPreemptedBefore(access uint64) bool {
	return slices.ContainsFunc(p.Gaps, func(gap Gap) bool { return gap.IsPreemption() && gap.FirstAccess <= access })
}

// CountCaveats returns how many of Process.Gaps are caveats.
func (p *Process) CountCaveats() (count int) {
	for _, gap := range p.Gaps {
		if gap.IsCaveat() {
			count++
		}
	}
	return count
}

// IsSharedMemory reports whether the gap is that of a shared writable mapping.
func (g Gap) IsSharedMemory() bool {
	return g.Kind == GapUnsupportedCall && strings.HasSuffix(g.Detail, sharedMemoryDetail)
}

// Indexes into the Arguments of a KindGap event.
const (
	gapKind = iota
	gapEventCount
	gapFirstAccess
	gapAccessCount
)

// NewGapEvent returns the event that stands for eventCount missing events from
// gap.EventIndex on. eventCount is 0 for a tail of unknown length.
func NewGapEvent(gap Gap, eventCount uint64) Event {
	gapEvent := Event{Kind: KindGap, Index: gap.EventIndex}
	gapEvent.Arguments[gapKind] = uint64(gap.Kind)
	gapEvent.Arguments[gapEventCount] = eventCount
	gapEvent.Arguments[gapFirstAccess] = gap.FirstAccess
	gapEvent.Arguments[gapAccessCount] = uint64(gap.AccessCount)
	if gap.Detail != "" {
		gapEvent.Buffers = gapEvent.Buffers.Append(RoleStruct, []byte(gap.Detail))
	}
	return gapEvent
}

// FindGap returns the gap that e stands for or implies. accessCount is the number of
// accesses that the process had entered before e.
func FindGap(e *Event, accessCount uint64) (Gap, bool) {
	switch e.Kind {
	case KindGap:
		return Gap{
			Kind:        GapKind(e.Arguments[gapKind]),
			EventIndex:  e.Index,
			FirstAccess: e.Arguments[gapFirstAccess],
			AccessCount: int64(e.Arguments[gapAccessCount]),
			Detail:      string(e.Buffers.Find(RoleStruct)),
		}, true
	case KindInput:
		if kind, detail := classifyInput(e); kind != 0 {
			return Gap{Kind: kind, EventIndex: e.Index, FirstAccess: accessCount + 1, Detail: detail}, true
		}
	default:
	}
	return Gap{}, false
}

// SourcedExcludedScript is an argument of CallUnrecordedExec that exceeds every errno. The event then follows the Entry of an open.
const SourcedExcludedScript = 4096

// ReadExcludedPipe is SourcedExcludedScript for a read of a pipe that may carry the text of an excluded script.
const ReadExcludedPipe = 4097

// ChangedSecurityLabel is an argument of CallUnrecordedExec: the program gets an AppArmor profile or an SELinux domain.
const ChangedSecurityLabel = 4098

// ReplacedLauncher is an argument of CallUnrecordedExec: the program might have started a step, but for an upgrade.
const ReplacedLauncher = 4099

func classifyInput(e *Event) (GapKind, string) {
	switch {
	case e.Call == CallPreempt && e.Arguments[0] == 0:
		return GapConcurrentThreads, fmt.Sprintf("thread %d %s", e.Thread, preemptionDetail)
	case e.Call == CallParallel && ParallelScope(e.Arguments[0]) == ParallelAlways:
		return GapConcurrentThreads, "the threads ran in parallel"
	case e.GetErrno() != 0:
		return 0, "" // a failed call has no effect to capture
	case e.Call == CallUnrecordedExec && e.Arguments[0] == SourcedExcludedScript:
		return GapUnsupportedCall, "the interpreter opened a script that recording.exclude lists, and runs unrecorded from here on"
	case e.Call == CallUnrecordedExec && e.Arguments[0] == ReadExcludedPipe:
		return GapUnsupportedCall, "the process read a pipe that may carry a script that recording.exclude lists, " +
			"and runs unrecorded from here on"
	case e.Call == CallUnrecordedExec && e.Arguments[0] == ChangedSecurityLabel:
		return GapUnsupportedCall, "the next program runs unrecorded, so that it gets its AppArmor profile or SELinux domain"
	case e.Call == CallUnrecordedExec && e.Arguments[0] == ReplacedLauncher:
		return GapUnsupportedCall, "the command of the next program is no step, as reprise was replaced while the script ran"
	case e.Call == CallUnrecordedExec && e.Arguments[0] != 0:
		return GapUnsupportedCall, fmt.Sprintf("the next program runs unrecorded, as the shim cannot open it, the ring or itself: %v", unix.Errno(e.Arguments[0]))
	case e.Call == unix.SYS_IO_URING_SETUP && !isPassiveRing(e), e.Call == unix.SYS_IO_SETUP:
		return GapUnsupportedCall, fmt.Sprintf("the asynchronous I/O that follows %v is not recorded", e.Call)
	case e.Call == CallUnsupported && e.Arguments[0] == unix.SYS_IO_URING_ENTER:
		return GapUnsupportedCall, "the asynchronous I/O of io_uring_enter is not recorded"
	case isUnknownEthtoolCommand(e):
		return GapUnsupportedCall, "a command of SIOCETHTOOL is not supported"
	case (e.Call == unix.SYS_UNSHARE || e.Call == unix.SYS_SETNS) && e.Buffers.Find(RoleWatchedNamespace) != nil:
		return 0, "" // a child that the agent cannot watch reports that itself
	case e.Call == CallUnsupported && e.Arguments[0] == unix.SYS_CLONE && e.Arguments[1] == unix.CLONE_FILES:
		return GapUnsupportedCall, "another process that shares its descriptors (CLONE_FILES) copied or closed a standard stream"
	case e.Call == CallUnsupported && e.Arguments[0] == unix.SYS_CLONE:
		return GapUnsupportedCall, "the process entered a PID namespace in which the agent cannot watch it"
	case isProbed(e):
		return GapUnsupportedCall, fmt.Sprintf("the output of %s(%#x, %#x) "+probedCallDetail,
			Call(e.Arguments[0]), e.Arguments[1], e.Arguments[2])
	case e.Call == CallMappedChange && e.Buffers.Find(RoleChangedFile) != nil:
		return GapUnsupportedCall, "a mapped file is being modified, and not every change may be recorded"
	case e.Call == CallUnsupported:
		return GapUnsupportedCall, fmt.Sprintf("%s(%#x, %#x) is not supported", Call(e.Arguments[0]), e.Arguments[1], e.Arguments[2])
	case e.Call == unix.SYS_UNSHARE && e.Arguments[0]&unix.CLONE_NEWPID != 0,
		e.Call == unix.SYS_SETNS && (e.Arguments[1] == 0 || e.Arguments[1]&unix.CLONE_NEWPID != 0):
		// The agent could not tell which of the descendants are alive.
		return GapUnsupportedCall, fmt.Sprintf("%v may enter another PID namespace", e.Call)
	case e.Call == unix.SYS_MREMAP && e.Arguments[1] == 0:
		return GapUnsupportedCall, "mremap mapped shared memory a second time"
	case e.Call == unix.SYS_MMAP:
		if detail := checkMapping(e); detail != "" {
			return GapUnsupportedCall, detail
		}
	}
	return 0, ""
}

// The size of struct io_uring_params, and the offset of its flags.
const sizeRingParameters, ringFlagsOffset = 120, 8

// passiveRingFlags are the IORING_SETUP flags with which the kernel writes no memory of the process before an
// io_uring_enter or io_uring_register. They lack SQPOLL, with which a kernel thread takes the requests, and NO_MMAP.
const passiveRingFlags = 1<<0 | // IOPOLL
	1<<3 | 1<<4 | // CQSIZE, CLAMP
	1<<7 | 1<<8 | 1<<9 | // SUBMIT_ALL, COOP_TASKRUN, TASKRUN_FLAG
	1<<10 | 1<<11 | // SQE128, CQE32
	1<<12 | 1<<13 | 1<<16 // SINGLE_ISSUER, DEFER_TASKRUN, NO_SQARRAY

// isPassiveRing reports whether the ring of an io_uring_setup does no I/O without a later call, which is then the gap.
// QEMU's tools create rings that they seldom use.
func isPassiveRing(e *Event) bool {
	parameters := e.Buffers.Find(RoleStruct)
	return len(parameters) == sizeRingParameters &&
		binary.LittleEndian.Uint32(parameters[ringFlagsOffset:])&^passiveRingFlags == 0
}

func checkMapping(e *Event) string {
	length, protection, flags := e.Arguments[1], e.Arguments[2], e.Arguments[3]
	if isReservedMapping(e) {
		return fmt.Sprintf("the program mapped memory at %#x, as AddressSanitizer does, and replay needs that range", e.Result)
	}
	if lacksMappedContent(e) {
		return fmt.Sprintf("the mapped file %q could not be saved", e.Buffers.Find(RoleFilePath))
	}
	if e.Buffers.Find(RoleChangedFile) != nil {
		return fmt.Sprintf("the mapped file %q may have been modified before it was saved", e.Buffers.Find(RoleFilePath))
	}
	if e.Buffers.Find(RoleUnhooked) != nil {
		return fmt.Sprintf("any TLS plaintext, random bytes or semaphores of %q are not recorded", e.Buffers.Find(RoleFilePath))
	}
	if e.Buffers.Find(RoleUnpatchedTLS) != nil {
		return fmt.Sprintf("any TLS keys or plaintext of %q are not recorded, as it was not scanned in time or could not be patched", e.Buffers.Find(RoleFilePath))
	}
	isSemaphore := length == SemaphoreSize && bytes.HasPrefix(e.Buffers.Find(RoleFilePath), []byte(SemaphorePathPrefix))
	if flags&unix.MAP_SHARED != 0 && protection&unix.PROT_WRITE != 0 && !isSemaphore && e.Buffers.Find(RoleExactMapping) == nil {
		return fmt.Sprintf("mmap of %d bytes of %s", length, sharedMemoryDetail)
	}
	return ""
}

// The replay shim and its channels occupy the addresses from ReservedStart to ReservedEnd.
const (
	ReservedStart = 0x6000_0000_0000
	ReservedEnd   = 0x6100_0000_0000
)

func isReservedMapping(e *Event) bool {
	return e.Result < ReservedEnd && uint64(e.Result)+e.Arguments[1] > ReservedStart
}

func isProbed(e *Event) bool {
	return e.Call == CallUnsupported && e.Buffers.Find(RoleProbedWrite) != nil
}

func lacksMappedContent(e *Event) bool {
	return e.Arguments[3]&unix.MAP_ANONYMOUS == 0 && e.Buffers.Find(RoleFileContent) == nil && e.Buffers.Find(RoleFileContent|RoleReference) == nil
}

// IsGapApproximated reports whether replay continues past the gap that e implies. If what is missing affects a call, replay halts there.
func IsGapApproximated(e *Event) bool {
	if e.Kind != KindInput {
		return false
	}
	switch e.Call {
	case CallPreempt, CallParallel, CallMappedChange:
		return true
	case unix.SYS_MMAP: // shared memory becomes private
		return !lacksMappedContent(e) && !isReservedMapping(e)
	case CallUnrecordedExec: // the program is a hidden component, as a setuid one is
		return e.Arguments[0] == uint64(unix.EACCES) || e.Arguments[0] == SourcedExcludedScript ||
			e.Arguments[0] == ReadExcludedPipe || e.Arguments[0] == ChangedSecurityLabel || e.Arguments[0] == ReplacedLauncher
	default:
		return isProbed(e)
	}
}
