package explain

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain/detect"
	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// search is one step of the explanation of one failure in one recording.
type search struct {
	*experiment.Tester
	explainer *Explainer
	// others is nil until openOtherRuns is called.
	others *otherRuns
	// cancelPrefetch, if not nil, ends the context in which others was opened.
	cancelPrefetch context.CancelFunc
	// suspectPeer is that of inspect.CausalSubject.
	suspectPeer string
}

func (e *Explainer) startSearch(ctx context.Context, id causal.AccessID, reach graph.Reach) (*search, error) {
	subject, err := e.StartInvestigation(ctx, id, reach)
	if err != nil {
		return nil, err
	}
	return e.newSearch(subject), nil
}

func (e *Explainer) newSearch(subject *graph.Investigation) *search {
	tester := experiment.NewTester(detect.NewFailureDetector(subject), e.Tools.NewTrialRunner)
	return &search{Tester: tester, explainer: e}
}

func (e *Explainer) listReaches() []graph.Reach {
	if e.reaches != nil {
		return e.reaches
	}
	return e.ListReaches()
}

func (e *Explainer) getWidestReach() graph.Reach {
	reaches := e.listReaches()
	return reaches[len(reaches)-1]
}

// getExperimentTimeout allows by default for a replay of the process from its start, as is needed without a checkpoint.
func (e *Explainer) getExperimentTimeout(processIndex int) time.Duration {
	const baseTimeout, eventTimeout = 10 * time.Second, 10 * time.Microsecond
	if e.ExperimentTimeout != 0 {
		return e.ExperimentTimeout
	}
	return baseTimeout + time.Duration(e.Processes[processIndex].EventCount)*eventTimeout
}

// ExplainAccess explains how a process came to an access. The search widens until its result is final: from the last requests to
// the whole run and then, unless the cause lies between recorded actors, to the starts of other runs that may have
// influenced the script.
func (e *Explainer) ExplainAccess(ctx context.Context, id causal.AccessID) (_ *Explanation, err error) {
	reaches, timeout := e.listReaches(), e.getExperimentTimeout(id.Process)
	runsTrials := e.Tools.NewTrialRunner != nil && e.IsFailedExit(id)
	if runsTrials {
		pool := &runnerPool{own: e.Analyzer, newRunner: e.Tools.NewTrialRunner}
		defer pool.closeRunners()
		e = new(*e)
		e.Tools.NewTrialRunner = pool.takeRunner
		if explanation, err := e.explainNearby(ctx, id, reaches[:len(reaches)-1], &timeout); explanation != nil || err != nil {
			return explanation, err
		}
	}
	search, err := e.startSearch(ctx, id, reaches[len(reaches)-1])
	if err != nil {
		return nil, err
	}
	findings, err := search.ListCandidates(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, search.closeOtherRuns()) }()
	if runsTrials && e.OpenCausalSet != nil && len(reaches) == 1 {
		if explanation, err := search.confirmRaceInOtherRuns(ctx, findings, &timeout); explanation != nil || err != nil {
			return explanation, err
		}
	}
	stopPrefetch := search.prefetchOtherRuns(ctx, findings)
	explanation, err := search.explainFindings(ctx, findings, timeout)
	stopPrefetch(err == nil && !explanation.involvesOtherActor())
	if err == nil && e.OpenCausalSet != nil && !explanation.involvesOtherActor() {
		explanation, err = search.explainWithOtherRuns(ctx, explanation, timeout)
	}
	if err != nil || !explanation.mayGainFromContrast() {
		return explanation, err
	}
	return search.contrastWithPassingStarts(ctx, explanation, timeout)
}

// prefetchOtherRuns reads the causal set during the experiments, unless one of findings has another actor. The caller
// calls stop once, which waits for the result if isNeeded and otherwise discards it.
func (s *search) prefetchOtherRuns(ctx context.Context, findings []*finding.Finding) (stop func(isNeeded bool)) {
	if s.OpenCausalSet == nil || s.others != nil || len(s.Observations) == 0 ||
		slices.ContainsFunc(findings, mayBeFinal) || slices.ContainsFunc(findings, s.namesOtherScript) {
		return func(bool) {}
	}
	ctx, cancel := context.WithCancel(ctx)
	background := &search{Tester: s.Tester, explainer: s.explainer}
	var reading sync.WaitGroup
	reading.Go(func() {
		if background.openOtherRuns(ctx).explainer != nil {
			_, _ = background.startCombinedSearch(ctx) // the next call meets the error again
		}
	})
	return func(isNeeded bool) {
		if isNeeded {
			reading.Wait()
			s.others, s.cancelPrefetch = background.others, cancel
			return
		}
		cancel()
		reading.Wait()
		_ = background.closeOtherRuns() // nothing has used it
	}
}

