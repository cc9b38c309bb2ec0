package explain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// explainWithOtherRuns repeats an investigation together with the starts of other runs that may have influenced the
// script. It returns that explanation if its cause involves one of them, and otherwise own, with what was searched.
func (s *search) explainWithOtherRuns(ctx context.Context, own *Explanation) (*Explanation, error) {
	if len(s.Observations) == 0 && (own.Cause == nil || own.Cause.Channel == "") {
		return own, nil
	}
	subject := inspect.CausalSubject{ProcessIndex: s.Failure.ID.Process, Message: s.Failure.Summary,
		MaxEventCount: graph.MaxScanEventCount}
	if s.Failure.IsChosen {
		subject.Until = s.Failure.Time
	}
	s.ReportProgress("looking in other runs")
	combined, err := s.OpenCausalSet(ctx, subject)
	if err != nil {
		own.Caveats = append(own.Caveats, "Other runs could not be searched: "+s.Formatter.FormatText(err.Error())+".")
		return own, ctx.Err()
	}
	best := own
	if combined.Analyzer != nil {
		best, err = s.selectExplanation(ctx, combined, own)
		if err = errors.Join(err, combined.Close()); err != nil {
			return nil, err
		}
	}
	if len(combined.SkippedRuns) > 0 {
		best.Caveats = append(best.Caveats,
			"These runs used the same keys, files or peers, and were too large to search with this one: "+
				formatRuns(combined.SkippedRuns)+".")
	}
	if len(combined.Omissions) > 0 {
		best.Caveats = append(best.Caveats,
			"The search of other runs is incomplete: "+s.Formatter.FormatText(strings.Join(combined.Omissions, "; "))+".")
	}
	return best, nil
}

func formatRuns(runs []string) string {
	const maxNameCount = 5
	runs = slices.Compact(slices.Sorted(slices.Values(runs)))
	text := display.Escape(strings.Join(runs[:min(len(runs), maxNameCount)], ", "))
	if len(runs) > maxNameCount {
		text += fmt.Sprintf(" and %d more", len(runs)-maxNameCount)
	}
	return text
}

// selectExplanation returns the better of own and the explanation in combined.
func (s *search) selectExplanation(
	ctx context.Context, combined *inspect.CombinedRuns, own *Explanation,
) (*Explanation, error) {
	explainer := *s.explainer
	explainer.Reader = &graph.Reader{Analyzer: combined.Analyzer.AlignClocks(), OnProgress: s.OnProgress}
	wider, err := s.explainInCombination(ctx, &explainer, own)
	if err != nil {
		return nil, err
	}
	if wider == nil || wider.Cause == nil || !slices.ContainsFunc(wider.Steps, s.isInOtherRun) || !isBetterExplanation(wider, own) {
		if own.Cause == nil || own.Cause.Confidence != finding.Confirmed {
			own.Caveats = append(own.Caveats, "These other runs were also searched: "+formatRuns(combined.Runs)+".")
		}
		return own, nil
	}
	wider.OtherRunSteps = slices.DeleteFunc(slices.Clone(wider.Steps), func(step *graph.Step) bool { return !s.isInOtherRun(step) })
	wider.Steps = slices.DeleteFunc(wider.Steps, s.isInOtherRun)
	wider.Caveats = slices.DeleteFunc(wider.Caveats, func(caveat string) bool {
		return strings.Contains(caveat, " may hide requests") && !slices.Contains(own.Caveats, caveat)
	})
	role := "A listed call is from"
	if s.involvesOtherRun(wider.finding) {
		role = "The cause involves"
	}
	wider.Caveats = append(wider.Caveats, role+" another run. NAME@RUN is a script of that run, and -p accepts that name.")
	// The caller locates the steps of the script's own run, after the combination has been closed.
	mode := StacksIfQuick
	if explainer.Tools.NewTrialRunner == nil {
		mode = StacksNever
	}
	return wider, explainer.LocateCode(ctx, &Explanation{Steps: wider.OtherRunSteps}, mode)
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
func (s *search) explainInCombination(ctx context.Context, wider *Explainer, own *Explanation) (*Explanation, error) {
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
