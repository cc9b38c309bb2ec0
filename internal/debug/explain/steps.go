package explain

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// addAnomalySteps explains a failure by the requests of an anomaly and the path from them to the failure.
func (e *Explainer) addAnomalySteps(ctx context.Context, explanation *Explanation, best candidate) error {
	found, order := best.anomaly, best.order
	explanation.Cause = &Cause{Kind: found.kind, Key: found.key, Channel: found.channel, Description: found.description}
	if _, isPart := found.notes[best.request]; !isPart {
		found.notes[best.request] = "sees the result"
	}
	requests := slices.DeleteFunc(slices.Clone(order.requests), func(request *Request) bool { _, isPart := found.notes[request]; return !isPart })
	for _, request := range requests {
		step := e.newRequestStep(request, found.notes[request])
		if err := e.linkStep(ctx, order, explanation.Steps, step); err != nil {
			return err
		}
		explanation.Steps = append(explanation.Steps, step)
		if last := explanation.Failure.lastError; last != nil && request.Outcome == protocol.OutcomeUnknown && last.ID.Process == request.ID.Process && last.Access >= request.Access {
			explanation.Steps = append(explanation.Steps, last)
		}
	}
	return e.addPathSteps(ctx, explanation, best.dependency.ancestor.path)
}

// linkStep links a step to the last earlier step that conflicts with it.
func (e *Explainer) linkStep(ctx context.Context, order *requestOrder, earlier []*Step, step *Step) error {
	for _, previous := range slices.Backward(earlier) {
		from := previous.request
		if from == nil || !from.IsMutation() && !step.request.IsMutation() {
			continue
		}
		if from.ID.Process == step.ID.Process && from.IsMutation() {
			return nil
		} else if from.ID.Process == step.ID.Process {
			continue
		}
		link, err := e.linkRequests(ctx, order, from, step.request)
		if link.Origin != inspect.OriginUnordered || from.ChannelID == step.request.ChannelID {
			step.After = append(step.After, link)
		}
		return err
	}
	return nil
}

// addPathSteps adds both ends of each edge of a path.
func (e *Explainer) addPathSteps(ctx context.Context, explanation *Explanation, path []causal.Edge) error {
	var ids []causal.AccessID
	for _, edge := range path {
		for _, id := range []causal.AccessID{edge.From, edge.To} {
			if !slices.Contains(ids, id) && !slices.ContainsFunc(explanation.Steps, func(step *Step) bool { return step.ID == id }) {
				ids = append(ids, id)
			}
		}
	}
	steps, err := inspect.MapInParallel(ctx, ids, func(ctx context.Context, id causal.AccessID) (*Step, error) {
		for _, edge := range path {
			if edge.From == id && edge.FromRequest.Number != 0 {
				return e.readRequestStep(ctx, id, edge.FromRequest)
			} else if edge.To == id && edge.ToRequest.Number != 0 {
				return e.readRequestStep(ctx, id, edge.ToRequest)
			}
		}
		return e.readAccessStep(ctx, id)
	})
	if err != nil {
		return err
	}
	explanation.Steps = append(explanation.Steps, steps...)
	for _, edge := range path {
		last := explanation.Steps[slices.IndexFunc(explanation.Steps, func(step *Step) bool { return step.ID == edge.To })]
		last.After = append(last.After, e.NewLink(&edge))
	}
	return nil
}

// readRequestStep falls back to the access if the request concerns a file of code.
func (e *Explainer) readRequestStep(ctx context.Context, id causal.AccessID, requestID traffic.RequestID) (*Step, error) {
	requests, err := e.loadRequests(ctx, []int{id.Process}, 0, func(request *inspect.DecodedRequest) bool {
		return request.ID == requestID && request.GetAccess() == id.Number
	})
	if err != nil {
		return nil, err
	} else if len(requests) == 0 {
		return e.readAccessStep(ctx, id)
	}
	return e.newRequestStep(requests[0], ""), nil
}

// findLastRequest returns the last request of the failure's origin for whose reply it waited. It passes over
// those that only clean up after a refusal, such as ROLLBACK.
func (e *Explainer) findLastRequest(failure *Failure, dependencies []dependency) *Request {
	var requests []*Request
	for _, found := range dependencies {
		isAwaited := found.Outcome != protocol.OutcomeUnknown || found.Access < failure.lastWaitAccess
		if found.ID.Process == failure.origin && (e.IsHidden[found.ChannelID] && isAwaited || found.IsMutation()) {
			requests = append(requests, found.Request)
		}
	}
	if len(requests) == 0 {
		return nil
	}
	slices.SortStableFunc(requests, func(first, second *Request) int { return cmp.Compare(second.Access, first.Access) })
	isCleanup := !slices.ContainsFunc(requests[0].Operations, func(operation Operation) bool { return operation.Kind != protocol.KindUnlock })
	if len(requests) > 1 && requests[0].Outcome == protocol.OutcomeAcknowledged && isCleanup && requests[1].Outcome == protocol.OutcomeFailed {
		return requests[1]
	}
	return requests[0]
}

