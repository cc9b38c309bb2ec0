package debugger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"reprise/internal/causal"
	"reprise/internal/display"
	"reprise/internal/protocol"
)

// ErrNoFailure is the error of ExplainFailure for a run in which every script succeeded.
var ErrNoFailure = errors.New("no script failed")

// KindError is the Cause.Kind of a failure that follows a failed call, timeout or refused request.
const KindError AnomalyKind = "error"

// Explanation says what led to a failure.
type Explanation struct {
	Failure *Failure `json:"failure"`
	// Cause is nil if no known pattern precedes the failure.
	Cause *Cause `json:"cause"`
	// Steps are in causal order.
	Steps []*Step `json:"steps"`
	// Scripts are the names of the scripts that the steps and the failure belong to.
	Scripts []string `json:"scripts"`
	// OtherFailures holds the first few scripts that failed later.
	OtherFailures []*Failure `json:"other_failures"`
	// Caveats say what the explanation could not take into account.
	Caveats []string `json:"caveats"`
}

// Cause is the pattern that most probably explains a failure.
type Cause struct {
	Kind AnomalyKind `json:"kind"`
	// Key and Channel are raw.
	Key         string `json:"key,omitempty"`
	Channel     string `json:"channel,omitempty"`
	Description string `json:"description"`
}

// Step is one access or request of an explanation.
type Step struct {
	ID      causal.AccessID `json:"-"`
	Process string          `json:"process"`
	Access  uint64          `json:"access"`
	Time    time.Time       `json:"time"`
	// Channel is the raw name of the component of a request.
	Channel string `json:"channel,omitempty"`
	Text    string `json:"text"`
	// Note is the role of the step, such as "stale read".
	Note string `json:"note,omitempty"`
	// After holds the links from earlier steps of other processes.
	After []Link `json:"after"`
	// Code is the line of the script that made the access, and Stack every frame, innermost first. See LocateCode.
	Code  *Frame  `json:"code,omitempty"`
	Stack []Frame `json:"stack,omitempty"`

	request *Request
}

func (e *Engine) newAccessStep(record *Record) *Step {
	return &Step{ID: causal.AccessID{Process: record.Process, Number: record.AccessNumber}, Process: e.processes[record.Process].Name,
		Access: record.AccessNumber, Time: record.GetTime().UTC(), Text: e.FormatRecord(record), After: []Link{}}
}

func (e *Engine) newRequestStep(request *Request, note string) *Step {
	return &Step{ID: request.GetAccessID(), Process: e.processes[request.ID.Process].Name, Access: request.Access,
		Time: request.SendTime.UTC(), Channel: request.Channel, Text: request.Summary, Note: note, After: []Link{}, request: request}
}

// readAccessStep reads one access. Its text says so if it lies in a gap.
func (e *Engine) readAccessStep(ctx context.Context, id causal.AccessID) (*Step, error) {
	step := &Step{ID: id, Process: e.processes[id.Process].Name, Access: id.Number, Text: "(in a gap)", After: []Link{}}
	err := e.visitRecords(ctx, id.Process, func(record *Record) (bool, error) {
		if record.Access == nil || record.AccessNumber != id.Number {
			return true, nil
		}
		step = e.newAccessStep(record)
		return false, nil
	})
	return step, err
}

// ExplainFailure explains the script that failed first.
func (a *Analyzer) ExplainFailure(ctx context.Context) (*Explanation, error) {
	const maxOtherCount = 3
	failures := a.ListFailures()
	if len(failures) == 0 {
		return nil, ErrNoFailure
	}
	explanation, err := a.ExplainAccess(ctx, failures[0])
	if err != nil {
		return nil, err
	}
	for _, id := range failures[1:min(len(failures), 1+maxOtherCount)] {
		other, err := a.readFailure(ctx, id)
		if err != nil {
			return nil, err
		}
		explanation.OtherFailures = append(explanation.OtherFailures, other)
	}
	if unlistedCount := len(failures) - 1 - maxOtherCount; unlistedCount > 0 {
		explanation.Caveats = append(explanation.Caveats, display.FormatCount(unlistedCount, "more script", "more scripts")+" failed; see ps.")
	}
	return explanation, nil
}

