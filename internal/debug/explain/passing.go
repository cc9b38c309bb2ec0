package explain

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
)

// maxPassingStartCount bounds the starts with which a failure is compared. See journal/passing-starts.md.
const maxPassingStartCount = 10

// contrastWithPassingStarts returns a better explanation than known if a comparison gives one: with the passing starts
// of the script, or else with its own earlier iterations, or else with the values that others sent. Otherwise it
// returns known, with the counts of the comparison.
func (s *search) contrastWithPassingStarts(
	ctx context.Context, known *Explanation, timeout time.Duration,
) (_ *Explanation, err error) {
	isToPeer := func(own *graph.Request) bool { return !own.IsFile && s.IsOwn(own.ID.Process) }
	if s.Failure.IsChosen && !s.Failure.IsReported || !slices.ContainsFunc(s.Observations, isToPeer) {
		return known, nil
	}
	starts, closeStarts, err := s.readPassingStarts(ctx)
	defer func() { err = errors.Join(err, closeStarts()) }()
	if err != nil {
		known.Caveats = append(known.Caveats,
			"Passing starts could not be read: "+s.Formatter.FormatText(err.Error())+".")
		return known, ctx.Err()
	}
	compared, err := s.startComparison(ctx, starts)
	if err != nil {
		return nil, err
	}
	deviations := compared.testDeviations(ctx, known, timeout)
	found, hasOrigin := compared.ExplainDeviations(deviations, known.finding)
	if !hasOrigin {
		if explanation, err := s.searchLastUsers(ctx, starts, deviations, known); explanation != nil || err != nil {
			return explanation, err
		}
	}
	if found == nil {
		compared.addDeviations(known, deviations)
	}
	if !hasOrigin && !known.involvesOtherActor() {
		found = cmp.Or(compared.explainWithoutStarts(ctx, known, deviations, timeout), found)
	}
	if found == nil {
		return known, ctx.Err()
	}
	return s.renderContrast(ctx, compared, found, known)
}

// readPassingStarts returns none for a long script. The caller calls closeStarts, also after an error.
func (s *search) readPassingStarts(ctx context.Context) (starts []*graph.Start, closeStarts func() error, _ error) {
	script, doNothing := s.GetScriptIndex(s.Failure.ID.Process), func() error { return nil }
	if s.OpenPassingStarts == nil || s.CountScriptEvents(script) > graph.MaxQuickEventCount {
		return nil, doNothing, nil
	}
	s.ReportProgress("reading passing starts")
	opened, err := s.OpenPassingStarts(ctx, script, maxPassingStartCount)
	if err != nil {
		return nil, doNothing, err
	}
	starts, err = parallel.MapSlice(ctx, opened.Starts, s.readPassingStart)
	return starts, opened.Close, err
}

// testDeviations returns the deviations from the baseline that known does not explain, after their trials.
func (s *search) testDeviations(ctx context.Context, known *Explanation, timeout time.Duration) []*contrast.Deviation {
	deviations := s.ListDeviations(known.finding)
	if known.involvesOtherActor() { // that explains the request in which it shows
		deviations = slices.DeleteFunc(deviations, func(deviation *contrast.Deviation) bool {
			return known.finding.IsShownIn(deviation.Request)
		})
	}
	s.TestDeviations(ctx, deviations, timeout)
	return deviations
}

// explainWithoutStarts returns a finding that says more than known by the script's earlier iterations, or by a value
// that another script sent. It may return nil. tested are the deviations from the passing starts. If one of them is
// decisive, only the origin of that one says more.
func (s *search) explainWithoutStarts(
	ctx context.Context, known *Explanation, tested []*contrast.Deviation, timeout time.Duration,
) *finding.Finding {
	starts, decisiveIndex := s.Baseline, slices.IndexFunc(tested, (*contrast.Deviation).IsDecisive)
	defer func() { s.Baseline = starts }()
	if !s.SetEarlierIterations(known.finding) {
		// Where no trial can change the reply, as inside SSH, the message may still name its value.
		s.Baseline = starts
		found := s.FindSenderOfValue(known.finding)
		if starts == nil || decisiveIndex < 0 && slices.ContainsFunc(tested, func(other *contrast.Deviation) bool {
			return found.IsShownIn(other.Request)
		}) {
			return found
		}
		return nil
	}
	found, hasOrigin := s.ExplainDeviations(s.testDeviations(ctx, known, timeout), known.finding)
	isUnexplained := known.Cause == nil || known.Cause.Confidence == finding.Unconfirmed
	if decisiveIndex < 0 && (hasOrigin || isUnexplained) || hasOrigin && found.IsShownIn(tested[decisiveIndex].Request) {
		return found
	}
	return nil
}

