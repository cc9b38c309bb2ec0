package explain

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// otherRuns is the causal set of a failure, which is opened at its first use.
type otherRuns struct {
	*inspect.CombinedRuns
	// explainer is nil unless there is an Analyzer.
	explainer *Explainer
	// subject is nil before startCombinedSearch.
	subject *graph.Investigation
	err     error
}

func (s *search) openOtherRuns(ctx context.Context) *otherRuns {
	if s.others != nil {
		return s.others
	}
	subject := inspect.CausalSubject{ProcessIndex: s.Failure.ID.Process, Message: s.Failure.Summary,
		MaxEventCount: graph.MaxScanEventCount, SuspectPeer: s.suspectPeer}
	if s.Failure.IsChosen {
		subject.Until = s.Failure.Time
	}
	s.ReportProgress("looking in other runs")
	s.others = &otherRuns{}
	if s.others.CombinedRuns, s.others.err = s.OpenCausalSet(ctx, subject); s.others.err == nil &&
		s.others.Analyzer != nil {
		s.others.explainer = new(*s.explainer)
		s.others.explainer.Reader = &graph.Reader{Analyzer: s.others.Analyzer.AlignClocks(), OnProgress: s.OnProgress}
	}
	return s.others
}

// startCombinedSearch requires s.others.explainer. It reads the requests of the combination only once.
func (s *search) startCombinedSearch(ctx context.Context) (_ *search, err error) {
	wider := s.others.explainer
	if s.others.subject == nil {
		if s.others.subject, err = wider.StartInvestigation(ctx, s.Failure.ID, wider.getWidestReach()); err != nil {
			return nil, err
		}
	}
	return wider.newSearch(s.others.subject), nil
}

func (s *search) closeOtherRuns() error {
	if s.cancelPrefetch != nil {
		defer s.cancelPrefetch()
	}
	if s.others == nil || s.others.explainer == nil {
		return nil
	}
	return s.others.Close()
}

// confirmRaceInOtherRuns returns nil unless a replay confirms a race with another run. It precedes the experiments in
// the script's own run if findings, which are ranked, offer neither a quoted error nor another actor: mutating each
// input would take longer, and could show less. It subtracts the time of its experiments from timeout.
func (s *search) confirmRaceInOtherRuns(
	ctx context.Context, findings []*finding.Finding, timeout *time.Duration,
) (*Explanation, error) {
	isStronger := func(found *finding.Finding) bool {
		return found.GetTier() <= finding.TierQuotedError || mayBeFinal(found) || s.namesOtherScript(found)
	}
	if len(s.Observations) == 0 || slices.ContainsFunc(findings, isStronger) || s.openOtherRuns(ctx).explainer == nil {
		return nil, ctx.Err()
	}
	combined, err := s.startCombinedSearch(ctx)
	if err != nil {
		return nil, err
	}
	if findings, err = combined.ListCandidates(ctx); err != nil {
		return nil, err
	}
	wider, err := combined.confirmRace(ctx, slices.DeleteFunc(findings, func(found *finding.Finding) bool {
		return !s.involvesOtherRun(found) || found.Lost != nil && combined.MayWriteAnyKey(found.Lost)
	}), timeout)
	if wider == nil || err != nil {
		return nil, err
	}
	s.addOmissions(wider)
	return wider, s.separateOtherRuns(ctx, wider, nil)
}