// mayBeFinal reports whether no other finding can rank above found once a replay has confirmed it.
func mayBeFinal(found *finding.Finding) bool {
	return found.IsCycle && found.Fault == nil && found.GetGenerality() <= 1
}

// explainNearby returns nil unless one of the near steps reaches confirms a race or explains an error, on which no
// wider one can improve.
// It subtracts the time of its experiments from timeout. Each step leaves at least a third of that to the wider ones.
func (e *Explainer) explainNearby(ctx context.Context, id causal.AccessID, reaches []graph.Reach,
	timeout *time.Duration) (*Explanation, error) {
	for _, reach := range reaches {
		search, err := e.startSearch(ctx, id, reach)
		if err != nil {
			return nil, err
		}
		findings, err := search.ListCandidates(ctx)
		if err != nil {
			return nil, err
		}
		// An error that the message quotes is more likely the cause than the races on a busy key, so it is tested first.
		if len(findings) > 0 && findings[0].GetTier() <= finding.TierQuotedError {
			if !search.isExplainedFault(findings[0]) {
				return nil, nil
			}
			reach.PeriodCount, reach.IncludesPeers = reaches[len(reaches)-1].PeriodCount, true
			return e.explainFaultNearby(ctx, id, reach, timeout)
		}
		if explanation, err := search.confirmRace(ctx, findings, timeout); explanation != nil || err != nil {
			return explanation, err
		}
	}
	return nil, ctx.Err()
}

// isExplainedFault reports whether found is an error or a wait that a decoded request of another script accounts for:
// a lock that it had been granted, or a conflicting change. Older requests cannot replace either.
func (s *search) isExplainedFault(found *finding.Finding) bool {
	isConflict := found.Kind == finding.WriteConflict || found.Kind == finding.CheckThenInsert
	return found.Fault != nil && slices.ContainsFunc(found.ListRequests(), func(part *graph.Request) bool {
		return !s.IsOwn(part.ID.Process) && !part.IsOpaque &&
			(isConflict && part.HasMutation() || found.Notes[part] == finding.NoteTakesLock)
	})
}

// explainFaultNearby returns nil unless the cause within reach is such a fault, and the script passes in a replay
// without it. It subtracts the time of its experiments from timeout.
func (e *Explainer) explainFaultNearby(
	ctx context.Context, id causal.AccessID, reach graph.Reach, timeout *time.Duration,
) (*Explanation, error) {
	search, err := e.startSearch(ctx, id, reach)
	if err != nil {
		return nil, err
	}
	findings, err := search.ListCandidates(ctx)
	if err != nil || len(findings) == 0 || !search.isExplainedFault(findings[0]) {
		return nil, err
	}
	startTime := time.Now()
	explanation, err := search.explainFindings(ctx, findings, *timeout*2/3)
	*timeout -= time.Since(startTime)
	if err != nil || !explanation.involvesOtherActor() || !search.isExplainedFault(explanation.finding) ||
		explanation.finding.GetEffect() != finding.EffectPassed {
		return nil, err
	}
	return explanation, nil
}

// confirmRace returns nil unless a replay confirms one of findings that may be final. It uses at most two thirds of
// timeout, and subtracts what it has used.
func (s *search) confirmRace(
	ctx context.Context, findings []*finding.Finding, timeout *time.Duration,
) (*Explanation, error) {
	findings = slices.DeleteFunc(findings, func(found *finding.Finding) bool { return !mayBeFinal(found) })
	startTime := time.Now()
	s.TestRaces(ctx, findings, *timeout*2/3)
	if *timeout -= time.Since(startTime); len(findings) == 0 || findings[0].GetEffect() != finding.EffectPassed {
		return nil, nil
	}
	explanation, err := s.renderFindings(ctx, findings)
	if err != nil || explanation.Cause == nil || explanation.Cause.Confidence != finding.Confirmed {
		return nil, err
	}
	return explanation, nil
}