// mayGainFromContrast reports whether the cause lacks another side, or is a single dependency that no replay has shown
// to decide the failure.
func (x *Explanation) mayGainFromContrast() bool {
	return !x.involvesOtherActor() || x.finding.GetEffect() != finding.EffectPassed &&
		slices.Contains([]finding.Kind{finding.ObservedWrite, finding.EarlyRead, finding.Reordering}, x.finding.Kind) &&
		x.finding.GetTier() > finding.TierLastError
}

// startComparison returns a search with the passing starts, in the combination with other runs if there is one.
func (s *search) startComparison(ctx context.Context, starts []*graph.Start) (compared *search, err error) {
	if s.others == nil || s.others.explainer == nil {
		compared = s.explainer.newSearch(s.Investigation)
	} else if compared, err = s.startCombinedSearch(ctx); err != nil {
		return nil, err
	}
	compared.SetPassingStarts(starts)
	return compared, nil
}

// searchLastUsers returns nil unless one of the last users of a decoded peer is the origin of one of tested. A trigger,
// a view or another URL can carry a change from a key that the script never used.
func (s *search) searchLastUsers(
	ctx context.Context, starts []*graph.Start, tested []*contrast.Deviation, known *Explanation,
) (_ *Explanation, err error) {
	index := slices.IndexFunc(tested, func(deviation *contrast.Deviation) bool {
		shown := deviation.Request
		return deviation.IsUnusual() && (deviation.IsDecisive() || known.finding.IsShownIn(shown)) &&
			!shown.IsOpaque && (shown.IsSQL() || !shown.HasIndependentKeys())
	})
	if index < 0 || s.OpenCausalSet == nil {
		return nil, nil
	}
	wider := &search{Tester: s.Tester, explainer: s.explainer, suspectPeer: tested[index].Request.Address}
	defer func() { err = errors.Join(err, wider.closeOtherRuns()) }()
	if wider.openOtherRuns(ctx).explainer == nil {
		return nil, ctx.Err()
	}
	compared, err := wider.startComparison(ctx, starts)
	if err != nil {
		return nil, err
	}
	deviations := slices.DeleteFunc(compared.ListDeviations(known.finding), func(deviation *contrast.Deviation) bool {
		deviation.Effect = tested[index].Effect
		return deviation.Request.ID != tested[index].Request.ID
	})
	if found, hasOrigin := compared.ExplainDeviations(deviations, known.finding); hasOrigin {
		return wider.renderContrast(ctx, compared, found, known)
	}
	return nil, nil
}

func (s *search) readPassingStart(ctx context.Context, start inspect.PassingStart) (*graph.Start, error) {
	name := start.Analyzer.Processes[start.ProcessIndex].Name
	if start.Run != s.Processes[s.Failure.ID.Process].Script.Run {
		name = "run " + start.Run
	}
	return (&graph.Reader{Analyzer: start.Analyzer}).ReadStart(ctx, name, start.ProcessIndex)
}

// addDeviations adds to known the counts of the deviations that did not replace its cause.
func (s *search) addDeviations(known *Explanation, deviations []*contrast.Deviation) {
	const maxLeadCount = 2
	leadCount := 0
	for _, deviation := range deviations {
		switch {
		case !deviation.IsSignificant():
		case known.finding.IsShownIn(deviation.Request):
			known.finding.AddStatement("%s", s.DescribeDeviation(deviation))
			known.Cause = known.search.renderFinding(known.finding)
		case leadCount < maxLeadCount && (known.Cause == nil || known.Cause.Confidence == finding.Unconfirmed):
			leadCount++
			lead := []finding.Statement{s.DescribeResult(deviation.Request), s.DescribeDeviation(deviation)}
			if !deviation.IsDecisive() {
				lead = append(lead, finding.NewStatement("No replay showed that the failure depends on it."))
			}
			known.Caveats = append(known.Caveats, joinStatements(lead))
		}
	}
}

// renderContrast returns the explanation whose cause is found, a finding of compared. It keeps the suspects of known.
func (s *search) renderContrast(
	ctx context.Context, compared *search, found *finding.Finding, known *Explanation,
) (*Explanation, error) {
	explanation, err := compared.renderFindings(ctx, []*finding.Finding{found})
	if err != nil || explanation.Cause == nil {
		return known, err
	}
	explanation.Suspects, explanation.hasTimedOut = known.Suspects, known.hasTimedOut
	if s.others != nil && s.others.err == nil {
		s.addOmissions(explanation)
	}
	if slices.ContainsFunc(explanation.Steps, s.isInOtherRun) {
		return explanation, s.separateOtherRuns(ctx, explanation, known.Caveats)
	}
	return explanation, nil
}
