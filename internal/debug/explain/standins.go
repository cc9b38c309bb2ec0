package explain

import (
	"bytes"
	"slices"
)

// In a trial, a stand-in gives each recorded request its recorded reply, whatever the script had sent before it.
// An unchanged failure therefore refutes nothing if the real peer might have given another reply.

// newRequest is a request of a trial that the recording lacks.
type newRequest struct {
	address string
	sent    []byte
}

// namesKeyOf reports whether the request differs from reader, and names a key or a table that reader read at the same peer.
func (n newRequest) namesKeyOf(reader *request) bool {
	return n.address == reader.address && !bytes.Equal(n.sent, reader.sent) && slices.ContainsFunc(reader.operations, func(read *operation) bool {
		return containsWord(string(n.sent), string(read.Key)) || containsWord(string(n.sent), getTableName(read))
	})
}

// hasUnsimulatedEffect reports whether a trial that changed the reply to source altered, omitted or added a request on which a later reply may depend.
func (i *investigation) hasUnsimulatedEffect(source *request, outcome *trialOutcome) bool {
	var altered, omitted []*request
	for _, made := range i.byScript[i.GetScriptIndex(source.id.Process)] {
		switch {
		case made.isFile || !made.mayHaveWritten() || !made.sendTime.After(source.sendTime):
		case slices.Contains(outcome.skipped, made.getAccessID()):
			omitted = append(omitted, made)
		// passThroughService follows an altered write to the reads of its own footprint.
		case !made.hasIndependentKeys() && slices.ContainsFunc(outcome.writes, func(write changedWrite) bool {
			return write.Accesses == nil && i.isInSubtree(made.id.Process, write.process) || i.findRequest(write) == made
		}):
			altered = append(altered, made)
		}
	}
	changes := slices.Concat(altered, omitted)
	return slices.ContainsFunc(i.observations, func(later *request) bool {
		if later.isFile || !later.sendTime.After(source.sendTime) || !i.isSubstantial(later) || later.hasMutation() && !later.isRefused() || slices.Contains(outcome.skipped, later.getAccessID()) {
			return false
		}
		isDerived := !later.hasIndependentKeys()
		return slices.ContainsFunc(changes, func(change *request) bool {
			return change.position < later.position && (isDerived && !change.hasIndependentKeys() || hasReadWriteOf(later, change))
		}) || slices.ContainsFunc(outcome.newRequests, func(added newRequest) bool {
			return isDerived && added.address == later.address && !bytes.Equal(added.sent, later.sent) || added.namesKeyOf(later)
		})
	})
}

// hasReadWriteOf reports whether reader has a read whose footprint may overlap that of a write of writer.
func hasReadWriteOf(reader, writer *request) bool {
	return slices.ContainsFunc(writer.operations, func(write *operation) bool {
		return write.isWrite() && !write.isBookkeeping() && slices.ContainsFunc(reader.operations, func(read *operation) bool { return read.isRead() && mayOverlap(read, write) })
	})
}

// hasNewRequestAfter reports whether the trial sent the peer of failed a request that the recording lacks, such as a check of the change. Its reply was made up. failed may be nil.
func (o *trialOutcome) hasNewRequestAfter(failed *request) bool {
	return failed != nil && slices.ContainsFunc(o.newRequests, func(added newRequest) bool { return added.address == failed.address })
}
