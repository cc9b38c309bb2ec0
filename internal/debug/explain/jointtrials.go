package explain

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/replay/counterfactual"
)

// If two devices reject a change, the script still fails when one of them accepts it. That trial refutes neither error. The same holds for two races.

// inputChange changes inputs of one process from the access start on.
type inputChange struct {
	start causal.AccessID
	counterfactual.Changes
}

// listSimilarRequestErrors returns the last attempts of the script's other requests that have the verb of failed, and failed too.
func (i *investigation) listSimilarRequestErrors(failed *request) (others []*request) {
	var successes []*request
	for _, other := range slices.Backward(i.byScript[i.GetScriptIndex(failed.id.Process)]) {
		switch {
		case other.isFile || len(others) == maxObservationCount || other.sendTime.After(i.failure.Time) || !other.hasSameAction(failed) || other.isSameAttempt(failed):
		case other.replyAccess != 0 && !other.isRefused():
			successes = appendBounded(successes, other, maxObservationCount)
		case !slices.ContainsFunc(successes, other.isSameAttempt) && !slices.ContainsFunc(others, other.isSameAttempt):
			others = append(others, other)
		}
	}
	return others
}

// listSimilarFaults returns the changes that remove the errors like that of found at other peers or keys. isComplete is false if one cannot be replaced.
func (i *investigation) listSimilarFaults(found *finding) (successes []inputChange, isComplete bool) {
	if failed := found.fault.request; failed != nil && !failed.isFile {
		others := i.listSimilarRequestErrors(failed)
		for _, other := range others {
			if changes := i.listChanges(getMainOperation(other), alternative{isSuccess: true}); len(changes) > 0 {
				successes = append(successes, inputChange{other.getStart(), changes[0]})
			}
		}
		return successes, len(successes) == len(others)
	} else if found.fault.socketAccess != 0 {
		return i.listOtherConnectFaults(found.fault), true
	}
	return nil, true
}

// listOtherConnectFaults returns the changes that let the script connect to each other network peer that it tried and never reached.
func (i *investigation) listOtherConnectFaults(failed *fault) (successes []inputChange) {
	lastAttempts := map[string]failedCall{}
	for _, source := range i.traces {
		for _, call := range source.errors {
			isConnect := call.Gap == nil && call.errno != 0 && call.Description.IsSocket() && call.Description.Family != unix.AF_UNIX && (call.Access == nil || call.Access.Entry.Call == unix.SYS_CONNECT)
			if last, isKnown := lastAttempts[call.GetTarget()]; isConnect && call.GetTarget() != failed.text && (!isKnown || call.GetTime().After(last.GetTime())) {
				lastAttempts[call.GetTarget()] = call
			}
		}
	}
	for _, target := range slices.Sorted(maps.Keys(lastAttempts)) {
		call := lastAttempts[target]
		if !slices.ContainsFunc(i.byScript[i.GetScriptIndex(call.Process)], func(later *request) bool { return later.address == target && later.sendTime.After(call.GetTime()) }) {
			creation := call.Description.ID.Access
			successes = append(successes, inputChange{causal.AccessID{Process: call.Process, Number: creation}, counterfactual.Changes{SucceededAccesses: []uint64{creation}}})
		}
	}
	return successes
}

// testFaultsJointly repeats the trial of each refuted fault without the errors like it. The fault stays
// refuted if the script fails in the same way even then, or passes with that fault alone.
func (i *investigation) testFaultsJointly(ctx context.Context, findings []*finding) {
	refuted := slices.DeleteFunc(slices.Clone(findings), func(found *finding) bool {
		return found.fault == nil || !found.hasEvidence(refutedByTrial) || found.bestChanges == nil
	})
	i.runSeries(ctx, len(refuted), func(ctx context.Context, index int) {
		found := refuted[index]
		successes, isComplete := i.listSimilarFaults(found)
		joint := effectUnknown
		if isComplete {
			if len(successes) == 0 || i.passesWith(ctx, successes) {
				return
			}
			outcome := i.followChange(ctx, found.getTrialStart(), *found.bestChanges, successes...)
			if joint = outcome.effect; joint == effectNone || found.hasEvidence(exitIndependent) && joint != effectPassed {
				return
			}
		}
		found.setTrial(jointTrial, joint)
		found.removeEvidence(refutedByTrial, exitIndependent)
	})
}

