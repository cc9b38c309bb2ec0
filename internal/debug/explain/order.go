package explain

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/debug/inspect"
)

// requestOrder is a set of requests in an order in which they may have taken effect.
type requestOrder struct {
	requests []*Request
	// edgesTo holds the enforced edges among the requests.
	edgesTo map[traffic.RequestID][]causal.Edge
	// predecessors holds the origins of those edges, and the previous request of the same process.
	predecessors map[*Request][]*Request
}

// orderRequests sorts requests, which are by process and access, so that every edge among
// them and the order within each process hold. The estimated times decide the rest.
func (e *Explainer) orderRequests(ctx context.Context, requests []*Request) (*requestOrder, error) {
	byID, predecessors := map[traffic.RequestID]*Request{}, map[*Request][]*Request{}
	order := &requestOrder{edgesTo: map[traffic.RequestID][]causal.Edge{}, predecessors: predecessors}
	for _, request := range requests {
		byID[request.ID] = request
	}
	requestsByProcess := map[int][]*Request{}
	for _, request := range requests {
		earlier := requestsByProcess[request.ID.Process]
		// A request without a reply may take effect after the next one.
		if len(earlier) > 0 && earlier[len(earlier)-1].Outcome != protocol.OutcomeUnknown {
			predecessors[request] = []*Request{earlier[len(earlier)-1]}
		}
		requestsByProcess[request.ID.Process] = append(earlier, request)
	}
	edgesByProcess, err := inspect.MapInParallel(ctx, slices.Sorted(maps.Keys(requestsByProcess)), func(_ context.Context, processIndex int) (edges []causal.Edge, _ error) {
		own := requestsByProcess[processIndex]
		for edge, err := range e.ReadEdgesToAccesses(processIndex, len(own), func(index int) uint64 { return own[index].Access }) {
			if err != nil {
				return nil, err
			}
			if !edge.IsRejected && byID[edge.ToRequest] != nil && byID[edge.FromRequest] != nil {
				edges = append(edges, edge)
			}
		}
		return edges, nil
	})
	if err != nil {
		return nil, err
	}
	for _, edges := range edgesByProcess {
		for _, edge := range edges {
			to := byID[edge.ToRequest]
			order.edgesTo[to.ID], predecessors[to] = append(order.edgesTo[to.ID], edge), append(predecessors[to], byID[edge.FromRequest])
		}
	}
	byTime := inspect.SortByTime(requests, func(request **Request) time.Time { return (*request).getEffectTime() })
	isVisited := make(map[*Request]bool, len(requests))
	var appendRequest func(*Request)
	appendRequest = func(request *Request) {
		if isVisited[request] {
			return
		}
		isVisited[request] = true
		for _, predecessor := range predecessors[request] {
			appendRequest(predecessor)
		}
		order.requests = append(order.requests, request)
	}
	for _, request := range byTime {
		appendRequest(request)
	}
	return order, nil
}

// findEdge returns the edge from one request to another, or nil.
func (o *requestOrder) findEdge(from, to *Request) *causal.Edge {
	edges := o.edgesTo[to.ID]
	if index := slices.IndexFunc(edges, func(edge causal.Edge) bool { return edge.FromRequest == from.ID }); index >= 0 {
		return &edges[index]
	}
	return nil
}

// hasPath reports whether predecessors lead back from one request to another.
func (o *requestOrder) hasPath(from, to *Request) bool {
	isVisited := map[*Request]bool{}
	for queue := []*Request{to}; len(queue) > 0 && !isVisited[from]; queue = queue[1:] {
		for _, predecessor := range o.predecessors[queue[0]] {
			if !isVisited[predecessor] {
				isVisited[predecessor], queue = true, append(queue, predecessor)
			}
		}
	}
	return isVisited[from]
}

// isRecordedBefore reports whether recorded edges alone put the reply of one request, and
// so its effect, before the send of another.
func isRecordedBefore(ctx context.Context, recorded *causal.RecordedOrder, before, after *Request) (bool, error) {
	if before.ReplyAccess == 0 {
		return false, nil
	}
	return recorded.IsOrdered(ctx, causal.AccessID{Process: before.ID.Process, Number: before.ReplyAccess}, after.GetAccessID())
}

// linkRequests labels the order of two requests of different processes.
func (e *Explainer) linkRequests(ctx context.Context, order *requestOrder, from, to *Request) (inspect.Link, error) {
	if edge := order.findEdge(from, to); edge != nil {
		return e.NewLink(edge), nil
	}
	link := inspect.Link{From: e.FormatAccess(from.ID.Process, from.Access), Origin: inspect.OriginUnordered, Evidence: "no edge; shown in order of time"}
	isRecorded, err := isRecordedBefore(ctx, e.Index.NewRecordedOrder(), from, to)
	if isRecorded {
		link.Origin, link.Evidence = inspect.OriginRecorded, "through the scripts' own messages"
	} else if order.hasPath(from, to) {
		link.Origin, link.Confidence, link.Evidence = inspect.OriginInferred, inspect.ConfidenceIndirect, "through other requests"
	}
	if err != nil {
		return link, fmt.Errorf("order of %s and %s: %w", link.From, e.FormatAccess(to.ID.Process, to.Access), err)
	}
	return link, nil
}
