package explain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/recording/activity"
)

// explainWithOtherRuns repeats a search together with the other runs that may have influenced the script.
// own is the explanation within the script's run, or nil if it has not been made. suspectPeer is that of inspect.Overlap.
func (s *search) explainWithOtherRuns(ctx context.Context, own *Explanation, suspectPeer string) (*Explanation, error) {
	s.ReportProgress("looking in other runs")
	overlap := inspect.Overlap{ProcessIndex: s.Failure.ID.Process, End: s.Failure.Time, MaxEventCount: graph.MaxScanEventCount,
		SuspectPeer: suspectPeer}
	combined, err := s.OpenOverlappingRuns(ctx, overlap)
	if err != nil {
		combined = &inspect.CombinedRuns{Omissions: []string{err.Error()}}
	}
	if combined.Analyzer != nil {
		wider, err := s.explainInCombination(ctx, combined)
		if err = errors.Join(err, combined.Close()); err != nil {
			return nil, err
		}
		if own == nil || s.isImprovement(wider, own) {
			own = wider
		}
	}
	if own == nil {
		if own, err = s.explainFailure(ctx); err != nil {
			return nil, err
		}
	}
	if peer := findSuspectPeer(own); peer != "" && suspectPeer == "" {
		return s.explainWithOtherRuns(ctx, own, peer)
	}
	s.addSearchedRuns(own, combined)
	return own, ctx.Err()
}

// findSuspectPeer returns the address of a decoded peer whose unusual reply no writer of its keys explains, or "".
// A trigger, a view or the logic of an application may then have carried the change from another key.
func findSuspectPeer(explanation *Explanation) string {
	found := explanation.finding
	if found == nil || !found.HasEvidence(finding.DeviatesFromPassing) || len(found.Notes) > 1 {
		return ""
	} else if shown := found.GetShownRequest(); shown != nil && !shown.IsOpaque && (shown.IsSQL() || !shown.HasIndependentKeys()) {
		return shown.Address
	}
	return ""
}

// isImprovement reports whether wider, which includes other runs, says more than own. Quoted calls of another run are no evidence,
// so they displace neither a finding nor the quoted calls of the script's own run.
func (s *search) isImprovement(wider, own *Explanation) bool {
	if wider.Cause == nil || len(wider.OtherRunSteps) == 0 {
		return false
	} else if own.Cause == nil {
		return true
	}
	isInOtherRun := func(step *graph.Step) bool { return step.ID.Process >= len(s.Processes) }
	hasRole := wider.RemoteFailure != nil || slices.ContainsFunc(wider.finding.AccessSteps, isInOtherRun) ||
		slices.ContainsFunc(wider.OtherRunSteps, func(step *graph.Step) bool { return wider.finding.Notes[step.Request] != "" })
	if !hasRole && slices.ContainsFunc(own.Steps, func(step *graph.Step) bool { return !s.IsOwn(step.ID.Process) }) {
		return false
	}
	return own.Cause.Confidence == finding.Unconfirmed || wider.finding.GetTier() <= own.finding.GetTier()
}

// explainRemoteFailure returns runner, the explanation of a script that has started others over SSH. If one of those has failed, and
// nothing but that connection explains the script's own failure, it returns the explanation of the first such failure instead.
func (e *Explainer) explainRemoteFailure(ctx context.Context, runner *Explanation, remoteStarts []inspect.RemoteStart) (*Explanation,
	error) {
	failures := slices.DeleteFunc(e.ListFailures(), func(id causal.AccessID) bool {
		_, endTime := e.GetTimeSpan(id.Process)
		return endTime.After(runner.Failure.Time.Add(activity.LaterMargin)) ||
			!slices.ContainsFunc(remoteStarts, func(remote inspect.RemoteStart) bool {
				isExplained := runner.Cause != nil && runner.Cause.Confidence != finding.Unconfirmed && runner.Cause.Channel != "" &&
					!inspect.MatchPeer(remote.Peer, runner.Cause.Channel)
				return remote.ProcessIndex == e.GetScriptIndex(id.Process) && !isExplained
			})
	})
	if len(failures) == 0 || runner.Failure.IsChosen {
		return runner, nil
	}
	failure, err := e.ReadFailure(ctx, failures[0])
	if err != nil {
		return nil, err
	}
	subject, err := e.StartInvestigation(ctx, failure, graph.CompleteReach)
	if err != nil {
		return nil, err
	}
	remote, err := e.newSearch(subject, nil).explainFailure(ctx)
	if err != nil {
		return nil, err
	}
	remote.Failure, remote.RemoteFailure = runner.Failure, failure
	if name := e.Processes[e.GetScriptIndex(runner.Failure.ID.Process)].Name; !slices.Contains(remote.Scripts, name) {
		remote.Scripts = append(remote.Scripts, name)
	}
	return remote, nil
}

func (s *search) explainInCombination(ctx context.Context, combined *inspect.CombinedRuns) (*Explanation, error) {
	explainer := *s.explainer
	explainer.Reader = &graph.Reader{Analyzer: combined.Analyzer, OnProgress: s.OnProgress}
	subject, err := explainer.StartInvestigation(ctx, s.Failure, graph.CompleteReach)
	if err != nil {
		return nil, err
	}
	combinedSearch := explainer.newSearch(subject, s.passingStarts)
	combinedSearch.isAloneInRun = s.isAloneInRun
	wider, err := combinedSearch.explainFailure(ctx)
	if err == nil {
		wider, err = explainer.explainRemoteFailure(ctx, wider, combined.RemoteStarts)
	}
	if err != nil {
		return nil, err
	}
	isInOwnRun := func(step *graph.Step) bool { return step.ID.Process < len(s.Processes) }
	wider.OtherRunSteps = slices.DeleteFunc(slices.Clone(wider.Steps), isInOwnRun)
	wider.Steps = slices.DeleteFunc(wider.Steps, func(step *graph.Step) bool { return !isInOwnRun(step) })
	if len(wider.OtherRunSteps) == 0 || explainer.Tools.NewTrialRunner == nil {
		return wider, nil
	}
	// The caller locates the other steps, after the combination has been closed.
	return wider, explainer.LocateCode(ctx, &Explanation{Failure: new(*wider.Failure), Steps: wider.OtherRunSteps}, StacksIfQuick)
}

// addSearchedRuns says what the search of other runs covered and what it left out.
func (s *search) addSearchedRuns(explanation *Explanation, combined *inspect.CombinedRuns) {
	const maxNameCount = 5
	addCaveat := func(format string, arguments ...any) {
		explanation.Caveats = append(explanation.Caveats, fmt.Sprintf(format, arguments...))
	}
	if skipped := combined.SkippedRuns; len(skipped) > 0 {
		addCaveat("%s may be related, and were too many or too large to search: %s. seal --runs combines them with this one.",
			display.FormatCount(len(skipped), "more run",
				"more runs"), display.Escape(strings.Join(skipped[:min(len(skipped), maxNameCount)], ", ")))
	}
	if !combined.IsComplete() {
		addCaveat("The search of other runs is incomplete: %s.", s.Formatter.FormatText(strings.Join(combined.Omissions, "; ")))
	}
	if len(combined.Runs) > 0 {
		addCaveat("%s searched too. NAME@RUN is a script of another run.",
			display.FormatCount(len(combined.Runs), "other run was", "other runs were"))
	}
}
