package experiment

import (
	"bytes"
	"context"
	"slices"
	"time"

	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// TestDeviations replays the script with replies of passing starts in place of the result of each of deviations, which
// are latest first, and sets their Effect.
func (t *Tester) TestDeviations(ctx context.Context, deviations []*contrast.Deviation, timeout time.Duration) {
	if len(deviations) == 0 || !t.canRunTrials() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	t.ReportProgress("testing the usual replies by replay")
	t.runSeries(ctx, len(deviations), func(ctx context.Context, index int) { t.testDeviation(ctx, deviations[index]) })
	if len(deviations) > 1 && !t.Baseline.IsOfIterations() &&
		!slices.ContainsFunc(deviations, (*contrast.Deviation).IsDecisive) {
		t.runSeries(ctx, 1, func(ctx context.Context, _ int) { t.testDeviationsJointly(ctx, deviations) })
	}
}

func (t *Tester) testDeviation(ctx context.Context, deviation *contrast.Deviation) {
	subject := deviation.Request
	isSend := func(write finding.ChangedWrite) bool {
		changed := t.FindRequest(write)
		return changed != nil && !changed.IsFile
	}
	isNewWork := func(added newRequest) bool { return !bytes.Equal(added.sent, subject.Sent) }
	for _, passing := range listPassingReplies(subject, deviation.Counterparts) {
		outcome := t.runChange(ctx, subject.GetStart(), newReplyChange(subject, subject.Received, passing))
		if outcome.effect == finding.EffectPassed && (deviation.IsUnusual() || !t.hasEndedEarly(subject, &outcome)) {
			deviation.Effect = contrast.EffectPassed
			return
		} else if outcome.effect == finding.EffectAvoided && t.Baseline.IsOfIterations() { // such a loop may never end
			deviation.Effect = contrast.EffectAvoided
			return
		} else if slices.ContainsFunc(outcome.writes, isSend) || slices.ContainsFunc(outcome.newRequests, isNewWork) {
			deviation.Effect = contrast.EffectOtherRequests
		}
	}
}

// testDeviationsJointly gives the script all replies of one passing start, and then restores the recorded ones for as
// long as it still passes. That finds values which are wrong only beside each other, as in an audit.
func (t *Tester) testDeviationsJointly(ctx context.Context, deviations []*contrast.Deviation) {
	donor, changes := deviations[0].Counterparts[0].Start, map[*contrast.Deviation]inputChange{}
	var needed []*contrast.Deviation
	for _, deviation := range slices.Backward(deviations) {
		subject := deviation.Request
		counterparts := slices.DeleteFunc(slices.Clone(deviation.Counterparts), func(other contrast.Counterpart) bool {
			return other.Start != donor
		})
		for _, passing := range listPassingReplies(subject, counterparts) {
			changes[deviation] = inputChange{subject.GetStart(), newReplyChange(subject, subject.Received, passing)}
			needed = append(needed, deviation)
		}
	}
	passesWith := func(changed []*contrast.Deviation) bool {
		var all []inputChange
		for _, deviation := range changed {
			all = append(all, changes[deviation])
		}
		outcome := t.followChange(ctx, all[0].start, all[0].Changes, all[1:]...)
		return outcome.effect == finding.EffectPassed && !t.hasEndedEarly(changed[0].Request, &outcome)
	}
	if len(needed) < 2 || !passesWith(needed) {
		return
	}
	for index := len(needed) - 1; index >= 0 && len(needed) > 2; index-- {
		if rest := slices.Delete(slices.Clone(needed), index, index+1); passesWith(rest) {
			needed = rest
		}
	}
	if ctx.Err() == nil { // a trial that did not run does not show that its change is needed
		for _, deviation := range needed {
			deviation.Effect = contrast.EffectPassedJointly
		}
	}
}

// listPassingReplies returns the distinct adapted replies of the first few counterparts of subject.
func listPassingReplies(subject *graph.Request, counterparts []contrast.Counterpart) (replies [][]byte) {
	const maxReplyCount, maxCounterpartCount = 2, 6
	if subject.IsEncrypted || subject.Received == nil && subject.HasReply() {
		return nil
	}
	for _, other := range counterparts[:min(len(counterparts), maxCounterpartCount)] {
		adapted := other.AdaptReply()
		isEqual := func(known []byte) bool { return bytes.Equal(known, adapted) }
		if len(adapted) > 0 && len(replies) < maxReplyCount && !isEqual(subject.Received) &&
			!slices.ContainsFunc(replies, isEqual) {
			replies = append(replies, adapted)
		}
	}
	return replies
}