// addRecentSteps explains a failure that no anomaly precedes: the chain of latest edges
// that leads to it, its last request and its last error.
func (e *Explainer) addRecentSteps(ctx context.Context, explanation *Explanation, dependencies []dependency) error {
	const maxEdgeCount = 3
	failure := explanation.Failure
	var path []causal.Edge
	for id := failure.ID; len(path) < maxEdgeCount; id = path[0].From {
		edges, err := e.listRecentEdges(id, historyAccessCount, func(*causal.Edge) bool { return true })
		if err != nil {
			return err
		}
		if len(edges) == 0 {
			break
		}
		path = append([]causal.Edge{edges[0]}, path...)
	}
	if err := e.addPathSteps(ctx, explanation, path); err != nil {
		return err
	}
	last, name := e.findLastRequest(failure, dependencies), e.GetProcessName(failure.origin)
	if last != nil {
		step := e.newRequestStep(last, "")
		if !last.IsMutation() && len(last.Operations) > 0 && last.Operations[0].State == protocol.StateAbsent {
			step.Note = "finds nothing"
		}
		insertStep(explanation, step)
	}
	switch lastError := failure.lastError; {
	case last != nil && last.Outcome == protocol.OutcomeUnknown && last.ReplyAccess == 0:
		explanation.Cause = &Cause{Kind: KindError, Channel: last.Channel, Description: fmt.Sprintf("%s got no reply from %s.", name, display.Escape(last.Channel))}
	case last != nil && last.Outcome != protocol.OutcomeAcknowledged && (lastError == nil || lastError.Access < last.Access):
		explanation.Cause = &Cause{Kind: KindError, Channel: last.Channel, Description: fmt.Sprintf("%s answered %s with an error: %s", display.Escape(last.Channel), name, last.Summary)}
	case lastError != nil:
		explanation.Cause = &Cause{Kind: KindError, Description: fmt.Sprintf("%s: %s", lastError.FormatLocation(), lastError.Text)}
		if lastError.Note == noteUnfinished {
			explanation.Cause.Description = fmt.Sprintf("%s ended inside %s", name, lastError.Text)
		}
	}
	if failure.lastError != nil {
		insertStep(explanation, failure.lastError)
	}
	return nil
}

// insertStep adds a step of the failing process in order of access, or replaces the same access.
func insertStep(explanation *Explanation, step *Step) {
	index := slices.IndexFunc(explanation.Steps, func(other *Step) bool { return other.ID.Process == step.ID.Process && other.Access >= step.Access })
	switch {
	case index < 0:
		explanation.Steps = append(explanation.Steps, step)
	case explanation.Steps[index].ID == step.ID:
		step.After, explanation.Steps[index] = explanation.Steps[index].After, step
	default:
		explanation.Steps = slices.Insert(explanation.Steps, index, step)
	}
}

// completeExplanation names the scripts and the gaps that are relevant to the explanation.
func (e *Explainer) completeExplanation(explanation *Explanation) {
	const maxGapCount = 3
	isInvolved := map[int]bool{e.GetScriptIndex(explanation.Failure.ID.Process): true}
	for _, step := range explanation.Steps {
		isInvolved[e.GetScriptIndex(step.ID.Process)] = true
	}
	listedCount, unlistedCount := 0, 0
	for index := range e.Processes {
		if isInvolved[index] {
			explanation.Scripts = append(explanation.Scripts, e.Processes[index].Name)
		}
		for _, gap := range e.Processes[index].Gaps {
			if !isInvolved[e.GetScriptIndex(index)] || listedCount == maxGapCount {
				unlistedCount++
				continue
			}
			listedCount++
			explanation.Caveats = append(explanation.Caveats, e.GetProcessName(index)+" has a "+display.FormatGap(gap)+".")
		}
	}
	slices.Sort(explanation.Scripts)
	if unlistedCount > 0 {
		explanation.Caveats = append(explanation.Caveats, display.FormatCount(unlistedCount, "other gap", "other gaps")+" may hide requests; see dump --errors.")
	}
}
