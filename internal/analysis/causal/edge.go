package causal

import (
	"strconv"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/event"
)

// AccessID identifies an access within a recording.
type AccessID struct {
	Process int // an index into event.Log.ListProcesses
	Number  uint64
}

// Format returns PROCESS:NUMBER.
func (a AccessID) Format(processes []event.Process) string {
	return processes[a.Process].Name + ":" + strconv.FormatUint(a.Number, 10)
}

// Phase selects the Entry or the Exit of an access.
type Phase uint8

// The phases of an access.
const (
	PhaseEntry Phase = iota
	PhaseExit
)

func (p Phase) String() string { return [...]string{"entry", "exit"}[p] }

// Edge orders two accesses. A recorded edge runs from the Entry of From to the Exit of To.
// An inferred edge names the accesses that sent two requests, and means that From took
// effect first. Its ends are in one process only if that process overlapped the requests.
type Edge struct {
	From, To AccessID
	// FromRequest and ToRequest have Number 0 unless the edge orders two requests.
	FromRequest, ToRequest traffic.RequestID
	Rule                   infer.Rule
	Confidence             infer.Confidence
	Evidence               infer.Evidence
	// IsTimeOrdered means that the recorded times put From first. A cycle rejects such an edge only in favor of proven and recorded ones.
	IsTimeOrdered bool
	// Channel and Key are unescaped. Key is protocol.Operation.FormatTarget, or empty.
	Channel, Key string
	// GateAccess and GatePhase are the event of To's process that replay holds until From is
	// entered. For an inferred edge that is the earliest of these that makes no cycle: the
	// Entry of To, its Exit, the Exit of its reply. GateAccess is 0 if there is no such event.
	GateAccess uint64
	GatePhase  Phase
	// IsRejected marks an edge whose effects are not ordered, because it would close Cycle or has infer.RuleStaleRead.
	// It keeps its gate if that orders only the two sends and closes no cycle.
	IsRejected bool
	// Cycle starts with this edge. Each edge ends in the process in which the next one starts.
	Cycle []Edge
}

// IsInferred reports whether the edge was inferred rather than recorded.
func (e *Edge) IsInferred() bool { return e.Confidence != infer.Recorded }

// GetOrigin returns "recorded" or "inferred".
func (e *Edge) GetOrigin() string {
	if e.IsInferred() {
		return "inferred"
	}
	return "recorded"
}

// Component summarizes the traffic of all scripts with one hidden component.
type Component struct {
	ChannelID uint64 // traffic.Channel.ID
	Name      string
	Addresses []string
	// Processes are the indexes of the processes that used the component.
	Processes                     []int
	ConnectionCount, RequestCount int64
	// Statistics sums the sizes of the connections. Protocol is the decoder of most bytes,
	// and FallbackReason the first that any connection gave.
	Statistics decode.Statistics
	// HasStaleReads is true if a cache or a replica may have served reads that its decoder did not mark.
	HasStaleReads bool
	// HasHiddenSchema is true if logic of the server, such as a trigger, may link requests that share no key. Those have no edge if they overlap.
	HasHiddenSchema bool
}

// Span is the CLOCK_MONOTONIC of the first and last timed event of a process.
type Span struct {
	FirstTime, LastTime int64
}
