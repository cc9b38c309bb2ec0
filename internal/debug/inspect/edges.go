package inspect

import (
	"context"
	"iter"
	"math"

	"reprise/internal/analysis/causal"
)

// EdgeOptions select edges.
type EdgeOptions struct {
	// Processes holds the processes in which an edge has an end.
	Processes []int
	// Key is a glob, as in HistoryOptions. An empty one matches all.
	Key                            string
	IsInferredOnly, IsRejectedOnly bool
	// FirstPeriod is as in causal.EdgeFilter.
	FirstPeriod int
}

// VisitEdges visits the selected edges, by process and access of To.
func (a *Analyzer) VisitEdges(ctx context.Context, options EdgeOptions, visit func(causal.Edge) error) error {
	var isSelectedKey func(string) bool
	if options.Key != "" {
		isSelectedKey = func(key string) bool { return key != "" && matchKeyOrField(options.Key, key) }
	}
	filter, err := a.Index.NewEdgeFilter(isSelectedKey, options.Processes)
	if err != nil {
		return err
	}
	filter.FirstPeriod = options.FirstPeriod
	processIndexes := a.ListProcessIndexes()
	if options.IsRejectedOnly {
		processIndexes = a.Index.ListRejectingProcesses()
	}
	return concatProcesses(ctx, processIndexes, func(processIndex int) producer[causal.Edge] {
		return func(_ context.Context, emit func(causal.Edge) error) error {
			return a.Index.VisitEdgesTo(processIndex, 0, math.MaxUint64, filter, func(edge *causal.Edge, _ uint32) (bool, error) {
				if !edge.IsRejected && options.IsRejectedOnly || options.IsInferredOnly && !edge.IsInferred() {
					return true, nil
				}
				return true, emit(*edge)
			})
		}
	}, visit)
}

// ReadEdgesToAccesses iterates over the edges that end at or between ascending accesses of a
// process, and skips long ranges that have none of them.
func (a *Analyzer) ReadEdgesToAccesses(processIndex, accessCount int, getAccess func(index int) uint64) iter.Seq2[causal.Edge, error] {
	const minSkippedCount = 8192 // about one block of the index
	return func(yield func(causal.Edge, error) bool) {
		for first, index := 0, 0; index < accessCount; index++ {
			if index+1 < accessCount && getAccess(index+1)-getAccess(index) < minSkippedCount {
				continue
			}
			for edge, err := range a.Index.ReadEdgesTo(processIndex, getAccess(first), getAccess(index)) {
				if !yield(edge, err) {
					return
				}
			}
			first = index + 1
		}
	}
}

// The values of Link.Origin.
const (
	OriginRecorded = "recorded"
	OriginInferred = "inferred"
	// OriginUnordered marks two steps that only their timestamps order. Replay does not enforce it.
	OriginUnordered = "unordered"
)

// ConfidenceIndirect is the Link.Confidence of a path that has an inferred edge.
const ConfidenceIndirect = "indirect"

// Link says why one access follows another.
type Link struct {
	From       string `json:"from"`
	Origin     string `json:"origin"`
	Rule       string `json:"rule,omitempty"`
	Confidence string `json:"confidence,omitempty"`
	Evidence   string `json:"evidence,omitempty"`
}

// FormatReason returns the label and the evidence, as in "inferred, proven: revision 7".
func (l *Link) FormatReason() string {
	text := l.Origin
	if l.Origin == OriginInferred {
		text += ", " + l.Confidence
	}
	switch {
	case l.Evidence != "" && l.Origin != OriginRecorded || l.Rule == "":
		return text + ": " + l.Evidence
	default:
		return text + ": " + l.Rule
	}
}

// NewLink describes an edge.
func (e *Engine) NewLink(edge *causal.Edge) Link {
	return Link{From: e.FormatAccess(edge.From.Process, edge.From.Number), Origin: edge.GetOrigin(),
		Rule: edge.Rule.String(), Confidence: edge.Confidence.String(), Evidence: edge.Evidence.String()}
}