// ExplainAccess explains how a process came to an access.
func (a *Analyzer) ExplainAccess(ctx context.Context, id causal.AccessID) (*Explanation, error) {
	failure, err := a.readFailure(ctx, id)
	if err != nil {
		return nil, err
	}
	ancestors, err := a.listAncestors(id)
	if err != nil {
		return nil, err
	}
	suspects, err := a.listSuspects(ctx, failure, ancestors)
	if err != nil {
		return nil, err
	}
	// A suspect that the message names usually outranks all others, and few processes use its key.
	var best candidate
	if len(suspects) > 1 && suspects[0].isNamed {
		best, err = a.findBestCandidate(ctx, selectKeySuspects(suspects[:1]))
	}
	if err == nil && (best.anomaly == nil || best.score < anomalyWeights[LostUpdate]*suspects[1].weight) {
		best, err = a.findBestCandidate(ctx, selectKeySuspects(suspects))
	}
	if err != nil {
		return nil, err
	}
	explanation := &Explanation{Failure: failure, Steps: []*Step{}, OtherFailures: []*Failure{}, Caveats: []string{}}
	if best.anomaly != nil {
		err = a.addAnomalySteps(ctx, explanation, best)
	} else {
		err = a.addRecentSteps(ctx, explanation, suspects)
	}
	if best.readCount > 0 && best.readCount < len(a.processes) {
		explanation.Caveats = append(explanation.Caveats, fmt.Sprintf(
			"Only the %d of %d processes that edges connect to the failure were read; history --key reads all.", best.readCount, len(a.processes)))
	}
	a.completeExplanation(explanation)
	return explanation, err
}

// candidate is an anomaly in the history of a suspect's key.
type candidate struct {
	anomaly *anomaly
	suspect suspect
	// request is the suspect's own request in the history.
	request *Request
	score   float64
	// order holds the histories that were examined, from readCount processes.
	order     *requestOrder
	readCount int
}

func (a *Analyzer) findBestCandidate(ctx context.Context, suspectsByKey map[string]suspect) (candidate, error) {
	// An EarlyRead must be the last request before the failure, or be named in its message.
	const minScore = 0.9
	if len(suspectsByKey) == 0 {
		return candidate{}, nil
	}
	order, readCount, err := a.loadSuspectHistories(ctx, suspectsByKey)
	if err != nil {
		return candidate{}, err
	}
	best, recorded := candidate{score: minScore, order: order, readCount: readCount}, a.index.NewRecordedOrder()
	for _, key := range slices.Sorted(maps.Keys(suspectsByKey)) {
		found, history := suspectsByKey[key], a.newKeyHistory(order, key, recorded)
		index := slices.IndexFunc(history.steps, func(step keyStep) bool { return step.ID == found.ID })
		if index < 0 {
			continue
		}
		related, err := history.findRelatedAnomaly(ctx, index)
		if err != nil {
			return best, err
		}
		if related == nil && found.isNamed {
			related = history.findObservedWrite(index)
		}
		if related != nil && anomalyWeights[related.kind]*found.weight > best.score {
			best = candidate{related, found, history.steps[index].Request, anomalyWeights[related.kind] * found.weight, order, readCount}
		}
	}
	return best, nil
}

// findRelatedAnomaly returns the latest anomaly that the step at index is part of or
// observes the result of. A write that does not depend on a read ends the search, since it
// erases whatever came before.
func (h *keyHistory) findRelatedAnomaly(ctx context.Context, index int) (*anomaly, error) {
	if found, err := h.findOverwrittenWrite(ctx, index); found != nil || err != nil {
		// Its writer may also have acted on a stale read, which is the more specific finding.
		for earlier := index - 1; earlier >= 0 && found != nil; earlier-- {
			if _, isPart := found.notes[h.steps[earlier].Request]; isPart {
				if lost := h.findLostUpdate(earlier); lost != nil {
					return lost, nil
				}
				break
			}
		}
		return found, err
	}
	for earlier := index; earlier >= 0; earlier-- {
		step := &h.steps[earlier]
		if found := cmp.Or(h.findUnknownOutcome(earlier), h.findLostUpdate(earlier)); found != nil {
			return found, nil
		}
		own := h.findPrevious(earlier, func(other *keyStep) bool { return other.script == step.script })
		if step.isBlindWrite() && step.hasSameTarget(&h.steps[index]) && (own < 0 || !h.steps[own].isRead()) {
			break
		}
	}
	return h.findEarlyRead(ctx, index)
}

func (a *Analyzer) addAnomalySteps(ctx context.Context, explanation *Explanation, best candidate) error {
	found, order := best.anomaly, best.order
	explanation.Cause = &Cause{Kind: found.kind, Key: found.key, Channel: found.channel, Description: found.description}
	if _, isPart := found.notes[best.request]; !isPart {
		found.notes[best.request] = "sees the result"
	}
	requests := slices.DeleteFunc(slices.Clone(order.requests), func(request *Request) bool { _, isPart := found.notes[request]; return !isPart })
	for _, request := range requests {
		step := a.newRequestStep(request, found.notes[request])
		if err := a.linkStep(ctx, order, explanation.Steps, step); err != nil {
			return err
		}
		explanation.Steps = append(explanation.Steps, step)
		if last := explanation.Failure.lastError; last != nil && request.Outcome == protocol.OutcomeUnknown && last.ID.Process == request.ID.Process && last.Access >= request.Access {
			explanation.Steps = append(explanation.Steps, last)
		}
	}
	return a.addPathSteps(ctx, explanation, best.suspect.ancestor.path)
}

