package graph

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/debug/inspect"
	"reprise/internal/recording"
)

// Bounds on the search for a cause, which make its time independent of the size of the run.
const (
	maxAncestorCount    = 48 // processes from which recorded edges lead to the failure
	maxAncestorEvents   = 3_000_000
	MaxObservationCount = 256 // last requests of those processes
	maxRecentEdgeCount  = 48
	// MaxScanEventCount bounds the events that are read for a conflict graph. In a larger run, keys and edges select sections.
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
	return r.ListFilteredEdges(id, accessCount, causal.EdgeFilter{}, isSelected)
}

// ListFilteredEdges is ListRecentEdges for the edges that filter selects.
func (r *Reader) ListFilteredEdges(
	id causal.AccessID, accessCount uint64, filter causal.EdgeFilter, isSelected func(*causal.Edge) bool,
) (edges []causal.Edge, _ error) {
	addEdge := func(edge *causal.Edge, _ uint32) (bool, error) {
		isGuessedOrder := edge.Rule == infer.RuleUnseenConflict || edge.Rule.OrdersTransfers() // it shows no flow of data
		if !edge.IsRejected && !isGuessedOrder && edge.From.Process != id.Process && isSelected(edge) {
			edges = append(edges[max(len(edges)-maxRecentEdgeCount+1, 0):], *edge)
		}
		return true, nil
	}
	firstAccess := id.Number - min(id.Number, accessCount)
	if err := r.Index.VisitEdgesTo(id.Process, firstAccess, id.Number, filter, addEdge); err != nil {
		return nil, err
	}
	slices.Reverse(edges)
	return edges, nil
}

// ListAncestors follows the latest recorded edges back from the failure, breadth first.
func (r *Reader) ListAncestors(failure *Failure) ([]*Ancestor, error) {
	return r.listAncestors(failure, func(int) bool { return true })
}

// listPrecedingEdges is ListRecentEdges for the recorded edges that lead to the Entry of an access. In a process with threads, an edge to
// the Exit of an earlier access can end after that. With includesLateExits it counts all the same.
func (r *Reader) listPrecedingEdges(id causal.AccessID, includesLateExits bool, isSelected func(processIndex int) bool) ([]causal.Edge, error) {
	const maxAccessDistance = 4096
	isLate := map[causal.AccessID]bool{}
	if !includesLateExits && id.Number > 0 {
		if err := r.Index.VisitRecordedWaits(id.Process, id.Number-min(id.Number, maxAccessDistance), id.Number-1,
			func(wait causal.RecordedWait) { isLate[wait.From] = wait.FirstAccess > id.Number }); err != nil {
			return nil, err
		}
	}
	return r.ListRecentEdges(id, maxAccessDistance, func(edge *causal.Edge) bool {
		return edge.FromRequest.Number == 0 && !isLate[edge.From] && isSelected(edge.From.Process)
	})
}

