package finding

import "slices"

// Confidence says how well the evidence supports a cause.
type Confidence string

// Effect is what a change did to the failure. A greater one is stronger evidence of a cause.
type Effect uint8

// The grades of a cause or suspect, from the highest.
const (
	// Confirmed means that each claim of the finding has a proof; see isConfirmed.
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
	EffectUnknown Effect = iota // no trial ran, or the script failed in another way, as it does on any garbled reply
	EffectNone                  // it failed in the same way
	EffectMessage               // it failed in the same way, and its message had the changed value
	EffectLine                  // it failed at the same line of its code with another message
	EffectAvoided               // it went past the failure, to something that the recording cannot answer
	EffectPassed                // it exited with 0
)

// Source says where a piece of evidence comes from, and what it shows.
type Source uint8

// The sources in the recording.
const (
	QuotedInMessage     Source = iota // the script's message has the error, the key or the value
	MentionedInMessage                // the script went on after the wait, and its message merely has a word such as "timeout"
	LastObservation                   // no other reply followed
	EndedInWait                       // the process ended during the wait
	EndedByDeadline                   // a time limit ended the process after the wait
	FollowedByWork                    // the script did further work after the error, or after the message that quotes it
	ProbablyHandled                   // the script seems to have handled the error, so that only a trial can link it to the failure
	PrivateFileConflict               // it concerns files that only the failing script uses
	EndedScript                       // the script ended in the wait, or by the exception of the failed call
	FollowsMessage                    // its process printed nothing, and started after the script's own message
	NamesOtherScript                  // it gives a role to a call of another script
	KilledByOtherScript               // a recorded call of another script sent the signal by which the process ended
	AccountsForMessage                // of all changes of its key, it made the one that the message names
	ChildError                        // it is the error with which a child ended
)

// The sources in trials. A finding has at most one of the first three, with the strongest effect.
const (
	AlternativeTrial      Source = iota + ChildError + 1 // a reply was replaced by the result of another order, or by a success
	MutationTrial                                        // a reply was changed arbitrarily
	JointTrial                                           // the replies of several findings were changed together
	RefutedByTrial                                       // the failure stayed with the exact result of the other order
	StaleReadUnused                                      // the writer of a cycle did the same with a fresh read
	ExitIndependent                                      // the exit status does not depend on the fault, whatever the message quotes
	ToleratedInTrial                                     // the script passed despite the fault in a trial of another input
	UnsimulatedRequests                                  // the trial changed requests on which a later reply may depend
	UnfollowedChange                                     // the trial could not carry the change to the failure
	LaterConflictUntested                                // a later input, which no trial could test, has a conflict
	InventedReply                                        // the reply of the best trial does not follow from a recorded request
	TrialSkipped                                         // it could be tested, but the timeout or the number of suspects prevented that
	ExitStatusIgnored                                    // the script fails in the same way if the child that met the fault exits with 0
	PassingReplyTrial                                    // the changed replies came from a passing start
	EarlierReplyTrial                                    // the changed reply came from an earlier iteration of the script
	SentInFailedRequest                                  // the value is part of the request of the symptom that it feeds
)

// The sources that limit the confidence.
const (
	UnnamedByPeer Source = iota + SentInFailedRequest + 1 // the peer's error does not name the other request
	assumption                                            // a part of the description that neither a replay nor the message can confirm
)

// Evidence is one fact for or against a finding.
type Evidence struct {
	Source Source
	// Effect is that of a trial.
	Effect Effect
	// Limit, if not empty, is the highest confidence that the finding can have, and reason says why.
	Limit  Confidence
	Reason Statement
}

// HasEvidence reports whether the finding has evidence from origin.
func (f *Finding) HasEvidence(origin Source) bool {
	return slices.ContainsFunc(f.Evidence, func(known Evidence) bool { return known.Source == origin })
}

// SetEvidence adds the evidence from origin, or withdraws it.
func (f *Finding) SetEvidence(origin Source, isPresent bool) {
	f.Evidence = slices.DeleteFunc(f.Evidence, func(known Evidence) bool { return known.Source == origin })
	if !isPresent {
		return
	}
	added := Evidence{Source: origin}
	if origin == UnnamedByPeer {
		added.Limit, added.Reason = Consistent, NewStatement("The error itself does not say who caused it.")
	}
	f.Evidence = append(f.Evidence, added)
}

// AddEvidence adds the evidence from each of origins.
func (f *Finding) AddEvidence(origins ...Source) {
	for _, origin := range origins {
		f.SetEvidence(origin, true)
	}
}

// RemoveEvidence withdraws the evidence from each of origins.
func (f *Finding) RemoveEvidence(origins ...Source) {
	for _, origin := range origins {
		f.SetEvidence(origin, false)
	}
}

// SetTrial replaces the result of the finding's trials.
func (f *Finding) SetTrial(origin Source, result Effect) {
	f.RemoveEvidence(AlternativeTrial, MutationTrial, JointTrial)
	f.Evidence = append(f.Evidence, Evidence{Source: origin, Effect: result})
}

// GetEffect returns the effect of the finding's trials.
func (f *Finding) GetEffect() (strongest Effect) {
	for _, known := range f.Evidence {
		strongest = max(strongest, known.Effect)
	}
	return strongest
}

// AddAssumption keeps the confidence at or below limit, for the reason that the sentence gives.
func (f *Finding) AddAssumption(limit Confidence, format string, arguments ...any) {
	if !slices.ContainsFunc(f.Evidence, func(known Evidence) bool { return known.Reason.format == format }) {
		f.Evidence = append(f.Evidence, Evidence{Source: assumption, Limit: limit, Reason: NewStatement(format, arguments...)})
	}
}

// CopyAssumptions adds the assumptions of part, whose statements the finding has taken over.
func (f *Finding) CopyAssumptions(part *Finding) {
	for _, known := range part.Evidence {
		if known.Source == assumption {
			f.AddAssumption(known.Limit, known.Reason.format, known.Reason.arguments...)
		}
	}
}
