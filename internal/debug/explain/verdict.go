package explain

import (
	"slices"
)

// markIgnoredFaults refutes each fault that a passing trial of an earlier finding at another peer had met too.
func markIgnoredFaults(findings []*finding) {
	for _, found := range findings {
		met := found.fault
		if met == nil || met.isWait || found.getEffect() >= effectAvoided || met.socketAccess == 0 && (met.request == nil || met.request.isFile) {
			continue
		}
		for _, other := range findings {
			start := other.getTrialStart()
			if other.getEffect() != effectPassed || other.hasPassedJointly() || other.channel == found.channel || len(other.skipped)+len(other.writes) > 0 ||
				start.Process != met.id.Process || start.Number >= found.getTrialStart().Number {
				continue
			}
			// An arbitrary value may also agree with the default that the script used in place of a failed query.
			if other.hasEvidence(mutationTrial) && met.request != nil && met.request.isQuery() {
				found.addEvidence(toleratedInTrial)
			} else {
				found.addEvidence(exitIndependent, refutedByTrial)
			}
		}
	}
}

// rankFindings adds the evidence that findings give about each other, and sorts them.
func (i *investigation) rankFindings(findings []*finding) {
	markIgnoredFaults(findings)
	symptoms := slices.DeleteFunc(slices.Clone(findings), func(found *finding) bool { return !found.isSymptom() })
	for _, found := range findings {
		i.linkSymptom(found, symptoms)
	}
	sortFindings(findings)
}
