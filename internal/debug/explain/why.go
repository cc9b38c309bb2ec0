// Package explain analyzes the requests of a recording: the cause of a failure, races, the history
// of a key, and how two runs differ. Its text is masked and escaped, as in package inspect.
//
// All four read one model, the conflict graph (graph.go). Its nodes are the operations of actors
// (actors.go), and its edges their conflicts over footprints, locks and files. An anomaly is a cycle,
// and the kinds of its operations name it (cycles.go, locks.go).
//
// An explanation starts from how the script ended (failure.go, message.go) and reads only what that can
// depend on (scope.go). Each error that the script met (faults.go) and each value that it read (dependencies.go)
// gives findings. Experiments then replay the script with the reply that the other order would have
// given (alternatives.go, experiments.go, trials.go), and the evidence ranks the findings (verdict.go).
package explain

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// Tools are the parts of an explanation that replay scripts. Each may be nil.
type Tools struct {
	// NewTrialRunner returns a runner for the recording of analyzer.
	NewTrialRunner func(analyzer *inspect.Analyzer) TrialRunner
	// ReadStacks returns the Python stack before each access, innermost frame first.
	ReadStacks func(ctx context.Context, accesses []causal.AccessID) ([][]inspect.Frame, error)
}

// Explainer analyzes the requests of one recording. It is safe for concurrent use.
type Explainer struct {
	*inspect.Analyzer
	Tools Tools
	// ExperimentTimeout bounds the replays of one explanation. Zero means DefaultExperimentTimeout.
	ExperimentTimeout time.Duration
	// OnProgress, if not nil, receives the name of each stage as it starts.
	OnProgress func(stage string)

	lifetimesOnce sync.Once
	lifetimes     lifetimes
	// protocolNames is indexed by channel.
	protocolNamesOnce sync.Once
	protocolNames     map[uint64]string
}

// New returns an explainer that replays nothing. See player.NewExplainer.
func New(analyzer *inspect.Analyzer) *Explainer { return &Explainer{Analyzer: analyzer} }

func (e *Explainer) reportProgress(stage string) {
	if e.OnProgress != nil {
		e.OnProgress(stage)
	}
}

// ErrNoFailure is the error of ExplainFailure for a run in which every script succeeded.
var ErrNoFailure = errors.New("no script failed")

// Explanation says what led to a failure.
type Explanation struct {
	Failure *Failure `json:"failure"`
	// Cause is nil if none was identified. Caveats then say what could not be seen.
	Cause *Cause `json:"cause"`
	// Steps are in causal order.
	Steps []*Step `json:"steps"`
	// OtherRunSteps are the steps of the cause that scripts of overlapping runs made.
	OtherRunSteps []*Step `json:"other_run_steps,omitempty"`
	// Suspects are further races and errors before the failure, which are less well supported or were refuted.
	Suspects []*Cause `json:"suspects"`
	// Scripts are the names of the scripts that the steps and the failure belong to, and that a replay can run to their end.
	Scripts []string `json:"scripts"`
	// OtherFailures holds the first few scripts that failed later.
	OtherFailures []*Failure `json:"other_failures"`
	// Caveats say what the explanation could not take into account.
	Caveats []string `json:"caveats"`
	// NextSteps say where to look if the cause is not certain.
	NextSteps []NextStep `json:"next_steps"`

	// finding is that of Cause, in graph.
	finding *finding
	graph   *conflictGraph
	// isHaltedByGap means that a replay of the failing script halts at a gap.
	isHaltedByGap bool
}

// Cause is an anomaly or a fault, with the evidence that links it to a failure.
type Cause struct {
	Kind Kind `json:"kind"`
	// Key and Channel are raw.
	Key         string     `json:"key,omitempty"`
	Channel     string     `json:"channel,omitempty"`
	Description string     `json:"description"`
	Confidence  Confidence `json:"confidence"`
	Evidence    string     `json:"evidence"`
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
	Code  *inspect.Frame  `json:"code,omitempty"`
	Stack []inspect.Frame `json:"stack,omitempty"`

	request *request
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
	if explanation.OtherFailures, err = parallel.MapSlice(ctx, failures[1:min(len(failures), 1+maxOtherCount)], e.readFailure); err != nil {
		return nil, err
	}
	if unlistedCount := len(failures) - 1 - maxOtherCount; unlistedCount > 0 {
		explanation.Caveats = append(explanation.Caveats, display.FormatCount(unlistedCount, "more script", "more scripts")+" failed; see ps.")
	}
	return explanation, nil
}

// ExplainAccess explains how a process came to an access. Unless the cause lies between recorded
// actors, it also looks in the other runs that used the same peers at the time.
func (e *Explainer) ExplainAccess(ctx context.Context, id causal.AccessID) (*Explanation, error) {
	search, err := e.startInvestigation(ctx, id)
	if err != nil {
		return nil, err
	}
	findings, err := search.listCandidates(ctx)
	if err != nil {
		return nil, err
	}
	explanation, err := search.explainFindings(ctx, findings)
	if err != nil || e.OpenOverlappingRuns == nil || explanation.involvesOtherActor() {
		return explanation, err
	}
	return search.explainWithOtherRuns(ctx, explanation)
}

