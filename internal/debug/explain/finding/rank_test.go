package finding

import "testing"

func TestVerdictFollowsFromTheEvidence(t *testing.T) {
	passed := Evidence{Source: AlternativeTrial, Effect: EffectPassed}
	for name, test := range map[string]struct {
		found    Finding
		expected Confidence
	}{
		"no evidence":              {Finding{Kind: LostUpdate, IsCycle: true}, Unconfirmed},
		"recent cycle":             {Finding{Kind: LostUpdate, IsCycle: true, Evidence: []Evidence{{Source: LastObservation}}}, Consistent},
		"recent dependency":        {Finding{Kind: EarlyRead, Evidence: []Evidence{{Source: LastObservation}}}, Unconfirmed},
		"printed value":            {Finding{Kind: ObservedWrite, Evidence: []Evidence{{Source: QuotedInMessage}}}, Unconfirmed},
		"trial of the other order": {Finding{Kind: EarlyRead, Evidence: []Evidence{passed}}, Confirmed},
		"arbitrary mutation":       {Finding{Kind: EarlyRead, Evidence: []Evidence{{Source: MutationTrial, Effect: EffectPassed}}}, Consistent},
		"the lowest limit counts": {Finding{Kind: EarlyRead,
			Evidence: []Evidence{passed, {Source: assumption, Limit: Unconfirmed}, {Source: assumption, Limit: Consistent}}}, Unconfirmed},
		"a limit raises nothing": {Finding{Kind: EarlyRead,
			Evidence: []Evidence{{Source: RefutedByTrial}, {Source: assumption, Limit: Consistent}}}, Refuted},
	} {
		if actual := test.found.GetVerdict().Confidence; actual != test.expected {
			t.Errorf("%s: the confidence is %s, expected %s", name, actual, test.expected)
		}
	}
}