// linkStep links a step to the last earlier step that conflicts with it.
func (a *Analyzer) linkStep(ctx context.Context, order *requestOrder, earlier []*Step, step *Step) error {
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
		link, err := a.linkRequests(ctx, order, from, step.request)
		if link.Origin != OriginUnordered || from.ChannelID == step.request.ChannelID {
			step.After = append(step.After, link)
		}
		return err
	}
	return nil
}

// addPathSteps adds both ends of each edge of a path.
func (a *Analyzer) addPathSteps(ctx context.Context, explanation *Explanation, path []causal.Edge) error {
	for _, edge := range path {
		for _, id := range []causal.AccessID{edge.From, edge.To} {
			if slices.ContainsFunc(explanation.Steps, func(step *Step) bool { return step.ID == id }) {
				continue
			}
			step, err := a.readAccessStep(ctx, id)
			if err != nil {
				return err
			}
			explanation.Steps = append(explanation.Steps, step)
		}
		last := explanation.Steps[slices.IndexFunc(explanation.Steps, func(step *Step) bool { return step.ID == edge.To })]
		last.After = append(last.After, a.NewLink(&edge))
	}
	return nil
}

// addRecentSteps explains a failure that no anomaly precedes: the chain of latest edges
// that leads to it, its last request and its last error.
func (a *Analyzer) addRecentSteps(ctx context.Context, explanation *Explanation, suspects []suspect) error {
	const maxEdgeCount = 3
	failure := explanation.Failure
	var path []causal.Edge
	for id := failure.ID; len(path) < maxEdgeCount; id = path[0].From {
		edges, err := a.listRecentEdges(id, historyAccessCount, func(*causal.Edge) bool { return true })
		if err != nil {
			return err
		}
		if len(edges) == 0 {
			break
		}
		path = append([]causal.Edge{edges[0]}, path...)
	}
	if err := a.addPathSteps(ctx, explanation, path); err != nil {
		return err
	}
	var last *Request
	for _, found := range suspects {
		if found.ID.Process == failure.origin && (a.isHidden[found.ChannelID] || found.IsMutation()) && (last == nil || found.Access > last.Access) {
			last = found.Request
		}
	}
	name := a.GetProcessName(failure.origin)
	if last != nil {
		insertStep(explanation, a.newRequestStep(last, ""))
	}
	switch lastError := failure.lastError; {
	case last != nil && last.Outcome == protocol.OutcomeUnknown:
		explanation.Cause = &Cause{Kind: KindError, Channel: last.Channel, Description: fmt.Sprintf("%s got no reply from %s.", name, display.Escape(last.Channel))}
	case last != nil && last.Outcome == protocol.OutcomeFailed && (lastError == nil || lastError.Access < last.Access):
		explanation.Cause = &Cause{Kind: KindError, Channel: last.Channel, Description: fmt.Sprintf("%s refused %s's request: %s", display.Escape(last.Channel), name, last.Summary)}
	case lastError != nil:
		explanation.Cause = &Cause{Kind: KindError, Description: fmt.Sprintf("%s: %s", lastError.FormatLocation(), lastError.Text)}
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

// completeExplanation names the scripts and the gaps that bear on the explanation.
func (a *Analyzer) completeExplanation(explanation *Explanation) {
	const maxGapCount = 3
	isInvolved := map[int]bool{a.GetScriptIndex(explanation.Failure.ID.Process): true}
	for _, step := range explanation.Steps {
		isInvolved[a.GetScriptIndex(step.ID.Process)] = true
	}
	listedCount, unlistedCount := 0, 0
	for index := range a.processes {
		if isInvolved[index] {
			explanation.Scripts = append(explanation.Scripts, a.processes[index].Name)
		}
		for _, gap := range a.processes[index].Gaps {
			if !isInvolved[a.GetScriptIndex(index)] || listedCount == maxGapCount {
				unlistedCount++
				continue
			}
			listedCount++
			explanation.Caveats = append(explanation.Caveats, a.GetProcessName(index)+" has a "+display.FormatGap(gap)+".")
		}
	}
	slices.Sort(explanation.Scripts)
	if unlistedCount > 0 {
		explanation.Caveats = append(explanation.Caveats, display.FormatCount(unlistedCount, "other gap", "other gaps")+" may hide requests; see dump --errors.")
	}
}
