package explain

import (
	"slices"

	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
)

// Sentence is one fact of a cause.
type Sentence struct {
	Source fact.Source `json:"source"`
	Text   string      `json:"text"`
}

// renderFinding returns the text of a finding and of the grounds for its grade. It adds no words to those of the facts.
func (s *search) renderFinding(found *finding.Finding) *Cause {
	description, grounds := slices.Concat(found.Facts, found.Context), found.ListGrounds()
	if found.Feeds != nil {
		description = append(description, found.Feeds.Facts...)
	}
	cause := &Cause{Kind: found.Kind, Key: found.Key, Channel: found.Channel, Confidence: found.GetVerdict().Confidence}
	if found.GetEffect() < finding.EffectAvoided && cause.Confidence != finding.Refuted {
		grounds = append(grounds, s.listUntestedGrounds(found)...)
	}
	cause.Description, cause.Evidence = fact.JoinFacts(description), fact.JoinFacts(grounds)
	for _, stated := range slices.Concat(description, grounds) {
		cause.Sentences = append(cause.Sentences, Sentence{stated.GetSource(), stated.String()})
	}
	return cause
}

// listUntestedGrounds returns what the recording alone shows of the link between a finding and the failure.
func (s *search) listUntestedGrounds(found *finding.Finding) (grounds []*fact.Fact) {
	if shown := found.GetShownRequest(); shown != nil {
		grounds = append(grounds, fact.NewLaterReplies(s.Investigation, shown.GetEndTime()))
	} else if found.Fault != nil && found.Kind != finding.Killed {
		grounds = append(grounds, fact.NewLaterReplies(s.Investigation, found.Fault.Time))
	}
	if found.HasEvidence(finding.EndedByException) {
		return append(grounds, fact.Exception)
	}
	return append(grounds, fact.NoReplay)
}
