package explain

import (
	"cmp"
	"context"
	"errors"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/detect"
	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// search is the explanation of one failure within one part of one recording.
type search struct {
	*experiment.Tester
	explainer *Explainer
	// passingStarts are those of the failing script.
	passingStarts []*graph.Start
	// isAloneInRun means that any other side of the failure is in another run.
	isAloneInRun bool
}

// ExplainAccess explains how a process came to an access. The search widens until its result is final: from the last requests to
// the whole run, and then to the other runs that used the same peers.
func (e *Explainer) ExplainAccess(ctx context.Context, id causal.AccessID) (explanation *Explanation, err error) {
	passing, reaches := &passingStarts{}, e.ListReaches()
	defer func() { err = errors.Join(err, passing.closeStarts()) }()
	e.ReportProgress("reading the failed script")
	failure, err := e.ReadFailure(ctx, id)
	if err != nil {
		return nil, err
	}
	var own *search
	for step, reach := range reaches {
		// The first step in a large run has to be quick, and ends the search only with a confirmed conflict.
		if step == min(1, len(reaches)-1) {
			passing = e.readPassingStarts(ctx, e.GetScriptIndex(id.Process))
		}
		subject, err := e.StartInvestigation(ctx, failure, reach)
		if err != nil {
			return nil, err
		}
		own = e.newSearch(subject, passing.starts)
		// A script that is alone in its run is examined only once, together with the other runs.
		own.isAloneInRun = len(subject.ByScript) == 1 && reach.IsComplete && e.OpenOverlappingRuns != nil
		if own.isAloneInRun {
			break
		}
		if explanation, err = own.explainFailure(ctx); err != nil {
			return nil, err
		} else if own.isFinal(explanation, reach) || e.SkipsCompleteReach && step == len(reaches)-2 {
			return explanation, nil
		}
	}
	if e.OpenOverlappingRuns != nil {
		explanation, err = own.explainWithOtherRuns(ctx, explanation, "")
	}
	if err == nil && !failure.IsChosen && (explanation.Cause == nil || explanation.Cause.Confidence != finding.Confirmed) {
		explanation.Caveats = append(explanation.Caveats, passing.caveats...)
	}
	return explanation, err
}

func (e *Explainer) newSearch(subject *graph.Investigation, passingStarts []*graph.Start) *search {
	detector := detect.NewFailureDetector(subject)
	script := subject.GetScriptIndex(subject.Failure.ID.Process)
	detector.Baseline = contrast.NewBaseline(subject.Processes[script].Argv, subject.ByScript[script], passingStarts)
	return &search{Tester: experiment.NewTester(detector, e.Tools.NewTrialRunner), explainer: e, passingStarts: passingStarts}
}

// isFinal reports whether a wider search cannot improve on explanation: its cause is a defect, or has all of its actors.
// While a part of the run is unread, the cause must also be confirmed.
func (s *search) isFinal(explanation *Explanation, reach graph.Reach) bool {
	cause := explanation.Cause
	if cause == nil || cause.Confidence == finding.Unconfirmed {
		return false
	}
	if s.explainer.AcceptsProbableCause && (s.HasOtherActor(explanation.finding) || explanation.finding.IsCycle) {
		return true
	}
	hasAllActors := explanation.finding.IsCycle || s.HasOtherActor(explanation.finding) && reach.IsComplete ||
		cause.Kind == finding.LockWait
	return cause.Kind == finding.ScriptError || hasAllActors && (reach.IsComplete || cause.Confidence == finding.Confirmed)
}

// explainFailure finds, tests and ranks the candidates, and renders the best as the cause.
func (s *search) explainFailure(ctx context.Context) (*Explanation, error) {
	findings, err := s.ListCandidates(ctx)
	if err != nil {
		return nil, err
	}
	waitForStacks := s.prefetchStacks(ctx, findings)
	findings, err = s.TestCandidates(ctx, findings, cmp.Or(s.explainer.ExperimentTimeout, DefaultExperimentTimeout))
	stacks := waitForStacks(findings)
	if err != nil {
		return nil, err
	}
	explanation := &Explanation{Failure: s.Failure, Steps: []*graph.Step{}, Suspects: []*Cause{}, OtherFailures: []*graph.Failure{},
		Caveats: []string{}, NextSteps: []NextStep{}, graph: &raceGraph{s.Detector}, stacks: stacks}
	if len(findings) > 0 && findings[0].GetTier() <= finding.TierLead {
		explanation.finding, findings = findings[0], findings[1:]
		s.AddContext(ctx, explanation.finding)
		explanation.Cause = s.renderFinding(explanation.finding)
	}
	for _, found := range finding.SelectSuspects(explanation.finding, findings) {
		if found.GetEffect() == finding.EffectPassed {
			s.AddContext(ctx, found)
		}
		explanation.Suspects = append(explanation.Suspects, s.renderFinding(found))
	}
	if err := s.addSteps(ctx, explanation); err != nil {
		return nil, err
	}
	s.addBlindSpots(ctx, explanation)
	return explanation, nil
}
