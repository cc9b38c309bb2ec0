package explain

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
)

// Bounds on the search for a cause, which make its time independent of the size of the run.
const (
	maxAncestorCount   = 8  // processes whose messages led to the failure
	maxDependencyCount = 16 // keys whose histories are examined
	recentCount        = 24 // last requests, or edges, of each process
	maxWriterCount     = 24 // processes found by following a key's edges
	// maxScanEventCount is the size up to which every process is read for a key's history.
	maxScanEventCount = 10_000_000
	// In a larger run, the history is what lies within historyWindow of a dependency,
	// or within historyAccessCount accesses of an edge that leads to one.
	historyWindow      = 10 * time.Second
	historyAccessCount = 256
)

// ancestor is an access from which recorded edges lead to the failure.
type ancestor struct {
	id causal.AccessID
	// path runs from id to the failing process.
	path []causal.Edge
}

// dependency is a request that the failure may depend on.
type dependency struct {
	*Request
	ancestor *ancestor
	// weight is greater for a request that is closer to the failure or named in its message.
	weight float64
	// isNamed says that the message names its key or value, and that no error explains the failure.
	isNamed bool
}

// listRecentEdges returns the last enforced edges from other processes, up to an access, latest first.
func (e *Explainer) listRecentEdges(id causal.AccessID, accessCount uint64, isSelected func(*causal.Edge) bool) ([]causal.Edge, error) {
	var edges []causal.Edge
	for edge, err := range e.Index.ReadEdgesTo(id.Process, id.Number-min(id.Number, accessCount), id.Number) {
		if err != nil {
			return nil, err
		}
		if !edge.IsRejected && edge.From.Process != id.Process && isSelected(&edge) {
			edges = append(edges[max(len(edges)-recentCount+1, 0):], edge)
		}
	}
	slices.Reverse(edges)
	return edges, nil
}

// listAncestors follows the latest recorded edges back from the failure, breadth first.
func (e *Explainer) listAncestors(failure causal.AccessID) ([]*ancestor, error) {
	const maxAccessDistance = 4096
	ancestors := []*ancestor{{id: failure}}
	for index := 0; index < len(ancestors); index++ {
		edges, err := e.listRecentEdges(ancestors[index].id, maxAccessDistance, func(edge *causal.Edge) bool { return !edge.IsInferred() })
		if err != nil {
			return nil, err
		}
		for _, edge := range edges {
			isKnown := slices.ContainsFunc(ancestors, func(known *ancestor) bool { return known.id.Process == edge.From.Process })
			if !isKnown && len(ancestors) < maxAncestorCount {
				ancestors = append(ancestors, &ancestor{edge.From, append([]causal.Edge{edge}, ancestors[index].path...)})
			}
		}
	}
	return ancestors, nil
}

// splitWords returns the words of a message that are long enough to identify a key or value.
func splitWords(message string) map[string]bool {
	const minWordLength = 4
	words := map[string]bool{}
	for _, word := range strings.FieldsFunc(message, func(character rune) bool {
		return unicode.IsSpace(character) || strings.ContainsRune(`"'(),;={}`, character)
	}) {
		if word = strings.TrimRight(word, ".:"); len(word) >= minWordLength {
			words[word] = true
		}
	}
	return words
}

// listDependencies returns the last requests of each ancestor and those that the failure's
// message names, by descending weight.
func (e *Explainer) listDependencies(ctx context.Context, failure *Failure, ancestors []*ancestor) ([]dependency, error) {
	const edgeDiscount, mentionFactor, handledFactor = 0.6, 3, 0.5
	words, byProcess := splitWords(failure.rawOutput), map[int]*ancestor{}
	for _, current := range ancestors {
		byProcess[current.id.Process] = current
	}
	isMentioned := func(request *inspect.DecodedRequest) bool {
		return slices.ContainsFunc(request.Operations, func(operation protocol.Operation) bool {
			return words[string(operation.Key)] || words[string(operation.Value.Bytes)]
		})
	}
	requests, err := e.loadRequests(ctx, slices.Sorted(maps.Keys(byProcess)), 2*historyAccessCount, func(request *inspect.DecodedRequest) bool {
		last := byProcess[request.ID.Process].id.Number
		return request.GetAccess() <= last && (request.GetAccess() >= failure.getRecentAccess(request.ID.Process, last) || isMentioned(request))
	})
	var dependencies []dependency
	rankByProcess := map[int]int{}
	for _, request := range slices.Backward(requests) {
		found := dependency{Request: request, ancestor: byProcess[request.ID.Process], weight: 1 / (1 + float64(rankByProcess[request.ID.Process])/4)}
		rankByProcess[request.ID.Process]++
		for range found.ancestor.path {
			found.weight *= edgeDiscount
		}
		if slices.ContainsFunc(request.Operations, func(operation Operation) bool { return words[operation.Key] || words[operation.Value] }) {
			found.weight, found.isNamed = max(found.weight*mentionFactor, 1), failure.lastError == nil
		}
		// A request that was answered before a fatal error probably did not cause it.
		if last := failure.lastError; last != nil && request.Outcome == protocol.OutcomeAcknowledged && request.ReplyTime.Before(last.Time) {
			found.weight *= handledFactor
		}
		dependencies = append(dependencies, found)
	}
	slices.SortStableFunc(dependencies, func(first, second dependency) int { return cmp.Compare(second.weight, first.weight) })
	return dependencies, err
}

