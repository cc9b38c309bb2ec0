// Package explain analyzes the requests of a recording: the history of a key, races, the
// probable cause of a failure, and how two runs differ. Its text is masked and escaped, as in package debugger.
package explain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/player"
	"reprise/internal/model/display"
	"reprise/internal/recording"
)

// Explainer analyzes the requests of one recording. It is safe for concurrent use.
type Explainer struct{ *inspect.Analyzer }

// New returns the explainer of a recording.
func New(analyzer *inspect.Analyzer) *Explainer { return &Explainer{analyzer} }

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
	After []inspect.Link `json:"after"`
	// Code is the line of the script that made the access, and Stack every frame, innermost first. See LocateCode.
	Code  *player.Frame  `json:"code,omitempty"`
	Stack []player.Frame `json:"stack,omitempty"`

	request *Request
}

func (e *Explainer) newAccessStep(record *inspect.Record) *Step {
	return &Step{ID: causal.AccessID{Process: record.Process, Number: record.AccessNumber}, Process: e.Processes[record.Process].Name,
		Access: record.AccessNumber, Time: record.GetTime().UTC(), Text: e.FormatRecord(record), After: []inspect.Link{}}
}

func (e *Explainer) newRequestStep(request *Request, note string) *Step {
	return &Step{ID: request.GetAccessID(), Process: e.Processes[request.ID.Process].Name, Access: request.Access,
		Time: request.SendTime.UTC(), Channel: request.Channel, Text: request.Summary, Note: note, After: []inspect.Link{}, request: request}
}

// readAccessStep reads one access. Its text says so if it lies in a gap.
func (e *Explainer) readAccessStep(ctx context.Context, id causal.AccessID) (*Step, error) {
	record, err := e.ReadAccess(ctx, id)
	if record == nil {
		return &Step{ID: id, Process: e.Processes[id.Process].Name, Access: id.Number, Text: e.FormatRecord(nil), After: []inspect.Link{}}, err
	}
	return e.newAccessStep(record), err
}

// ExplainFailure explains the script that failed first.
func (e *Explainer) ExplainFailure(ctx context.Context) (*Explanation, error) {
	const maxOtherCount = 3
	failures := e.ListFailures()
	if len(failures) == 0 {
		return nil, ErrNoFailure
	}
	explanation, err := e.ExplainAccess(ctx, failures[0])
	if err != nil {
		return nil, err
	}
	if explanation.OtherFailures, err = inspect.MapInParallel(ctx, failures[1:min(len(failures), 1+maxOtherCount)], e.readFailure); err != nil {
		return nil, err
	}
	if unlistedCount := len(failures) - 1 - maxOtherCount; unlistedCount > 0 {
		explanation.Caveats = append(explanation.Caveats, display.FormatCount(unlistedCount, "more script", "more scripts")+" failed; see ps.")
	}
	return explanation, nil
}

// ExplainAccess explains how a process came to an access.
func (e *Explainer) ExplainAccess(ctx context.Context, id causal.AccessID) (*Explanation, error) {
	failure, err := e.readFailure(ctx, id)
	if err != nil {
		return nil, err
	}
	ancestors, err := e.listAncestors(id)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(ancestors, func(known *ancestor) bool { return known.id.Process == failure.origin }) {
		ancestors = append(ancestors, &ancestor{id: causal.AccessID{Process: failure.origin, Number: recording.GetLastAccess(&e.Processes[failure.origin])}})
	}
	dependencies, err := e.listDependencies(ctx, failure, ancestors)
	if err != nil {
		return nil, err
	}
	// A dependency that the message names usually outranks all others, and few processes use its key.
	var best candidate
	if len(dependencies) > 1 && dependencies[0].isNamed {
		best, err = e.findBestCandidate(ctx, selectKeyDependencies(dependencies[:1]))
	}
	if err == nil && (best.anomaly == nil || best.score < anomalyWeights[LostUpdate]*dependencies[1].weight) {
		best, err = e.findBestCandidate(ctx, selectKeyDependencies(dependencies))
	}
	if err != nil {
		return nil, err
	}
	explanation := &Explanation{Failure: failure, Steps: []*Step{}, OtherFailures: []*Failure{}, Caveats: []string{}}
	if best.anomaly != nil {
		err = e.addAnomalySteps(ctx, explanation, best)
	} else {
		err = e.addRecentSteps(ctx, explanation, dependencies)
	}
	if best.readCount > 0 && best.readCount < len(e.Processes) {
		explanation.Caveats = append(explanation.Caveats, fmt.Sprintf(
			"Only the %d of %d processes that edges connect to the failure were read; history --key reads all.", best.readCount, len(e.Processes)))
	}
	e.completeExplanation(explanation)
	return explanation, err
}

// candidate is an anomaly in the history of a dependency's key.
type candidate struct {
	anomaly    *anomaly
	dependency dependency
	// request is the dependency's own request in the history.
	request *Request
	score   float64
	// order holds the histories that were examined, from readCount processes.
	order     *requestOrder
	readCount int
}

func (e *Explainer) findBestCandidate(ctx context.Context, dependenciesByKey map[string]dependency) (candidate, error) {
	// An EarlyRead must be the last request before the failure, or be named in its message.
	const minScore = 0.9
	if len(dependenciesByKey) == 0 {
		return candidate{}, nil
	}
	order, readCount, err := e.loadDependencyHistories(ctx, dependenciesByKey)
	if err != nil {
		return candidate{}, err
	}
	best, recorded := candidate{score: minScore, order: order, readCount: readCount}, e.Index.NewRecordedOrder()
	for _, key := range slices.Sorted(maps.Keys(dependenciesByKey)) {
		found, history := dependenciesByKey[key], e.newKeyHistory(order, key, recorded)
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
	if found := h.findExpiredLock(index); found != nil {
		return found, nil
	}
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
