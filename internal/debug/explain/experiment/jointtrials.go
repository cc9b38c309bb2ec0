package experiment

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/replay/counterfactual"
)

// If two devices reject a change, the script still fails when one of them accepts it. That trial refutes neither error. The same holds for
// two races.

// inputChange changes inputs of one process from the access start on.
type inputChange struct {
	start causal.AccessID
	counterfactual.Changes
}

// listSimilarRequestErrors returns the last attempts of the script's other requests that have the verb of failed, and failed too.
func (t *Tester) listSimilarRequestErrors(failed *graph.Request) (others []*graph.Request) {
	var successes []*graph.Request
	for _, other := range slices.Backward(t.ByScript[t.GetScriptIndex(failed.ID.Process)]) {
		switch {
		case other.IsFile || len(others) == graph.MaxObservationCount || other.SendTime.After(t.Failure.Time) ||
			!other.HasSameAction(failed) || other.IsSameAttempt(failed):
		case other.ReplyAccess != 0 && !other.IsRefused():
			successes = graph.AppendBounded(successes, other, graph.MaxObservationCount)
		case !slices.ContainsFunc(successes, other.IsSameAttempt) && !slices.ContainsFunc(others, other.IsSameAttempt):
			others = append(others, other)
		}
	}
	return others
}

// listSimilarFaults returns the changes that remove the errors like that of found at other peers or keys. isComplete is false if one
// cannot be replaced.
func (t *Tester) listSimilarFaults(found *finding.Finding) (successes []inputChange, isComplete bool) {
	if failed := found.Fault.Request; failed != nil && !failed.IsFile {
		others := t.listSimilarRequestErrors(failed)
		for _, other := range others {
			if changes := t.listChanges(graph.GetMainOperation(other), finding.Alternative{IsSuccess: true}); len(changes) > 0 {
				successes = append(successes, inputChange{other.GetStart(), changes[0]})
			}
		}
		return successes, len(successes) == len(others)
	} else if found.Fault.SocketAccess != 0 {
		return t.listOtherConnectFaults(found.Fault), true
	}
	return nil, true
}

// listOtherConnectFaults returns the changes that let the script connect to each other network peer that it tried and never reached.
func (t *Tester) listOtherConnectFaults(failed *finding.Fault) (successes []inputChange) {
	lastAttempts := map[string]graph.FailedCall{}
	for _, source := range t.Traces {
		for _, call := range source.Errors {
			isConnect := call.Gap == nil && call.Errno != 0 && call.Description.IsSocket() && call.Description.Family != unix.AF_UNIX &&
				(call.Access == nil || call.Access.Entry.Call == unix.SYS_CONNECT)
			if last, isKnown := lastAttempts[call.GetTarget()]; isConnect && call.GetTarget() != failed.Text &&
				(!isKnown || call.GetTime().After(last.GetTime())) {
				lastAttempts[call.GetTarget()] = call
			}
		}
	}
	for _, target := range slices.Sorted(maps.Keys(lastAttempts)) {
		call := lastAttempts[target]
		if !slices.ContainsFunc(t.ByScript[t.GetScriptIndex(call.Process)], func(later *graph.Request) bool {
			return later.Address == target && later.SendTime.After(call.GetTime())
		}) {
			creation := call.Description.ID.Access
			successes = append(successes, inputChange{causal.AccessID{Process: call.Process, Number: creation},
				counterfactual.Changes{SucceededAccesses: []uint64{creation}}})
		}
	}
	return successes
}

// testFaultsJointly repeats the trial of each refuted fault without the errors like it. The fault stays
// refuted if the script fails in the same way even then, or passes with that fault alone.
func (t *Tester) testFaultsJointly(ctx context.Context, findings []*finding.Finding) {
	refuted := slices.DeleteFunc(slices.Clone(findings), func(found *finding.Finding) bool {
		return found.Fault == nil || !found.HasEvidence(finding.RefutedByTrial) || found.BestChanges == nil
	})
	t.runSeries(ctx, len(refuted), func(ctx context.Context, index int) {
		found := refuted[index]
		successes, isComplete := t.listSimilarFaults(found)
		joint := finding.EffectUnknown
		if isComplete {
			if len(successes) == 0 || t.passesWith(ctx, successes) {
				return
			}
			outcome := t.followChange(ctx, found.GetTrialStart(), *found.BestChanges, successes...)
			if joint = outcome.effect; joint == finding.EffectNone ||
				found.HasEvidence(finding.ExitIndependent) && joint != finding.EffectPassed {
				return
			}
		}
		found.SetTrial(finding.JointTrial, joint)
		found.RemoveEvidence(finding.RefutedByTrial, finding.ExitIndependent)
	})
}

