package explain

import (
	"slices"
	"strings"
	"time"
)

// basisTemplates has the sentence for each basis of a verdict. renderBasis replaces the words in braces.
var basisTemplates = map[basis]string{
	basisUnlinked:              "It precedes {failure}, but {failure} was not shown to depend on it.",
	basisAbortedTransaction:    "That aborted the transaction, so the peer also refused the statement at which the script failed.",
	basisSentInFailedRequest:   "The request that failed was made from that value.",
	basisPrecedesFailedRequest: "That request followed others to the same peer, which differ in a replay with another reply.",
	basisFeedsLaterRequests:    "Replayed with another reply there, the script no longer fails in this way.",
	basisDefect:                "Such an error comes from the code, and no other order of the requests was found to avoid it.",
	basisPassesDespite:         "{script} exits with 0 in a replay in which this error occurs too.",
	basisRefuted:               "Replayed with {change}, {script} fails in the same way.",
	basisStaleReadUnused:       "Replayed with a fresh read, the script that made it does the same.",
	basisTolerated:             "{script} exits with 0 despite it in a replay with another input, but may have used a default in its place.",
	basisLaterConflict:         "The script also read a shared value after it, which no replay could test.",
	basisChildError:            "It is not known why that program failed.",
	basisAlternativePasses:     "Replayed with {change}, {script} exits with 0. With the recorded reply it fails as before.",
	basisJointPasses:           "{script} exits with 0 only in a replay in which the other suspects do not happen either.",
	basisMutationPasses:        "Replayed with another value in that reply, {script} exits with 0.",
	basisDeadline:              "That wait took more of the script's time than what followed it. No replay confirmed it.",
	basisLateWrite:             "The failure shows the wait, but no replay showed that the later write would have ended it.",
	basisEndedInWait:           "The process ended while it waited for this.",
	basisQuotedThenContinued:   "The script's message reports this error, but the script went on after it. No replay confirmed it.",
	basisQuotedError:           "The script's message reports this error.",
	basisLastThenContinued:     "It is the last error that the script met, but the script went on and may have ignored it. No replay confirmed it.",
	basisLast:                  "It is {recency} that the script learned before {failure}. No replay confirmed it.",
	basisAvoided:               "Replayed with {change}, {script} gets past the failure, to work that the recording lacks.",
	basisMissingValue:          "Replayed with a value in place of the missing one, the script no longer raises this error.",
	basisPrinted:               "The script's message shows that reply, but the script also failed with the other values that were tried.",
	basisReportedTimeout:       "The script's message reports a timeout. No replay confirmed it.",
	basisNamed:                 "The script's message names the key or the value. No replay confirmed it.",
}

// symptomLinks has the sentence that leads from a finding to the symptom which it feeds.
var symptomLinks = map[basis]string{
	basisSentInFailedRequest:   "The value went into a request that failed.",
	basisPrecedesFailedRequest: "A later request failed.",
	basisFeedsLaterRequests:    "The script's later requests were made from that value.",
}

func renderStatements(statements []statement) (sentences []string) {
	for _, current := range statements {
		sentences = append(sentences, current.String())
	}
	return sentences
}

func joinStatements(statements []statement) string {
	return strings.Join(renderStatements(statements), " ")
}

// renderFinding returns the text of a finding and of the grounds for its grade.
func (i *investigation) renderFinding(found *finding) *Cause {
	decided := found.getVerdict()
	description, grounds := renderStatements(found.statements), []string{i.renderBasis(found, decided.basis)}
	if link := symptomLinks[decided.basis]; link != "" {
		description = slices.Concat(description, []string{link}, renderStatements(found.feeds.statements))
	}
	for _, known := range found.evidence {
		if known.limit != "" && decided.confidence != Refuted {
			grounds = append(grounds, known.reason.String())
		}
	}
	return &Cause{Kind: found.kind, Key: found.key, Channel: found.channel, Description: strings.Join(description, " "),
		Confidence: decided.confidence, Evidence: strings.Join(grounds, " "), sentences: slices.Concat(description, grounds)}
}

// renderSuspect is renderFinding for a finding that is not the cause.
func (i *investigation) renderSuspect(found *finding) *Cause {
	suspect := i.renderFinding(found)
	if found.isOpenChange() {
		suspect.Confidence, suspect.Evidence = Unconfirmed, "The script did not learn the outcome of that request."
	} else if suspect.Confidence == Confirmed {
		suspect.Confidence = Consistent
	}
	return suspect
}

func (i *investigation) renderBasis(found *finding, reason basis) string {
	template, failure := basisTemplates[reason], "the failure"
	if reason == basisUnlinked && found.hasEvidence(unsimulatedRequests) {
		template = "Replayed with {change}, {script} sends other requests, and no replay can show how its peers would then have answered."
	} else if reason == basisUnlinked && found.getEffect() == effectNone {
		template = "The other replies that were tried did not end the failure, but the result of the other order could not be computed."
	}
	if i.failure.isChosen {
		failure = "this access"
	}
	return strings.NewReplacer("{script}", i.GetProcessName(i.failure.ID.Process), "{change}", describeTrial(found),
		"{recency}", i.describeRecency(found), "{failure}", failure).Replace(template)
}

// describeTrial names what the trials of a finding changed.
func describeTrial(found *finding) string {
	hasNoOtherOrder := found.isOrdered ||
		slices.Contains([]Kind{UnexpectedValue, ExternalWrite, Timeout, UnknownOutcome, HalfApplied, DuplicateRetry, KindError}, found.kind)
	isUncertain := found.kind == ObservedWrite && found.lost != nil && found.subject != nil && !found.lost.isCertainWriteOf(found.subject)
	switch {
	case found.fault != nil && (found.subject == nil || len(found.alternatives) == 0 || found.alternatives[0].isSuccess):
		return "a success in place of this error"
	case hasNoOtherOrder || isUncertain || found.hasEvidence(mutationTrial):
		return "another value in that reply"
	default:
		return "the reply that the other order would have given"
	}
}

// describeRecency says whether the script got replies after those of a finding.
func (i *investigation) describeRecency(found *finding) string {
	var end time.Time
	if found.fault != nil {
		end = found.fault.time
	} else if len(found.notes) == 0 {
		end = i.failure.Time
	}
	for part := range found.notes {
		if i.isOwn(part.id.Process) && part.getEndTime().After(end) {
			end = part.getEndTime()
		}
	}
	if slices.ContainsFunc(i.observations, func(later *request) bool {
		return i.isOwn(later.id.Process) && later.replyTime.After(end) && (later.isFile && len(later.received) > 0 || !later.isFile && !later.isSessionEnd())
	}) {
		return "among the last things"
	}
	return "the last thing"
}
