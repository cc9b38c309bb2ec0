package explain

import "slices"

// Confidence says how well the evidence supports a cause.
type Confidence string

// effect is what a change did to the failure. A greater one is stronger evidence of a cause.
type effect uint8

// The grades of a cause or suspect, from the highest.
const (
	// Confirmed means that the script passes in a replay with the reply of the other order, or that its message quotes the error.
	Confirmed Confidence = "confirmed"
	// Consistent means that the failure is linked to it, and that no experiment contradicts it.
	Consistent Confidence = "consistent"
	// Unconfirmed means that it precedes the failure, and that nothing links the two.
	Unconfirmed Confidence = "unconfirmed"
	// Refuted means that the script fails in the same way with the reply of the other order.
	Refuted Confidence = "refuted"
)

func (c Confidence) isAbove(other Confidence) bool {
	order := []Confidence{Confirmed, Consistent, Unconfirmed, Refuted}
	return slices.Index(order, c) < slices.Index(order, other)
}

// The effects of a trial, from the weakest.
const (
	effectUnknown effect = iota // no trial ran, or the script failed in another way, as it does on any garbled reply
	effectNone                  // it failed in the same way
	effectMessage               // it failed in the same way, and its message had the changed value
	effectLine                  // it failed at the same line of its code with another message
	effectAvoided               // it went past the failure, to something that the recording cannot answer
	effectPassed                // it exited with 0
)

// source says where a piece of evidence comes from, and what it shows.
type source uint8

// The sources in the recording.
const (
	quotedInMessage     source = iota // the script's message has the error, the key or the value
	mentionedInMessage                // the script went on after the wait, and its message merely has a word such as "timeout"
	lastObservation                   // no other reply followed
	endedInWait                       // the process ended during the wait
	endedByDeadline                   // a time limit ended the process after the wait
	followedByWork                    // the script did further work after the error, or after the message that quotes it
	probablyHandled                   // the script seems to have handled the error, so that only a trial can link it to the failure
	privateFileConflict               // it concerns files that only the failing script uses
	childError                        // it is the error with which a child ended
)

// The sources in trials. A finding has at most one of the first three, with the strongest effect.
const (
	alternativeTrial      source = iota + childError + 1 // a reply was replaced by the result of another order, or by a success
	mutationTrial                                        // a reply was changed arbitrarily
	jointTrial                                           // the replies of several findings were changed together
	refutedByTrial                                       // the failure stayed with the exact result of the other order
	staleReadUnused                                      // the writer of a cycle did the same with a fresh read
	exitIndependent                                      // the exit status does not depend on the fault, whatever the message quotes
	toleratedInTrial                                     // the script passed despite the fault in a trial of another input
	unsimulatedRequests                                  // the trial changed requests on which a later reply may depend
	unfollowedChange                                     // the trial could not carry the change to the failure
	laterConflictUntested                                // a later input, which no trial could test, has a conflict
	sentInFailedRequest                                  // the value is part of the request of the symptom that it feeds
)

// The sources that limit the confidence.
const (
	unnamedByPeer source = iota + sentInFailedRequest + 1 // the peer's error does not name the other request
	assumption                                            // a part of the description that neither a replay nor the message can confirm
)

// evidence is one fact for or against a finding.
type evidence struct {
	source source
	// effect is that of a trial.
	effect effect
	// limit, if not empty, is the highest confidence that the finding can have, and reason says why.
	limit  Confidence
	reason statement
}

// hasEvidence reports whether the finding has evidence from origin.
func (f *finding) hasEvidence(origin source) bool {
	return slices.ContainsFunc(f.evidence, func(known evidence) bool { return known.source == origin })
}

// setEvidence adds the evidence from origin, or withdraws it.
func (f *finding) setEvidence(origin source, isPresent bool) {
	f.evidence = slices.DeleteFunc(f.evidence, func(known evidence) bool { return known.source == origin })
	if !isPresent {
		return
	}
	added := evidence{source: origin}
	if origin == unnamedByPeer {
		added.limit, added.reason = Consistent, newStatement("The peer's answer does not say that the other request caused it.")
	}
	f.evidence = append(f.evidence, added)
}

// addEvidence adds the evidence from each of origins.
func (f *finding) addEvidence(origins ...source) {
	for _, origin := range origins {
		f.setEvidence(origin, true)
	}
}

// removeEvidence withdraws the evidence from each of origins.
func (f *finding) removeEvidence(origins ...source) {
	for _, origin := range origins {
		f.setEvidence(origin, false)
	}
}

// setTrial replaces the result of the finding's trials.
func (f *finding) setTrial(origin source, result effect) {
	f.removeEvidence(alternativeTrial, mutationTrial, jointTrial)
	f.evidence = append(f.evidence, evidence{source: origin, effect: result})
}

// getEffect returns the effect of the finding's trials.
func (f *finding) getEffect() (strongest effect) {
	for _, known := range f.evidence {
		strongest = max(strongest, known.effect)
	}
	return strongest
}

// addAssumption keeps the confidence at or below limit, for the reason that the sentence gives.
func (f *finding) addAssumption(limit Confidence, format string, arguments ...any) {
	if !slices.ContainsFunc(f.evidence, func(known evidence) bool { return known.reason.format == format }) {
		f.evidence = append(f.evidence, evidence{source: assumption, limit: limit, reason: newStatement(format, arguments...)})
	}
}

// copyAssumptions adds the assumptions of part, whose statements the finding has taken over.
func (f *finding) copyAssumptions(part *finding) {
	for _, known := range part.evidence {
		if known.source == assumption {
			f.addAssumption(known.limit, known.reason.format, known.reason.arguments...)
		}
	}
}
