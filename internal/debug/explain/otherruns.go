package explain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// explainWithOtherRuns repeats an investigation together with the runs that used the same peers while the
// script ran. It returns that explanation if its cause involves one of them, and otherwise adds a caveat to own.
func (s *search) explainWithOtherRuns(ctx context.Context, own *Explanation) (*Explanation, error) {
	overlap := inspect.Overlap{End: s.Failure.Time, MaxEventCount: graph.MaxScanEventCount}
	overlap.Start, _ = s.GetTimeSpan(s.GetScriptIndex(s.Failure.ID.Process))
	for _, observed := range s.Observations {
		if observed.IsFile {
			overlap.Host = s.Processes[s.Failure.ID.Process].Script.Host
		} else if !slices.Contains(overlap.Peers, observed.Address) {
			overlap.Peers = append(overlap.Peers, observed.Address)
		}
	}
	if own.Cause != nil && own.Cause.Channel != "" && own.finding.Subject == nil && !slices.Contains(overlap.Peers, own.Cause.Channel) {
		overlap.Peers = append(overlap.Peers, own.Cause.Channel) // of a connect
	}
	// Only the runs that used the peer during a wait can have had a request in flight, and the number of searched runs is bounded.
	if own.Cause != nil && own.Cause.Kind == finding.Timeout && own.finding.UnblockedWait != nil {
		if waited := own.finding.UnblockedWait; waited.Request != nil && !waited.Request.IsFile && waited.AttemptCount == 1 &&
			!waited.Request.WaitsForMessage() {
			overlap.Start, overlap.End = waited.Start.Add(-time.Second), waited.End
			overlap.Peers, overlap.Host = []string{waited.Request.Address}, ""
		}
	}
	overlap.ChecksClocks = own.Cause != nil && (own.Cause.Kind == finding.ExternalWrite ||
		own.finding.Fault != nil && own.finding.Fault.Request != nil && own.finding.Fault.Request.IsConflict())
	if len(overlap.Peers) == 0 && overlap.Host == "" {
		return own, nil
	}
	s.ReportProgress("looking in overlapping runs")
	combined, err := s.OpenOverlappingRuns(ctx, overlap)
	if err != nil {
		own.Caveats = append(own.Caveats, "Other runs could not be searched: "+s.Formatter.FormatText(err.Error())+".")
		return own, ctx.Err()
	}
	if len(combined.SkippedRuns) > 0 {
		own.Caveats = append(own.Caveats,
			"These runs used the same peers or host at the time, and were too many or too large to search: "+display.Escape(strings.Join(combined.SkippedRuns, ", "))+
				". seal --runs combines them with this one.")
	}
	if !combined.IsComplete() {
		own.Caveats = append(own.Caveats,
			"The search of other runs is incomplete: "+s.Formatter.FormatText(strings.Join(combined.Omissions, "; "))+".")
	}
	if combined.Analyzer == nil {
		return own, nil
	}
	wider, err := s.explainInCombination(ctx, combined.Analyzer, own)
	if err = errors.Join(err, combined.Close()); err != nil {
		return nil, err
	}
	runs := display.Escape(strings.Join(combined.Runs, ", "))
	if wider == nil || wider.Cause == nil || !slices.ContainsFunc(wider.Steps, s.isInOtherRun) || !isBetterExplanation(wider, own) {
		if own.Cause == nil || own.Cause.Confidence != finding.Confirmed {
			own.Caveats = append(own.Caveats, "These overlapping runs were also searched: "+runs+".")
		}
		return own, nil
	}
	wider.OtherRunSteps = slices.DeleteFunc(slices.Clone(wider.Steps), func(step *graph.Step) bool { return !s.isInOtherRun(step) })
	wider.Steps = slices.DeleteFunc(wider.Steps, s.isInOtherRun)
	wider.Scripts = slices.DeleteFunc(wider.Scripts, func(name string) bool {
		return !slices.ContainsFunc(s.ListProcessIndexes(), func(index int) bool { return s.Processes[index].Name == name })
	})
	wider.Caveats = slices.DeleteFunc(wider.Caveats, func(caveat string) bool {
		return strings.Contains(caveat, " may hide requests") && !slices.Contains(own.Caveats, caveat)
	})
	role := "A listed call is from"
	if s.involvesOtherRun(wider.finding) {
		role = "The cause involves"
	}
	wider.Caveats = append(wider.Caveats, fmt.Sprintf(
		"%s another run, found among %s. NAME@RUN is a script of that run, and seal --runs combines the runs for a replay of both.",
		role, runs))
	return wider, nil
}

