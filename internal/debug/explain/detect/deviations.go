package detect

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/display"
)

// A result that differs from those of the passing starts is a suspect. It becomes the cause only if the script passes
// in a replay with a passing reply, or if another detector has already linked it to the failure.

// SetPassingStarts sets Baseline. starts are those of the failing script.
func (d *FailureDetector) SetPassingStarts(starts []*graph.Start) {
	script := d.GetScriptIndex(d.Failure.ID.Process)
	d.Baseline = contrast.NewBaseline(d.Processes[script].Argv, d.listComparedRequests(), starts)
}

// SetEarlierIterations sets Baseline to the earlier iterations of the loop in which the script failed, and reports
// whether there is one. known is the cause so far, or nil.
func (d *FailureDetector) SetEarlierIterations(known *finding.Finding) bool {
	d.Baseline = nil
	if last := d.findLastResult(known); last != nil {
		d.Baseline = contrast.NewLoopBaseline(d.Graph, d.listComparedRequests(), last)
	}
	return d.Baseline != nil
}

// listComparedRequests returns the requests of the failing script to peers, up to a chosen access.
func (d *FailureDetector) listComparedRequests() []*graph.Request {
	requests := slices.Clone(d.ByScript[d.GetScriptIndex(d.Failure.ID.Process)])
	return slices.DeleteFunc(requests, func(own *graph.Request) bool {
		return own.IsFile || d.Failure.IsChosen && own.SendTime.After(d.Failure.Time)
	})
}

// findLastResult returns the script's request to a peer in which known shows, or else its last input, or nil.
func (d *FailureDetector) findLastResult(known *finding.Finding) *graph.Request {
	isToPeer := func(own *graph.Request) bool { return !own.IsFile && d.IsOwn(own.ID.Process) && d.IsSubstantial(own) }
	index := slices.IndexFunc(d.Observations, known.IsShownIn)
	if index < 0 {
		index = slices.IndexFunc(d.Observations, func(own *graph.Request) bool {
			return isToPeer(own) && (own.IsOpaque || !own.HasMutation() || slices.ContainsFunc(own.Operations, isPopOfElement))
		})
	}
	if index < 0 || d.Observations[index].IsFile || !d.IsOwn(d.Observations[index].ID.Process) {
		return nil
	}
	return d.Observations[index]
}

// isLinked reports whether known, which may be nil, is more than a lead.
func isLinked(known *finding.Finding) bool {
	return known != nil && known.GetVerdict().Confidence != finding.Unconfirmed
}

// ListDeviations returns, latest first, the first and the last results that differ from those of the passing starts.
// A difference in the middle mostly follows from the first. Of the last inputs it also returns those that vary.
// If the cause so far, known, is a linked fault of the script, nothing after its request counts.
func (d *FailureDetector) ListDeviations(known *finding.Finding) (deviations []*contrast.Deviation) {
	const maxFirstCount, maxLastCount, maxInputCount = 3, 5, 4
	inputs, hasReachedFault := d.ListInputs(maxInputCount), !d.isOwnFault(known)
	for _, observed := range d.Observations {
		isRepetition := func(later *contrast.Deviation) bool { return later.Request.Summary == observed.Summary }
		if hasReachedFault = hasReachedFault || known.IsShownIn(observed); !hasReachedFault ||
			!d.IsOwn(observed.ID.Process) || slices.ContainsFunc(deviations, isRepetition) {
			continue
		}
		isInput := known.IsShownIn(observed) ||
			slices.ContainsFunc(inputs, func(read *graph.Operation) bool { return read.Request == observed })
		if deviation := d.Baseline.FindDeviation(observed, isInput); deviation != nil {
			deviations = append(deviations, deviation)
		}
	}
	if len(deviations) > maxFirstCount+maxLastCount {
		deviations = slices.Delete(deviations, maxLastCount, len(deviations)-maxFirstCount)
	}
	return deviations
}

