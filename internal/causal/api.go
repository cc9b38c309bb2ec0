package causal

import (
	"context"
	"errors"
	"iter"

	"reprise/internal/event"
	"reprise/internal/infer"
	"reprise/internal/traffic"
)

var errUnavailable = errors.New("the causal index is not available in this build")

// Options configure Open.
type Options struct {
	// CacheDirectory holds the index of this recording. If it is empty, nothing is cached.
	CacheDirectory string
	Config         infer.Config
	// Runs are the names of the recording's runs, which select entries of Config.
	Runs []string
}

// Index is the causal graph of one recording. It is safe for concurrent use.
type Index struct{}

// Open loads the index of log from the cache, or builds it.
func Open(context.Context, event.Log, Options) (*Index, error) { return nil, errUnavailable }

// Close releases the index.
func (*Index) Close() error { return nil }

// ReadEdges iterates over all edges, by process and access of To.
func (*Index) ReadEdges() iter.Seq2[Edge, error] { return nil }

// ReadEdgesTo iterates over the edges that end at accesses firstAccess to lastAccess of a process.
func (*Index) ReadEdgesTo(processIndex int, firstAccess, lastAccess uint64) iter.Seq2[Edge, error] {
	return nil
}

// ListRejected returns the rejected edges.
func (*Index) ListRejected() ([]Edge, error) { return nil, errUnavailable }

// ListComponents returns the hidden components, by name.
func (*Index) ListComponents() []Component { return nil }

// GetSpan returns the times of a process.
func (*Index) GetSpan(processIndex int) Span { return Span{} }

// ReadRequests decodes the requests of one process to hidden components and files again.
func (*Index) ReadRequests(ctx context.Context, processIndex int, handle func(*traffic.Request)) error {
	return errUnavailable
}

// Gate holds one event of a process until another process has entered an access.
type Gate struct {
	// Access and Phase are the event that waits.
	Access uint32
	// EnteredAccess is the access that Process must have entered.
	EnteredAccess uint32
	Process       int32
	Phase         Phase
	// IsInferred is true if every path that the gate stands for has an inferred edge.
	IsInferred bool
}

// Plan holds the gates of one replay.
type Plan struct {
	// Gates is indexed by process, and each list is in that process's event order.
	Gates [][]Gate
	// RecordedEdgeCount and InferredEdgeCount count the enforced edges between selected processes.
	RecordedEdgeCount, InferredEdgeCount int
}

// BuildPlan projects the graph onto the selected processes.
func (*Index) BuildPlan(ctx context.Context, selected []int, useInferred bool) (*Plan, error) {
	return nil, errUnavailable
}

// RecordedOrder answers happens-before queries from recorded edges alone.
type RecordedOrder struct{}

// NewRecordedOrder returns an empty cache of queries.
func (*Index) NewRecordedOrder() *RecordedOrder { return nil }

// IsOrdered reports whether the Entry of before precedes the Entry of after.
func (*RecordedOrder) IsOrdered(ctx context.Context, before, after AccessID) (bool, error) {
	return false, errUnavailable
}
