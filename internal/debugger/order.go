package debugger

import (
	"context"
	"fmt"
	"slices"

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
func (a *Analyzer) orderRequests(requests []*Request) (*requestOrder, error) {
	order := &requestOrder{edgesTo: map[traffic.RequestID][]causal.Edge{}}
	byID, predecessors := map[traffic.RequestID]*Request{}, map[*Request][]*Request{}
	for _, request := range requests {
		byID[request.ID] = request
	}
	for first, index := 0, 0; index < len(requests); index++ {
		request := requests[index]
		if index+1 < len(requests) && requests[index+1].ID.Process == request.ID.Process {
			// A request without a reply may take effect after the next one.
			if request.Outcome != protocol.OutcomeUnknown {
				predecessors[requests[index+1]] = []*Request{request}
			}
			continue
		}
		for edge, err := range a.index.ReadEdgesTo(request.ID.Process, requests[first].Access, request.Access) {
			if err != nil {
				return nil, err
			}
			if from, to := byID[edge.FromRequest], byID[edge.ToRequest]; from != nil && to != nil && !edge.IsRejected {
				order.edgesTo[to.ID], predecessors[to] = append(order.edgesTo[to.ID], edge), append(predecessors[to], from)
			}
		}
		first = index + 1
	}
	byTime := slices.Clone(requests)
	slices.SortStableFunc(byTime, func(first, second *Request) int { return first.getEffectTime().Compare(second.getEffectTime()) })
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