// involvesOtherRun reports whether a finding in combined runs gives a role to a call of another run. Its ContextSteps have none.
func (s *search) involvesOtherRun(found *finding.Finding) bool {
	return slices.ContainsFunc(found.ListRequests(), func(part *graph.Request) bool { return part.ID.Process >= len(s.Processes) }) ||
		slices.ContainsFunc(found.AccessSteps, s.isInOtherRun)
}

func (s *search) isInOtherRun(step *graph.Step) bool { return step.ID.Process >= len(s.Processes) }

// isBetterExplanation reports whether the cause in other runs has stronger evidence. On a busy peer something
// always precedes the failure there, so that alone counts only if experiments were impossible and the run itself has no cause.
func isBetterExplanation(wider, own *Explanation) bool {
	if tier := wider.finding.GetTier(); tier >= finding.TierLast {
		// That some other value of a constant input ends the failure says less than a cycle on a later one.
		isUnexplained := own.Cause == nil || own.Cause.Confidence == finding.Unconfirmed ||
			own.Cause.Kind == finding.UnexpectedValue && wider.finding.IsCycle
		isSameRead := own.Cause != nil && own.finding.Subject != nil && wider.finding.Subject != nil &&
			own.finding.Subject.ID == wider.finding.Subject.ID
		return isSameRead && own.Cause.Kind == finding.ExternalWrite && tier <= finding.TierPreceding ||
			tier == finding.TierLast && isUnexplained && wider.finding.Subject != nil
	}
	return own.Cause == nil || wider.finding.GetTier() <= own.finding.GetTier() || wider.finding.Fault != nil ||
		own.Cause.Kind == finding.ExternalWrite
}

// explainInCombination returns nil unless a finding has a request of another run.
func (s *search) explainInCombination(ctx context.Context, combined *inspect.Analyzer, own *Explanation) (*Explanation, error) {
	wider := *s.explainer
	wider.Reader = &graph.Reader{Analyzer: combined.AlignClocks(), OnProgress: s.OnProgress}
	reaches := wider.listReaches()
	search, err := wider.startSearch(ctx, s.Failure.ID, reaches[len(reaches)-1])
	if err != nil {
		return nil, err
	}
	findings, err := search.ListCandidates(ctx)
	findings = slices.DeleteFunc(findings, func(found *finding.Finding) bool {
		// The calls of other runs beside a fault matter only if that fault is the cause.
		if own.Cause != nil && own.finding.Fault != nil && found.Fault != nil && own.finding.Fault.ID == found.Fault.ID {
			search.AddPeerContext(found)
		} else {
			found.ContextSteps = nil
		}
		// A reply on which the failure does not depend stays irrelevant, whoever influenced it. After mutations alone, a trial must show
		// otherwise.
		index := slices.IndexFunc(s.Observations, func(own *graph.Request) bool {
			return found.Fault == nil && found.Subject != nil && own.ID == found.Subject.ID && s.Effects[own] == finding.EffectNone
		})
		isIrrelevant := index >= 0 && s.HasOtherWriter(graph.GetMainOperation(s.Observations[index]))
		found.SetEvidence(finding.LastObservation, found.HasEvidence(finding.LastObservation) &&
			(index < 0 || !graph.IsFaithful(found.Subject) || found.Subject.Received == nil || found.Subject.HasEmptyResult()))
		// Among the requests of many runs, some request always has unknown effects.
		return isIrrelevant || found.Lost != nil && search.MayWriteAnyKey(found.Lost) ||
			!s.involvesOtherRun(found) && !slices.ContainsFunc(found.ContextSteps, s.isInOtherRun)
	})
	if err != nil || len(findings) == 0 {
		return nil, err
	}
	search.Deadline, search.IsCombined = s.Deadline, true
	return search.explainFindings(ctx, findings, wider.getExperimentTimeout(s.Failure.ID.Process))
}
