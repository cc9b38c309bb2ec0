// Package segment encodes the events of many processes as one immutable, compressed
// byte string. Agents write a segment per flush, and repacking writes large segments of
// one process each.
//
// A segment is
//
//	Version (1 byte), header size (uvarint), header, body
//
// The header is not compressed. It names the event range of each process and summarizes
// it, so sealing never reads a body. The body is one zstd frame of three columns
// (control, times, buffers), each of which holds all ranges in header order.
// An agent may store a small segment in a chained form, which refers to earlier ones (chain.go).
// docs/formats.md gives the byte layouts.
package segment

import (
	"errors"
	"time"

	"github.com/klauspost/compress/zstd"

	"reprise/internal/model/event"
)

// Version is the first byte of a segment.
const Version = 1

// Limits that the decoder enforces before it allocates.
const (
	// MaxEventCount bounds the events of all ranges.
	MaxEventCount = 1 << 20
	// MaxBodySize bounds the decompressed body.
	MaxBodySize = 32 << 20
	// MaxHeaderSize bounds the header.
	MaxHeaderSize = 16 << 20
	// MaxMetadataSize bounds the JSON form of Metadata.
	MaxMetadataSize = 2 << 20
)

// HeartbeatInterval is the longest time between two segments of a stream that has a
// running script, while the stream's earlier segments are saved.
const HeartbeatInterval = 500 * time.Millisecond

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed segment")

// Metadata is the part of a header that does not derive from events.
type Metadata struct {
	// Time is the host's wall clock at the flush, in nanoseconds since the epoch.
	Time int64 `json:"-"`
	// Scripts are registrations. One precedes the first range of its script in each stream.
	Scripts []event.Script `json:"scripts,omitempty"`
	// Refusals name scripts that ran unrecorded. A refusal overrides a registration
	// with the same ID, which may have been saved after the admission timeout.
	Refusals []Refusal `json:"refusals,omitempty"`
	// LostChildren has an element for each script whose count increased.
	LostChildren []LostChildren `json:"lost_children,omitempty"`
	// ClockSamples belong to the Script.BootID of the stream's registrations.
	ClockSamples []event.ClockSample `json:"clock_samples,omitempty"`
	// HasBacklog marks a heartbeat that has overtaken events, which wait for the upload of their code.
	HasBacklog bool `json:"backlog,omitempty"`
}

// Refusal is a script that ran unrecorded.
type Refusal struct {
	Script event.Script `json:"script"`
	Reason string       `json:"reason"`
}

// LostChildren is the total number of a script's descendants that were forked
// unrecorded because its ring was full.
type LostChildren struct {
	Script event.ScriptID `json:"script"`
	Count  uint32         `json:"count"`
}

// Header describes a segment.
type Header struct {
	Metadata
	Ranges []Range
	// StartsChain says that the segment is chained, but needs no earlier one.
	StartsChain bool

	// Template is the hash of the blob without which the body cannot be decoded, or zero (template.go).
	Template event.Hash

	templateDecoder *zstd.Decoder
	// A chained segment has only the size of its buffers.
	columnSizes [columnCount]int
	chain       *Chain
	bodyIndex   int // among the segments of chain that have ranges
}

// Segment is a decoded segment.
type Segment struct {
	Header
	// Events has the events of each element of Ranges. They do not alias the encoded bytes.
	Events [][]event.Event
}

// Range summarizes consecutive events of one process. After an agent crash, ranges of
// different streams may overlap. Overlapping events are equivalent, though one may hold
// a reference where the other holds the bytes.
type Range struct {
	Key event.ProcessKey
	// The range covers the event indexes [FirstIndex, NextIndex), gaps included.
	FirstIndex, NextIndex uint64
	// EventCount is the number of stored events. A KindGap event counts as one.
	EventCount int
	// The range covers the entries of accesses (FirstAccessCount, NextAccessCount], gaps included.
	FirstAccessCount, NextAccessCount uint64

	Start *Start // nil unless the range has the KindStart event
	End   *End   // nil unless the range has the KindEnd event
	Execs []Exec
	Gaps  []Gap
	// Blobs are the distinct hashes of the range's RoleReference buffers.
	Blobs []event.Hash
	Forks []Fork
	Waits []Wait
	// Peers are the distinct sockaddrs to which the process connected or sent, or at which it accepted a connection,
	// and the encoded resource.Use of each file that it named and each address that it bound.
	Peers []string
}

// Fork summarizes the Exit of a successful clone, fork or vfork in the parent.
type Fork struct {
	EventIndex, Access uint64
	Number             uint32 // the child's ProcessKey.Number; 0 if it is unrecorded
	PID                uint32
}

// Wait summarizes the Exit of a wait4 or waitid that reported the end of a child.
type Wait struct {
	EventIndex uint64
	PID        uint32
	WaitStatus int64
}

// Start summarizes a KindStart event.
type Start struct {
	Parent, Ordinal, PID uint32
	ForkAccess           uint64
	Time                 int64
}

// End summarizes a KindEnd event.
type End struct {
	WaitStatus int64
	Time       int64
}

// ExecPhase says which event of an execve an Exec summarizes.
type ExecPhase uint8

// An ExecEntered applies to the phases that follow it, possibly in a later range. An
// execve whose Entry and failed Exit are in the same range is omitted.
const (
	ExecEntered    ExecPhase = iota + 1 // the Entry, which has Argv
	ExecUnrecorded                      // the process is hidden from here on, unless ExecFailed follows
	ExecSucceeded
	ExecFailed
)

// Exec summarizes one event of an execve or execveat.
type Exec struct {
	EventIndex uint64
	Phase      ExecPhase
	Argv       []string
}

// Gap is a result of event.FindGap.
type Gap struct {
	event.Gap
	// EventCount is the number of indexes that a KindGap event stands for, and 0 for an implied gap.
	EventCount uint64
}
