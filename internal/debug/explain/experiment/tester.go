// Package experiment tests findings by replay. A trial gives a copy of the failing script another reply, and follows
// that change to the failure. Its result is added to the finding as evidence.
package experiment

import (
	"context"
	"sync"
	"time"

	"reprise/internal/debug/explain/detect"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/replay/counterfactual"
)

// Tester runs the trials of one failure.
type Tester struct {
	*detect.FailureDetector
	newRunner func(analyzer *inspect.Analyzer) TrialRunner

	// mutex is held by the series of trials that is not waiting for a replay. It protects the rest.
	mutex    sync.Mutex
	controls map[string]*counterfactual.Result
	// commonStarts holds, for a long process, the access from which all its trials start.
	commonStarts map[int]uint64
	// TrialProblem says why a trial could not run.
	TrialProblem string
}

// NewTester returns a tester for the findings of origin. If newRunner is nil, it runs no trial.
func NewTester(origin *detect.FailureDetector, newRunner func(*inspect.Analyzer) TrialRunner) *Tester {
	return &Tester{FailureDetector: origin, newRunner: newRunner, commonStarts: map[int]uint64{},
		controls: map[string]*counterfactual.Result{}}
}

// TestCandidates runs the experiments, and returns the findings with the best supported first.
// Each stage runs only while no replay has passed, and all end after timeout.
func (t *Tester) TestCandidates(ctx context.Context, findings []*finding.Finding, timeout time.Duration) ([]*finding.Finding, error) {
	const maxTestedCount = 20
	if t.newRunner == nil || t.Failure.IsChosen || t.Failure.IsKilled || t.Processes[t.Failure.ID.Process].WaitStatus <= 0 {
		return findings, nil
	}
	trialContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if len(findings) > maxTestedCount {
		t.AddSearchLimit(graph.LimitExperiments)
	}
	stages := []func(context.Context) []*finding.Finding{
		func(ctx context.Context) []*finding.Finding {
			t.runExperiments(ctx, findings[:min(len(findings), maxTestedCount)])
			return nil
		},
		t.findUpdatesBehindRereads,
		t.findDecisiveSet,
		t.probeInputs,
	}
	for _, runStage := range stages {
		findings = append(findings, runStage(trialContext)...)
		creditConflicts(findings)
		t.RankFindings(findings)
		if len(findings) > 0 && (findings[0].GetTier() < finding.TierAvoided || findings[0].GetEffect() == finding.EffectPassed &&
			findings[0].GetTier() <= finding.TierLead) {
			break
		}
	}
	return findings, ctx.Err()
}