// selectKeyDependencies returns the first dependency on each key, up to maxDependencyCount keys.
func selectKeyDependencies(dependencies []dependency) map[string]dependency {
	byKey := map[string]dependency{}
	for _, found := range dependencies {
		for _, operation := range found.Operations {
			if _, isKnown := byKey[operation.Key]; !isKnown && len(byKey) < maxDependencyCount {
				byKey[operation.Key] = found
			}
		}
	}
	return byKey
}

// listAllIfSmall returns every process if the run is small enough to read whole, and otherwise nil.
func (e *Explainer) listAllIfSmall() []int {
	var eventCount uint64
	for index := range e.Processes {
		eventCount += e.Processes[index].EventCount
	}
	if eventCount > maxScanEventCount {
		return nil
	}
	return e.ListProcessIndexes()
}

// findKeyUsers returns, by process, the accesses that edges connect to the dependencies on their keys.
func (e *Explainer) findKeyUsers(dependenciesByKey map[string]dependency) (map[int][]uint64, error) {
	type visit struct {
		id  causal.AccessID
		key string
	}
	var queue []visit
	for key, found := range dependenciesByKey {
		queue = append(queue, visit{found.GetAccessID(), key})
	}
	slices.SortFunc(queue, func(first, second visit) int {
		return cmp.Or(cmp.Compare(dependenciesByKey[second.key].weight, dependenciesByKey[first.key].weight), cmp.Compare(first.key, second.key))
	})
	accessesByProcess := map[int][]uint64{}
	// Depth first, so that the most relevant key gets the budget.
	for visitCount := 0; len(queue) > 0 && visitCount < 4*maxWriterCount && len(accessesByProcess) < maxWriterCount; visitCount++ {
		current := queue[0]
		if queue = queue[1:]; slices.Contains(accessesByProcess[current.id.Process], current.id.Number) {
			continue
		}
		accessesByProcess[current.id.Process] = append(accessesByProcess[current.id.Process], current.id.Number)
		edges, err := e.listRecentEdges(current.id, historyAccessCount, func(edge *causal.Edge) bool {
			return edge.IsInferred() && (edge.To == current.id || inspect.IsRelatedKey(edge.Key, current.key))
		})
		if err != nil {
			return nil, err
		}
		var predecessors []visit
		for _, edge := range edges[:min(len(edges), 3)] {
			predecessors = append(predecessors, visit{edge.From, current.key})
		}
		queue = append(predecessors, queue...)
	}
	return accessesByProcess, nil
}

// loadDependencyHistories returns the requests on the dependencies' keys, and the number of processes read.
func (e *Explainer) loadDependencyHistories(ctx context.Context, dependenciesByKey map[string]dependency) (*requestOrder, int, error) {
	processIndexes := e.listAllIfSmall()
	isNearby := func(*inspect.DecodedRequest, dependency) bool { return true }
	if processIndexes == nil {
		accessesByProcess, err := e.findKeyUsers(dependenciesByKey)
		if err != nil {
			return nil, 0, err
		}
		// The readers of a change without a reply have no edge that leads to the failure.
		processIndexes = e.listClients(func(component *causal.Component) bool {
			return len(component.Processes) <= maxAncestorCount && slices.ContainsFunc(slices.Collect(maps.Values(dependenciesByKey)), func(found dependency) bool {
				return found.Outcome == protocol.OutcomeUnknown && found.ChannelID == component.ChannelID
			})
		})
		processIndexes = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(processIndexes, maps.Keys(accessesByProcess)))))
		isNearby = func(request *inspect.DecodedRequest, found dependency) bool {
			return found.Outcome == protocol.OutcomeUnknown || request.GetSendTime().Sub(found.SendTime).Abs() < historyWindow ||
				slices.ContainsFunc(accessesByProcess[request.ID.Process], func(number uint64) bool {
					return max(number, request.GetAccess())-min(number, request.GetAccess()) < historyAccessCount
				})
		}
	}
	keys := slices.Sorted(maps.Keys(dependenciesByKey))
	requests, err := e.loadRequests(ctx, processIndexes, 0, func(request *inspect.DecodedRequest) bool {
		return request.FindOperation(func(key string) bool {
			return slices.ContainsFunc(keys, func(dependencyKey string) bool {
				return (inspect.IsRelatedKey(key, dependencyKey) || inspect.IsFieldOf(dependencyKey, key)) && isNearby(request, dependenciesByKey[dependencyKey])
			})
		}) != nil
	})
	if err != nil {
		return nil, 0, err
	}
	order, err := e.orderRequests(ctx, requests)
	return order, len(processIndexes), err
}