func (i *investigation) explainFindings(ctx context.Context, findings []*finding) (*Explanation, error) {
	const maxSuspectCount = 5
	findings, err := i.testCandidates(ctx, findings)
	if err != nil {
		return nil, err
	}
	explanation := &Explanation{Failure: i.failure, Steps: []*Step{}, Suspects: []*Cause{}, OtherFailures: []*Failure{}, Caveats: []string{}, NextSteps: []NextStep{}, graph: i.conflictGraph}
	if len(findings) > 0 && findings[0].getTier() <= tierPreceding {
		if findings[0].kind == UnexpectedValue && slices.ContainsFunc(findings[1:], (*finding).isUndecided) {
			findings[0].doubt = cmp.Or(findings[0].doubt, "An earlier conflict, which no replay could rule out, may have led to that reply.")
		}
		if findings[0].kind == UnexpectedValue && slices.ContainsFunc(findings[1:], func(other *finding) bool {
			return other.isUnrefutedQueryError() || other.isTolerated && other.fault.request != nil && other.fault.request.isQuery()
		}) {
			findings[0].mayMatchDefault = true
		}
		i.addPeerContext(findings[0])
		explanation.finding, explanation.Cause, findings = findings[0], i.newCause(findings[0]), findings[1:]
	}
	for _, found := range findings {
		if cause := explanation.finding; cause != nil && found.kind == UnknownOutcome && found.getTier() == cause.getTier() && found.subject == cause.subject && cause.kind != UnknownOutcome && cause.notes[cmp.Or(cause.subject, &operation{}).request] != "lacks the change" {
			explanation.Cause.Description = trimSentenceEnd(explanation.Cause.Description) + ". " + found.description // how the write came to be late
		}
	}
	isSupported := explanation.Cause != nil && explanation.Cause.Confidence != Unconfirmed
	// A reply that is only consistent with the failure leaves open whether a race led to it.
	isSymptom := isSupported && explanation.Cause.Confidence == Consistent && (explanation.finding.getUnexplainedRequest() != nil || explanation.Cause.Kind == UnexpectedValue)
	for _, found := range findings {
		isPart := explanation.finding != nil && (found == explanation.finding.feeds || found.subject != nil && explanation.finding.notes[found.subject.request] != "")
		isPart = isPart && (!found.isJoint || found.description == explanation.finding.description || found.subject != nil && found.subject == explanation.finding.subject)
		// One anomaly is tested at each read that can show it, and is ruled out only if it matters at none.
		isPart = isPart || found.isRefuted && slices.ContainsFunc(append(findings[:len(findings):len(findings)], explanation.finding), func(other *finding) bool {
			return other != nil && !other.isRefuted && other.description == found.description
		})
		isRepeated := slices.ContainsFunc(append([]*Cause{explanation.Cause}, explanation.Suspects...), func(listed *Cause) bool {
			return listed != nil && listed.Channel == found.channel && (listed.Key == found.key || listed.Kind == found.kind && found.isAcrossFootprints)
		})
		isHalfAppliedListed := slices.ContainsFunc(append([]*Cause{explanation.Cause}, explanation.Suspects...), func(listed *Cause) bool {
			return listed != nil && listed.Kind == HalfApplied && listed.Key == found.key
		})
		// A script may have used a default in place of a failed query, and compared a correct value with that.
		mayHaveDefault := explanation.Cause != nil && explanation.Cause.Kind == UnexpectedValue && found.isUnrefutedQueryError()
		// A change that may have taken effect matters to the reader, whatever ended the script.
		if change := cmp.Or(found.fault, &fault{}).request; change != nil && change.outcome == protocol.OutcomeUnknown && change.mayHaveWritten() && !found.isRefuted && !isPart &&
			len(explanation.Suspects) < maxSuspectCount {
			explanation.Suspects = append(explanation.Suspects, &Cause{Kind: found.kind, Key: found.key, Channel: found.channel, Description: trimSentenceEnd(found.description) + ".",
				Confidence: Unconfirmed, Evidence: "The script did not learn the outcome of that request."})
		} else if !isPart && !isRepeated && len(explanation.Suspects) < maxSuspectCount && (found.isIgnored || found.isTolerated || mayHaveDefault || found.isJoint || found.kind == HalfApplied && !found.isRefuted && !isHalfAppliedListed || found.isUndecided() || found.isCycle && found.getGenerality() <= 1 && (found.isRefuted || !isSupported || isSymptom && !found.isHousekeeping) || !isSupported && found.fault == nil && !found.isRefuted || found.getTier() <= tierNamed && found.fault == nil && found.effect != effectUnknown) {
			suspect := i.newCause(found)
			if suspect.Confidence == Confirmed {
				suspect.Confidence = Consistent
			}
			explanation.Suspects = append(explanation.Suspects, suspect)
		}
	}
	if err := i.addSteps(ctx, explanation); err != nil {
		return nil, err
	}
	i.addBlindSpots(explanation)
	return explanation, nil
}

// involvesOtherActor reports whether the cause is supported, and is a defect or has requests of several actors.
func (x *Explanation) involvesOtherActor() bool {
	if x.Cause == nil || x.Cause.Confidence == Unconfirmed {
		return false
	}
	requests := x.finding.listRequests()
	return slices.ContainsFunc(x.finding.accessSteps, func(step *Step) bool {
		return x.graph.GetScriptIndex(step.ID.Process) != x.graph.GetScriptIndex(x.Failure.ID.Process)
	}) || x.finding.isCycle || x.Cause.Kind == ScriptError && x.finding.isNamed || slices.ContainsFunc(requests, func(other *request) bool { return !x.graph.isSameActor(other, requests[0]) })
}
