package explain

import (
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
	maxObservationCount = 256 // last requests of those processes
	maxRecentEdgeCount  = 48
	// maxScanEventCount bounds the events that are read for a conflict graph. In a larger run, edges select the processes.
	maxScanEventCount = 10_000_000
	// maxGraphAccessCount is shared by the processes of a graph. Within its share of accesses around the failure,
	// every request of a process is kept. Further away only those on the footprints in question are, up to maxKeyedCount.
	maxGraphAccessCount = 200_000
	maxKeyedCount       = 4000
)

// ancestor is an access from which recorded edges lead to the failure.
type ancestor struct {
	id causal.AccessID
	// path runs from id to the failing process.
	path []causal.Edge
}

// listRecentEdges returns the last enforced edges from other processes, up to an access, latest first.
func (e *Explainer) listRecentEdges(id causal.AccessID, accessCount uint64, isSelected func(*causal.Edge) bool) ([]causal.Edge, error) {
	var edges []causal.Edge
	for edge, err := range e.Index.ReadEdgesTo(id.Process, id.Number-min(id.Number, accessCount), id.Number) {
		if err != nil {
			return nil, err
		}
		if !edge.IsRejected && edge.Rule != infer.RuleUnseenConflict && edge.From.Process != id.Process && isSelected(&edge) {
			edges = append(edges[max(len(edges)-maxRecentEdgeCount+1, 0):], edge)
		}
	}
	slices.Reverse(edges)
	return edges, nil
}

// listAncestors follows the latest recorded edges back from the failure, breadth first.
func (e *Explainer) listAncestors(failure *Failure) ([]*ancestor, error) {
	const maxAccessDistance = 4096
	ancestors, eventCount := []*ancestor{{id: failure.ID}}, uint64(0)
	addAncestor := func(added *ancestor) {
		size := e.Processes[added.id.Process].EventCount
		if index := slices.IndexFunc(ancestors, func(known *ancestor) bool { return known.id.Process == added.id.Process }); index > 0 {
			ancestors[index].id.Number = max(ancestors[index].id.Number, added.id.Number)
		} else if index < 0 && (eventCount+size <= maxAncestorEvents || added.path == nil) {
			ancestors, eventCount = append(ancestors, added), eventCount+size
		}
	}
	for index := 0; index < len(ancestors) && len(ancestors) < maxAncestorCount; index++ {
		edges, err := e.listRecentEdges(ancestors[index].id, maxAccessDistance, func(edge *causal.Edge) bool { return edge.FromRequest.Number == 0 })
		if err != nil {
			return nil, err
		}
		for _, edge := range edges {
			if id := edge.From; len(ancestors) < maxAncestorCount {
				if e.GetScriptIndex(id.Process) == e.GetScriptIndex(failure.ID.Process) && e.hasEndedBefore(id.Process, failure.Time) {
					id.Number = recording.GetLastAccess(&e.Processes[id.Process])
				}
				addAncestor(&ancestor{id, append([]causal.Edge{edge}, ancestors[index].path...)})
			}
		}
	}
	for _, link := range failure.chain {
		addAncestor(&ancestor{id: link.id})
	}
	return ancestors, nil
}

func (e *Explainer) hasEndedBefore(processIndex int, limit time.Time) bool {
	_, end := e.getLifetime(processIndex)
	return !end.After(limit)
}

// loadObservations returns the last requests of the ancestors, and earlier ones whose key or value the message names, latest first.
func (e *Explainer) loadObservations(ctx context.Context, failure *Failure, ancestors []*ancestor, limits *searchLimits) ([]*request, error) {
	const recentAccessCount = 4096
	words, lastAccesses := listMessageWords(failure.summary), map[int]uint64{}
	for _, current := range ancestors {
		lastAccesses[current.id.Process] = min(current.id.Number, cmp.Or(failure.tracebackAccesses[current.id.Process], current.id.Number))
	}
	isNamed := func(own protocol.Operation) bool { return words[string(own.Key)] || words[string(own.Value.Bytes)] }
	var hasSkipped atomic.Bool
	requests, err := e.loadRequests(ctx, slices.Sorted(maps.Keys(lastAccesses)), recentAccessCount, func(decoded *inspect.DecodedRequest) bool {
		last := lastAccesses[decoded.ID.Process]
		isSelected := decoded.GetAccess()+recentAccessCount >= last || slices.ContainsFunc(decoded.Operations, isNamed)
		if !isSelected && !decoded.Connection.Channel.IsFile {
			hasSkipped.Store(true)
		}
		return decoded.GetAccess() <= last && isSelected
	})
	if hasSkipped.Load() {
		limits.addSearchLimit(limitObservations)
	}
	slices.Reverse(requests)
	slices.SortStableFunc(requests, func(first, second *request) int { return second.sendTime.Compare(first.sendTime) })
	keptCount, seen := 0, map[string]int{}
	return slices.DeleteFunc(requests, func(observed *request) bool {
		const maxRepetitionCount = 3 // of a request that is polled
		if seen[observed.summary]++; seen[observed.summary] > maxRepetitionCount && !observed.isFile {
			return true
		}
		if !observed.isFile || observed.operations[0].Value.State != protocol.StateAbsent { // a search along PATH
			keptCount++
		}
		isDropped := keptCount > maxObservationCount && (keptCount > 16*maxObservationCount || !slices.ContainsFunc(observed.operations, func(own *operation) bool { return isNamed(own.Operation) }))
		if isDropped {
			limits.addSearchLimit(limitObservations)
		}
		return isDropped
	}), err
}