func (r *Reader) listAncestors(failure *Failure, isSelected func(processIndex int) bool) ([]*Ancestor, error) {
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
		isOwn := r.GetScriptIndex(ancestors[index].ID.Process) == r.GetScriptIndex(failure.ID.Process)
		edges, err := r.listPrecedingEdges(ancestors[index].ID, isOwn, isSelected)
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
	// A message often names only the end of a key, such as acme for prefixes:acme.
	isEndNamed := func(own protocol.Operation) bool {
		return words[string(own.Key[bytes.LastIndexAny(own.Key, ":/=")+1:])]
	}
	var hasSkipped atomic.Bool
	requests, err := r.LoadRequests(ctx, slices.Sorted(maps.Keys(lastAccesses)), recentAccessCount,
		func(decoded *inspect.DecodedRequest) bool {
			last := lastAccesses[decoded.ID.Process]
			isSelected := decoded.GetAccess()+recentAccessCount >= last || slices.ContainsFunc(decoded.Operations, isNamed) ||
				!decoded.Connection.Channel.IsFile && slices.ContainsFunc(decoded.Operations, isEndNamed)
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
	keptCount, endNamedCount, seen := 0, 0, map[string]int{}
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
		const maxEndNamedCount = 4
		if isDropped && !observed.IsFile && endNamedCount < maxEndNamedCount &&
			slices.ContainsFunc(observed.Operations, func(own *Operation) bool { return isEndNamed(own.Operation) }) {
			isDropped, endNamedCount = false, endNamedCount+1
		}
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
	const minAccessCount, minLongDuration = 1024, 100 * time.Millisecond
	accessCount := uint64(max(maxGraphAccessCount/max(len(scope.Processes), 1), minAccessCount))
	windows, lockKeys := make([]time.Duration, len(r.Processes)), make([]map[string]bool, len(r.Processes))
	const followerCount = 8
	followerCounts, rates := make([]int, len(r.Processes)), make([]keyedRate, len(r.Processes))
	var totalCount uint64
	for _, index := range scope.Processes {
		totalCount += r.Processes[index].AccessCount
	}
	for _, index := range scope.Processes {
		start, end := r.GetTimeSpan(index)
		if windows[index], lockKeys[index] = -1,
			map[string]bool{}; r.Processes[index].AccessCount > accessCount && totalCount > maxGraphAccessCount {
			windows[index] = time.Duration(float64(end.Sub(start)) * float64(min(accessCount,
				4*minAccessCount)) / float64(r.Processes[index].AccessCount))
		}
	}
	requests, err := r.LoadRequests(ctx, scope.Processes, 0, func(decoded *inspect.DecodedRequest) bool {
		window, sendTime := windows[decoded.ID.Process], decoded.GetSendTime()
		isLong := !decoded.Reply.IsPresent() ||
			decoded.Reply.Last.Time-decoded.Send.Last.Time > int64(minLongDuration) && !decoded.IsNotification
		// The requests after a long one show how long such a request usually takes.
		isKept := window < 0 || sendTime.Sub(scope.Focus).Abs() < window || isLong || followerCounts[decoded.ID.Process] > 0
		if rate := &rates[decoded.ID.Process]; scope.IsRelevant(decoded) {
			if isKept = isKept || !rate.addRequest(decoded, scope.Focus); isKept {
				rate.keptIDs = append(rate.keptIDs, decoded.ID)
			}
			rate.hasDropped = rate.hasDropped || !isKept
		}
		if followerCounts[decoded.ID.Process]--; isLong {
			followerCounts[decoded.ID.Process] = followerCount
		}
		for index := range decoded.Operations {
			if own, held := &decoded.Operations[index],
				lockKeys[decoded.ID.Process]; own.Kind == protocol.KindLock && (isKept || own.KeyColumns == "") {
				held[string(own.Key)], isKept = true, true
			} else if len(held) > 0 && own.Kind.IsMutation() && held[string(own.Key)] {
				isKept = true
				delete(held, string(own.Key))
			}
		}
		return isKept
	})
	if err != nil {
		return nil, err
	}
	var limits SearchLimits
	isRelevant := map[traffic.RequestID]bool{}
	for _, rate := range rates {
		for _, id := range rate.keptIDs {
			isRelevant[id] = true
		}
		if rate.hasDropped {
			limits.AddSearchLimit(limitRequests)
		}
	}
	requests = trimRequests(requests, scope.Focus, isRelevant, &limits)
	return r.BuildGraphWithFiles(ctx, requests, limits)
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

// keyedRate counts the requests of one process on the footprints in question.
type keyedRate struct {
	firstTime   time.Time
	count       int
	countsByKey map[string]int
	// keptIDs has the requests that were kept, and hasDropped is true if any was not.
	keptIDs    []traffic.RequestID
	hasDropped bool
}

// addRequest reports whether a request is on a frequent key, and so far before focus that trimRequests would drop it at the rate so far.
func (r *keyedRate) addRequest(decoded *inspect.DecodedRequest, focus time.Time) (isExpendable bool) {
	const minKeyCount, margin = 16, 2
	sendTime := decoded.GetSendTime()
	if r.count++; r.count == 1 {
		r.firstTime, r.countsByKey = sendTime, map[string]int{}
	}
	var key []byte
	if len(decoded.Operations) > 0 { // an undecoded request may have none
		key = decoded.Operations[0].Key
	}
	if r.countsByKey[string(key)] < minKeyCount {
		r.countsByKey[string(key)]++
		return false
	}
	return r.count > MaxKeyedCount &&
		float64(r.count)*float64(focus.Sub(sendTime)) > margin*MaxKeyedCount*float64(sendTime.Sub(r.firstTime))
}

// trimRequests keeps, of each process and on either side of focus, the nearest MaxKeyedCount requests and as many further ones that are
// relevant or use a lock.
func trimRequests(requests []*Request, focus time.Time, isRelevant map[traffic.RequestID]bool, limits *SearchLimits) (kept []*Request) {
	for len(requests) > 0 {
		end := slices.IndexFunc(requests, func(other *Request) bool { return other.ID.Process != requests[0].ID.Process })
		if end < 0 {
			end = len(requests)
		}
		middle, _ := slices.BinarySearchFunc(requests[:end], focus,
			func(other *Request, focus time.Time) int { return other.SendTime.Compare(focus) })
		first, last, isLockKey := max(middle-MaxKeyedCount, 0), min(middle+MaxKeyedCount, end), map[string]bool{}
		isExpendable := func(other *Request) bool {
			return !slices.ContainsFunc(other.Operations, func(own *Operation) bool {
				if own.Kind == protocol.KindLock {
					isLockKey[own.Target] = true
				}
				return isLockKey[own.Target]
			}) && !isRelevant[other.ID]
		}
		earlier, later := slices.DeleteFunc(requests[:first], isExpendable), slices.DeleteFunc(requests[last:end], isExpendable)
		if max(len(earlier), len(later)) > MaxKeyedCount {
			limits.AddSearchLimit(limitRequests)
		}
		kept = append(kept, slices.Concat(earlier[max(len(earlier)-MaxKeyedCount, 0):], requests[first:last],
			later[:min(len(later), MaxKeyedCount)])...)
		requests = requests[end:]
	}
	return kept
}

// MaxQuickEventCount is the size up to which a replay of a process counts as quick.
const MaxQuickEventCount = 200_000

// MaxSpanLength is the number of an actor's requests that count as one unit of work.
const MaxSpanLength = 12