func (t *Tester) passesWith(ctx context.Context, changes []inputChange) bool {
	return t.followChange(ctx, changes[0].start, changes[0].Changes, changes[1:]...).effect == finding.EffectPassed
}

// combineChanges returns the best changes of races, with one change for each reply. It omits, and returns in omitted, the races that do
// not fit into a changed reply.
func (t *Tester) combineChanges(races []*finding.Finding) (changes []inputChange, omitted []*finding.Finding) {
	indexes := map[*graph.Request]int{}
	for _, found := range races {
		if index, isKnown := indexes[found.Subject.Request]; !isKnown || found.Subject.IsFile {
			indexes[found.Subject.Request], changes = len(changes), append(changes, inputChange{found.GetTrialStart(), *found.BestChanges})
		} else if edited := t.editReplyAgain(found, changes[index].Streams[0]); edited != nil {
			changes[index].Streams = slices.Concat(newReplyChange(found.Subject.Request, found.Subject.Received, edited).Streams,
				changes[index].Streams[1:])
		} else {
			omitted = append(omitted, found)
		}
	}
	return changes, omitted
}

// editReplyAgain returns the reply of earlier with the best alternative of found too, or nil.
func (t *Tester) editReplyAgain(found *finding.Finding, earlier counterfactual.StreamChange) []byte {
	if !bytes.Equal(earlier.Old, found.Subject.Received) {
		return nil
	}
	// The recorded order has no reply with both changes, so the copy of the request equals none.
	subject, edited := *found.Subject, *found.Subject.Request
	subject.Request, edited.Sent, edited.Received = &edited, []byte{0}, earlier.New
	if changes := t.listChanges(&subject, found.BestAlternative); len(changes) > 0 {
		return changes[0].Streams[0].New
	}
	return nil
}

// testRacesJointly changes the replies of all races at once, if none ended the failure alone. It credits those without which the script
// does not pass.
func (t *Tester) testRacesJointly(ctx context.Context, findings []*finding.Finding) {
	races := slices.DeleteFunc(slices.Clone(findings), func(found *finding.Finding) bool {
		return found.Fault != nil || !found.IsCycle && found.Kind != finding.ObservedWrite || found.BestChanges == nil ||
			found.HasEvidence(finding.StaleReadUnused)
	})
	slices.SortStableFunc(races, func(first, second *finding.Finding) int {
		return cmp.Or(first.Subject.SendTime.Compare(second.Subject.SendTime), first.GetGenerality()-second.GetGenerality())
	})
	isSameChange := func(first, second *finding.Finding) bool {
		return first.GetTrialStart() == second.GetTrialStart() && first.GetChangedTarget() == second.GetChangedTarget()
	}
	var tested []*finding.Finding
	for _, found := range races {
		if found.GetEffect() >= finding.EffectAvoided {
			return
		} else if !slices.ContainsFunc(tested, func(known *finding.Finding) bool { return isSameChange(known, found) }) {
			tested = append(tested, found)
		}
	}
	_, omitted := t.combineChanges(tested)
	for _, found := range races {
		if slices.ContainsFunc(omitted, func(other *finding.Finding) bool { return other.GetTrialStart() == found.GetTrialStart() }) {
			found.RemoveEvidence(finding.RefutedByTrial) // each value of that reply may fail the script by itself
		}
	}
	if tested = slices.DeleteFunc(tested, func(found *finding.Finding) bool { return slices.Contains(omitted, found) }); len(tested) < 2 {
		return
	}
	t.runSeries(ctx, 1, func(ctx context.Context, _ int) {
		passesWithout := func(avoided []*finding.Finding) bool {
			changes, _ := t.combineChanges(avoided)
			return t.passesWith(ctx, changes)
		}
		// An earlier, harmless race may take the script off its recorded path.
		for !passesWithout(tested) {
			if tested = tested[1:]; len(tested) < 2 {
				return
			}
		}
		for index, current := range tested {
			isNeeded := len(tested) == 2 || !passesWithout(slices.Delete(slices.Clone(tested), index, index+1))
			for _, found := range races {
				if isNeeded && isSameChange(found, current) {
					found.SetTrial(finding.JointTrial, finding.EffectPassed)
					found.RemoveEvidence(finding.RefutedByTrial)
				}
			}
		}
	})
}
