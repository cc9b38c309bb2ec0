// Package explain analyzes the requests of a recording: the cause of a failure, races, the history
// of a key, and how two runs differ. Its text is masked and escaped, as in package inspect.
//
// All four read the conflict graph of package graph. An explanation has four stages: package detect returns findings,
// package experiment tests them by replay, the table of package finding ranks and grades them, and render.go writes the text.
package explain

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/analysis/causal"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// Tools are the parts of an explanation that replay scripts. Each may be nil.
type Tools struct {
	// NewTrialRunner returns a runner for the recording of analyzer.
	NewTrialRunner func(analyzer *inspect.Analyzer) experiment.TrialRunner
	// ReadStacks returns the Python stack before each access in the recording of analyzer, innermost frame first.
	ReadStacks func(ctx context.Context, analyzer *inspect.Analyzer, accesses []causal.AccessID) ([][]inspect.Frame, error)
}

// Explainer analyzes the requests of one recording. It is safe for concurrent use.
type Explainer struct {
	*graph.Reader
	Tools Tools
	// ExperimentTimeout bounds the replays of one explanation. Zero means 10 s, and 10 s more per million events of the process.
	ExperimentTimeout time.Duration

	// reaches, if not nil, replaces ListReaches in tests.
	reaches []graph.Reach
}

// New returns an explainer that replays nothing. See player.NewExplainer.
func New(analyzer *inspect.Analyzer) *Explainer {
	return &Explainer{Reader: &graph.Reader{Analyzer: analyzer.AlignClocks()}}
}

// ErrNoFailure is the error of ExplainFailure for a run in which every script succeeded.
var ErrNoFailure = errors.New("no script failed")

// Explanation says what led to a failure.
type Explanation struct {
	Failure *graph.Failure `json:"failure"`
	// Cause is nil if none was identified. Caveats then say what could not be seen.
	Cause *Cause `json:"cause"`
	// Steps are in causal order.
	Steps []*graph.Step `json:"steps"`
	// OtherRunSteps are the steps of the cause that scripts of other runs made.
	OtherRunSteps []*graph.Step `json:"other_run_steps,omitempty"`
	// Suspects are further races and errors before the failure, which are less well supported or were refuted.
	Suspects []*Cause `json:"suspects"`
	// Scripts are the names of the scripts that the steps and the failure belong to, and that a replay can run to their end.
	Scripts []string `json:"scripts"`
	// OtherFailures holds the first few scripts that failed later.
	OtherFailures []*graph.Failure `json:"other_failures"`
	// Caveats say what the explanation could not take into account.
	Caveats []string `json:"caveats"`
	// NextSteps say where to look if the cause is not certain.
	NextSteps []NextStep `json:"next_steps"`

	// finding is that of Cause, in graph.
	finding *finding.Finding
	graph   *raceGraph
	// suspects are the findings of Suspects.
	suspects []*finding.Finding
	// unwrittenRead is the read of which a caveat says that no write was found, or nil.
	unwrittenRead *graph.Operation
	// search rendered it.
	search *search
	// untested is the best finding if it has a request of the failing script, and only lacks a trial to be the cause.
	untested *finding.Finding
	// isHaltedByGap means that a replay of the failing script halts at a gap.
	isHaltedByGap bool
	// hasTimedOut means that the experiments did not finish, so that another execution may give another result.
	hasTimedOut bool
}

// Cause is an anomaly or a fault, with the evidence that links it to a failure.
type Cause struct {
	Kind finding.Kind `json:"kind"`
	// Key and Channel are raw.
	Key         string             `json:"key,omitempty"`
	Channel     string             `json:"channel,omitempty"`
	Description string             `json:"description"`
	Confidence  finding.Confidence `json:"confidence"`
	Evidence    string             `json:"evidence"`

	// sentences are those of Description and Evidence.
	sentences []string
}

