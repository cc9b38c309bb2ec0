package debugger

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"reprise/internal/causal"
	"reprise/internal/protocol"
	"reprise/internal/traffic"
)

// The values of Link.Origin.
const (
	OriginRecorded = "recorded"
	OriginInferred = "inferred"
	// OriginUnordered marks two steps that only their timestamps order. Replay does not enforce it.
	OriginUnordered = "unordered"
)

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

// requestOrder is a set of requests in an order in which they may have taken effect.
type requestOrder struct {
	requests []*Request
	// edgesTo holds the enforced edges among the requests.
	edgesTo map[traffic.RequestID][]causal.Edge
}

// orderRequests sorts requests, which are by process and access, so that every edge among
// them and the order within each process hold. The estimated times decide the rest.
func (a *Analyzer) orderRequests(ctx context.Context, requests []*Request) (*requestOrder, error) {
	order := &requestOrder{edgesTo: map[traffic.RequestID][]causal.Edge{}}
	byID, predecessors := map[traffic.RequestID]*Request{}, map[*Request][]*Request{}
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
	edgesByProcess, err := mapInParallel(ctx, slices.Sorted(maps.Keys(requestsByProcess)), func(_ context.Context, processIndex int) (edges []causal.Edge, _ error) {
		own := requestsByProcess[processIndex]
		for edge, err := range a.readEdgesToAccesses(processIndex, len(own), func(index int) uint64 { return own[index].Access }) {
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
	byTime := sortByTime(requests, func(request **Request) time.Time { return (*request).getEffectTime() })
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

// isRecordedBefore reports whether recorded edges alone put the reply of one request, and
// so its effect, before the send of another.
func isRecordedBefore(ctx context.Context, recorded *causal.RecordedOrder, before, after *Request) (bool, error) {
	if before.ReplyAccess == 0 {
		return false, nil
	}
	return recorded.IsOrdered(ctx, causal.AccessID{Process: before.ID.Process, Number: before.ReplyAccess}, after.GetAccessID())
}

// linkRequests labels the order of two requests of different processes.
func (a *Analyzer) linkRequests(ctx context.Context, order *requestOrder, from, to *Request) (Link, error) {
	if edge := order.findEdge(from, to); edge != nil {
		return a.NewLink(edge), nil
	}
	link := Link{From: a.FormatAccess(from.ID.Process, from.Access), Origin: OriginUnordered, Evidence: "no edge; shown in order of time"}
	isRecorded, err := isRecordedBefore(ctx, a.index.NewRecordedOrder(), from, to)
	if isRecorded {
		link.Origin, link.Evidence = OriginRecorded, "through the scripts' own messages"
	}
	if err != nil {
		return link, fmt.Errorf("order of %s and %s: %w", link.From, a.FormatAccess(to.ID.Process, to.Access), err)
	}
	return link, nil
}
