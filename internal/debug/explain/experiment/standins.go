package experiment

import (
	"slices"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// In a trial, a stand-in gives each recorded request its recorded reply, whatever the script had sent before it.
// An unchanged failure therefore refutes nothing if the real peer might have given another reply.

// newRequest is a request of a trial that the recording lacks.
type newRequest struct {
	address string
	sent    []byte
}

// hasUnsimulatedEffect reports whether a trial that changed the reply to source altered or omitted a request on which a later reply
// may depend.
func (t *Tester) hasUnsimulatedEffect(source *graph.Request, outcome *trialOutcome) bool {
	var altered, omitted []*graph.Request
	for _, made := range t.ByScript[t.GetScriptIndex(source.ID.Process)] {
		switch {
		case made.IsFile || !made.MayHaveWritten() || !made.SendTime.After(source.SendTime):
		case slices.Contains(outcome.skipped, made.GetAccessID()):
			omitted = append(omitted, made)
		// passThroughService follows an altered write to the reads of its own footprint.
		case !made.HasIndependentKeys() && slices.ContainsFunc(outcome.writes, func(write finding.ChangedWrite) bool {
			return write.Accesses == nil && t.IsInSubtree(made.ID.Process, write.Process) || t.FindRequest(write) == made
		}):
			altered = append(altered, made)
		}
	}
	changes := slices.Concat(altered, omitted)
	return slices.ContainsFunc(t.Observations, func(later *graph.Request) bool {
		if later.IsFile || !later.SendTime.After(source.SendTime) || !t.IsSubstantial(later) || later.HasMutation() && !later.IsRefused() ||
			slices.Contains(outcome.skipped, later.GetAccessID()) {
			return false
		}
		isDerived := !later.HasIndependentKeys()
		return slices.ContainsFunc(changes, func(change *graph.Request) bool {
			return change.Position < later.Position && (isDerived && !change.HasIndependentKeys() || graph.HasReadWriteOf(later, change))
		})
	})
}
