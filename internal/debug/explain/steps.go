package explain

import (
	"context"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
)

func (e *Explainer) newAccessStep(record *inspect.Record) *Step {
	return &Step{ID: causal.AccessID{Process: record.Process, Number: record.AccessNumber}, Process: e.Processes[record.Process].Name,
		Access: record.AccessNumber, Time: record.GetTime().UTC(), Text: e.FormatRecord(record), After: []inspect.Link{}}
}

func (e *Explainer) newRequestStep(subject *request, note string) *Step {
	return &Step{ID: subject.getAccessID(), Process: e.Processes[subject.id.Process].Name, Access: subject.access,
		Time: subject.sendTime.UTC(), Channel: subject.channel, Text: subject.summary, Note: note, After: []inspect.Link{}, request: subject}
}

// readAccessStep reads one access. Its text says so if it lies in a gap.
func (e *Explainer) readAccessStep(ctx context.Context, id causal.AccessID) (*Step, error) {
	record, err := e.ReadAccess(ctx, id)
	if record == nil {
		return &Step{ID: id, Process: e.Processes[id.Process].Name, Access: id.Number, Text: e.FormatRecord(nil), After: []inspect.Link{}}, err
	}
	return e.newAccessStep(record), err
}

// addSteps lists the requests of the cause and the path from them to the failure. Without
// a cause it lists the last inputs of the script, and the messages that led to the failure.
func (i *investigation) addSteps(ctx context.Context, explanation *Explanation) error {
	found := explanation.finding
	if found == nil {
		found = &finding{}
	}
	for _, part := range found.listRequests() {
		step := i.newRequestStep(part, found.notes[part])
		i.linkStep(ctx, explanation.Steps, step)
		explanation.Steps = append(explanation.Steps, step)
	}
	var err error
	if found.subject == nil {
		err = i.addRecentSteps(ctx, explanation)
	} else if index := slices.IndexFunc(i.ancestors, func(source *ancestor) bool { return source.id.Process == found.subject.id.Process }); index >= 0 {
		// How a value passes between the processes of one script says little.
		err = i.addPathSteps(ctx, explanation, slices.DeleteFunc(slices.Clone(i.ancestors[index].path), func(edge causal.Edge) bool {
			return i.GetScriptIndex(edge.From.Process) == i.GetScriptIndex(edge.To.Process)
		}))
	}
	steps := slices.Concat(found.contextSteps, found.accessSteps)
	if fed := found.feeds; fed != nil {
		if steps = slices.Concat(steps, fed.accessSteps); fed.getSymptomAccess().request != nil {
			steps = append(steps, i.newRequestStep(fed.getSymptomAccess().request, "decides the failure"))
		}
	}
	for _, step := range steps {
		insertStep(explanation, step)
	}
	return err
}

// linkStep links a step to the last earlier step that conflicts with it.
func (g *conflictGraph) linkStep(ctx context.Context, earlier []*Step, step *Step) {
	for _, previous := range slices.Backward(earlier) {
		from := previous.request
		if !from.hasMutation() && !step.request.hasMutation() || from.id.Process == step.ID.Process && !from.hasMutation() {
			continue
		} else if from.id.Process == step.ID.Process {
			return
		}
		if link := g.linkRequests(ctx, from, step.request); link.Origin != inspect.OriginUnordered || from.channelID == step.request.channelID {
			step.After = append(step.After, link)
		}
		return
	}
}

// addPathSteps adds both ends of each edge of a path.
func (i *investigation) addPathSteps(ctx context.Context, explanation *Explanation, path []causal.Edge) error {
	var ids []causal.AccessID
	for _, edge := range path {
		for _, id := range []causal.AccessID{edge.From, edge.To} {
			if !slices.Contains(ids, id) && !slices.ContainsFunc(explanation.Steps, func(step *Step) bool { return step.ID == id }) {
				ids = append(ids, id)
			}
		}
	}
	steps, err := parallel.MapSlice(ctx, ids, i.readAccessStep)
	if err != nil {
		return err
	}
	explanation.Steps = append(explanation.Steps, steps...)
	for _, edge := range path {
		last := explanation.Steps[slices.IndexFunc(explanation.Steps, func(step *Step) bool { return step.ID == edge.To })]
		last.After = append(last.After, i.NewLink(&edge))
	}
	return nil
}

func (i *investigation) addRecentSteps(ctx context.Context, explanation *Explanation) error {
	const maxEdgeCount, maxAccessDistance, maxShownCount = 3, 256, 3
	var path []causal.Edge
	for id := i.failure.ID; len(path) < maxEdgeCount; id = path[0].From {
		edges, err := i.listRecentEdges(id, maxAccessDistance, func(edge *causal.Edge) bool {
			return i.isInChain(edge.From.Process) && (edge.Rule == infer.RuleExitWait || edge.Rule == infer.RuleForkStart) || explanation.Cause == nil && edge.Rule == infer.RuleSendReceive && !i.isOwn(edge.From.Process)
		})
		if err != nil {
			return err
		}
		if len(edges) == 0 || explanation.finding != nil && explanation.finding.kind != KindError {
			break
		}
		path = append([]causal.Edge{edges[0]}, path...)
	}
	if explanation.Cause == nil || explanation.finding.hasEvidence(childError) && !explanation.finding.hasEvidence(lastObservation) {
		for _, read := range slices.Backward(i.listInputs(maxShownCount)) {
			before, _ := i.listNeighbors(read)
			step := i.newRequestStep(read.request, map[bool]string{true: "finds nothing"}[read.Value.State == protocol.StateAbsent])
			if write := findLast(before, (*operation).isWrite); write != nil && !i.isSameActor(write.request, read.request) {
				explanation.Steps, step.After = append(explanation.Steps, i.newRequestStep(write.request, "")), []inspect.Link{i.linkRequests(ctx, write.request, read.request)}
			}
			explanation.Steps = append(explanation.Steps, step)
		}
	}
	return i.addPathSteps(ctx, explanation, path)
}

// findLastRequest returns the failing script's last request to a peer other than clean-up, or nil.
func (i *investigation) findLastRequest() *request {
	for _, observed := range i.observations {
		if i.isOwn(observed.id.Process) && i.isSubstantial(observed) && (!observed.isFile || observed.hasMutation()) {
			return observed
		}
	}
	return nil
}

// insertStep adds a step in the order of its process's accesses, or replaces the same access.
func insertStep(explanation *Explanation, step *Step) {
	steps := explanation.Steps
	index := slices.IndexFunc(steps, func(other *Step) bool { return other.ID.Process == step.ID.Process && other.Access >= step.Access })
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