// explainWithOtherRuns repeats an investigation together with the starts of other runs that may have influenced the
// script. It returns that explanation if its cause involves one of them, and otherwise own, with what was searched.
func (s *search) explainWithOtherRuns(
	ctx context.Context, own *Explanation, timeout time.Duration,
) (*Explanation, error) {
	if len(s.Observations) == 0 && (own.Cause == nil || own.Cause.Channel == "") {
		return own, nil
	}
	others := s.openOtherRuns(ctx)
	if others.err != nil {
		own.Caveats = append(own.Caveats, "Other runs could not be searched: "+s.Formatter.FormatText(others.err.Error())+".")
		return own, ctx.Err()
	} else if others.explainer == nil {
		s.addOmissions(own)
		return own, nil
	}
	wider, err := s.explainInCombination(ctx, others.explainer, own, timeout)
	if err != nil {
		return nil, err
	}
	if wider != nil && wider.Cause != nil && slices.ContainsFunc(wider.Steps, s.isInOtherRun) &&
		isBetterExplanation(wider, own) {
		s.addOmissions(wider)
		return wider, s.separateOtherRuns(ctx, wider, own.Caveats)
	}
	if own, err = s.removeKnownWriters(ctx, own); err != nil {
		return nil, err
	}
	s.correctDenials(own)
	if s.addOmissions(own); own.Cause == nil || own.Cause.Confidence != finding.Confirmed {
		own.Caveats = append(own.Caveats, "These other runs were also searched: "+formatRuns(others.Runs)+".")
	}
	return own, nil
}

func (s *search) addOmissions(explanation *Explanation) {
	if len(s.others.SkippedRuns) > 0 {
		explanation.Caveats = append(explanation.Caveats,
			"These runs used the same keys, files or peers, and were too large to search with this one: "+
				formatRuns(s.others.SkippedRuns)+".")
	}
	if len(s.others.Omissions) > 0 {
		explanation.Caveats = append(explanation.Caveats,
			"The search of other runs is incomplete: "+s.Formatter.FormatText(strings.Join(s.others.Omissions, "; "))+".")
	}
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

// separateOtherRuns completes an explanation in the combination. Of the caveats on gaps it keeps those in ownCaveats,
// or all if that is nil.
func (s *search) separateOtherRuns(ctx context.Context, wider *Explanation, ownCaveats []string) error {
	wider.OtherRunSteps = slices.DeleteFunc(slices.Clone(wider.Steps), func(step *graph.Step) bool { return !s.isInOtherRun(step) })
	wider.Steps = slices.DeleteFunc(wider.Steps, s.isInOtherRun)
	wider.Caveats = slices.DeleteFunc(wider.Caveats, func(caveat string) bool {
		return strings.Contains(caveat, " may hide requests") && ownCaveats != nil && !slices.Contains(ownCaveats, caveat)
	})
	role := "A listed call is from"
	if s.involvesOtherRun(wider.finding) {
		role = "The cause involves"
	}
	wider.Caveats = append(wider.Caveats, role+" another run. NAME@RUN is a script of that run, and -p accepts that name.")
	// The caller locates the steps of the script's own run, after the combination has been closed.
	mode := StacksIfQuick
	if s.explainer.Tools.NewTrialRunner == nil {
		mode = StacksNever
	}
	return s.others.explainer.LocateCode(ctx, &Explanation{Steps: wider.OtherRunSteps}, mode)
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
func (s *search) explainInCombination(
	ctx context.Context, wider *Explainer, own *Explanation, timeout time.Duration,
) (*Explanation, error) {
	search, err := s.startCombinedSearch(ctx)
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
		isVagueFault := found.Kind == finding.UnknownOutcome &&
			slices.ContainsFunc(found.ListRequests(), func(part *graph.Request) bool {
				return !search.IsOwn(part.ID.Process) && graph.GetMainOperation(part).HasUnknownFootprint()
			})
		return isIrrelevant || isVagueFault || found.Lost != nil && search.MayWriteAnyKey(found.Lost) ||
			!s.involvesOtherRun(found) && !slices.ContainsFunc(found.ContextSteps, s.isInOtherRun)
	})
	if err != nil || len(findings) == 0 {
		return nil, err
	}
	search.Deadline, search.IsCombined = s.Deadline, true
	if wider.ExperimentTimeout == 0 {
		search.Deadline = time.Time{} // the default timeout applies to each of the two searches
	}
	return search.explainFindings(ctx, findings, timeout)
}
