package finding

import (
	"cmp"
	"slices"

	"reprise/internal/debug/explain/fact"
)

// Confidence says how well the evidence supports a cause.
type Confidence string

// The grades of a cause or suspect, from the highest.
const (
	// Confirmed means that the script exits with 0 in a replay without it, or that it is the exception which ended the script.
	Confirmed Confidence = "confirmed"
	// Consistent means that some evidence links it to the failure, and none contradicts it.
	Consistent Confidence = "consistent"
	// Unconfirmed means that it precedes the failure, and that nothing links the two.
	Unconfirmed Confidence = "unconfirmed"
	// Refuted means that the script fails in the same way without it.
	Refuted Confidence = "refuted"
)

func (c Confidence) isAbove(other Confidence) bool {
	order := []Confidence{Confirmed, Consistent, Unconfirmed, Refuted}
	return slices.Index(order, c) < slices.Index(order, other)
}

// Effect is what a change did to the failure. A greater one is stronger evidence of a cause.
type Effect uint8

// The effects of a trial, from the weakest.
const (
	EffectUnknown Effect = iota // no trial ran, or the script failed in another way, as it does on any garbled reply
	EffectNone                  // it failed in the same way
	EffectMessage               // it failed in the same way, and its message had the changed value
	EffectAvoided               // it went past the failure, to something that the recording cannot answer
	EffectPassed                // it exited with 0
)

// Source says where a piece of evidence comes from, and what it shows.
type Source uint8

// The sources. A finding has at most one of the two kinds of trial, with the strongest effect.
const (
	QuotedInMessage     Source = iota // the script's message has the error, the key or the value
	EndedByException                  // an uncaught exception has the error's own text, and no reply followed the error
	LastObservation                   // no other reply followed
	EndedInWait                       // the process ended during the wait, which had been unusually long
	FollowedByWork                    // the script did further work after its message
	RetriedWithSuccess                // the script repeated the request, and the peer accepted that
	PrivateFileConflict               // it concerns files that only the failing script uses
	ChildError                        // it is the error with which a child ended

	DeviatesFromPassing // the result differs from that of every passing start
	VariesInPassing     // the result is like those of the passing starts, which differ from each other
	UsualInPassing      // a passing start had the same result

	AlternativeTrial    // a reply was replaced by the result of another order, by a success or by that of the passing starts
	MutationTrial       // a reply was replaced by some other one, or several were replaced together
	RefutedByTrial      // the failure stayed with the exact result of the other order
	StaleReadUnused     // the writer of a cycle did the same with a fresh read
	ExitIndependent     // the exit status does not depend on the fault, whatever the message quotes
	EndedEarly          // the script passed by leaving out the request of another finding, with whose change it passes too
	ToleratedInTrial    // the script passed despite the fault in a trial of another input
	UnsimulatedRequests // the trial changed requests on which a later reply may depend
	UnfollowedChange    // the trial could not carry the change to the failure

	assumption // a part of the description that neither a replay nor a count can confirm
)

// Evidence is one reason for or against a finding.
type Evidence struct {
	Source Source
	// Effect is that of a trial.
	Effect Effect
	// Limit, if not empty, is the highest confidence that the finding can have.
	Limit Confidence
	// Fact states it, or is nil if the other facts of the finding show it.
	Fact *fact.Fact
}

// HasEvidence reports whether the finding has evidence from any of origins.
func (f *Finding) HasEvidence(origins ...Source) bool {
	return slices.ContainsFunc(f.Evidence, func(known Evidence) bool { return slices.Contains(origins, known.Source) })
}

// SetEvidence adds the evidence from origin, or withdraws it.
func (f *Finding) SetEvidence(origin Source, isPresent bool) {
	f.RemoveEvidence(origin)
	if isPresent {
		f.Evidence = append(f.Evidence, Evidence{Source: origin})
	}
}

// AddEvidence adds the evidence from each of origins.
func (f *Finding) AddEvidence(origins ...Source) {
	for _, origin := range origins {
		f.SetEvidence(origin, true)
	}
}

// AddGround adds evidence that stated describes.
func (f *Finding) AddGround(origin Source, stated *fact.Fact) {
	f.Evidence = append(f.Evidence, Evidence{Source: origin, Fact: stated})
}

// RemoveEvidence withdraws the evidence from each of origins.
func (f *Finding) RemoveEvidence(origins ...Source) {
	f.Evidence = slices.DeleteFunc(f.Evidence, func(known Evidence) bool { return slices.Contains(origins, known.Source) })
}

// SetTrial replaces the result of the finding's trials.
func (f *Finding) SetTrial(origin Source, result Effect, replay *fact.Fact) {
	f.RemoveEvidence(AlternativeTrial, MutationTrial)
	if result >= EffectAvoided {
		f.RemoveEvidence(RefutedByTrial, ExitIndependent, UnsimulatedRequests)
	}
	f.Evidence = append(f.Evidence, Evidence{Source: origin, Effect: result, Fact: replay})
}

// GetEffect returns the effect of the finding's trials.
func (f *Finding) GetEffect() (strongest Effect) {
	for _, known := range f.Evidence {
		strongest = max(strongest, known.Effect)
	}
	return strongest
}

// AddAssumption keeps the confidence at or below limit.
func (f *Finding) AddAssumption(limit Confidence, assumed *fact.Fact) {
	if added := (Evidence{Source: assumption, Limit: limit, Fact: assumed}); !slices.Contains(f.Evidence, added) {
		f.Evidence = append(f.Evidence, added)
	}
}

// ListGrounds returns the facts of the finding's evidence: the counts, the replay and the assumptions.
func (f *Finding) ListGrounds() (grounds []*fact.Fact) {
	bySource := func(first, second Evidence) int { return cmp.Compare(first.Source, second.Source) }
	for _, known := range slices.SortedStableFunc(slices.Values(f.Evidence), bySource) {
		if known.Fact != nil {
			grounds = append(grounds, known.Fact)
		}
	}
	return grounds
}

// GetReplay returns the fact of the finding's best trial, or nil.
func (f *Finding) GetReplay() *fact.Fact {
	for _, known := range f.Evidence {
		if known.Source == AlternativeTrial || known.Source == MutationTrial {
			return known.Fact
		}
	}
	return nil
}