// isSmall reports whether every process of the run can be read.
func (e *Explainer) isSmall() bool {
	var eventCount uint64
	for index := range e.Processes {
		eventCount += e.Processes[index].EventCount
	}
	return eventCount <= maxScanEventCount
}

// selectProcesses returns the processes whose requests may have influenced the observations. In a large run those
// are the ones that inferred edges lead back to, and then the clients of the components with the fewest clients.
func (e *Explainer) selectProcesses(observations []*request) ([]int, error) {
	const maxFollowedCount, maxVisitCount, maxEdgeCount, maxDistance = 8, 64, 3, 64
	if e.isSmall() {
		return e.ListProcessIndexes(), nil
	}
	var selected []int
	var eventCount uint64
	addProcess := func(index int) bool {
		if size := e.Processes[index].EventCount; !slices.Contains(selected, index) && (eventCount+size <= maxScanEventCount || len(selected) == 0) {
			selected, eventCount = append(selected, index), eventCount+size
		}
		return slices.Contains(selected, index)
	}
	type visit struct {
		id  causal.AccessID
		key string
	}
	var queue []visit
	for index, observed := range observations {
		if addProcess(observed.id.Process); index < maxFollowedCount {
			queue = append(queue, visit{id: observed.getAccessID()})
		}
	}
	for index := 0; index < len(queue) && index < maxVisitCount; index++ {
		current := queue[index]
		edges, err := e.listRecentEdges(current.id, maxDistance, func(edge *causal.Edge) bool {
			return edge.IsInferred() && (edge.To == current.id || edge.Key == current.key)
		})
		if err != nil {
			return nil, err
		}
		for _, edge := range edges[:min(len(edges), maxEdgeCount)] {
			if next := (visit{edge.From, edge.Key}); addProcess(edge.From.Process) && !slices.Contains(queue, next) {
				queue = append(queue, next)
			}
		}
	}
	components := slices.DeleteFunc(slices.Clone(e.Index.ListComponents()), func(component causal.Component) bool {
		return !slices.ContainsFunc(observations, func(observed *request) bool { return observed.channelID == component.ChannelID })
	})
	slices.SortStableFunc(components, func(first, second causal.Component) int { return len(first.Processes) - len(second.Processes) })
	for _, component := range components {
		for _, index := range component.Processes {
			// A few of very many long clients would be an arbitrary choice.
			if len(component.Processes) <= maxAncestorCount || e.Processes[index].EventCount < maxScanEventCount/uint64(len(component.Processes)) {
				addProcess(index)
			}
		}
	}
	slices.Sort(selected)
	return selected, nil
}

// graphScope selects the requests of a conflict graph.
type graphScope struct {
	processes []int
	// isRelevant selects the operations that are kept wherever they are.
	isRelevant func(*inspect.DecodedRequest) bool
	// focus is the time around which all requests are kept.
	focus time.Time
}

// newFootprintSelector returns a test for the requests that may overlap those that are given.
func newFootprintSelector(requests []*request) requestSelector {
	isKey := map[string]bool{}
	var others []*operation
	for _, current := range requests {
		for _, own := range current.operations {
			if isKey[string(own.Key)] = true; (own.IsWide() || own.KeyColumns != "") && len(others) < maxSpanLength {
				others = append(others, own)
			}
		}
	}
	return func(decoded *inspect.DecodedRequest) bool {
		for index := range decoded.Operations {
			candidate := &decoded.Operations[index]
			if isKey[string(candidate.Key)] || slices.ContainsFunc(others, func(own *operation) bool { return protocol.MayOverlap(&own.Operation, candidate) }) {
				return true
			}
		}
		return false
	}
}