func (i *investigation) passesWith(ctx context.Context, changes []inputChange) bool {
	return i.followChange(ctx, changes[0].start, changes[0].Changes, changes[1:]...).effect == effectPassed
}

// getChangedTarget returns the footprint whose value the best trial of a race changed. One reply may have several.
func (f *finding) getChangedTarget() string {
	return cmp.Or(f.bestAlternative.restored, f.bestAlternative.undone, f.subject).target
}

// combineChanges returns the best changes of races, with one change for each reply. It omits, and returns in omitted, the races that do not fit into a changed reply.
func (i *investigation) combineChanges(races []*finding) (changes []inputChange, omitted []*finding) {
	indexes := map[*request]int{}
	for _, found := range races {
		if index, isKnown := indexes[found.subject.request]; !isKnown || found.subject.isFile {
			indexes[found.subject.request], changes = len(changes), append(changes, inputChange{found.getTrialStart(), *found.bestChanges})
		} else if edited := i.editReplyAgain(found, changes[index].Streams[0]); edited != nil {
			changes[index].Streams = slices.Concat(newReplyChange(found.subject.request, found.subject.received, edited).Streams, changes[index].Streams[1:])
		} else {
			omitted = append(omitted, found)
		}
	}
	return changes, omitted
}

// editReplyAgain returns the reply of earlier with the best alternative of found too, or nil.
func (i *investigation) editReplyAgain(found *finding, earlier counterfactual.StreamChange) []byte {
	if !bytes.Equal(earlier.Old, found.subject.received) {
		return nil
	}
	// The recorded order has no reply with both changes, so the copy of the request equals none.
	subject, edited := *found.subject, *found.subject.request
	subject.request, edited.sent, edited.received = &edited, []byte{0}, earlier.New
	if changes := i.listChanges(&subject, found.bestAlternative); len(changes) > 0 {
		return changes[0].Streams[0].New
	}
	return nil
}

// testRacesJointly changes the replies of all races at once, if none ended the failure alone. It credits those without which the script does not pass.
func (i *investigation) testRacesJointly(ctx context.Context, findings []*finding) {
	races := slices.DeleteFunc(slices.Clone(findings), func(found *finding) bool {
		return found.fault != nil || !found.isCycle && found.kind != ObservedWrite || found.bestChanges == nil || found.hasEvidence(staleReadUnused)
	})
	slices.SortStableFunc(races, func(first, second *finding) int {
		return cmp.Or(first.subject.sendTime.Compare(second.subject.sendTime), first.getGenerality()-second.getGenerality())
	})
	isSameChange := func(first, second *finding) bool {
		return first.getTrialStart() == second.getTrialStart() && first.getChangedTarget() == second.getChangedTarget()
	}
	var tested []*finding
	for _, found := range races {
		if found.getEffect() >= effectAvoided {
			return
		} else if !slices.ContainsFunc(tested, func(known *finding) bool { return isSameChange(known, found) }) {
			tested = append(tested, found)
		}
	}
	_, omitted := i.combineChanges(tested)
	for _, found := range races {
		if slices.ContainsFunc(omitted, func(other *finding) bool { return other.getTrialStart() == found.getTrialStart() }) {
			found.removeEvidence(refutedByTrial) // each value of that reply may fail the script by itself
		}
	}
	if tested = slices.DeleteFunc(tested, func(found *finding) bool { return slices.Contains(omitted, found) }); len(tested) < 2 {
		return
	}
	i.runSeries(ctx, 1, func(ctx context.Context, _ int) {
		passesWithout := func(avoided []*finding) bool {
			changes, _ := i.combineChanges(avoided)
			return i.passesWith(ctx, changes)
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
					found.setTrial(jointTrial, effectPassed)
					found.removeEvidence(refutedByTrial)
				}
			}
		}
	})
}
