package infer

// Findings are the conclusions about an address that apply to all its operations. A period
// passes them on to the later ones, and AmendGrade applies them to the edges of the earlier ones.
type Findings uint8

// The findings. FindingLostProcess concerns every address: a process has ended without a saved event.
const (
	FindingStale Findings = 1 << iota
	FindingUnknownWriter
	FindingLostProcess
)

// addFindings may be called concurrently.
func (c *Context) addFindings(address *Address, found Findings) {
	c.findingsMutex.Lock()
	defer c.findingsMutex.Unlock()
	address.Findings |= found
	address.HasStaleReads = address.HasStaleReads || found&FindingStale != 0
	address.HasNewStaleRead = address.HasNewStaleRead || found&FindingStale != 0
}

// HasCoupledKeys reports whether any write to the component, or to another, may change any of its keys. It follows Survey.Apply.
func (a *Address) HasCoupledKeys() bool {
	return a.HasDerivedState || a.HasHiddenSchema() || a.HasUnknownSession || a.isFed
}

// AmendGrade returns the confidence of an edge that was graded before the findings were made, and updates its evidence.
// Later evidence only lowers a grade, and never changes the direction of an edge.
func AmendGrade(confidence Confidence, evidence *Evidence, isTimeOrdered bool, later Findings) Confidence {
	if confidence == Recorded || confidence == Guess {
		return confidence
	}
	byTime := Guess
	if isTimeOrdered {
		byTime = Likely
	}
	if later&FindingLostProcess != 0 && evidence.Basis.restsOnValues() && !evidence.IsNearGap {
		confidence, evidence.IsNearGap = max(confidence-1, byTime), true
	}
	if later&FindingUnknownWriter != 0 && evidence.Assumptions&NoUnrecordedWriter != 0 && evidence.Basis != BasisRevision {
		confidence = min(confidence, Likely)
		if evidence.Basis == BasisOnlyCandidate {
			confidence = byTime
		}
	}
	if later&FindingStale != 0 && (evidence.Assumptions&NoCache != 0 || evidence.Basis == BasisReplacedValue && !isTimeOrdered) {
		confidence = Guess
	}
	if confidence == Guess {
		evidence.Assumptions = 0
	}
	return confidence
}
