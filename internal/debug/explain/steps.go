package explain

import (
	"context"
	"fmt"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
)

// addSteps lists the requests of the cause and the path from them to the failure. Without
// a cause it lists the last inputs of the script, and the messages that led to the failure.
func (s *search) addSteps(ctx context.Context, explanation *Explanation) error {
	found := explanation.finding
	if found == nil {
		found = &finding.Finding{}
	}
	for _, part := range found.ListRequests() {
		step := s.NewRequestStep(part, found.Notes[part])
		s.linkStep(ctx, explanation.Steps, step)
		explanation.Steps = append(explanation.Steps, step)
	}
	var err error
	if found.Subject == nil {
		err = s.addRecentSteps(ctx, explanation)
	} else if index := slices.IndexFunc(s.Ancestors, func(source *graph.Ancestor) bool {
		return source.ID.Process == found.Subject.ID.Process
	}); index >= 0 {
		// How a value passes between the processes of one script says little.
		err = s.addPathSteps(ctx, explanation, slices.DeleteFunc(slices.Clone(s.Ancestors[index].Path), func(edge causal.Edge) bool {
			return s.GetScriptIndex(edge.From.Process) == s.GetScriptIndex(edge.To.Process)
		}))
	}
	steps := slices.Concat(found.ContextSteps, found.AccessSteps, s.listLaterWriteSteps(found))
	if fed := found.Feeds; fed != nil {
		if steps = slices.Concat(steps, fed.AccessSteps); fed.GetSymptomAccess().Request != nil {
			steps = append(steps, s.NewRequestStep(fed.GetSymptomAccess().Request, "decides the failure"))
		}
	}
	for _, step := range steps {
		insertStep(explanation, step)
	}
	return err
}

const laterWriteNote = "changes it later"

// listLaterWriteSteps shows the last changes of the key between a race and the read that saw its result.
func (s *search) listLaterWriteSteps(found *finding.Finding) (steps []*graph.Step) {
	const maxStepCount = 5
	var changes []*graph.Request
	for _, later := range s.ListLaterVersions(found, found.Subject) {
		isChange := later.IsWrite() && s.FindFinalWrite(later) == later || later.Kind == protocol.KindExpire
		if isChange && found.Notes[later.Request] == "" && !found.Subject.IsWide() {
			changes = append(changes, later.Request)
		}
	}
	changes = slices.Compact(changes)
	omittedCount := max(len(changes)-maxStepCount, 0)
	for _, change := range changes[omittedCount:] {
		steps = append(steps, s.NewRequestStep(change, laterWriteNote))
	}
	if omittedCount > 0 {
		steps[0].Note += fmt.Sprintf(", after %d more", omittedCount)
	}
	return steps
}

// linkStep links a step to the last earlier step that conflicts with it.
func (s *search) linkStep(ctx context.Context, earlier []*graph.Step, step *graph.Step) {
	for _, previous := range slices.Backward(earlier) {
		from := previous.Request
		if !from.HasMutation() && !step.Request.HasMutation() || from.ID.Process == step.ID.Process && !from.HasMutation() {
			continue
		} else if from.ID.Process == step.ID.Process {
			return
		}
		if link := s.LinkRequests(ctx, from, step.Request); link.Origin != inspect.OriginUnordered ||
			from.ChannelID == step.Request.ChannelID {
			step.After = append(step.After, link)
		}
		return
	}
}

// addPathSteps adds both ends of each edge of a path.
func (s *search) addPathSteps(ctx context.Context, explanation *Explanation, path []causal.Edge) error {
	var ids []causal.AccessID
	for _, edge := range path {
		for _, id := range []causal.AccessID{edge.From, edge.To} {
			if !slices.Contains(ids, id) && !slices.ContainsFunc(explanation.Steps, func(step *graph.Step) bool { return step.ID == id }) {
				ids = append(ids, id)
			}
		}
	}
	steps, err := parallel.MapSlice(ctx, ids, s.ReadAccessStep)
	if err != nil {
		return err
	}
	explanation.Steps = append(explanation.Steps, steps...)
	for _, edge := range path {
		last := explanation.Steps[slices.IndexFunc(explanation.Steps, func(step *graph.Step) bool { return step.ID == edge.To })]
		last.After = append(last.After, s.NewLink(&edge))
	}
	return nil
}

func (s *search) addRecentSteps(ctx context.Context, explanation *Explanation) error {
	const maxEdgeCount, maxAccessDistance, maxShownCount = 3, 256, 3
	var path []causal.Edge
	for id := s.Failure.ID; len(path) < maxEdgeCount; id = path[0].From {
		edges, err := s.ListRecentEdges(id, maxAccessDistance, func(edge *causal.Edge) bool {
			return s.IsInChain(edge.From.Process) && (edge.Rule == infer.RuleExitWait || edge.Rule == infer.RuleForkStart) ||
				explanation.Cause == nil && edge.Rule == infer.RuleSendReceive && !s.IsOwn(edge.From.Process)
		})
		if err != nil {
			return err
		}
		if len(edges) == 0 || explanation.finding != nil && explanation.finding.Kind != finding.KindError {
			break
		}
		path = append([]causal.Edge{edges[0]}, path...)
	}
	if explanation.Cause == nil || explanation.finding.HasEvidence(finding.ChildError) &&
		!explanation.finding.HasEvidence(finding.LastObservation) {
		for _, read := range slices.Backward(s.ListInputs(maxShownCount)) {
			before, _ := s.ListNeighbors(read)
			step := s.NewRequestStep(read.Request, map[bool]string{true: "finds nothing"}[read.Value.State == protocol.StateAbsent])
			if write := graph.FindLast(before, (*graph.Operation).IsWrite); write != nil && !s.IsSameActor(write.Request, read.Request) {
				explanation.Steps, step.After = append(explanation.Steps, s.NewRequestStep(write.Request, "")),
					[]inspect.Link{s.LinkRequests(ctx, write.Request, read.Request)}
			}
			explanation.Steps = append(explanation.Steps, step)
		}
	}
	return s.addPathSteps(ctx, explanation, path)
}

// findLastRequest returns the failing script's last request to a peer other than clean-up, or nil.
func (s *search) findLastRequest() *graph.Request {
	for _, observed := range s.Observations {
		if s.IsOwn(observed.ID.Process) && s.IsSubstantial(observed) && (!observed.IsFile || observed.HasMutation()) {
			return observed
		}
	}
	return nil
}

// insertStep adds a step in the order of its process's accesses, or replaces the same access.
func insertStep(explanation *Explanation, step *graph.Step) {
	steps := explanation.Steps
	index := slices.IndexFunc(steps, func(other *graph.Step) bool {
		return other.ID.Process == step.ID.Process && other.Access >= step.Access
	})
	if index >= 0 && steps[index].ID == step.ID {
		step.After, steps[index] = steps[index].After, step
		return
	}
	if index < 0 {
		for index = len(steps); index > 0 && steps[index-1].ID.Process != step.ID.Process && steps[index-1].Time.After(step.Time); {
			index--
		}
	}
	explanation.Steps = slices.Insert(steps, index, step)
}
