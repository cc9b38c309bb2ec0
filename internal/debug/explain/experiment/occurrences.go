package experiment

import (
	"context"
	"slices"

	"reprise/internal/debug/explain/detect"
	"reprise/internal/debug/explain/finding"
)

// selectOccurrence takes ranked findings. If the first cycle among them has not ended the failure and has recurred, it
// tests the other occurrences, and adds those that do. Unless anything singles one out, that cycle is only a suspect.
func (t *Tester) selectOccurrence(
	ctx context.Context, findings []*finding.Finding, runsTrials bool,
) []*finding.Finding {
	index := slices.IndexFunc(findings, func(found *finding.Finding) bool { return found.IsCycle && found.Final != nil })
	if index < 0 || findings[0].GetEffect() == finding.EffectPassed &&
		(index == 0 || findings[0].Kind != finding.ObservedWrite) {
		return findings
	}
	first := findings[index]
	others := t.ListOtherOccurrences(ctx, first)
	if len(others) == 0 {
		return findings
	}
	if named := t.FindNamedOccurrence(append([]*finding.Finding{first}, others...)); named != nil {
		named.AddEvidence(finding.AccountsForMessage)
		others = slices.DeleteFunc(others, func(other *finding.Finding) bool { return other != named })
	}
	for _, other := range others {
		other.SetEvidence(finding.LastObservation, first.HasEvidence(finding.LastObservation))
		other.SetEvidence(finding.QuotedInMessage, first.HasEvidence(finding.QuotedInMessage))
	}
	if runsTrials && ctx.Err() == nil {
		markUntested(others)
		t.runExperiments(ctx, others)
	}
	isSingledOut := func(found *finding.Finding) bool {
		return found.GetEffect() >= finding.EffectAvoided || found.HasEvidence(finding.AccountsForMessage)
	}
	if !isSingledOut(first) && !detect.IsCounterUpdate(first) {
		first.AddAssumption(finding.Unconfirmed,
			"This race recurred there, and no evidence shows that this occurrence mattered.")
	}
	others = slices.DeleteFunc(others, func(other *finding.Finding) bool { return !isSingledOut(other) })
	if isSingledOut(first) {
		index++
	}
	findings = slices.Insert(findings, index, others...)
	t.RankFindings(findings)
	return findings
}

// passesWithRace reports whether the value other.Control, which still has the effect of the race, does as much to the
// failure as other has done. That trial then says nothing about the race.
func (t *findingTest) passesWithRace(ctx context.Context, other finding.Alternative, effect finding.Effect) bool {
	if other.Control == nil || effect < finding.EffectAvoided {
		return false
	}
	changes := t.listChanges(t.found.Subject, finding.Alternative{Value: other.Control, Restored: t.found.Final})
	if len(changes) == 0 {
		return false
	}
	controlEffect := t.runChange(ctx, t.found.GetTrialStart(), changes[0]).effect
	t.isRaceTolerated = t.isRaceTolerated || controlEffect == finding.EffectPassed
	return controlEffect >= effect || ctx.Err() != nil
}