// ExplainFailure explains the script that failed first.
func (e *Explainer) ExplainFailure(ctx context.Context) (*Explanation, error) {
	const maxOtherCount = 3
	failures := e.ListFailures()
	if len(failures) == 0 {
		return nil, ErrNoFailure
	}
	var explanation *Explanation
	var others []*graph.Failure
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		explanation, err = e.ExplainAccess(ctx, failures[0])
		return err
	})
	group.Go(func() (err error) {
		others, err = parallel.MapSlice(ctx, failures[1:min(len(failures), 1+maxOtherCount)], e.readRecentFailure)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	explanation.OtherFailures = others
	if unlistedCount := len(failures) - 1 - maxOtherCount; unlistedCount > 0 {
		explanation.Caveats = append(explanation.Caveats,
			display.FormatCount(unlistedCount, "more script", "more scripts")+" failed; see ps.")
	}
	return explanation, nil
}

// readRecentFailure is ReadFailure within the first step of a search.
func (e *Explainer) readRecentFailure(ctx context.Context, id causal.AccessID) (*graph.Failure, error) {
	if reach := e.listReaches()[0]; reach.IsNear() {
		return e.SelectWindow(e.FindWindow(id, reach)).ReadFailure(ctx, id)
	}
	return e.ReadFailure(ctx, id)
}

// explainFindings tests and ranks the findings, and renders the best as the cause.
func (s *search) explainFindings(ctx context.Context, findings []*finding.Finding, timeout time.Duration) (*Explanation, error) {
	findings, err := s.TestCandidates(ctx, findings, timeout)
	if err != nil {
		return nil, err
	}
	return s.renderFindings(ctx, findings)
}

// mayBeCause reports whether the best finding is supported well enough to be stated. Otherwise it is only listed.
func (s *search) mayBeCause(best *finding.Finding) bool {
	tier := best.GetTier()
	if best.HasEvidence(finding.TrialSkipped) && best.GetEffect() == finding.EffectUnknown {
		// The recording links such an error or change to the failure.
		return (best.Fault != nil || best.HasEvidence(finding.AccountsForMessage)) && tier < finding.TierPreceding
	}
	// In a fleet, some race between other scripts precedes every failure.
	isForeign := best.Fault == nil && best.Subject != nil && !s.IsOwn(best.Subject.ID.Process) && !s.hasOwnRequest(best)
	return tier < finding.TierPreceding || tier == finding.TierPreceding && !isForeign
}

func (s *search) hasOwnRequest(found *finding.Finding) bool {
	return slices.ContainsFunc(found.ListRequests(), func(part *graph.Request) bool { return s.IsOwn(part.ID.Process) })
}

// renderFindings takes ranked findings.
func (s *search) renderFindings(ctx context.Context, findings []*finding.Finding) (*Explanation, error) {
	explanation := &Explanation{Failure: s.Failure, Steps: []*graph.Step{}, Suspects: []*Cause{}, OtherFailures: []*graph.Failure{},
		Caveats:   []string{},
		NextSteps: []NextStep{}, graph: &raceGraph{s.Detector}, hasTimedOut: s.HasTimedOut, search: s}
	for _, found := range findings {
		s.addAssumptions(found)
	}
	if len(findings) > 0 && s.mayBeCause(findings[0]) {
		explanation.finding, findings = findings[0], findings[1:]
		explanation.finding.AddRivalAssumptions(findings)
		s.AddPeerContext(explanation.finding)
		explanation.finding.AddLateWrites(findings)
		explanation.Cause = s.renderFinding(explanation.finding)
	} else if len(findings) > 0 && findings[0].GetTier() <= finding.TierPreceding && s.hasOwnRequest(findings[0]) {
		explanation.untested = findings[0]
	}
	explanation.suspects = finding.SelectSuspects(explanation.finding, findings)
	for _, found := range explanation.suspects {
		explanation.Suspects = append(explanation.Suspects, s.renderSuspect(found))
	}
	if err := s.addSteps(ctx, explanation); err != nil {
		return nil, err
	}
	s.addCoverageWarnings(ctx, explanation)
	return explanation, s.GetReadError(ctx)
}

// addAssumptions adds the limits that hold for a finding whichever detector made it.
func (s *search) addAssumptions(found *finding.Finding) {
	found.SetEvidence(finding.NamesOtherScript, s.namesOtherScript(found))
	hasPassed := found.HasEvidence(finding.AlternativeTrial) && found.GetEffect() == finding.EffectPassed
	if found.Kind == finding.UnexpectedValue && found.Subject != nil && !hasPassed && s.MayComeFromRecordedWrite(found.Subject) {
		limit := finding.Unconfirmed
		// It then claims no more than that the reply is unusual and matters.
		if found.HasEvidence(finding.PassingReplyTrial) || found.HasEvidence(finding.EarlierReplyTrial) {
			limit = finding.Consistent
		}
		found.AddAssumption(limit,
			"Recorded requests may have changed that peer, so a race or a retry may have produced the value.")
	}
	if found.Kind == finding.ExternalWrite { // a replay shows only that the value matters
		found.AddAssumption(finding.Unconfirmed,
			"The writer may be an unrecorded client, a run that was not searched, an undecoded request or the peer itself.")
	}
	if s.HasTimedOut && found.HasEvidence(finding.TrialSkipped) && (found.Fault == nil || found.GetTier() >= finding.TierLast) {
		found.AddAssumption(finding.Unconfirmed, "A longer --experiment-timeout may test it.")
	}
	isGuessedWrite := func(part *graph.Request) bool {
		return part.IsOpaque && part.HasMutation() && !s.IsOwn(part.ID.Process)
	}
	if slices.ContainsFunc(found.ListRequests(), isGuessedWrite) {
		found.AddAssumption(finding.Confirmed, "This assumes that the undecoded commands do what their verbs say.")
	}
}

// namesOtherScript reports whether a finding gives another script a role. A read that only shows the state of a peer has none.
func (s *search) namesOtherScript(found *finding.Finding) bool {
	for part, note := range found.Notes {
		if !s.IsOwn(part.ID.Process) && (part.HasMutation() || note != finding.NoteHasChange && note != finding.NoteLacksChange) {
			return true
		}
	}
	return slices.ContainsFunc(found.AccessSteps, func(step *graph.Step) bool { return !s.IsOwn(step.ID.Process) })
}

// involvesOtherActor reports whether the cause is supported, and is a defect or has requests of several actors.
func (x *Explanation) involvesOtherActor() bool {
	if x.Cause == nil || x.Cause.Confidence == finding.Unconfirmed {
		return false
	}
	requests := x.finding.ListRequests()
	return slices.ContainsFunc(x.finding.AccessSteps, func(step *graph.Step) bool {
		return x.graph.GetScriptIndex(step.ID.Process) != x.graph.GetScriptIndex(x.Failure.ID.Process)
	}) || x.finding.IsCycle || x.Cause.Kind == finding.ScriptError && x.finding.HasEvidence(finding.QuotedInMessage) ||
		slices.ContainsFunc(requests, func(other *graph.Request) bool { return !x.graph.IsSameActor(other, requests[0]) })
}
