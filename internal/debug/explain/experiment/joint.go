package experiment

import (
	"cmp"
	"context"
	"slices"

	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// If two devices reject a change, the script still fails when one of them accepts it. That trial refutes neither error.
// The same holds for two races.

// minimizeChanges returns a subset of two or more changes with which the script passes, and from which none can be left out.
// It returns nil if the script does not pass with all of them.
func (t *Tester) minimizeChanges(ctx context.Context, changes []fact.Change) ([]fact.Change, trialOutcome) {
	if len(changes) < 2 {
		return nil, trialOutcome{}
	}
	best := t.followChange(ctx, changes...)
	// The change of an earlier, harmless race may take the script off its recorded path.
	slices.SortStableFunc(changes, func(first, second fact.Change) int {
		return cmp.Or(first.Start.Process-second.Start.Process, cmp.Compare(first.Start.Number, second.Start.Number))
	})
	for best.effect != finding.EffectPassed && len(changes) > 2 {
		changes = changes[1:]
		best = t.followChange(ctx, changes...)
	}
	if best.effect != finding.EffectPassed {
		return nil, best
	}
	for index := len(changes) - 1; index >= 0 && len(changes) > 1; index-- {
		rest := slices.Delete(slices.Clone(changes), index, index+1)
		if outcome := t.followChange(ctx, rest...); outcome.effect == finding.EffectPassed {
			changes, best = rest, outcome
		}
	}
	if ctx.Err() != nil { // a trial that did not run does not show that its change is needed
		return nil, trialOutcome{}
	}
	return changes, best
}

// testJointly makes the best changes of all findings at once, and credits those without which the script does not pass.
func (t *Tester) testJointly(ctx context.Context, findings []*finding.Finding) {
	tested := slices.DeleteFunc(slices.Clone(findings), func(found *finding.Finding) bool {
		return found.BestChanges == nil || found.HasEvidence(finding.StaleReadUnused, finding.UsualInPassing)
	})
	faults := slices.DeleteFunc(slices.Clone(tested), func(found *finding.Finding) bool { return found.Fault == nil })
	values := slices.DeleteFunc(tested, func(found *finding.Finding) bool { return found.Fault != nil })
	t.runSeries(ctx, 2, func(ctx context.Context, index int) {
		group := [][]*finding.Finding{faults, values}[index]
		changes, combined := t.combineChanges(group)
		needed, outcome := t.minimizeChanges(ctx, append(changes, t.listSimilarErrors(group)...))
		if len(changes) == 1 && len(combined) > 1 && needed == nil {
			needed, outcome = changes, t.followChange(ctx, changes...)
		}
		for _, found := range combined {
			isNeeded := slices.ContainsFunc(needed, func(change fact.Change) bool { return change.Start == found.BestChanges.Start })
			if isNeeded && outcome.effect == finding.EffectPassed {
				found.SetTrial(finding.MutationTrial, outcome.effect, outcome.replay)
			}
		}
	})
}

// combineChanges returns one change for each request of findings, and the findings whose changes are part of those.
func (t *Tester) combineChanges(findings []*finding.Finding) (changes []fact.Change, combined []*finding.Finding) {
	for _, found := range findings {
		index := slices.IndexFunc(changes, func(change fact.Change) bool { return change.Start == found.BestChanges.Start })
		if index < 0 {
			changes, combined = append(changes, *found.BestChanges), append(combined, found)
		} else if edited := t.editReplyAgain(found, changes[index], combined); edited != nil {
			changes[index].Changes, combined = newReplyChange(found.Subject.Request, found.Subject.Received, edited),
				append(combined, found)
		}
	}
	return changes, combined
}

// editReplyAgain returns the reply of earlier with the best alternative of found too, if that changes another value. It may return nil.
func (t *Tester) editReplyAgain(found *finding.Finding, earlier fact.Change, combined []*finding.Finding) []byte {
	if found.Fault != nil || earlier.Donor != nil || found.BestChanges.Donor != nil || len(earlier.Streams) != 1 ||
		slices.ContainsFunc(combined, func(other *finding.Finding) bool { return other.GetChangedTarget() == found.GetChangedTarget() }) {
		return nil
	}
	// The recorded order has no reply with both changes, so the copy of the request equals none.
	subject, edited := *found.Subject, *found.Subject.Request
	subject.Request, edited.Sent, edited.Received = &edited, []byte{0}, earlier.Streams[0].New
	if changes := t.listChanges(&subject, found.BestAlternative); len(changes) > 0 {
		return changes[0].Streams[0].New
	}
	return nil
}

// listSimilarErrors returns a success for each further request of the script that failed like one of faults.
// A script that works on many devices has more of those than are kept as findings.
func (t *Tester) listSimilarErrors(faults []*finding.Finding) (successes []fact.Change) {
	var listed []*graph.Request
	for _, found := range faults {
		if found.Fault != nil && found.Fault.Request != nil {
			listed = append(listed, found.Fault.Request)
		}
	}
	for _, other := range t.Observations {
		if other.IsFile || !slices.ContainsFunc(listed, other.HasSameAction) || slices.ContainsFunc(listed, other.IsSameAttempt) {
			continue
		}
		listed = append(listed, other)
		if other.HasReply() && !other.IsRefused() {
			continue
		}
		if changes := t.listChanges(graph.GetMainOperation(other), finding.Alternative{IsSuccess: true}); len(changes) > 0 {
			successes = append(successes, newChange(other, changes[0]))
		}
	}
	return successes
}