// loadGraph reads the requests of a scope, with the locks and the long requests of its processes.
func (e *Explainer) loadGraph(ctx context.Context, scope graphScope) (*conflictGraph, error) {
	const minAccessCount, minLongDuration = 1024, 100 * time.Millisecond
	accessCount := uint64(max(maxGraphAccessCount/max(len(scope.processes), 1), minAccessCount))
	windows, lockKeys := make([]time.Duration, len(e.Processes)), make([]map[string]bool, len(e.Processes))
	const followerCount = 8
	followerCounts, rates := make([]int, len(e.Processes)), make([]keyedRate, len(e.Processes))
	var totalCount uint64
	for _, index := range scope.processes {
		totalCount += e.Processes[index].AccessCount
	}
	for _, index := range scope.processes {
		start, end := e.GetTimeSpan(index)
		if windows[index], lockKeys[index] = -1, map[string]bool{}; e.Processes[index].AccessCount > accessCount && totalCount > maxGraphAccessCount {
			windows[index] = time.Duration(float64(end.Sub(start)) * float64(min(accessCount, 4*minAccessCount)) / float64(e.Processes[index].AccessCount))
		}
	}
	requests, err := e.loadRequests(ctx, scope.processes, 0, func(decoded *inspect.DecodedRequest) bool {
		window, sendTime := windows[decoded.ID.Process], decoded.GetSendTime()
		isLong := !decoded.Reply.IsPresent() || decoded.Reply.Last.Time-decoded.Send.Last.Time > int64(minLongDuration) && !decoded.IsNotification
		// The requests after a long one show how long such a request usually takes.
		isKept := window < 0 || sendTime.Sub(scope.focus).Abs() < window || isLong || followerCounts[decoded.ID.Process] > 0
		if rate := &rates[decoded.ID.Process]; scope.isRelevant(decoded) {
			if isKept = isKept || !rate.addRequest(decoded, scope.focus); isKept {
				rate.keptIDs = append(rate.keptIDs, decoded.ID)
			}
			rate.hasDropped = rate.hasDropped || !isKept
		}
		if followerCounts[decoded.ID.Process]--; isLong {
			followerCounts[decoded.ID.Process] = followerCount
		}
		for index := range decoded.Operations {
			if own, held := &decoded.Operations[index], lockKeys[decoded.ID.Process]; own.Kind == protocol.KindLock && (isKept || own.KeyColumns == "") {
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
	var limits searchLimits
	isRelevant := map[traffic.RequestID]bool{}
	for _, rate := range rates {
		for _, id := range rate.keptIDs {
			isRelevant[id] = true
		}
		if rate.hasDropped {
			limits.addSearchLimit(limitRequests)
		}
	}
	requests = trimRequests(requests, scope.focus, isRelevant, &limits)
	return e.buildGraphWithFiles(ctx, requests, limits)
}

// buildGraphWithFiles is newConflictGraph after loadFileContents. limits are those that the selection of the requests reached.
func (e *Explainer) buildGraphWithFiles(ctx context.Context, requests []*request, limits searchLimits) (*conflictGraph, error) {
	requests, err := e.loadFileContents(ctx, requests, &limits)
	if err != nil {
		return nil, err
	}
	graph, err := e.newConflictGraph(ctx, requests)
	if err == nil {
		graph.addSearchLimit(limits)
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
	return r.count > maxKeyedCount && float64(r.count)*float64(focus.Sub(sendTime)) > margin*maxKeyedCount*float64(sendTime.Sub(r.firstTime))
}

// trimRequests keeps, of each process and on either side of focus, the nearest maxKeyedCount requests and as many further ones that are relevant or use a lock.
func trimRequests(requests []*request, focus time.Time, isRelevant map[traffic.RequestID]bool, limits *searchLimits) (kept []*request) {
	for len(requests) > 0 {
		end := slices.IndexFunc(requests, func(other *request) bool { return other.id.Process != requests[0].id.Process })
		if end < 0 {
			end = len(requests)
		}
		middle, _ := slices.BinarySearchFunc(requests[:end], focus, func(other *request, focus time.Time) int { return other.sendTime.Compare(focus) })
		first, last, isLockKey := max(middle-maxKeyedCount, 0), min(middle+maxKeyedCount, end), map[string]bool{}
		isExpendable := func(other *request) bool {
			return !slices.ContainsFunc(other.operations, func(own *operation) bool {
				if own.Kind == protocol.KindLock {
					isLockKey[own.target] = true
				}
				return isLockKey[own.target]
			}) && !isRelevant[other.id]
		}
		earlier, later := slices.DeleteFunc(requests[:first], isExpendable), slices.DeleteFunc(requests[last:end], isExpendable)
		if max(len(earlier), len(later)) > maxKeyedCount {
			limits.addSearchLimit(limitRequests)
		}
		kept = append(kept, slices.Concat(earlier[max(len(earlier)-maxKeyedCount, 0):], requests[first:last], later[:min(len(later), maxKeyedCount)])...)
		requests = requests[end:]
	}
	return kept
}
