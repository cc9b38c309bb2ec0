package graph

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
	"reprise/internal/recording"
)

// Bounds on the search for a cause, which make its time independent of the size of the run.
const (
	maxAncestorCount    = 48 // processes from which recorded edges lead to the failure
	maxAncestorEvents   = 3_000_000
	MaxObservationCount = 256 // last requests of those processes
	maxRecentEdgeCount  = 48
	// MaxScanEventCount bounds the events that are read for a conflict graph. In a larger run, edges select the processes.
	MaxScanEventCount = 10_000_000
	// maxGraphAccessCount is shared by the processes of a graph. Within its share of accesses around the failure,
	// every request of a process is kept. Further away only those on the footprints in question are, up to MaxKeyedCount.
	maxGraphAccessCount = 200_000
	MaxKeyedCount       = 4000
)

// Ancestor is an access from which recorded edges lead to the failure.
type Ancestor struct {
	ID causal.AccessID
	// Path runs from id to the failing process.
	Path []causal.Edge
}

// ListRecentEdges returns the last enforced edges from other processes, up to an access, latest first.
func (r *Reader) ListRecentEdges(id causal.AccessID, accessCount uint64, isSelected func(*causal.Edge) bool) ([]causal.Edge, error) {
	var edges []causal.Edge
	for edge, err := range r.Index.ReadEdgesTo(id.Process, id.Number-min(id.Number, accessCount), id.Number) {
		if err != nil {
			return nil, err
		}
		isGuessedOrder := edge.Rule == infer.RuleUnseenConflict || edge.Rule.OrdersTransfers() // it shows no flow of data
		if !edge.IsRejected && !isGuessedOrder && edge.From.Process != id.Process && isSelected(&edge) {
			edges = append(edges[max(len(edges)-maxRecentEdgeCount+1, 0):], edge)
		}
	}
	slices.Reverse(edges)
	return edges, nil
}

// ListAncestors follows the latest recorded edges back from the failure, breadth first.
func (r *Reader) ListAncestors(failure *Failure) ([]*Ancestor, error) {
	const maxAccessDistance = 4096
	ancestors, eventCount := []*Ancestor{{ID: failure.ID}}, uint64(0)
	addAncestor := func(added *Ancestor) {
		size := r.Processes[added.ID.Process].EventCount
		if index := slices.IndexFunc(ancestors, func(known *Ancestor) bool { return known.ID.Process == added.ID.Process }); index > 0 {
			ancestors[index].ID.Number = max(ancestors[index].ID.Number, added.ID.Number)
		} else if index < 0 && (eventCount+size <= maxAncestorEvents || added.Path == nil) {
			ancestors, eventCount = append(ancestors, added), eventCount+size
		}
	}
	for index := 0; index < len(ancestors) && len(ancestors) < maxAncestorCount; index++ {
		edges, err := r.ListRecentEdges(ancestors[index].ID, maxAccessDistance,
			func(edge *causal.Edge) bool { return edge.FromRequest.Number == 0 })
		if err != nil {
			return nil, err
		}
		for _, edge := range edges {
			if id := edge.From; len(ancestors) < maxAncestorCount {
				if r.GetScriptIndex(id.Process) == r.GetScriptIndex(failure.ID.Process) && r.HasEndedBefore(id.Process, failure.Time) {
					id.Number = recording.GetLastAccess(&r.Processes[id.Process])
				}
				addAncestor(&Ancestor{id, append([]causal.Edge{edge}, ancestors[index].Path...)})
			}
		}
	}
	for _, link := range failure.Chain {
		addAncestor(&Ancestor{ID: link.ID})
	}
	return ancestors, nil
}

// HasEndedBefore reports whether a process had ended at limit.
func (r *Reader) HasEndedBefore(processIndex int, limit time.Time) bool {
	_, end := r.GetLifetime(processIndex)
	return !end.After(limit)
}

// loadObservations returns the last requests of the ancestors, and earlier ones whose key or value the message names, latest first.
func (r *Reader) loadObservations(ctx context.Context, failure *Failure, ancestors []*Ancestor, limits *SearchLimits) ([]*Request, error) {
	const recentAccessCount = 4096
	words, lastAccesses := ListMessageWords(failure.Summary), map[int]uint64{}
	for _, current := range ancestors {
		lastAccesses[current.ID.Process] = min(current.ID.Number, cmp.Or(failure.TracebackAccesses[current.ID.Process], current.ID.Number))
	}
	isNamed := func(own protocol.Operation) bool { return words[string(own.Key)] || words[string(own.Value.Bytes)] }
	var hasSkipped atomic.Bool
	requests, err := r.LoadRequests(ctx, slices.Sorted(maps.Keys(lastAccesses)), recentAccessCount,
		func(decoded *inspect.DecodedRequest) bool {
			last := lastAccesses[decoded.ID.Process]
			isSelected := decoded.GetAccess()+recentAccessCount >= last || slices.ContainsFunc(decoded.Operations, isNamed)
			if !isSelected && !decoded.Connection.Channel.IsFile {
				hasSkipped.Store(true)
			}
			return decoded.GetAccess() <= last && isSelected
		})
	if hasSkipped.Load() {
		limits.AddSearchLimit(LimitObservations)
	}
	slices.Reverse(requests)
	slices.SortStableFunc(requests, func(first, second *Request) int { return second.SendTime.Compare(first.SendTime) })
	keptCount, seen := 0, map[string]int{}
	return slices.DeleteFunc(requests, func(observed *Request) bool {
		const maxRepetitionCount = 3 // of a request that is polled
		if seen[observed.Summary]++; seen[observed.Summary] > maxRepetitionCount && !observed.IsFile {
			return true
		}
		if !observed.IsFile || observed.Operations[0].Value.State != protocol.StateAbsent { // a search along PATH
			keptCount++
		}
		isDropped := keptCount > MaxObservationCount && (keptCount > 16*MaxObservationCount ||
			!slices.ContainsFunc(observed.Operations, func(own *Operation) bool { return isNamed(own.Operation) }))
		if isDropped {
			limits.AddSearchLimit(LimitObservations)
		}
		return isDropped
	}), err
}

