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
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"reprise/internal/analysis/causal"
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

	// sentences are those of Description and Evidence.
	sentences []string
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

// explainFindings tests and ranks the findings, and renders the best as the cause.
func (i *investigation) explainFindings(ctx context.Context, findings []*finding) (*Explanation, error) {
	findings, err := i.testCandidates(ctx, findings)
	if err != nil {
		return nil, err
	}
	explanation := &Explanation{Failure: i.failure, Steps: []*Step{}, Suspects: []*Cause{}, OtherFailures: []*Failure{}, Caveats: []string{},
		NextSteps: []NextStep{}, graph: i.conflictGraph}
	for _, found := range findings {
		i.addAssumptions(found)
	}
	if len(findings) > 0 && findings[0].getTier() <= tierPreceding {
		explanation.finding, findings = findings[0], findings[1:]
		explanation.finding.addRivalAssumptions(findings)
		i.addPeerContext(explanation.finding)
		explanation.finding.addLateWrites(findings)
		explanation.Cause = i.renderFinding(explanation.finding)
	}
	for _, found := range selectSuspects(explanation.finding, findings) {
		explanation.Suspects = append(explanation.Suspects, i.renderSuspect(found))
	}
	if err := i.addSteps(ctx, explanation); err != nil {
		return nil, err
	}
	i.addBlindSpots(explanation)
	return explanation, nil
}

// addAssumptions adds the limits that hold for a finding whichever detector made it.
func (i *investigation) addAssumptions(found *finding) {
	hasPassed := found.hasEvidence(alternativeTrial) && found.getEffect() == effectPassed
	if found.kind == UnexpectedValue && found.subject != nil && !hasPassed && i.mayComeFromRecordedWrite(found.subject) {
		found.addAssumption(Unconfirmed, "Recorded requests may have changed that peer, so a race or a retry may have produced the value.")
	}
	if found.kind == ExternalWrite { // a replay shows only that the value matters
		found.addAssumption(Unconfirmed, "The writer may be an unrecorded client, a run that was not searched, an undecoded request or the peer itself.")
	}
	if i.hasTimedOut && found.getTier() == tierLast && found.subject != nil && !found.subject.isEncrypted {
		found.addAssumption(Unconfirmed, "A longer --experiment-timeout may test it.")
	}
	isGuessedWrite := func(part *request) bool { return part.isOpaque && part.hasMutation() && !i.isOwn(part.id.Process) }
	if slices.ContainsFunc(found.listRequests(), isGuessedWrite) {
		found.addAssumption(Confirmed, "This assumes that the undecoded commands do what their verbs say.")
	}
}

// involvesOtherActor reports whether the cause is supported, and is a defect or has requests of several actors.
func (x *Explanation) involvesOtherActor() bool {
	if x.Cause == nil || x.Cause.Confidence == Unconfirmed {
		return false
	}
	requests := x.finding.listRequests()
	return slices.ContainsFunc(x.finding.accessSteps, func(step *Step) bool {
		return x.graph.GetScriptIndex(step.ID.Process) != x.graph.GetScriptIndex(x.Failure.ID.Process)
	}) || x.finding.isCycle || x.Cause.Kind == ScriptError && x.finding.hasEvidence(quotedInMessage) || slices.ContainsFunc(requests, func(other *request) bool { return !x.graph.isSameActor(other, requests[0]) })
}

// DefaultExperimentTimeout bounds the replays of one explanation.
const DefaultExperimentTimeout = 10 * time.Second
