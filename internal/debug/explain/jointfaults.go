package explain

import (
	"context"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/replay/counterfactual"
)

// If two devices reject a change, the script still fails when one of them accepts it. That trial refutes neither error.

// successChange replaces one error by a success.
type successChange struct {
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
func (i *investigation) listSimilarFaults(found *finding) (successes []successChange, isComplete bool) {
	if failed := found.fault.request; failed != nil && !failed.isFile {
		others := i.listSimilarRequestErrors(failed)
		for _, other := range others {
			if changes := i.listChanges(getMainOperation(other), alternative{isSuccess: true}); len(changes) > 0 {
				successes = append(successes, successChange{other.getStart(), changes[0]})
			}
		}
		return successes, len(successes) == len(others)
	}
	isSeen := map[string]bool{found.fault.text: true}
	for _, source := range i.traces {
		for _, call := range slices.Backward(source.errors) {
			if found.fault.socketAccess != 0 && call.Description.IsSocket() && (call.Access == nil || call.GetCall() == unix.SYS_CONNECT) && !isSeen[call.GetTarget()] {
				start := causal.AccessID{Process: call.Process, Number: call.Description.ID.Access}
				successes, isSeen[call.GetTarget()] = append(successes, successChange{start, counterfactual.Changes{SucceededAccesses: []uint64{start.Number}}}), true
			}
		}
	}
	return successes, true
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
			if len(successes) == 0 || i.followChange(ctx, successes[0].start, successes[0].Changes, successes[1:]...).effect == effectPassed {
				return
			}
			outcome := i.followChange(ctx, found.getTrialStart(), *found.bestChanges, successes...)
			if joint = outcome.effect; joint == effectNone || found.isIgnored && outcome.isErrorIgnored {
				return
			}
		}
		found.effect, found.isRefuted, found.isIgnored, found.isJoint = joint, false, false, joint == effectPassed
	})
}