// GraphScope selects the requests of a conflict graph.
type GraphScope struct {
	Processes []int
	// IsRelevant selects the operations that are kept wherever they are.
	IsRelevant func(*inspect.DecodedRequest) bool
	// Focus is the time around which all requests are kept.
	Focus time.Time
	// OmitsOtherFiles drops the calls on files that are neither relevant nor locks. Their content would need a second pass.
	OmitsOtherFiles bool
}

// newFootprintSelector returns a test for the requests that may overlap those that are given.
func newFootprintSelector(requests []*Request) RequestSelector {
	isKey := map[string]bool{}
	var others []*Operation
	for _, current := range requests {
		for _, own := range current.Operations {
			if isKey[string(own.Key)] = true; (own.IsWide() || own.KeyColumns != "") && len(others) < MaxSpanLength {
				others = append(others, own)
			}
		}
	}
	return func(decoded *inspect.DecodedRequest) bool {
		for index := range decoded.Operations {
			candidate := &decoded.Operations[index]
			if isKey[string(candidate.Key)] ||
				slices.ContainsFunc(others, func(own *Operation) bool { return protocol.MayOverlap(&own.Operation, candidate) }) {
				return true
			}
		}
		return false
	}
}

// LoadGraph reads the requests of a scope, with the locks and the long requests of its processes.
func (r *Reader) LoadGraph(ctx context.Context, scope GraphScope) (*Graph, error) {
	const minAccessCount = 1024
	var totalCount uint64
	for _, index := range scope.Processes {
		totalCount += r.Processes[index].AccessCount
	}
	accessCount := uint64(min(max(maxGraphAccessCount/max(len(scope.Processes), 1), minAccessCount), 4*minAccessCount))
	var hasDropped atomic.Bool
	requestsByProcess, err := parallel.MapSlice(ctx, scope.Processes, func(ctx context.Context, index int) ([]*Request, error) {
		filter := &requestFilter{GraphScope: scope, radius: math.MaxInt64, lockKeys: map[string]bool{}}
		if count := r.Processes[index].AccessCount; count > accessCount && totalCount > maxGraphAccessCount {
			start, end := r.GetTimeSpan(index)
			filter.radius = time.Duration(float64(end.Sub(start)) * float64(accessCount) / float64(count))
		}
		requests, err := r.LoadRequests(ctx, []int{index}, 3*MaxKeyedCount, filter.isKept)
		hasDropped.CompareAndSwap(false, len(requests) == 3*MaxKeyedCount || filter.laterCount > MaxKeyedCount)
		return requests, err
	})
	if err != nil {
		return nil, err
	}
	var limits SearchLimits
	if hasDropped.Load() {
		limits.AddSearchLimit(limitRequests)
	}
	return r.BuildGraphWithFiles(ctx, slices.Concat(requestsByProcess...), limits)
}

// BuildGraphWithFiles is NewGraph after loadFileContents. limits are those that the selection of the requests reached.
func (r *Reader) BuildGraphWithFiles(ctx context.Context, requests []*Request, limits SearchLimits) (*Graph, error) {
	requests, err := r.loadFileContents(ctx, requests, &limits)
	if err != nil {
		return nil, err
	}
	graph, err := r.NewGraph(ctx, requests)
	if err == nil {
		graph.AddSearchLimit(limits)
	}
	return graph, err
}

// MaxQuickEventCount is the size up to which a replay of a process counts as quick.
const MaxQuickEventCount = 200_000

// MaxSpanLength is the number of an actor's requests that count as one unit of work.
const MaxSpanLength = 12

// requestFilter selects the requests of one process for a graph.
type requestFilter struct {
	GraphScope
	// radius is the time around Focus within which every request is kept.
	radius time.Duration
	// lockKeys holds the keys of the locks whose releases have to be kept, and laterCount counts the requests after Focus.
	lockKeys   map[string]bool
	laterCount int
}

func (f *requestFilter) isKept(decoded *inspect.DecodedRequest) bool {
	const minLongDuration = 100 * time.Millisecond
	isLong := !decoded.Reply.IsPresent() || decoded.Reply.Last.Time-decoded.Send.Last.Time > int64(minLongDuration) &&
		!decoded.IsNotification
	distance := decoded.GetSendTime().Sub(f.Focus)
	isKept := (distance.Abs() < f.radius || isLong) && (!f.OmitsOtherFiles || !decoded.Connection.Channel.IsFile) || f.IsRelevant(decoded)
	for index := range decoded.Operations {
		if own := &decoded.Operations[index]; own.Kind == protocol.KindLock && (isKept || own.KeyColumns == "") {
			f.lockKeys[string(own.Key)], isKept = true, true
		} else if len(f.lockKeys) > 0 && own.Kind.IsMutation() && f.lockKeys[string(own.Key)] {
			isKept = true
			delete(f.lockKeys, string(own.Key))
		}
	}
	if isKept && distance > 0 {
		f.laterCount++
	}
	return isKept && (distance <= 0 || f.laterCount <= MaxKeyedCount)
}
