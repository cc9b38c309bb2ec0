package explain

import (
	"slices"
	"strings"
	"time"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

const noReplay = "No replay confirmed it."

// basisTemplates has the sentences for each basis of a verdict. renderBasis replaces the words in braces.
var basisTemplates = map[finding.Basis][]string{
	finding.BasisUnlinked: {"It precedes {failure}, but {failure} was not shown to depend on it."},
	finding.BasisAbortedTransaction: {
		"That aborted the transaction, so the peer also refused the statement at which the script failed."},
	finding.BasisSentInFailedRequest:   {"That request has the value, or changes with it in a replay."},
	finding.BasisPrecedesFailedRequest: {"That request followed others to the same peer, which differ in a replay with another reply."},
	finding.BasisFeedsLaterRequests:    {"Replayed with another reply there, the script no longer fails in this way."},
	finding.BasisDefect:                {"Such an error usually comes from the code."},
	finding.BasisPassesDespite:         {"{script} exits with 0 in a replay in which this error occurs too."},
	finding.BasisRefuted:               {"Replayed with {change}, {script} fails in the same way."},
	finding.BasisStaleReadUnused:       {"Replayed with a fresh read, the script that made it does the same."},
	finding.BasisTolerated: {
		"{script} exits with 0 despite it in a replay with another input, but may have used a default in its place."},
	finding.BasisLaterConflict: {"The script also read a shared value after it, which no replay could test."},
	finding.BasisChildError:    {"It is not known why that program failed."},
	finding.BasisAlternativePasses: {"Replayed with {change}, {script} exits with 0.",
		"With the recorded reply it fails as before."},
	finding.BasisJointPasses: {
		"{script} exits with 0 only in a replay in which the other suspects do not happen either."},
	finding.BasisMutationPasses: {"Replayed with another value in that reply, {script} exits with 0."},
	finding.BasisPassingReply: {
		"Replayed with the reply of a passing start, adapted to its own requests, {script} exits with 0."},
	finding.BasisPassingReplies: {
		"Replayed with the replies of one passing start to that and other requests, {script} exits with 0."},
	finding.BasisEarlierReply: {
		"Replayed with the reply of an earlier iteration, adapted to this request, {script} gets past the failure."},
	finding.BasisDeadline:            {"That wait took more of the script's time than what followed it.", noReplay},
	finding.BasisLateWrite:           {"The failure shows the wait, but no replay showed that the later write would have ended it."},
	finding.BasisEndedInWait:         {"The process ended while it waited for this."},
	finding.BasisQuotedThenContinued: {"The script's message matches this error, but the script went on after it.", noReplay},
	finding.BasisQuotedError:         {"The script's message matches this error.", noReplay},
	finding.BasisRaisedError:         {"The script ended with the exception that this error raised."},
	finding.BasisExitStatusIgnored:   {"Replayed with the exit status 0 for that program, {script} fails in the same way."},
	finding.BasisFollowsMessage:      {"That program started after the script's own message, so it may only have cleaned up.", noReplay},
	finding.BasisLastThenContinued: {
		"It is the last error that the script met, but the script went on and may have ignored it.", noReplay},
	finding.BasisLast:         {"It is {recency} that the script learned before {failure}.", noReplay},
	finding.BasisAvoided:      {"Replayed with {change}, {script} gets past the failure, to work that the recording lacks."},
	finding.BasisMissingValue: {"Replayed with a value in place of the missing one, the script no longer raises this error."},
	finding.BasisPrinted: {
		"The script's message shows that reply, but the script also failed with the other values that were tried."},
	finding.BasisReportedTimeout: {"The script's message reports a timeout.", noReplay},
	finding.BasisNamed:           {"The script's message names the key or the value.", noReplay},
}

// symptomLinks has the sentence that leads from a finding to the symptom which it feeds.
var symptomLinks = map[finding.Basis]string{
	finding.BasisSentInFailedRequest:   "A later request failed.",
	finding.BasisPrecedesFailedRequest: "A later request failed.",
	finding.BasisFeedsLaterRequests:    "The script's later requests were made from that value.",
}

func renderStatements(statements []finding.Statement) (sentences []string) {
	for _, current := range statements {
		sentences = append(sentences, current.String())
	}
	return sentences
}

func joinStatements(statements []finding.Statement) string {
	return strings.Join(renderStatements(statements), " ")
}

// renderFinding returns the text of a finding and of the grounds for its grade.
func (s *search) renderFinding(found *finding.Finding) *Cause {
	decided := found.GetVerdict()
	description, grounds := renderStatements(found.Statements), s.renderBasis(found, decided.Basis)
	if link := symptomLinks[decided.Basis]; link != "" {
		description = slices.Concat(description, []string{link}, renderStatements(found.Feeds.Statements))
	}
	basisCount := len(grounds)
	for _, known := range found.Evidence {
		if known.Limit != "" && decided.Confidence != finding.Refuted {
			grounds = append(grounds, known.Reason.String())
		}
	}
	isFailureLinked := slices.Contains([]finding.Basis{finding.BasisAlternativePasses, finding.BasisRaisedError, finding.BasisEndedInWait},
		decided.Basis)
	if isFailureLinked && found.BlamesOtherRequest() && decided.Confidence == finding.Consistent && len(grounds) == basisCount {
		grounds = append(grounds, "That shows that it mattered, but no replay tested what caused it.")
	}
	return &Cause{Kind: found.Kind, Key: found.Key, Channel: found.Channel, Description: strings.Join(description, " "),
		Confidence: decided.Confidence, Evidence: strings.Join(grounds, " "), sentences: slices.Concat(description, grounds)}
}

// renderSuspect is renderFinding for a finding that is not the cause.
func (s *search) renderSuspect(found *finding.Finding) *Cause {
	suspect := s.renderFinding(found)
	if found.IsOpenChange() {
		suspect.Confidence, suspect.Evidence = finding.Unconfirmed, "The script did not learn the outcome of that request."
	} else if suspect.Confidence == finding.Confirmed {
		suspect.Confidence = finding.Consistent
	}
	return suspect
}

func (s *search) renderBasis(found *finding.Finding, basis finding.Basis) (sentences []string) {
	templates, failure := basisTemplates[basis], "the failure"
	if basis == finding.BasisUnlinked && found.HasEvidence(finding.UnsimulatedRequests) {
		templates = []string{
			"Replayed with {change}, {script} sends other requests, and no replay can show how its peers would then have answered."}
	} else if basis == finding.BasisUnlinked && found.GetEffect() == finding.EffectNone {
		templates = []string{
			"The other replies that were tried did not end the failure, but the result of the other order could not be computed."}
	}
	if s.Failure.IsReported && basis == finding.BasisAvoided {
		templates = []string{"Replayed with {change}, {script} goes on without an error message."}
	} else if s.Failure.IsChosen {
		failure = "this access"
		if basis == finding.BasisLast && s.getLearningTime(found).After(s.Failure.Time) {
			templates = []string{"It concerns the reply that the script got after this access.", noReplay}
		}
	}
	replacer := strings.NewReplacer("{script}", s.GetProcessName(s.Failure.ID.Process), "{change}", describeTrial(found),
		"{recency}", s.describeRecency(found), "{failure}", failure)
	for _, template := range templates {
		sentences = append(sentences, replacer.Replace(template))
	}
	return sentences
}

// describeTrial names what the trials of a finding changed.
func describeTrial(found *finding.Finding) string {
	hasNoOtherOrder := found.IsOrdered ||
		slices.Contains([]finding.Kind{finding.UnexpectedValue, finding.ExternalWrite, finding.Timeout, finding.UnknownOutcome,
			finding.HalfApplied, finding.DuplicateRetry, finding.KindError}, found.Kind)
	isUncertain := found.Kind == finding.ObservedWrite && found.Lost != nil && found.Subject != nil &&
		!found.Lost.IsCertainWriteOf(found.Subject)
	switch {
	case found.Fault != nil && (found.Subject == nil || len(found.Alternatives) == 0 || found.Alternatives[0].IsSuccess):
		return "a success in place of this error"
	case hasNoOtherOrder || isUncertain || found.HasEvidence(finding.MutationTrial),
		found.HasEvidence(finding.InventedReply):
		return "another value in that reply"
	case found.BestAlternative.IsJoint:
		return "a reply in which this and the other overwritten changes of that key are restored"
	default:
		return "the reply that the other order would have given"
	}
}

// getLearningTime returns when the script got the last reply or the error of a finding.
func (s *search) getLearningTime(found *finding.Finding) (end time.Time) {
	switch {
	case found.Fault != nil:
		end = found.Fault.Time
	case found.FailedChild != nil:
		_, end = s.GetLifetime(found.FailedChild.ID.Process)
	case len(found.Notes) == 0:
		end = s.Failure.Time
	}
	for part := range found.Notes {
		if s.IsOwn(part.ID.Process) && part.GetEndTime().After(end) {
			end = part.GetEndTime()
		}
	}
	return end
}

// describeRecency says whether the script got replies, errors or the results of other children after those of a finding.
func (s *search) describeRecency(found *finding.Finding) string {
	end := s.getLearningTime(found)
	hasLaterResult := slices.ContainsFunc(s.Traces, func(source *graph.Trace) bool {
		start, _ := s.GetLifetime(source.ID.Process)
		return start.After(end) || slices.ContainsFunc(source.Errors, func(call graph.FailedCall) bool {
			return call.Errno != 0 && call.GetTime().After(end)
		})
	})
	if hasLaterResult || slices.ContainsFunc(s.Observations, func(later *graph.Request) bool {
		return s.IsOwn(later.ID.Process) && later.ReplyTime.After(end) &&
			(later.IsFile && len(later.Received) > 0 || !later.IsFile && !later.IsSessionEnd())
	}) {
		return "among the last things"
	}
	return "the last thing"
}
