package explain

import (
	"cmp"
	"context"
	"slices"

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
		case other.isFile || len(others) == maxObservationCount || other.sendTime.After(i.failure.Time) || other.formatCallName() != failed.formatCallName() || other.isSameAttempt(failed):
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
	}
	return nil, true
}

// testFaultsJointly repeats the trial of each refuted fault without the errors like it. The fault stays
// refuted if the script fails in the same way even then, or passes with that fault alone.
func (i *investigation) testFaultsJointly(ctx context.Context, findings []*finding) {
	refuted := slices.DeleteFunc(slices.Clone(findings), func(found *finding) bool { return found.fault == nil || !found.isRefuted || found.bestChanges == nil })
	i.runSeries(ctx, len(refuted), func(ctx context.Context, index int) {
		found := refuted[index]
		successes, isComplete := i.listSimilarFaults(found)
		joint := effectUnknown
		if isComplete {
			if len(successes) == 0 || i.passesWith(ctx, successes) {
				return
			}
			outcome := i.followChange(ctx, found.getTrialStart(), *found.bestChanges, successes...)
			if joint = outcome.effect; joint == effectNone || found.isIgnored && joint != effectPassed {
				return
			}
		}
		found.effect, found.isRefuted, found.isIgnored, found.isJoint = joint, false, false, joint == effectPassed
	})
}

func (i *investigation) passesWith(ctx context.Context, changes []inputChange) bool {
	return i.followChange(ctx, changes[0].start, changes[0].Changes, changes[1:]...).effect == effectPassed
}

// testRacesJointly changes the replies of all races at once, if none ended the failure alone. It credits those without which the script does not pass.
func (i *investigation) testRacesJointly(ctx context.Context, findings []*finding) {
	var changes []inputChange
	races := slices.DeleteFunc(slices.Clone(findings), func(found *finding) bool {
		return found.fault != nil || !found.isCycle && found.kind != ObservedWrite || found.bestChanges == nil || found.isDissolved
	})
	slices.SortStableFunc(races, func(first, second *finding) int {
		return cmp.Or(first.subject.sendTime.Compare(second.subject.sendTime), first.getGenerality()-second.getGenerality())
	})
	for _, found := range races {
		if found.effect >= effectAvoided {
			return
		} else if !slices.ContainsFunc(changes, func(known inputChange) bool { return known.start == found.getTrialStart() }) {
			changes = append(changes, inputChange{found.getTrialStart(), *found.bestChanges})
		}
	}
	if len(changes) < 2 {
		return
	}
	i.runSeries(ctx, 1, func(ctx context.Context, _ int) {
		// An earlier, harmless race may take the script off its recorded path.
		for !i.passesWith(ctx, changes) {
			if changes = changes[1:]; len(changes) < 2 {
				return
			}
		}
		for index, change := range changes {
			isNeeded := len(changes) == 2 || !i.passesWith(ctx, slices.Delete(slices.Clone(changes), index, index+1))
			for _, found := range races {
				if isNeeded && found.getTrialStart() == change.start {
					found.effect, found.isRefuted, found.isJoint = effectPassed, false, true
				}
			}
		}
	})
}
