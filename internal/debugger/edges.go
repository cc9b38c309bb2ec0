package debugger

import (
	"context"
	"iter"
	"math"

	"reprise/internal/causal"
)

// EdgeOptions select edges.
type EdgeOptions struct {
	// Processes holds the processes in which an edge has an end.
	Processes []int
	// Key is a glob, as in HistoryOptions. An empty one matches all.
	Key                            string
	IsInferredOnly, IsRejectedOnly bool
}

// VisitEdges visits the selected edges that join two processes or were rejected, by process and access of To.
func (a *Analyzer) VisitEdges(ctx context.Context, options EdgeOptions, visit func(causal.Edge) error) error {
	var isSelectedKey func(string) bool
	if options.Key != "" {
		isSelectedKey = func(key string) bool { return key != "" && matchKeyOrField(options.Key, key) }
	}
	filter, err := a.index.NewEdgeFilter(isSelectedKey, options.Processes)
	if err != nil {
		return err
	}
	processIndexes := a.listProcessIndexes()
	if options.IsRejectedOnly {
		processIndexes = a.index.ListRejectingProcesses()
	}
	return concatProcesses(ctx, processIndexes, func(processIndex int) producer[causal.Edge] {
		return func(_ context.Context, emit func(causal.Edge) error) error {
			return a.index.VisitEdgesTo(processIndex, 0, math.MaxUint64, filter, func(edge *causal.Edge, _ uint32) (bool, error) {
				if !edge.IsRejected && (edge.From.Process == processIndex || options.IsRejectedOnly) || options.IsInferredOnly && !edge.IsInferred() {
					return true, nil
				}
				return true, emit(*edge)
			})
		}
	}, visit)
}

// readEdgesToAccesses iterates over the edges that end at or between ascending accesses of a
// process, and skips long ranges that have none of them.
func (a *Analyzer) readEdgesToAccesses(processIndex, accessCount int, getAccess func(index int) uint64) iter.Seq2[causal.Edge, error] {
	const minSkippedCount = 8192 // about one block of the index
	return func(yield func(causal.Edge, error) bool) {
		for first, index := 0, 0; index < accessCount; index++ {
			if index+1 < accessCount && getAccess(index+1)-getAccess(index) < minSkippedCount {
				continue
			}
			for edge, err := range a.index.ReadEdgesTo(processIndex, getAccess(first), getAccess(index)) {
				if !yield(edge, err) {
					return
				}
			}
			first = index + 1
		}
	}
}
