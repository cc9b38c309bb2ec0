package event

import (
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"strings"
	"time"
)

// ScriptID is the random identifier of one admitted script.
type ScriptID [16]byte

func (id ScriptID) String() string { return hex.EncodeToString(id[:]) }

// ProcessKey identifies a process before sealing gives it a name.
type ProcessKey struct {
	Script ScriptID
	// Number is RootProcess for the script itself and unique among its descendants.
	Number uint32
}

// RootProcess is the ProcessKey.Number of a script's first process.
const RootProcess = 1

// Script is the registration that `reprise record` submits for admission.
type Script struct {
	ID               ScriptID          `json:"id"`
	Run              string            `json:"run"`
	Name             string            `json:"name"`
	Labels           map[string]string `json:"labels,omitempty"`
	Host             string            `json:"host"`
	BootID           string            `json:"boot_id"`        // equal boot IDs share CLOCK_MONOTONIC; see FormatBootID
	HostAddresses    []string          `json:"host_addresses"` // the IP addresses of the host's interfaces
	UID              uint32            `json:"uid"`
	PID              uint32            `json:"pid"`
	Argv             []string          `json:"argv"`
	WorkingDirectory string            `json:"working_directory"`
	StartTime        time.Time         `json:"start_time"`
	Descriptors      []Inherited       `json:"descriptors"`
	// Processor is the encoded processor.Identity that the script saw. Release 0.1.0 stored none.
	Processor string `json:"processor,omitempty"`
	// NetworkNamespace is the inode of the network namespace in which the script started, or 0 if it is unknown.
	NetworkNamespace uint32 `json:"network_namespace,omitempty"`
	// ParentPID is that of the script's first process when it started, or 0 if it is unknown.
	ParentPID uint32 `json:"parent_pid,omitempty"`
	// AncestorPIDs continues ParentPID with the grandparent and so on, as far as /proc showed them.
	AncestorPIDs []uint32 `json:"ancestor_pids,omitempty"`
	// InitPID is 0 unless PID is of a container's PID namespace. It is then the host's ID of the first process of that namespace.
	InitPID uint32 `json:"init_pid,omitempty"`
	// Caller is zero unless this is a step: a program that the script Caller has run as another user or through sudo.
	// It has a ring of its own, and counts as a child of that script.
	Caller ScriptID `json:"caller,omitzero"`
	// Agent names the certificates whose streams hold the script, separated by spaces. Sealing
	// sets it, so it is the only field that the script's host cannot choose.
	Agent string `json:"agent,omitempty"`
}

// Inherited describes a descriptor that was open when a script started.
type Inherited struct {
	Descriptor    int    `json:"descriptor"`
	Mode          uint32 `json:"mode"` // st_mode
	Device        uint64 `json:"device"`
	Inode         uint64 `json:"inode"`
	Path          string `json:"path"` // the target of /proc/self/fd/N
	SocketType    int    `json:"socket_type,omitempty"`
	LocalAddress  []byte `json:"local_address,omitempty"` // sockaddr
	RemoteAddress []byte `json:"remote_address,omitempty"`
	// The access mode is recorded only for an absolute Path. Earlier releases recorded neither flag.
	IsReadable bool `json:"readable,omitempty"`
	IsWritable bool `json:"writable,omitempty"`
}

// FormatBootID returns a Script.BootID. Containers and cloned machines have the same kernelID, but need not have the same clock.
// Two agents can also have the same host name. clockOffset is that of the agent's time namespace.
func FormatBootID(kernelID, host string, clockOffset time.Duration) string {
	if clockOffset != 0 {
		return fmt.Sprintf("%s@%s%+d", kernelID, host, int64(clockOffset))
	}
	return kernelID + "@" + host
}

// GetKernelID returns the kernel's boot ID. Scripts with equal ones share inodes and PIDs.
func (s *Script) GetKernelID() string {
	kernelID, _, _ := strings.Cut(s.BootID, "@")
	return kernelID
}

// ClockSample relates a host's CLOCK_MONOTONIC to other clocks at one instant.
type ClockSample struct {
	Monotonic int64 `json:"monotonic"`
	Realtime  int64 `json:"realtime"` // the host's wall clock, in nanoseconds since the epoch
	// Reference names a clock that is never stepped and that other hosts also measure:
	// one store's CLOCK_MONOTONIC during one incarnation. It is empty if no store answered.
	Reference string `json:"reference,omitempty"`
	// The reference clock read Monotonic + Offset, within ErrorBound nanoseconds.
	Offset     int64 `json:"offset,omitempty"`
	ErrorBound int64 `json:"error_bound,omitempty"`
}