// isOwnFault reports whether known is an error or a timeout of a request of the failing script, and more than a lead.
func (d *FailureDetector) isOwnFault(known *finding.Finding) bool {
	return isLinked(known) && known.Fault != nil && slices.ContainsFunc(d.Observations, func(own *graph.Request) bool {
		return known.IsShownIn(own) && d.IsOwn(own.ID.Process)
	})
}

// ExplainDeviations takes the results of ListDeviations, after their trials. It returns a finding that says more than
// known, or nil. known is the cause so far, which may be nil or belong to another graph.
func (d *FailureDetector) ExplainDeviations(
	deviations []*contrast.Deviation, known *finding.Finding,
) (best *finding.Finding, hasOrigin bool) {
	isFault := d.isOwnFault(known)
	var symptoms []*contrast.Deviation
	for _, deviation := range deviations {
		isKnown := known.IsShownIn(deviation.Request)
		// Any earlier reply that makes the script skip a failed request would end the failure.
		if deviation.IsDecisive() && !isFault || isKnown && (isLinked(known) || known.GetEffect() == finding.EffectPassed) {
			symptoms = append(symptoms, deviation)
		}
	}
	// A loop gets past its failure whenever it is given other work, so only the last such result counts.
	if d.Baseline.IsOfIterations() {
		symptoms, deviations = symptoms[:min(len(symptoms), 1)], nil
	}
	for _, symptom := range symptoms {
		found, isKnown := d.newDeviationFinding(symptom, known), known.IsShownIn(symptom.Request)
		if d.addOtherSide(found, symptom.Request) {
			return found, true
		}
		isBetter := known == nil || symptom.IsDecisive() && !isKnown && known.GetEffect() != finding.EffectPassed ||
			known.Kind == finding.UnexpectedValue && symptom.IsDecisive() && !symptom.IsVariable
		if best == nil && isBetter {
			best = found
		}
	}
	for _, earlier := range slices.Backward(deviations) {
		if len(symptoms) == 0 || earlier.Request.Position >= symptoms[0].Request.Position ||
			earlier.Effect == contrast.EffectUnknown || !earlier.IsUnusual() || symptoms[0].IsVariable {
			continue
		}
		found := d.newDeviationFinding(symptoms[0], known)
		found.Notes[earlier.Request] = "differs first"
		found.AddStatement("Before that, %s", d.DescribeResult(earlier.Request))
		found.Statements = append(found.Statements, d.DescribeDeviation(earlier))
		found.AddAssumption(finding.Consistent, "This assumes that the earlier result led to the later one: replayed "+
			"with the reply of a passing start there, the script goes on differently.")
		if d.addOtherSide(found, earlier.Request) {
			return found, true
		}
	}
	return best, false
}

func (d *FailureDetector) newDeviationFinding(symptom *contrast.Deviation, known *finding.Finding) *finding.Finding {
	shown := graph.GetMainOperation(symptom.Request)
	found := finding.NewFinding(finding.UnexpectedValue, shown, "%s", d.DescribeResult(shown.Request))
	found.Subject, found.Notes[shown.Request] = shown, "decides the failure"
	found.Statements = append(found.Statements, d.DescribeDeviation(symptom))
	if known.IsShownIn(shown.Request) {
		found.CopyLinks(known)
	}
	if symptom.IsDecisive() && (found.Fault == nil || !isLinked(found)) {
		found.Evidence = nil
		found.SetTrial(finding.MutationTrial, finding.EffectPassed)
		if d.Baseline.IsOfIterations() {
			found.SetTrial(finding.MutationTrial, finding.EffectAvoided)
			found.AddEvidence(finding.EarlierReplyTrial)
		} else if found.AddEvidence(finding.PassingReplyTrial); symptom.Effect == contrast.EffectPassedJointly {
			found.SetTrial(finding.JointTrial, finding.EffectPassed)
		}
	}
	return found
}

// DescribeResult quotes the request shown with its reply.
func (d *FailureDetector) DescribeResult(shown *graph.Request) finding.Statement {
	name, peer := d.GetScriptName(shown), display.Escape(shown.Channel)
	if !shown.HasReply() {
		return finding.NewStatement("%s read no reply from %s to %s.", name, peer, d.FormatSent(shown))
	}
	return finding.NewStatement("%s got this result from %s: %s.", name, peer, d.FormatRequest(shown))
}

