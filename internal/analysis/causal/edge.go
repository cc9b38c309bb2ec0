package causal

import (
	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
)

// AccessID identifies an access within a recording.
type AccessID = indexfile.AccessID

// Phase selects the Entry or the Exit of an access.
type Phase = indexfile.Phase

// The phases of an access.
const (
	PhaseEntry = indexfile.PhaseEntry
	PhaseExit  = indexfile.PhaseExit
)

// Component summarizes the traffic of all scripts with one hidden component.
type Component = indexfile.Component

// Span is the CLOCK_MONOTONIC of the first and last timed event of a process.
type Span = indexfile.Span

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
	// IsRejected marks an edge whose effects are not ordered, because it would close Cycle, has infer.RuleStaleRead,
	// or leads into an earlier period.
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