// UnconfirmedErrorBound is the ErrorBound of a sample without a Reference which says that a script has ended, and no store has
// answered since. The host may have been paused for any time after its last other sample.
const UnconfirmedErrorBound = math.MaxUint32

// DriftDivisor gives the assumed bound on the relative drift of two clocks that nothing slews: 200 µs per second.
const DriftDivisor = 5000

// ExceedsDrift reports whether two samples of one reference prove that a clock was slewed or stopped between them.
func (s *ClockSample) ExceedsDrift(earlier *ClockSample) bool {
	elapsed := max(s.Monotonic-earlier.Monotonic, 0)
	return max(s.Offset-earlier.Offset, earlier.Offset-s.Offset) > s.ErrorBound+earlier.ErrorBound+elapsed/DriftDivisor
}

// NoParent is the Process.Parent of a script's first process.
const NoParent = -1

// Process summarizes one process of a recording.
type Process struct {
	Key    ProcessKey
	Name   string // NAME, NAME/1, NAME/1/2
	Script *Script
	// Parent is an index into Log.ListProcesses, or NoParent. Parents precede their children.
	// It is the process that forked this one, so a step has none. ProcessTree relates a step to its script.
	Parent     int
	ForkAccess uint64 // the parent's access that created the process
	PID        uint32
	Argv       []string // of the last successful exec; inherited across fork
	// Recorded is false if the process became a program that the shim cannot enter,
	// or was refused. Its events up to that exec are still present.
	Recorded    bool
	EventCount  uint64
	AccessCount uint64 // saved accesses, without those in gaps
	// WaitStatus is as wait(2) encodes it, or UnknownStatus.
	WaitStatus int64
	Gaps       []Gap // in order of EventIndex
}

// Log is read access to one sealed recording. It is safe for concurrent use.
type Log interface {
	// ListProcesses returns the processes. A process index is an index into this slice.
	ListProcesses() []Process
	// OpenEvents reads a process's events in order, each index once. Every hole is a KindGap event.
	OpenEvents(ctx context.Context, processIndex int) (Reader, error)
	// ReadBlob returns the bytes that a RoleReference buffer names. Callers do not modify them.
	ReadBlob(ctx context.Context, hash Hash) ([]byte, error)
	// ListClockSamples returns the samples of one Script.BootID in order of Monotonic.
	ListClockSamples(bootID string) []ClockSample
}

// TransientLog is a Log that can also be read without allocating memory for each batch.
type TransientLog interface {
	Log
	// OpenTransientEvents is OpenEvents, except that a batch and its buffers are valid only until the next ReadBatch.
	OpenTransientEvents(ctx context.Context, processIndex int) (Reader, error)
}

// SeekableLog is a Log that can be read from the middle of a process.
type SeekableLog interface {
	// OpenTransientEventsAt is TransientLog.OpenTransientEvents from the Entry of an access, or from an earlier event.
	OpenTransientEventsAt(ctx context.Context, processIndex int, access uint64) (Reader, error)
}

// ScannableLog is a Log that saves round trips for a reader of all its processes.
type ScannableLog interface {
	// ListFirstTimes returns the time of the first timed event of each process without reading it, or 0 where that is unknown.
	ListFirstTimes(ctx context.Context) []int64
	// BeginScan says that all processes will be read side by side, in order of time, until end is called.
	BeginScan() (end func())
}

// PrefetchingLog is a Log that saves round trips for a reader of scattered parts of a process.
type PrefetchingLog interface {
	// PrefetchAccesses starts to fetch the events of ranges. Within those, a reader fetches nothing else ahead.
	PrefetchAccesses(processIndex int, ranges []AccessRange)
}

// AccessRange has the accesses First to Last of one process.
type AccessRange struct{ First, Last uint64 }

// PausableReader is a Reader of a SeekableLog whose caller may stop within a block, and continue with a later Reader.
// Each block is then decompressed and decoded once.
type PausableReader interface {
	// Resume precedes the first ReadBatch, and makes the batches short. paused is nil, or a result of Pause for the same
	// process in any recording of the run. If this one has that block, the reader starts with the batch that was paused.
	Resume(paused any)
	// Pause follows a ReadBatch, and precedes Close. The result may be nil.
	Pause() any
}

// Reader iterates over the events of one process.
type Reader interface {
	// ReadBatch returns at least one event, or io.EOF after the last. The events and
	// their buffers are immutable and stay valid for as long as the caller holds them.
	ReadBatch() ([]Event, error)
	Close() error
}
