package experiment

import (
	"bytes"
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

// namesKeyOf reports whether the request differs from reader, and names a key or a table that reader read at the same peer.
func (n newRequest) namesKeyOf(reader *graph.Request) bool {
	return n.address == reader.Address && !bytes.Equal(n.sent, reader.Sent) &&
		slices.ContainsFunc(reader.Operations, func(read *graph.Operation) bool {
			return graph.ContainsWord(string(n.sent), string(read.Key)) || graph.ContainsWord(string(n.sent), graph.GetTableName(read))
		})
}

// hasUnsimulatedEffect reports whether a trial that changed the reply to source altered, omitted or added a request on which a later reply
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
		}) || slices.ContainsFunc(outcome.newRequests, func(added newRequest) bool {
			return isDerived && added.address == later.Address && !bytes.Equal(added.sent, later.Sent) || added.namesKeyOf(later)
		})
	})
}

// hasNewRequestAfter reports whether the trial sent the peer of failed a request that the recording lacks, such as a check of the change.
// Its reply was made up. failed may be nil.
func (o *trialOutcome) hasNewRequestAfter(failed *graph.Request) bool {
	return failed != nil && slices.ContainsFunc(o.newRequests, func(added newRequest) bool { return added.address == failed.Address })
}