// DescribeDeviation counts the passing starts that had the result of deviation, and quotes one that did not.
func (d *FailureDetector) DescribeDeviation(deviation *contrast.Deviation) finding.Statement {
	example := deviation.Counterparts[max(slices.IndexFunc(deviation.Counterparts, func(other contrast.Counterpart) bool {
		return !other.HasEqualResult()
	}), 0)]
	return finding.NewStatement("%d of %s with a similar request had that result. In %s: %s%s.", deviation.EqualCount,
		d.Baseline.FormatCount(len(deviation.Counterparts)), display.Escape(example.Start.Name),
		example.Start.FormatRequest(example.Request), describeFirstDifference(deviation.Request, example))
}

// describeFirstDifference shows the byte in which two binary replies of one size differ, since their printable parts
// may be equal.
func describeFirstDifference(own *graph.Request, example contrast.Counterpart) string {
	adapted := example.AdaptReply()
	if !own.IsUndecoded || graph.IsText(own.Received) || len(adapted) != len(own.Received) ||
		len(adapted) != len(example.Request.Received) || own.HasSecret() || example.Request.HasSecret() {
		return ""
	}
	for offset, expected := range adapted {
		if actual := own.Received[offset]; actual != expected && example.Request.Received[offset] == expected {
			return fmt.Sprintf(" (byte %d of the reply is %#02x there, and %#02x here)", offset, expected, actual)
		}
	}
	return ""
}

// addCalls quotes requests of one script, which are in order, with the time from the first of them to shown.
func (h *peerHistory) addCalls(found *finding.Finding, requests ...*graph.Request) {
	first, shown := requests[0], h.shown.Request
	name, sendTime := h.GetActorName(first, shown), first.SendTime
	if h.IsSameActor(first, shown) {
		name = h.GetScriptName(first)
	}
	if first.IsUndecoded && !first.HasReply() { // it may join several messages
		sendTime = first.LastSendTime
	}
	relation := h.DescribeDuration(sendTime, shown.SendTime) + " before"
	if sendTime.After(shown.SendTime) {
		relation = h.DescribeDuration(shown.SendTime, sendTime) + " after"
	}
	var texts []string
	for _, other := range requests {
		texts = append(texts, h.FormatRequest(other))
	}
	found.AddStatement("%s sent to %s, starting %s that request: %s.", name, display.Escape(first.Channel), relation,
		strings.Join(texts, "; "))
}

// addSharedValue states that call has a token which the reply to shown has gained or lost.
func (h *peerHistory) addSharedValue(found *finding.Finding, call *peerCall) {
	quoted := "a value"
	if strings.Contains(h.FormatRequest(call.Request), call.value) { // the masked text decides, so no secret is named
		quoted = strconv.Quote(call.value)
	}
	if h.Baseline == nil {
		found.AddStatement("That request has the operands of the script's own, and %s, which the script received.", quoted)
		return
	}
	starts, unit := h.Baseline.FormatCount(len(h.counterparts)), "start"
	if h.Baseline.IsOfIterations() {
		unit = "iteration"
	}
	if call.isGained {
		found.AddStatement("That exchange has %s, which the failed %s received and none of %s did.", quoted, unit, starts)
	} else {
		found.AddStatement("That request has %s, which each of %s received and the failed one did not.", quoted, starts)
	}
}

// addAttribution keeps found at or below consistent, since no replay can show what origin did to its peer.
func (h *peerHistory) addAttribution(found *finding.Finding, origin *graph.Request) {
	found.AddAssumption(finding.Consistent,
		"This assumes that %s caused that result: of the requests that were searched, its request matches best.",
		h.GetActorName(origin, h.shown.Request))
}

// getProgramName returns the name of the script that made subject, without its run.
func (d *Detector) getProgramName(subject *graph.Request) string {
	return d.Processes[subject.ID.Process].Script.Name
}
